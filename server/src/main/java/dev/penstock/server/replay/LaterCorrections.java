package dev.penstock.server.replay;

import dev.penstock.core.data.Keys;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.Formats;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * InfluxDB keeps the last write of a point, so a replay with an end would undo the corrections that
 * followed its range. It therefore also delivers each later output whose event time is among those
 * that its key has in the range. Confined to one thread.
 */
final class LaterCorrections {
  private final int timeIndex;
  private final Map<Long, LongSummaryStatistics> timesByKeyHash = new HashMap<>();

  /** The replay must satisfy {@link #isNeeded}. */
  LaterCorrections(ReplayContext context) {
    timeIndex = findTimeField(context);
  }

  /** Each window leaves once, so no later record replaces its point. */
  static boolean isNeeded(ReplayContext context) {
    return context.request.beforeRevision() <= context.request.revision()
        && !context.emitsIntervals()
        && findTimeField(context) >= 0;
  }

  /** Returns whether a correction can be in another partition than its original. */
  static boolean spansPartitions(ReplayContext context) {
    return isNeeded(context)
        && (context.flows.flows().size() > 1
            || context.flows.flows().getFirst().layouts().size() > 1
            || context.listNodes().stream().anyMatch(node -> node.getLogic().relayKey() != null));
  }

  /** Returns the index of the emitter's field that identifies a point, or -1. */
  static int findTimeField(ReplayContext context) {
    FlowNode emitter = context.getEmitter();
    return Formats.findPointTimeField(
        GraphJson.MAPPER.readTree(emitter.logicJson()).path("format").asString(""),
        emitter.outputSchema());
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

  /** Returns whether an output from after the range can have the point of one in it. */
  boolean isCorrection(Records outputs, int row) {
    LongColumn times = (LongColumn) outputs.batch().columns().get(timeIndex);
    LongSummaryStatistics replayed = timesByKeyHash.get(Keys.hashKey(outputs.keys(), row));
    return replayed != null
        && !times.isNull(row)
        && replayed.getMin() <= times.values()[row]
        && times.values()[row] <= replayed.getMax();
  }
}
