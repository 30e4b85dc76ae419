package dev.penstock.connectors.session;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Schema;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Computes the hashes of rows and messages, as prefixes of SHA-256. They are stored in logs, so the
 * input of the hash must not change. Not thread-safe.
 */
final class IdentityHasher {
  private final Schema schema;
  private final int[] identityIndexes;
  private final int[] otherIndexes;
  private final @Nullable ZoneId ambiguousZone;
  private final MessageDigest digest;
  private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

  /**
   * Creates a hasher.
   *
   * @param ambiguousZone the zone whose repeated hour is decoded to one of its occurrences, or null
   */
  IdentityHasher(Schema schema, List<String> identityFields, @Nullable ZoneId ambiguousZone) {
    this.schema = schema;
    this.ambiguousZone = ambiguousZone;
    identityIndexes = identityFields.stream().sorted().mapToInt(schema::indexOf).toArray();
    otherIndexes =
        schema.fields().stream()
            .map(Field::name)
            .filter(name -> !identityFields.contains(name))
            .sorted()
            .mapToInt(schema::indexOf)
            .toArray();
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the value of {@link SourceConnection.Part#identities}. */
  long[] hashRows(Batch batch) {
    long[] hashes = new long[2 * batch.rowCount()];
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!isInRepeatedHour(batch, row, identityIndexes)) {
        addValues(batch, row, identityIndexes);
        byte[] identity = digest.digest();
        digest.update(identity);
        addValues(batch, row, otherIndexes);
        hashes[2 * row] = ByteBuffer.wrap(digest.digest()).getLong();
        hashes[2 * row + 1] = ByteBuffer.wrap(identity).getLong();
        if (isInRepeatedHour(batch, row, otherIndexes)) {
          // It equals no other row, but must become the latest of its identity.
          hashes[2 * row] = ThreadLocalRandom.current().nextLong();
        }
      }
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

  /** Two readings of that hour can be equal in every field, and both be real. */
  private boolean isInRepeatedHour(Batch batch, int row, int[] fieldIndexes) {
    if (ambiguousZone == null) {
      return false;
    }
    for (int index : fieldIndexes) {
      if (schema.getField(index).type() == FieldType.TIMESTAMP
          && batch.columns().get(index) instanceof LongColumn times
          && !times.isNull(row)) {
        LocalDateTime time =
            LocalDateTime.ofInstant(Instant.EPOCH.plusNanos(times.values()[row]), ambiguousZone);
        if (ambiguousZone.getRules().getValidOffsets(time).size() > 1) {
          return true;
        }
      }
    }
    return false;
  }

  /** Nulls add nothing, so a hash stays valid when the schema gains an optional field. */
  private void addValues(Batch batch, int row, int[] fieldIndexes) {
    for (int index : fieldIndexes) {
      Column column = batch.columns().get(index);
      if (!column.isNull(row)) {
        String name = schema.getField(index).name();
        addNumber(name.length());
        digest.update(name.getBytes(StandardCharsets.UTF_8));
        switch (column) {
          case LongColumn numbers -> addNumber(numbers.values()[row]);
          case BytesColumn bytes -> {
            addNumber(bytes.getLength(row));
            digest.update(bytes.data(), bytes.offsets()[row], bytes.getLength(row));
          }
        }
      }
    }
  }

  private void addNumber(long value) {
    digest.update(number.putLong(0, value).array());
  }
}
