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
 * <p>A window downstream relies on the same proof. So a key's windows must leave in the order of
 * ingest time, also through several partitions: one that is behind another's emission holds them.
 */
final class WindowCloser {
  /** Beyond this many open windows, a key's oldest ones stop waiting and are partial. */
  private static final int MAX_WINDOW_COUNT = 4096;

  /** The sweep finds a key that has longer to wait. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MINUTES.toNanos(1);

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

  /** Returns whether a key is idle whose latest record came at {@code lastNanos}. */
  boolean isIdle(long lastNanos) {
    // A window may be split without proof, but a sort cannot take back what it has released.
    return (step.timing().isSort() ? progressNanos : nowNanos) - lastNanos
        >= step.timing().idleNanos();
  }

  /** A window of an earlier epoch may have no barrier left that would emit it. */
  boolean isEmittable(OpenWindow window) {
    return window.logicHash == step.logicHash() && window.epoch <= state.epoch();
  }

  boolean hasEnded(KeyProgress.Source source) {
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
        markIfDue(window, progress);
      }
    }
  }

  void markIfDue(OpenWindow window, KeyProgress progress) {
    if (window.endNanos <= progress.getMaxWatermarkNanos()) {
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
      if (!mayEmit(entry) || getCompletionNanos(entry, window) > progressNanos) {
        if (entry.windows.size() <= MAX_WINDOW_COUNT) {
          break;
        }
        window.partial = true;
      }
      window.isOutOfOrder = step.timing().isSort() && entry.hasReleasedAfter(window.startNanos);
      removed.add(entry.windows.remove(i));
      // A sort accepts another record with the time of one that it has released.
      entry.watermarkNanos =
          Math.max(
              entry.watermarkNanos, step.timing().isSort() ? window.startNanos : window.endNanos);
    }
    return recordEmission(entry, removed);
  }

  /** Removes and returns the windows of a key that is idle, as partial. */
  List<OpenWindow> splitIdleWindows(KeyWindows entry) {
    return mayEmit(entry)
        ? recordEmission(entry, entry.splitWindows(this::isEmittable, step.timing()))
        : List.of();
  }

  /** Notes in {@code entry} that this partition emits {@code windows}, and returns them. */
  List<OpenWindow> recordEmission(KeyWindows entry, List<OpenWindow> windows) {
    if (!windows.isEmpty()
        && hasOtherIngestors()
        && state.partitionEpochs() != null
        && nowNanos > entry.emittedNanos) {
      entry.emittedPartitionId = partitionId;
      entry.emittedNanos = nowNanos;
    }
    return windows;
  }

  private boolean mayEmit(KeyWindows entry) {
    return nowNanos >= entry.getEarliestEmissionNanos(partitionId);
  }

  /** Lets the key's partition examine it when its oldest window completes, if that is soon. */
  void deferCompletion(KeyWindows entry, DeferredKeys deferred, Supplier<byte[]> key) {
    for (OpenWindow window : entry.windows) {
      if (isEmittable(window)) {
        long completionNanos =
            Math.max(
                getCompletionNanos(entry, window),
                entry.getEarliestEmissionNanos(entry.partitionId));
        if (completionNanos < nowNanos + MAX_DEFERRAL_NANOS) {
          deferred.addKey(entry.partitionId, key.get(), completionNanos);
        }
        return;
      }
    }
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
    for (KeyProgress.Source source : progress.sources) {
      if (source.watermarkNanos < window.endNanos && !hasEnded(source)) {
        completionNanos = Math.max(completionNanos, source.lastNanos + idleNanos);
      }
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
