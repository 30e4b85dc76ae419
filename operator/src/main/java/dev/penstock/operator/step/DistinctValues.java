package dev.penstock.operator.step;

import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values of one {@code countDistinct} in one window, while a batch is processed. */
final class DistinctValues {
  /** Each batch that has the window's key writes all of its values again. */
  static final int MAX_BYTES = 1 << 20;

  /** A hash set repays its construction only after this many searches. */
  private static final int MAX_SCAN_COUNT = 8;

  /** Each value with its length, in the order of their arrival. */
  private final ByteWriter encoded;

  private @Nullable Set<ByteBuffer> index;
  private int scanCount;

  DistinctValues(byte[] stored) {
    encoded = new ByteWriter(stored.length + 32);
    encoded.writeBytes(stored, 0, stored.length);
  }

  /** Returns whether the value is new. */
  boolean addValue(byte[] data, int start, int end) {
    if (index == null && scanCount++ == MAX_SCAN_COUNT) {
      index = new HashSet<>(listValues());
    }
    boolean isNew =
        index == null
            ? !containsValue(data, start, end)
            : index.add(ByteBuffer.wrap(Arrays.copyOfRange(data, start, end)));
    if (isNew) {
      AllocationBudget.chargeBytes((long) end - start);
      encoded.writeSizedBytes(data, start, end - start);
    }
    return isNew;
  }

  /** Adds the values of {@code other}, and returns how many are new. */
  int addValues(DistinctValues other) {
    int newCount = 0;
    for (ByteBuffer value : other.listValues()) {
      byte[] data = new byte[value.remaining()];
      value.get(data);
      newCount += addValue(data, 0, data.length) ? 1 : 0;
    }
    return newCount;
  }

  int getSizeBytes() {
    return encoded.getLength();
  }

  void writeValues(ByteWriter output) {
    output.writeSizedBytes(encoded.getData(), 0, encoded.getLength());
  }

  private boolean containsValue(byte[] data, int start, int end) {
    WorkMeter.chargeCost(encoded.getLength());
    for (ByteReader input = new ByteReader(encoded.getData(), 0);
        input.getPosition() < encoded.getLength(); ) {
      int length = input.readLength();
      int offset = input.skipBytes(length);
      if (Arrays.equals(encoded.getData(), offset, offset + length, data, start, end)) {
        return true;
      }
    }
    return false;
  }

  private List<ByteBuffer> listValues() {
    List<ByteBuffer> values = new ArrayList<>();
    for (ByteReader input = new ByteReader(encoded.getData(), 0);
        input.getPosition() < encoded.getLength(); ) {
      values.add(ByteBuffer.wrap(input.readSizedBytes()));
    }
    return values;
  }
}
