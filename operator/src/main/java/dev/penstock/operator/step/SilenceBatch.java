package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.StreamHistory;
import dev.penstock.operator.state.TableLookup;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@code silence}. A key's entry has its last record as its only window. The idle
 * timeout emits that as {@code silent}, which leaves {@link KeyWindows#splitUntilNanos} set.
 */
final class SilenceBatch {
  static final List<String> ROUTE_NAMES = List.of("default", "silent", "restored");

  /** The smallest size that a window can be stored with. */
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final byte[] SWEEP_CLOCK_KEY = {2};
  private static final int MAX_SWEPT_KEY_COUNT = 1 << 16;

  /** The ratio of {@link StateTable#sweepOpenEntries}. */
  private static final int ROWS_PER_SWEPT_KEY = 8;

  private final WindowStep step;
  private final Records input;
  private final Attempt attempt;
  private final Junction.StateContext state;
  private final long nowNanos;
  private final long expiredUntilNanos;
  private final WindowCloser closer;
  private final KeyIndex keys;
  private final StateTable table;
  private final TableLookup lookup;
  private final EmittedWindows emitted;
  private final List<Vector> keptFields;
  private final ByteWriter scratch = new ByteWriter(128);

  /** Null for a key that has a later record from another partition. */
  private final @Nullable KeyWindows[] entries;

  SilenceBatch(WindowStep step, Records input, Attempt attempt) {
    this.step = step;
    this.input = input;
    this.attempt = attempt;
    state = attempt.getState();
    int rowCount = input.getRowCount();
    StreamHistory history = StreamHistory.read(state.store());
    emitted = new EmittedWindows(step, state, history);
    nowNanos = input.getLatestIngestTimeNanos();
    expiredUntilNanos =
        step.declaration().getExpiredUntilNanos(state, input.origin().revision(), nowNanos);
    AllocationBudget.chargeBytes(input.getSizeBytes());
    // Rows can be ahead of their stream, whose time is that of its slowest input.
    closer =
        new WindowCloser(
            step,
            state,
            history,
            history.getTimeOffset(),
            input.origin(),
            input.origin().ingestTimeNanos(),
            false);
    keys = new KeyIndex(input.keys(), rowCount);
    table = step.declaration().openTable(state);
    lookup = new TableLookup(table, keys);
    entries = new KeyWindows[keys.getGroupCount()];
    keptFields =
        step.keptFields().projectRecords(input).batch().columns().stream()
            .map(column -> new Vector(column, rowCount))
            .toList();
  }

  /** Returns the index in {@link #ROUTE_NAMES} of an emitted record. */
  static int selectRoute(OpenWindow record) {
    return record.isEarly ? 1 : 2;
  }

  /**
   * An alert must be on time however few keys send, so a sweep visits all keys once in a heartbeat
   * interval.
   */
  static Holder.SweepRequest widenSweep(
      WindowStep step, Junction.StateContext state, Holder.SweepRequest request) {
    long elapsedNanos =
        InputOutage.advanceClock(
            step, state, SWEEP_CLOCK_KEY, request.inputOrigin().ingestTimeNanos());
    double share =
        (double) elapsedNanos
            / (double) Junction.getHeartbeatIntervalNanos(step.timing().idleNanos());
    double keyCount = share * (double) step.declaration().openTable(state).getOpenKeyCount();
    return new Holder.SweepRequest(
        request.inputOrigin(),
        request.rowCount() + ROWS_PER_SWEPT_KEY * (int) Math.min(keyCount, MAX_SWEPT_KEY_COUNT),
        request.hasInput());
  }

  Records processRows() {
    int[] lastRows = new int[entries.length];
    for (int row = 0; row < input.getRowCount(); row++) {
      int group = keys.getGroup(row);
      if (keys.getFirstRow(group) == row) {
        entries[group] = loadEntry(group, row);
      }
      lastRows[group] = row;
    }
    for (int group = 0; group < entries.length; group++) {
      KeyWindows entry = entries[group];
      if (entry != null) {
        entry.windows.add(createRecord(lastRows[group]));
      }
    }
    attempt.deferWrite(this::storeEntries);
    return emitted.buildRows(input.origin(), nowNanos);
  }

  /** Emits what the key's first row causes, and returns its new entry without a record. */
  private @Nullable KeyWindows loadEntry(int group, int row) {
    int address = lookup.getAddress(group);
    if (address != StateTable.ABSENT) {
      long lastNanos = table.getTimeNanos(address);
      if (lastNanos > nowNanos && KeyWindowsCodec.hasWindows(table, address)) {
        return null;
      }
      if (!KeyWindowsCodec.hasWindows(table, address)
          || closer.getIdleFromNanos(lastNanos) <= closer.progressNanos) {
        emitEvents(KeyWindowsCodec.readEntry(step, table, address, state), lastNanos, row);
      }
    }
    KeyWindows entry = new KeyWindows();
    entry.partitionId = input.origin().partitionId();
    entry.inputChangeCount = 0;
    entry.fixedWidthKey = input.keys() instanceof LongColumn;
    return entry;
  }

  private void emitEvents(KeyWindows entry, long lastNanos, int row) {
    byte[] key = keys.copyKey(keys.getGroup(row));
    boolean hasExpired = entry.windows.isEmpty() && lastNanos <= expiredUntilNanos;
    for (OpenWindow last : closer.removeDueWindows(entry, lastNanos, closer.progressNanos)) {
      AllocationBudget.chargeBytes(last.getFieldBytes());
      emitted.addWindow(last, entry, key, input.originRows()[row], false);
    }
    if (entry.mayHaveEmitted() && !hasExpired) {
      OpenWindow first = createRecord(row);
      first.laggingInputNanos = 0;
      emitted.addWindow(first, entry, key, input.originRows()[row], false);
    }
  }

  private OpenWindow createRecord(int row) {
    OpenWindow record = new OpenWindow(step.logicHash(), state.streamRevision(), 0, WINDOW_NANOS);
    scratch.clear();
    step.layout().writeFields(scratch, keptFields, row);
    record.encodedFields = scratch.toByteArray();
    record.setId(input, row, attempt);
    return record;
  }

  private void storeEntries() {
    ByteWriter value = new ByteWriter(256);
    for (int group = 0; group < entries.length; group++) {
      KeyWindows entry = entries[group];
      if (entry != null) {
        KeyWindowsCodec.writeEntry(entry, step, value, scratch);
        lookup.putEntry(group, nowNanos, value);
      }
    }
  }
}
