package dev.penstock.server.metrics;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Rows of {@link Metric} values. Encoded, each is a 64-bit key and its floats, in key order. */
final class MetricTable {
  static final int VALUE_BYTES = Metric.COUNT * Float.BYTES;
  static final int ROW_BYTES = Long.BYTES + VALUE_BYTES;

  private final Map<Long, float[]> rows = new TreeMap<>();

  void addRow(long key, float[] values) {
    Metric.mergeRow(rows.computeIfAbsent(key, _ -> new float[Metric.COUNT]), values);
  }

  /** Returns zeros for a key without a row. */
  float[] getRow(long key) {
    return rows.getOrDefault(key, new float[Metric.COUNT]);
  }

  byte[] encodeRows() {
    ByteBuffer buffer = ByteBuffer.allocate(rows.size() * ROW_BYTES);
    rows.forEach((key, values) -> writeValues(buffer.putLong(key), values));
    return buffer.array();
  }

  static void decodeRows(byte[] encoded, BiConsumer<Long, float[]> output) {
    ByteBuffer buffer = ByteBuffer.wrap(encoded);
    while (buffer.hasRemaining()) {
      output.accept(buffer.getLong(), readValues(buffer));
    }
  }

  static ByteBuffer writeValues(ByteBuffer buffer, float[] values) {
    for (float value : values) {
      buffer.putFloat(value);
    }
    return buffer;
  }

  static float[] readValues(ByteBuffer buffer) {
    float[] values = new float[Metric.COUNT];
    for (int i = 0; i < values.length; i++) {
      values[i] = buffer.getFloat();
    }
    return values;
  }
}
