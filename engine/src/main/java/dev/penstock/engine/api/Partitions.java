package dev.penstock.engine.api;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.PartitionLayout;
import dev.penstock.slice.Barrier;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The ingestor partitions whose primary is this server. Used only on the event loop. */
public interface Partitions {
  /** The number of a producer's latest requests per partition whose receipts are kept. */
  int RECEIPT_WINDOW = 32;

  /** Precedes the producer id that an HTTP source has chosen. */
  String HTTP_PRODUCER_PREFIX = "h:";

  /** Precedes the producer id that a server gives to HTTP requests without one. */
  String POOLED_PRODUCER_PREFIX = "p:";

  /**
   * Precedes the producer id of a request that reports an invalid body instead of appending it. Its
   * batch is empty, and has the schema under which the body is invalid. The answer is that of an
   * earlier attempt, or else {@link Reason#REJECTED}, which every later attempt gets as well.
   */
  String REJECTION_PREFIX = "r:";

  /** Precedes the producer id of a native producer. */
  String NATIVE_PRODUCER_PREFIX = "n:";

  /** Starts the result of {@link #getFormerProducerId}. */
  String FORMER_PARTITION_PREFIX = "f:";

  /**
   * Returns the producer id under which the receipts of a native producer outlast a closed
   * partition. {@link #selectVerdictIndex} selects the partition that has them.
   */
  static String getFormerProducerId(long partitionId, String producerId) {
    return FORMER_PARTITION_PREFIX + partitionId + ":" + producerId;
  }

  /**
   * Returns the producer id of the requests that an HTTP producer has skipped with {@code
   * endSequence}. No header contains a line break, so no source has that id.
   */
  static String getSkippedProducerId(String producerId, long endSequence) {
    return getOriginalProducerId(producerId) + "\n" + endSequence;
  }

  /**
   * Returns the {@code producerId} of {@link #getSkippedProducerId}, and any other id unchanged.
   */
  static String getOriginalProducerId(String producerId) {
    return producerId.replaceFirst("\n\\d+$", "");
  }

  /** Returns the index of the partition that gives the verdicts of an HTTP producer. */
  static int selectVerdictIndex(String producerId, int partitionCount) {
    return Math.floorMod(producerId.hashCode(), partitionCount);
  }

  /**
   * Appends a request's records once. The callback runs once on the event loop, possibly before
   * this method returns. A request for a partition that is about to serve here waits for up to a
   * second.
   */
  void append(AppendRequest request, Consumer<AppendResult> callback);

  /** Runs {@code task} after the wait of {@link #append}, in order with other requests. */
  void runAfterRecovery(long partitionId, Runnable task);

  /** Returns whether this server is the partition's primary, even if it does not serve yet. */
  boolean isAssignedPrimary(long partitionId);

  /** Returns the current logic of a partition that serves here, or null. */
  Barrier.@Nullable IngestorLogic getLogic(long partitionId);

  /**
   * Records for one partition.
   *
   * @param producerId with {@code sequence}, identifies the request for deduplication
   * @param sequence not negative; increases with each request of the producer to this partition
   * @param previousSequence a request that must have been appended before this one, or -1
   * @param contentHash a hash of the request as the source sent it
   * @param batch the records, possibly none; null only asks whether the request was appended
   * @param verdictRevision the revision under which another partition has accepted the request of
   *     which this is a share, or 0. A partition that has an older schema waits for that revision
   * @param otherShares the rows of other partitions, under the schema of {@code batch}. They are
   *     stored with it, and the request is answered once those partitions have them
   * @param verdictOffset orders the shares of one producer, also if its sequence restarts; or 0
   * @param options the ingestor's options under which {@code batch} was decoded
   * @param encodedRows null, or {@code batch} as {@link BatchCodec} writes it
   */
  record AppendRequest(
      long partitionId,
      String producerId,
      long sequence,
      long previousSequence,
      long contentHash,
      @Nullable Batch batch,
      long verdictRevision,
      List<EncodedShare> otherShares,
      long verdictOffset,
      Map<String, String> options,
      byte @Nullable [] encodedRows) {
    /** The largest batch that the event loop should encode or decode. */
    public static final int MAX_INLINE_BYTES = 1 << 20;

    /** Creates a request without {@code options}. */
    public AppendRequest(
        long partitionId,
        String producerId,
        long sequence,
        long previousSequence,
        long contentHash,
        @Nullable Batch batch,
        long verdictRevision,
        List<EncodedShare> otherShares,
        long verdictOffset) {
      this(
          partitionId,
          producerId,
          sequence,
          previousSequence,
          contentHash,
          batch,
          verdictRevision,
          otherShares,
          verdictOffset,
          Map.of(),
          null);
    }

    /** Creates a request without a {@code verdictOffset}. */
    public AppendRequest(
        long partitionId,
        String producerId,
        long sequence,
        long previousSequence,
        long contentHash,
        @Nullable Batch batch,
        long verdictRevision,
        List<EncodedShare> otherShares) {
      this(
          partitionId,
          producerId,
          sequence,
          previousSequence,
          contentHash,
          batch,
          verdictRevision,
          otherShares,
          0);
    }

    /** Creates a request whose records all belong to one partition. */
    public AppendRequest(
        long partitionId,
        String producerId,
        long sequence,
        long previousSequence,
        long contentHash,
        @Nullable Batch batch) {
      this(partitionId, producerId, sequence, previousSequence, contentHash, batch, 0, List.of());
    }

    /** Returns whether another partition has accepted the request already. */
    public boolean isDecided() {
      return verdictRevision > 0;
    }

    public AppendRequest withOptions(Map<String, String> newOptions) {
      return options.equals(newOptions)
          ? this
          : new AppendRequest(
              partitionId,
              producerId,
              sequence,
              previousSequence,
              contentHash,
              batch,
              verdictRevision,
              otherShares,
              verdictOffset,
              newOptions,
              encodedRows);
    }

    /** Adds {@code encodedRows} if the batch is too large to be encoded on the event loop. */
    public AppendRequest encodeIfLarge() {
      return batch != null && batch.getSizeBytes() > MAX_INLINE_BYTES
          ? withEncodedRows(BatchCodec.encode(batch))
          : this;
    }

    public AppendRequest withEncodedRows(byte @Nullable [] rows) {
      return new AppendRequest(
          partitionId,
          producerId,
          sequence,
          previousSequence,
          contentHash,
          batch,
          verdictRevision,
          otherShares,
          verdictOffset,
          options,
          rows);
    }

    public boolean hasOtherShares() {
      return !otherShares.isEmpty();
    }
  }

