package dev.penstock.client;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameCodec;
import dev.penstock.client.protocol.Share;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.OutputBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Records for one partition of one layout.
 *
 * @param firstPartitionId identifies the layout
 * @param sourceRows the index of each row in what the caller sent; empty if {@code batch} is null
 * @param batch the rows of {@code payload}; null if the caller has encoded them
 * @param schemaHash see {@link Frame.Append#schemaHash}
 * @param source what the producer has decoded to get {@code batch}, if anything
 * @param decodeError null unless the layout could not decode the payload, so that {@code
 *     partitionIndex} may not be that of its keys
 */
record EncodedRequest(
    long firstPartitionId,
    int partitionIndex,
    int[] sourceRows,
    @Nullable Batch batch,
    String format,
    byte[] payload,
    long schemaHash,
    @Nullable SourcePayload source,
    @Nullable String decodeError) {
  private static final int OVERHEAD_BYTES = 256;

  /**
   * The outcome of some rows of a request. Exactly one of {@code accepted} and {@code failure} is
   * set.
   */
  record Answer(int[] sourceRows, Frame.@Nullable Accepted accepted, @Nullable Throwable failure) {}

  /** Divides {@code batch} among the partitions of {@code layout}. */
  static List<EncodedRequest> encodeBatch(
      Frame.Layout layout, Batch batch, String format, long schemaHash) {
    return encodeRows(layout, batch, new int[0], format, schemaHash, null);
  }

  /** Returns the answers of all {@code parts}, in order. */
  static CompletableFuture<List<Answer>> joinAnswers(List<CompletableFuture<List<Answer>>> parts) {
    return parts.size() == 1
        ? parts.getFirst()
        : CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> parts.stream().flatMap(part -> part.join().stream()).toList());
  }

  /** Returns one request with the rows of {@code parts}, which have equal schemas and formats. */
  static EncodedRequest mergeRequests(List<EncodedRequest> parts) {
    EncodedRequest first = parts.getFirst();
    OutputBuffer output =
        new OutputBuffer(parts.stream().mapToInt(part -> part.payload.length).sum());
    Batch batch =
        Batch.concatenate(parts.stream().map(part -> Objects.requireNonNull(part.batch)).toList());
    Codecs.getEncoder(first.format, batch.schema()).encodeBatch(batch, output);
    return new EncodedRequest(
        first.firstPartitionId,
        first.partitionIndex,
        new int[0],
        null,
        first.format,
        output.toByteArray(),
        first.schemaHash,
        null,
        null);
  }

  long getBufferedBytes() {
    long sourceBytes =
        source == null ? 0 : (long) source.data().length * sourceRows.length / source.rowCount();
    return payload.length + sourceBytes + OVERHEAD_BYTES;
  }

  /** Returns an attempt of this request while the producer knows {@code layout}. */
  Frame.Append createAppend(
      long partitionId, long sequence, long previousSequence, int attempt, Frame.Layout layout) {
    long layoutHash = source == null ? 0 : FrameCodec.hashLayout(layout.schema(), layout.options());
    SourcePayload.Content content =
        source == null || source.layoutHash() == layoutHash
            ? new SourcePayload.Content(format, payload)
            : source.encodeRows(sourceRows, layout);
    return new Frame.Append(
        partitionId,
        sequence,
        previousSequence,
        attempt,
        content.format(),
        ByteBuffer.wrap(content.payload()),
        schemaHash,
        layoutHash);
  }

  /**
   * Returns the requests that take these records to the partitions of {@code layout}.
   *
   * @throws PenstockException if it has a {@code decodeError}, because later records of its keys
   *     can have passed it
   */
  List<EncodedRequest> divideRecords(Frame.Layout layout) {
    if (batch != null) {
      return encodeRows(layout, batch, sourceRows, format, schemaHash, source);
    }
    if (decodeError != null) {
      throw new PenstockException(PenstockException.Code.INVALID_RECORDS, decodeError);
    }
    Batch decoded;
    try {
      decoded = SourcePayload.decodeRows(format, payload, layout);
    } catch (FormatException e) {
      // The partition must judge it, because its schema may be newer.
      return forwardPayload(
          layout, layout.primaries().size() == 1 ? null : String.valueOf(e.getMessage()));
    }
    if (decoded.rowCount() == 0) {
      return forwardPayload(layout, null);
    }
    long layoutHash = FrameCodec.hashLayout(layout.schema(), layout.options());
    return encodeRows(
        layout,
        decoded,
        sourceRows,
        "binary",
        0,
        new SourcePayload(format, payload, layoutHash, decoded.rowCount()));
  }

  private List<EncodedRequest> forwardPayload(Frame.Layout layout, @Nullable String error) {
    return List.of(
        new EncodedRequest(
            layout.firstPartitionId(),
            partitionIndex % layout.primaries().size(),
            sourceRows,
            null,
            format,
            payload,
            schemaHash,
            null,
            error));
  }

  private static List<EncodedRequest> encodeRows(
      Frame.Layout layout,
      Batch batch,
      int[] sourceRows,
      String format,
      long schemaHash,
      @Nullable SourcePayload source) {
    if (batch.schema().indexOf(layout.keyField()) < 0) {
      throw new PenstockException(
          PenstockException.Code.INVALID_RECORDS,
          "The batch lacks the key: keyField=" + layout.keyField());
    }
    Encoder encoder = Codecs.getEncoder(format, batch.schema());
    List<EncodedRequest> requests = new ArrayList<>();
    for (Share whole : Share.splitBatch(batch, layout.keyField(), layout.primaries().size())) {
      encodeShare(
          encoder,
          whole,
          (share, payload) -> {
            int[] rows =
                sourceRows.length == 0
                    ? share.sourceRows()
                    : Arrays.stream(share.sourceRows()).map(row -> sourceRows[row]).toArray();
            requests.add(
                new EncodedRequest(
                    layout.firstPartitionId(),
                    share.partitionIndex(),
                    rows,
                    share.batch(),
                    format,
                    payload,
                    schemaHash,
                    source,
                    null));
          });
    }
    return requests;
  }

  private static void encodeShare(
      Encoder encoder, Share share, BiConsumer<Share, byte[]> receiver) {
    int rowCount = share.batch().rowCount();
    long sizeBytes = share.batch().getSizeBytes();
    if (rowCount == 1 || sizeBytes <= Frame.MAX_PAYLOAD_BYTES) {
      OutputBuffer output =
          new OutputBuffer((int) Math.min(sizeBytes, Frame.MAX_PAYLOAD_BYTES) + 256);
      encoder.encodeBatch(share.batch(), output);
      if (rowCount == 1 || output.size() <= Frame.MAX_PAYLOAD_BYTES) {
        receiver.accept(share, output.toByteArray());
        return;
      }
    }
    encodeShare(encoder, share.slice(0, rowCount / 2), receiver);
    encodeShare(encoder, share.slice(rowCount / 2, rowCount), receiver);
  }
}
