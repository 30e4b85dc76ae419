package dev.penstock.operator.step;

import com.google.common.math.LongMath;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a {@code resample} keeps of one key, in the order of their times: the first and
 * the last of each interval, which has the {@link InnerReads}. The newest are in the key's entry,
 * and the others in pages of a {@link KeyArchive}.
 */
final class KeyReads {
  /**
   * A read changes the intervals from that of the previous read on. That one also depends on its
   * first read and the one before. The same holds for later reads.
   */
  private static final int NEIGHBOR_COUNT = 3;

  private static final int INTERVALS_PER_PAGE = 8;
  private static final int FORMAT_VERSION = 1;

  /** The same, followed by {@link #undeliveredChanges}. */
  private static final int UNDELIVERED_FORMAT_VERSION = 2;

  // A read at the start of the next interval, whose intervals were emitted once, has no flag.
  private static final int TIME_FLAG = 1;
  private static final int VERSION_FLAG = 2;
  private static final int INNER_FLAG = 4;

  final KeyArchive archive;

  /** By interval index, the sum of {@code change} since the last version that no step failed. */
  final NavigableMap<Long, Long> undeliveredChanges = new TreeMap<>();

  /** A read before this time may need neighbors that have been removed. */
  long finalUntilNanos = Long.MIN_VALUE;

  /**
   * The reads after those of the archive. Unless that is empty, at least {@link #NEIGHBOR_COUNT}.
   */
  private final List<CounterRead> recentReads = new ArrayList<>(2 * INTERVALS_PER_PAGE);

  private final long intervalNanos;

  KeyReads(long intervalNanos, KeyArchive archive) {
    this.intervalNanos = intervalNanos;
    this.archive = archive;
  }

  static KeyReads readEntry(ByteReader input, long intervalNanos) {
    int version = readVersion(input);
    KeyReads entry = new KeyReads(intervalNanos, KeyArchive.readArchive(input));
    entry.finalUntilNanos = input.readLong();
    entry.decodeReads(input, entry.recentReads);
    long index = 0;
    for (int count = version == FORMAT_VERSION ? 0 : input.readLength(); count > 0; count--) {
      index += input.readVarint();
      entry.undeliveredChanges.put(index, input.readVarint());
    }
    return entry;
  }

  void writeEntry(ByteWriter output) {
    output.writeByte(undeliveredChanges.isEmpty() ? FORMAT_VERSION : UNDELIVERED_FORMAT_VERSION);
    archive.writeArchive(output);
    output.writeLong(finalUntilNanos);
    encodeReads(recentReads, output);
    if (!undeliveredChanges.isEmpty()) {
      output.writeVarint(undeliveredChanges.size());
      long previousIndex = 0;
      for (Map.Entry<Long, Long> change : undeliveredChanges.entrySet()) {
        output.writeVarint(change.getKey() - previousIndex);
        output.writeVarint(change.getValue());
        previousIndex = change.getKey();
      }
    }
  }

  /** Returns whether the values of {@code table} are entries, and not pages. */
  static boolean isEntryTable(StateTable table) {
    return table.getName().startsWith("/resample/", table.getName().indexOf('/'))
        && !table.getName().endsWith(StateTable.HISTORY_SUFFIX);
  }

  /** Copies an entry with inline pages, and adds {@code baseVersion} to each version but 0. */
  static void raiseVersions(ByteReader input, long baseVersion, ByteWriter output) {
    // The encoding of a read does not depend on the length of an interval.
    KeyReads entry = readEntry(input, 0);
    raiseVersions(entry.recentReads, baseVersion);
    entry.archive.replaceInlinePages(page -> {
      List<CounterRead> reads = new ArrayList<>();
      entry.decodeReads(new ByteReader(page, 0), reads);
      raiseVersions(reads, baseVersion);
      ByteWriter raised = new ByteWriter(2 * page.length);
      entry.encodeReads(reads, raised);
      return raised.toByteArray();
    });
    entry.writeEntry(output);
  }

  private static void raiseVersions(List<CounterRead> reads, long baseVersion) {
    for (CounterRead read : reads) {
      read.version += read.version == 0 ? 0 : baseVersion;
      read.gapVersion += read.gapVersion == 0 ? 0 : baseVersion;
    }
  }

