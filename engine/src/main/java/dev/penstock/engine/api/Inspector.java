package dev.penstock.engine.api;

import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.entry.Mark;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.operator.state.StateStore;
import dev.penstock.slice.CursorKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads and repairs the state of any data server, from any server. Thread-safe; calls fail after 2
 * s unless they say otherwise.
 */
public interface Inspector {
  /** How long a sink has to acknowledge replayed records. */
  Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);

  /** How long after its {@code leaseStartNanos} a delivery may start a request to the sink. */
  Duration DELIVERY_LEASE = Duration.ofSeconds(3);

  /**
   * Returns the tasks and serving logs on {@code server}: of one node, or all if nodeId is null.
   */
  CompletableFuture<ServerStatus> getStatus(String server, @Nullable String nodeId);

  /**
   * Like {@link #getStatus(String, String)}, but reports a flow's many consecutive cursors as one,
   * unless one opened before and another at or after an element of {@code splitRevisions}.
   */
  CompletableFuture<ServerStatus> getStatus(
      String server, @Nullable String nodeId, List<Long> splitRevisions);

  /**
   * Completes once the log refuses, for each claim's node and partition, the generations before the
   * claimed one. The server must have reported a {@link CursorRange}, which release 0.2.0 does not.
   */
  CompletableFuture<Void> fenceCursors(String server, long logId, List<Claim> claims);

  /** Reads a node's dead letters from {@code offset} of its dead-letter log, served by server. */
  CompletableFuture<DeadLetterPage> readDeadLetters(String server, String nodeId, long offset);

  /** Removes a node's dead letters below {@code endOffset}, and completes once that is durable. */
  CompletableFuture<Void> purgeDeadLetters(String server, String nodeId, long endOffset);

  /**
   * Reads about {@code maxBytes} of a log's committed entries, released ones included, from {@code
   * offset} or the log's start if that is higher. With {@code maxBytes} 0 it reads only the bounds.
   */
  CompletableFuture<EntryPage> readEntries(String server, long logId, long offset, int maxBytes);

  /** Like {@link #readEntries}, from any replica. The page's {@code head} is {@link Mark#START}. */
  CompletableFuture<EntryPage> readReplica(String server, long logId, long offset, int maxBytes);

  /** Sends records to an emitter's sink from its primary, within {@link #DELIVERY_TIMEOUT}. */
  CompletableFuture<DeliveryResult> deliverRecords(String server, DeliveryRequest request);

  /**
   * Adds the entries of {@code delta} that a junction's log lacks, and completes once that is
   * durable. It fails until the junction knows of {@code revision}, whose tables they are.
   */
  CompletableFuture<Void> addState(String server, long logId, long revision, byte[] delta);

  /**
   * What runs on one server. Counters start at 0 with each generation.
   *
   * @param removedTasks the last counts of the queried emitter's recently removed tasks
   */
  record ServerStatus(
      List<TaskStatus> tasks,
      List<LogUsage> logs,
      List<PipelineUsage> pipelines,
      @Nullable ShardLoad shard,
      List<Rejections> rejections,
      List<RetentionUsage> retentions,
      List<TaskStatus> removedTasks) {
    public ServerStatus withRejections(List<Rejections> newRejections) {
      return new ServerStatus(
          tasks, logs, pipelines, shard, newRejections, retentions, removedTasks);
    }

    /** Creates the status of a server that measures no usage. */
    public ServerStatus(List<TaskStatus> tasks, List<LogUsage> logs) {
      this(tasks, logs, List.of(), null, List.of(), List.of(), List.of());
    }
  }

  /**
   * The requests to an ingestor that one server has recently rejected as invalid.
   *
   * @param consecutiveCount those since the last request that it accepted
   * @param error the cause of the latest
   */
  record Rejections(String nodeId, long count, long consecutiveCount, String error) {}

  /**
   * What one pipeline uses on one server. The times count from its first task there.
   *
   * @param throttledNanos how long work that exceeded one turn has waited for the shard or a worker
   * @param stateBytes the keyed state of its primaries
   */
  record PipelineUsage(
      String pipeline,
      long shardNanos,
      long workerNanos,
      long throttledNanos,
      long stateBytes,
      long tableBytes) {}

  /**
   * The recent load of a server's shard.
   *
   * @param waitingRequestCounts by pipeline, the requests that wait for admission
   */
  record ShardLoad(
      double utilization, long longestCycleNanos, Map<String, Integer> waitingRequestCounts) {}

  /**
   * One instance of a relay, junction or emitter.
   *
   * @param inputCountSinceOutput the records that a junction has read since its last output or
   *     change
   * @param inputLogIds the logs whose {@link LogUsage#backlogs} hold this task's backlog
   * @param sinkErrors the failure that an emitter is retrying, for each destination that has one
   * @param duplicateCount the messages and records that a source has dropped as repetitions
   * @param reorderedCount the records that a sort has passed on after a newer one of their key
   * @param warning a risk or loss at an external system that does not stop the task
   * @param heldLanes the lanes that a pause or a hold has stopped
   * @param revisionStarts the latest ones, oldest first
   * @param revision that of the latest change with the node in scope
   * @param sourceCount the records of its streams that an emitter or log owner has passed, whether
   *     or not they reached it
   */
  record TaskStatus(
      long taskId,
      String nodeId,
      long generation,
      long inputCount,
      long outputCount,
      long failureCount,
      long inputCountSinceOutput,
      List<Long> inputLogIds,
      @Nullable String error,
      Map<String, String> sinkErrors,
      long duplicateCount,
      long reorderedCount,
      @Nullable String warning,
      List<LaneProgress> heldLanes,
      @Nullable Baseline baseline,
      List<RevisionStart> revisionStarts,
      long revision,
      long sourceCount) {

    /** Creates the status of a task without a failing sink. */
    public TaskStatus(
        long taskId,
        String nodeId,
        long generation,
        long inputCount,
        long outputCount,
        long failureCount,
        long inputCountSinceOutput,
        List<Long> inputLogIds,
        @Nullable String error) {
      this(
          taskId,
          nodeId,
          generation,
          inputCount,
          outputCount,
          failureCount,
          inputCountSinceOutput,
          inputLogIds,
          error,
          Map.of(),
          0,
          0,
          null,
          List.of(),
          null,
          List.of(),
          0,
          0);
    }
  }

  /**
   * The part of a junction's counts that says nothing about its records since the last output.
   *
   * @param inputCount the inputs before the revision of the last output, and those after that
   *     output whose logic a change has replaced
   * @param outputCount the outputs before the revision of the last output
   * @param failureCount the failures up to the last output or change
   * @param longestGapCount the most inputs without an output that an output has followed, in the
   *     current revision
   * @param hasRecentOutput whether the last output, or else the first input, is less than 5 s old
   * @param inputAgeNanos the time since the last input
   * @param outputAgeNanos the time since the last output, or {@link Long#MAX_VALUE} without one
   */
  record Baseline(
      long inputCount,
      long outputCount,
      long failureCount,
      long longestGapCount,
      boolean hasRecentOutput,
      long inputAgeNanos,
      long outputAgeNanos) {}

  /**
   * How far a task has come on one partition towards one destination.
   *
   * @param cursor the segment that the lane has started last
   * @param readNumber it has passed no record from this number on; {@link Long#MAX_VALUE} if
   *     unknown
   */
  record LaneProgress(CursorKey cursor, @Nullable String destination, long readNumber) {}

  /**
   * One log. {@code backlogBytes} is what its slowest cursor pins, and {@code maxBacklogBytes} the
   * lesser of {@code maxBacklog} and what the disk budget permits.
   */
  record LogUsage(
      long logId,
      String nodeId,
      long recordCount,
      long backlogBytes,
      long maxBacklogBytes,
      long appendBytesPerSecond,
      List<Backlog> backlogs,
      List<StateStore.TableUsage> tables,
      Map<String, Long> letterCountsByNode) {}

  /**
   * What one cursor has not finished, counted in the ingestor's records.
   *
   * @param nextRecordNumber the record number at which the cursor stands
   * @param endRecordNumber the record number at the segment's end, or at the head while it is open
   * @param range null from a server of release 0.2.0, and for a sum of cursors
   */
  record Backlog(
      CursorKey cursor,
      long recordCount,
      long sizeBytes,
      long ageNanos,
      long nextRecordNumber,
      long endRecordNumber,
      @Nullable CursorRange range) {
    public Backlog(
        CursorKey cursor,
        long recordCount,
        long sizeBytes,
        long ageNanos,
        long nextRecordNumber,
        long endRecordNumber) {
      this(cursor, recordCount, sizeBytes, ageNanos, nextRecordNumber, endRecordNumber, null);
    }
  }

  /**
   * The offsets of a cursor's unfinished entries in its log.
   *
   * @param generation no task of an earlier generation can move the cursor
   * @param position that of the last finished entry
   */
  record CursorRange(long startOffset, long endOffset, long generation, long position) {}

  /**
   * Dead letters in append order, and the offset at which to continue.
   *
   * @param endOffset the end of the committed letters; null from a server of release 0.2.0
   * @param letterCount the number of the node's letters below {@code endOffset}
   */
  record DeadLetterPage(
      List<RecordFailure> records, long nextOffset, @Nullable Long endOffset, long letterCount) {
    public DeadLetterPage(List<RecordFailure> records, long nextOffset) {
      this(records, nextOffset, null, 0);
    }
  }

  /**
   * Stream entries of a log, without their state updates.
   *
   * @param startOffset the first offset that the log still holds
   * @param head the newest entry of the log's own stream, or else of any; it may be uncommitted
   * @param endOffset the end of the committed stream entries
   * @param nextOffset the offset at which to continue
   * @param deletedOffsets null from release 0.2.0, which deletes only below {@code startOffset}
   */
  record EntryPage(
      long startOffset,
      Mark head,
      long endOffset,
      long nextOffset,
      List<byte[]> payloads,
      @Nullable OffsetRanges deletedOffsets) {
    /** Returns the offset from which the log has no gap below {@code limitOffset}. */
    public long findContiguousOffset(long limitOffset) {
      OffsetRanges gaps =
          deletedOffsets == null
              ? OffsetRanges.EMPTY
              : deletedOffsets.retainRange(startOffset, limitOffset);
      return gaps.isEmpty() ? startOffset : gaps.ranges().getLast().end();
    }

    /**
     * Returns the position of a partition's last committed entry. A declared loss raises positions,
     * not offsets.
     */
    public long getEndPosition() {
      return head.position()
          - Math.max(0, head.nextOffset() - endOffset) * Mark.POSITIONS_PER_ENTRY;
    }
  }

  /**
   * Replayed records for one version of an emitter.
   *
   * @param records results of {@code BatchCodec.encodeRecords}, each with at least one row. Without
   *     any, the request only extends the running deliveries that have {@code leaseId}
   * @param leaseStartNanos the {@code monotonicNanos} of an earlier result, after which the sender
   *     has confirmed that it may deliver
   * @param endNumbers by partition id, the record number at which the replay ends if keys may have
   *     moved, or else 0. Empty unless only this emitter has written the rows of those partitions
   */
  record DeliveryRequest(
      long taskId,
      String destination,
      String logicJson,
      List<byte[]> records,
      @Nullable KeyFields keyFields,
      long leaseId,
      long leaseStartNanos,
      Map<Long, Long> endNumbers,
      boolean hasRebuiltState) {
    public static final long NO_LEASE = Long.MIN_VALUE;

    public DeliveryRequest(
        long taskId,
        String destination,
        String logicJson,
        List<byte[]> records,
        @Nullable KeyFields keyFields,
        Map<Long, Long> endNumbers,
        boolean hasRebuiltState) {
      this(
          taskId,
          destination,
          logicJson,
          records,
          keyFields,
          0,
          NO_LEASE,
          endNumbers,
          hasRebuiltState);
    }

    public DeliveryRequest withLease(long id, long startNanos) {
      return new DeliveryRequest(
          taskId,
          destination,
          logicJson,
          records,
          keyFields,
          id,
          startNanos,
          endNumbers,
          hasRebuiltState);
    }

    public DeliveryRequest toRenewal(long id, long startNanos) {
      return new DeliveryRequest(
          taskId, destination, "", List.of(), null, id, startNanos, Map.of(), false);
    }
  }

  /**
   * The records that the sink rejected as invalid, why the delivery failed, if it did, and the time
   * of the server.
   */
  record DeliveryResult(
      List<RecordFailure> rejected, @Nullable String error, long monotonicNanos) {}

  /**
   * The records that an emitter's sink had accepted and rejected before the first of {@code
   * revision}.
   *
   * @param routeCounts a junction's records of the revisions from this start to the next one; null
   *     from release 0.4.0
   */
  record RevisionStart(
      long revision, long outputCount, long failureCount, @Nullable RouteCounts routeCounts) {}

  /** The inputs of a junction, and their outputs by route index. A missing element is 0. */
  record RouteCounts(long inputCount, List<Long> outputCounts) {}
}
