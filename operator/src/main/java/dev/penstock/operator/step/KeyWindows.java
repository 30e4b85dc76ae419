package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StreamHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The window state of one key. All versions of a step share it, so that the watermark survives a
 * change, and so that the part of a window after a split is known to be partial.
 */
final class KeyWindows {
  /**
   * Ordered by start, after any {@link ReleasedRecords}. An element can be one of the {@link
   * RecordPages}, which must be loaded before its records become due or leave.
   */
  final List<OpenWindow> windows = new ArrayList<>(2);

  /** Null if the stored entry had no page. */
  @Nullable RecordPages pages;

  /** By how many the records in pages exceed the pages. */
  int hiddenRecordCount;

  /** A record is late for a window that ends at or before this. */
  long watermarkNanos = Long.MIN_VALUE;

  @Nullable KeyProgress progress;

  /** Null without {@code correctFor}. */
  @Nullable RetainedWindows retained;

  /** The latest end of a window that was emitted before the watermark reached it. */
  long splitUntilNanos = Long.MIN_VALUE;

  /**
   * The latest time of a record that a limit, or a drain into a later window or sort, has released
   * from a sort. Older ones leave at once.
   */
  long drainedUntilNanos = Long.MIN_VALUE;

  /**
   * The same for any other drain. Older records are still sorted, because they can have
   * destinations that the drained ones lacked.
   */
  long barrierUntilNanos = Long.MIN_VALUE;

  /** Records of the key before this event time may have taken another path. */
  long incompleteUntilNanos = Long.MIN_VALUE;

  /** {@link StreamHistory#getInputChangeCount} at the key's latest record; -1 for a new key. */
  long inputChangeCount = -1;

  /** The input partition of the key's latest record. */
  long partitionId;

  /** Whether the key is 8 bytes of a {@link LongColumn}. */
  boolean fixedWidthKey;

  /** In a table that a reset has inherited, the state that the watermark belongs to; else 0. */
  long stateId;

  /** The size of a sort's records, which {@link WindowBatch} maintains. Not stored. */
  long heldBytes;

  /** The ingest time of the key's latest record when the entry was read. The table stores it. */
  long lastNanos;

  /**
   * Accounts for the input changes since the key's latest record. Unless it had one between the
   * last two, it may have been elsewhere, with any event time that was acceptable there.
   */
  void applyInputChanges(StreamHistory history, WindowTiming timing) {
    if (history.getInputChangeCount() > inputChangeCount + 1) {
      markIncomplete(timing.getEventTimeLimitNanos(history.getInputChangeNanos()));
    }
    inputChangeCount = history.getInputChangeCount();
  }

  void markIncomplete(long untilNanos) {
    incompleteUntilNanos = Math.max(incompleteUntilNanos, untilNanos);
  }

  /** Returns the size of the windows' fields in {@link LargeFields}. */
  long countReferencedBytes() {
    long sizeBytes = 0;
    for (OpenWindow window : windows) {
      sizeBytes += window.fieldsReference == null ? 0 : window.fieldsReference.sizeBytes();
    }
    return sizeBytes;
  }

  /** Discards the watermark of an earlier state. A window that starts before it will be partial. */
  void resetWatermark(long newStateId) {
    stateId = newStateId;
    splitUntilNanos = Math.max(splitUntilNanos, watermarkNanos);
    watermarkNanos = Long.MIN_VALUE;
    progress = null;
  }

  /**
   * Writes the changes of {@link #retained}, and returns their size. Call it before the entry is
   * written.
   */
  int flushRetained(
      WindowStep step, Junction.StateContext state, Supplier<byte[]> key, long nowNanos) {
    return retained == null || !retained.archive.needsFlush()
        ? 0
        : retained.archive.flushPages(
            step.declaration().openHistoryTable(state), key.get(), nowNanos);
  }

  /** Returns the greatest ingest time of the key's records, of which the last can have lagged. */
  long findLatestRecordNanos() {
    long latestNanos = lastNanos;
    for (KeyProgress.Source source :
        progress == null ? List.<KeyProgress.Source>of() : progress.sources) {
      latestNanos = Math.max(latestNanos, source.lastNanos);
    }
    return latestNanos;
  }

  boolean mayHaveEmitted() {
    return Math.max(watermarkNanos, splitUntilNanos) != Long.MIN_VALUE;
  }

  /** Returns whether a sort has released a newer record than {@code timeNanos} without a drain. */
  boolean hasReleasedAfter(long timeNanos) {
    return timeNanos < watermarkNanos || timeNanos + 1 < splitUntilNanos;
  }

  boolean hasDueWindow() {
    return progress != null && windows.stream().anyMatch(window -> window.dueNanos != 0);
  }

  @Nullable OpenWindow findEarliestDueWindow() {
    OpenWindow earliest = null;
    for (OpenWindow window : windows) {
      if (window.dueNanos != 0 && (earliest == null || window.dueNanos < earliest.dueNanos)) {
        earliest = window;
      }
    }
    return earliest;
  }

