package dev.penstock.operator.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies entries from a store that no longer changes to one that is in use. Every table but a
 * horizon must be keyed by the records' key. The caller must have the store.
 */
public final class StateTransfer {
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_LOOKUP_BYTES = 2 << 20;
  private static final int MAX_VISIT_COUNT = 16_384;

  /** What a segment of a table's directory counts as, beside its entries. */
  private static final int VISITS_PER_SEGMENT = 16;

  /** A point in the tables, in the order of their names and hashes. It is valid in one process. */
  public record ScanPosition(String tableName, long hash) {
    public static final ScanPosition START = new ScanPosition("", 0);
  }

  /**
   * Copied entries, which include every horizon.
   *
   * @param nextPosition where a scan continues; null after its last page, and for a lookup
   * @param keyBytes how much of a lookup's keys the page covers
   */
  public record Page(byte[] delta, @Nullable ScanPosition nextPosition, int keyBytes) {}

  /** Returns the value to store for a window entry, whose horizon has been added before it. */
  public interface WindowConverter {
    byte[] convertEntry(@Nullable StateTable horizonTable, byte[] key, byte[] value);
  }

  private final PagedStateStore store;
  private final DeltaWriter output = new DeltaWriter();
  private int visitCount;
  private byte[] lastKey = {};

  private StateTransfer(StateStore store) {
    this.store = (PagedStateStore) store;
    this.store
        .getTables()
        .forEach((name, table) -> {
          for (long hash = 0; isHorizon(name) && hash != StateTable.END; ) {
            hash = table.scanEntries(hash, address -> copyEntry(table, address));
          }
        });
  }

  /** Returns the entries from {@code start} on whose keys belong to {@code partitionIndex}. */
  public static Page scanEntries(
      StateStore store, ScanPosition start, KeyPartitioning partitioning, int partitionIndex) {
    StateTransfer transfer = new StateTransfer(store);
    for (Map.Entry<String, StateTable> table :
        transfer.store.getTables().tailMap(start.tableName, true).entrySet()) {
      long hash = table.getKey().equals(start.tableName) ? start.hash : 0;
      while (hash != StateTable.END && !isHorizon(table.getKey())) {
        if (transfer.isFull()) {
          return new Page(transfer.output.drainBytes(), new ScanPosition(table.getKey(), hash), 0);
        }
        hash =
            transfer.scanSegment(
                table.getValue(), hash, key -> partitioning.selectPartition(key) == partitionIndex);
      }
    }
    return new Page(transfer.output.drainBytes(), null, 0);
  }

  /** Returns the entries of the first of {@code keys}, each of which has a varint length. */
  public static Page findEntries(StateStore store, byte[] keys) {
    StateTransfer transfer = new StateTransfer(store);
    List<StateTable> tables = new ArrayList<>();
    transfer
        .store
        .getTables()
        .forEach((name, table) -> {
          if (!isHorizon(name)) {
            tables.add(table);
          }
        });
    ByteReader input = new ByteReader(keys, 0);
    while (input.getPosition() < keys.length && transfer.output.getLength() < MAX_LOOKUP_BYTES) {
      byte[] key = input.readSizedBytes();
      for (StateTable table : tables) {
        int address = table.findAddress(key);
        if (address != StateTable.ABSENT) {
          transfer.copyEntry(table, address);
        }
      }
    }
    return new Page(transfer.output.drainBytes(), null, input.getPosition());
  }

  /**
   * Adds the entries of {@code delta} whose keys the store lacks, so a repetition has no effect,
   * and records them in the store's delta. A later horizon replaces an earlier one.
   */
  public static void addEntries(StateStore store, byte[] delta, WindowConverter windowConverter) {
    PagedStateStore target = (PagedStateStore) store;
    ByteWriter value = new ByteWriter(64);
    target.applyDelta(
        delta,
        (table, run) -> {
          StateTable horizonTable = target.findTable(table.getName() + StateTable.HORIZON_SUFFIX);
          for (int i = 0; i < run.count; i++) {
            byte[] key =
                Arrays.copyOfRange(delta, run.keyOffsets[i], run.keyOffsets[i] + run.keyLengths[i]);
            int address = table.findAddress(key);
            if (address == StateTable.ABSENT
                || (isHorizon(table.getName())
                    && table.getTimeNanos(address) < run.timesNanos[i])) {
              byte[] bytes =
                  Arrays.copyOfRange(
                      delta, run.valueOffsets[i], run.valueOffsets[i] + run.valueLengths[i]);
              bytes =
                  table.holdsWindows()
                      ? windowConverter.convertEntry(horizonTable, key, bytes)
                      : bytes;
              value.clear();
              value.writeBytes(bytes, 0, bytes.length);
              table.putEntry(address, key, run.timesNanos[i], value);
            }
          }
        });
  }

  private long scanSegment(StateTable table, long hash, Predicate<byte[]> filter) {
    visitCount += VISITS_PER_SEGMENT;
    return table.scanEntries(
        hash,
        address -> {
          byte[] key = table.copyKey(address);
          // A position cannot lie between two keys with one hash.
          if (isFull() && hashKey(key) != hashKey(lastKey)) {
            return false;
          }
          visitCount++;
          lastKey = key;
          return !filter.test(key) || copyEntry(table, address);
        });
  }

  /** Returns true, so that a scan continues. */
  private boolean copyEntry(StateTable table, int address) {
    table.writeEntry(address, output);
    return true;
  }

  private boolean isFull() {
    return visitCount >= MAX_VISIT_COUNT
        || (visitCount > VISITS_PER_SEGMENT && output.getLength() >= MAX_PAGE_BYTES);
  }

  private static int hashKey(byte[] key) {
    return KeyIndex.hashBytes(key, 0, key.length);
  }

  private static boolean isHorizon(String tableName) {
    return tableName.endsWith(StateTable.HORIZON_SUFFIX);
  }
}
