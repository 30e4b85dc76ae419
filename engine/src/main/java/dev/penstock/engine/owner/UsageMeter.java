package dev.penstock.engine.owner;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.NodeActivity;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Cost;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures a serving log's append rate, backlogs and cost. */
final class UsageMeter {
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  // Estimates of processor time. Only their ratios matter much; see journal/placement.md.
  private static final long REQUEST_NANOS = 40_000;
  private static final long GATEWAY_REQUEST_NANOS = 110_000;
  private static final long PRIMARY_ENTRY_NANOS = 60_000;
  private static final long REPLICA_ENTRY_NANOS = 15_000;
  private static final long PRIMARY_BYTE_NANOS = 10;
  private static final long REPLICA_BYTE_NANOS = 4;

  private record Sample(long timeNanos, long appendedBytes) {}

  private final EventLoop loop;
  private final LogWriter writer;

  private final BacklogAges ages;
  private final DelayedCursors delayedCursors;
  private Sample older;
  private Sample newer;
  private long requestCount;
  private long entryCount;
  private long chargedBytes;
  private long sampledRecordCount;

  UsageMeter(EventLoop loop, LogWriter writer, DelayedCursors delayedCursors) {
    this.delayedCursors = delayedCursors;
    this.loop = loop;
    this.writer = writer;
    older = new Sample(loop.getMonotonicNanos(), 0);
    newer = older;
    ages = new BacklogAges(loop, writer);
    sampledRecordCount = countRecords(writer.getState());
  }

  void close() {
    ages.close();
  }

  void onRequest() {
    requestCount++;
  }

  void onAppend() {
    entryCount++;
    ages.scheduleCheck();
    advanceWindow();
  }

  /** Returns the cost since the previous call. */
  Cost takeCost() {
    long byteCount = writer.getAppendedBytes() - chargedBytes;
    Cost cost =
        new Cost(
            requestCount * REQUEST_NANOS
                + entryCount * PRIMARY_ENTRY_NANOS
                + byteCount * PRIMARY_BYTE_NANOS,
            requestCount * GATEWAY_REQUEST_NANOS,
            entryCount * REPLICA_ENTRY_NANOS + byteCount * REPLICA_BYTE_NANOS);
    chargedBytes += byteCount;
    requestCount = 0;
    entryCount = 0;
    return cost;
  }

  /** Reports the records since the previous call, and the current backlogs. */
  void takeActivity(SliceItem.Log item, Consumer<NodeActivity> output) {
    long recordCount = countRecords(writer.getState());
    LogActivity.reportActivity(
        item, Math.max(0, recordCount - sampledRecordCount), measureBacklogs(), output);
    sampledRecordCount = recordCount;
  }

  private static long countRecords(LogState state) {
    long recordCount = 0;
    for (StateUpdate.StreamState stream : state.getStreams()) {
      recordCount += stream.head().getRecordCount();
    }
    return recordCount;
  }

  private List<Inspector.Backlog> measureBacklogs() {
    return writer.getState().getCursors().getAll().stream().map(this::measureBacklog).toList();
  }

  private void advanceWindow() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - newer.timeNanos() > RATE_WINDOW_NANOS) {
      older = newer;
      newer = new Sample(nowNanos, writer.getAppendedBytes());
    }
  }

  Inspector.LogUsage measure(SliceItem.Log item, @Nullable NavigableSet<Long> splitRevisions) {
    advanceWindow();
    LogState state = writer.getState();
    long backlogBytes = 0;
    for (StateUpdate.StreamState stream : state.getStreams()) {
      backlogBytes = Math.max(backlogBytes, state.getUnreadBytes(stream.partitionId()));
    }
    double seconds = Math.max(loop.getMonotonicNanos() - older.timeNanos(), 1) / 1e9;
    long bytesPerSecond = (long) ((writer.getAppendedBytes() - older.appendedBytes()) / seconds);
    List<Inspector.Backlog> backlogs = measureBacklogs();
    return new Inspector.LogUsage(
        writer.getLog().getLogId(),
        item.nodeId(),
        countRecords(state),
        backlogBytes,
        Math.min(item.maxBacklogBytes(), estimateDiskLimit(backlogBytes)),
        bytesPerSecond,
        splitRevisions == null ? backlogs : BacklogMerger.mergeCursors(backlogs, splitRevisions),
        state.getTableUsages(),
        state.getDeadLetters().copyLetterCounts());
  }

  /** Returns the size of the largest stream's backlog at which the disk budget refuses the log. */
  private long estimateDiskLimit(long backlogBytes) {
    LogState state = writer.getState();
    long totalBytes =
        state.getStreams().stream()
            .mapToLong(stream -> state.getUnreadBytes(stream.partitionId()))
            .sum();
    double share = totalBytes == 0 ? 1 : backlogBytes / (double) totalBytes;
    return writer.getLog().isOutOfSpace()
        ? backlogBytes
        : (long) (share * writer.getLog().estimateLimitBytes());
  }

  private Inspector.Backlog measureBacklog(StateUpdate.Cursor cursor) {
    Mark end =
        cursor.end() != null
            ? cursor.end()
            : writer.getState().getStream(cursor.key().partitionId()).head();
    long recordCount = Math.max(0, end.getRecordCount() - cursor.mark().getRecordCount());
    long ageNanos =
        recordCount == 0
            ? 0
            : Math.max(
                0,
                loop.getEpochNanos()
                    - ages.getNextRecordNanos(cursor)
                    - delayedCursors.getDelayNanos(cursor.key()));
    return new Inspector.Backlog(
        cursor.key(),
        recordCount,
        end.byteCount() - cursor.mark().byteCount(),
        ageNanos,
        cursor.mark().nextRecordNumber(),
        end.nextRecordNumber(),
        new Inspector.CursorRange(
            cursor.mark().nextOffset(),
            end.nextOffset(),
            cursor.generation(),
            cursor.mark().position()));
  }
}
