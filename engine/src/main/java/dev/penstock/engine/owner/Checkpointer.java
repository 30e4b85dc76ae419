package dev.penstock.engine.owner;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.StoreWorker;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.operator.state.StateStore;
import dev.penstock.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a log release its entries. It appends the log's state in paced steps, and releases what lies
 * below the last complete checkpoint and outside the range of every cursor. An idle log has no
 * timer.
 */
final class Checkpointer {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int STEP_BYTES = 128 << 10;
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A checkpoint starts after this many times its own size has been appended. */
  private static final int MIN_BYTES_PER_CHECKPOINT_BYTE = 8;

  private static final long MIN_BYTES_BETWEEN_CHECKPOINTS = 16 << 10;

  /** A large state waits only for this much and twice its size, which bounds its log on disk. */
  private static final long LARGE_STATE_BYTES_BETWEEN_CHECKPOINTS = 256 << 20;

  /**
   * A step waits until other entries have added this many times its size, or for the maximum
   * interval.
   */
  private static final int MIN_BYTES_PER_STEP_BYTE = 3;

  private static final long MAX_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A smaller state is written without that wait, because it is no burst. */
  private static final long MIN_PACED_STATE_BYTES = 4 << 20;

  private final EventLoop loop;
  private final LogWriter writer;
  private final StoreWorker storeWorker;
  private StateStore.@Nullable CheckpointPass storePass;

  private EventLoop.@Nullable Timer timer;
  private boolean isRunning;
  private boolean isClosed;
  private long checkpointOffset;
  private long appendedBytesAtCheckpoint;

  /** The offset at which the latest pass over the state started. Negative before the first. */
  private long passOffset = -1;

  /** The appended bytes that a new checkpoint could not release. Negative before the first. */
  private long unreleasableBytes = Long.MIN_VALUE / 2;

  Checkpointer(EventLoop loop, LogWriter writer, StoreWorker storeWorker) {
    this.storeWorker = storeWorker;

    this.loop = loop;
    this.writer = writer;
    checkpointOffset = writer.getLog().getReplayOffset();
  }

  /** Call it after an append, and when the log refuses one. */
  void scheduleCheck() {
    if (timer == null && !isRunning) {
      timer = loop.schedule(CHECK_INTERVAL_NANOS, this::checkLog);
    }
  }

  /**
   * Returns whether a log that is out of space must wait for its next checkpoint. A larger state
   * gets more room, because each checkpoint writes all of it.
   */
  boolean isCheckpointOverdue(long reserveBytes) {
    return writer.getAppendedBytes() - unreleasableBytes
        > Math.max(
            MIN_BYTES_BETWEEN_CHECKPOINTS + reserveBytes, writer.getState().getSizeBytes() / 4);
  }