  /** The outcome of an append. */
  sealed interface AppendResult {
    /**
     * The records are durable, now or from an earlier attempt. Row i has the id {@code
     * Origin.getIdPrefix(partitionId) + (firstRecordNumber + i)}.
     *
     * @param partitionId the request's, or that of a replaced ingestor which accepted it
     * @param schema the partition's schema at that time. If a decided batch has another one, its
     *     rows are numbered in the order of {@link SchemaFit#sourceRows}
     * @param options those of the accepted attempt
     */
    record Accepted(
        long partitionId,
        long firstRecordNumber,
        int rowCount,
        long revision,
        Schema schema,
        Map<String, String> options)
        implements AppendResult {
      public Accepted(
          long partitionId, long firstRecordNumber, int rowCount, long revision, Schema schema) {
        this(partitionId, firstRecordNumber, rowCount, revision, schema, Map.of());
      }
    }

    /**
     * A request with other shares is durable in all partitions. A later retry gets only {@code
     * verdict}, and looks up the other receipts in their partitions.
     *
     * @param formerLayout set if a replaced ingestor with this other layout accepted the request.
     *     Every retry then gets all receipts
     */
    record AcceptedShares(
        Accepted verdict, List<Accepted> others, @Nullable PartitionLayout formerLayout)
        implements AppendResult {
      public AcceptedShares(Accepted verdict, List<Accepted> others) {
        this(verdict, others, null);
      }
    }

    /** The request is not acknowledged. {@code lastSequence} is the producer's latest, or -1. */
    record Refused(Reason reason, String detail, long lastSequence) implements AppendResult {}
  }

  /** Why a request was refused. */
  enum Reason {
    /** This server is not the primary. Retry. */
    NOT_PRIMARY,
    /** A backlog, disk or memory limit is reached. Retry. */
    BACKPRESSURE,
    /** The request {@code previousSequence} has not been appended. Resend from there. */
    MISSING_PREDECESSOR,
    /** The schema or the options have changed. Decode the batch again under the current ones. */
    SCHEMA_MISMATCH,
    /** The sequence was used for other content. */
    CONTENT_CONFLICT,
    /** The sequence is below the producer's latest, and has no receipt. */
    SEQUENCE_TOO_OLD,
    /** The request had no batch and has not been appended. */
    NOT_FOUND,
    INGESTOR_DELETED,
    /** The primary changed or became unreachable: the outcome is unknown. Retry. */
    INTERRUPTED,
    /** A replaced ingestor accepted the request, and its record ids are unknown. */
    RECEIPTS_LOST,
    /** The request was found invalid, so no attempt of it is ever appended. */
    REJECTED,
    /**
     * After a restore, the request {@code lastSequence} has overtaken this one. Send it under
     * {@link #getSkippedProducerId}.
     */
    SEQUENCE_SKIPPED,
    /** After a restore, the partition no longer knows whether the sequence was skipped or used. */
    SEQUENCE_UNKNOWN
  }
}
