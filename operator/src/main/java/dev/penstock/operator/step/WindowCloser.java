package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.DeferredKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Decides when the windows of a key with a {@link KeyProgress} are complete, for one batch.
 *
 * <p>A window becomes <i>due</i> when a record's event time passes it, but not before its end in
 * ingest time, so a fast clock closes no window early. It is complete once every ingestor has been
 * read up to that ingest time, so a record that lags inside the graph is never missed.
 *
 * <p>Where partitions share keys, one of them is a key's <i>home</i> and emits its windows, because
 * only the outputs of one partition are ordered.
 */
final class WindowCloser {
  /** Beyond this many open windows, a key's oldest ones stop waiting and are partial. */
  private static final int MAX_WINDOW_COUNT = 4096;

  /** The sweep finds a key that has longer to wait. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The partitions append their shares of one request at slightly different ingest times. */
  private static final long MAX_SHARE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final WindowStep step;
  private final Junction.StateContext state;
  private final long partitionId;
  private final long nowNanos;

  /** The ingest time up to which the records of every partition that can have a key are read. */
  final long progressNanos;

  WindowCloser(WindowStep step, Junction.StateContext state, Origin origin) {
    this.step = step;
    this.state = state;
    partitionId = origin.partitionId();
    nowNanos = origin.ingestTimeNanos();
    progressNanos = Math.min(nowNanos, state.otherIngestorsNanos());
  }

  boolean hasOtherIngestors() {
    return state.otherIngestorsNanos() != Long.MAX_VALUE;
  }

  /** Makes this partition the home of the key, unless it shares keys and another one is. */
  void assignHome(KeyWindows entry) {
    if (!state.sharesKeys() || !state.inputPartitionIds().contains(entry.partitionId)) {
      entry.partitionId = partitionId;
    }
  }

  /** Returns whether this partition may emit the key's windows. */
  boolean isHome(KeyWindows entry) {
    return !state.sharesKeys() || entry.partitionId == partitionId;
  }

  /** Prepares for a record of the key in this partition. */
  void updateSources(KeyProgress progress) {
    progress.sources.removeIf(this::hasEnded);
    long silentUntilNanos = nowNanos - step.timing().idleNanos() + getShareDelayNanos();
    if (state.sharesKeys() && !progress.hasRecordAfter(partitionId, silentUntilNanos)) {
      progress.resumedNanos = Math.max(progress.resumedNanos, nowNanos);
    }
  }

  /**
   * Returns whether a record counts as its partition's progress. A meter whose clock is far behind
   * would otherwise keep every window of its feeder waiting.
   */
  boolean advancesSource(KeyWindows entry, long timeNanos) {
    return !state.sharesKeys() || timeNanos >= entry.watermarkNanos;
  }

  /** Returns whether a key is idle whose latest record came at {@code lastNanos}. */
  boolean isIdle(long lastNanos) {
    // A window may be split without proof, but a sort cannot take back what it has released.
    // Partitions that share keys are read at different speeds, which must split nothing.
    return (step.timing().isSort() || state.sharesKeys() ? progressNanos : nowNanos) - lastNanos
        >= step.timing().idleNanos();
  }

  /** A window of an earlier epoch may have no barrier left that would emit it. */
  boolean isEmittable(OpenWindow window) {
    return window.logicHash == step.logicHash() && window.epoch <= state.epoch();
  }

  private boolean hasEnded(KeyProgress.Source source) {
    LongUnaryOperator epochs = state.partitionEpochs();
    return epochs != null
        && epochs.applyAsLong(source.partitionId) == Junction.StateContext.ENDED_EPOCH;
  }

  /** Makes the windows due that the key's event time has passed since the last call. */
  void markDueWindows(KeyWindows entry, KeyProgress progress) {
    long watermarkNanos = progress.getMaxWatermarkNanos();
    // Windows of one logic end in the order in which they start.
    for (int i = entry.countWindowsUntil(watermarkNanos) - 1; i >= 0; i--) {
      OpenWindow window = entry.windows.get(i);
      if (window.logicHash == step.logicHash()) {
        if (window.dueNanos != 0) {
          return;
        }
        markIfDue(window, watermarkNanos);
      }
    }
  }

