package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Waits until the sink has the live outputs that a replay corrects. One that arrived after its
 * correction, also as a redelivery, would replace it. Blocks; used once.
 */
public final class OriginalOutputs {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /** The rows of a split or a drain leave at once, and others can be held for long. */
  private static final Duration HOLDER_STALL_TIMEOUT = Duration.ofSeconds(3);

  private static final long MIN_POLL_MILLIS = 50;
  private static final long MAX_POLL_MILLIS = 1000;

  private record Lane(long logId, long partitionId) {}

  private record Cursor(Lane lane, Inspector.Backlog backlog) {
    long countRecordsBefore(long endNumber) {
      return Math.max(
          0, Math.min(endNumber, backlog.endRecordNumber()) - backlog.nextRecordNumber());
    }
  }

  /** Asks each server once. */
  private final class LogSample {
    private final Map<String, Inspector.ServerStatus> statuses = new HashMap<>();
    private final List<Long> splitRevisions;

    LogSample(List<Long> splitRevisions) {
      this.splitRevisions = splitRevisions;
    }

    Inspector.LogUsage readLog(String primary, long logId) {
      return statuses
          .computeIfAbsent(
              primary,
              _ ->
                  awaitResult(
                      context.services.inspector().getStatus(primary, null, splitRevisions)))
          .logs()
          .stream()
          .filter(log -> log.logId() == logId)
          .findFirst()
          .orElseThrow(() ->
              new HttpProblem(503, "Server %s does not serve logId=%d".formatted(primary, logId)));
    }
  }

  private final BlockingRuntime runtime = BlockingRuntime.getCurrent();
  private final ReplayContext context;
  private final Runnable onPoll;
  private final GraphNode.Sink sink;
  private final boolean hasState;
  private final Set<Long> ingestorKeys;

  /** {@code onPoll} throws to end the wait. */
  OriginalOutputs(ReplayContext context, Runnable onPoll) {
    this.context = context;
    this.onPoll = onPoll;
    sink = Objects.requireNonNull(context.flows.node().sink());
    hasState = !context.listStatefulNodes().isEmpty();
    ingestorKeys =
        ReplayedPartition.listPartitions(context.flows).stream()
            .map(partition -> FlowNode.getNodeKey(partition.getId()))
            .collect(Collectors.toSet());
  }

  /** Throws a 409 after {@link #REQUEST_TIMEOUT}. With {@code allowPartial}, it does not wait. */
  public static void waitDuringRequest(ReplayContext context) {
    if (context.request.allowPartial()) {
      return;
    }
    BlockingRuntime runtime = BlockingRuntime.getCurrent();
    long startNanos = runtime.getMonotonicNanos();
    new OriginalOutputs(
            context,
            () -> {
              if (runtime.getMonotonicNanos() - startNanos > REQUEST_TIMEOUT.toNanos()) {
                context.reportGap(
                    "The sink of "
                        + context.request.nodeId()
                        + " has a backlog from the range, whose outputs would replace their corrections. Let it finish, or reprocess or discard it");
              }
            })
        .waitForDelivery();
  }

  /**
   * Reports a gap if a backlog stops advancing. Any emitter of the sink can have an id that the
   * replay corrects, also a removed or moved one.
   */
  void waitForDelivery() {
    LogReaders readers =
        new LogReaders(
            context.callWithRetries(() -> awaitResult(context.services.control().listNodes())),
            ingestorKeys);
    List<NodePlacement> emitters =
        readers.listEmitters().stream()
            .filter(emitter ->
                !context
                    .callWithRetries(() -> readFlows(emitter))
                    .map(this::listSegments)
                    .orElse(List.of())
                    .isEmpty())
            .toList();
    for (NodePlacement reader : readers.listPaths(emitters)) {
      if (!waitForCursors(reader)) {
        context.reportGap(
            "%s has a backlog that does not advance, and its outputs would replace their corrections. Let it finish, or reprocess or discard it"
                .formatted(reader.nodeId()));
        return;
      }
    }
  }

  /**
   * Reports a gap unless the live junctions emit their windows or sorted records that can be wrong.
   */
  void waitForHeldRows() {
    for (FlowNode holder : context.listNodes()) {
      if (holder.holdsRows()) {
        long endRevision = context.findHeldEndRevision(holder);
        if (!waitForZero(HOLDER_STALL_TIMEOUT, () -> countHeldRows(holder.nodeId(), endRevision))) {
          context.reportHeldRows(holder);
        }
        // The next junction must have received them before it is examined.
        waitForDelivery();
      }
    }
  }

