package dev.penstock.operator.step;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.TimeRanges;
import dev.penstock.core.data.UnrelatedHolders;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.HoldSnapshot;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.TimeOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The event times that a step can still get from a window or sort upstream, for one batch. */
final class UpstreamHolds {
  private record Hold(Junction.HeldInput input, TimeRanges times) {}

  private final WindowTiming timing;
  private final List<Hold> holds = new ArrayList<>(0);

  /** Whether any held row can belong to any window. */
  private final boolean isUnrelated;

  /** Whether that applies to upstream windows, which have no arrival time. */
  private final boolean hasUnrelatedWindow;

  /** The greatest number of steps that can hold one such row in turn. */
  private final int depth;

  /** Null if the arrival times of one sort suffice. */
  private final @Nullable HoldSnapshot snapshot;

  UpstreamHolds(WindowTiming timing, Junction.StateContext state, TimeOffset offset) {
    this.timing = timing;
    if (!timing.isSilence()) {
      state
          .heldInputs()
          .forEach(input -> holds.add(new Hold(input, offset.getEventTimes(input.times()))));
    }
    UnrelatedHolders traced = state.lineage().getUnrelatedHolders();
    // The rows of a backlog can show what the current graph does not.
    isUnrelated = traced.depth() > 0 || offset.isUnrelated();
    hasUnrelatedWindow = traced.hasWindow() || (offset.isUnrelated() && offset.hasWindowRows());
    depth = Math.max(1, traced.depth());
    snapshot =
        (hasUnrelatedWindow || depth > 1) && !holds.isEmpty()
            ? HoldSnapshot.read(state.store())
            : null;
  }

  /** Stores for later calls which rows are held at the ingest time {@code progressNanos}. */
  void updateSnapshot(StateStore store, long progressNanos) {
    if (snapshot != null) {
      HeldTimes held =
          holds.stream().map(hold -> hold.input.times()).reduce(HeldTimes.NONE, HeldTimes::addAll);
      HoldSnapshot advanced =
          snapshot.advance(
              hasUnrelatedWindow
                  ? held
                  : new HeldTimes(TimeRanges.NONE, TimeRanges.NONE, held.oldestArrivalNanos()),
              progressNanos,
              depth);
      if (!advanced.equals(snapshot)) {
        advanced.write(store);
      }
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
    boolean hasEarlierWindow = snapshot != null && snapshot.releasedNanos() < window.dueNanos;
    for (Hold hold : holds) {
      boolean mayHoldAnyTime =
          hasEarlierWindow || (isUnrelated && hold.input.times().hasArrivalUntil(window.dueNanos));
      if ((mayHoldAnyTime || (startNanos < endNanos && hold.times.overlaps(startNanos, endNanos)))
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
