package dev.penstock.operator.step;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateTable;
import dev.penstock.operator.state.TableLookup;
import dev.penstock.operator.step.IntervalCalculator.Interval;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of a {@link ResampleStep}. Each key's entry is decoded and encoded once. */
final class ResampleBatch {
  /** About what an output occupies beside the fields of its read. */
  private static final int OUTPUT_BYTES = 64;

  private static final int COST_PER_OUTPUT = 100;

  private final ResampleStep step;
  private final Records input;
  private final Attempt attempt;
  private final long nowNanos;
  private final LongUnaryOperator expiry;
  private final KeyIndex keys;
  private final StateTable table;
  private final TableLookup lookup;
  private final KeyReads[] entries;
  private final Vector times;
  private final Vector counters;
  private final IntervalCalculator calculator;

  ResampleBatch(ResampleStep step, Records input, Attempt attempt) {
    this.step = step;
    this.input = input;
    this.attempt = attempt;
    nowNanos = input.getLatestIngestTimeNanos();
    expiry = step.declaration().readExpiry(attempt.getState(), input.origin().revision());
    keys = new KeyIndex(input.keys(), input.getRowCount());
    table = step.declaration().openTable(attempt.getState());
    lookup = new TableLookup(table, keys, BatchLimit::checkLoadedBytes);
    entries = new KeyReads[keys.getGroupCount()];
    times = new Vector(input.batch().columns().get(step.timeIndex()), input.getRowCount());
    counters = new Vector(input.batch().columns().get(step.counterIndex()), input.getRowCount());
    calculator = new IntervalCalculator(step.intervalNanos(), step.createInnerReads());
  }

  Records processRows() {
    for (int row = 0; row < input.getRowCount() && attempt.getErrors().isEmpty(); row++) {
      int group = keys.getGroup(row);
      if (keys.getFirstRow(group) == row) {
        entries[group] = loadEntry(lookup.getAddress(group), row);
      }
      int outputStart = calculator.intervals.size();
      String error = addRow(entries[group], row);
      if (error != null) {
        attempt.failRow(input, row, step.property(), error);
      }
      chargeOutputs(row, calculator.intervals.size() - outputStart);
    }
    attempt.deferWrite(this::storeEntries);
    return buildRows();
  }

  private long getExpiredUntilNanos(int row) {
    return expiry.applyAsLong(StateDeclaration.getReadNanos(input, row));
  }

  private KeyReads loadEntry(int address, int row) {
    if (address == StateTable.ABSENT || table.getTimeNanos(address) <= getExpiredUntilNanos(row)) {
      return new KeyReads(step.intervalNanos(), new KeyArchive());
    }
    return KeyReads.readEntry(new ByteReader(table.readValue(address), 0), step.intervalNanos());
  }

  /** Returns why the row fails, or null. */
  private @Nullable String addRow(KeyReads entry, int row) {
    if (times.isNull(row) || counters.isNull(row)) {
      return times.isNull(row) ? "the event time is null" : "the counter is null";
    }
    long timeNanos = times.getLong(row);
    if (timeNanos > input.getIngestTimeNanos(row) + step.maxSkewNanos()) {
      return "the event time is more than maxClockSkew after the ingest time";
    }
    if (timeNanos < 0) {
      return "the event time is before 1970";
    }
    if (!step.arithmetic().isValid(counters.getLong(row))) {
      return step.arithmetic().rollover() == 0
          ? "the counter is not finite"
          : "the counter is negative, or not below rollover";
    }
    CounterRead read =
        new CounterRead(timeNanos, timeNanos / step.intervalNanos(), counters.getLong(row));
    if (timeNanos < entry.finalUntilNanos) {
      return step.correctionNanos() == 0
          ? "the read is older than the newest of its key, and the step has no correctFor"
          : "the read is more than correctFor older than the newest of its key";
    }
    List<CounterRead> reads =
        entry.loadNeighbors(
            read,
            index ->
                entry.archive.readPage(
                    openPageTable(),
                    keys.copyKey(keys.getGroup(row)),
                    index,
                    getExpiredUntilNanos(row)));
    if (reads == null) {
      return "the reads around it are older than expireAfter";
    }
    CounterRead stored = IntervalCalculator.findCeilingRead(reads, timeNanos);
    if (stored != null && stored.timeNanos == timeNanos) {
      if (stored.value == read.value) {
        return null;
      }
      if (step.correctionNanos() == 0) {
        return "its key has another value for that time, and the step has no correctFor";
      }
    }
    if (IntervalCalculator.hasRemovedDecreases(reads, timeNanos)) {
      return "the reads next to it had decreases and are no longer stored, so its effect on the rollovers of its interval is unknown";
    }
    try {
      calculator.addRead(reads, read, row);
    } catch (ArithmeticException _) {
      return "integer overflow";
    }
    entry.storeReads(reads, step.correctionNanos());
    return null;
  }

