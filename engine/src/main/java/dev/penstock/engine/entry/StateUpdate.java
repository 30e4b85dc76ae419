package dev.penstock.engine.entry;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Outage;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change to a log's state. Each holds absolute values, so replaying it again is harmless. */
public sealed interface StateUpdate {
  /**
   * One partition's stream in this log.
   *
   * @param barrierRevision the latest barrier
   * @param openRevision where the owning node's current segment opened; 0 if it has none
   * @param requiredRevision the latest revision known to have this stream in scope at the owner
   * @param connectedNanos the ingest time of the barrier that connected the partition to the owner;
   *     0 if it is unknown
   * @param logic that of a stateful junction's last closed segment; null if it is unknown
   */
  record StreamState(
      long partitionId,
      Mark head,
      long barrierRevision,
      long openRevision,
      long requiredRevision,
      long connectedNanos,
      @Nullable StreamLogic logic)
      implements StateUpdate {
    public StreamState withLogic(@Nullable StreamLogic newLogic) {
      return new StreamState(
          partitionId,
          head,
          barrierRevision,
          openRevision,
          requiredRevision,
          connectedNanos,
          newLogic);
    }

    public StreamState withRequiredRevision(long revision) {
      return new StreamState(
          partitionId, head, barrierRevision, openRevision, revision, connectedNanos, logic);
    }

    /** Returns whether the owner has reached a barrier that this stream has yet to pass. */
    public boolean isLagging() {
      return (openRevision == 0 ? 0 : barrierRevision) < requiredRevision;
    }

    /** The stream of a junction or a keyed relay has the time of its slowest input instead. */
    public boolean hasClock() {
      return head.revisions() == null;
    }

    /** Returns whether rows of a revision before the latest barrier can follow. */
    public boolean holdsOlderRows() {
      return head.holdsRowsBefore(barrierRevision);
    }

    public StreamState withHead(Mark newHead) {
      return new StreamState(
          partitionId,
          newHead,
          barrierRevision,
          openRevision,
          requiredRevision,
          connectedNanos,
          logic);
    }
  }

  /**
   * What determines the state that one partition's records write in a junction.
   *
   * @param hash covers the nodes upstream, and the steps up to the last stateful one
   * @param revision the revision since which {@code hash} has been the same
   * @param inputLogRevision the revision since which {@code inputLogKeys} have been the same
   */
  record StreamLogic(long hash, long revision, List<Long> inputLogKeys, long inputLogRevision) {}

  /**
   * An unfinished cursor.
   *
   * @param end the segment's last entry, or null if the log does not have it yet
   * @param generation the highest task generation that has used the cursor
   * @param closeRevision the revision of the closing barrier while {@code end} is null; 0 before it
   */
  record Cursor(CursorKey key, Mark mark, @Nullable Mark end, long generation, long closeRevision)
      implements StateUpdate {
    public boolean isOpen() {
      return end == null && closeRevision == 0;
    }

    public Cursor withProgress(Mark newMark, long newGeneration) {
      return new Cursor(key, newMark, end, newGeneration, closeRevision);
    }

    /**
     * Returns the cursor of a segment that {@code revision} closes, in a stream at {@code head}.
     */
    public Cursor closeAt(long revision, Mark head) {
      return new Cursor(
          key, mark, head.holdsRowsBefore(revision) ? null : head, generation, revision);
    }
  }

  /** Moves the head of an input of a junction that appends its outputs to its own stream. */
  record InputProgress(long partitionId, Mark head) implements StateUpdate {}

  /**
   * The outputs that have left a junction's state, and that need further entries of its own stream.
   * A new primary appends those that the stream lacks.
   */
  record PendingRuns(List<Run> runs) implements StateUpdate {}

  /** Consecutive outputs of one revision, as the two arrays of an {@link EntryBody}. */
  record Run(
      long firstRecordNumber,
      int rowCount,
      long revision,
      long oldestHeldRevision,
      byte[] prefix,
      byte[] rows) {}

  /**
   * In a partition of a keyed relay: the positions up to which it has the rows of these inputs.
   *
   * @param gapNanos the latest ingest time of rows that a discard has dropped, or 0
   */
  record ShuffleProgress(Map<Long, Long> positionsByInputId, long gapNanos)
      implements StateUpdate {}

