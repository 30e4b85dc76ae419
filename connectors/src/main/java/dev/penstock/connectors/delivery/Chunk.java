package dev.penstock.connectors.delivery;

import dev.penstock.client.protocol.Codecs;
import dev.penstock.connectors.delivery.DeliveryQueue.Piece;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Encoder;
import dev.penstock.core.format.JsonText;
import dev.penstock.core.format.OutputBuffer;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows of one request, all of one format and schema. */
public final class Chunk {
  /** Wraps one encoded row in a client library's message. */
  public interface MessageFactory<M> {
    M createMessage(Records records, int row, byte[] payload);
  }

  private static final int MIN_OVERLAP_ROW_COUNT = 2048;
  private static final int MAX_RETAINED_BYTES = 8 << 20;
  private static final ThreadLocal<OutputBuffer> BUFFERS =
      ThreadLocal.withInitial(OutputBuffer::new);

  private final List<Piece> pieces;
  private final int rowCount;
  private final boolean full;
  private Map<String, String> errorsById = Map.of();

  Chunk(List<Piece> pieces, int rowCount, boolean full) {
    this.pieces = pieces;
    this.rowCount = rowCount;
    this.full = full;
  }

  List<Piece> getPieces() {
    return pieces;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns whether a limit kept further rows out. */
  public boolean isFull() {
    return full;
  }

  /** Returns an estimate of the body's size. */
  public long getEstimatedBytes() {
    long sizeBytes = 0;
    for (Piece piece : pieces) {
      sizeBytes += piece.getRowCount() * piece.tracker().rowBytes;
    }
    return sizeBytes;
  }

  public String getFormat() {
    return pieces.getFirst().tracker().delivery.format();
  }

  public SinkConnection.@Nullable Headers getHeaders() {
    return pieces.getFirst().tracker().delivery.headers();
  }

  public Schema getSchema() {
    return pieces.getFirst().records().batch().schema();
  }

  private Encoder getEncoder() {
    return Codecs.getEncoder(
        getFormat(), getSchema(), pieces.getFirst().tracker().delivery.keyFields());
  }

  /** Returns whether the rows supersede earlier ones with their ids. */
  public boolean isCorrection() {
    return pieces.getFirst().tracker().delivery.isCorrection();
  }

  public boolean isolatesRejected() {
    return pieces.getFirst().tracker().delivery.isolateRejected();
  }

  /** Names the rows for an error message. */
  public String describeRecords() {
    String firstId = pieces.getFirst().records().getId(pieces.getFirst().from());
    return rowCount == 1
        ? "record " + firstId
        : "%d records starting with %s".formatted(rowCount, firstId);
  }

  /** Returns the body in this thread's buffer, which the next call overwrites. */
  public ByteBuffer encodeBody() {
    OutputBuffer output = BUFFERS.get();
    output.reset();
    getEncoder().encodeBody(selectRecords(), output);
    if (output.size() > MAX_RETAINED_BYTES) {
      BUFFERS.remove();
    }
    return ByteBuffer.wrap(output.getArray(), 0, output.size());
  }

  /** Appends the body to {@code target}, in parts that stay in the processor's cache. */
  public void writeBody(ByteBuf target) {
    target.ensureWritable(Math.toIntExact(getEstimatedBytes()));
    OutputBuffer output = BUFFERS.get();
    output.setDrain(part -> target.writeBytes(part.getArray(), 0, part.size()));
    try {
      target.writeBytes(encodeBody());
    } finally {
      output.setDrain(null);
    }
  }

  public List<Records> selectRecords() {
    List<Records> parts = new ArrayList<>(pieces.size());
    for (Piece piece : pieces) {
      parts.add(piece.selectRecords());
    }
    return parts;
  }

  /**
   * Encodes each row as a message of its own. The result has a list for each run of rows, in order.
   * The runs of a large chunk are encoded on {@code helper}, so that the caller sends meanwhile.
   */
  public <M> List<CompletableFuture<List<M>>> encodeMessages(
      Executor helper, MessageFactory<M> factory) {
    Encoder encoder = getEncoder();
    Executor executor = rowCount < MIN_OVERLAP_ROW_COUNT ? Runnable::run : helper;
    return pieces.stream()
        .map(piece ->
            CompletableFuture.supplyAsync(() -> encodePiece(piece, encoder, factory), executor))
        .toList();
  }

  private static <M> List<M> encodePiece(Piece piece, Encoder encoder, MessageFactory<M> factory) {
    OutputBuffer output = new OutputBuffer();
    List<M> messages = new ArrayList<>(piece.getRowCount());
    for (int row = piece.from(); row < piece.to(); row++) {
      output.reset();
      encoder.encodeMessage(piece.records(), row, output);
      messages.add(factory.createMessage(piece.records(), row, output.toByteArray()));
    }
    return messages;
  }

  /** Returns the ingestor's key of a row: a string's UTF-8 bytes, or a number's decimal digits. */
  public static byte[] encodeKey(Records records, int row) {
    return switch (records.keys()) {
      case BytesColumn keys ->
          Arrays.copyOfRange(keys.data(), keys.offsets()[row], keys.offsets()[row + 1]);
      case LongColumn keys -> Long.toString(keys.values()[row]).getBytes(StandardCharsets.UTF_8);
    };
  }

  /** Returns whether rows may fail without a retry, as in a replay, which counts failures. */
  public boolean acceptsFailures() {
    return isolatesRejected() || isReplay();
  }

  /** Returns whether the permits under which the rows were taken are still granted. */
  public boolean isPermitted() {
    return pieces.stream().allMatch(piece -> piece.tracker().delivery.permit().isGranted());
  }

  public boolean isReplay() {
    return pieces.getFirst().tracker().delivery.hasPendingOriginals() != null;
  }

  /** Returns the {@code replayEndNumber} of each partition that has rows. */
  public Map<Long, Long> mapReplayEndNumbers() {
    return pieces.stream()
        .map(piece -> piece.tracker().delivery)
        .collect(
            Collectors.toMap(
                delivery -> delivery.records().origin().partitionId(),
                delivery -> delivery.replayEndNumber(),
                Math::min));
  }

  /** Returns whether a replayed row may still be delivered under an earlier revision's logic. */
  public boolean hasPendingOriginals() {
    return pieces.stream()
        .map(piece -> piece.tracker().delivery.hasPendingOriginals())
        .anyMatch(check -> check != null && check.getAsBoolean());
  }

  /** Makes {@link #acknowledge} report these rows as failed, whatever {@code onReject} is. */
  public void setErrors(Map<String, String> newErrorsById) {
    errorsById = newErrorsById;
  }

  public void acknowledge() {
    if (errorsById.isEmpty()) {
      pieces.forEach(piece -> piece.tracker().completeRows(piece.getRowCount(), null));
    } else {
      completeRows(errorsById::get);
    }
  }

  /** Reports every row as a dead letter. */
  public void reject(String error) {
    completeRows(_ -> error);
  }

  /** Returns the dead letter of a rejected row. */
  public static RecordFailure createFailure(Records records, int row, String error) {
    return new RecordFailure(
        records.getId(row),
        records.getRevision(row),
        error,
        JsonText.formatRow(records.batch(), row),
        Keys.encodeKey(records.keys(), row),
        records.getIngestTimeNanos(row));
  }

  private void completeRows(Function<String, @Nullable String> errorGetter) {
    for (Piece piece : pieces) {
      Records records = piece.records();
      for (int row = piece.from(); row < piece.to(); row++) {
        String error = errorGetter.apply(records.getId(row));
        piece.tracker().completeRows(1, error == null ? null : createFailure(records, row, error));
      }
    }
  }
}
