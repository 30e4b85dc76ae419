package dev.penstock.operator.step;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StreamHistory;
import java.util.List;

/**
 * One step of the scan that emits all windows or held records from before a revision. Used once.
 */
final class RevisionSweep {
  private static final int MAX_SEGMENT_COUNT = 16;

  private final WindowStep step;
  private final Junction.StateContext state;
  private final Origin origin;
  private final long endRevision;
  private final boolean passesOlderRecords;
  private final StateTable table;
  private final WindowCloser closer;
  private final EmittedWindows emitted;
  private final EmissionBudget budget = new EmissionBudget();
  private int remainingRowCount;

  RevisionSweep(
      WindowStep step,
      Junction.StateContext state,
      StreamHistory history,
      Origin origin,
      long endRevision,
      int maxRowCount,
      boolean passesOlderRecords) {
    this.step = step;
    this.state = state;
    this.origin = origin;
    this.endRevision = endRevision;
    this.passesOlderRecords = passesOlderRecords;
    remainingRowCount = maxRowCount;
    table = step.declaration().openTable(state);
    closer =
        new WindowCloser(
            step, state, history, history.getTimeOffset(), origin, origin.ingestTimeNanos(), false);
    emitted = new EmittedWindows(step, state, history);
  }

  Records emitWindows() {
    for (int i = 0;
        i < MAX_SEGMENT_COUNT
            && !isFull()
            && table.getWindowCounts().getOldestRevision() < endRevision;
        i++) {
      table.scanOpenEntries(this::visitEntry);
    }
    Records rows = emitted.buildRows(origin, origin.ingestTimeNanos());
    emitted.deleteLargeFields();
    return rows;
  }

  private boolean isFull() {
    return remainingRowCount <= 0 || budget.isExhausted();
  }

  private boolean visitEntry(int address) {
    KeyWindows entry = KeyWindowsCodec.readEntry(step, table, address, state);
    RetainedWindows.prepareEntry(entry, step);
    entry.loadPages(entry.windows.size());
    boolean hasEarlierWindow = false;
    for (OpenWindow window : entry.windows) {
      hasEarlierWindow |= window.streamRevision < endRevision;
      if (window.streamRevision < endRevision && !closer.isEmittable(window)) {
        // Only another version of the junction can decode it, so it must not prolong this scan.
        window.streamRevision = endRevision;
      }
    }
    if (!hasEarlierWindow) {
      return true;
    }
    byte[] key = table.copyKey(address);
    List<OpenWindow> removed =
        closer.removeAtBarrier(
            entry, open -> open.streamRevision < endRevision && remainingRowCount-- > 0);
    if (passesOlderRecords) {
      entry.markDrained(removed);
    }
    for (OpenWindow window : removed) {
      budget.chargeWindow(window, key);
      emitted.addWindow(window, entry, key, 0, false);
    }
    budget.chargeRewrite(entry.flushRetained(step, state, () -> key, origin.ingestTimeNanos()));
    budget.chargeRewrite(KeyWindowsCodec.replaceEntry(entry, step, table, address));
    return !isFull();
  }
}
