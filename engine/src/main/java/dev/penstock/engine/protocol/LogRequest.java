package dev.penstock.engine.protocol;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Claim;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.slice.CursorKey;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A message from a consumer's server to a log's primary. Each may be sent again after a reset. */
public sealed interface LogRequest {
  long logId();

  /**
   * Streams a partition's committed entries from {@code offset}, within the credit.
   *
   * @param isCreditStrict whether an entry waits until the credit covers all of it; false from
   *     release 0.2.0
   */
  record Subscribe(
      long logId,
      long subscriptionId,
      long partitionId,
      long offset,
      int creditBytes,
      boolean isCreditStrict)
      implements LogRequest {}

  /** Allows a subscription to send more. */
  record GrantCredit(long logId, long subscriptionId, int creditBytes) implements LogRequest {}

  /** Ends a subscription. */
  record Unsubscribe(long logId, long subscriptionId) implements LogRequest {}

  /** Asks for a cursor's mark, once its opening barrier has committed, and fences older tasks. */
  record OpenCursor(long logId, CursorKey key, long generation) implements LogRequest {}

  /** Advances cursors. There is no answer. */
  record AdvanceCursors(long logId, List<Advance> advances) implements LogRequest {}

  /**
   * Tells that a cursor trails by {@code delayNanos} on purpose, which does not count toward the
   * age of its backlog. It is not logged, and there is no answer.
   */
  record DeclareDelay(long logId, CursorKey key, long delayNanos) implements LogRequest {}

  /** Removes a cursor that has passed its closing barrier. */
  record FinishCursor(long logId, CursorKey key, long generation) implements LogRequest {}

  /** Asks for an answer when another task's cursor has finished. */
  record WatchCursor(long logId, CursorKey key) implements LogRequest {}

  /** Asks for a {@link LogResponse.CursorPosition}. A finished cursor gives no answer. */
  record ReadCursor(long logId, CursorKey key) implements LogRequest {}

  /** Appends dead letters. A writer has one request in flight. */
  record AppendLetters(
      long logId, long requestId, long writerId, String nodeId, List<LetterGroup> groups)
      implements LogRequest {}

  /**
   * Asks the partition for an entry without records, which carries its ingest time. Another log
   * passes the request upstream. There is no answer.
   *
   * @param releasesHeldRows whether a sort downstream needs the time to release rows of an older
   *     revision. The log's backlog can be waiting for those, so it may exceed {@code maxBacklog}.
   */
  record RequestHeartbeat(long logId, long partitionId, boolean releasesHeldRows)
      implements LogRequest {}

  /**
   * Asks a partition for how long requests have been accepted without interruption.
   *
   * @param partitionCount that of the ingestor, to ask for all its partitions; 1 for this one alone
   */
  record ReadAvailability(long logId, long requestId, int partitionCount) implements LogRequest {}

  /** Asks a partition for the outages of its ingestor that it has recorded. */
  record ReadOutages(long logId, long requestId) implements LogRequest {}

  /** Asks a partition for its current ingest time. */
  record ReadIngestTime(long logId, long requestId) implements LogRequest {}

  /**
   * Asks a stream's partition how far it must be read to have every record acknowledged so far.
   *
   * @param isFromSibling whether a keyed relay's partition answers only for the inputs of its task
   */
  record ReadHead(long logId, long requestId, boolean isFromSibling) implements LogRequest {}

  /**
   * Asks the partition to merge the requests of {@code intervalNanos} into each entry. Another log
   * passes the request upstream. There is no answer.
   */
  record PaceEntries(long logId, long partitionId, long intervalNanos) implements LogRequest {
    /** How long the request applies from its arrival. */
    public static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  }

  /** Asks which of the tasks still own their cursors. */
  record RenewLeases(long logId, long requestId, List<Claim> claims) implements LogRequest {
    /** How long a lease lasts from the time of its request. */
    public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);
  }

  /**
   * What has changed in a lane of a shared sink. Sent to its partition.
   *
   * @param sequence 0 for a session's first report, which has all undelivered rows
   * @param unrepairedRevision from the lane's slice, which can be newer than the partition's
   */
  record ReportRows(
      long logId,
      long sessionId,
      long sequence,
      long nodeKey,
      long generation,
      String destination,
      LaneProgress progress,
      List<PendingRow> addedRows,
      List<Long> deliveredRowIds,
      long unrepairedRevision)
      implements LogRequest {}

  /** Ends a session of {@link ReportRows}. */
  record EndRowReports(long logId, long sessionId) implements LogRequest {}

  /**
   * A lane has reported or delivered all its rows in the segments that opened by {@code
   * passedRevision}, and all below {@code nextRow}.
   *
   * @param waitingRevision the opening revision of a segment that waits for earlier ones, or 0
   * @param oldestRevision the lane has also reported or delivered all its rows below this revision
   */
  record LaneProgress(
      long passedRevision, RowOrder nextRow, long waitingRevision, long oldestRevision) {
    public static final LaneProgress NONE = new LaneProgress(0, RowOrder.of(0), 0, 0);
  }

  /**
   * A row that a lane has to deliver.
   *
   * @param revisions those of the stream at the row, including its own
   */
  record PendingRow(
      long rowId, long revision, RowOrder order, long keyHash, RevisionRange revisions) {}

  /** One cursor's progress. */
  record Advance(CursorKey key, long generation, Mark mark) {}

  /**
   * The failures of one entry from {@code firstIndex} on. Those that the log has for this position
   * are duplicates, unless it is -1.
   *
   * @param isLast whether the entry has no further failures
   * @param source identifies duplicates by their content; null if the position always suffices
   */
  record LetterGroup(
      long partitionId,
      long position,
      List<RecordFailure> failures,
      int firstIndex,
      boolean isLast,
      @Nullable LetterSource source) {
    /** Creates a group with all failures of the entry. */
    public LetterGroup(long partitionId, long position, List<RecordFailure> failures) {
      this(partitionId, position, failures, 0, true, null);
    }
  }

  /**
   * The step of a segment that has produced dead letters.
   *
   * @param committedPosition no task reads the segment's entries up to this position again
   */
  record LetterSource(CursorKey cursor, long position, long committedPosition) {}
}