  /** Makes a window due that is about to be added, if the key's event time has passed it. */
  void markNewWindow(KeyWindows entry, KeyProgress progress, OpenWindow window) {
    markIfDue(window, progress.getMaxWatermarkNanos());
    if (state.sharesKeys() && window.dueNanos != 0) {
      // Windows are emitted in order, so a new one must not extend the wait of the next.
      int nextIndex = entry.countWindowsUntil(window.startNanos);
      if (nextIndex < entry.windows.size() && entry.windows.get(nextIndex).dueNanos != 0) {
        window.dueNanos = Math.min(window.dueNanos, entry.windows.get(nextIndex).dueNanos);
      }
    }
  }

  private void markIfDue(OpenWindow window, long watermarkNanos) {
    if (window.endNanos <= watermarkNanos) {
      window.dueNanos = Math.max(nowNanos, window.endNanos + step.timing().latenessNanos());
    }
  }

  /** Removes and returns the windows that are complete, oldest first. */
  List<OpenWindow> removeCompleteWindows(KeyWindows entry) {
    List<OpenWindow> removed = new ArrayList<>(0);
    for (int i = 0; i < entry.windows.size(); ) {
      OpenWindow window = entry.windows.get(i);
      if (!isEmittable(window)) {
        i++;
        continue;
      }
      long completionNanos = getCompletionNanos(entry, window);
      if ((!isHome(entry) || limitWait(window, completionNanos) > progressNanos)
          && entry.windows.size() <= MAX_WINDOW_COUNT) {
        break;
      }
      window.partial |= completionNanos > progressNanos;
      removed.add(entry.windows.remove(i));
      // A sort accepts another record with the time of one that it has released.
      entry.watermarkNanos =
          Math.max(
              entry.watermarkNanos, step.timing().isSort() ? window.startNanos : window.endNanos);
    }
    return removed;
  }

  /** Lets the key's partition examine it when its oldest window completes, if that is soon. */
  void deferCompletion(KeyWindows entry, DeferredKeys deferred, Supplier<byte[]> key) {
    for (OpenWindow window : entry.windows) {
      if (isEmittable(window)) {
        long completionNanos = limitWait(window, getCompletionNanos(entry, window));
        if (completionNanos < nowNanos + MAX_DEFERRAL_NANOS) {
          deferred.addKey(entry.partitionId, key.get(), completionNanos);
        }
        return;
      }
    }
  }

  /** A partition that keeps sending a shared key without passing a window is awaited only once. */
  private long limitWait(OpenWindow window, long completionNanos) {
    return state.sharesKeys() && window.dueNanos != 0
        ? Math.min(
            completionNanos, window.dueNanos + step.timing().idleNanos() + getShareDelayNanos())
        : completionNanos;
  }

  private long getShareDelayNanos() {
    return Math.min(MAX_SHARE_DELAY_NANOS, step.timing().idleNanos() / 2);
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
    long completionNanos = window.dueNanos;
    int passedCount = 0;
    for (KeyProgress.Source source : progress.sources) {
      if (source.watermarkNanos >= window.endNanos) {
        passedCount++;
      } else if (!hasEnded(source)) {
        completionNanos = Math.max(completionNanos, source.lastNanos + idleNanos);
      }
    }
    if (state.sharesKeys() && passedCount < state.inputPartitionIds().size()) {
      // The partitions that are not awaited above may have shares of the same request.
      long settledNanos =
          Math.min(progress.resumedNanos, window.dueNanos + idleNanos) + getShareDelayNanos();
      completionNanos = Math.max(completionNanos, settledNanos);
    }
    // An aggregate without a value may belong to an ingestor that has yet to send the key.
    if (progress.firstNanos + idleNanos > completionNanos
        && hasOtherIngestors()
        && window.hasEmptyAggregate(step.layout().aggregates())) {
      completionNanos = progress.firstNanos + idleNanos;
    }
    return completionNanos;
  }
}
