package dev.penstock.operator.state;

/**
 * One checkpoint pass over a table, in address order, so that it reads memory sequentially. An
 * entry changes its address only by a put, which is in the log anyway. Not thread-safe.
 *
 * <p>Writing an entry to the log marks it. An incremental pass clears a mark instead of writing the
 * entry. So a key that is updated between any two passes is never copied, and an idle key is copied
 * by every second pass.
 */
final class TableCheckpoint {
  private final String tableName;
  private final EntryPages pages;
  private final boolean isIncremental;
  private final int lastAddress;
  private int address;

  TableCheckpoint(String tableName, EntryPages pages, boolean isIncremental) {
    this.tableName = tableName;
    this.pages = pages;
    this.isIncremental = isIncremental;
    lastAddress = pages.getLastAddress();
  }

  String getTableName() {
    return tableName;
  }

  /** Returns whether the table has been dropped, or replaced by a compact copy. */
  boolean isTableReleased() {
    return pages.isReleased();
  }

  /** Visits the next entry. Returns false if there is none, or if the table is released. */
  boolean visitEntry(DeltaWriter output) {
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
