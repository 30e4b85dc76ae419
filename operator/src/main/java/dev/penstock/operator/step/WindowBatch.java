package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.TableLookup;
import java.util.ArrayList;
import java.util.List;

/** One run of a {@link WindowStep}. Each key's entry is decoded and encoded once. */
final class WindowBatch {
  private final WindowStep step;
  private final WindowStep.Timing timing;
  private final List<Aggregate> aggregates;
  private final Records input;
  private final Attempt attempt;
  private final long epoch;
  private final long nowNanos;
  private final long expiredUntilNanos;
  private final KeyIndex keys;
  private final StateTable table;
  private final TableLookup lookup;
  private final KeyWindows[] entries;
  private final Vector times;
  private final Vector[] arguments;
  private final List<Vector> keptFields;
  private final ByteWriter scratch = new ByteWriter(128);
  private final List<WindowLayout.Emission> emissions = new ArrayList<>();

  /** The number of windows that the current row has emitted. */
  private int emittedCount;

  WindowBatch(WindowStep step, Records input, Attempt attempt) {
    this.step = step;
    this.input = input;
    this.attempt = attempt;
    int rowCount = input.getRowCount();
    timing = step.timing();
    aggregates = step.layout().aggregates();
    epoch = attempt.getState().epoch();
    nowNanos = input.origin().ingestTimeNanos();
    expiredUntilNanos = step.declaration().getExpiredUntilNanos(attempt.getState(), input.origin());
    AllocationBudget.chargeBytes(input.getSizeBytes());
    keys = new KeyIndex(input.keys(), rowCount);
    table = step.declaration().openTable(attempt.getState());
    lookup = new TableLookup(table, keys);
    entries = new KeyWindows[keys.getGroupCount()];
    times = new Vector(input.batch().columns().get(step.timeIndex()), rowCount);
    arguments =
        aggregates.stream()
            .map(aggregate ->
                attempt.evaluateExpression(aggregate.argument(), input, aggregate.property()))
            .toArray(Vector[]::new);
    keptFields =
        step.keptFields().projectRecords(input).batch().columns().stream()
            .map(column -> new Vector(column, rowCount))
            .toList();
  }

  Records processRows() {
    for (int row = 0; row < input.getRowCount() && attempt.getErrors().isEmpty(); row++) {
      emittedCount = 0;
      int group = keys.getGroup(row);
      if (keys.getFirstRow(group) == row) {
        entries[group] = loadEntry(lookup.getAddress(group), row);
      }
      addRow(entries[group], row);
    }
    attempt.deferWrite(this::storeEntries);
    return step.layout().buildRecords(input.origin(), emissions);
  }

  private KeyWindows loadEntry(int address, int row) {
    AllocationBudget.chargeBytes(address == StateTable.ABSENT ? 0 : table.getValueLength(address));
    KeyWindows entry =
        address == StateTable.ABSENT
            ? new KeyWindows()
            : KeyWindows.readEntry(table, address, attempt.getState());
    long lastNanos = address == StateTable.ABSENT ? nowNanos : table.getTimeNanos(address);
    if (nowNanos - lastNanos >= timing.idleNanos()) {
      emitWindows(entry.splitWindows(this::isEmittable), row);
    }
    if (lastNanos <= expiredUntilNanos && entry.windows.isEmpty()) {
      entry = new KeyWindows();
    }
    long partitionId = input.origin().partitionId();
    entry.singlePartition =
        entry.windows.isEmpty() || (entry.singlePartition && entry.partitionId == partitionId);
    entry.partitionId = partitionId;
    entry.fixedWidthKey = input.keys() instanceof LongColumn;
    return entry;
  }

  private void addRow(KeyWindows entry, int row) {
    long timeNanos = times.getLong(row);
    long marginNanos = timing.sizeNanos() + timing.latenessNanos();
    if (times.isNull(row)
        || timeNanos <= Long.MIN_VALUE + marginNanos
        || timeNanos > Long.MAX_VALUE - marginNanos) {
      attempt.failRow(
          input,
          row,
          step.property(),
          "the event time is " + (times.isNull(row) ? "null" : "out of range"));
      return;
    }
    long startNanos = timeNanos - Math.floorMod(timeNanos, timing.sizeNanos());
    boolean late =
        startNanos + timing.sizeNanos() <= entry.watermarkNanos
            || timeNanos > nowNanos + timing.maxSkewNanos();
    OpenWindow window = late ? null : entry.findWindow(step.logicHash(), epoch, startNanos);
    if (window == null) {
      window = createWindow(startNanos, row);
      if (!late) {
        entry.addWindow(window);
      }
    }
    window.recordCount++;
    Aggregate.Accumulator[] accumulators = window.decodeAccumulators(aggregates);
    for (int i = 0; i < arguments.length; i++) {
      if (!aggregates.get(i).addValue(accumulators[i], arguments[i], row, timeNanos)) {
        attempt.failRow(input, row, aggregates.get(i).property(), "integer overflow");
      }
    }
    if (late) {
      window.partial = true;
      emitWindow(window, row, "/late", true);
      return;
    }
    entry.watermarkNanos = Math.max(entry.watermarkNanos, timeNanos - timing.latenessNanos());
    if (entry.windows.size() > 1 && entry.windows.getFirst().startNanos < entry.watermarkNanos) {
      emitWindows(
          entry.removeWindows(open -> open.endNanos <= entry.watermarkNanos && isEmittable(open)),
          row);
    }
  }

  private OpenWindow createWindow(long startNanos, int row) {
    OpenWindow window =
        new OpenWindow(step.logicHash(), epoch, startNanos, startNanos + timing.sizeNanos());
    scratch.clear();
    step.layout().writeFields(scratch, keptFields, row);
    window.encodedFields = scratch.toByteArray();
    return window;
  }

  /** A window of an earlier epoch may have no barrier left that would emit it. */
  private boolean isEmittable(OpenWindow window) {
    return window.logicHash == step.logicHash() && window.epoch <= epoch;
  }

  private void emitWindows(List<OpenWindow> windows, int row) {
    for (OpenWindow window : windows) {
      emitWindow(window, row, "/w" + emittedCount++, false);
    }
  }

  private void emitWindow(OpenWindow window, int row, String suffix, boolean late) {
    emissions.add(
        new WindowLayout.Emission(
            window,
            keys.copyKey(keys.getGroup(row)),
            input.keys() instanceof LongColumn,
            input.originRows()[row],
            Rows.getSuffix(input, row) + suffix,
            late));
  }

  private void storeEntries() {
    ByteWriter value = new ByteWriter(256);
    for (int group = 0; group < entries.length; group++) {
      entries[group].writeEntry(value, scratch, aggregates);
      lookup.putEntry(group, nowNanos, value);
    }
  }
}
