package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An endless cyclic scan of a directory, at a rate that outpaces insertions. Not thread-safe. */
final class Sweep {
  private static final long MAX_INSERT_CREDIT = 1 << 15;

  private final boolean isOpenIndex;
  private long position;
  private long credit;

  Sweep(boolean isOpenIndex) {
    this.isOpenIndex = isOpenIndex;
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
  void visitEntries(
      Generation active,
      @Nullable SpilledEntries spilled,
      int inputRowCount,
      @Nullable UndoLog undoLog,
      IntPredicate visitor) {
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
      credit -= 16;
      if (!(spilled == null
          ? visitSegment(active, visitor)
          : visitSpilledRange(active, spilled, visitor))) {
        credit = Math.clamp(credit, 0, MAX_INSERT_CREDIT);
        return;
      }
      if (position == 0) {
        credit = Math.min(credit, 0);
      }
    }
  }

  private boolean visitSegment(Generation active, IntPredicate visitor) {
    HashDirectory directory = active.getDirectory(isOpenIndex);
    long[] slots = directory.copySlots(position);
    long nextPosition = directory.getSegmentEnd(position) % HashDirectory.END;
    credit -= slots.length;
    int[] addresses = new int[slots.length];
    Arrays.setAll(addresses, i -> (int) slots[i]);
    active.pages.prefetchEntries(addresses, 0, addresses.length);
    for (int address : addresses) {
      if (!visitor.test(address)) {
        return false;
      }
    }
    position = nextPosition;
    return true;
  }

  private boolean visitSpilledRange(
      Generation active, SpilledEntries spilled, IntPredicate visitor) {
    boolean[] continues = {true};
    position =
        spilled.scanEntries(
                active,
                isOpenIndex,
                position,
                address -> {
                  credit--;
                  continues[0] = visitor.test(address);
                  return continues[0];
                })
            % HashDirectory.END;
    return continues[0];
  }
}
