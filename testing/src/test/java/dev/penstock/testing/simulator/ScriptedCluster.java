package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A simulated cluster for tests that script their own graph, records and faults. */
final class ScriptedCluster {
  static final String INGESTOR =
      "'kind': 'ingestor', 'key': 'key', 'schema': {'key': 'string', 'time': 'timestamp'}";
  static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false), new Field("time", FieldType.TIMESTAMP, false));

  final Simulation simulation;
  final SimulatedCluster members;
  private long nextSequence;

  ScriptedCluster(long seed) {
    this(SimulatedCluster.createWithDefaultExecution(new Simulation(seed), 9));
  }

  ScriptedCluster(SimulatedCluster members) {
    this.members = members;
    simulation = members.simulation;
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
  }

  /** {@code properties} are JSON with single quotes. */
  static Operation createNode(String nodeId, String server, String properties) {
    return Operation.put(
        nodeId, ("{'server': '" + server + "', " + properties + "}").replace('\'', '"'));
  }

  void applyChange(List<Operation> operations) {
    applyChange(operations, false);
  }

  /** {@code keepsBacklog} stands for {@code redirectBacklog=false}. */
  void applyChange(List<Operation> operations, boolean keepsBacklog) {
    ChangeRequest request =
        new ChangeRequest(
            "change" + nextSequence++,
            "operator",
            "",
            null,
            List.of(),
            null,
            false,
            operations,
            List.of(),
            false,
            keepsBacklog);
    assertThat(members.await(member -> member.control().submitChange(request)).refusal()).isNull();
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Appends one batch with a record for each key, and waits for its receipt. */
  void appendRecords(String nodeId, List<String> keys) {
    appendRecords(getNode(nodeId), keys);
  }

  /** Appends one batch with a record of the key {@code k} for each event time. */
  void appendTimes(String nodeId, long... seconds) {
    NodePlacement node = getNode(nodeId);
    List<List<Object>> rows =
        Arrays.stream(seconds)
            .mapToObj(time -> List.<Object>of("k", TimeUnit.SECONDS.toNanos(time)))
            .toList();
    Batch batch = Batch.fromRows(SCHEMA, rows);
    int index = Keys.selectPartition(batch.columns().getFirst(), 0, node.instances().size());
    AppendRequest request =
        new AppendRequest(node.nodeKey() + index, "meter", nextSequence++, -1, 0, batch);
    members.runOn(
        node.instances().get(index).primary(),
        member -> member.dataPlane().getPartitions().append(request, _ -> {}));
    simulation.runFor(Duration.ofMillis(200));
  }

  /** Needs no control plane. */
  void appendRecords(NodePlacement node, List<String> keys) {
    assertThat(submitRecords(node, keys)).isInstanceOf(AppendResult.Accepted.class);
  }

  /** Submits one batch, and returns the partition's answer. */
  AppendResult submitRecords(NodePlacement node, List<String> keys) {
    return submitBatch(node, createBatch(keys));
  }

  static Batch createBatch(List<String> keys) {
    return Batch.fromRows(SCHEMA, keys.stream().map(key -> List.<Object>of(key, 0L)).toList());
  }

  AppendResult submitBatch(NodePlacement node, Batch batch) {
    return submitBatch(node, 0, batch);
  }

  /** Submits {@code batch} to the partition of its first row, whose first field is the key. */
  AppendResult submitToKeyPartition(NodePlacement node, Batch batch) {
    return submitBatch(
        node, Keys.selectPartition(batch.columns().getFirst(), 0, node.instances().size()), batch);
  }

  AppendResult submitBatch(NodePlacement node, int partitionIndex, Batch batch) {
    AppendRequest request =
        new AppendRequest(node.nodeKey() + partitionIndex, "source", nextSequence++, -1, 0, batch);
    List<AppendResult> results = new ArrayList<>();
    members.runOn(
        node.instances().get(partitionIndex).primary(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    return results.getFirst();
  }

  /** Returns {@code discard --all} for a removed node, whose segments are all closed. */
  AdminCommand createWholeDiscard(String nodeId, String ingestorId) {
    return new AdminCommand.DiscardBacklog(
        nodeId, Long.MAX_VALUE, Map.of(getNode(ingestorId).nodeKey(), 0L));
  }

  void setPaused(String nodeId, boolean isPaused) {
    members.await(member ->
        member.control().runCommand("operator", new AdminCommand.PauseEmitter(nodeId, isPaused)));
    simulation.runFor(Duration.ofSeconds(1));
  }

  long getHeadPosition(String nodeId) {
    NodePlacement node = getNode(nodeId);
    String primary = node.instances().getFirst().primary();
    return members
        .await(member -> member.inspector().readEntries(primary, node.nodeKey(), 0, 0))
        .head()
        .position();
  }

  NodePlacement getNode(String nodeId) {
    return members.await(member -> member.control().getNode(nodeId));
  }

  List<RunHistory.Output> getOutputs() {
    return members.history.outputs;
  }
}
