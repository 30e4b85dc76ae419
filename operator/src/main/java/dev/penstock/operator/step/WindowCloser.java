package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ClockSteps;
import dev.penstock.operator.state.DeferredKeys;
import dev.penstock.operator.state.StreamHistory;
import dev.penstock.operator.state.TimeOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides when the windows of a key with a {@link KeyProgress} are complete, for one batch.
 *
 * <p>A window becomes <i>due</i> when a record's event time passes it, but not before its end in
 * ingest time, so a fast clock closes no window early. It is complete once every ingestor has been
 * read up to that ingest time, so a record that lags inside the graph is never missed. It also
 * waits while a window or sort upstream holds a row that can belong to it. If that takes longer
 * than {@code idleTimeout}, it is partial.
 */
final class WindowCloser {
  /** Beyond this many open windows, a key's oldest ones leave early, as partial. */
  private static final int MAX_WINDOW_COUNT = 4096;

  /** Beyond this size, a sort drains a key's oldest records. One call must be able to load all. */
  private static final long MAX_HELD_BYTES = 8 << 20;

  /**
   * The same for more than {@link #MAX_WINDOW_COUNT} records. Those that are due stay in the key's
   * entry, which must be well below the size limit of a batch.
   */
  private static final long MAX_SMALL_RECORD_BYTES = 2 << 20;

  /** An upper bound on what a held record occupies beside its fields and its id suffix. */
  private static final int HELD_RECORD_BYTES = 96;

  /** The sweep finds a key that has longer to wait. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * How long a re-keyed key learns which partitions send it. They store their parts of one upload
   * at different times.
   */
  private static final long SOURCE_DISCOVERY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How often a key is examined at most while its window waits for a row upstream. */
  private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int POLL_BACKOFF_DIVISOR = 4;

  private final WindowStep step;
  private final Junction.StateContext state;
  private final StreamHistory history;
  private final long partitionId;
  private final long nowNanos;
  private final boolean isRekeyed;

  private final UpstreamHolds upstreamHolds;
  private final SourceSuccession succession;
  private final WaitReporter waits;
  private final ClockSteps clockSteps;
  private final TimeoutClock clock;

  /** The ingest time up to which the records of every partition that can have a key are read. */
  final long progressNanos;

  /**
   * The time up to which a row of the entry can show that a timeout has passed. That is the entry's
   * own while a row can include a clock step that its stream has not marked.
   */
  final long timeoutLimitNanos;

  /**
   * Creates the closer for an entry at {@code origin}.
   *
   * @param isRekeyed whether the entry's rows can be ahead of other rows of their keys
   */
  WindowCloser(
      WindowStep step,
      Junction.StateContext state,
      StreamHistory history,
      TimeOffset timeOffset,
      Origin origin,
      long nowNanos,
      boolean isRekeyed) {
    this.step = step;
    this.state = state;
    this.history = history;
    this.isRekeyed = isRekeyed;
    upstreamHolds = new UpstreamHolds(step.timing(), state, timeOffset);
    succession = new SourceSuccession(state);
    partitionId = origin.partitionId();
    this.nowNanos = nowNanos;
    progressNanos =
        Math.min(isRekeyed ? origin.ingestTimeNanos() : nowNanos, state.otherIngestorsNanos());
    timeoutLimitNanos =
        state.heldInputs().stream()
                .anyMatch(input -> input.times().clockStepEndNanos() > origin.ingestTimeNanos())
            ? Math.min(progressNanos, origin.ingestTimeNanos())
            : progressNanos;
    clockSteps = history.getClockSteps().observeProgress(progressNanos);
    clock = new TimeoutClock(step.timing(), state, clockSteps);
    waits = new WaitReporter(step.timing(), state, succession, nowNanos, progressNanos);
  }

  /** An ingestor that was connected after this batch counts only if it has sent the key. */
  boolean hasOtherIngestors(KeyWindows entry) {
    return isRekeyed
        || state.otherIngestorsNanos() != Long.MAX_VALUE
        || (entry.progress != null && hasOtherSource(entry.progress));
  }

  private boolean hasOtherSource(KeyProgress progress) {
    for (KeyProgress.Source source : progress.sources) {
      if (source.partitionId != partitionId && !hasEnded(source)) {
        return true;
      }
    }
    return false;
  }

  boolean isEmittable(OpenWindow window) {
    return step.isEmittable(window, history);
  }

  private boolean hasEnded(KeyProgress.Source source) {
    return succession.hasEnded(source);
  }

