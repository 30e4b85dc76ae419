package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Claim;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that a repair restarts: those of its node and, for a stateless junction, those of the
 * nodes that evaluate it. Blocks; confined to one thread.
 */
final class RepairedTasks {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final RepairServices services;
  private final NodeFlows flows;
  private final Map<Long, NodePlacement> nodesByKey = new HashMap<>();

  RepairedTasks(RepairServices services, NodeFlows flows) {
    this.services = services;
    this.flows = flows;
    Set<Long> nodeKeys = new HashSet<>(flows.getNodeKeys());
    nodeKeys.addAll(flows.readerKeys());
    awaitResult(services.control().listNodes()).stream()
        .filter(node -> nodeKeys.contains(node.nodeKey()))
        .forEach(node -> nodesByKey.put(node.nodeKey(), node));
  }

  /** Returns a lower bound of the revisions of the records that the tasks have not finished. */
  long findFirstRevision() {
    return new InputCursors(services.inspector(), flows).findFirstRevision(nodesByKey.keySet());
  }

  /**
   * Makes the input logs refuse the tasks' earlier generations, whether or not the new tasks have
   * started. Until then, a task that is cut off from the leader can still finish the backlog with
   * its earlier logic. Returns false if a log has not confirmed that within {@link #TIMEOUT}.
   */
  boolean commitFences() {
    return pollUntil(this::tryCommitFences);
  }

  private boolean tryCommitFences() {
    InputCursors cursors = new InputCursors(services.inspector(), flows);
    Map<SliceItem.Location, Set<Claim>> claimsByLog = new HashMap<>();
    for (InputCursors.Cursor cursor : cursors.listCursors(nodesByKey.keySet())) {
      // A server of release 0.2.0 reports no range, and has no durable fence.
      if (cursor.backlog().range() != null) {
        claimsByLog
            .computeIfAbsent(cursor.log(), _ -> new HashSet<>())
            .add(createClaim(cursor.getKey()));
      }
    }
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    claimsByLog.forEach((log, claims) ->
        outcomes.add(
            services
                .inspector()
                .fenceCursors(log.primary(), log.logId(), List.copyOf(claims))
                .handle((_, failure) -> failure == null)));
    return outcomes.stream().allMatch(CompletableFuture::join) && cursors.isComplete();
  }

  List<Inspector.LaneProgress> readHeldLanes() {
    return listHeldLanes(sampleServers(List.of()));
  }

  /**
   * Returns an emitter whose sink has records that follow one which its earlier logic has dropped
   * and which a reprocess would evaluate again, or null. The tasks must be held. Their deliveries
   * in progress get until {@link #TIMEOUT} to finish.
   */
  @Nullable String findOvertakenEmitter(long beforeRevision) {
    List<NodeFlows> emitters =
        nodesByKey.values().stream()
            .filter(node -> node.kind() == NodeKind.EMITTER && !node.removed())
            .map(node -> awaitResult(services.control().getNodeFlows(node.nodeId())))
            .toList();
    List<NodeFlows.Segment> segments =
        emitters.stream()
            .flatMap(emitter -> selectEditedSegments(emitter, beforeRevision))
            .toList();
    List<Report.PartlyDelivered> reports =
        emitters.stream().flatMap(emitter -> emitter.partialDeliveries().stream()).toList();
    return segments.isEmpty() || pollUntil(() -> sampleOvertakenEmitter(segments, reports) == null)
        ? null
        : sampleOvertakenEmitter(segments, reports);
  }

