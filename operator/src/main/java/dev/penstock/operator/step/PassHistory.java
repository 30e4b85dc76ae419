package dev.penstock.operator.step;

import dev.penstock.operator.Junction;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.List;

/**
 * The times at which a key passed a {@link DeduplicateStep} before its latest one, for as long as a
 * lagging partition can need them. Used for one batch.
 *
 * <p>Passes are at least {@code within} apart, so each has its own entry in a second table, under
 * the key and a bucket of that width. The value in the step's table has one {@link TimeRange} for
 * each width, because an edit can change {@code within}.
 */
final class PassHistory {
  private static final int COST_PER_LOOKUP = 100;

  /** The first and the last pass in buckets of {@code widthNanos}. */
  private record TimeRange(long widthNanos, long firstNanos, long lastNanos) {}

  private final StateDeclaration declaration;
  private final Junction.StateContext state;
  private final StateTable table;

  /** No input needs a pass before this time. */
  private final long cutoffNanos;

  PassHistory(StateDeclaration declaration, Junction.StateContext state, long tableCutoffNanos) {
    this.declaration = declaration;
    this.state = state;
    cutoffNanos = getCutoffNanos(tableCutoffNanos);
    table = declaration.openTable(state);
  }

  /**
   * Returns the history's cutoff for that of the step's table. It has no eviction delay, which
   * would keep many copies of each key if {@code within} is short.
   */
  static long getCutoffNanos(long tableCutoffNanos) {
    return tableCutoffNanos + PagedStateStore.EVICTION_DELAY_NANOS;
  }

  /**
   * Returns whether the key at {@code address} passed after {@code fromNanos} and before {@code
   * toNanos}.
   */
  boolean hasPassBetween(int address, long fromNanos, long toNanos) {
    long latestNanos = table.getTimeNanos(address);
    if (latestNanos < toNanos) {
      return latestNanos > fromNanos;
    }
    byte[] key = table.copyKey(address);
    StateTable history = declaration.openHistoryTable(state);
    for (TimeRange range : readRanges(address)) {
      long lastBucket = Math.min(toNanos, range.lastNanos) / range.widthNanos;
      for (long bucket = Math.max(fromNanos, range.firstNanos) / range.widthNanos;
          bucket <= lastBucket;
          bucket++) {
        WorkMeter.chargeCost((long) COST_PER_LOOKUP + key.length);
        int found = history.findAddress(createKey(key, range.widthNanos, bucket));
        if (found != StateTable.ABSENT
            && history.getTimeNanos(found) > fromNanos
            && history.getTimeNanos(found) < toNanos) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Stores the earlier of {@code nowNanos} and the time at {@code address}, and appends that
   * entry's next value to {@code value}.
   */
  void addPass(int address, long nowNanos, ByteWriter value) {
    long timeNanos = Math.min(nowNanos, table.getTimeNanos(address));
    List<TimeRange> ranges = readRanges(address);
    if (timeNanos >= cutoffNanos) {
      long widthNanos = declaration.expiryNanos();
      byte[] key = createKey(table.copyKey(address), widthNanos, timeNanos / widthNanos);
      StateTable history = declaration.openHistoryTable(state);
      history.putEntry(history.findAddress(key), key, timeNanos, new ByteWriter(0));
      TimeRange previous =
          ranges.stream()
              .filter(range -> range.widthNanos == widthNanos)
              .findAny()
              .orElse(new TimeRange(widthNanos, timeNanos, timeNanos));
      ranges.remove(previous);
      ranges.add(
          new TimeRange(
              widthNanos,
              Math.min(timeNanos, previous.firstNanos),
              Math.max(timeNanos, previous.lastNanos)));
    }
    for (TimeRange range : ranges) {
      value.writeLong(range.widthNanos);
      value.writeLong(range.firstNanos);
      value.writeLong(range.lastNanos);
    }
  }

  private List<TimeRange> readRanges(int address) {
    List<TimeRange> ranges = new ArrayList<>();
    ByteReader input = new ByteReader(table.readValue(address), 0);
    while (input.getPosition() < table.getValueLength(address)) {
      ranges.add(new TimeRange(input.readLong(), input.readLong(), input.readLong()));
    }
    ranges.removeIf(range -> range.lastNanos < cutoffNanos);
    return ranges;
  }

  private static byte[] createKey(byte[] key, long widthNanos, long bucket) {
    ByteWriter output = new ByteWriter(key.length + 3 * Long.BYTES);
    output.writeVarint(widthNanos);
    output.writeVarint(bucket);
    output.writeSizedBytes(key, 0, key.length);
    return output.toByteArray();
  }
}