  /** Removes the sources for which no window waits any more. */
  void removeEndedSources(KeyProgress progress) {
    progress.sources.removeIf(source ->
        hasEnded(source)
            || (getIdleFromNanos(partitionId, source.lastNanos) <= progressNanos
                && (source.isRekeyed || succession.hasSuccessor(source))));
    removeReplacedSources(progress);
  }

  /** Call it when a source has sent the key for the first time. */
  void removeReplacedSources(KeyProgress progress) {
    int directCount = progress.countSources(false);
    succession.removeReplacedSources(progress);
    if (isRekeyed && progress.countSources(false) < directCount) {
      // A stream does not tell which partitions behind the relay have sent the key.
      progress.firstNanos = nowNanos;
    }
  }

  /** Makes the windows due that {@code watermarkNanos} of the current record has passed. */
  void markDueWindows(KeyWindows entry, long watermarkNanos) {
    // Release 0.4.0 can have stored a window that is not due before one that is.
    if (!entry.windows.isEmpty()
        && entry.loadElement(0).dueNanos == 0
        && entry.windows.getFirst().endNanos <= watermarkNanos) {
      markIfDue(entry.windows.getFirst(), entry);
    }
    // Windows of one logic end in the order in which they start.
    for (int i = entry.countWindowsUntil(watermarkNanos) - 1; i >= 0; i--) {
      OpenWindow window = entry.windows.get(i);
      if (entry.loadPage(i)) {
        i += window.getElementCount();
      } else if (isEmittable(window)) {
        long dueNanos = getDueNanos(window, nowNanos);
        if (window.endNanos > watermarkNanos) {
          continue;
        }
        if (window.dueNanos != 0 && window.dueNanos <= dueNanos) {
          return;
        }
        window.dueNanos = dueNanos;
      }
    }
  }

  /**
   * Makes a new window due if a source has passed it, at the earliest time by which that had
   * certainly happened. A source can be ahead of this partition by a whole pause. Its latest record
   * bounds that time, and so do a later due window and the held record that has passed this one.
   */
  void markIfDue(OpenWindow window, KeyWindows entry) {
    KeyProgress progress = entry.progress;
    if (progress == null) {
      return;
    }
    long passedNanos = Long.MAX_VALUE;
    for (KeyProgress.Source source : progress.sources) {
      if (window.endNanos <= source.watermarkNanos) {
        passedNanos = Math.min(passedNanos, source.lastNanos);
      }
    }
    if (passedNanos != Long.MAX_VALUE && step.timing().isSort()) {
      int index = entry.countWindowsUntil(window.startNanos + step.timing().latenessNanos());
      if (index < entry.windows.size() && !entry.windows.get(index).isReleased) {
        passedNanos = Math.min(passedNanos, entry.windows.get(index).arrivalNanos);
      }
    }
    int nextIndex = entry.countWindowsUntil(window.startNanos);
    if (nextIndex < entry.windows.size()
        && entry.windows.get(nextIndex).dueNanos != 0
        && entry.windows.get(nextIndex).endNanos >= window.endNanos) {
      passedNanos = Math.min(passedNanos, entry.windows.get(nextIndex).dueNanos);
    }
    if (passedNanos != Long.MAX_VALUE) {
      window.dueNanos = getDueNanos(window, Math.max(nowNanos, passedNanos));
    }
  }

  private long getDueNanos(OpenWindow window, long passedNanos) {
    long endNanos = window.endNanos + step.timing().latenessNanos();
    if (endNanos > passedNanos) {
      return endNanos;
    }
    // The times of the rows that are held upstream are compared with the due time.
    return state.heldInputs().isEmpty()
        ? Math.min(passedNanos, state.clockSkew().nextCutNanos())
        : passedNanos;
  }

  /** Removes and returns the windows that are complete, oldest first. */
  List<OpenWindow> removeCompleteWindows(KeyWindows entry, long untilNanos) {
    List<OpenWindow> removed = new ArrayList<>(0);
    for (int i = 0; i < entry.windows.size(); ) {
      OpenWindow window = entry.loadElement(i);
      if (!isEmittable(window)) {
        i++;
        continue;
      }
      long completionNanos = getCompletionNanos(entry, window);
      if (completionNanos > untilNanos) {
        break;
      }
      window.partial |=
          upstreamHolds.blocksWindow(entry, window)
              || lacksActiveSource(entry, window, completionNanos);
      removed.add(entry.windows.remove(i));
      if (hasSourceBehindRestore(entry, window.endNanos)) {
        entry.markDrained(removed);
        continue;
      }
      // A sort accepts another record with the time of one that it has released.
      entry.watermarkNanos =
          Math.max(
              entry.watermarkNanos, step.timing().isSort() ? window.startNanos : window.endNanos);
    }
    return setLaggingInputs(entry, removed);
  }

