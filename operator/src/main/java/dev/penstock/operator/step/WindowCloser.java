package dev.penstock.operator.step;

import com.google.common.base.Suppliers;
import dev.penstock.core.data.Origin;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.DeferredKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides when the windows of a key with a {@link KeyProgress} are complete, for one batch.
 *
 * <p>A window becomes <i>due</i> when a record's event time passes it, but not before its end in
 * ingest time, so a fast clock closes no window early. It is complete once every ingestor has been
 * read up to that ingest time, so a record that lags inside the graph is never missed.
 *
 * <p>Only the outputs of one partition are ordered, so a key's windows keep leaving through the
 * partition that emitted the last ones, its <i>owner</i>. A change can make another one emit them.
 * A window downstream relies on the order of ingest time, so that partition holds them while it is
 * behind the last emission.
 */
final class WindowCloser {
  /** Beyond this many open windows, a key's oldest ones stop waiting and are partial. */
  private static final int MAX_WINDOW_COUNT = 4096;

  /** Bounds the length of an id. */
  private static final int MAX_NAMED_SOURCE_COUNT = 32;

  /** The sweep finds a key that has longer to wait. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final WindowStep step;
  private final Junction.StateContext state;
  private final long partitionId;
  private final long nowNanos;

  /** The ingest time up to which the records of every partition that can have a key are read. */
  final long progressNanos;

  private final Supplier<Boolean> hasLaggingPartition;

  WindowCloser(WindowStep step, Junction.StateContext state, Origin origin) {
    this.step = step;
    this.state = state;
    partitionId = origin.partitionId();
    nowNanos = origin.ingestTimeNanos();
    progressNanos = Math.min(nowNanos, state.otherIngestorsNanos());
    hasLaggingPartition =
        Suppliers.memoize(() -> state.inputPartitionIds().stream().anyMatch(this::isLagging));
  }

  /** An ingestor that was connected after this batch counts only if it has sent the key. */
  boolean hasOtherIngestors(KeyWindows entry) {
    return state.otherIngestorsNanos() != Long.MAX_VALUE
        || (entry.progress != null
            && state.partitionEpochs() != null
            && hasOtherSource(entry.progress));
  }

