package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Continues the evaluation of {@link DeliveredIntervals} up to the emitter, and selects the outputs
 * of the range. A sorted row passes the later steps of its arrival, and a window those of its
 * emission. Blocks; confined to one thread.
 */
final class DeliveredOutputs {
  /** Whether the sink can have got outputs of the range that were meant for a former one. */
  final boolean wasRedirected;

  private final ReplayRequest request;
  private final KeptWindowCheck keptWindows;
  private final long emitterKey;
  private final List<PathHistory.Repair> discards;
  private final ObjIntConsumer<Records> listener;
  private final TreeMap<Long, FormerGraphs.Version> versionsByRevision = new TreeMap<>();

  /** By partition id, the first record number in the range, and that after it. */
  private final Map<Long, Long> startNumbers = new HashMap<>();

  private final Map<Long, Long> endNumbers = new HashMap<>();

  /** For a partition that keeps an earlier revision, its first record number after the range. */
  private final Map<Long, Long> laterNumbers = new HashMap<>();

  private boolean hasReachedRange;

  /** {@code listener} receives each output of the range, as records and a row of them. */
  DeliveredOutputs(
      ReplayContext context,
      StateHistory history,
      KeptWindowCheck keptWindows,
      ObjIntConsumer<Records> listener) {
    this.keptWindows = keptWindows;
    this.listener = listener;
    request = context.request;
    wasRedirected =
        history.getPathHistory().wasRedirected(request.fromRevision(), request.beforeRevision());
    emitterKey = context.getEmitter().nodeKey();
    discards = SurplusOutputs.listBacklogRepairs(context, history.getPathHistory());
  }

  /** Call it after {@code scratch} has got the flows of {@code version}. */
  void startVersion(ScratchJunctions scratch, FormerGraphs.Version version) {
    versionsByRevision.put(version.revision(), version);
    for (long nodeKey : ScratchJunctions.findWaitingKeys(version.flowsByIngestor().values())) {
      scratch.setProgressLimit(
          nodeKey,
          keptWindows
              .findNextEdit(nodeKey, version.revision())
              .map(keptWindows::readProgressLimit)
              .orElse(Long.MAX_VALUE));
    }
  }

  /** Emits the windows that had left before {@code boundary} edited their later steps. */
  void emitIdleWindows(ScratchJunctions scratch, StateHistory.Boundary boundary, FlowNode holder) {
    keptWindows
        .findNextEdit(holder.nodeKey(), boundary.revision() - 1)
        .filter(edit -> edit.revision() == boundary.revision())
        .ifPresent(edit ->
            scratch.emitIdleRows(
                holder, Math.min(edit.timeNanos(), keptWindows.readProgressLimit(edit))));
  }

  void passEntry(Origin origin) {
    hasReachedRange |= request.hasStarted(origin);
    if (!request.hasStarted(origin) && versionsByRevision.lastKey() >= request.beforeRevision()) {
      laterNumbers.putIfAbsent(origin.partitionId(), origin.firstRecordNumber());
    }
    if (request.hasEnded(origin)) {
      endNumbers.putIfAbsent(origin.partitionId(), origin.firstRecordNumber());
    } else if (request.hasStarted(origin) || isAfterStart(origin.ingestTimeNanos())) {
      startNumbers.putIfAbsent(origin.partitionId(), origin.firstRecordNumber());
    }
  }

  /**
   * An ingestor outside the scope of the bad change keeps its earlier revision. As in the replay,
   * its records belong to the warm-up until another ingestor has reached the range.
   */
  private boolean isAfterStart(long timeNanos) {
    return hasReachedRange
        && versionsByRevision.lastKey() >= request.fromRevision()
        && timeNanos >= request.fromNanos();
  }

  /** Passes the {@code rows} that {@code holder} has released through their later steps. */
  void evaluateHeldRows(ScratchJunctions scratch, FlowNode holder, Records rows) {
    for (int start = 0, end; start < rows.getRowCount(); start = end) {
      end = start + 1;
      while (end < rows.getRowCount() && rows.getRevision(end) == rows.getRevision(start)) {
        end++;
      }
      Records run = rows.selectRows(IntStream.range(start, end).toArray(), end - start);
      FlowGraph former =
          holder.getLogic().hasSort()
              ? prepareFormerFlow(scratch, holder, run.getRevision(0))
              : null;
      if (former == null || !scratch.evaluateHeldRows(holder.nodeKey(), former, List.of(), run)) {
        var _ = scratch.evaluateHeldRows(holder.nodeKey(), null, List.of(), run);
      }
    }
  }

  /**
   * Returns null for the latest version, and for one with a later holder, whose rows can have
   * another encoding by now.
   */
  private @Nullable FlowGraph prepareFormerFlow(
      ScratchJunctions scratch, FlowNode sort, long revision) {
    FormerGraphs.Version version =
        Objects.requireNonNullElse(
                versionsByRevision.floorEntry(revision), versionsByRevision.firstEntry())
            .getValue();
    if (version.revision() < versionsByRevision.lastKey()) {
      for (FlowGraph flow : version.flowsByIngestor().values()) {
        List<FlowNode> holders = ScratchJunctions.listHoldersFrom(flow, Set.of(sort.nodeKey()));
        if (holders.size() == 1 && holders.getFirst().nodeKey() == sort.nodeKey()) {
          scratch.addFormerFlow(flow, version.revision());
          return flow;
        }
      }
    }
    return null;
  }

  void addOutputs(Map<Long, Junction.Output> outputs) {
    Junction.Output emitted = outputs.get(emitterKey);
    for (int row = 0; emitted != null && row < emitted.records().getRowCount(); row++) {
      long revision = emitted.records().getRevision(row);
      if (isInRange(emitted.records(), row)
          && discards.stream().noneMatch(discard -> discard.event().containsRevision(revision))) {
        listener.accept(emitted.records(), row);
      }
    }
  }

  /** A window belongs to the range if it left in it, or later with a record from before its end. */
  private boolean isInRange(Records records, int row) {
    long partitionId = records.getPartitionId(row);
    long number = records.getRecordNumber(row);
    boolean precedesEnd = number < endNumbers.getOrDefault(partitionId, Long.MAX_VALUE);
    if (records.getSuffix(row).indexOf(Records.WINDOW_SEPARATOR) < 0) {
      return precedesEnd && number >= startNumbers.getOrDefault(partitionId, Long.MAX_VALUE);
    }
    precedesEnd &= number < laterNumbers.getOrDefault(partitionId, Long.MAX_VALUE);
    return records.getRevision(row) >= request.fromRevision()
        && records.getIngestTimeNanos(row) >= request.fromNanos()
        && (precedesEnd || records.getRevision(row) < request.beforeRevision());
  }
}