  /** Returns whether a restore has cut off a sort's input that last sent at {@code lastNanos}. */
  private boolean isInterruptedByRestore(long lastNanos) {
    return step.timing().isSort()
        && state.restores().hasGapBetween(lastNanos, getIdleFromNanos(partitionId, lastNanos));
  }

  /** Returns whether such a source has yet to continue, and has not passed {@code timeNanos}. */
  private boolean hasSourceBehindRestore(KeyWindows entry, long timeNanos) {
    return entry.progress != null
        && !state.restores().gaps().isEmpty()
        && entry.progress.sources.stream()
            .anyMatch(source ->
                source.watermarkNanos < timeNanos
                    && isInterruptedByRestore(source.lastNanos)
                    && !hasEnded(source));
  }

  /**
   * Returns whether the original of a restored cluster can have accepted a record in time, which is
   * now late only because another source has sent the key again first. The backup does not know
   * which sources sent a key after its cut.
   */
  boolean mayBeLateByRestore(KeyWindows entry, long sourceId, long timeNanos) {
    List<RestoreGap> gaps = state.restores().gaps();
    if (gaps.isEmpty()
        || timeNanos >= step.timing().getEventTimeLimitNanos(gaps.getLast().restoreNanos())
        || !hasOtherIngestors(entry)) {
      return false;
    }
    KeyProgress.Source source =
        entry.progress == null ? null : entry.progress.findSource(sourceId, isRekeyed);
    return source == null || source.watermarkNanos <= timeNanos;
  }

  /** Returns whether a source that still sends the key has not passed {@code window}. */
  private boolean lacksActiveSource(KeyWindows entry, OpenWindow window, long completionNanos) {
    if (entry.progress == null || window.endNanos <= entry.watermarkNanos) {
      return false;
    }
    for (KeyProgress.Source source : entry.progress.sources) {
      if (source.watermarkNanos < window.endNanos
          && getIdleFromNanos(entry.partitionId, source.lastNanos) > completionNanos
          && !isIdleAhead(source, source.lastNanos)
          && !hasEnded(source)) {
        return true;
      }
    }
    return false;
  }

  /** Returns what {@code record} adds to {@link KeyWindows#heldBytes}. */
  static long getHeldBytes(OpenWindow record) {
    return record.page != null
        ? record.page.heldBytes()
        : (long) HELD_RECORD_BYTES + record.idSuffix.length + record.getFieldBytes();
  }

  /**
   * Removes and returns the oldest windows or records beyond the key's limit. They prove nothing,
   * so the watermark stays, and the windows of their times are partial here and downstream.
   */
  List<OpenWindow> removeExcessWindows(KeyWindows entry) {
    boolean isSort = step.timing().isSort();
    long heldBytes = entry.heldBytes;
    if (!exceedsLimit(entry.countElements(), heldBytes)) {
      return List.of();
    }
    List<OpenWindow> removed = new ArrayList<>(1);
    for (int i = 0; i < entry.windows.size() && exceedsLimit(entry.countElements(), heldBytes); ) {
      if (isEmittable(entry.loadElement(i))) {
        removed.add(entry.windows.remove(i));
        heldBytes -= getHeldBytes(removed.getLast());
      } else {
        i++;
      }
    }
    if (isSort) {
      entry.markDrained(removed);
      entry.markIncomplete(entry.drainedUntilNanos + 1);
    } else {
      entry.markSplit(removed, step.timing());
    }
    return setLaggingInputs(entry, removed);
  }

  private boolean exceedsLimit(int windowCount, long heldBytes) {
    return step.timing().isSort()
        ? heldBytes > (windowCount > MAX_WINDOW_COUNT ? MAX_SMALL_RECORD_BYTES : MAX_HELD_BYTES)
        : windowCount > MAX_WINDOW_COUNT;
  }

  /**
   * Removes and returns the windows that are complete, held for too long or idle at the ingest time
   * {@code untilNanos}, oldest first. The key's latest record came at {@code lastNanos}.
   */
  List<OpenWindow> removeDueWindows(KeyWindows entry, long lastNanos, long untilNanos) {
    WindowTiming timing = step.timing();
    long idleFromNanos = getIdleFromNanos(entry.partitionId, lastNanos);
    List<OpenWindow> removed = entry.removeReleasedRecords();
    if (entry.progress == null && untilNanos < idleFromNanos) {
      return removed;
    }
    removed.addAll(removeCompleteWindows(entry, untilNanos));
    if (timing.isSort()) {
      removed.addAll(
          removeOverdueRecords(
              entry,
              clock.subtractDuration(
                  entry.partitionId,
                  Math.min(untilNanos, idleFromNanos - 1),
                  timing.maxHoldNanos())));
    }
    if (untilNanos >= idleFromNanos || isIdleAhead(entry, lastNanos, untilNanos)) {
      entry.loadPages(entry.windows.size());
      // After a restore, the source has yet to send again what the original had accepted in time.
      removed.addAll(
          setLaggingInputs(
              entry,
              isInterruptedByRestore(lastNanos) || hasSourceBehindRestore(entry, Long.MAX_VALUE)
                  ? entry.drainRecords(this::isEmittable)
                  : entry.splitWindows(this::isEmittable, timing)));
    }
    return removed;
  }

