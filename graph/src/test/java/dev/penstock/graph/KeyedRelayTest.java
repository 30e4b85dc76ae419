package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Field;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KeyedRelayTest {
  private static final String COUNTER =
      "'steps':[{'state':{'n':{'initial':0,'update':'state.n + 1'}}}]";

  private final TestGraph graph = new TestGraph();

  @BeforeEach
  void createIngestor() {
    graph.commit(
        put(
            "p.in",
            "{'kind':'ingestor','key':'meter','schema':{'meter':'string','feeder':'string?','zone':'string','kwh':'double'}}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'key':'feedr'                          | key: The key 'feedr' is not a field of the inputs; did you mean 'feeder'
          'key':'kwh'                            | key: The key 'kwh' has type double
          'key':7                                | key: Expected
          'key':'feeder','partitions':0          | partitions: Expected
          'key':'feeder','partitions':100000     | partitions: Expected
          'partitions':2                         | partitions:
          'key':'feeder','durability':'derived'  | durability:
          """)
  void invalidRelayIsRefusedWithItsCause(String properties, String expected) {
    assertThat(graph.findProblems(putKeyedRelay(properties)))
        .singleElement()
        .asString()
        .contains(expected);
  }

  @Test
  void consumersHaveTheNewKey() {
    graph.commit(putKeyedRelay("'key':'feeder'"), putJunction("p.count", COUNTER, "relay"));

    assertThat(graph.getNode("p.count").keyFields())
        .extracting(Field::name)
        .containsExactly("feeder");
    assertThat(graph.getGraph().getStreamFlows("p.count"))
        .containsOnlyKeys(graph.getNode("p.relay").nodeKey());
  }

  @Test
  void stateDownstreamIsKeptForAnotherCountButNotForAnotherKey() {
    graph.commit(putKeyedRelay("'key':'feeder'"), putJunction("p.count", COUNTER, "relay"));

    assertThat(graph.commit(putKeyedRelay("'key':'feeder','partitions':4")).summary().discards())
        .isEmpty();
    assertThat(graph.findProblems(putKeyedRelay("'key':'zone','partitions':4")))
        .singleElement()
        .asString()
        .contains("p.count", "from feeder (string) to zone (string)", "resetState");
  }

  private static Operation putKeyedRelay(String properties) {
    return put("p.relay", "{'kind':'relay','inputs':['in']," + properties + "}");
  }
}
