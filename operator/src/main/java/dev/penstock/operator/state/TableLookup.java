package dev.penstock.operator.state;

import java.util.function.LongConsumer;

/**
 * The entries of one batch's keys in one table. Not thread-safe.
 *
 * <p>Groups are looked up, and loaded again for writing, a chunk at a time as they are accessed in
 * increasing order. The cache misses of a chunk overlap, and its pages stay in the TLB until they
 * are used, which those of a whole batch do not.
 */
public final class TableLookup {
  static final int CHUNK_SIZE = 128;

  private final StateTable table;
  private final KeyIndex keys;
  private final int[] addresses;
  private final LongConsumer loadCheck;
  private int foundEnd;
  private int prefetchedEnd;

  public TableLookup(StateTable table, KeyIndex keys) {
    this(table, keys, _ -> {});
  }

  /** {@code loadCheck} gets the size of the spilled values that a chunk loads, and may throw. */
  public TableLookup(StateTable table, KeyIndex keys, LongConsumer loadCheck) {
    this.loadCheck = loadCheck;
    this.table = table;
    this.keys = keys;
    addresses = new int[keys.getGroupCount()];
  }

  /**
   * Returns the address that {@code group} has until it is written, or {@link StateTable#ABSENT}.
   */
  public int getAddress(int group) {
    while (group >= foundEnd) {
      int start = foundEnd;
      foundEnd = Math.min(start + CHUNK_SIZE, addresses.length);
      findAddresses(start, foundEnd);
    }
    return addresses[group];
  }

  /** Writes the entry of {@code group}, at most once. The time of an entry never decreases. */
  public void putEntry(int group, long timeNanos, ByteWriter value) {
    int address = getAddress(group);
    if (group >= prefetchedEnd) {
      prefetchedEnd = Math.min(group + CHUNK_SIZE, foundEnd);
      table.getActive().pages.prefetchEntries(addresses, group, prefetchedEnd);
    }
    table.putEntry(
        address,
        keys,
        group,
        address == StateTable.ABSENT ? timeNanos : Math.max(timeNanos, table.getTimeNanos(address)),
        value);
  }

  /** Stores the addresses of the groups {@code [from, to)}. */
  private void findAddresses(int from, int to) {
    Generation active = table.getActive();
    SpilledEntries spilled = table.getSpilled();
    HashDirectory directory = active.directory;
    EntryPages pages = active.pages;
    // The loops that miss the cache have no branch on loaded data, so their misses overlap.
    for (int group = from; group < to; group++) {
      addresses[group] = directory.getHomeAddress(keys.getHash(group));
    }
    for (int group = from; group < to; group++) {
      addresses[group] = directory.findCandidate(keys.getHash(group));
    }
    pages.prefetchEntries(addresses, from, to);
    for (int group = from; group < to; group++) {
      int offset = keys.getKeyOffset(group);
      int length = keys.getKeyLength(group);
      if (addresses[group] != StateTable.ABSENT
          && !pages.hasKey(addresses[group], keys.getKeyData(), offset, length)) {
        addresses[group] =
            active.findAddress(keys.getHash(group), keys.getKeyData(), offset, length);
      }
    }
    if (spilled != null) {
      KeyMisses misses = new KeyMisses(keys.getKeyData(), to - from, loadCheck);
      for (int group = from; group < to; group++) {
        if (addresses[group] == StateTable.ABSENT) {
          misses.addKey(
              active,
              group,
              keys.getHash(group),
              keys.getKeyOffset(group),
              keys.getKeyLength(group));
        }
      }
      spilled.loadEntries(active, misses, addresses);
    }
  }
}
