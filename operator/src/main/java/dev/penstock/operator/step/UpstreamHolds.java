package dev.penstock.operator.step;

import dev.penstock.core.data.TimeRanges;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.TimeOffset;
import java.util.ArrayList;
import java.util.List;

/** The event times that a step can still get from a window or sort upstream, for one batch. */
final class UpstreamHolds {
  private record Hold(Junction.HeldInput input, TimeRanges times) {}

  private final WindowTiming timing;
  private final List<Hold> holds = new ArrayList<>(0);

  UpstreamHolds(WindowTiming timing, List<Junction.HeldInput> inputs, TimeOffset offset) {
    this.timing = timing;
    if (!timing.isSilence()) {
      inputs.forEach(input -> holds.add(new Hold(input, offset.getEventTimes(input.times()))));
    }
  }

  /** Returns whether the emission of {@code window} can make one of those rows late. */
  boolean blocksWindow(KeyWindows entry, OpenWindow window) {
    KeyProgress progress = entry.progress;
    if (progress == null || holds.isEmpty()) {
      return false;
    }
    long marginNanos = window.isSession ? timing.sizeNanos() : 0;
    long startNanos = timing.isSort() ? entry.watermarkNanos : window.startNanos - marginNanos;
    long endNanos = timing.isSort() ? window.startNanos : window.endNanos;
    for (Hold hold : holds) {
      if (startNanos < endNanos
          && hold.times.overlaps(startNanos, endNanos)
          && !hasPassed(hold.input, progress, window)) {
        return true;
      }
    }
    return false;
  }

  /** Without a keyed relay, a node emits each key in order, so it holds only those of others. */
  private static boolean hasPassed(
      Junction.HeldInput input, KeyProgress progress, OpenWindow window) {
    for (KeyProgress.Source source : progress.sources) {
      if (!source.isRekeyed
          && source.watermarkNanos >= window.endNanos
          && input.hasPartition().test(source.partitionId)) {
        return true;
      }
    }
    return false;
  }
}
