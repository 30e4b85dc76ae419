package dev.penstock.testing.simulator;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.StreamGraph.RecordClass;
import dev.penstock.testing.simulator.StreamHistory.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The operator and the sources of a {@link StreamGraph}, which record a {@link StreamHistory}. */
final class StreamCluster {
  /** JSON with backticks for quotes. */
  static final String SCHEMA_JSON =
      "{`key`: `string`, `meter`: `int`, `time`: `timestamp`, `seconds`: `int`, `mask`: `int`,"
          + " `path`: `string`, `isPartial`: `bool`}";

  static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(90);

  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false),
          new Field("meter", FieldType.INT, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("seconds", FieldType.INT, false),
          new Field("mask", FieldType.INT, false),
          new Field("path", FieldType.STRING, false),
          new Field("isPartial", FieldType.BOOL, false));

  /** The longest time without an output. Idle keys are found at heartbeats, 1 min apart. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(130);

  final StreamHistory history;

  /** The changes and commands so far, with their times. */
  final List<String> actionLog = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Map<Integer, NodePlacement> ingestors = new HashMap<>();
  private final Map<String, Long> sequencesByProducer = new HashMap<>();

  /** Starts the servers, and waits until {@code graph} is active. */
  StreamCluster(SimulatedCluster cluster, Set<StreamFeature> features, StreamGraph graph) {
    this.cluster = cluster;
    simulation = cluster.simulation;
    history = new StreamHistory(features);
    ScriptedCluster script = new ScriptedCluster(cluster);
    applyGraph(graph);
    for (int index : graph.listIngestorIndexes()) {
      ingestors.put(index, script.getNode(NodeSpec.getNodeId(index)));
    }
  }

  /** Submits {@code graph}, and waits until it is active. */
  void applyGraph(StreamGraph graph) {
    long revision = history.getLastRevision();
    submitGraph(graph, false, () -> {});
    simulation.runUntil(() -> history.getLastRevision() > revision, CONVERGENCE_TIMEOUT);
  }

  /** Submits the change that leads to {@code graph}. The previous change must be active. */
  void submitGraph(StreamGraph graph, boolean keepsWindows, Runnable onActive) {
    long revision = history.getLastRevision() + 1;
    Map<Integer, StreamNode> edits = graph.findEdits(history.graphs.getLast());
    List<Operation> operations = new ArrayList<>(List.of(new Operation.AllowStateReset()));
    edits.forEach((index, node) ->
        operations.add(
            node == null
                ? Operation.delete(NodeSpec.getNodeId(index))
                : Operation.put(
                    NodeSpec.getNodeId(index), node.toDefinitionJson(history.features))));
    if (keepsWindows) {
      operations.add(new Operation.KeepWindows());
    }
    if (keepsWindows || history.features.contains(StreamFeature.KEEPING_STEPS)) {
      history.keepingRevisions.add(revision);
    }
    String requestId =
        logAction("revision=" + revision + (keepsWindows ? " keepWindows " : " ") + edits);
    cluster.submitUntilActive(
        new ChangeRequest(requestId, "operator", "", null, null, false, operations),
        view -> {
          RunChecker.requireEqual("P6: revision of " + requestId, revision, view.revision());
          history.graphs.add(graph);
          onActive.run();
        });
  }

  /** Returns a request id for {@code action}. */
  String logAction(Object action) {
    actionLog.add(simulation.getNowNanos() / 1_000_000 + " ms: " + action);
    return "action-" + actionLog.size();
  }

  long getPartitionId(int ingestorIndex, int meter) {
    NodePlacement ingestor = ingestors.get(ingestorIndex);
    Batch keys =
        Batch.fromRows(Schema.of(SCHEMA.getField(0)), List.of(List.<Object>of("k" + meter)));
    return ingestor.nodeKey()
        + Keys.selectPartition(keys.columns().getFirst(), 0, ingestor.instances().size());
  }

  /** A reading to send. */
  record Sample(int meter, long seconds) {}

  /** Sends {@code samples}, whose meters share a partition, until they are acknowledged. */
  void sendSamples(String producerId, int ingestorIndex, List<Sample> samples, Runnable onReceipt) {
    long partitionId = getPartitionId(ingestorIndex, samples.getFirst().meter);
    List<List<Object>> rows =
        samples.stream()
            .map(sample ->
                List.<Object>of(
                    "k" + sample.meter,
                    (long) sample.meter,
                    TimeUnit.SECONDS.toNanos(sample.seconds),
                    sample.seconds,
                    StreamHistory.getMask(sample.seconds),
                    "",
                    false))
            .toList();
    long sequence = sequencesByProducer.merge(producerId, 1L, Long::sum);
    long minRevision = history.getLastRevision();
    cluster.appendUntilAccepted(
        new AppendRequest(partitionId, producerId, sequence, -1, 0, Batch.fromRows(SCHEMA, rows)),
        receipt -> {
          long recordNumber = receipt.firstRecordNumber();
          for (Sample sample : samples) {
            history.addReading(
                new Reading(
                    new RecordClass(ingestorIndex, sample.meter, sample.seconds % 2 == 0),
                    sample.seconds,
                    history.readings.size(),
                    Origin.getIdPrefix(partitionId) + recordNumber++,
                    receipt.revision(),
                    minRevision));
          }
          onReceipt.run();
        });
  }

  /**
   * Makes every key idle, and throws unless the outputs become right and every change retires. A
   * final change could hide a withheld record by releasing it.
   */
  void releaseAndCheck() {
    List<RunHistory.Output> outputs = cluster.history.outputs;
    Map<String, String> violations = new HashMap<>();
    int checkedCount = -1;
    long deadlineNanos = 0;
    simulation.runFor(Duration.ofSeconds(2));
    do {
      simulation.getServers().forEach(server -> server.stepClock(Duration.ofHours(25)));
      simulation.runFor(Duration.ofSeconds(5));
      if (outputs.size() > checkedCount) {
        checkedCount = outputs.size();
        deadlineNanos = simulation.getNowNanos() + RELEASE_TIMEOUT.toNanos();
        violations = StreamChecker.findViolations(history, outputs);
      }
    } while ((!violations.isEmpty() || !listUnretiredRevisions().isEmpty())
        && simulation.getNowNanos() < deadlineNanos);
    for (long revision : listUnretiredRevisions()) {
      violations.put("A change does not retire", "revision=" + revision);
    }
    for (String nodeId : listJunctionIds()) {
      for (RecordFailure letter : cluster.readDeadLetters(nodeId)) {
        violations.putIfAbsent("P1: a punctual record is a dead letter", nodeId + " has " + letter);
      }
    }
    if (!violations.isEmpty()) {
      throw new AssertionError(
          Stream.of(List.of(violations.keySet()), violations.entrySet(), cluster.listTaskErrors())
              .flatMap(Collection::stream)
              .map(String::valueOf)
              .collect(Collectors.joining("\n")));
    }
  }

  private List<Long> listUnretiredRevisions() {
    return cluster.await(member -> member.control().getHistory(Long.MAX_VALUE, 1000)).stream()
        .filter(change -> change.state() != ChangeView.State.RETIRED)
        .map(ChangeView::revision)
        .toList();
  }

  private List<String> listJunctionIds() {
    return history.graphs.stream()
        .flatMap(graph -> graph.findNodes(StreamNode::isJunction).stream())
        .map(node -> NodeSpec.getNodeId(node.index()))
        .distinct()
        .toList();
  }
}
