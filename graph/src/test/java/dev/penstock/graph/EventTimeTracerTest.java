package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.UnrelatedHolders;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTimeTracerTest {
  private final TestGraph graph = new TestGraph();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'sort':{'time':'time','lateness':'1m'}|time|0|false",
        "'sort':{'time':'time','lateness':'1m'}|sent|1|false",
        "'sort':{'time':'time','lateness':'1m'}|time - duration(\\'1s\\')|1|false",
        "'window':{'time':'time','size':'1m'}|time|0|false",
        "'window':{'time':'time','size':'1m'}|sent|1|true",
        "'window':{'time':'time','size':'1m'}|windowStart - duration(\\'1h\\')|0|false",
        "'window':{'time':'time','size':'1m'}|time - duration(\\'1h\\')|1|true",
        "'window':{'time':'time','size':'1m'}|partial ? windowStart : sent|1|true",
        "'window':{'time':'time','gap':'1m'}|windowStart - duration(\\'1h\\')|1|true",
        "'window':{'time':'time','size':'1m','aggregates':{'sent':{'max':'time'}}}|sent|0|false",
        "'window':{'time':'time','size':'1m','aggregates':{'time':{'max':'sent'}}}|time|1|true"
      })
  void countsTheStepsThatHoldRowsByAnotherTime(
      String holdingStep, String expression, int expectedDepth, boolean expectsWindow) {
    graph.commit(
        put(
            "p.in",
            "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp','sent':'timestamp'}}"),
        putJunction("p.first", "'steps':[{%s}]".formatted(holdingStep), "in"),
        putJunction("p.copy", "'steps':[{'set':{'at':'%s'}}]".formatted(expression), "first"),
        putJunction("p.second", "'steps':[{'window':{'time':'at','size':'1h'}}]", "copy"),
        putJunction("p.related", "'steps':[{'window':{'time':'at','size':'1d'}}]", "second"),
        putJunction("p.unrelated", "'steps':[{'window':{'time':'time','size':'1d'}}]", "second"));

    UnrelatedHolders expected = new UnrelatedHolders(expectedDepth, expectsWindow);
    assertThat(findHolders("p.first")).isEqualTo(UnrelatedHolders.NONE);
    assertThat(findHolders("p.second")).isEqualTo(expected);
    assertThat(findHolders("p.related")).isEqualTo(expected);
    assertThat(findHolders("p.unrelated")).isEqualTo(new UnrelatedHolders(2, true));
  }

  private UnrelatedHolders findHolders(String nodeId) {
    return new EventTimeTracer().findUnrelatedHolders(graph.getGraph(), nodeId);
  }
}