  /**
   * The causal cuts that the lanes of a window or a keyed relay have yet to pass.
   *
   * @param replacesAll false if {@code cuts} follow the earlier ones
   * @param connectionTimesByInputId the inputs that the floors cover; empty unless {@code
   *     replacesAll}
   */
  record StoredCuts(boolean replacesAll, Map<Long, Long> connectionTimesByInputId, List<Cut> cuts)
      implements StateUpdate {}

  /** The head of an input, requested after all inputs had committed {@code floorNanos}. */
  record Cut(long inputId, long floorNanos, long headNanos, long nextRecordNumber) {
    public Cut withFloor(long newFloorNanos) {
      return new Cut(inputId, newFloorNanos, headNanos, nextRecordNumber);
    }
  }

  /** Removes a cursor that has passed its closing barrier. */
  record CursorFinished(CursorKey key) implements StateUpdate {}

  /** A partition's logic; null once its ingestor is deleted. */
  record Logic(Barrier.@Nullable IngestorLogic logic) implements StateUpdate {}

  /** A schema that receipts refer to by index. */
  record ReceiptSchema(int index, Schema schema, Map<String, String> options)
      implements StateUpdate {}

  /**
   * Adds one receipt to a producer's window.
   *
   * @param lastUseNanos 0 from release 0.2.0, which used the entry's ingest time
   */
  record Appended(String producerId, Receipt receipt, long lastUseNanos) implements StateUpdate {}

  /** Replaces a producer's window. With no receipts, it removes the producer. */
  record ProducerWindow(String producerId, long lastUseNanos, List<Receipt> receipts)
      implements StateUpdate {}

  /** Part of a stateful junction's {@code StateStore}. */
  record StoreDelta(byte[] delta) implements StateUpdate {}

  /** Stored by releases up to 0.3.0, and ignored. */
  record WindowEpoch(long epoch) implements StateUpdate {}

  /**
   * The failures of the entry at {@code offset} that the dead-letter log may lack; empty if none.
   */
  record UnsentFailures(long offset, List<RecordFailure> failures) implements StateUpdate {}

  /**
   * Failed rows that the dead-letter log may lack, at {@code offset}. They are void unless the
   * entry at {@code position} of the partition's stream follows in the same generation. An empty
   * {@link UnsentFailures} removes them.
   */
  record UnsentRows(
      long offset,
      long partitionId,
      long position,
      byte[] records,
      List<String> errors,
      RecordFailure.@Nullable Part part)
      implements StateUpdate {}

  /** In a dead-letter log: the first letters of a position that one writer has not completed. */
  record WriterProgress(long writerId, long partitionId, long position, int letterCount)
      implements StateUpdate {}

  /**
   * In a dead-letter log: adds the fingerprints of letters that the task of {@code cursor} can
   * repeat until it has committed {@code position}, and removes those up to {@code
   * committedPosition}.
   */
  record RepeatableLetters(
      String nodeId, CursorKey cursor, long position, long[] fingerprints, long committedPosition)
      implements StateUpdate {}

  /** In a dead-letter log: the last position that one writer has reported on one partition. */
  record WriterPosition(long writerId, long partitionId, long position) implements StateUpdate {}

  /**
   * The offsets that hold all of one node's letters, as version 0.1.0 stored them. It is only read.
   */
  record LetterRange(String nodeId, long startOffset, long endOffset, long sizeBytes)
      implements StateUpdate {}

  /**
   * In a dead-letter log: the letters themselves, which are read from the log and not kept.
   *
   * @param position for a copy, the offset at which the letters were first appended; otherwise 0,
   *     and their position is the entry's offset
   */
  record Letters(String nodeId, List<RecordFailure> failures, long position)
      implements StateUpdate {}

