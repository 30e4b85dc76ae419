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
import java.util.regex.Pattern;

/** One run of a {@link WindowStep}. Each key's entry is decoded and encoded once. */
final class WindowBatch {
  /** About what an open window occupies beside its fields. */
  private static final int WINDOW_BYTES = 192;

  /** A key with more open windows stores its large records in {@link LargeFields}. */
  private static final int MAX_INLINE_WINDOW_COUNT = 2;

  /** Starts the id suffix of a window that a barrier has split upstream. */
  private static final Pattern FLUSH_SUFFIX = Pattern.compile("/r[0-9]+p[0-9]+/");

  private final WindowStep step;
  private final WindowTiming timing;
  private final List<Aggregate> aggregates;
  private final Records input;
  private final Attempt attempt;
  private final long epoch;
  private final long nowNanos;
  private final long expiredUntilNanos;
  private final WindowCloser closer;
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

  /** The boundaries around the latest event time, which the next rows mostly share. */
  private long[] boundaries = {0, 0};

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
    closer = new WindowCloser(step, attempt.getState(), input.origin());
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
    LargeFields largeFields = new LargeFields(step.declaration(), attempt.getState());
    largeFields.loadFields(emissions);
    attempt.deferWrite(() -> storeEntries(largeFields));
    return step.layout().buildRecords(input.origin(), emissions);
  }

  private KeyWindows loadEntry(int address, int row) {
    AllocationBudget.chargeBytes(address == StateTable.ABSENT ? 0 : table.getValueLength(address));
    KeyWindows entry =
        address == StateTable.ABSENT
            ? new KeyWindows()
            : KeyWindows.readEntry(table, address, attempt.getState());
    // One call may emit all of a key's windows, so their size must stay bounded.
    AllocationBudget.chargeBytes(entry.countReferencedBytes());
    long lastNanos = address == StateTable.ABSENT ? nowNanos : table.getTimeNanos(address);
    if (entry.emittedPartitionId == 0
        && closer.hasOtherIngestors(entry)
        && entry.mayHaveEmitted()) {
      // Until now, the junction had only one ingestor.
      entry.emittedPartitionId = entry.partitionId;
    }
    if (entry.progress != null) {
      emitWindows(closer.removeCompleteWindows(entry), row);
    }
    if (closer.isIdle(lastNanos)) {
      emitWindows(closer.splitIdleWindows(entry), row);
    }
    if (lastNanos <= expiredUntilNanos && entry.windows.isEmpty()) {
      entry = new KeyWindows();
    }
    if (step.inheritsTable() && entry.stateId != attempt.getState().stateId()) {
      entry.resetWatermark(attempt.getState().stateId());
    }
    long partitionId = input.origin().partitionId();
    if (entry.progress != null) {
      entry.progress.sources.removeIf(closer::hasEnded);
    } else if (closer.hasOtherIngestors(entry) || timing.isSort()) {
      boolean isNew = entry.watermarkNanos == Long.MIN_VALUE;
      entry.progress = new KeyProgress(isNew ? nowNanos : 0);
      if (!isNew) {
        entry.progress.advanceSource(entry.partitionId, entry.watermarkNanos, lastNanos);
      }
    }
    entry.singlePartition =
        closer.getOwnerId(entry, partitionId) == partitionId
            && (entry.windows.isEmpty()
                || (entry.singlePartition && entry.partitionId == partitionId));
    entry.partitionId = partitionId;
    entry.fixedWidthKey = input.keys() instanceof LongColumn;
    return entry;
  }

  private void addRow(KeyWindows entry, int row) {
    long timeNanos = times.getLong(row);
    if (times.isNull(row) || !timing.isInRange(timeNanos)) {
      failRow(row, times.isNull(row) ? "null" : "out of range");
      return;
    }
    boolean isSkewed = timeNanos > nowNanos + timing.maxSkewNanos();
    WindowBoundaries rule = timing.boundaries();
    if (rule != null) {
      addToWindows(entry, row, rule, isSkewed);
    } else if (isSkewed) {
      failRow(row, "more than maxClockSkew after the ingest time");
    } else if (entry.hasReleasedAfter(timeNanos)) {
      failRow(row, SortOrderStep.REASON);
    } else {
      entry.insertWindow(createWindow(entry, timeNanos, timeNanos + 1, encodeFields(row)));
    }
    if (!isSkewed && !isUnorderedFlush(row)) {
      advanceWatermark(entry, row, timeNanos);
    }
  }

  /**
   * A barrier waits for neither the lateness nor another partition, so its windows prove nothing
   * about earlier ones.
   */
  private boolean isUnorderedFlush(int row) {
    return input.suffixes() != null && FLUSH_SUFFIX.matcher(Rows.getSuffix(input, row)).lookingAt();
  }

  /**
   * Adds the row to each of its windows that is open, and emits it alone for each of the others.
   */
  private void addToWindows(KeyWindows entry, int row, WindowBoundaries rule, boolean isSkewed) {
    long timeNanos = times.getLong(row);
    int count = rule.stepCount();
    if (boundaries.length != 2 * count
        || timeNanos < boundaries[count - 1]
        || timeNanos >= boundaries[count]) {
      boundaries = rule.listBoundaries(timeNanos);
    }
    if (step.followsFormerWindow() && !isSkewed && !entry.mayHaveEmitted()) {
      // If the former window would have accepted this record, it has had none beyond that time.
      entry.splitUntilNanos = boundaries[2 * count - 1] + timing.latenessNanos();
    }
    byte[] fields = null;
    for (int i = 0; i < count; i++) {
      long endNanos = boundaries[count + i];
      boolean late = isSkewed || endNanos <= entry.watermarkNanos;
      OpenWindow window = late ? null : entry.findWindow(step.logicHash(), epoch, boundaries[i]);
      if (window == null) {
        fields = fields == null ? encodeFields(row) : fields;
        if (count > 1) {
          AllocationBudget.chargeBytes(WINDOW_BYTES + (long) fields.length);
        }
        window = createWindow(entry, boundaries[i], endNanos, fields);
        if (!late) {
          entry.addWindow(window);
        }
      }
      addValues(window, row);
      if (late) {
        window.partial = true;
        emitWindow(window, row, i == 0 ? "/late" : "/late" + i, true);
      }
    }
  }

  private void addValues(OpenWindow window, int row) {
    window.recordCount++;
    if (window.partitionId != input.origin().partitionId()) {
      window.partitionId = 0;
    }
    Aggregate.Accumulator[] accumulators = window.decodeAccumulators(aggregates);
    for (int i = 0; i < arguments.length; i++) {
      if (!aggregates.get(i).addValue(accumulators[i], arguments[i], row, times.getLong(row))) {
        attempt.failRow(input, row, aggregates.get(i).property(), "integer overflow");
      }
    }
  }

  private void advanceWatermark(KeyWindows entry, int row, long timeNanos) {
    boolean followsRecords = !closer.hasOtherIngestors(entry) && !timing.isSort();
    if (followsRecords) {
      entry.watermarkNanos =
          Math.max(entry.watermarkNanos, Math.min(timeNanos, nowNanos) - timing.latenessNanos());
    }
    if (entry.progress == null && timeNanos <= nowNanos) {
      if (entry.windows.size() > 1 && entry.windows.getFirst().startNanos < entry.watermarkNanos) {
        emitWindows(
            entry.removeWindows(
                open -> open.endNanos <= entry.watermarkNanos && closer.isEmittable(open)),
            row);
      }
      return;
    }
    KeyProgress progress = entry.progress == null ? new KeyProgress(0) : entry.progress;
    entry.progress = progress;
    String suffix = closer.hasOtherIngestors(entry) ? Rows.getSuffix(input, row) : "";
    for (long sourceId : SourceSuffix.parseSources(suffix, entry.partitionId)) {
      progress.advanceSource(sourceId, timeNanos - timing.latenessNanos(), nowNanos);
    }
    closer.markDueWindows(entry, timeNanos - timing.latenessNanos());
    emitWindows(closer.removeCompleteWindows(entry), row);
    if (followsRecords && progress.getMaxWatermarkNanos() <= entry.watermarkNanos) {
      entry.progress = null;
    }
  }

  private OpenWindow createWindow(KeyWindows entry, long startNanos, long endNanos, byte[] fields) {
    OpenWindow window = new OpenWindow(step.logicHash(), epoch, startNanos, endNanos);
    window.encodedFields = fields;
    window.partitionId = entry.partitionId;
    if (entry.progress != null) {
      closer.markIfDue(window, entry.progress);
    }
    return window;
  }

  private byte[] encodeFields(int row) {
    scratch.clear();
    step.layout().writeFields(scratch, keptFields, row);
    return scratch.toByteArray();
  }

  private void failRow(int row, String description) {
    attempt.failRow(input, row, step.property(), "the event time is " + description);
  }

  private void emitWindows(List<OpenWindow> windows, int row) {
    for (OpenWindow window : windows) {
      emitWindow(window, row, "/w" + emittedCount++ + window.sourceSuffix, false);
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

  private void storeEntries(LargeFields largeFields) {
    largeFields.deleteFields(emissions);
    ByteWriter value = new ByteWriter(256);
    for (int group = 0; group < entries.length; group++) {
      if (entries[group].windows.size() > MAX_INLINE_WINDOW_COUNT
          && attempt.getState().separatesLargeFields()) {
        largeFields.storeFields(entries[group], keys.copyKey(group));
      }
      entries[group].writeEntry(value, scratch, aggregates);
      lookup.putEntry(group, nowNanos, value);
      if (entries[group].progress != null) {
        int keyGroup = group;
        closer.deferCompletion(
            entries[group], table.getDeferredKeys(), () -> keys.copyKey(keyGroup));
      }
    }
  }
}
