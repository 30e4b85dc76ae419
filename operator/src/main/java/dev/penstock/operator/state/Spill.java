package dev.penstock.operator.state;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A frozen generation of a table, and its write to disk, which does not need the store. */
public final class Spill {
  /** Only one value at a time is copied to the heap. A deletion has the address {@code ABSENT}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Write(byte[] key, int address) {}

  private static final Comparator<Write> KEY_ORDER =
      (first, second) -> Arrays.compareUnsigned(first.key, second.key);

  final Generation generation;

  // Valid once the generation is written.
  final BitSet entryBuckets = new BitSet();
  final BitSet openBuckets = new BitSet();
  long oldestNanos = Long.MAX_VALUE;

  private final StateDisk.SortedFileMap map;

  /** In later generations, only the marked entries differ from the older ones. */
  private final boolean isFirst;

  private volatile boolean isWritten;
  private boolean isWriting;
  private @Nullable Runnable release;

  Spill(Generation generation, StateDisk.SortedFileMap map, boolean isFirst) {
    this.generation = generation;
    this.map = map;
    this.isFirst = isFirst;
  }

  /** Writes the generation, on any thread. After a failure it must be called again. */
  public void writeEntries() throws IOException {
    synchronized (this) {
      if (release != null) {
        return;
      }
      isWriting = true;
    }
    try {
      map.writeEntries(output -> {
        writeIndex(false, output);
        writeIndex(true, output);
      });
      isWritten = true;
    } finally {
      synchronized (this) {
        isWriting = false;
        if (release != null) {
          release.run();
        }
      }
    }
  }

  boolean isWritten() {
    return isWritten;
  }

  /** Prevents further writes, and runs {@code action} as soon as none is in progress. */
  synchronized void cancel(Runnable action) {
    release = action;
    if (!isWriting) {
      action.run();
    }
  }

  private void writeIndex(boolean isOpenIndex, BiConsumer<byte[], byte @Nullable []> output) {
    Generation removedKeys = generation.getRemovedKeys(isOpenIndex);
    Iterator<Write> writes = iterateWrites(generation, isOpenIndex);
    if (removedKeys != null) {
      writes =
          Iterators.mergeSorted(
              List.of(writes, iterateWrites(removedKeys, isOpenIndex)), KEY_ORDER);
    }
    writes.forEachRemaining(write ->
        output.accept(
            write.key,
            write.address == StateTable.ABSENT ? null : generation.encodeValue(write.address)));
  }

  private Iterator<Write> iterateWrites(Generation source, boolean isOpenIndex) {
    HashDirectory directory = source.getDirectory(isOpenIndex && source.equals(generation));
    return Iterators.concat(
        LongStream.iterate(0, position -> position != StateTable.END, directory::getSegmentEnd)
            .mapToObj(position -> listWrites(source, isOpenIndex, position).iterator())
            .iterator());
  }

  private List<Write> listWrites(Generation source, boolean isOpenIndex, long position) {
    boolean isPut = source.equals(generation);
    List<Write> writes = new ArrayList<>();
    for (long slot : source.copySortedSlots(isOpenIndex && isPut, position)) {
      int address = (int) slot;
      int hash = (int) (slot >>> Integer.SIZE);
      if (isPut && !isFirst && !source.pages.isMarked(address)) {
        continue;
      }
      byte[] key = source.copyKey(address);
      byte[] diskKey = DiskKeys.encodeKey(isOpenIndex, hash, key, 0, key.length);
      if (isPut) {
        writes.add(new Write(diskKey, address));
        (isOpenIndex ? openBuckets : entryBuckets).set(hash >>> DiskKeys.BUCKET_BITS);
        oldestNanos = Math.min(oldestNanos, source.pages.getTimeNanos(address));
      } else if (generation
              .getDirectory(isOpenIndex)
              .findAddress(hash, generation.pages, key, 0, key.length)
          == StateTable.ABSENT) {
        writes.add(new Write(diskKey, StateTable.ABSENT));
      }
    }
    // Keys with equal hashes are still out of order.
    writes.sort(KEY_ORDER);
    return writes;
  }
}