  /** Returns when the record arrived that a sort has held longest, or {@link Long#MAX_VALUE}. */
  long getOldestArrivalNanos() {
    long oldestNanos = Long.MAX_VALUE;
    for (OpenWindow window : windows) {
      oldestNanos = Math.min(oldestNanos, window.arrivalNanos);
    }
    return oldestNanos;
  }

  @Nullable OpenWindow findWindow(long logicHash, long startNanos) {
    for (int i = countWindowsUntil(startNanos) - 1;
        i >= 0 && windows.get(i).startNanos == startNanos;
        i--) {
      if (windows.get(i).logicHash == logicHash) {
        return windows.get(i);
      }
    }
    return null;
  }

  /** Returns the windows of one logic that overlap {@code [startNanos, endNanos)}, oldest first. */
  List<OpenWindow> listOverlappingWindows(long logicHash, long startNanos, long endNanos) {
    List<OpenWindow> overlapping = new ArrayList<>(2);
    for (int i = countWindowsUntil(endNanos - 1) - 1; i >= 0; i--) {
      OpenWindow window = windows.get(i);
      if (window.logicHash == logicHash) {
        if (window.endNanos <= startNanos) {
          break;
        }
        overlapping.addFirst(window);
      }
    }
    return overlapping;
  }

  /** Inserts a window after those that start no later. */
  void insertWindow(OpenWindow added) {
    int index = countWindowsUntil(added.startNanos);
    if (index > 0 && windows.get(index - 1).endNanos > added.endNanos && loadPage(index - 1)) {
      index = countWindowsUntil(added.startNanos);
    }
    windows.add(index, added);
  }

  /** Returns the number of windows or records, with those in pages. */
  int countElements() {
    return windows.size() + hiddenRecordCount;
  }

  /** Returns the window or record at {@code index}, after loading any page there. */
  OpenWindow loadElement(int index) {
    loadPage(index);
    return windows.get(index);
  }

  /** Replaces the element at {@code index} by its records, and returns whether it was a page. */
  boolean loadPage(int index) {
    if (windows.get(index).page == null) {
      return false;
    }
    List<OpenWindow> records = Objects.requireNonNull(pages).loadRecords(windows.get(index));
    windows.remove(index);
    windows.addAll(index, records);
    hiddenRecordCount -= records.size() - 1;
    return true;
  }

  /** Loads the pages among the first {@code elementCount} elements. */
  void loadPages(int elementCount) {
    for (int i = elementCount - 1; i >= 0 && hiddenRecordCount > 0; i--) {
      loadPage(i);
    }
  }

  /** Call it when the entry is written, and before any of its fields is stored. */
  void deleteLoadedPages() {
    if (pages != null) {
      pages.deleteLoadedPages();
    }
  }

  /** Returns the number of windows that start at or before {@code startNanos}. */
  int countWindowsUntil(long startNanos) {
    int low = 0;
    int high = windows.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (windows.get(middle).startNanos <= startNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Removes and returns the windows that match {@code predicate}, oldest first. */
  List<OpenWindow> removeWindows(Predicate<OpenWindow> predicate) {
    List<OpenWindow> removed = new ArrayList<>();
    windows.removeIf(window -> predicate.test(window) && removed.add(window));
    return removed;
  }

  /** Removes and returns the {@link ReleasedRecords}. */
  List<OpenWindow> removeReleasedRecords() {
    return windows.isEmpty() || !windows.getFirst().isReleased
        ? new ArrayList<>(0)
        : removeWindows(window -> window.isReleased);
  }

  /** As {@link #removeWindows}, for windows that are not complete. */
  List<OpenWindow> splitWindows(Predicate<OpenWindow> predicate, WindowTiming timing) {
    List<OpenWindow> removed = removeWindows(predicate);
    markSplit(removed, timing);
    return removed;
  }

  void markSplit(List<OpenWindow> removed, WindowTiming timing) {
    for (OpenWindow window : removed) {
      window.isEarly = true;
      splitUntilNanos = Math.max(splitUntilNanos, timing.getSplitUntilNanos(window));
    }
  }

  /** Marks the open windows that start before the end of a part that has left since they opened. */
  void markOpenWindowsSplit() {
    windows.forEach(window -> window.partial |= window.startNanos < splitUntilNanos);
  }

  /** As {@link #removeWindows}, for held records whose release makes no other one fail. */
  List<OpenWindow> drainRecords(Predicate<OpenWindow> predicate) {
    List<OpenWindow> removed = removeWindows(predicate);
    markDrained(removed);
    return removed;
  }

  /** As {@link #drainRecords}, for a change. */
  List<OpenWindow> drainAtBarrier(Predicate<OpenWindow> predicate) {
    List<OpenWindow> removed = removeWindows(predicate);
    barrierUntilNanos = Math.max(barrierUntilNanos, getLastHeldNanos(removed));
    return removed;
  }

  void markDrained(List<OpenWindow> removed) {
    drainedUntilNanos = Math.max(drainedUntilNanos, getLastHeldNanos(removed));
  }

  private static long getLastHeldNanos(List<OpenWindow> records) {
    return records.isEmpty() || records.getLast().isReleased
        ? Long.MIN_VALUE
        : records.getLast().startNanos;
  }
}