  void close() {
    isClosed = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  private void checkLog() {
    if (mustWait(this::checkLog)) {
      return;
    }
    timer = null;
    if (isCheckpointDue()) {
      if (hasFreeSpace(writer.getState().getSizeBytes())) {
        startPass();
      } else {
        scheduleCheck();
      }
    }
    releaseEntries();
  }

  /** Returns true if the log is closed, or if {@code retry} will run once its store is usable. */
  private boolean mustWait(Runnable retry) {
    return isClosed || writer.getState().getStoreTasks().waitIfLent(retry);
  }

  /** No log can release anything on a full disk. A small checkpoint is needed to free space. */
  private boolean hasFreeSpace(long byteCount) {
    return writer.getState().getSizeBytes() <= MIN_BYTES_BETWEEN_CHECKPOINTS
        || writer.getLog().hasFreeSpace(byteCount);
  }

  private void startPass() {
    isRunning = true;
    // A full pass releases the log up to its own start, an incremental one up to the previous
    // start.
    boolean isIncremental =
        passOffset >= 0
            && writer.getState().getStoreMemoryBytes() > 0
            && !writer.getState().isSpilled()
            && !writer.getLog().isOutOfSpace();
    long previousPassOffset = passOffset;
    passOffset = writer.getLog().getEndOffset();
    if (!isIncremental) {
      unreleasableBytes = writer.getAppendedBytes();
    }
    storePass = writer.getState().startStoreCheckpoint(isIncremental);
    appendStep(
        isIncremental ? previousPassOffset : passOffset, writer.getState().startCheckpoint());
  }

  private boolean isCheckpointDue() {
    long stateBytes = writer.getState().getSizeBytes();
    if (writer.getLog().isOutOfSpace()
        && !findReleasableOffsets().retainRange(checkpointOffset, Long.MAX_VALUE).isEmpty()
        && writer.getAppendedBytes() - unreleasableBytes > MIN_BYTES_BETWEEN_CHECKPOINTS) {
      // A full log gets no further entries, so only an early checkpoint can free its space.
      return true;
    }
    return writer.getAppendedBytes() - appendedBytesAtCheckpoint
        > Math.min(
            MIN_BYTES_BETWEEN_CHECKPOINTS + MIN_BYTES_PER_CHECKPOINT_BYTE * stateBytes,
            LARGE_STATE_BYTES_BETWEEN_CHECKPOINTS + 2 * stateBytes);
  }

  private void appendStep(long startOffset, Supplier<List<StateUpdate>> checkpoint) {
    if (mustWait(() -> appendStep(startOffset, checkpoint))) {
      return;
    }
    if (!hasFreeSpace(0)) {
      // Other checkpoints or programs have taken the space since the pass started.
      timer = loop.schedule(CHECK_INTERVAL_NANOS, () -> appendStep(startOffset, checkpoint));
      return;
    }
    List<StateUpdate> updates = checkpoint.get();
    StateStore.CheckpointPass pass = storePass;
    if (updates.isEmpty() && pass != null) {
      // A task that closes undoes the call, and with it a part of the pass.
      writer
          .getState()
          .callStore(
              storeWorker,
              _ ->
                  Stream.ofNullable(pass.readNext(STEP_BYTES))
                      .<StateUpdate>map(StateUpdate.StoreDelta::new)
                      .toList(),
              deltas -> finishStep(startOffset, checkpoint, deltas),
              this::abandonPass);
    } else {
      finishStep(startOffset, checkpoint, updates);
    }
  }

  private void finishStep(
      long startOffset, Supplier<List<StateUpdate>> checkpoint, List<StateUpdate> updates) {
    if (isClosed) {
      return;
    }
    if (updates.isEmpty()) {
      isRunning = false;
      timer = null;
      checkpointOffset = startOffset;
      appendedBytesAtCheckpoint = writer.getAppendedBytes();
      releaseEntries();
      return;
    }
    long startBytes = writer.getAppendedBytes();
    writer.appendUpdates(updates, false);
    long stepBytes = writer.getAppendedBytes() - startBytes;
    unreleasableBytes += stepBytes;
    long dueBytes =
        writer.getState().getSizeBytes() < MIN_PACED_STATE_BYTES || writer.getLog().isOutOfSpace()
            ? 0
            : writer.getAppendedBytes() + MIN_BYTES_PER_STEP_BYTE * stepBytes;
    long deadlineNanos = loop.getMonotonicNanos() + MAX_STEP_INTERVAL_NANOS;
    writer.runAfterCommit(
        () -> scheduleStep(dueBytes, deadlineNanos, () -> appendStep(startOffset, checkpoint)));
  }

  private void abandonPass() {
    isRunning = false;
    timer = null;
    passOffset = -1;
    scheduleCheck();
  }

  private void scheduleStep(long dueBytes, long deadlineNanos, Runnable step) {
    timer =
        loop.schedule(
            STEP_INTERVAL_NANOS,
            () -> {
              if (writer.getAppendedBytes() >= dueBytes
                  || loop.getMonotonicNanos() >= deadlineNanos) {
                step.run();
              } else {
                scheduleStep(dueBytes, deadlineNanos, step);
              }
            });
  }

  /** The cursors in the state may be uncommitted, so the release waits for their commit. */
  private void releaseEntries() {
    ReplicatedLog log = writer.getLog();
    OffsetRanges releasable = findReleasableOffsets().retainRange(0, checkpointOffset);
    long offset = releasable.findNextAbsent(0);
    if (offset > log.getReleaseOffset()) {
      writer.runAfterCommit(() -> log.releaseBefore(Math.max(offset, log.getReleaseOffset())));
    }
    OffsetRanges laterRanges = releasable.retainRange(offset, checkpointOffset);
    if (!laterRanges.isEmpty()) {
      writer.runAfterCommit(() -> log.releaseRanges(laterRanges));
    }
  }

  private OffsetRanges findReleasableOffsets() {
    return writer.getState().getNeededOffsets().getComplement();
  }
}