  /** Returns the value at {@code address} with the pages that {@code pageTable} has of its key. */
  static ByteWriter inlinePages(StateTable table, int address, StateTable pageTable) {
    int length = table.getValueLength(address);
    ByteReader input = new ByteReader(Arrays.copyOf(table.readValue(address), length), 0);
    int version = readVersion(input);
    KeyArchive archive = KeyArchive.readArchive(input);
    archive.inlineAllPages(pageTable, table.copyKey(address));
    ByteWriter output = new ByteWriter(length);
    output.writeByte(version);
    archive.writeArchive(output);
    output.writeBytes(input.getData(), input.getPosition(), length - input.getPosition());
    return output;
  }

  /**
   * Returns the consecutive reads of whole pages around {@code read}, with its neighbors on both
   * sides, or null if one has expired. Pass the list to {@link #storeReads} after a change.
   *
   * @param pageReader returns a page of the archive, or null if it has expired
   */
  @Nullable List<CounterRead> loadNeighbors(
      CounterRead read, LongFunction<byte @Nullable []> pageReader) {
    IndexRuns indexes = archive.getIndexes();
    if (indexes.isEmpty() || recentReads.get(NEIGHBOR_COUNT - 1).timeNanos < read.timeNanos) {
      return recentReads;
    }
    List<CounterRead> reads = new ArrayList<>();
    for (long index = indexes.findHigher(getPageIndex(read) - 1);
        !hasLaterNeighbors(reads, read);
        index = indexes.findHigher(index)) {
      if (index == IndexRuns.NONE) {
        reads.addAll(recentReads);
        break;
      }
      byte[] page = pageReader.apply(index);
      if (page == null) {
        return null;
      }
      decodeReads(new ByteReader(page, 0), reads);
    }
    for (long index = indexes.findLower(getPageIndex(read));
        index != IndexRuns.NONE
            && IntervalCalculator.countReadsBefore(reads, read.timeNanos) < NEIGHBOR_COUNT;
        index = indexes.findLower(index)) {
      byte[] page = pageReader.apply(index);
      if (page == null) {
        return null;
      }
      List<CounterRead> earlierReads = new ArrayList<>();
      decodeReads(new ByteReader(page, 0), earlierReads);
      reads.addAll(0, earlierReads);
    }
    return reads;
  }

  private static boolean hasLaterNeighbors(List<CounterRead> reads, CounterRead read) {
    return reads.size() >= NEIGHBOR_COUNT
        && reads.get(reads.size() - NEIGHBOR_COUNT).timeNanos > read.timeNanos;
  }

  /**
   * Stores the result of {@link #loadNeighbors}, and removes the reads that no correction needs.
   */
  @SuppressWarnings("ReferenceEquality")
  void storeReads(List<CounterRead> reads, long correctionNanos) {
    if (reads.getLast().intervalIndex < recentReads.getFirst().intervalIndex) {
      while (!reads.isEmpty()) {
        archivePage(reads.subList(0, countFirstPageReads(reads)));
      }
      return;
    }
    if (reads != recentReads) {
      recentReads.clear();
      recentReads.addAll(reads);
    }
    finalUntilNanos =
        Math.max(
            finalUntilNanos,
            LongMath.saturatedSubtract(reads.getLast().timeNanos, correctionNanos));
    for (int count;
        (count = countFirstPageReads(recentReads)) + NEIGHBOR_COUNT <= recentReads.size(); ) {
      boolean isNeeded = recentReads.get(count + NEIGHBOR_COUNT - 1).timeNanos >= finalUntilNanos;
      long pageIndex = getPageIndex(recentReads.getFirst());
      if (isNeeded) {
        archivePage(recentReads.subList(0, count));
      } else {
        recentReads.subList(0, count).clear();
      }
      archive.removePagesBefore(isNeeded ? findFirstNeededPage() : pageIndex + 1);
    }
    IndexRuns pageIndexes = archive.getIndexes();
    undeliveredChanges
        .headMap(
            pageIndexes.isEmpty()
                ? recentReads.getFirst().intervalIndex
                : pageIndexes.findHigher(IndexRuns.NONE) * INTERVALS_PER_PAGE)
        .clear();
  }

