package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Episode;
import dev.penstock.bench.history.SinkHistory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Classifies the latency slots of the measured period. Slot 0 is the end of the warm-up. */
final class Timeline {
  /** A change's window lasts this long beyond its activation. */
  static final long WINDOW_TAIL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Records that were scheduled this long before a fault may still be in flight when it occurs. */
  static final long FAULT_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A latency from this value on shows a backlog. */
  private static final int MIN_BACKLOG_MICROS = 250_000;

  /** The slots {@code [start, end)}. */
  record Window(int start, int end) {}

  private final long slotNanos;
  private final long firstSlot;
  private final int slotCount;
  private final BitSet faulted = new BitSet();
  private final BitSet quiet = new BitSet();
  private final BitSet changing = new BitSet();

  Timeline(ControlHistory control) {
    slotNanos = control.slotNanos();
    firstSlot = Math.floorDiv(control.measureNanos(), slotNanos);
    slotCount = Math.toIntExact(Math.ceilDiv(control.endNanos(), slotNanos) - firstSlot);
    quiet.set(0, slotCount);
    for (ControlHistory.Fault fault : control.faults()) {
      if (!fault.kind().equals(ControlHistory.Fault.DEGRADED)) { Window window = getWindow(fault); faulted.set(window.start, window.end); }
    }
    quiet.andNot(faulted);
    for (ControlHistory.Change change : control.changes()) {
      Window window = getWindow(change);
      changing.set(window.start, window.end);
      quiet.clear(window.start, window.end);
    }
    for (Episode episode : control.episodes()) {
      Window window = getWindow(episode);
      quiet.clear(window.start, window.end);
    }
    for (ControlHistory.Overload overload : control.overloads()) {
      Window window =
          getWindow(
              overload.startNanos() - FAULT_LEAD_NANOS,
              overload.endNanos() + ControlHistory.Overload.TAIL_NANOS);
      quiet.clear(window.start, window.end);
    }
  }

  int getSlotCount() {
    return slotCount;
  }

  Window getWindow(ControlHistory.Change change) {
    // The preceding slot holds the records that are in flight at the submission.
    return getWindow(change.submitNanos() - slotNanos, change.finishNanos() + WINDOW_TAIL_NANOS);
  }

  Window getWindow(ControlHistory.Fault fault) {
    return getWindow(fault.startNanos() - FAULT_LEAD_NANOS, fault.endNanos());
  }

  Window getWindow(Episode episode) {
    return getWindow(
        episode.startNanos() - FAULT_LEAD_NANOS, episode.endNanos() + WINDOW_TAIL_NANOS);
  }

  Window getWindow(long startNanos, long endNanos) {
    return new Window(
        Math.clamp(Math.floorDiv(startNanos, slotNanos) - firstSlot, 0, slotCount),
        Math.clamp(Math.ceilDiv(endNanos, slotNanos) - firstSlot, 0, slotCount));
  }

  boolean isFaulted(Window window) {
    int slot = faulted.nextSetBit(window.start);
    return slot >= 0 && slot < window.end;
  }

  /** Returns whether the slot has no change, fault, overload or costly pipeline. */
  boolean isQuiet(int slot) {
    return quiet.get(slot);
  }

  /** Raises each element of {@code maxMicros} to the latency of {@code flow} in that slot. */
  void mergeLatencies(SinkHistory.FlowLatency flow, int[] maxMicros) {
    for (int i = 0; i < flow.maxMicros().length; i++) {
      long slot = flow.firstSlot() + i - firstSlot;
      if (slot >= 0 && slot < slotCount) {
        maxMicros[(int) slot] = Math.max(maxMicros[(int) slot], flow.maxMicros()[i]);
      }
    }
  }

  SlowWindow.Peak findPeak(SinkHistory.FlowLatency flow, Window window) {
    int[] maxMicros = new int[slotCount];
    mergeLatencies(flow, maxMicros);
    int slot =
        IntStream.range(window.start, window.end)
            .boxed()
            .max(Comparator.comparingInt(index -> maxMicros[index]))
            .orElseThrow();
    return new SlowWindow.Peak(flow, firstSlot + slot, maxMicros[slot]);
  }

  static void clearWindow(int[] maxMicros, Window window) {
    Arrays.fill(maxMicros, window.start, window.end, 0);
  }

  static int findMaximum(int[] maxMicros, Window window) {
    return Arrays.stream(maxMicros, window.start, window.end).max().orElse(0);
  }

  /**
   * Returns the maxima, in ms, of the quiet windows of {@code length} slots that have a record. A
   * backlog that outlasts a change's window is that change's effect, so its slots are not quiet.
   */
  double[] listQuietMaxima(int[] maxMicros, int length) {
    BitSet unaffected = (BitSet) quiet.clone();
    boolean hasBacklog = false;
    for (int slot = 0; slot < slotCount; slot++) {
      if (maxMicros[slot] > 0) {
        hasBacklog = maxMicros[slot] >= MIN_BACKLOG_MICROS && (hasBacklog || changing.get(slot));
      }
      if (hasBacklog) {
        unaffected.clear(slot);
      }
    }
    return IntStream.iterate(
            0, start -> start + length <= slotCount, start -> start + Math.max(1, length / 4))
        .filter(start -> unaffected.nextClearBit(start) >= start + length)
        .map(start -> findMaximum(maxMicros, new Window(start, start + length)))
        .filter(micros -> micros > 0)
        .mapToDouble(micros -> micros / 1e3)
        .toArray();
  }
}
