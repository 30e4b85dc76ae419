package dev.penstock.engine.owner;

import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate.Cursor;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the ingest time of each cursor's first waiting record. {@link IdleGaps} can lack it, so for
 * a cursor that has stalled it is read from the log. An idle log has no timer.
 */
final class BacklogAges {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int READ_BYTES = 64 << 10;

  /** The record that follows {@code recordCount} others in a stream. */
  private record RecordKey(long partitionId, long recordCount) {
    RecordKey(Cursor cursor) {
      this(cursor.key().partitionId(), cursor.mark().getRecordCount());
    }
  }

  private final EventLoop loop;
  private final LogWriter writer;
  private final Map<RecordKey, Long> ingestNanosByRecord = new HashMap<>();
  private Set<RecordKey> previousRecords;
  private boolean isCheckScheduled;
  private boolean isClosed;

  BacklogAges(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
    previousRecords = findWaitingRecords().keySet();
    isCheckScheduled = !previousRecords.isEmpty();
    if (isCheckScheduled) {
      loop.execute(this::checkCursors);
    }
  }

  long getNextRecordNanos(Cursor cursor) {
    return ingestNanosByRecord.getOrDefault(
        new RecordKey(cursor),
        writer.getIdleGaps().getNextRecordNanos(cursor.key().partitionId(), cursor.mark()));
  }

  void scheduleCheck() {
    if (!isCheckScheduled && !isClosed) {
      isCheckScheduled = true;
      loop.schedule(CHECK_INTERVAL_NANOS, this::checkCursors);
    }
  }

  void close() {
    isClosed = true;
  }

  /** Returns an offset at or before each cursor's next record that the gaps do not cover. */
  private Map<RecordKey, Long> findWaitingRecords() {
    Map<RecordKey, Long> offsets = new LinkedHashMap<>();
    for (Cursor cursor : writer.getState().getCursors().getAll()) {
      Mark end =
          cursor.end() != null
              ? cursor.end()
              : writer.getState().getStream(cursor.key().partitionId()).head();
      if (end.getRecordCount() > cursor.mark().getRecordCount()
          && !writer
              .getIdleGaps()
              .coversRecord(cursor.key().partitionId(), cursor.mark().getRecordCount())) {
        offsets.put(new RecordKey(cursor), cursor.mark().nextOffset());
      }
    }
    return offsets;
  }

  private void checkCursors() {
    Map<RecordKey, Long> offsets = findWaitingRecords();
    ingestNanosByRecord.keySet().retainAll(offsets.keySet());
    List<Map.Entry<RecordKey, Long>> stalled =
        offsets.entrySet().stream()
            .filter(entry ->
                previousRecords.contains(entry.getKey())
                    && !ingestNanosByRecord.containsKey(entry.getKey()))
            .toList();
    previousRecords = offsets.keySet();
    searchNextRecord(stalled.iterator());
  }

  private void searchNextRecord(Iterator<Map.Entry<RecordKey, Long>> remaining) {
    if (remaining.hasNext()) {
      Map.Entry<RecordKey, Long> next = remaining.next();
      searchRecord(
          next.getKey(), next.getValue(), () -> loop.execute(() -> searchNextRecord(remaining)));
      return;
    }
    isCheckScheduled = false;
    if (!ingestNanosByRecord.keySet().containsAll(findWaitingRecords().keySet())) {
      scheduleCheck();
    }
  }

  private void searchRecord(RecordKey key, long startOffset, Runnable onDone) {
    ReplicatedLog log = writer.getLog();
    long offset = log.findUnreleasedOffset(startOffset);
    if (isClosed || offset >= log.getCommitOffset() || ingestNanosByRecord.containsKey(key)) {
      onDone.run();
      return;
    }
    log.read(
        offset,
        READ_BYTES,
        payloads -> {
          payloads.stream()
              .filter(payload -> EntryFormat.readPartitionId(payload) == key.partitionId())
              .map(payload -> EntryFormat.readHeader(payload).mark())
              .filter(mark -> mark.getRecordCount() > key.recordCount())
              .findFirst()
              .ifPresent(mark -> ingestNanosByRecord.put(key, mark.ingestTimeNanos()));
          loop.schedule(0, () -> searchRecord(key, offset + payloads.size(), onDone));
        });
  }
}
