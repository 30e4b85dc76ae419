package dev.penstock.testing.simulator;

import dev.penstock.core.data.Origin;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Checks that two tasks of one emitter do not keep delivering the same part of a partition. */
final class FenceChecker {
  /** How long a replaced task may send after its successor has started. */
  static final long FENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Stream(String nodeId, long partitionId, long revision) {}

  /** The times of a sender's first and last delivery. */
  private record Interval(long firstNanos, long lastNanos) {}

  private final Map<Stream, Map<Object, Interval>> intervalsByStream = new LinkedHashMap<>();

  /** {@code sender} identifies one lane of one task. */
  void recordDelivery(String nodeId, Origin origin, Object sender, long timeNanos) {
    intervalsByStream
        .computeIfAbsent(
            new Stream(nodeId, origin.partitionId(), origin.revision()), _ -> new LinkedHashMap<>())
        .compute(
            sender,
            (_, earlier) ->
                new Interval(earlier == null ? timeNanos : earlier.firstNanos, timeNanos));
  }

  void checkOverlaps() {
    intervalsByStream.forEach((stream, intervals) -> {
      long earlierEndNanos = 0;
      for (Interval interval : intervals.values()) {
        long overlapNanos = Math.min(earlierEndNanos, interval.lastNanos) - interval.firstNanos;
        if (overlapNanos > FENCE_TIMEOUT_NANOS) {
          throw new AssertionError(
              "Fence: two tasks delivered %s for overlapNanos=%d in %s"
                  .formatted(stream, overlapNanos, interval));
        }
        earlierEndNanos = Math.max(earlierEndNanos, interval.lastNanos);
      }
    });
  }
}
