package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.PacketHeader;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.format.MessageKeys;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * Decompresses a batch with bounded memory. Of a large message, it keeps only the first {@link
 * SourceWriter#MAX_MESSAGE_BYTES} of the value, and a header that counts the rest.
 */
final class TruncatingRecordIterator implements CloseableIterator<Record> {
  private static final int MAX_WHOLE_RECORD_BYTES = 1 << 20;
  private static final String OMITTED_BYTES_HEADER = "penstock.omittedBytes";

  private final DefaultRecordBatch batch;
  private final InputStream input;
  private final IntConsumer reserver;
  private int remainingCount;

  TruncatingRecordIterator(DefaultRecordBatch batch, BufferSupplier buffers, IntConsumer reserver) {
    this.reserver = reserver;
    this.batch = batch;
    input = batch.recordInputStream(buffers);
    remainingCount = batch.countOrNull();
  }

  /** Returns a header with the number of bytes that were omitted from {@code message}. */
  static PacketHeader readHeader(ConsumerRecord<?, ?> message) {
    Header header =
        message.serializedValueSize() == SourceWriter.MAX_MESSAGE_BYTES
            ? message.headers().lastHeader(OMITTED_BYTES_HEADER)
            : null;
    return header == null || header.value() == null || header.value().length != Integer.BYTES
        ? PacketHeader.NONE
        : new PacketHeader(0, false, ByteBuffer.wrap(header.value()).getInt());
  }

  @Override
  public boolean hasNext() {
    return remainingCount > 0;
  }

  @Override
  public Record next() {
    remainingCount--;
    try {
      int bodyBytes = ByteUtils.readVarint(input);
      reserver.accept(Math.min(bodyBytes, SourceWriter.MAX_MESSAGE_BYTES));
      ByteBuffer record =
          bodyBytes <= MAX_WHOLE_RECORD_BYTES ? copyRecord(bodyBytes) : truncateRecord(bodyBytes);
      return DefaultRecord.readFrom(
          record, batch.baseOffset(), batch.baseTimestamp(), batch.baseSequence(), null);
    } catch (IOException e) {
      throw new InvalidRecordException(
          "Cannot decompress a batch: baseOffset=" + batch.baseOffset(), e);
    }
  }

  @Override
  public void close() {
    Utils.closeQuietly(input, "record stream");
  }

  private ByteBuffer copyRecord(int bodyBytes) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(ByteUtils.sizeOfVarint(bodyBytes) + bodyBytes);
    ByteUtils.writeVarint(bodyBytes, record);
    Utils.readFully(input, record);
    return record.flip();
  }

  private ByteBuffer truncateRecord(int bodyBytes) throws IOException {
    input.skipNBytes(1); // The attributes.
    long timestampDelta = ByteUtils.readVarlong(input);
    int offsetDelta = ByteUtils.readVarint(input);
    int keyLength = ByteUtils.readVarint(input);
    int keyBytes = Math.max(0, keyLength);
    byte[] keptKey = input.readNBytes(Math.min(keyBytes, MessageKeys.MAX_KEY_BYTES + 1));
    input.skipNBytes(keyBytes - keptKey.length);
    ByteBuffer key = keyLength < 0 ? null : ByteBuffer.wrap(keptKey);
    int valueBytes = Math.max(0, ByteUtils.readVarint(input));
    int keptBytes = Math.min(valueBytes, SourceWriter.MAX_MESSAGE_BYTES);
    ByteBuffer value = ByteBuffer.allocate(keptBytes);
    int readBytes = Utils.readFully(input, value);
    long prefixBytes =
        1L
            + ByteUtils.sizeOfVarlong(timestampDelta)
            + ByteUtils.sizeOfVarint(offsetDelta)
            + ByteUtils.sizeOfVarint(keyBytes)
            + keyBytes
            + ByteUtils.sizeOfVarint(valueBytes);
    input.skipNBytes(bodyBytes - prefixBytes - readBytes);

    byte[] omitted = ByteBuffer.allocate(Integer.BYTES).putInt(valueBytes - keptBytes).array();
    Header[] headers = {new RecordHeader(OMITTED_BYTES_HEADER, omitted)};
    var record =
        new ByteArrayOutputStream(
            DefaultRecord.sizeInBytes(
                offsetDelta, timestampDelta, keptKey.length, keptBytes, headers));
    DefaultRecord.writeTo(
        new DataOutputStream(record), offsetDelta, timestampDelta, key, value.flip(), headers);
    return ByteBuffer.wrap(record.toByteArray());
  }
}
