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
 * @param isUnrelated whether a row has shown that the held times do not determine the event time
 */
public record TimeOffset(
    long offsetNanos, boolean hasWindowRows, boolean hasTimeBeforeEnd, boolean isUnrelated) {
  public static final TimeOffset UNKNOWN = new TimeOffset(0, false, false, false);

  private static final int BEFORE_END_FLAG = 1;
  private static final int UNRELATED_FLAG = 2;

  static TimeOffset readOffset(ByteReader input) {
    long nanos = input.readLong();
    boolean hasWindows = input.readByte() != 0;
    int flags = input.readByte();
    return new TimeOffset(
        nanos, hasWindows, (flags & BEFORE_END_FLAG) != 0, (flags & UNRELATED_FLAG) != 0);
  }

  void writeOffset(ByteWriter output) {
    output.writeLong(offsetNanos);
    output.writeByte(hasWindowRows ? 1 : 0);
    output.writeByte((hasTimeBeforeEnd ? BEFORE_END_FLAG : 0) | (isUnrelated ? UNRELATED_FLAG : 0));
  }

  /** Returns the offset after {@code row}, which has the event time {@code timeNanos}. */
  public TimeOffset addRow(Provenance provenance, int row, long timeNanos) {
    Provenance.Kind kind = provenance.getKind(row);
    if (kind == Provenance.Kind.RECORD) {
      return this;
    }
    long nanos = LongMath.saturatedSubtract(timeNanos, provenance.getEndNanos(row));
    boolean isWindow = kind == Provenance.Kind.WINDOW;
    // A time inside a window varies. Equal offsets of some sorted records prove nothing of others.
    boolean differs = isWindow ? hasWindowRows && nanos > 0 && nanos != offsetNanos : nanos != 0;
    return new TimeOffset(
        nanos,
        hasWindowRows || isWindow,
        hasTimeBeforeEnd || (isWindow && nanos < 0),
        isUnrelated || differs);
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
