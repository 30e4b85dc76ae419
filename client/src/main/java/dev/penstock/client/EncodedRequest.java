package dev.penstock.client;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Share;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.OutputBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The records of one partition, as they are sent.
 *
 * @param partitionCount the count by which the keys have {@code partitionIndex}; 0 if it is unknown
 * @param sourceRows the index of each record in the batch that was split; empty if none was
 */
record EncodedRequest(
    int partitionIndex,
    int partitionCount,
    int[] sourceRows,
    String format,
    byte[] payload,
    CompletableFuture<Receipts> outcome) {
  /** Splits {@code batch} by partition, and then by the size limit of a payload. */
  static List<EncodedRequest> encodeBatch(Batch batch, Frame.Layout layout, String format) {
    if (batch.schema().indexOf(layout.keyField()) < 0) {
      throw new PenstockException(
          PenstockException.Code.INVALID_RECORDS,
          "The batch lacks the key: keyField=" + layout.keyField());
    }
    int partitionCount = layout.primaries().size();
    List<EncodedRequest> requests = new ArrayList<>();
    for (Share share : Share.splitBatch(batch, layout.keyField(), partitionCount)) {
      encodeShare(share, partitionCount, format, requests);
    }
    return requests;
  }

  /** Returns requests for the partitions of {@code layout}, which complete this one's outcome. */
  List<EncodedRequest> splitAgain(Frame.Layout layout) {
    int count = layout.primaries().size();
    Batch batch;
    try {
      batch =
          Codecs.getDecoder(format, layout.schema(), DecodeOptions.DEFAULT)
              .decodeWithinLimits(payload, 0, payload.length);
    } catch (FormatException _) {
      // The server's schema may be newer. It also refuses a key of another partition.
      return List.of(withPartition(partitionIndex % count, count));
    }
    List<Share> shares = Share.splitBatch(batch, layout.keyField(), count);
    if (shares.size() <= 1) {
      return List.of(
          withPartition(shares.isEmpty() ? 0 : shares.getFirst().partitionIndex(), count));
    }
    List<EncodedRequest> parts = encodeBatch(batch, layout, "binary");
    var _ =
        BatchReceipts.combineOutcomes(parts)
            .whenComplete((receipts, failure) -> {
              if (failure == null) {
                outcome.complete(receipts);
              } else {
                outcome.completeExceptionally(
                    Objects.requireNonNullElse(failure.getCause(), failure));
              }
            });
    return parts;
  }

  private EncodedRequest withPartition(int index, int count) {
    return new EncodedRequest(index, count, sourceRows, format, payload, outcome);
  }

  private static void encodeShare(
      Share share, int partitionCount, String format, List<EncodedRequest> requests) {
    int rowCount = share.batch().rowCount();
    long sizeBytes = share.batch().getSizeBytes();
    if (rowCount == 1 || sizeBytes <= Frame.MAX_PAYLOAD_BYTES) {
      OutputBuffer output =
          new OutputBuffer((int) Math.min(sizeBytes, Frame.MAX_PAYLOAD_BYTES) + 256);
      Codecs.getEncoder(format, share.batch().schema()).encodeBatch(share.batch(), output);
      if (rowCount == 1 || output.size() <= Frame.MAX_PAYLOAD_BYTES) {
        requests.add(
            new EncodedRequest(
                share.partitionIndex(),
                partitionCount,
                share.sourceRows(),
                format,
                output.toByteArray(),
                new CompletableFuture<>()));
        return;
      }
    }
    encodeShare(share.slice(0, rowCount / 2), partitionCount, format, requests);
    encodeShare(share.slice(rowCount / 2, rowCount), partitionCount, format, requests);
  }
}
