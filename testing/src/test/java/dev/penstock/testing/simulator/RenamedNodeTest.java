package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RenamedNodeTest {
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void keepsStateAndBacklogInAnotherPipelineAndAfterARevert() {
    cluster.applyChange(createPipeline("p", "", COUNTER, true));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("in.meters", List.of("a", "a"));

    renamePipeline("p", "q", true, COUNTER);
    cluster.appendRecords("in.meters", List.of("a"));
    List<NodePlacement> nodes = cluster.members.await(member -> member.control().listNodes());
    assertThat(nodes)
        .extracting(NodePlacement::nodeId)
        .containsExactlyInAnyOrder("in.meters", "q.junction", "q.out");
    renamePipeline("q", "p", false, COUNTER);
    cluster.appendRecords("in.meters", List.of("a"));
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getOutputs().stream().map(output -> output.fields().get("n")).distinct())
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void resumesTheBacklogOfANodeThatWasReplacedDuringThePause() {
    SequencedCluster sequenced = new SequencedCluster(cluster);
    Operation.Put emitter =
        (Operation.Put) SequencedCluster.createEmitter("p.out", "data-2", "in", 1);
    sequenced.applyChange(SequencedCluster.createIngestor("p.in", 1), emitter);
    sequenced.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    sequenced.appendRecords("p.in", 5);
    sequenced.applyChange(Operation.delete("p.out"), emitter);
    sequenced.applyChange(
        Operation.delete("p.out"),
        new Operation.Put("p.next", emitter.definitionJson(), false, "p.out"));
    sequenced.appendRecords("p.in", 5);
    sequenced.assertDeliveries(1, LongStream.empty());

    sequenced.runCommand(new AdminCommand.PauseEmitter("p.next", false));

    sequenced.assertDeliveries(1, LongStream.range(0, 10));
  }

  @Test
  void keepsWindowsOpen() {
    String window = "{'window': {'time': 'time', 'size': '1s'}}";
    cluster.applyChange(createPipeline("p", "", window, true));
    cluster.appendRecords("in.meters", List.of("a"));

    renamePipeline("p", "q", true, window);
    cluster.appendRecords("in.meters", List.of("a"));
    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getOutputs())
        .extracting(output -> output.fields().get("recordCount"))
        .containsExactly(2L);
  }

  @Test
  void answersARetryAtARenamedIngestorWithItsFirstReceipt() {
    cluster.applyChange(List.of(createNode("in.old", "data-1", ScriptedCluster.INGESTOR)));
    sendRequest("in.old");

    cluster.applyChange(
        List.of(
            Operation.delete("in.old"),
            createNode("in.new", "data-1", "'renamedFrom': 'old', " + ScriptedCluster.INGESTOR),
            createNode(
                "in.out",
                "data-1",
                "'kind': 'emitter', 'inputs': ['new'], 'sink': {'destination': 1}")));

    assertThat(sendRequest("in.new")).isNotInstanceOf(AppendResult.Refused.class);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getOutputs()).isEmpty();
  }

  private AppendResult sendRequest(String nodeId) {
    NodePlacement node = cluster.getNode(nodeId);
    Batch batch = Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("a", 0L)));
    AppendRequest request = new AppendRequest(node.nodeKey(), "h:site", 0, -1, 1, batch);
    List<AppendResult> results = new ArrayList<>();
    cluster.members.runOn(
        node.instances().getFirst().primary(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
    cluster.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    return results.getFirst();
  }

  private void renamePipeline(String from, String to, boolean namesOldNodes, String steps) {
    List<Operation> operations = createPipeline(to, namesOldNodes ? from : "", steps, false);
    operations.add(Operation.delete(from + ".junction"));
    operations.add(Operation.delete(from + ".out"));
    cluster.applyChange(operations);
  }

  private static List<Operation> createPipeline(
      String name, String oldName, String steps, boolean hasIngestor) {
    String renamedFrom = oldName.isEmpty() ? "" : "'renamedFrom': '" + oldName + ".NODE', ";
    List<Operation> operations = new ArrayList<>();
    if (hasIngestor) {
      operations.add(createNode("in.meters", "data-1", ScriptedCluster.INGESTOR));
    }
    operations.add(
        createNode(
            name + ".junction",
            "data-2",
            renamedFrom.replace("NODE", "junction")
                + "'kind': 'junction', 'inputs': ['in.meters'], 'steps': ["
                + steps
                + "]"));
    operations.add(
        createNode(
            name + ".out",
            "data-3",
            renamedFrom.replace("NODE", "out")
                + "'kind': 'emitter', 'inputs': ['junction'], 'sink': {'destination': 1}"));
    return operations;
  }
}
