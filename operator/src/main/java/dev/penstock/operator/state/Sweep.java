package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An endless cyclic scan of a directory, at a rate that outpaces insertions. Not thread-safe. */
final class Sweep {
  private static final long MAX_INSERT_CREDIT = 1 << 15;

  private final HashDirectory directory;
  private final EntryPages pages;
  private long position;
  private long credit;

  Sweep(HashDirectory directory, EntryPages pages) {
    this.pages = pages;
    this.directory = directory;
  }

  /** Two visits per insertion keep expired entries under half of the table. */
  void onInsert() {
    credit = Math.min(credit + 2, MAX_INSERT_CREDIT);
  }

  /**
   * Visits the next addresses. {@code visitor} may write or delete the entry that it is given. If
   * it returns false, the call ends, and the next one visits that entry again. After a rollback of
   * {@code undoLog}, all are visited again.
   */
  void visitEntries(int inputRowCount, @Nullable UndoLog undoLog, IntPredicate visitor) {
    if (undoLog != null) {
      long previousPosition = position;
      long previousCredit = credit;
      undoLog.addInverse(_ -> {
        position = previousPosition;
        credit = previousCredit;
      });
    }
    credit += inputRowCount / 8 + 32;
    while (credit > 0) {
      long[] slots = directory.copySlots(position);
      long nextPosition = directory.getSegmentEnd(position) % HashDirectory.END;
      credit -= slots.length + 16;
      int[] addresses = new int[slots.length];
      Arrays.setAll(addresses, i -> (int) slots[i]);
      pages.prefetchEntries(addresses, 0, addresses.length);
      for (int address : addresses) {
        if (!visitor.test(address)) {
          credit = Math.clamp(credit, 0, MAX_INSERT_CREDIT);
          return;
        }
      }
      position = nextPosition;
      if (position == 0) {
        credit = Math.min(credit, 0);
      }
    }
  }
}