  /** Returns whether a held emitter has read a record that it or another one has not finished. */
  boolean hasReadPastACursor() {
    ClusterSample sample = sampleServers(List.of());
    Map<Long, Long> readNumbers = new HashMap<>();
    Set<Long> emitterKeys = new HashSet<>();
    for (Inspector.LaneProgress lane : listHeldLanes(sample)) {
      if (lane.destination() != null) {
        emitterKeys.add(lane.cursor().nodeKey());
        readNumbers.merge(lane.cursor().partitionId(), lane.readNumber(), Math::max);
      }
    }
    return new InputCursors(services.inspector(), flows, sample)
        .listCursors(emitterKeys).stream()
            .anyMatch(cursor ->
                cursor.backlog().recordCount() > 0
                    && cursor.backlog().nextRecordNumber()
                        < readNumbers.getOrDefault(cursor.getKey().partitionId(), Long.MAX_VALUE));
  }

  /** Returns the segments that keep their destination, and get other logic upstream. */
  private static Stream<NodeFlows.Segment> selectEditedSegments(
      NodeFlows emitter, long beforeRevision) {
    Map<Long, FlowNode> currentByIngestor = new HashMap<>();
    emitter.segments().stream()
        .filter(segment -> segment.closeRevision() == 0)
        .forEach(segment -> currentByIngestor.put(segment.ingestorKey(), segment.node()));
    return emitter.segments().stream()
        .filter(segment -> {
          FlowNode current = currentByIngestor.get(segment.ingestorKey());
          return segment.isClosedBy(beforeRevision)
              && current != null
              && Objects.equals(current.destination(), segment.node().destination())
              && !current.inputs().equals(segment.node().inputs());
        });
  }

  private @Nullable String sampleOvertakenEmitter(
      List<NodeFlows.Segment> segments, List<Report.PartlyDelivered> reports) {
    ClusterSample sample = sampleServers(segments);
    InputCursors cursors = new InputCursors(services.inspector(), flows, sample);
    List<Inspector.LaneProgress> lanes = listHeldLanes(sample);
    reports.forEach(report ->
        lanes.add(
            new Inspector.LaneProgress(
                new CursorKey(report.nodeKey(), report.partitionId(), 0),
                report.destination(),
                0,
                report.overtakenNumber())));
    for (Inspector.LaneProgress lane : lanes) {
      for (InputCursors.Cursor cursor : cursors.listCursors(Set.of(lane.cursor().nodeKey()))) {
        if (cursor.getKey().partitionId() == lane.cursor().partitionId()
            && cursor.backlog().recordCount() > 0
            && cursor.backlog().nextRecordNumber() < lane.overtakenNumber()
            && segments.stream()
                .anyMatch(segment ->
                    segment.containsCursor(cursor.getKey())
                        && Objects.equals(segment.node().destination(), lane.destination()))) {
          return Objects.requireNonNull(nodesByKey.get(lane.cursor().nodeKey())).nodeId();
        }
      }
    }
    return null;
  }

  private ClusterSample sampleServers(List<NodeFlows.Segment> segments) {
    return new ClusterSample(services.inspector(), List.copyOf(nodesByKey.values()), segments);
  }

  private List<Inspector.LaneProgress> listHeldLanes(ClusterSample sample) {
    List<Inspector.LaneProgress> lanes = new ArrayList<>();
    for (NodePlacement node : nodesByKey.values()) {
      for (int index = 0; index < node.instances().size(); index++) {
        Inspector.TaskStatus task =
            sample.findTask(node.instances().get(index).primary(), node.nodeKey() + index);
        if (task != null) {
          lanes.addAll(task.heldLanes());
        }
      }
    }
    return lanes;
  }

  private Claim createClaim(CursorKey cursor) {
    long partitionId = cursor.partitionId();
    List<NodePlacement.Instance> instances =
        Objects.requireNonNull(nodesByKey.get(cursor.nodeKey())).instances();
    int index = (int) (partitionId - FlowNode.getNodeKey(partitionId)) % instances.size();
    return new Claim(
        new CursorKey(cursor.nodeKey(), partitionId, 0), instances.get(index).generation());
  }

  /** Returns whether {@code condition} has become true within {@link #TIMEOUT}. */
  private static boolean pollUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Futures.awaitDelay(POLL_INTERVAL);
    }
    return true;
  }
}