  private static int readVersion(ByteReader input) {
    int version = input.readByte();
    if (version != FORMAT_VERSION && version != UNDELIVERED_FORMAT_VERSION) {
      throw new IllegalStateException("Unsupported resample state: version=" + version);
    }
    return version;
  }

  /** Each page has at least one read. */
  private long findFirstNeededPage() {
    long index = Math.floorDiv(Math.floorDiv(finalUntilNanos, intervalNanos), INTERVALS_PER_PAGE);
    for (int i = 0; i < NEIGHBOR_COUNT && index != IndexRuns.NONE; i++) {
      index = archive.getIndexes().findLower(index);
    }
    return index;
  }

  /** Moves the reads of one page out of their list. */
  private void archivePage(List<CounterRead> reads) {
    ByteWriter page = new ByteWriter(64);
    encodeReads(reads, page);
    archive.putPage(getPageIndex(reads.getFirst()), page.toByteArray());
    reads.clear();
  }

  private static int countFirstPageReads(List<CounterRead> reads) {
    int count = 1;
    while (count < reads.size()
        && getPageIndex(reads.get(count)) == getPageIndex(reads.getFirst())) {
      count++;
    }
    return count;
  }

  private static long getPageIndex(CounterRead read) {
    return Math.floorDiv(read.intervalIndex, INTERVALS_PER_PAGE);
  }

  private void encodeReads(List<CounterRead> reads, ByteWriter output) {
    output.writeVarint(reads.size());
    long previousIndex = 0;
    long previousValue = 0;
    for (CounterRead read : reads) {
      long offsetNanos = read.timeNanos - read.intervalIndex * intervalNanos;
      boolean hasTime = offsetNanos != 0 || read.intervalIndex != previousIndex + 1;
      boolean hasVersions =
          read.version != 1 || read.gapVersion != 0 || read.extraRolloverCount != 0;
      output.writeByte(
          (hasTime ? TIME_FLAG : 0)
              | (hasVersions ? VERSION_FLAG : 0)
              | (read.innerReads.isEmpty() ? 0 : INNER_FLAG));
      if (hasTime) {
        output.writeVarint(read.intervalIndex - previousIndex);
        output.writeVarint(offsetNanos);
      }
      output.writeVarint(read.value - previousValue);
      if (hasVersions) {
        output.writeVarint(read.version);
        output.writeVarint(read.gapVersion);
        output.writeVarint(read.extraRolloverCount);
      }
      if (!read.innerReads.isEmpty()) {
        encodeInnerReads(read, output);
      }
      previousIndex = read.intervalIndex;
      previousValue = read.value;
    }
  }

  private static void encodeInnerReads(CounterRead last, ByteWriter output) {
    output.writeVarint(last.innerReads.size());
    for (CounterRead inner : last.innerReads) {
      output.writeVarint(last.timeNanos - inner.timeNanos);
      output.writeVarint(last.value - inner.value);
      output.writeVarint(inner.extraRolloverCount);
    }
  }

  private static List<CounterRead> decodeInnerReads(ByteReader input, CounterRead last) {
    List<CounterRead> reads = new ArrayList<>();
    for (int count = input.readLength(); count > 0; count--) {
      long timeNanos = last.timeNanos - input.readVarint();
      reads.add(new CounterRead(timeNanos, last.intervalIndex, last.value - input.readVarint()));
      reads.getLast().extraRolloverCount = input.readVarint();
    }
    return reads;
  }

  private void decodeReads(ByteReader input, List<CounterRead> reads) {
    long index = 0;
    long value = 0;
    for (int count = input.readLength(); count > 0; count--) {
      int flags = input.readByte();
      index += (flags & TIME_FLAG) == 0 ? 1 : input.readVarint();
      long offsetNanos = (flags & TIME_FLAG) == 0 ? 0 : input.readVarint();
      value += input.readVarint();
      CounterRead read = new CounterRead(index * intervalNanos + offsetNanos, index, value);
      read.version = 1;
      if ((flags & VERSION_FLAG) != 0) {
        read.version = input.readVarint();
        read.gapVersion = input.readVarint();
        read.extraRolloverCount = input.readVarint();
      }
      if ((flags & INNER_FLAG) != 0) {
        read.innerReads = decodeInnerReads(input, read);
      }
      reads.add(read);
    }
  }
}
