package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.BatchLimit;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a {@code silence}, which stores records as {@link SilenceTimer} describes. */
final class SilenceBatch {
  static final List<String> ROUTE_NAMES = List.of("default", "silent", "restored");

  private static final int MAX_SWEPT_KEY_COUNT = 1 << 16;

  /** The ratio of {@link StateTable#sweepOpenEntries}. */
  private static final int ROWS_PER_SWEPT_KEY = 8;

  private final WindowStep step;
  private final Records input;
  private final Attempt attempt;
  private final Junction.StateContext state;
  private final long nowNanos;
  private final long expiredUntilNanos;
  private final SilenceTimer timer;
  private final KeyIndex keys;
  private final StateTable table;
  private final TableLookup lookup;
  private final EmittedWindows emitted;
  private final List<Vector> keptFields;
  private final ByteWriter scratch = new ByteWriter(128);

  /** Null for a key that has a later record from another ingestor. */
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
    timer = new SilenceTimer(step, state, history, input.origin());
    keys = new KeyIndex(input.keys(), rowCount);
    table = step.declaration().openTable(state);
    lookup = new TableLookup(table, keys, BatchLimit::checkLoadedBytes);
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
    if (state.inputPartitionIds().isEmpty()) {
      return request;
    }
    long elapsedNanos = new InputOutages(step, state).advanceSweepClock(request.inputOrigin());
    double share =
        (double) elapsedNanos
            / (double) Junction.getHeartbeatIntervalNanos(step.timing().idleNanos());
    double keyCount =
        Math.min(1, share) * (double) step.declaration().openTable(state).getOpenKeyCount();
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

  /** Emits what the key's first row causes, and returns its new entry without its last row. */
  private @Nullable KeyWindows loadEntry(int group, int row) {
    KeyWindows entry = new KeyWindows();
    entry.partitionId = input.origin().partitionId();
    entry.inputChangeCount = 0;
    entry.fixedWidthKey = input.keys() instanceof LongColumn;
    int address = lookup.getAddress(group);
    if (address == StateTable.ABSENT || timer.isRecent(table, address, nowNanos)) {
      return entry;
    }
    KeyWindows stored = KeyWindowsCodec.readEntry(step, table, address, state);
    if (timer.hasLaterRecord(stored)) {
      return null;
    }
    byte[] key = keys.copyKey(group);
    Consumer<OpenWindow> output =
        record -> {
          AllocationBudget.chargeBytes(record.getFieldBytes());
          emitted.addWindow(record, entry, key, input.originRows()[row], false);
        };
    if (stored.mayHaveEmitted() && table.getTimeNanos(address) > expiredUntilNanos) {
      output.accept(SilenceTimer.createOutput(createRecord(row), false));
    }
    entry.windows.addAll(timer.prepareAppend(stored, nowNanos, output));
    if (!entry.windows.isEmpty() && entry.windows.getLast().dueNanos != 0) {
      entry.windows.add(createRecord(row));
    }
    // The last row replaces the one record that remains if every gap is decided.
    if (timer.emitGaps(entry, output) == Long.MAX_VALUE) {
      entry.windows.clear();
    }
    return entry;
  }

  private OpenWindow createRecord(int row) {
    OpenWindow record = new OpenWindow(step.logicHash(), state.streamRevision(), 0, 1);
    record.arrivalNanos = nowNanos;
    record.recordRevision = input.origin().revision();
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