  private boolean hasOtherSource(KeyProgress progress) {
    for (KeyProgress.Source source : progress.sources) {
      if (source.partitionId != partitionId && !hasEnded(source)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a key is idle whose latest record came at {@code lastNanos}. */
  boolean isIdle(long lastNanos) {
    // A window downstream takes a split window as proof too.
    return progressNanos - lastNanos >= step.timing().idleNanos();
  }

  /** A window of an earlier epoch may have no barrier left that would emit it. */
  boolean isEmittable(OpenWindow window) {
    return window.logicHash == step.logicHash()
        && (window.epoch == state.epoch()
            || (window.epoch < state.epoch() && !hasLaggingPartition.get()));
  }

  /** Returns whether a sort must hold the records after {@code window} for a pending flush. */
  private boolean blocksLaterRecords(OpenWindow window) {
    return step.timing().isSort()
        && window.logicHash == step.logicHash()
        && window.epoch < state.epoch()
        && hasLaggingPartition.get();
  }

  /** Returns a test for the emittable windows of {@code entry} that no other one blocks. */
  Predicate<OpenWindow> createEmissionFilter(KeyWindows entry) {
    for (OpenWindow blocker : entry.windows) {
      if (blocksLaterRecords(blocker)) {
        return window -> window.startNanos < blocker.startNanos && isEmittable(window);
      }
    }
    return this::isEmittable;
  }

  /**
   * Returns the key's owner, or {@code defaultId} if it has none, or one that has ended or is in a
   * later epoch.
   */
  long getOwnerId(KeyWindows entry, long defaultId) {
    long epoch = getEpoch(entry.emittedPartitionId);
    return epoch == Junction.StateContext.ENDED_EPOCH || epoch > state.epoch()
        ? defaultId
        : entry.emittedPartitionId;
  }

  /** Returns whether {@code otherPartitionId} has yet to pass a barrier that splits the windows. */
  boolean isLagging(long otherPartitionId) {
    long epoch = getEpoch(otherPartitionId);
    return epoch != Junction.StateContext.ENDED_EPOCH && epoch < state.epoch();
  }

  private long getEpoch(long otherPartitionId) {
    LongUnaryOperator epochs = state.partitionEpochs();
    return epochs == null || otherPartitionId == 0
        ? Junction.StateContext.ENDED_EPOCH
        : epochs.applyAsLong(otherPartitionId);
  }

  boolean hasEnded(KeyProgress.Source source) {
    LongUnaryOperator epochs = state.partitionEpochs();
    return epochs != null
        && epochs.applyAsLong(source.partitionId) == Junction.StateContext.ENDED_EPOCH;
  }

  /** Makes the windows due that {@code watermarkNanos} of the current record has passed. */
  void markDueWindows(KeyWindows entry, long watermarkNanos) {
    // Windows of one logic end in the order in which they start.
    for (int i = entry.countWindowsUntil(watermarkNanos) - 1; i >= 0; i--) {
      OpenWindow window = entry.windows.get(i);
      if (window.logicHash == step.logicHash()) {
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
   * Makes a new window due if a source has passed it. One that is ahead of this partition may have
   * done so only with its latest record.
   */
  void markIfDue(OpenWindow window, KeyProgress progress) {
    long passedNanos = Long.MAX_VALUE;
    for (KeyProgress.Source source : progress.sources) {
      if (window.endNanos <= source.watermarkNanos) {
        passedNanos = Math.min(passedNanos, source.lastNanos);
      }
    }
    if (passedNanos != Long.MAX_VALUE) {
      window.dueNanos = getDueNanos(window, Math.max(nowNanos, passedNanos));
    }
  }

  private long getDueNanos(OpenWindow window, long passedNanos) {
    return Math.max(passedNanos, window.endNanos + step.timing().latenessNanos());
  }

  /** Removes and returns the windows that are complete or that a barrier has left, oldest first. */
  List<OpenWindow> removeCompleteWindows(KeyWindows entry) {
    List<OpenWindow> removed = splitEarlierEpochs(entry);
    for (int i = 0; i < entry.windows.size(); ) {
      OpenWindow window = entry.windows.get(i);
      if (blocksLaterRecords(window) && entry.windows.size() <= MAX_WINDOW_COUNT) {
        break;
      }
      if (!isEmittable(window)) {
        i++;
        continue;
      }
      boolean isComplete = mayEmit(entry) && getCompletionNanos(entry, window) <= progressNanos;
      if (!(isComplete && isOwner(entry)) && entry.windows.size() <= MAX_WINDOW_COUNT) {
        break;
      }
      window.partial |= !isComplete;
      window.isOutOfOrder = step.timing().isSort() && entry.hasReleasedAfter(window.startNanos);
      removed.add(entry.windows.remove(i));
      // A sort accepts another record with the time of one that it has released.
      entry.watermarkNanos =
          Math.max(
              entry.watermarkNanos, step.timing().isSort() ? window.startNanos : window.endNanos);
    }
    return recordEmission(entry, removed);
  }

  /**
   * Removes the windows that another ingestor's barrier has left to this partition as their owner.
   */
  private List<OpenWindow> splitEarlierEpochs(KeyWindows entry) {
    if (entry.emittedPartitionId == partitionId) {
      for (OpenWindow last : entry.windows.reversed()) {
        if (last.epoch < state.epoch() && isEmittable(last)) {
          return entry.splitWindows(
              window -> window.startNanos <= last.startNanos && isEmittable(window), step.timing());
        }
      }
    }
    return new ArrayList<>(0);
  }

  /** Removes and returns the windows of a key that is idle, as partial. */
  List<OpenWindow> splitIdleWindows(KeyWindows entry) {
    return mayEmit(entry) && isOwner(entry)
        ? recordEmission(entry, entry.splitWindows(createEmissionFilter(entry), step.timing()))
        : List.of();
  }

  /** Notes in {@code entry} that this partition emits {@code windows}, and returns them. */
  List<OpenWindow> recordEmission(KeyWindows entry, List<OpenWindow> windows) {
    if (windows.isEmpty() || !hasOtherIngestors(entry) || state.partitionEpochs() == null) {
      return windows;
    }
    windows.forEach(window -> window.sourceSuffix = createSourceSuffix(entry, window));
    // An owner awaits no other partition of its ingestor, so it must be the one that has the key.
    if (nowNanos > entry.emittedNanos && entry.hasSource(id -> id == partitionId)) {
      entry.emittedPartitionId = partitionId;
      entry.emittedNanos = nowNanos;
    }
    return windows;
  }

  /** Names the partitions that have reached {@code window}, or else that of the latest record. */
  private String createSourceSuffix(KeyWindows entry, OpenWindow window) {
    Set<Long> ids = new TreeSet<>();
    if (entry.progress != null) {
      long startNanos = getLatestStepNanos(entry.progress, window);
      entry.progress.sources.stream()
          .filter(source -> source.watermarkNanos + step.timing().latenessNanos() >= startNanos)
          .limit(MAX_NAMED_SOURCE_COUNT)
          .forEach(source -> ids.add(source.partitionId));
    }
    if (ids.isEmpty()) {
      ids.add(entry.partitionId);
    }
    return ids.equals(Set.of(partitionId)) ? "" : SourceSuffix.formatSources(ids);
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

  private boolean isOwner(KeyWindows entry) {
    return getOwnerId(entry, partitionId) == partitionId;
  }

  private boolean mayEmit(KeyWindows entry) {
    return nowNanos >= entry.getEarliestEmissionNanos(partitionId);
  }

  /** Lets the key's owner examine it when its oldest window completes, if that is soon. */
  void deferCompletion(KeyWindows entry, DeferredKeys deferred, Supplier<byte[]> key) {
    long ownerId = getOwnerId(entry, entry.partitionId);
    for (OpenWindow window : entry.windows) {
      if (window.epoch < state.epoch()
          && window.logicHash == step.logicHash()
          && ownerId == entry.emittedPartitionId) {
        deferred.addKey(ownerId, key.get(), nowNanos + 1);
        return;
      }
      if (blocksLaterRecords(window)) {
        return;
      }
      if (isEmittable(window)) {
        long completionNanos =
            Math.max(getCompletionNanos(entry, window), entry.getEarliestEmissionNanos(ownerId));
        if (completionNanos < nowNanos + MAX_DEFERRAL_NANOS) {
          deferred.addKey(ownerId, key.get(), completionNanos);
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
        && hasOtherIngestors(entry)
        && window.hasEmptyAggregate(step.layout().aggregates())) {
      completionNanos = progress.firstNanos + idleNanos;
    }
    return completionNanos;
  }
}
