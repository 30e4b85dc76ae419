package dev.penstock.ingest;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameCodec;
import dev.penstock.client.protocol.SchemaHashCache;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the appends of one native producer, one at a time, on any thread.
 *
 * <p>An invalid request is appended as an empty batch with the complement of its content hash. The
 * decision is therefore durable and final, and the requests pipelined behind it have a predecessor.
 */
final class AppendDecoder {
  /** The largest batch that an I/O thread decodes. */
  static final int MAX_INLINE_BYTES = 1 << 20;

  /**
   * The error of a request that was refused under another schema than the present one, or names
   * one.
   */
  static final String OTHER_SCHEMA = "The records did not fit the schema when they first arrived";

  private static final long DECODED_CONTENT_HASH =
      Payloads.hashContent("decoded", new byte[0], 0, 0);

  /**
   * What to append. It stands for an invalid request if there is an {@code error}.
   *
   * @param hasOppositeVerdict whether it looks for an earlier attempt with the other verdict
   */
  record Decoded(
      AppendRequest request,
      @Nullable String error,
      Frame.Status errorStatus,
      boolean hasOppositeVerdict) {
    Decoded(AppendRequest request, @Nullable String error) {
      this(request, error, Frame.Status.INVALID_RECORDS, false);
    }
  }

  private record CachedDecoder(
      String format, Schema schema, Map<String, String> options, Decoder decoder) {}

  private final String producerId;
  private final @Nullable FieldBinding binding;
  private final SchemaHashCache schemaHashes = new SchemaHashCache();
  private @Nullable CachedDecoder cachedDecoder;

  AppendDecoder(String producerId, @Nullable FieldBinding binding) {
    this.binding = binding;
    this.producerId = producerId;
  }

  /** Returns null if {@code isInline} and the batch would exceed {@link #MAX_INLINE_BYTES}. */
  @Nullable Decoded decodeAppend(Frame.Append append, IngestorRoute target, boolean isInline) {
    ByteBuffer payload = append.payload();
    long contentHash = hashContent(append);
    if (append.layoutHash() != 0
        && append.layoutHash() != FrameCodec.hashLayout(target.schema(), target.options())) {
      // An earlier attempt may have been accepted. If not, the producer decodes its records again.
      return new Decoded(
          new AppendRequest(
              append.partitionId(), producerId, append.sequence(), -1, contentHash, null),
          null);
    }
    Batch batch;
    String error = null;
    Frame.Status errorStatus = Frame.Status.INVALID_RECORDS;
    try {
      if (append.schemaHash() != 0
          && append.schemaHash() != schemaHashes.getHash(target.schema())) {
        throw new FormatException(OTHER_SCHEMA);
      }
      if (append.layoutHash() != 0 && append.format().equals(Frame.Append.ERROR_FORMAT)) {
        throw new FormatException(StandardCharsets.UTF_8.decode(payload.duplicate()).toString());
      }
      // A producer that names the schema has already converted its values.
      Decoder decoder =
          getDecoder(
              append.format(),
              target.schema(),
              append.schemaHash() == 0 && append.layoutHash() == 0 ? target.options() : Map.of());
      byte[] data = payload.array();
      batch =
          isInline
              ? decoder.tryDecode(
                  data, payload.arrayOffset(), payload.remaining(), MAX_INLINE_BYTES)
              : decoder.decodeWithinLimits(data, payload.arrayOffset(), payload.remaining());
      if (batch == null) {
        return null;
      }
      String violation = binding == null ? null : binding.findViolation(batch);
      if (violation != null) {
        errorStatus = Frame.Status.UNAUTHORIZED;
        throw new FormatException(violation);
      }
      checkPartition(batch, target, append.partitionId());
    } catch (FormatException e) {
      batch = Batch.fromRows(target.schema(), List.of());
      error = String.valueOf(e.getMessage());
    }
    return new Decoded(
        new AppendRequest(
                append.partitionId(),
                producerId,
                append.sequence(),
                append.previousSequence(),
                error == null ? contentHash : ~contentHash,
                batch)
            .withOptions(target.options()),
        error,
        errorStatus,
        false);
  }

  /** Returns the request for the receipt of an append to a former partition of {@code target}. */
  Decoded createFormerLookup(Frame.Append append, IngestorRoute target) {
    String formerId = Partitions.getFormerProducerId(append.partitionId(), producerId);
    long partitionId =
        target.firstPartitionId()
            + Partitions.selectVerdictIndex(formerId, target.primaries().size());
    return new Decoded(
        new AppendRequest(partitionId, formerId, append.sequence(), -1, hashContent(append), null),
        null);
  }

  /** The attempts of a request that its producer has decoded can have different payloads. */
  private static long hashContent(Frame.Append append) {
    if (append.layoutHash() != 0) {
      return DECODED_CONTENT_HASH;
    }
    ByteBuffer payload = append.payload();
    return Payloads.hashContent(
        append.format(), payload.array(), payload.arrayOffset(), payload.remaining());
  }

  private Decoder getDecoder(String format, Schema schema, Map<String, String> options) {
    if (cachedDecoder == null
        || !cachedDecoder.format.equals(format)
        || !cachedDecoder.schema.equals(schema)
        || !cachedDecoder.options.equals(options)) {
      cachedDecoder =
          new CachedDecoder(
              format, schema, options, Codecs.getAppendDecoder(format, schema, options));
    }
    return cachedDecoder.decoder;
  }

  private static void checkPartition(Batch batch, IngestorRoute target, long partitionId) {
    int partitionCount = target.primaries().size();
    long expectedIndex = partitionId - target.firstPartitionId();
    Column keys = batch.columns().get(batch.schema().indexOf(target.keyField()));
    for (int row = 0; partitionCount > 1 && row < batch.rowCount(); row++) {
      int index = Keys.selectPartition(keys, row, partitionCount);
      if (index != expectedIndex) {
        throw new FormatException(
            "record %d: its key belongs to partition %d, not %d"
                .formatted(row + 1, index, expectedIndex));
      }
    }
  }
}
