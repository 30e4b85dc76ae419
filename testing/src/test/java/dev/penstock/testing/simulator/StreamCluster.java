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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

  /** The longest interval between the heartbeats that a junction requests. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMinutes(1);

  /** The time for the last outputs' delivery and the retirement of the changes. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(15);

  final StreamHistory history;

  final StreamNames names = new StreamNames();

  /** The changes and commands so far, with their times. */
  final List<String> actionLog = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Map<Integer, NodePlacement> ingestors = new HashMap<>();
  private final Set<Long> retiredRevisions = new HashSet<>();
  private final Set<String> junctionIds = new TreeSet<>();
  private final Map<String, Long> sequencesByProducer = new HashMap<>();

  /** Starts the servers, and waits until {@code graph} is active. */
  StreamCluster(SimulatedCluster cluster, Set<StreamFeature> features, StreamGraph graph) {
    this.cluster = cluster;
    simulation = cluster.simulation;
    history = new StreamHistory(features);
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    applyGraph(graph);
  }

  /** Submits {@code graph}, and waits until it is active. */
  void applyGraph(StreamGraph graph) {
    CompletableFuture<Void> activation = new CompletableFuture<>();
    submitGraph(graph, false, () -> activation.complete(null));
    simulation.runUntil(activation::isDone, CONVERGENCE_TIMEOUT);
  }

  /**
   * Submits the change that leads to {@code graph}. The previous change must be active, and a
   * replaced ingestor must have no request in flight.
   */
  void submitGraph(StreamGraph graph, boolean keepsWindows, Runnable onActive) {
    StreamGraph base = history.graphs.getLast();
    Map<Integer, StreamNode> edits = graph.findEdits(base);
    List<Operation> operations = new ArrayList<>(List.of(new Operation.AllowStateReset()));
    edits.forEach((index, node) -> {
      if (node == null || node.replacesIngestor(base.nodes.get(index))) {
        operations.add(Operation.delete(names.getNodeId(index)));
        ingestors.remove(index);
      }
      if (node != null) {
        operations.add(createPut(node, ""));
      }
    });
    if (keepsWindows) {
      operations.add(new Operation.KeepWindows());
    }
    if (keepsWindows || history.features.contains(StreamFeature.KEEPING_STEPS)) {
      history.keepingRevisions.add(history.getLastRevision() + 1);
    }
    submitChange((keepsWindows ? "keepWindows " : "") + edits, operations, graph, onActive);
  }

  void submitRename(StreamNode node, Runnable onActive) {
    StreamGraph graph = history.graphs.getLast();
    String oldId = names.getNodeId(node.index());
    names.renameNode(node.index());
    List<Operation> operations =
        new ArrayList<>(List.of(Operation.delete(oldId), createPut(node, oldId)));
    graph
        .findNodes(consumer -> consumer.readsNode(node.index()))
        .forEach(consumer -> operations.add(createPut(consumer, "")));
    history.renamingRevisions.add(history.getLastRevision() + 1);
    submitChange("rename " + oldId, operations, graph, onActive);
  }

  /** Moves the sink of {@code emitter}, which no other emitter has had, with its backlog. */
  void submitRedirect(StreamNode emitter, Runnable onActive) {
    history.redirectedIndexesByRevision.put(history.getLastRevision() + 1, emitter.index());
    names.moveSink(emitter.parameter());
    submitChange(
        "redirect " + emitter.index(),
        List.of(createPut(emitter, ""), new Operation.RedirectBacklog()),
        history.graphs.getLast(),
        onActive);
  }

  /** Reads which changes have retired, and then runs {@code onDone}. */
  void readRetirements(Runnable onDone) {
    cluster.call(
        member -> member.control().getHistory(Long.MAX_VALUE, 100),
        changes -> {
          changes.stream()
              .filter(change -> change.state() == ChangeView.State.RETIRED)
              .forEach(change -> retiredRevisions.add(change.revision()));
          onDone.run();
        });
  }

  private Operation createPut(StreamNode node, String renamedFrom) {
    String nodeId = names.getNodeId(node.index());
    if (node.isJunction()) {
      junctionIds.add(nodeId);
    }
    return new Operation.Put(
        nodeId, node.toDefinitionJson(history.features, names), false, renamedFrom);
  }

  private void submitChange(
      String description, List<Operation> operations, StreamGraph graph, Runnable onActive) {
    long revision = history.getLastRevision() + 1;
    String requestId = logAction("revision=" + revision + " " + description);
    history.submissionsByRevision.put(
        revision,
        new StreamHistory.Submission(simulation.getNowNanos(), Set.copyOf(retiredRevisions)));
    Consumer<ChangeView> onChangeActive =
        view -> {
          RunChecker.requireEqual("P6: revision of " + requestId, revision, view.revision());
          history.graphs.add(graph);
          locateIngestors(onActive);
        };
    ChangeRequest ordered = createRequest(requestId, operations, true);
    cluster.call(
        member -> member.control().submitChange(ordered),
        view -> {
          if (view.refusal() != null && view.refusal().detail().contains("allowReorder=true")) {
            history.reorderingRevisions.add(revision);
            cluster.submitUntilActive(
                createRequest(logAction("allowReorder"), operations, false), onChangeActive);
          } else if (view.activeNanos() != 0) {
            onChangeActive.accept(view);
          } else {
            cluster.submitUntilActive(ordered, onChangeActive);
          }
        });
  }

  private static ChangeRequest createRequest(
      String id, List<Operation> operations, boolean requiresOrder) {
    return new ChangeRequest(
        id,
        "operator",
        "",
        null,
        List.of(),
        null,
        false,
        operations,
        List.of(),
        requiresOrder,
        false);
  }

  private void locateIngestors(Runnable onDone) {
    history.graphs.getLast().listIngestorIndexes().stream()
        .filter(index -> !ingestors.containsKey(index))
        .findFirst()
        .ifPresentOrElse(
            index ->
                cluster.call(
                    member -> member.control().getNode(names.getNodeId(index)),
                    placement -> {
                      ingestors.put(index, placement);
                      locateIngestors(onDone);
                    }),
            onDone);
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
    long sendNanos = simulation.getNowNanos();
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
                    minRevision,
                    sendNanos));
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
    simulation.runFor(Duration.ofSeconds(2));
    history.idleStartNanos = simulation.getNowNanos();
    long deadlineNanos = history.idleStartNanos + computeReleaseTimeout().toNanos();
    do {
      simulation.skipTime(Duration.ofHours(25));
      simulation.runFor(Duration.ofSeconds(5));
      if (outputs.size() > checkedCount) {
        checkedCount = outputs.size();
        violations = StreamChecker.findViolations(history, outputs);
      }
    } while ((!violations.isEmpty() || !listUnretiredRevisions().isEmpty())
        && simulation.getNowNanos() < deadlineNanos);
    for (long revision : listUnretiredRevisions()) {
      violations.put("A change does not retire", "revision=" + revision);
    }
    for (String nodeId : junctionIds) {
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

  /**
   * Each {@code window} or {@code sort} in a row may emit one heartbeat interval after its {@code
   * idleTimeout} (docs/windows.md). The skipped time omits the interval in which a junction first
   * finds a partition idle, and a failover repeats that interval.
   */
  private Duration computeReleaseTimeout() {
    int holderCount =
        history.graphs.stream()
            .flatMapToInt(graph -> graph.nodes.values().stream().mapToInt(graph::countHoldersInRow))
            .max()
            .orElseThrow();
    int idleIntervalCount = history.features.contains(StreamFeature.FAULTS) ? 2 : 1;
    return HEARTBEAT_INTERVAL.multipliedBy(holderCount + idleIntervalCount).plus(DELIVERY_TIMEOUT);
  }

  private List<Long> listUnretiredRevisions() {
    return cluster.await(member -> member.control().getHistory(Long.MAX_VALUE, 1000)).stream()
        .filter(change -> change.state() != ChangeView.State.RETIRED)
        .map(ChangeView::revision)
        .toList();
  }
}
