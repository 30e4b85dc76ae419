package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.PlanSummary.WindowEffect;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans for emitters that share an address, or spell it in two ways. */
final class SinkIdentityTest {
  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createWindow() {
    graph.commit(
        put(
            "p.in",
            "{'kind':'ingestor','key':'meter','schema':{'meter':'string','time':'timestamp'}}"),
        putJunction(
            "p.window",
            "'steps':[{'window':{'time':'time','size':'15m'}}],'routes':[{'name':'short','when':'size(meter) < 3'}]",
            "in"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://a/x", "native://a:1"})
  void splitsWindowsThatOneOfTwoEmittersOfAnAddressLeaves(String url) {
    Operation first = putEmitter("p.first", url, "window:short");
    graph.commit(first, putEmitter("p.second", url, "window:default"));

    assertThat(commitEffect(Operation.delete("p.first"))).isEqualTo(WindowEffect.SPLIT);
    graph.commit(first);
    assertThat(commitEffect(putEmitter("p.first", "http://b/x", "window:short")))
        .isEqualTo(WindowEffect.SPLIT);
    graph.commit(first);
    assertThat(commitEffect(putEmitter("p.first", url, "in"))).isEqualTo(WindowEffect.SPLIT);
  }

  @ParameterizedTest
  @CsvSource({
    "http://a/x, p.next, window:short, KEEP",
    "http://a/x, p.next, window:default, SPLIT",
    "native://a:1, p.out, window:short, KEEP",
    "native://a:1, p.next, window:short, SPLIT"
  })
  void keepsWindowsOnlyForAReplacementWithTheSameInputsAndStream(
      String url, String nodeId, String input, WindowEffect expected) {
    graph.commit(putEmitter("p.out", url, "window:short"));

    assertThat(commitEffect(Operation.delete("p.out"), putEmitter(nodeId, url, input)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "http://127.0.0.1:1/x, http://localhost:1/x",
    "http://a/x, http://A:80/x",
    "'kafka://a:1,b:1/t', 'kafka://b:1,c:1/t'",
    "kafka://a:1/t, kafka://b:1/t"
  })
  void splitsWindowsForAnEditOnTheWayToAnAliasOfAnotherPath(String url, String alias) {
    graph.commit(putFilter(1), putEmitter("p.out", url, "some"), putEmitter("p.raw", alias, "in"));

    assertThat(commitEffect(putFilter(2))).isEqualTo(WindowEffect.SPLIT);
  }

  @ParameterizedTest
  @CsvSource({
    "http://127.0.0.1:1/x, http://localhost:1/x, true",
    "'kafka://a:1,b:1/t', 'kafka://b:1,c:1/t', true",
    "kafka://a:1/t, kafka://b:1/t, false",
    "native://a:1, native://a:1, false"
  })
  void reportsAPathAroundAKeyedRelayOnlyToTheSameOrder(
      String url, String otherUrl, boolean isReported) {
    graph.commit(
        put("p.relay", "{'kind':'relay','inputs':['in'],'key':'meter'}"),
        putEmitter("p.out", url, "relay"));

    String conflict =
        SortBypasses.findConflict(
            graph.getGraph(), graph.commit(putEmitter("p.raw", otherUrl, "in")));

    assertThat(conflict != null).isEqualTo(isReported);
  }

  private static Operation putFilter(int length) {
    return putJunction("p.some", "'steps':[{'filter':'size(meter) > " + length + "'}]", "window");
  }

  private WindowEffect commitEffect(Operation... operations) {
    return graph.commit(operations).summary().windows().getFirst().effect();
  }
}
