package dev.penstock.engine.owner;

import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.CoalescedTimer;
import dev.penstock.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica's state in step with its committed entries, so that it can serve at once.
 *
 * <p>A deposed primary's state includes uncommitted entries. It is kept if the last of them turns
 * out to be committed, and is otherwise rebuilt from the replay offset.
 */
final class Standby implements StateAccount {
  private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);
  private static final int READ_BYTES = 256 << 10;

  private static final long TAKEOVER_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long READ_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this many reads that did not reach the commit offset, a takeover would be slow. */
  private static final int MAX_WARM_READ_COUNT = 16;

  private static final long MIN_COLD_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** Small entries wait this long, so that many share the cache misses of one replay. */
  private static final long REPLAY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The estimated size of the waiting entries at which they are replayed at once. */
  private static final long MAX_DELAYED_BYTES = 64 << 10;

  private static final long COMPACTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final StateBudget budget;
  private final StoreWorker storeWorker;
  private final StateSpiller spiller;
  private LogState state = new LogState();
  private long appliedOffset;

  /** If not 0, the entry before {@code appliedOffset} must prove to be of this generation. */
  private long unverifiedGeneration;

  private @Nullable Consumer<LogState> onCaughtUp;
  private boolean isReading;
  private boolean isSuspended;
  private int laggingReadCount;
  private long averageEntryBytes = MAX_DELAYED_BYTES;
  private final CoalescedTimer replayTimer;

  /** A cold standby replays nothing, until it becomes the primary or memory is free again. */
  private boolean isCold;

  /** Whether the replay has reached the commit offset since the state was last discarded. */
  private boolean isWarm;

  private long coldSinceNanos;
  private String pipeline = "";
  private boolean isStoreAbandoned;
  private boolean isCompactionScheduled;

  /** Why the takeover waits, and the free memory with which it has failed. */
  private @Nullable String takeoverShortage;

  private long insufficientFreeBytes = Long.MIN_VALUE;
  private long diskRetryNanos;

  /** The free memory of a failed takeover, until there is more or this replica holds the state. */
  private @Nullable Long failedTakeoverFreeBytes;

  private Runnable onShortageChanged = () -> {};

  Standby(EventLoop loop, ReplicatedLog log, StateBudget budget, StoreWorker storeWorker) {
    this.storeWorker = storeWorker;
    this.budget = budget;
    this.loop = loop;
    replayTimer = new CoalescedTimer(loop, this::replayEntries);
    this.log = log;
    spiller = new StateSpiller(loop, budget, this);
    appliedOffset = log.getReplayOffset();
  }

  LogState getState() {
    return state;
  }

  StateSpiller getSpiller() {
    return spiller;
  }

  @Override
  public StoreWorker getStoreWorker() {
    return storeWorker;
  }

  ReplicatedLog getLog() {
    return log;
  }

  /** Passes the state to {@code callback} once it holds every entry, and then stops replaying. */
  void takeState(Consumer<LogState> callback) {
    onCaughtUp = callback;
    replayEntries();
  }

  /** Continues after a deposition. {@code writer} is null if the state had not been taken yet. */
  void resume(@Nullable LogWriter writer) {
    onCaughtUp = null;
    insufficientFreeBytes = Long.MIN_VALUE;
    if (takeoverShortage != null) {
      takeoverShortage = null;
      becomeCold();
      failedTakeoverFreeBytes = budget.getFreeBytes();
      log.setLacksMemory(true);
    }
    isSuspended = false;
    if (writer != null && writer.getLastWrittenOffset() >= 0) {
      appliedOffset = writer.getLastWrittenOffset() + 1;
      unverifiedGeneration = writer.getGeneration();
    }
  }

  void close() {
    isSuspended = true;
    state.close();
    updateUsage();
  }

  /** Returns whether the replica serves, or is about to. */
  boolean isPrimary() {
    return onCaughtUp != null;
  }

  @Nullable String getTakeoverShortage() {
    return takeoverShortage;
  }

  void setShortageListener(Runnable listener) {
    onShortageChanged = listener;
  }

  void setPipeline(String name) {
    pipeline = name;
  }

  /** Lets a takeover that lacks memory go on without the keyed state, which has no further use. */
  void abandonStore() {
    isStoreAbandoned = true;
  }

  @Override
  public void updateUsage() {
    long memoryBytes = state.getStoreMemoryBytes();
    long reusableBytes = state.getStoreReusableBytes();
    if (reusableBytes > 0 && !isCompactionScheduled && state.needsCompaction()) {
      isCompactionScheduled = true;
      loop.schedule(COMPACTION_INTERVAL_NANOS, this::compactStore);
    }
    budget.setUsage(
        this,
        new StateBudget.Usage(
            pipeline, memoryBytes, memoryBytes - reusableBytes, state.getSpilledBytes()));
    spiller.onUsageChanged();
  }

  @Override
  public @Nullable String findShortage(Allowance allowance) {
    updateUsage();
    return budget.allowsGrowth(this, allowance) ? null : budget.describeShortage(this);
  }

  @Override
  public boolean isLarge() {
    return budget.isLarge(this);
  }

  void becomeCold() {
    LOGGER.warn(
        "A standby discards its state, so a failover to it will replay the log: logId={}, stateBytes={}, maxBytes={}",
        log.getLogId(),
        state.getStoreMemoryBytes(),
        budget.getMaxBytes());
    isCold = true;
    log.setReplaying(false);
    coldSinceNanos = loop.getMonotonicNanos();
    discardState();
  }

  void onCommit() {
    if (isPrimary()
        || (log.getCommitOffset() - appliedOffset) * averageEntryBytes >= MAX_DELAYED_BYTES) {
      replayEntries();
    } else {
      replayTimer.scheduleTask(REPLAY_DELAY_NANOS);
    }
  }

  private void replayEntries() {
    if (failedTakeoverFreeBytes != null
        && (isCold ? budget.hasReleasedMemory(failedTakeoverFreeBytes) : isWarm)) {
      failedTakeoverFreeBytes = null;
      log.setLacksMemory(false);
    }
    if (isCold
        && (isPrimary()
            || (loop.getMonotonicNanos() - coldSinceNanos > MIN_COLD_NANOS
                && budget.allowsWarming()))) {
      isCold = false;
      discardState();
    }
    if (isReading || isSuspended || isCold) {
      return;
    }
    boolean isTruncated = onCaughtUp != null && appliedOffset > log.getCommitOffset();
    if (isTruncated || getNextReadOffset() < log.getStartOffset()) {
      discardState();
    }
    long offset = getNextReadOffset();
    if (offset < log.getCommitOffset()) {
      isReading = true;
      LogState target = state;
      if (!isStoreAbandoned
          && !budget.hasReleasedMemory(insufficientFreeBytes)
          && !mayRetryWithDisk()) {
        loop.schedule(READ_RETRY_NANOS, this::resumeReading);
      } else if (isPrimary() && !budget.allowsTakeover(this)) {
        handleTakeoverShortage();
        loop.schedule(READ_RETRY_NANOS, this::resumeReading);
      } else {
        insufficientFreeBytes = Long.MIN_VALUE;
        log.read(
            offset, READ_BYTES, payloads -> onRead(target.equals(state) ? payloads : List.of()));
      }
    } else if (onCaughtUp != null) {
      isSuspended = true;
      state.getStoreTasks().finishAll();
      onCaughtUp.accept(state);
      if (takeoverShortage != null) {
        takeoverShortage = null;
        onShortageChanged.run();
      }
    }
  }

  private void handleTakeoverShortage() {
    String shortage = budget.describeShortage(this);
    // A part of the state is useless, and would stop the other pipelines.
    discardState();
    if (isStoreAbandoned) {
      state.ignoreStoreDeltas();
    } else {
      LOGGER.warn("A failover waits: logId={}. {}", log.getLogId(), shortage);
      takeoverShortage = "The primary cannot load the junction's state. " + shortage;
      insufficientFreeBytes = budget.getFreeBytes();
      // If the disk has room now, it was too small for this state, and probably will be again.
      diskRetryNanos = loop.getMonotonicNanos() + (spiller.canSpill() ? TAKEOVER_RETRY_NANOS : 0);
      onShortageChanged.run();
    }
  }

  private boolean mayRetryWithDisk() {
    return loop.getMonotonicNanos() - diskRetryNanos >= 0 && spiller.canSpill();
  }

  private void compactStore() {
    isCompactionScheduled = false;
    if (state.needsCompaction()
        && state.getStoreTasks().isEmpty()
        && !state.getStoreTasks().isLent()) {
      state.getStore().compactTables();
    }
    updateUsage();
  }

  private long getNextReadOffset() {
    return unverifiedGeneration == 0 ? appliedOffset : appliedOffset - 1;
  }

  private void onRead(List<byte[]> payloads) {
    if (isSuspended) {
      return;
    }
    if (payloads.isEmpty() && getNextReadOffset() < log.getReplayOffset()) {
      // A released entry is never repaired. The checkpoint after it holds the whole state.
      discardState();
      loop.execute(this::resumeReading);
      return;
    }
    if (payloads.isEmpty()) {
      loop.schedule(READ_RETRY_NANOS, this::resumeReading);
      return;
    }
    if (unverifiedGeneration == 0) {
      long sizeBytes = 0;
      for (byte[] payload : payloads) {
        state.replay(payload, storeWorker);
        sizeBytes += payload.length;
      }
      state.submitDeltas(storeWorker);
      state.observeClocks(loop);
      averageEntryBytes = (averageEntryBytes + sizeBytes / payloads.size()) / 2;
      appliedOffset += payloads.size();
      updateUsage();
    } else if (EntryFormat.readGeneration(payloads.getFirst()) == unverifiedGeneration) {
      unverifiedGeneration = 0;
    } else {
      discardState();
    }
    isWarm |= appliedOffset >= log.getCommitOffset();
    laggingReadCount = isCold || appliedOffset >= log.getCommitOffset() ? 0 : laggingReadCount + 1;
    log.setReplaying(laggingReadCount > MAX_WARM_READ_COUNT);
    if (state.getStoreTasks().waitIfLent(this::finishSpilledReplay)) {
      return;
    }
    if (onCaughtUp != null || appliedOffset < log.getCommitOffset()) {
      loop.execute(this::resumeReading);
    } else {
      isReading = false;
    }
  }

  private void finishSpilledReplay() {
    updateUsage();
    loop.execute(this::resumeReading);
  }

  private void resumeReading() {
    isReading = false;
    replayEntries();
  }

  private void discardState() {
    state.close();
    state = new LogState();
    isWarm = false;
    appliedOffset = log.getReplayOffset();
    unverifiedGeneration = 0;
    updateUsage();
  }
}
