package dev.penstock.operator.state;

import dev.penstock.core.data.TimeRanges;
import java.util.ArrayList;
import java.util.List;

/**
 * Tracks when the windows that were held upstream at some ingest time have all arrived. A step
 * needs that if its {@link TimeOffset#isUnrelated}.
 *
 * @param releasedNanos no row is held any more that was held at this ingest time
 * @param takenNanos a later ingest time
 * @param times those of the rows that have been held since {@code takenNanos}, by the step upstream
 */
public record HoldSnapshot(long releasedNanos, long takenNanos, TimeRanges times) {
  public static final HoldSnapshot NONE = new HoldSnapshot(0, 0, TimeRanges.NONE);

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
    return new HoldSnapshot(released, taken, new TimeRanges(ranges));
  }

  /** Returns the snapshot after the inputs hold {@code heldTimes} at {@code progressNanos}. */
  public HoldSnapshot advance(TimeRanges heldTimes, long progressNanos) {
    TimeRanges remaining = times.retainAll(heldTimes);
    return remaining.isEmpty()
        ? new HoldSnapshot(Math.max(releasedNanos, takenNanos), progressNanos, heldTimes)
        : new HoldSnapshot(releasedNanos, takenNanos, remaining);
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
    StateTable table = ((PagedStateStore) store).openTable(StreamHistory.TABLE_NAME);
    table.putEntry(table.findAddress(KEY), KEY, 0, output);
  }
}
