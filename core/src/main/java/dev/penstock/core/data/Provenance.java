package dev.penstock.core.data;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The id, revision and event-time progress of rows that a {@code window}, a {@code sort} or a keyed
 * relay has emitted. The {@link Origin} of such rows gives only their position in that node's
 * stream. Immutable.
 *
 * @param batch has {@link #SCHEMA}, and one row for each row that it describes
 */
public record Provenance(Batch batch) {
  /** The {@link Row#laggingInputNanos} of a row that proves no progress of its key. */
  public static final long NO_PROGRESS = Long.MAX_VALUE;

  /** The components of {@link Row}, in stored order. */
  public static final Schema SCHEMA =
      new Schema(
          Stream.of(
                  "partitionId",
                  "recordNumber",
                  "revision",
                  "laggingInputNanos",
                  "incompleteUntilNanos",
                  "flags",
                  "ingestTimeNanos")
              .map(name -> new Field(name, FieldType.INT, false))
              .toList());

  private static final int PARTITION_ID = 0;
  private static final int RECORD_NUMBER = 1;
  private static final int REVISION = 2;
  private static final int LAGGING_INPUT = 3;
  private static final int INCOMPLETE_UNTIL = 4;
  private static final int FLAGS = 5;
  private static final int INGEST_TIME = 6;

  private static final long PARTIAL_FLAG = 1;
  private static final long REKEYED_FLAG = 2;

  // Above the flags, the column has the ordinal of a Kind, and then Row.endNanos in milliseconds.
  private static final int KIND_SHIFT = 2;
  private static final int KIND_MASK = 3;
  private static final int END_SHIFT = 4;
  private static final long END_UNIT_NANOS = 1_000_000;

  private static final Kind[] KINDS = Kind.values();

  /** What a row has been in the last step that held it. The ordinals are stored. */
  @SuppressWarnings("EnumOrdinal")
  public enum Kind {
    /** No window or sort has held it. */
    RECORD,
    SORTED_RECORD,
    WINDOW;

    private long getBits() {
      return (long) ordinal() << KIND_SHIFT;
    }
  }

  /**
   * The provenance of one row.
   *
   * @param partitionId with {@code recordNumber}, the ingested record that the row's id starts with
   * @param revision the row's {@code _revision}
   * @param laggingInputNanos the latest ingest time at which the key arrived from a partition whose
   *     event time has not reached this row; 0 if there is no such partition, or {@link
   *     #NO_PROGRESS}
   * @param incompleteUntilNanos the stream may lack records of the key before this event time
   * @param isPartial whether the row is a partial window
   * @param ingestTimeNanos that of the row's emission. The origin has that of the slowest input
   * @param endNanos the {@code windowEnd} of a window, or the time by which a record was sorted
   */
  public record Row(
      long partitionId,
      long recordNumber,
      long revision,
      long laggingInputNanos,
      long incompleteUntilNanos,
      boolean isPartial,
      long ingestTimeNanos,
      Kind kind,
      long endNanos) {}

  public static Provenance fromRows(List<Row> rows) {
    long[][] columns = new long[SCHEMA.size()][rows.size()];
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      columns[PARTITION_ID][index] = row.partitionId;
      columns[RECORD_NUMBER][index] = row.recordNumber;
      columns[REVISION][index] = row.revision;
      columns[LAGGING_INPUT][index] = row.laggingInputNanos;
      columns[INCOMPLETE_UNTIL][index] = row.incompleteUntilNanos;
      columns[FLAGS][index] =
          (Math.floorDiv(row.endNanos, END_UNIT_NANOS) << END_SHIFT)
              | row.kind.getBits()
              | (row.isPartial ? PARTIAL_FLAG : 0);
      columns[INGEST_TIME][index] = row.ingestTimeNanos;
    }
    return fromColumns(columns, rows.size());
  }

  private static Provenance fromColumns(long[][] columns, int rowCount) {
    return new Provenance(
        new Batch(
            SCHEMA,
            rowCount,
            Arrays.stream(columns).<Column>map(values -> new LongColumn(values, null)).toList()));
  }

  /** Returns the provenance of {@code records}, or the one that their origin implies. */
  public static Provenance fromRecords(Records records) {
    if (records.provenance() != null) {
      return records.provenance();
    }
    int rowCount = records.getRowCount();
    Origin origin = records.origin();
    long[][] columns = new long[SCHEMA.size()][];
    Arrays.setAll(columns, _ -> new long[rowCount]);
    Arrays.fill(columns[PARTITION_ID], origin.partitionId());
    Arrays.setAll(columns[RECORD_NUMBER], records::getRecordNumber);
    Arrays.fill(columns[REVISION], origin.revision());
    Arrays.fill(columns[INCOMPLETE_UNTIL], Long.MIN_VALUE);
    Arrays.fill(columns[INGEST_TIME], origin.ingestTimeNanos());
    return fromColumns(columns, rowCount);
  }

  Provenance withRecords(long[] partitionIds, long[] recordNumbers) {
    List<Column> columns = new ArrayList<>(batch.columns());
    columns.set(PARTITION_ID, new LongColumn(partitionIds, null));
    columns.set(RECORD_NUMBER, new LongColumn(recordNumbers, null));
    return new Provenance(new Batch(SCHEMA, batch.rowCount(), columns));
  }

  Provenance markRekeyed() {
    long[] flags = new long[batch.rowCount()];
    Arrays.setAll(flags, row -> getValue(FLAGS, row) | REKEYED_FLAG);
    List<Column> columns = new ArrayList<>(batch.columns());
    columns.set(FLAGS, new LongColumn(flags, null));
    return new Provenance(new Batch(SCHEMA, flags.length, columns));
  }

  /** Returns whether the row's stream interleaves its key's records from several partitions. */
  public boolean isRekeyed(int row) {
    return (getValue(FLAGS, row) & REKEYED_FLAG) != 0;
  }

  public Kind getKind(int row) {
    return KINDS[(int) (getValue(FLAGS, row) >> KIND_SHIFT) & KIND_MASK];
  }

  /** Returns {@link Row#endNanos}, rounded down to a millisecond. */
  public long getEndNanos(int row) {
    return (getValue(FLAGS, row) >> END_SHIFT) * END_UNIT_NANOS;
  }

  public long getLaggingInputNanos(int row) {
    return getValue(LAGGING_INPUT, row);
  }

  public long getIncompleteUntilNanos(int row) {
    return getValue(INCOMPLETE_UNTIL, row);
  }

  public boolean isPartial(int row) {
    return (getValue(FLAGS, row) & PARTIAL_FLAG) != 0;
  }

  long getPartitionId(int row) {
    return getValue(PARTITION_ID, row);
  }

  long getRecordNumber(int row) {
    return getValue(RECORD_NUMBER, row);
  }

  long getRevision(int row) {
    return getValue(REVISION, row);
  }

  long getIngestTimeNanos(int row) {
    return getValue(INGEST_TIME, row);
  }

  private long getValue(int columnIndex, int row) {
    return ((LongColumn) batch.columns().get(columnIndex)).values()[row];
  }
}
