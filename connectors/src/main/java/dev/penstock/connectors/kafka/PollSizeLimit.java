package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.SourceMemory;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;

/**
 * The value deserializer, which bounds the decompressed bytes of a poll. The consumer's own limits
 * count compressed bytes. When a deserializer throws, the consumer returns the messages that it
 * has, and starts its next poll with the refused one. Used by one poll at a time.
 */
final class PollSizeLimit implements Deserializer<byte[]> {
  private static final int MAX_POLL_BYTES = 8 << 20;

  private long sizeBytes;
  private int unchargedKeyBytes;
  private int limitBytes = MAX_POLL_BYTES;

  void startPoll() {
    sizeBytes = 0;
    unchargedKeyBytes = 0;
    limitBytes = SourceMemory.scaleLimit(MAX_POLL_BYTES);
  }

  @Override
  public byte[] deserialize(String topic, byte[] value) {
    return value;
  }

  @Override
  public byte[] deserialize(String topic, Headers headers, ByteBuffer value) {
    requireCapacity();
    sizeBytes += value.remaining();
    for (Header header : headers) {
      sizeBytes += header.value() == null ? 0 : header.value().length;
    }
    return Utils.toArray(value);
  }

  /** A key counts from the next one on, so that it does not keep its own value out of the poll. */
  void chargeKey(int keyBytes) {
    sizeBytes += unchargedKeyBytes;
    unchargedKeyBytes = keyBytes;
    requireCapacity();
  }

  private void requireCapacity() {
    if (sizeBytes >= limitBytes) {
      throw new SerializationException("The poll is full: sizeBytes=" + sizeBytes);
    }
  }
}
