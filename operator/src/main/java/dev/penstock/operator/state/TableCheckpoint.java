package dev.penstock.operator.state;

/**
 * One checkpoint pass over a table, in address order, so that it reads memory sequentially. An
 * entry changes its address only by a put, which is in the log anyway. Not thread-safe.
 *
 * <p>Writing an entry to the log marks it. An incremental pass clears a mark instead of writing the
 * entry. So a key that is updated between any two passes is never copied, and an idle key is copied
 * by every second pass.
 *
 * <p>Once the table has spilled, the pass starts again and copies every entry, in hash order.
 */
final class TableCheckpoint {
  private static final int VISITS_PER_RANGE = 512;

  private final StateTable table;
  private final String tableName;
  private final EntryPages pages;
  private final boolean isIncremental;
  private final int lastAddress;
  private int address;

  /** The position in hash order, or -1 while the pass is in address order. */
  private long position;

  TableCheckpoint(StateTable table, EntryPages pages, boolean isIncremental) {
    this.table = table;
    tableName = table.getName();
    position = table.getSpilled() == null ? -1 : 0;
    this.pages = pages;
    this.isIncremental = isIncremental;
    lastAddress = pages.getLastAddress();
  }

  String getTableName() {
    return tableName;
  }

  /** Returns whether the table has been dropped, or replaced by a compact copy. */
  boolean isTableReleased() {
    return table.getActive().pages.isReleased();
  }

  /** Visits some entries, and returns their cost in visits, or 0 at the end of the table. */
  int visitEntries(DeltaWriter output, int maxBytes) {
    if (position < 0 && pages.equals(table.getActive().pages)) {
      return visitEntry(output) ? 1 : 0;
    }
    if (position == StateTable.END || isTableReleased()) {
      return 0;
    }
    long start = Math.max(position, 0);
    position =
        table.scanEntries(
            start,
            entry -> {
              // A position cannot lie between two keys with one hash.
              if (output.getLength() > maxBytes) {
                byte[] key = table.copyKey(entry);
                if (Integer.toUnsignedLong(KeyIndex.hashBytes(key, 0, key.length)) != start) {
                  return false;
                }
              }
              table.writeEntry(entry, output);
              return true;
            });
    return VISITS_PER_RANGE;
  }

  private boolean visitEntry(DeltaWriter output) {
    if (address == lastAddress || pages.isReleased()) {
      return false;
    }
    address = pages.getNextAddress(address);
    if (!pages.isFree(address)) {
      boolean isCopied = !isIncremental || !pages.isMarked(address);
      pages.setMarked(address, isCopied);
      if (isCopied) {
        output.writePut(tableName, pages, address);
      }
    }
    return true;
  }
}