  /**
   * Returns the ingest time from which a key is idle whose latest record came at {@code lastNanos}.
   */
  long getIdleFromNanos(long keyPartitionId, long lastNanos) {
    return clock.addDuration(keyPartitionId, lastNanos, step.timing().idleNanos());
  }

  /** Returns whether each source is idle, if {@code lastNanos} has a clock that is ahead. */
  private boolean isIdleAhead(KeyWindows entry, long lastNanos, long untilNanos) {
    if (entry.progress == null || state.clockSkew().getLatestConfirmedNanos() == 0) {
      return false;
    }
    List<KeyProgress.Source> sources = entry.progress.sources;
    // A late record renews the key's time, but not that of its source.
    return (sources.stream().anyMatch(source -> source.lastNanos == lastNanos)
            || clock.hasPassedAhead(entry.partitionId, lastNanos, step.timing().idleNanos()))
        && sources.stream()
            .allMatch(source ->
                getIdleFromNanos(entry.partitionId, source.lastNanos) <= untilNanos
                    || isIdleAhead(source, source.lastNanos));
  }

  /** Returns whether {@code source} is idle by its own clock, if that is ahead of the progress. */
  private boolean isIdleAhead(KeyProgress.Source source, long lastNanos) {
    return !source.isRekeyed
        && clock.hasPassedAhead(source.partitionId, lastNanos, step.timing().idleNanos());
  }

  /** Removes the held records that arrived until {@code arrivalNanos}, and all that precede one. */
  private List<OpenWindow> removeOverdueRecords(KeyWindows entry, long arrivalNanos) {
    entry.loadPages(countOverdueElements(entry, arrivalNanos));
    int[] count = {countOverdueElements(entry, arrivalNanos)};
    return count[0] == 0
        ? List.of()
        : setLaggingInputs(
            entry, entry.drainRecords(window -> count[0]-- > 0 && isEmittable(window)));
  }

  private static int countOverdueElements(KeyWindows entry, long arrivalNanos) {
    int count = entry.windows.size();
    while (count > 0 && entry.windows.get(count - 1).arrivalNanos > arrivalNanos) {
      count--;
    }
    return count;
  }

  /** Removes and returns the windows that a barrier has split, oldest first. */
  List<OpenWindow> removeOldParts(KeyWindows entry) {
    for (int i = 0; i < entry.windows.size() && !step.timing().isSort(); i++) {
      if (entry.windows.get(i).findClosedRange(history) != null) {
        return removeAtBarrier(entry, window -> window.findClosedRange(history) != null);
      }
    }
    return List.of();
  }

  /** A barrier does not wait for the lateness, so the returned windows prove no progress. */
  List<OpenWindow> removeAtBarrier(KeyWindows entry, Predicate<OpenWindow> predicate) {
    if (step.timing().isSort()) {
      return entry.drainAtBarrier(predicate);
    }
    if (step.timing().isSilence()) {
      // A change proves no silence, so the key is forgotten until its next record.
      entry.removeWindows(predicate);
      return List.of();
    }
    List<OpenWindow> removed = entry.splitWindows(predicate, step.timing());
    for (OpenWindow window : removed) {
      if (window.logicHash != step.logicHash()) {
        // Another version may have had another slide.
        entry.splitUntilNanos = Math.max(entry.splitUntilNanos, window.endNanos);
      }
    }
    return removed;
  }

  /** Sets {@link OpenWindow#laggingInputNanos} of {@code windows}, and returns them. */
  private List<OpenWindow> setLaggingInputs(KeyWindows entry, List<OpenWindow> windows) {
    for (OpenWindow window : windows) {
      window.laggingInputNanos =
          entry.progress == null ? 0 : findLaggingInputNanos(entry.progress, window);
    }
    return windows;
  }

