package dev.penstock.server.metrics;

import java.nio.ByteBuffer;

/**
 * One node's merged samples in the step that starts at {@code epochSeconds}.
 *
 * @param intervalMask a bit for each sampling interval of the step that has a sample
 * @param sampleCount the samples of all shards, by which the most complete copy is chosen
 * @param row the encoded {@link Metric} values
 */
@SuppressWarnings("ArrayRecordComponent")
public record SeriesPoint(long epochSeconds, int intervalMask, int sampleCount, byte[] row) {
  static SeriesPoint of(long epochSeconds, int intervalMask, int sampleCount, float[] values) {
    ByteBuffer row = MetricTable.writeValues(ByteBuffer.allocate(MetricTable.VALUE_BYTES), values);
    return new SeriesPoint(epochSeconds, intervalMask, sampleCount, row.array());
  }

  double getValue(Metric metric) {
    return ByteBuffer.wrap(row).getFloat(metric.index * Float.BYTES);
  }

  /** Returns the mean of a summed metric over the sampled intervals. */
  double getMean(Metric metric) {
    return getValue(metric) / Integer.bitCount(intervalMask);
  }

  /** Combines two points of one step that have different samples. */
  SeriesPoint mergePoint(SeriesPoint other) {
    float[] values = MetricTable.readValues(ByteBuffer.wrap(row));
    Metric.mergeRow(values, MetricTable.readValues(ByteBuffer.wrap(other.row)));
    return of(
        epochSeconds, intervalMask | other.intervalMask, sampleCount + other.sampleCount, values);
  }
}
