package dev.penstock.log.storage;

import dev.penstock.runtime.DelayStage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.SpaceErrors;
import dev.penstock.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Object2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and syncs records in groups, one group at a time, on a dedicated worker. Used only on the
 * event loop. A failed sync terminates the server, because the page cache may then differ from the
 * disk. A failed write is repeated, and counts as a full disk: under a quota, the file system
 * reports free space.
 */
final class GroupCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupCommitter.class);
  private static final long RETRY_NANOS = 200_000_000;
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  private record SegmentWrite(Segment segment, int position, List<DiskRecord> records) {}

  private static final class Group {
    final List<SegmentWrite> writes = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();
    final Long2LongHashMap byteCountsByLogId = new Long2LongHashMap(0);
    final Object2LongHashMap<String> byteCountsByPipeline = new Object2LongHashMap<>(0);
    long byteCount;
    @Nullable ByteBuffer marks;
  }

  private final EventLoop loop;
  private final SyncMarks marks;
  private final Worker worker;
  private final Runnable onProgress;

  /** Owned by the worker. */
  private final ByteBuffer buffer;

  private Group open = new Group();
  private @Nullable Group writing;
  private volatile @Nullable Long writeStartNanos;
  private long openGroupNumber = 1;
  private long syncedGroupNumber;
  private long writingSequence;
  private boolean isFlushRequested;
  private boolean isFlushScheduled;
  private boolean isOutOfSpace;
  private boolean hasSpaceError;

  /** {@code onProgress} runs after each attempt to write a group. */
  GroupCommitter(EventLoop loop, SyncMarks marks, StorageConfig config, Runnable onProgress) {
    this.loop = loop;
    this.marks = marks;
    this.onProgress = onProgress;
    this.worker = loop.createWorker("log-writer");
    this.buffer = ByteBuffer.allocateDirect(Math.min(MAX_BUFFER_BYTES, config.maxSegmentBytes()));
  }

  long getOpenGroupNumber() {
    return openGroupNumber;
  }

  long getSyncedGroupNumber() {
    return syncedGroupNumber;
  }

  /** Returns whether {@code segment} is synced and will get no more records. */
  boolean isComplete(Segment segment) {
    return segment.sequence < writingSequence;
  }

  void setWritingSequence(long sequence) {
    writingSequence = sequence;
  }

  long getUnsyncedBytes() {
    return open.byteCount + (writing == null ? 0 : writing.byteCount);
  }

  long getUnsyncedBytes(long logId) {
    return open.byteCountsByLogId.get(logId)
        + (writing == null ? 0 : writing.byteCountsByLogId.get(logId));
  }

  long getUnsyncedBytes(String pipeline) {
    return open.byteCountsByPipeline.getValue(pipeline)
        + (writing == null ? 0 : writing.byteCountsByPipeline.getValue(pipeline));
  }

  /** Attributes a record that has just been added. */
  void chargePipeline(String pipeline, int sizeBytes) {
    open.byteCountsByPipeline.put(
        pipeline, open.byteCountsByPipeline.getValue(pipeline) + sizeBytes);
  }

  boolean isOutOfSpace() {
    return isOutOfSpace;
  }

  /** Returns whether the last write failed for a cause that a deletion can end. */
  boolean hasSpaceError() {
    return hasSpaceError;
  }

  /** Queues {@code record}, which is written after the next {@link #flush}. */
  void addRecord(Segment segment, int position, DiskRecord record) {
    if (open.writes.isEmpty() || open.writes.getLast().segment != segment) {
      open.writes.add(new SegmentWrite(segment, position, new ArrayList<>()));
    }
    open.writes.getLast().records.add(record);
    open.byteCount += record.getSize();
    open.byteCountsByLogId.put(
        record.logId(), open.byteCountsByLogId.get(record.logId()) + record.getSize());
  }

  /** Runs {@code callback} in a later task, once all records added so far are durable. */
  void runAfterSync(Runnable callback) {
    if (!open.writes.isEmpty()) {
      open.callbacks.add(callback);
    } else if (writing != null) {
      writing.callbacks.add(callback);
    } else {
      loop.execute(callback);
    }
  }

  /** Calls {@link #flush} after the queued tasks, whose records then share the sync. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(() -> {
        isFlushScheduled = false;
        flush();
      });
    }
  }

  void flush() {
    if (open.writes.isEmpty()) {
      return;
    }
    isFlushRequested = writing != null;
    if (writing == null) {
      Group group = open;
      writing = group;
      group.marks = marks.encodeIfChanged();
      open = new Group();
      openGroupNumber++;
      submitGroup(group);
      writeStartNanos = loop.getMonotonicNanos();
    }
  }

  /** Thread-safe. */
  long getWriteAgeNanos() {
    Long startNanos = writeStartNanos;
    return startNanos == null ? 0 : loop.getMonotonicNanos() - startNanos;
  }

  private void submitGroup(Group group) {
    worker.submit(
        () -> writeGroup(group),
        writeFailure -> finishAttempt(group, writeFailure),
        failure -> {
          throw new IllegalStateException("Cannot sync the write-ahead log", failure);
        });
  }

  private void finishAttempt(Group group, Optional<IOException> writeFailure) {
    hasSpaceError = writeFailure.filter(SpaceErrors::isSpaceError).isPresent();
    if (writeFailure.isPresent()) {
      if (!isOutOfSpace) {
        LOGGER.error(
            "The disk is full; retrying a write of byteCount={}: {}",
            group.byteCount,
            writeFailure.get().toString());
      }
      isOutOfSpace = true;
      loop.schedule(RETRY_NANOS, () -> submitGroup(group));
      onProgress.run();
      return;
    }
    isOutOfSpace = false;
    loop.recordDelay(DelayStage.SYNC, "", getWriteAgeNanos());
    writeStartNanos = null;
    writing = null;
    syncedGroupNumber++;
    writingSequence = group.writes.getLast().segment.sequence;
    if (isFlushRequested) {
      flush();
    }
    group.callbacks.forEach(Runnable::run);
    onProgress.run();
  }

  /** Runs on the worker. Returns the failure of a write, and throws that of a sync. */
  private Optional<IOException> writeGroup(Group group) throws IOException {
    try {
      for (SegmentWrite write : group.writes) {
        writeRecords(write);
      }
    } catch (IOException e) {
      return Optional.of(e);
    }
    try {
      for (SegmentWrite write : group.writes) {
        write.segment.file.sync();
      }
    } catch (FileSystemException e) {
      // The directory of a new file could not be opened, so no sync has failed.
      return Optional.of(e);
    }
    if (group.marks != null) {
      marks.writeContent(group.marks);
    }
    return Optional.empty();
  }

  private void writeRecords(SegmentWrite write) throws IOException {
    boolean isFirst = write.position == Segment.HEADER_BYTES;
    FileAppender output =
        new FileAppender(write.segment.file.getHandle(), isFirst ? 0 : write.position, buffer);
    if (isFirst) {
      output.appendBytes(write.segment.encodeHeader());
    }
    for (DiskRecord record : write.records) {
      output.appendRecord(record, write.segment.seed);
    }
    output.flush();
  }
}
