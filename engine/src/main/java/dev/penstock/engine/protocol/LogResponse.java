package dev.penstock.engine.protocol;

import dev.penstock.engine.entry.Mark;
import dev.penstock.operator.Outage;
import dev.penstock.slice.CursorKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from a log's primary to a consumer's server. It reflects committed state only. */
public sealed interface LogResponse {
  long logId();

  /**
   * A subscription's next entries, possibly none.
   *
   * @param sequence counts the subscription's messages, which may travel on different lanes
   * @param activeRevision the highest revision known to be active on the partition
   * @param headPosition the position of the stream's last entry, which may be uncommitted
   * @param isHeadReleased whether the log has released every entry up to {@code headPosition}, so
   *     that no later message has one of them
   * @param maxBacklogBytes the lesser of the log's {@code maxBacklog} and its share of the disk
   * @param requiredCreditBytes the size of the next entry if it has just been found to exceed the
   *     credit, or 0
   */
  record Entries(
      long logId,
      long subscriptionId,
      long sequence,
      List<byte[]> payloads,
      long activeRevision,
      long headPosition,
      boolean isHeadReleased,
      long maxBacklogBytes,
      int requiredCreditBytes)
      implements LogResponse {}

  /** A cursor's mark, or null if the cursor has finished. */
  record CursorStatus(long logId, CursorKey key, @Nullable Mark mark) implements LogResponse {}

  /** The committed position of a cursor. Unlike a {@link CursorStatus}, it implies no fence. */
  record CursorPosition(long logId, CursorKey key, long position) implements LogResponse {}

  /** The log is full, and the cursor retains entries under a {@link LogRequest.DeclareDelay}. */
  record AdvanceRequested(long logId, CursorKey key) implements LogResponse {}

  /** The dead letters are durable, or were refused because a limit is reached. */
  record LettersAppended(long logId, long requestId, boolean accepted) implements LogResponse {}

  /** Every claim held when it was made, except those whose cursor is fenced or finished. */
  record LeasesRenewed(long logId, long requestId, List<Integer> refusedIndexes)
      implements LogResponse {}

  /**
   * The lane may send these rows of its {@link LogRequest.ReportRows}.
   *
   * @param deferredRevision the held rows of earlier segments must pass those that open from this
   *     revision on; {@link Long#MAX_VALUE} if there are none
   */
  record RowsGranted(long logId, long sessionId, List<Long> rowIds, long deferredRevision)
      implements LogResponse {}

  /** Answers {@link LogRequest.ReadAvailability}. The duration ends at the response. */
  record Availability(long logId, long requestId, long durationNanos) implements LogResponse {}

  /**
   * Answers {@link LogRequest.ReadOutages} with all outages up to {@code untilNanos}, in the
   * partition's ingest time.
   */
  record Outages(
      long logId, long requestId, long responseNanos, long untilNanos, List<Outage> outages)
      implements LogResponse {}

  /** The ingest time that a new entry of the partition would have. It is not logged. */
  record IngestTime(long logId, long requestId, long timeNanos) implements LogResponse {}

  /**
   * The last committed entry of an ingestor's partition. Any other stream answers with the latest
   * such time upstream, and with {@link #NO_RECORD_NUMBER}.
   *
   * @param floorNanos the earliest such time, or {@link Long#MAX_VALUE} if the stream has no input
   */
  record Head(long logId, long requestId, long timeNanos, long nextRecordNumber, long floorNanos)
      implements LogResponse {
    public static final long NO_RECORD_NUMBER = Long.MAX_VALUE;
  }

  /** This server does not serve the log, and has forgotten all requests for it. */
  record NotServing(long logId) implements LogResponse {}
}
