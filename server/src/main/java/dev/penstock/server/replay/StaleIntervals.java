package dev.penstock.server.replay;

import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StateTable;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Detects intervals that the live graph has emitted in a replay's range, and that a replay with
 * {@link RaisedVersions} does not emit. The installed state would start them from version 1, which
 * may not replace the stale row. Blocks; confined to one thread.
 */
final class StaleIntervals implements AutoCloseable {
  private final ReplayContext context;
  private final Runnable memoryCheck;
  private final DeliveredIntervals delivered;
  private final PagedStateStore store = (PagedStateStore) StateStore.create();

  /** An entry's time is the ingest time of its last emission. */
  private final StateTable replayedWindows = store.openTable("windows");

  // An entry's time is its highest bound.
  private final StateTable resampledKeys = store.openTable("keys");
  private final StateTable stale = store.openTable("stale");

  /** How much ingest time can lie between the two emissions of one window. */
  private final long horizonNanos;

  private long nowNanos;
  private long staleCount;

  /** {@code memoryCheck} throws if the replay uses too much memory. */
  StaleIntervals(
      ReplayContext context,
      StateHistory history,
      List<ReplayCursor.Range> ranges,
      long endRevision,
      Runnable memoryCheck) {
    this.context = context;
    this.memoryCheck = memoryCheck;
    horizonNanos =
        WarmUpPlanner.computeHorizonNanos(context, context.listStatefulNodes(), "window"::equals);
    delivered =
        new DeliveredIntervals(
            context,
            history,
            ranges,
            List.of(),
            endRevision,
            false,
            (node, _, rows) -> addDelivered(node, rows),
            null);
  }

  /** Call it before each entry of the corrected evaluation, with its ingest time. */
  void advanceTime(long timeNanos) {
    nowNanos = Math.max(nowNanos, timeNanos);
    passEntries(nowNanos);
  }

  void addReplayed(FlowNode node, Intervals intervals) {
    forEachBound(
        node,
        intervals,
        (key, bound) -> {
          raiseTime(getReplayed(intervals), key, intervals.isWindow() ? nowNanos : bound);
          int address = stale.findAddress(key);
          if (address != StateTable.ABSENT && stale.getTimeNanos(address) <= bound) {
            stale.deleteEntry(address);
            staleCount--;
          }
        });
    replayedWindows.evictEntries(intervals.records().getRowCount(), nowNanos - horizonNanos);
    store.drainDelta();
  }

  /** Call it after the replay's last output. */
  void reportIntervals() {
    passEntries(Long.MAX_VALUE);
    delivered.emitOpenWindows();
    if (staleCount > 0) {
      context.reportGap(
          "The sink has intervals that only an earlier revision produced, and a later row for one may not have a higher version. Replay again once the live graph has emitted them, or delete their rows after a partial replay");
    }
  }

  long getMemoryBytes() {
    return store.getMemoryBytes() + delivered.getMemoryBytes();
  }

  private void passEntries(long untilNanos) {
    while (delivered.passNext(untilNanos)) {
      memoryCheck.run();
    }
  }

  private void addDelivered(FlowNode node, Intervals intervals) {
    if (intervals.versionIndex() < 0 || delivered.getRevision() < context.request.fromRevision()) {
      return;
    }
    StateTable replayed = getReplayed(intervals);
    forEachBound(
        node,
        intervals,
        (key, bound) -> {
          int address = replayed.findAddress(key);
          if (address == StateTable.ABSENT
              || (!intervals.isWindow() && replayed.getTimeNanos(address) < bound)) {
            staleCount += stale.findAddress(key) == StateTable.ABSENT ? 1 : 0;
            raiseTime(stale, key, bound);
          }
        });
    store.drainDelta();
  }

  private StateTable getReplayed(Intervals intervals) {
    return intervals.isWindow() ? replayedWindows : resampledKeys;
  }

  /**
   * A window has its own entry. A key's resampled intervals are consecutive, so they have two: one
   * for the latest start, and one for the earliest, in reversed time.
   */
  private static void forEachBound(
      FlowNode node, Intervals intervals, ObjLongConsumer<byte[]> action) {
    for (int row = 0; row < intervals.records().getRowCount(); row++) {
      long startNanos = intervals.getStartNanos(row);
      if (intervals.isWindow()) {
        action.accept(CorrectionIds.encodeInterval(node, 0, startNanos, intervals, row), 0);
      } else {
        action.accept(CorrectionIds.encodeInterval(node, 0, 0, intervals, row), startNanos);
        action.accept(
            CorrectionIds.encodeInterval(node, 0, 1, intervals, row), Long.MAX_VALUE - startNanos);
      }
    }
  }

  private static void raiseTime(StateTable table, byte[] key, long timeNanos) {
    int address = table.findAddress(key);
    if (address == StateTable.ABSENT || table.getTimeNanos(address) < timeNanos) {
      table.putEntry(address, key, timeNanos, new ByteWriter(0));
    }
  }

  @Override
  public void close() {
    delivered.close();
    store.close();
  }
}
