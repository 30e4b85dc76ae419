package dev.penstock.client.protocol;

import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message of the native protocol. {@code docs/protocol.md} specifies the encoding. */
public sealed interface Frame {
  int VERSION = 1;

  /** The size limit of a frame from a peer that has not been authenticated. */
  int MAX_HANDSHAKE_BYTES = 2048;

  /** The size limit of the payload of an {@link Append}. */
  int MAX_PAYLOAD_BYTES = 8 << 20;

  /** The size limit of any frame. */
  int MAX_FRAME_BYTES = 128 << 20;

  /** The number of appends to one partition that may be unanswered. */
  int APPEND_WINDOW = 32;

  /** The first frame of a connection, from a producer or from an emitter (no producer id). */
  record Hello(int version, String token, String nodeId, String producerId) implements Frame {
    @Override
    public String toString() {
      return "Hello[version=%d, nodeId=%s]".formatted(version, nodeId);
    }
  }

  /** Ends the connection, or answers a {@link Hello} or {@link Locate} that has no layout. */
  record Failure(Status status, String detail) implements Frame {}

  /** Asks for a new {@link Layout}. */
  record Locate() implements Frame {}

  /**
   * An ingestor's logic and primaries.
   *
   * @param current false if the server could not confirm it with the control plane
   * @param primaries the {@code host:port} of partition i, whose id is {@code firstPartitionId + i}
   * @param replicas the {@code host:port} of each server that is up and holds a partition's replica
   * @param clusterId empty from a server before release 0.3.0
   * @param options the decoding options that the ingestor declares
   * @param formerPartitionIds the {@code firstPartitionId} of each earlier partition count
   * @param timeNanos the server's wall clock; 0 from a server before release 0.5.0
   * @param restoreGaps one for each restore in the cluster's ancestry, oldest first
   * @param lineage see {@link dev.penstock.client.Producer#getLineage}
   * @param binding that of the connection's token
   */
  record Layout(
      boolean current,
      int batchIntervalMicros,
      Schema schema,
      String keyField,
      long firstPartitionId,
      List<String> primaries,
      List<String> replicas,
      String clusterId,
      Map<String, String> options,
      List<Long> formerPartitionIds,
      long timeNanos,
      List<RestoreGap> restoreGaps,
      List<String> lineage,
      @Nullable FieldBinding binding)
      implements Frame {}

  /**
   * Records for one partition.
   *
   * @param previousSequence the request that must be appended before this one, or -1
   * @param attempt echoed in a refusal, so that refusals of earlier attempts can be ignored
   * @param payload backed by an array
   * @param schemaHash {@link FrameCodec#hashSchema} of the only schema under which it may be
   *     accepted, or 0 for any that it fits
   * @param layoutHash {@link FrameCodec#hashLayout} of the schema and options with which the
   *     producer has decoded the records, or 0. Under others, the request is refused with {@link
   *     Status#UNAVAILABLE}, and its next attempt may have another payload
   */
  record Append(
      long partitionId,
      long sequence,
      long previousSequence,
      int attempt,
      String format,
      ByteBuffer payload,
      long schemaHash,
      long layoutHash)
      implements Frame {
    /** With a {@code layoutHash}, marks a payload that is the error of decoding, in UTF-8. */
    public static final String ERROR_FORMAT = "error";

    public Append(
        long partitionId,
        long sequence,
        long previousSequence,
        int attempt,
        String format,
        ByteBuffer payload) {
      this(partitionId, sequence, previousSequence, attempt, format, payload, 0, 0);
    }
  }

  /** The records of an {@link Append} are durable. */
  record Accepted(
      long partitionId, long sequence, long firstRecordNumber, int rowCount, long revision)
      implements Frame {}

  /** An {@link Append} was not accepted. */
  record Refused(long partitionId, long sequence, int attempt, Status status, String detail)
      implements Frame {}

  /** An {@link Append} named another schema than the partition's. Its sequence is used. */
  record SchemaMismatch(long partitionId, long sequence, Schema schema) implements Frame {}

  /** A sink's answer to {@link Hello}. */
  record Ready() implements Frame {}

  /** Records for a sink. Deliveries on a connection are implicitly numbered from 1. */
  record Deliver(String format, Schema schema, int recordCount, ByteBuffer payload)
      implements Frame {}

  /** Acknowledges the connection's first {@code deliveryCount} deliveries. */
  record Acknowledge(long deliveryCount) implements Frame {}

  /** The cause of a refusal or failure. The ordinal is the wire value. */
  enum Status {
    UNAVAILABLE,
    NOT_PRIMARY,
    BACKPRESSURE,
    MISSING_PREDECESSOR,
    INVALID_RECORDS,
    SEQUENCE_CONFLICT,
    INGESTOR_NOT_FOUND,
    UNAUTHORIZED,
    PROTOCOL_ERROR,
    PARTITION_CLOSED
  }
}
