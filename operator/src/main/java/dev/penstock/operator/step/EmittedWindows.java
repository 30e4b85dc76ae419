package dev.penstock.operator.step;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.data.TimeRanges;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StreamHistory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Collects the windows or sorted records that one call emits, and builds their rows. Those have
 * {@link #SCHEMA}, with the fields and aggregates still encoded, because they can belong to several
 * versions of the step. {@link WindowLayout#decodeRows} completes them. Used once.
 */
final class EmittedWindows {
  // The first five are the fields that describe a window, in output order.
  static final int START = 0;
  static final int END = 1;
  static final int RECORD_COUNT = 2;
  static final int PARTIAL = 3;
  static final int VERSION = 4;

  /** Also the index of the route that the step selects, or 0. */
  static final int LATE = 5;

  /** The stream revision under which the row leaves. */
  static final int REVISION = 6;

  static final int FIELDS = 7;
  static final int AGGREGATES = 8;

  private static final Schema SCHEMA =
      Schema.of(
          new Field("start", FieldType.TIMESTAMP, false),
          new Field("end", FieldType.TIMESTAMP, false),
          new Field("recordCount", FieldType.INT, false),
          new Field("partial", FieldType.BOOL, false),
          new Field("version", FieldType.INT, false),
          new Field("late", FieldType.BOOL, false),
          new Field("revision", FieldType.INT, false),
          new Field("fields", FieldType.BYTES, false),
          new Field("aggregates", FieldType.BYTES, false));

  /** Without a lag, the row would have left by the ingest time {@code latestNanos}. */
  private record Row(
      OpenWindow window, byte[] key, long incompleteUntilNanos, boolean isLate, long latestNanos) {}

  private final WindowStep step;
  private final Junction.StateContext state;
  private final StreamHistory history;
  private final LargeFields largeFields;
  private final List<Row> rows = new ArrayList<>();
  private final List<Integer> originRows = new ArrayList<>();
  private boolean fixedWidthKey;

  EmittedWindows(WindowStep step, Junction.StateContext state, StreamHistory history) {
    this.step = step;
    this.state = state;
    this.history = history;
    largeFields = new LargeFields(step.declaration(), state);
  }

  /** Adds a window of {@code entry}. {@code originRow} is the input row that has emitted it. */
  void addWindow(OpenWindow window, KeyWindows entry, byte[] key, int originRow, boolean isLate) {
    addWindow(window, entry, key, originRow, isLate, Long.MAX_VALUE);
  }

  /** As above, for an input row with the ingest time {@code rowNanos}. */
  void addWindow(
      OpenWindow window,
      KeyWindows entry,
      byte[] key,
      int originRow,
      boolean isLate,
      long rowNanos) {
    long incompleteUntilNanos =
        history.getGapNanos() == 0
            ? entry.incompleteUntilNanos
            : Math.max(
                entry.incompleteUntilNanos,
                step.timing().getEventTimeLimitNanos(history.getGapNanos()));
    if (step.timing().isSilence()) {
      incompleteUntilNanos = Long.MIN_VALUE;
    }
    // A missing record up to one gap before a session would belong to it.
    long marginNanos = window.isSession ? step.timing().sizeNanos() : 0;
    window.partial |= isLate || window.startNanos - marginNanos < incompleteUntilNanos;
    if (window.isEarly) {
      window.arrivalNanos = Math.max(window.arrivalNanos, entry.findLatestRecordNanos());
    }
    if (!isLate && !window.isEarly && window.dueNanos != 0 && !step.timing().isSort()) {
      // The entry that completes it can have a slower clock, for which its times would be skewed.
      window.arrivalNanos = Math.max(window.arrivalNanos, window.endNanos);
    }
    if (!isLate) {
      window.version++;
      if (entry.retained != null) {
        retainWindow(window, entry, entry.retained, key);
      }
    }
    fixedWidthKey = entry.fixedWidthKey;
    rows.add(
        new Row(
            window,
            key,
            incompleteUntilNanos,
            isLate || window.isReordered,
            isLate ? rowNanos : Math.min(rowNanos, findLatestEmissionNanos(window, entry))));
    originRows.add(originRow);
  }

  /**
   * The entry that finds a row due can be ahead by the lag of another input. With that time, the
   * row's key would look idle downstream.
   */
  private long findLatestEmissionNanos(OpenWindow window, KeyWindows entry) {
    long dueNanos = window.dueNanos;
    if (dueNanos == 0 && entry.lastNanos != 0 && state.otherIngestorsNanos() != Long.MAX_VALUE) {
      dueNanos = entry.lastNanos + step.timing().idleNanos();
    }
    return dueNanos == 0 ? Long.MAX_VALUE : dueNanos + Holder.MAX_EMISSION_DELAY_NANOS;
  }

  private void retainWindow(
      OpenWindow window, KeyWindows entry, RetainedWindows retained, byte[] key) {
    LargeFields.Reference reference = window.fieldsReference;
    window.encodedFields = largeFields.loadFields(window, key);
    window.fieldsReference = null;
    retained.addWindow(window, entry, step);
    window.fieldsReference = reference;
  }

  int getRowCount() {
    return rows.size();
  }

  /** Deletes the stored fields of the windows. Call it after {@link #buildRows}. */
  void deleteLargeFields() {
    rows.forEach(row -> largeFields.deleteFields(row.window, row.key));
  }

  Records buildRows(Origin origin, long nowNanos) {
    int rowCount = rows.size();
    long[][] numbers = new long[FIELDS][rowCount];
    ColumnBuilder fields = new ColumnBuilder(FieldType.BYTES, rowCount);
    ColumnBuilder aggregates = new ColumnBuilder(FieldType.BYTES, rowCount);
    List<Provenance.Row> provenance = new ArrayList<>(rowCount);
    ByteWriter scratch = new ByteWriter(64);
    for (int index = 0; index < rowCount; index++) {
      Row row = rows.get(index);
      OpenWindow window = row.window;
      long revision = getEmissionRevision(window);
      numbers[START][index] = window.startNanos;
      numbers[END][index] = window.endNanos - (window.isSession ? 1 : 0);
      numbers[RECORD_COUNT][index] = window.recordCount;
      boolean isPartial = window.partial || window.isEarly;
      numbers[PARTIAL][index] = isPartial ? 1 : 0;
      numbers[VERSION][index] = window.version;
      numbers[LATE][index] =
          step.timing().isSilence() ? SilenceBatch.selectRoute(window) : row.isLate ? 1 : 0;
      numbers[REVISION][index] = revision;
      byte[] encodedFields = largeFields.loadFields(window, row.key);
      fields.appendBytes(encodedFields, 0, encodedFields.length);
      window.encodeAggregates(step.layout().aggregates(), scratch);
      aggregates.appendBytes(scratch.getData(), 0, scratch.getLength());
      provenance.add(
          new Provenance.Row(
              window.partitionId,
              window.recordNumber,
              window.recordRevision == 0 ? revision : window.recordRevision,
              window.laggingInputNanos,
              row.incompleteUntilNanos,
              step.timing().boundaries() == null ? window.isPartialRecord : isPartial,
              // A drain or split has the time of its input stream, which can precede a re-keyed
              // row.
              Math.max(Math.min(nowNanos, row.latestNanos), window.arrivalNanos),
              getKind(),
              step.timing().isSort() ? window.startNanos : numbers[END][index]));
    }
    List<Column> columns = new ArrayList<>(SCHEMA.size());
    for (long[] values : numbers) {
      columns.add(new LongColumn(values, null));
    }
    columns.add(fields.build());
    columns.add(aggregates.build());
    Records records =
        new Records(
            origin,
            new Batch(SCHEMA, rowCount, columns),
            Ints.toArray(originRows),
            buildKeys(),
            buildSuffixes(),
            Provenance.fromRows(provenance));
    // A sort changes no content.
    return step.timing().isSort()
        ? records
        : RestoreTags.tagRows(
            records, state.restores().epoch(), i -> rows.get(i).window.recordNumber);
  }

  /** Returns the times of {@code rows}, which have {@link #SCHEMA}. */
  static HeldTimes getTimes(Records rows) {
    if (rows.getRowCount() == 0) {
      return HeldTimes.NONE;
    }
    LongSummaryStatistics starts = summarizeColumn(rows, START);
    LongSummaryStatistics ends = summarizeColumn(rows, END);
    return new HeldTimes(
        TimeRanges.of(starts.getMin(), ends.getMax() - 1),
        TimeRanges.of(ends.getMin() - 1, ends.getMax()));
  }

  private static LongSummaryStatistics summarizeColumn(Records rows, int index) {
    long[] values = ((LongColumn) rows.batch().columns().get(index)).values();
    return Arrays.stream(values, 0, rows.getRowCount()).summaryStatistics();
  }

  private Provenance.Kind getKind() {
    return switch (step.timing().kind()) {
      case FIXED, SESSION -> Provenance.Kind.WINDOW;
      case SORT -> Provenance.Kind.SORTED_RECORD;
      case SILENCE -> Provenance.Kind.RECORD;
    };
  }

  private long getEmissionRevision(OpenWindow window) {
    return window.findClosedRange(history) == null
        ? state.streamRevision()
        : step.getEmissionRevision(window.streamRevision, history, state);
  }

  private Column buildKeys() {
    ColumnBuilder keys =
        new ColumnBuilder(fixedWidthKey ? FieldType.INT : FieldType.BYTES, rows.size());
    for (Row row : rows) {
      if (fixedWidthKey) {
        keys.appendLong(ByteReader.readLong(row.key, 0));
      } else {
        keys.appendBytes(row.key, 0, row.key.length);
      }
    }
    return keys.build();
  }

  /** A window's suffix names its junction, because a record can be the first of several. */
  private BytesColumn buildSuffixes() {
    String junctionName =
        Records.WINDOW_SEPARATOR + Long.toString(state.streamPartitionId(), Character.MAX_RADIX);
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, rows.size());
    for (Row row : rows) {
      byte[] suffix = row.window.idSuffix;
      if (step.timing().isSilence()) {
        String segment =
            "/" + SilenceBatch.ROUTE_NAMES.get(SilenceBatch.selectRoute(row.window)) + junctionName;
        suffix = Bytes.concat(suffix, segment.getBytes(StandardCharsets.UTF_8));
      } else if (!step.timing().isSort()) {
        String index = row.window.slideIndex == 0 ? "" : Integer.toString(row.window.slideIndex);
        String version = row.window.version > 1 ? "." + row.window.version : "";
        String segment = row.isLate ? "/late" + index : "/w" + index + junctionName + version;
        suffix = Bytes.concat(suffix, segment.getBytes(StandardCharsets.UTF_8));
      }
      suffixes.appendBytes(suffix, 0, suffix.length);
    }
    return (BytesColumn) suffixes.build();
  }
}
