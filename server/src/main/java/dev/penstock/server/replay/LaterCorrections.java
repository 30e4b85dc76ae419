package dev.penstock.server.replay;

import dev.penstock.control.api.RepairEvent;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.Formats;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * InfluxDB keeps the last write of a point, so a replay with an end would undo the corrections that
 * followed its range. It therefore also delivers each later output whose event time is among those
 * that its key has in the range. So it does for an ingestor whose records still have a revision
 * from before the range, and it merges all ingestors by ingest time. Confined to one thread.
 */
final class LaterCorrections {
  private final ReplayContext context;
  private final List<RepairEvent> discards;
  private final int timeIndex;
  private final Map<Long, LongSummaryStatistics> timesByKeyHash = new HashMap<>();
  private final Set<String> startedIngestorIds = new HashSet<>();
  private final Map<Long, Long> laterNumbersByPartition = new HashMap<>();

  /** The replay must satisfy {@link #isNeeded} or {@link #mergesIngestors}. */
  LaterCorrections(ReplayContext context) {
    this.context = context;
    timeIndex = findTimeField(context);
    List<String> nodeIds = context.listNodes().stream().map(FlowNode::nodeId).toList();
    discards =
        new PathHistory(context, null, period -> period.startsBefore(context.request))
            .getRepairs().stream()
                .filter(repair -> nodeIds.contains(repair.nodeId()))
                .map(PathHistory.Repair::event)
                .filter(event ->
                    event.kind() == RepairEvent.Kind.DISCARD
                        || event.kind() == RepairEvent.Kind.OUTPUTS_DISCARDED)
                .toList();
  }

  /** Returns whether the replay reads beyond the end of its range. */
  static boolean isNeeded(ReplayContext context) {
    return context.request.beforeRevision() <= context.request.revision()
        && replacesPoints(context);
  }

  /** Returns whether a correction can be from another ingestor, whose revision tells no order. */
  static boolean mergesIngestors(ReplayContext context) {
    return context.flows.flows().size() > 1 && replacesPoints(context);
  }

  /** Each window leaves once, so no later record replaces its point. */
  private static boolean replacesPoints(ReplayContext context) {
    return !context.emitsIntervals() && findTimeField(context) >= 0;
  }

  /** Returns whether a correction can be in another partition than its original. */
  static boolean spansPartitions(ReplayContext context) {
    return mergesIngestors(context)
        || (isNeeded(context)
            && (context.flows.flows().getFirst().layouts().size() > 1
                || context.listNodes().stream()
                    .anyMatch(node -> node.getLogic().relayKey() != null)));
  }

  /** Returns the index of the emitter's field that identifies a point, or -1. */
  static int findTimeField(ReplayContext context) {
    FlowNode emitter = context.getEmitter();
    return Formats.findPointTimeField(
        GraphJson.MAPPER.readTree(emitter.logicJson()).path("format").asString(""),
        emitter.outputSchema());
  }

  /**
   * Registers each entry of a merge by ingest time. Returns whether it precedes the range by its
   * revision, but follows another ingestor's entry of the range.
   */
  boolean passEntry(String ingestorId, Origin origin, boolean hasStarted) {
    if (hasStarted) {
      startedIngestorIds.add(ingestorId);
      return false;
    }
    boolean isLater = startedIngestorIds.size() > (startedIngestorIds.contains(ingestorId) ? 1 : 0);
    if (isLater) {
      laterNumbersByPartition.putIfAbsent(origin.partitionId(), origin.firstRecordNumber());
    }
    return isLater;
  }

  /**
   * Returns whether an output is from after the range, or from an entry that {@link #passEntry} has
   * selected.
   */
  boolean isLater(Records outputs, int row) {
    return outputs.getRevision(row) >= context.request.beforeRevision()
        || (outputs.getRecordNumber(row)
                >= laterNumbersByPartition.getOrDefault(outputs.getPartitionId(row), Long.MAX_VALUE)
            && outputs.batch().schema().equals(context.getEmitter().outputSchema()));
  }

  /** Makes the replay inexact, because it cannot deliver the corrections of an ingestor. */
  static void reportUnknownCorrections(ReplayContext context, String ingestorId, String cause) {
    context.gaps.add(
        "The replay is not exact: it can have overwritten points that records of %s had corrected, because %s"
            .formatted(ingestorId, cause));
  }

  /** Registers an output of the range. */
  void addOutput(Records outputs, int row) {
    LongColumn times = (LongColumn) outputs.batch().columns().get(timeIndex);
    if (!times.isNull(row)) {
      timesByKeyHash
          .computeIfAbsent(Keys.hashKey(outputs.keys(), row), _ -> new LongSummaryStatistics())
          .accept(times.values()[row]);
    }
  }

  /**
   * Returns whether to deliver an output from after the range. No log stores whether the sink has
   * one that a discard or the former steps can have dropped, so that makes the replay inexact
   * instead.
   *
   * @param surplus null, or is comparing the output's record
   */
  boolean selectCorrection(Records outputs, int row, @Nullable SurplusOutputs surplus) {
    if (!hasReplayedTime(outputs, row)) {
      return false;
    }
    boolean isDropped =
        (surplus != null && surplus.lacksFormerOutput(outputs, row))
            || discards.stream()
                .anyMatch(discard ->
                    discard.containsRevision(outputs.getRevision(row))
                        && outputs.getIngestTimeNanos(row) <= discard.epochNanos());
    if (isDropped) {
      context.gaps.add(
          "The replay is not exact: records of revision %d can correct its points, but it has not delivered them, because a backlog discard or the steps of that revision can have dropped them. To deliver them, replay from that revision"
              .formatted(outputs.getRevision(row)));
    }
    return !isDropped;
  }

  private boolean hasReplayedTime(Records outputs, int row) {
    LongColumn times = (LongColumn) outputs.batch().columns().get(timeIndex);
    LongSummaryStatistics replayed = timesByKeyHash.get(Keys.hashKey(outputs.keys(), row));
    return replayed != null
        && !times.isNull(row)
        && replayed.getMin() <= times.values()[row]
        && times.values()[row] <= replayed.getMax();
  }
}
