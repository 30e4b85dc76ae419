package dev.penstock.engine.state;

import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares the ingest times of a partition with this replica's monotonic clock. A forward step is
 * one of the local wall clock, or a failover from a server whose clock was behind. The time before
 * the start of the process cannot be measured, and counts as elapsed.
 */
public final class ClockStepDetector {
  private static final long MIN_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A replica that catches up reads ingest times faster than its clock runs. */
  private static final long MAX_DRIFT_NANOS = MIN_STEP_NANOS / 2;

  private record Observation(long ingestTimeNanos, long uptimeNanos, long epochNanos) {
    /** Returns by how much more than the uptime the ingest time has advanced since this one. */
    long getDriftNanos(Observation later) {
      return (later.ingestTimeNanos - ingestTimeNanos) - (later.uptimeNanos - uptimeNanos);
    }
  }

  private @Nullable EventLoop loop;
  private @Nullable Observation latest;

  /** Since this observation, the entries have arrived at the pace of their ingest times. */
  private @Nullable Observation anchor;

  /** Call it whenever the replica has applied entries, with the time of the last. */
  void observeEntry(EventLoop current, long ingestTimeNanos) {
    loop = current;
    if (ingestTimeNanos != 0 && (latest == null || latest.ingestTimeNanos != ingestTimeNanos)) {
      latest = readClocks(current, ingestTimeNanos);
      if (anchor == null || Math.abs(anchor.getDriftNanos(latest)) > MAX_DRIFT_NANOS) {
        anchor = latest;
      }
    }
  }

  /** Returns the step between the latest entry and a new one at {@code ingestTimeNanos}, or 0. */
  public long computeStepNanos(long ingestTimeNanos) {
    if (loop == null || latest == null || anchor == null) {
      return 0;
    }
    Observation now = readClocks(loop, ingestTimeNanos);
    long stepNanos = latest.getDriftNanos(now);
    if (latest.uptimeNanos - anchor.uptimeNanos < MIN_STEP_NANOS) {
      // The latest entry may have been old when it arrived.
      stepNanos =
          Math.min(
              stepNanos,
              (now.epochNanos - latest.epochNanos) - (now.uptimeNanos - latest.uptimeNanos));
    }
    return stepNanos < MIN_STEP_NANOS ? 0 : stepNanos;
  }

  private static Observation readClocks(EventLoop loop, long ingestTimeNanos) {
    return new Observation(ingestTimeNanos, loop.getUptimeNanos(), loop.getEpochNanos());
  }
}