  private long findLaggingInputNanos(KeyProgress progress, OpenWindow window) {
    long reachedNanos = getLatestStepNanos(progress, window) - step.timing().latenessNanos();
    long lastNanos = 0;
    for (KeyProgress.Source source : progress.sources) {
      if (source.watermarkNanos < reachedNanos && !hasEnded(source)) {
        lastNanos = Math.max(lastNanos, source.lastNanos);
      }
    }
    return lastNanos;
  }

  /** Returns the start of the latest slide of {@code window} in which its output's time can lie. */
  private long getLatestStepNanos(KeyProgress progress, OpenWindow window) {
    WindowBoundaries rule = step.timing().boundaries();
    long latestNanos =
        Math.min(
            window.endNanos - 1, progress.getMaxWatermarkNanos() + step.timing().latenessNanos());
    return rule == null || rule.stepCount() == 1 || latestNanos <= window.startNanos
        ? window.startNanos
        : rule.listBoundaries(latestNanos)[rule.stepCount() - 1];
  }

  /** Lets the key's partition examine it when its oldest window completes, if that is soon. */
  void deferCompletion(KeyWindows entry, DeferredKeys deferred, Supplier<byte[]> key) {
    for (OpenWindow window : entry.windows) {
      if (isEmittable(window)) {
        long dueNanos = window.isReleased ? window.arrivalNanos : getCompletionNanos(entry, window);
        if (dueNanos != Long.MAX_VALUE && upstreamHolds.blocksWindow(entry, window)) {
          dueNanos = Math.min(dueNanos, getPollNanos(window));
        }
        if (step.timing().isSort()) {
          dueNanos =
              Math.min(
                  dueNanos,
                  clock.addDuration(
                      entry.partitionId,
                      entry.getOldestArrivalNanos(),
                      step.timing().maxHoldNanos()));
        }
        if (dueNanos < nowNanos + MAX_DEFERRAL_NANOS) {
          deferred.addKey(entry.partitionId, key.get(), dueNanos);
        }
        return;
      }
    }
  }

  /** Call it once in each sweep. */
  void storeProgress() {
    history.setClockSteps(clockSteps);
    upstreamHolds.updateSnapshot(state.store(), progressNanos);
  }

  /** Shows in the node's status whether a window of the key is overdue. */
  void reportWait(KeyWindows entry, Supplier<byte[]> key) {
    waits.reportWait(entry, key);
  }

  /** The result is a multiple of the interval, so that a key's repeated deferrals are equal. */
  private long getPollNanos(OpenWindow window) {
    long fromNanos = Math.max(nowNanos, window.dueNanos);
    long intervalNanos =
        Long.highestOneBit(
            Math.max(MIN_POLL_NANOS, (fromNanos - window.dueNanos) / POLL_BACKOFF_DIVISOR));
    return (fromNanos / intervalNanos + 1) * intervalNanos;
  }

  /** Returns the progress at which {@code window} is complete, unless another record arrives. */
  private long getCompletionNanos(KeyWindows entry, OpenWindow window) {
    KeyProgress progress = entry.progress;
    if (window.endNanos <= entry.watermarkNanos) {
      return 0;
    }
    if (progress == null || window.dueNanos == 0) {
      return Long.MAX_VALUE;
    }
    long idleNanos = step.timing().idleNanos();
    long completionNanos =
        upstreamHolds.blocksWindow(entry, window)
            ? getIdleFromNanos(entry.partitionId, window.dueNanos)
            : window.dueNanos;
    if (progress.countSources(true) > 0) {
      completionNanos =
          Math.max(
              completionNanos,
              clock.addDuration(
                  entry.partitionId,
                  progress.firstNanos,
                  Math.min(SOURCE_DISCOVERY_NANOS, idleNanos / 2)));
    }
    for (KeyProgress.Source source : progress.sources) {
      if (source.watermarkNanos < window.endNanos && !hasEnded(source)) {
        // A sort would fail the later records of that source, and maxHoldTime ends its wait.
        long activeNanos =
            step.timing().isSort() ? source.lastNanos : source.getActiveNanos(idleNanos);
        completionNanos =
            Math.max(
                completionNanos,
                Math.min(
                    getIdleFromNanos(entry.partitionId, activeNanos),
                    isIdleAhead(source, activeNanos) ? progressNanos : Long.MAX_VALUE));
      }
    }
    // An aggregate without a value may belong to an ingestor that has yet to send the key.
    long firstIdleNanos = getIdleFromNanos(entry.partitionId, progress.firstNanos);
    if (firstIdleNanos > completionNanos
        && hasOtherIngestors(entry)
        && window.hasEmptyAggregate(step.layout().aggregates())) {
      completionNanos = firstIdleNanos;
    }
    return completionNanos;
  }
}