  private void chargeOutputs(int row, int outputCount) {
    long keyBytes = input.keys() instanceof BytesColumn column ? column.getLength(row) : Long.BYTES;
    long suffixBytes = input.suffixes() == null ? 0 : input.suffixes().getLength(row);
    AllocationBudget.chargeBytes(
        outputCount * (OUTPUT_BYTES + input.batch().getRowSizeBytes(row) + keyBytes + suffixBytes));
    WorkMeter.chargeCost((long) COST_PER_OUTPUT * outputCount);
  }

  private Records buildRows() {
    int count = calculator.intervals.size();
    int[] rows = new int[count];
    long[][] values = new long[step.outputIndexes().length][count];
    ByteWriter suffixes = new ByteWriter(2 * count);
    int[] suffixOffsets = new int[count + 1];
    BytesColumn inputSuffixes = input.suffixes();
    for (int i = 0, copyIndex = 0; i < count; i++) {
      Interval interval = calculator.intervals.get(i);
      rows[i] = interval.row();
      values[0][i] = interval.startNanos();
      values[1][i] = interval.startNanos() + step.intervalNanos();
      values[2][i] = interval.value();
      values[3][i] = interval.isEstimated() ? 1 : 0;
      values[4][i] = interval.version();
      values[5][i] = interval.change();
      copyIndex = i > 0 && rows[i - 1] == rows[i] ? copyIndex + 1 : 0;
      if (inputSuffixes != null) {
        suffixes.writeBytes(
            inputSuffixes.data(),
            inputSuffixes.offsets()[rows[i]],
            inputSuffixes.getLength(rows[i]));
      }
      byte[] segment = ("/" + copyIndex).getBytes(StandardCharsets.US_ASCII);
      suffixes.writeBytes(segment, 0, segment.length);
      suffixOffsets[i + 1] = suffixes.getLength();
    }
    return Rows.putColumns(
        input
            .selectRows(rows, count)
            .withSuffixes(new BytesColumn(suffixOffsets, suffixes.getData(), null)),
        step.outputSchema(),
        step.outputIndexes(),
        Arrays.stream(values).<Column>map(column -> new LongColumn(column, null)).toList());
  }

  private void storeEntries() {
    ByteWriter value = new ByteWriter(256);
    for (int group = 0; group < entries.length; group++) {
      if (entries[group].archive.needsFlush()) {
        entries[group].archive.flushPages(openPageTable(), keys.copyKey(group), nowNanos);
      }
      value.clear();
      entries[group].writeEntry(value);
      lookup.putEntry(group, nowNanos, value);
    }
    long expiryNanos = step.declaration().expiryNanos();
    if (expiryNanos != Long.MAX_VALUE) {
      step.declaration()
          .evictEntries(
              attempt.getState(),
              input.getRowCount(),
              attempt.getEvictionTimeNanos() - expiryNanos);
    }
  }

  private StateTable openPageTable() {
    return step.declaration().openHistoryTable(attempt.getState());
  }
}
