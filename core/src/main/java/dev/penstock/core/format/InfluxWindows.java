package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes the outputs of a window step that have one key and one timestamp, with a bounded
 * number of series. Immutable.
 */
final class InfluxWindows {
  private static final Pattern LATE_SUFFIX = Pattern.compile("/late\\d*(?=/|$)");
  private static final Pattern IDLE_SUFFIX = Pattern.compile("/i\\d+(?=/|$)");

  private final boolean followsWindow;
  private final long overlapNanos;
  private final boolean isTimeWindowBound;
  private final int boundField;
  private final int partialField;

  InfluxWindows(Schema schema, @Nullable KeyFields keyFields) {
    followsWindow = keyFields != null && keyFields.followsWindow();
    overlapNanos = keyFields == null ? 0 : keyFields.overlapNanos();
    List<Integer> boundFields =
        (keyFields == null ? List.<String>of() : keyFields.windowBoundNames())
            .stream()
                .map(schema::indexOf)
                .filter(index -> index >= 0 && schema.getField(index).type() == FieldType.TIMESTAMP)
                .toList();
    isTimeWindowBound = boundFields.contains(InfluxFormat.findTimeField(schema));
    boundField = boundFields.isEmpty() ? -1 : boundFields.getLast();
    partialField = schema.fields().indexOf(new Field("partial", FieldType.BOOL, false));
  }

  boolean followsWindow() {
    return followsWindow;
  }

  /**
   * Returns a text that differs between the sliding windows with one first record, or an empty one.
   * The late outputs of a record already differ in their suffixes.
   */
  String formatPhase(Records records, int row) {
    return overlapNanos > 0
            && !isTimeWindowBound
            && boundField >= 0
            && !hasSuffix(records, row, LATE_SUFFIX)
            && records.batch().getValue(row, boundField) instanceof Long boundNanos
        ? "/" + Duration.ofNanos(Math.floorMod(boundNanos, overlapNanos))
        : "";
  }

  /** Returns whether another output of the row's series may have the same time. */
  boolean needsTimeOffset(Records records, int row) {
    // The parts of a window have one series, and their first records can have one time.
    if (records.provenance() != null && records.provenance().isPartial(row)) {
      return true;
    }
    if (!isTimeWindowBound) {
      return overlapNanos > 0 && boundField < 0;
    }
    return partialField >= 0
        ? Boolean.TRUE.equals(records.batch().getValue(row, partialField))
        : hasSuffix(records, row, LATE_SUFFIX) || hasSuffix(records, row, IDLE_SUFFIX);
  }

  private static boolean hasSuffix(Records records, int row, Pattern suffix) {
    return suffix.matcher(records.getPathSuffix(row)).find();
  }
}
