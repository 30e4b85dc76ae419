package dev.penstock.log.storage;

import java.util.Arrays;

/** The index of one log's consecutive entries in one segment, at eight bytes per entry. */
final class SegmentRun extends EntrySource {
  final Segment segment;

  /** Pairs of position and size. A written element never changes, so workers may read it. */
  private int[] locations = new int[8];

  private int count;
  private long byteCount;

  SegmentRun(Segment segment, long logId, long generation, long firstOffset) {
    super(logId, generation, firstOffset);
    this.segment = segment;
  }

  boolean isContinuedBy(Segment entrySegment, DiskRecord entry) {
    return segment == entrySegment
        && generation == entry.generation()
        && getEndOffset() == entry.offset();
  }

  void addEntry(int position, int size) {
    if (2 * count == locations.length) {
      locations = Arrays.copyOf(locations, 2 * locations.length);
    }
    locations[2 * count] = position;
    locations[2 * count + 1] = size;
    count++;
    byteCount += size;
  }

  @Override
  long getByteCount() {
    return byteCount;
  }

  @Override
  long getEndOffset() {
    return firstOffset + count;
  }

  @Override
  Reader createReader() {
    int[] snapshot = locations;
    return (offset, endOffset, maxBytes) ->
        readRecords(
            segment.file.getHandle(),
            segment.seed,
            new PairLocations(snapshot, (int) (offset - firstOffset)),
            offset,
            (int) (endOffset - offset),
            maxBytes);
  }

  private record PairLocations(int[] pairs, int firstIndex) implements Locations {
    @Override
    public int getPosition(int index) {
      return pairs[2 * (firstIndex + index)];
    }

    @Override
    public int getSize(int index) {
      return pairs[2 * (firstIndex + index) + 1];
    }
  }
}
