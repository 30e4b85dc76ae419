package dev.penstock.core.data;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that derive from one partition entry, with their identities. Immutable.
 *
 * @param originRows for each row, its row in the entry; never decreasing
 * @param keys for each row, the key of its ingestor or keyed relay, whatever steps have done to
 *     that field
 * @param suffixes for each row, the text appended to its id: empty, or starting with {@code /}
 * @param provenance null if {@code origin} gives each row's id and revision
 */
public record Records(
    Origin origin,
    Batch batch,
    int[] originRows,
    Column keys,
    @Nullable BytesColumn suffixes,
    @Nullable Provenance provenance) {
  /** Occurs in an id only in the segment that names a window, such as {@code /w~3k}. */
  public static final char WINDOW_SEPARATOR = '~';

  /** Creates rows whose ids and revision follow from {@code origin}. */
  public Records(
      Origin origin, Batch batch, int[] originRows, Column keys, @Nullable BytesColumn suffixes) {
    this(origin, batch, originRows, keys, suffixes, null);
  }

  /** Returns the records of a partition entry. */
  public static Records of(Origin origin, Batch batch, Column keys) {
    int[] originRows = new int[batch.rowCount()];
    Arrays.setAll(originRows, row -> row);
    return new Records(origin, batch, originRows, keys, null);
  }

  /** Returns the approximate size of the fields, the suffixes and a key that is not a field. */
  public long getSizeBytes() {
    return batch.getSizeBytes()
        + (batch.columns().contains(keys) ? 0 : keys.getSizeBytes(getRowCount()))
        + (suffixes == null ? 0 : suffixes.getSizeBytes(getRowCount()))
        + (provenance == null ? 0 : provenance.batch().getSizeBytes());
  }

  public int getRowCount() {
    return batch.rowCount();
  }

  /** Returns the {@code _id} of {@code row}. */
  public String getId(int row) {
    return Origin.getIdPrefix(getPartitionId(row)) + getRecordNumber(row) + getSuffix(row);
  }

  /** Returns the partition in the id of {@code row}. */
  public long getPartitionId(int row) {
    return provenance == null ? origin.partitionId() : provenance.getPartitionId(row);
  }

  /** Returns the record number in the id of {@code row}. */
  public long getRecordNumber(int row) {
    return provenance == null
        ? origin.firstRecordNumber() + originRows[row]
        : provenance.getRecordNumber(row);
  }

  /** Returns the text after the record number in the id of {@code row}. */
  public String getSuffix(int row) {
    return suffixes == null ? "" : suffixes.getString(row);
  }

  /**
   * Returns the part of the suffix that follows the last window, or all of it without a window. It
   * has no restore tag.
   */
  public String getPathSuffix(int row) {
    String suffix = RestoreEpoch.removeTags(getSuffix(row));
    int start = suffix.indexOf('/', suffix.lastIndexOf(WINDOW_SEPARATOR));
    return start < 0 ? "" : suffix.substring(start);
  }

  /** Returns the {@code _revision} of {@code row}. */
  public long getRevision(int row) {
    return provenance == null ? origin.revision() : provenance.getRevision(row);
  }

  /** Returns the ingest time of {@code row}, or that at which a window or sort has emitted it. */
  public long getIngestTimeNanos(int row) {
    return provenance == null ? origin.ingestTimeNanos() : provenance.getIngestTimeNanos(row);
  }

  /** Returns the latest ingest time of the origin and the rows. */
  public long getLatestIngestTimeNanos() {
    long latestNanos = origin.ingestTimeNanos();
    for (int row = 0; provenance != null && row < getRowCount(); row++) {
      latestNanos = Math.max(latestNanos, provenance.getIngestTimeNanos(row));
    }
    return latestNanos;
  }

  /** Returns the same rows with other fields. */
  public Records withBatch(Batch replacement) {
    return new Records(origin, replacement, originRows, keys, suffixes, provenance);
  }

  public Records withOrigin(Origin replacement) {
    return new Records(replacement, batch, originRows, keys, suffixes, provenance);
  }

  public Records withOriginRows(int[] replacement) {
    return new Records(origin, batch, replacement, keys, suffixes, provenance);
  }

  public Records withKeys(Column replacement) {
    return new Records(origin, batch, originRows, replacement, suffixes, provenance);
  }

  /** Returns the rows with a provenance for which {@link Provenance#isRekeyed} is true. */
  public Records markRekeyed() {
    return new Records(
        origin, batch, originRows, keys, suffixes, Provenance.fromRecords(this).markRekeyed());
  }

  /** Returns the rows with the ids that the arguments give for each of them. */
  public Records withIds(long[] partitionIds, long[] recordNumbers, BytesColumn newSuffixes) {
    return new Records(
        origin,
        batch,
        originRows,
        keys,
        newSuffixes,
        Provenance.fromRecords(this).withRecords(partitionIds, recordNumbers));
  }

  public Records withSuffixes(BytesColumn replacement) {
    return new Records(origin, batch, originRows, keys, replacement, provenance);
  }

  /** Returns the rows {@code rows[0..count)}, in that order. */
  public Records selectRows(int[] rows, int count) {
    int[] selectedOriginRows = new int[count];
    for (int i = 0; i < count; i++) {
      selectedOriginRows[i] = originRows[rows[i]];
    }
    Batch selected = batch.selectRows(rows, count);
    // The key is usually still a field, and then its values are selected only once.
    int keyIndex = batch.columns().indexOf(keys);
    return new Records(
        origin,
        selected,
        selectedOriginRows,
        keyIndex < 0 ? keys.selectRows(rows, count) : selected.columns().get(keyIndex),
        suffixes == null ? null : suffixes.selectRows(rows, count),
        provenance == null ? null : new Provenance(provenance.batch().selectRows(rows, count)));
  }
}
