package dev.penstock.server.replay;

import com.google.common.primitives.Longs;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * All progress of a replay, which its client passes to the following step as {@code next}.
 *
 * @param deliveryRecordCount the number of records in the next delivery
 */
record ReplayCursor(List<Range> ranges, long deliveryRecordCount) {
  private static final String PREFIX = "v1_";
  private static final int VALUES_PER_RANGE = 6;

  /**
   * What remains of one partition.
   *
   * @param firstNumber the records below this number have been replayed, also in the entry at
   *     {@code offset}
   */
  record Range(long partitionId, long offset, long endOffset, long recordCount, long firstNumber) {
    Range subtractRecords(long count) {
      return new Range(
          partitionId, offset, endOffset, Math.max(0, recordCount - count), firstNumber);
    }
  }

  /** Parses a result of {@link #format}, or throws a 400. */
  static ReplayCursor parse(String text) {
    if (!text.startsWith(PREFIX)) {
      throw createProblem();
    }
    List<Range> ranges = new ArrayList<>();
    long deliveryRecordCount = 0;
    for (String part : text.substring(PREFIX.length()).split("_", -1)) {
      long[] values =
          Arrays.stream(part.split("\\.", -1)).mapToLong(ReplayCursor::parseValue).toArray();
      if (values.length != VALUES_PER_RANGE) {
        throw createProblem();
      }
      ranges.add(new Range(values[0], values[1], values[2], values[3], values[4]));
      deliveryRecordCount = values[5];
    }
    return new ReplayCursor(ranges, deliveryRecordCount);
  }

  String format() {
    return ranges.stream()
        .map(range ->
            "%s.%s.%s.%s.%s.%s"
                .formatted(
                    range.partitionId,
                    range.offset,
                    range.endOffset,
                    range.recordCount,
                    range.firstNumber,
                    deliveryRecordCount))
        .collect(Collectors.joining("_", PREFIX, ""));
  }

  private static long parseValue(String text) {
    Long value = Longs.tryParse(text);
    if (value == null || value < 0) {
      throw createProblem();
    }
    return value;
  }

  private static HttpProblem createProblem() {
    return new HttpProblem(
        400, "Invalid property 'next'; expected the value from the previous response");
  }
}