  /**
   * In a dead-letter log: where one node's letters of a range of positions are. It replaces the
   * extent with the same first position, and an empty range removes that.
   *
   * @param offsets the entries that hold them, ascending; none if the range must be scanned, and
   *     then the letters are not counted
   * @param precedingBytes the log's {@link WrittenLetterBytes} before the first of those entries
   */
  record LetterExtent(
      String nodeId,
      long firstPosition,
      long endPosition,
      List<Long> offsets,
      int letterCount,
      long sizeBytes,
      long precedingBytes)
      implements StateUpdate {
    private static final int MAX_ENTRY_COUNT = 64;
    private static final int MAX_BYTES = 512 << 10;

    public static LetterExtent createUnindexed(
        String nodeId, long firstPosition, long endPosition, long sizeBytes) {
      return new LetterExtent(nodeId, firstPosition, endPosition, List.of(), 0, sizeBytes, 0);
    }

    /** Returns whether an extent of this size takes no further entry. */
    public static boolean isFull(int entryCount, long sizeBytes) {
      return entryCount >= MAX_ENTRY_COUNT || sizeBytes >= MAX_BYTES;
    }

    public boolean isIndexed() {
      return !offsets.isEmpty();
    }

    public long getStartOffset() {
      return isIndexed() ? offsets.getFirst() : firstPosition;
    }

    public LetterExtent createRemoval() {
      return createUnindexed(nodeId, firstPosition, firstPosition, 0);
    }
  }

  /** In a dead-letter log: the size of all letters and copies that it has ever had. */
  record WrittenLetterBytes(long sizeBytes) implements StateUpdate {}

  /** In partition 0: one of the source's named positions. A negative value removes it. */
  record SourcePosition(String name, long value) implements StateUpdate {}

  /**
   * In partition 0: consecutive slots of the ring of recent identities, two longs each.
   *
   * @param nextSlot the slot that the next identity overwrites
   */
  record SourceIdentities(int firstSlot, long[] hashes, int nextSlot) implements StateUpdate {}

  /** In partition 0: the same for the ring of recent message hashes. */
  record SourceMessages(int firstSlot, long[] hashes, int nextSlot) implements StateUpdate {}

  /**
   * The shares of an accepted request that other partitions may lack; none once they have them.
   *
   * @param revision the revision of the verdict, whose schema the shares have
   * @param verdictOffset the offset of the verdict's entry; 0 if version 0.1.0 stored the request
   */
  record UnsentRequest(
      String producerId,
      long sequence,
      long contentHash,
      long revision,
      Schema schema,
      List<EncodedShare> shares,
      long verdictOffset)
      implements StateUpdate {
    /** The entry points prefix their producer ids with one letter, so none equals this. */
    public static final String SOURCE_PRODUCER_ID = "source";

    public UnsentRequest withShare(EncodedShare share) {
      return new UnsentRequest(
          producerId, sequence, contentHash, revision, schema, List.of(share), verdictOffset);
    }

    public UnsentRequest createRemoval() {
      return new UnsentRequest(producerId, sequence, 0, 0, Schema.of(), List.of(), 0);
    }

    public long getSizeBytes() {
      return EncodedShare.sumSizeBytes(shares);
    }
  }

  /**
   * One share of the source's {@link UnsentRequest} at {@code offset}, as version 0.1.0 stored it.
   * Empty {@code rows} remove it. It is only read.
   */
  record UnsentShare(long offset, long partitionId, long revision, Schema schema, byte[] rows)
      implements StateUpdate {}

  /** The partition accepts no request with other shares before the barrier of {@code revision}. */
  record Draining(long revision) implements StateUpdate {}

  /**
   * The receipts with this schema index come from the partition {@code originId}, since replaced.
   */
  record ReceiptOrigin(int schemaIndex, long originId) implements StateUpdate {}

  /**
   * The receipts with this schema index come from an ingestor with another layout. The partition of
   * a request's verdict has those of all its shares.
   */
  record ReceiptLayout(int schemaIndex, PartitionLayout layout) implements StateUpdate {}

  /** The barrier of {@code revision} has deleted the partition's ingestor. */
  record Deleted(long revision) implements StateUpdate {}

  /**
   * The periods in which a partition of the ingestor accepted no request are known up to {@code
   * untilNanos}.
   *
   * @param outages replace the stored ones, unless they are empty
   * @param fullSinceNanos the start of an unfinished outage of a single partition, or 0
   */
  record Availability(long untilNanos, List<Outage> outages, long fullSinceNanos)
      implements StateUpdate {}

  /** Stored by release 0.3.0, and ignored. */
  record WindowCuts() implements StateUpdate {}
}
