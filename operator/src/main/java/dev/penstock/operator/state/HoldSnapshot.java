package dev.penstock.operator.state;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.TimeRanges;
import java.util.ArrayList;
import java.util.List;

/**
 * Tracks when the rows that were held upstream at some ingest time have all arrived. A step needs
 * that if their held times do not determine its event time. A <i>round</i> ends when the rows that
 * were held at its start have left their steps, so a row needs one round for each step.
 *
 * @param releasedNanos no row is held any more that was held at this ingest time
 * @param earlierStarts the starts of the finished rounds after {@code releasedNanos}, ascending
 * @param takenNanos the start of the current round
 * @param times those of the windows that have been held since {@code takenNanos}
 */
public record HoldSnapshot(
    long releasedNanos, List<Long> earlierStarts, long takenNanos, TimeRanges times) {
  public static final HoldSnapshot NONE = new HoldSnapshot(0, List.of(), 0, TimeRanges.NONE);

  private static final byte[] KEY = {1};

  public static HoldSnapshot read(StateStore store) {
    StateTable table = ((PagedStateStore) store).findTable(StreamHistory.TABLE_NAME);
    int address = table == null ? StateTable.ABSENT : table.findAddress(KEY);
    if (table == null || address == StateTable.ABSENT) {
      return NONE;
    }
    ByteReader input = new ByteReader(table.readValue(address), 0);
    long released = input.readLong();
    long taken = input.readLong();
    List<TimeRanges.Range> ranges = new ArrayList<>();
    for (int count = input.readLength(); count > 0; count--) {
      ranges.add(new TimeRanges.Range(input.readLong(), input.readLong()));
    }
    List<Long> starts = new ArrayList<>();
    while (input.getPosition() < table.getValueLength(address)) {
      starts.add(input.readLong());
    }
    return new HoldSnapshot(released, starts, taken, new TimeRanges(ranges));
  }

  /**
   * Returns the snapshot after the inputs hold {@code held} at {@code progressNanos}.
   *
   * @param depth the greatest number of steps that can hold one row in turn
   */
  public HoldSnapshot advance(HeldTimes held, long progressNanos, int depth) {
    TimeRanges remaining = times.retainAll(held.spans());
    if (!remaining.isEmpty() || held.hasArrivalUntil(takenNanos)) {
      return new HoldSnapshot(releasedNanos, earlierStarts, takenNanos, remaining);
    }
    List<Long> starts = new ArrayList<>(earlierStarts);
    starts.add(takenNanos);
    long released = releasedNanos;
    while (starts.size() >= depth) {
      released = Math.max(released, starts.removeFirst());
    }
    return new HoldSnapshot(released, starts, progressNanos, held.spans());
  }

  public void write(StateStore store) {
    ByteWriter output = new ByteWriter(64);
    output.writeLong(releasedNanos);
    output.writeLong(takenNanos);
    output.writeVarint(times.ranges().size());
    for (TimeRanges.Range range : times.ranges()) {
      output.writeLong(range.firstNanos());
      output.writeLong(range.lastNanos());
    }
    earlierStarts.forEach(output::writeLong);
    StateTable table = ((PagedStateStore) store).openTable(StreamHistory.TABLE_NAME);
    table.putEntry(table.findAddress(KEY), KEY, 0, output);
  }
}
