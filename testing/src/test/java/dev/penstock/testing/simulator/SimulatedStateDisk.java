package dev.penstock.testing.simulator;

import dev.penstock.operator.state.StateDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One process's sorted maps, in memory. */
final class SimulatedStateDisk implements StateDisk {
  /** The faults and counters of all servers' disks. */
  static final class Controls {
    /** Writes fail, which no disk reports before the first. */
    boolean failsWrites;

    /** No disk is writable, so nothing starts to spill. */
    boolean isReadOnly;

    long writeCount;
    long readCount;

    /** Runs before each read. */
    Runnable onRead = () -> {};
  }

  private final Controls controls;
  private final Set<MemoryMap> failedMaps = new HashSet<>();
  private long sizeBytes;

  SimulatedStateDisk(Controls controls) {
    this.controls = controls;
  }

  @Override
  public SortedFileMap createMap() {
    return new MemoryMap();
  }

  @Override
  public boolean isWritable() {
    return !controls.isReadOnly && failedMaps.isEmpty();
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  private final class MemoryMap implements SortedFileMap {
    private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public void writeEntries(Consumer<BiConsumer<byte[], byte @Nullable []>> writes)
        throws IOException {
      if (controls.failsWrites) {
        failedMaps.add(this);
        throw new IOException("No space left on device");
      }
      failedMaps.remove(this);
      byte[][] previousKey = {{}};
      writes.accept((key, value) -> {
        if (Arrays.compareUnsigned(previousKey[0], key) >= 0) {
          throw new AssertionError("The keys of a spill do not ascend");
        }
        previousKey[0] = key;
        byte[] previous = value == null ? entries.remove(key) : entries.put(key, value);
        sizeBytes += getEntryBytes(key, value) - getEntryBytes(key, previous);
      });
      controls.writeCount++;
    }

    @Override
    public void readValues(List<byte[]> keys, ObjIntConsumer<byte[]> visitor) {
      countRead();
      for (int index = 0; index < keys.size(); index++) {
        byte[] value = entries.get(keys.get(index));
        if (value != null) {
          visitor.accept(value, index);
        }
      }
    }

    @Override
    public void scanEntries(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      countRead();
      var _ =
          entries.subMap(fromKey, toKey).entrySet().stream()
              .allMatch(entry -> visitor.test(entry.getKey(), entry.getValue()));
    }

    @Override
    public void delete() {
      failedMaps.remove(this);
      entries.forEach((key, value) -> sizeBytes -= getEntryBytes(key, value));
      entries.clear();
    }

    private void countRead() {
      controls.readCount++;
      controls.onRead.run();
    }

    private static long getEntryBytes(byte[] key, byte @Nullable [] value) {
      return value == null ? 0 : key.length + value.length;
    }
  }
}
