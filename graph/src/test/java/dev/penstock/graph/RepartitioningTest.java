package dev.penstock.graph;

import static dev.penstock.graph.TestGraph.put;
import static dev.penstock.graph.TestGraph.putEmitter;
import static dev.penstock.graph.TestGraph.putJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.PlanSummary.Instances;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RepartitioningTest {
  private static final String COUNTER =
      "'steps':[{'state':{'total':{'initial':'0','update':'state.total + 1'}}}]";

  private final TestGraph graph = new TestGraph();

  @Test
  void keepsStateWindowsAndSuffixes() {
    graph.commit(
        putIngestor("p.in", 1),
        putJunction("p.count", COUNTER, "in"),
        putJunction("p.window", "'steps':[{'window':{'time':'time','size':'1m'}}]", "count"),
        putEmitter("p.out", "a", "count", "in"));
    GraphNode parent = graph.getNode("p.count");

    PlanSummary plan = graph.commit(putIngestor("p.in", 16)).summary();

    assertThat(plan.diff())
        .extracting(PlanSummary.NodeDiff::action)
        .containsExactly(PlanSummary.Action.EDIT);
    assertThat(plan.discards()).isEmpty();
    assertThat(plan.keyMoves()).isEmpty();
    assertThat(plan.windows())
        .extracting(PlanSummary.Windows::effect)
        .containsExactly(PlanSummary.WindowEffect.KEEP);
    assertThat(plan.instances())
        .contains(
            new Instances("p.count", 1, 16, null),
            new Instances("p.in", 1, 16, null),
            new Instances("p.out", 1, 16, null));
    assertThat(graph.getNode("p.count").getParentKey()).isEqualTo(parent.nodeKey());
    assertThat(graph.getNode("p.count").state()).isEqualTo(parent.state());
    assertThat(graph.getSuffixes("p.in", "p.out")).containsExactly("/p.count", "/p.in");
  }

  @Test
  void restoresACountWithAnEdit() {
    graph.commit(putIngestor("p.in", 2), putJunction("p.count", COUNTER, "in"));
    Map<String, String> original = Map.of("p.in", graph.getNode("p.in").definitionJson());
    graph.commit(putIngestor("p.in", 5));

    List<Operation> operations =
        Operations.createRestoration(
            Map.of("p.in", graph.getNode("p.in").definitionJson()), original, Map.of());
    graph.commit(operations.toArray(Operation[]::new));

    assertThat(graph.getNode("p.in").formerKeys()).hasSize(2);
    assertThat(graph.getNode("p.count").partitionCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"8, 12, 4", "1024, 256, 64", "67, 67, 1", "2, 3, 1", "4, 1, 1"})
  void selectsACommonDivisor(int firstCount, int secondCount, int expectedCount) {
    graph.commit(
        putIngestor("p.a", firstCount),
        putIngestor("p.b", secondCount),
        putJunction("p.count", COUNTER, "a", "b"));

    assertThat(graph.getNode("p.count").partitionCount()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'filter':'true'} | {'deduplicate':{'fields':['time','meter'],'within':'1m'}} |
          {'set':{'kwh':'1.0'}} | {'deduplicate':{'fields':['kwh','meter'],'within':'1m'}} |
          {'filter':'true'} | {'deduplicate':{'fields':['time'],'within':'1m'}} | do not include the key
          {'set':{'meter':'string(kwh)'}} | {'deduplicate':{'fields':['meter'],'within':'1m'}} | sets or drops the key
          {'filter':'true'} | {'set':{'kwh':'1.0'}},{'deduplicate':{'fields':['kwh','meter'],'within':'1m'}} | an earlier step
          """)
  void partitionsADeduplicateOnlyByTheKey(String upstreamStep, String steps, String reason) {
    graph.commit(
        putIngestor("p.in", 4), putJunction("p.first", "'steps':[" + upstreamStep + "]", "in"));

    Instances instances =
        graph
            .commit(putJunction("p.unique", "'steps':[" + steps + "]", "first"))
            .summary()
            .instances()
            .getFirst();

    assertThat(instances.count()).isEqualTo(reason == null ? 4 : 1);
    assertThat(String.valueOf(instances.reason())).contains(String.valueOf(reason));
  }

  @Test
  void keepsMergedLogsUntilAnInputIsRepartitioned() {
    graph.commit(
        putIngestor("p.a", 4), putIngestor("p.b", 1), putJunction("p.count", COUNTER, "a"));

    PlanSummary merge = graph.commit(putJunction("p.count", COUNTER, "a", "b")).summary();
    PlanSummary revert = graph.commit(putJunction("p.count", COUNTER, "a")).summary();
    PlanSummary split = graph.commit(putIngestor("p.a", 8)).summary();

    assertThat(merge.instances())
        .containsExactly(new Instances("p.count", 4, 1, "an input has one partition"));
    assertThat(merge.discards()).isEmpty();
    assertThat(revert.instances()).isEmpty();
    assertThat(split.instances()).contains(new Instances("p.count", 1, 8, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'maxBacklog':'1GiB'"})
  void keepsTheLogsOfAReplicatedRelayThatIsSubmittedAgain(String addedProperty) {
    String relay = "{'kind':'relay','durability':'replicated','inputs':['in']%s}";
    graph.commit(
        putIngestor("p.in", 3),
        put("p.relay", relay.formatted("")),
        putJunction("p.window", "'steps':[{'window':{'time':'time','size':'1m'}}]", "relay"));
    long nodeKey = graph.getNode("p.relay").nodeKey();

    PlanSummary plan = graph.commit(put("p.relay", relay.formatted(addedProperty))).summary();

    assertThat(graph.getNode("p.relay").partitionCount()).isEqualTo(3);
    assertThat(graph.getNode("p.relay").nodeKey()).isEqualTo(nodeKey);
    assertThat(plan.gates()).isEmpty();
  }

  private static Operation putIngestor(String nodeId, int partitionCount) {
    return put(
        nodeId,
        "{'kind':'ingestor','key':'meter','partitions':%d,'schema':{'meter':'string','kwh':'double','time':'timestamp'}}"
            .formatted(partitionCount));
  }
}
