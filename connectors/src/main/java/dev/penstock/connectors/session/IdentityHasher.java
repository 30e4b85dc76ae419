package dev.penstock.connectors.session;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Schema;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.UUID;

/**
 * Computes identities: the first 128 bits of a SHA-256. They are stored in logs, so the input of
 * the hash must not change. Not thread-safe.
 */
final class IdentityHasher {
  private final int[] fieldIndexes;
  private final MessageDigest digest;
  private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

  IdentityHasher(Schema schema, List<String> fieldNames) {
    fieldIndexes = fieldNames.stream().sorted().mapToInt(schema::indexOf).toArray();
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns two longs for each row. The identity fields are never null. */
  long[] hashRows(Batch batch) {
    long[] hashes = new long[2 * batch.rowCount()];
    for (int row = 0; row < batch.rowCount(); row++) {
      for (int index : fieldIndexes) {
        switch (batch.columns().get(index)) {
          case LongColumn column -> addNumber(column.values()[row]);
          case BytesColumn column -> {
            addNumber(column.getLength(row));
            digest.update(column.data(), column.offsets()[row], column.getLength(row));
          }
        }
      }
      ByteBuffer.wrap(digest.digest()).asLongBuffer().get(hashes, 2 * row, 2);
    }
    return hashes;
  }

  /** Returns the hash of a whole message. */
  UUID hashMessage(String location, byte[] payload) {
    addNumber(~location.length());
    digest.update(location.getBytes(StandardCharsets.UTF_8));
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(payload));
    return new UUID(hash.getLong(), hash.getLong());
  }

  private void addNumber(long value) {
    digest.update(number.putLong(0, value).array());
  }
}
