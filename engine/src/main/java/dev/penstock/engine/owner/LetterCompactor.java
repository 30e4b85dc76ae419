package dev.penstock.engine.owner;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.LetterExtent;
import dev.penstock.engine.state.DeadLetterTable;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Frees the space of purged dead letters. A log releases only its oldest entries, so this copies
 * the oldest extent to the end of the log until little garbage follows it. It also indexes the
 * letters that version 0.1.0 stored.
 */
final class LetterCompactor {
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** This much garbage stays, plus half the size of the letters, which bounds the copying. */
  private static final long MIN_GARBAGE_BYTES = 1 << 20;

  /** This many bytes of letters are copied even on a disk that has no space for records. */
  private static final long MAX_RESERVE_BYTES = 16 << 20;

  private final EventLoop loop;
  private final LogWriter writer;
  private final DeadLetterTable table;
  private boolean isRunning;
  private boolean isClosed;

  LetterCompactor(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
    table = writer.getState().getDeadLetters();
  }

  void start() {
    if (!isRunning && (table.findUnindexedExtent() != null || hasTooMuchGarbage())) {
      isRunning = true;
      loop.execute(this::runStep);
    }
  }

  void close() {
    isClosed = true;
  }

  private boolean hasTooMuchGarbage() {
    return table.getGarbageBytes() > MIN_GARBAGE_BYTES + table.getLiveBytes() / 2;
  }

  private void runStep() {
    LetterExtent unindexed = table.findUnindexedExtent();
    LetterExtent extent =
        unindexed == null && hasTooMuchGarbage() ? table.findOldestExtent() : unindexed;
    if (isClosed || extent == null) {
      isRunning = false;
    } else if (extent.isIndexed()
        && writer.getLog().getDiskCapacityBytes() == 0
        && table.getLiveBytes() > MAX_RESERVE_BYTES) {
      loop.schedule(RETRY_NANOS, this::runStep);
    } else {
      LetterReader.readExtent(loop, writer, extent, 0, result -> finishStep(extent, result));
    }
  }

  private void finishStep(LetterExtent extent, LetterReader.Result result) {
    if (isClosed || !table.isCurrent(extent)) {
      loop.schedule(STEP_INTERVAL_NANOS, this::runStep);
    } else if (result.nextPosition()
        < (extent.isIndexed() ? extent.endPosition() : extent.firstPosition() + 1)) {
      // The log repairs the unreadable entry from another replica.
      loop.schedule(RETRY_NANOS, this::runStep);
    } else {
      writer.appendUpdates(
          extent.isIndexed() ? copyExtent(extent, result) : indexStart(extent, result), false);
      writer.runAfterCommit(() -> loop.schedule(STEP_INTERVAL_NANOS, this::runStep));
    }
  }

  private List<StateUpdate> copyExtent(LetterExtent extent, LetterReader.Result result) {
    List<StateUpdate> updates = new ArrayList<>(result.groups());
    updates.add(
        new LetterExtent(
            extent.nodeId(),
            extent.firstPosition(),
            extent.endPosition(),
            List.of(writer.getLog().getEndOffset()),
            extent.letterCount(),
            extent.sizeBytes(),
            table.getWrittenBytes()));
    updates.add(new StateUpdate.WrittenLetterBytes(table.getWrittenBytes() + extent.sizeBytes()));
    return updates;
  }

  /** Splits an unindexed extent into an indexed one for {@code result}, and the rest. */
  private List<StateUpdate> indexStart(LetterExtent extent, LetterReader.Result result) {
    List<StateUpdate> updates = new ArrayList<>(List.of(extent.createRemoval()));
    if (!result.groups().isEmpty()) {
      updates.add(
          new LetterExtent(
              extent.nodeId(),
              extent.firstPosition(),
              result.groups().getLast().position() + 1,
              result.groups().stream().map(StateUpdate.Letters::position).toList(),
              result.getLetterCount(),
              result.getSizeBytes(),
              0));
      updates.add(
          new StateUpdate.WrittenLetterBytes(table.getWrittenBytes() + result.getSizeBytes()));
    }
    if (result.nextPosition() < extent.endPosition()) {
      updates.add(
          LetterExtent.createUnindexed(
              extent.nodeId(),
              result.nextPosition(),
              extent.endPosition(),
              Math.max(0, extent.sizeBytes() - result.getSizeBytes())));
    }
    return updates;
  }
}
