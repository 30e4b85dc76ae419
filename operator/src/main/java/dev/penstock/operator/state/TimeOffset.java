package dev.penstock.operator.state;

import com.google.common.math.LongMath;
import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.TimeRanges;
import java.util.function.LongUnaryOperator;

/**
 * How the event time that a step reads relates to the windows or sorted records of a step upstream.
 * It can be any field, or be computed, so only the rows show that.
 *
 * @param offsetNanos the latest such row's time, minus its {@link Provenance#getEndNanos}
 * @param hasWindowRows whether a row has been a window
 * @param hasTimeBeforeEnd whether the time of such a row has preceded its {@code windowEnd}
 */
public record TimeOffset(long offsetNanos, boolean hasWindowRows, boolean hasTimeBeforeEnd) {
  public static final TimeOffset UNKNOWN = new TimeOffset(0, false, false);

  static TimeOffset readOffset(ByteReader input) {
    return new TimeOffset(input.readLong(), input.readByte() != 0, input.readByte() != 0);
  }

  void writeOffset(ByteWriter output) {
    output.writeLong(offsetNanos);
    output.writeByte(hasWindowRows ? 1 : 0);
    output.writeByte(hasTimeBeforeEnd ? 1 : 0);
  }

  /** Returns the offset after {@code row}, which has the event time {@code timeNanos}. */
  public TimeOffset addRow(Provenance provenance, int row, long timeNanos) {
    Provenance.Kind kind = provenance.getKind(row);
    if (kind == Provenance.Kind.RECORD) {
      return this;
    }
    long nanos = LongMath.saturatedSubtract(timeNanos, provenance.getEndNanos(row));
    boolean isWindow = kind == Provenance.Kind.WINDOW;
    return new TimeOffset(
        nanos, hasWindowRows || isWindow, hasTimeBeforeEnd || (isWindow && nanos < 0));
  }

  /** Returns the event times that the step can read from the rows of {@code held}. */
  public TimeRanges getEventTimes(HeldTimes held) {
    if (held.isEmpty()) {
      return TimeRanges.NONE;
    }
    LongUnaryOperator addOffset = nanos -> LongMath.saturatedAdd(nanos, offsetNanos);
    TimeRanges ends = held.ends().mapBounds(addOffset, addOffset);
    return hasWindowRows && !hasTimeBeforeEnd ? ends : ends.addAll(held.spans());
  }
}
