package dev.penstock.engine.owner;

import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.LetterExtent;
import dev.penstock.engine.entry.StateUpdate.Letters;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the letters of one extent from a position on, one read of the log in each task. */
final class LetterReader {
  private static final int SCAN_BYTES = 256 << 10;

  /**
   * What has been read.
   *
   * @param groups each with its position
   * @param nextPosition where to continue. It is the extent's end, unless the extent is unindexed
   *     and a full extent's worth has been read, or an entry is unreadable
   */
  record Result(List<Letters> groups, long nextPosition) {
    int getLetterCount() {
      return groups.stream().mapToInt(group -> group.failures().size()).sum();
    }

    long getSizeBytes() {
      return groups.stream()
          .mapToLong(group -> DeadLetterStore.estimateSizeBytes(group.failures()))
          .sum();
    }
  }

  private final EventLoop loop;
  private final LogWriter writer;
  private final LetterExtent extent;
  private final Consumer<Result> callback;
  private final List<Letters> groups = new ArrayList<>();
  private long position;
  private long sizeBytes;

  private LetterReader(
      EventLoop loop,
      LogWriter writer,
      LetterExtent extent,
      long position,
      Consumer<Result> callback) {
    this.loop = loop;
    this.writer = writer;
    this.extent = extent;
    this.position = Math.max(position, extent.firstPosition());
    this.callback = callback;
  }

  /**
   * Runs {@code callback} in a later task, or never if the log is deposed before the extent
   * commits.
   */
  static void readExtent(
      EventLoop loop,
      LogWriter writer,
      LetterExtent extent,
      long position,
      Consumer<Result> callback) {
    LetterReader reader = new LetterReader(loop, writer, extent, position, callback);
    if (Math.max(extent.getStartOffset() + 1, extent.endPosition())
        <= writer.getLog().getCommitOffset()) {
      loop.execute(reader::readNext);
    } else {
      writer.runAfterCommit(() -> loop.execute(reader::readNext));
    }
  }

  private void readNext() {
    if (position >= extent.endPosition()
        || (!extent.isIndexed() && LetterExtent.isFull(groups.size(), sizeBytes))) {
      callback.accept(new Result(groups, position));
      return;
    }
    long offset =
        extent.offsets().stream().filter(each -> each >= position).findFirst().orElse(position);
    writer
        .getLog()
        .read(
            offset, extent.isIndexed() ? 1 : SCAN_BYTES, payloads -> addEntries(offset, payloads));
  }

  private void addEntries(long firstOffset, List<byte[]> payloads) {
    if (payloads.isEmpty()) {
      loop.execute(() -> callback.accept(new Result(groups, position)));
      return;
    }
    for (int index = 0; index < (extent.isIndexed() ? 1 : payloads.size()); index++) {
      long offset = firstOffset + index;
      for (StateUpdate update : EntryFormat.readUpdates(payloads.get(index))) {
        if (update instanceof Letters group && group.nodeId().equals(extent.nodeId())) {
          addGroup(
              group.position() == 0
                  ? new Letters(group.nodeId(), group.failures(), offset)
                  : group);
        }
      }
      position = Math.min(offset + 1, extent.endPosition());
    }
    loop.execute(this::readNext);
  }

  private void addGroup(Letters group) {
    if (group.position() >= position && group.position() < extent.endPosition()) {
      groups.add(group);
      sizeBytes += DeadLetterStore.estimateSizeBytes(group.failures());
    }
  }
}