  private long countHeldRows(String nodeId, long endRevision) {
    NodePlacement node = awaitResult(context.services.control().getNode(nodeId));
    LogSample sample = new LogSample(List.of());
    return IntStream.range(0, node.instances().size())
        .mapToLong(index ->
            ScratchJunctions.countHeldRows(
                sample
                    .readLog(node.instances().get(index).primary(), node.nodeKey() + index)
                    .tables(),
                endRevision))
        .sum();
  }

  /** Returns whether the node has finished the records that its input logs had at the start. */
  private boolean waitForCursors(NodePlacement node) {
    Map<Lane, Long> endNumbers = new HashMap<>();
    context
        .callWithRetries(() -> readCursors(node))
        .forEach(cursor ->
            endNumbers.merge(cursor.lane(), cursor.backlog().endRecordNumber(), Math::max));
    return endNumbers.isEmpty()
        || waitForZero(
            STALL_TIMEOUT.plus(
                context
                    .services
                    .connectors()
                    .getRollAfter(GraphJson.MAPPER.readTree(sink.sinkJson()))),
            () ->
                readCursors(node).stream()
                    .mapToLong(cursor ->
                        cursor.countRecordsBefore(endNumbers.getOrDefault(cursor.lane(), 0L)))
                    .sum());
  }

  /** Returns false once {@code counter} has not fallen for {@code timeout}. */
  private boolean waitForZero(Duration timeout, Supplier<Long> counter) {
    long lowestCount = Long.MAX_VALUE;
    long progressNanos = 0;
    for (long delayMillis = MIN_POLL_MILLIS;
        ;
        delayMillis = Math.min(MAX_POLL_MILLIS, 2 * delayMillis)) {
      long count = context.callWithRetries(counter);
      if (count == 0) {
        return true;
      } else if (count < lowestCount) {
        lowestCount = count;
        progressNanos = runtime.getMonotonicNanos();
      } else if (runtime.getMonotonicNanos() - progressNanos >= timeout.toNanos()) {
        return false;
      }
      Futures.awaitDelay(Duration.ofMillis(delayMillis));
      onPoll.run();
    }
  }

  /** Returns the node's unfinished cursors that can cause an output which the replay corrects. */
  private List<Cursor> readCursors(NodePlacement node) {
    NodeFlows flows = readFlows(node).orElse(null);
    if (flows == null) {
      return List.of();
    }
    List<NodeFlows.Segment> segments = listSegments(flows);
    LogSample sample =
        new LogSample(
            flows.segments().stream()
                .flatMap(segment -> Stream.of(segment.openRevision(), segment.closeRevision()))
                .distinct()
                .toList());
    List<Cursor> cursors = new ArrayList<>();
    for (SliceItem.Location log : flows.inputLogs()) {
      for (Inspector.Backlog backlog : sample.readLog(log.primary(), log.logId()).backlogs()) {
        if (backlog.recordCount() > 0
            && segments.stream().anyMatch(segment -> segment.containsCursor(backlog.cursor()))) {
          cursors.add(new Cursor(new Lane(log.logId(), backlog.cursor().partitionId()), backlog));
        }
      }
    }
    return cursors;
  }

  /** Without state, an open segment gives the same outputs as the replay. */
  private List<NodeFlows.Segment> listSegments(NodeFlows flows) {
    return flows.segments().stream()
        .filter(segment -> !segment.discarded())
        .filter(segment ->
            segment.origin() != NodeFlows.StreamOrigin.INGESTOR
                || ingestorKeys.contains(segment.ingestorKey()))
        .filter(segment ->
            segment.closeRevision() == 0
                ? hasState
                : segment.closeRevision() > context.request.fromRevision())
        .filter(segment ->
            segment.node().kind() != NodeKind.EMITTER
                || sink.destination().equals(segment.node().destination()))
        .toList();
  }

  /** Returns nothing for a removed node that has finished its backlog. */
  private Optional<NodeFlows> readFlows(NodePlacement node) {
    return Futures.awaitIfFound(
        context.services.control().getNodeFlows(node.nodeId(), node.kind()));
  }
}
