package dev.penstock.operator.step;

import com.google.common.math.LongMath;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;

/**
 * The emitted windows of one key that a {@code window} with {@code correctFor} can emit again.
 *
 * <p>A {@code resample} emits a whole gap for one read, and corrects all of it for as long as that
 * read is within its own {@code correctFor}. So windows are also kept for the longest span of event
 * time that the rows of one record have covered.
 */
final class RetainedWindows {
  /** Bounds the key's entry, which lists each run of consecutive windows. */
  private static final int MAX_RUN_COUNT = 1 << 18;

  /** In the stored {@link #maxPageBytes}, marks that the fields of the span follow. */
  private static final long SPAN_FLAG = 1L << 32;

  /** Has one page for each window. */
  final KeyArchive archive;

  /** That of the step which can decode the windows, or 0 after {@code correctFor} was removed. */
  private long logicHash;

  /** A window that ends at or before this may have been emitted without being retained. */
  private long finalUntilNanos = Long.MIN_VALUE;

  /** A window that starts before this may have a part that was not retained. */
  private long partialUntilNanos = Long.MIN_VALUE;

  private int maxPageBytes;

  private long maxSpanNanos;

  /** Whether the next fields describe the record of the key's latest row with an id suffix. */
  private boolean hasRecord;

  private long recordPartitionId;
  private long recordNumber;
  private long recordStartNanos;

  private RetainedWindows(KeyArchive archive) {
    this.archive = archive;
  }

  /**
   * Makes {@code entry} retain the windows of {@code step} and no others. Call it before any is
   * emitted.
   */
  static void prepareEntry(KeyWindows entry, WindowStep step) {
    long expectedHash = step.timing().hasCorrections() ? step.logicHash() : 0;
    RetainedWindows retained = entry.retained;
    if (expectedHash == 0 && (retained == null || retained.archive.isEmpty())) {
      entry.retained = null;
      return;
    }
    if (retained == null) {
      retained = new RetainedWindows(new KeyArchive());
      entry.retained = retained;
    }
    if (retained.logicHash != expectedHash) {
      retained.archive.removePagesBefore(Long.MAX_VALUE);
      retained.logicHash = expectedHash;
      retained.finalUntilNanos = entry.watermarkNanos;
      retained.partialUntilNanos = entry.splitUntilNanos;
    }
  }

  static RetainedWindows readWindows(ByteReader input) {
    RetainedWindows retained = new RetainedWindows(KeyArchive.readArchive(input));
    retained.logicHash = input.readLong();
    retained.finalUntilNanos = input.readLong();
    retained.partialUntilNanos = input.readVarint() ^ Long.MIN_VALUE;
    long pageBytesAndFlag = input.readVarint();
    retained.maxPageBytes = (int) pageBytesAndFlag;
    retained.hasRecord = (pageBytesAndFlag & SPAN_FLAG) != 0;
    if (retained.hasRecord) {
      retained.maxSpanNanos = input.readVarint();
      retained.recordPartitionId = input.readVarint();
      retained.recordNumber = input.readVarint();
      retained.recordStartNanos = input.readLong();
    }
    return retained;
  }

  void writeWindows(ByteWriter output) {
    archive.writeArchive(output);
    output.writeLong(logicHash);
    output.writeLong(finalUntilNanos);
    output.writeVarint(partialUntilNanos ^ Long.MIN_VALUE);
    output.writeVarint(maxPageBytes | (hasRecord ? SPAN_FLAG : 0));
    if (hasRecord) {
      output.writeVarint(maxSpanNanos);
      output.writeVarint(recordPartitionId);
      output.writeVarint(recordNumber);
      output.writeLong(recordStartNanos);
    }
  }

  /**
   * Notes a row that may be one of several of its record. Call it before the watermark advances.
   */
  void observeRow(long partitionId, long number, long timeNanos, boolean isInterval) {
    boolean isSameRecord = recordPartitionId == partitionId && recordNumber == number;
    // A gap that is too long for a resample has no rows until a late read divides it.
    if (hasRecord && (isSameRecord || isInterval)) {
      maxSpanNanos =
          Math.max(maxSpanNanos, LongMath.saturatedSubtract(timeNanos, recordStartNanos));
    }
    if (!hasRecord || !isSameRecord) {
      hasRecord = true;
      recordPartitionId = partitionId;
      recordNumber = number;
      recordStartNanos = timeNanos;
    }
  }

  /** Returns an upper bound on the size of the pages. */
  long getMaxSizeBytes() {
    return archive.getIndexes().countIndexes() * maxPageBytes;
  }

  long getPartialUntilNanos() {
    return partialUntilNanos;
  }

  boolean isFinal(long endNanos, KeyWindows entry, WindowTiming timing) {
    advanceFinalTime(entry, timing);
    return endNanos <= finalUntilNanos;
  }

  /** Retains a window that is being emitted, whose fields are inline. */
  void addWindow(OpenWindow window, KeyWindows entry, WindowStep step) {
    if (window.logicHash != logicHash) {
      partialUntilNanos = Math.max(partialUntilNanos, entry.splitUntilNanos);
      return;
    }
    WindowTiming timing = step.timing();
    byte[] page = KeyWindowsCodec.encodeWindow(window, step.layout().aggregates());
    IndexRuns indexes = archive.getIndexes();
    maxPageBytes = Math.max(indexes.isEmpty() ? 0 : maxPageBytes, page.length);
    archive.putPage(timing.getWindowIndex(window.startNanos), page);
    advanceFinalTime(entry, timing);
    archive.removePagesBefore(
        timing.getWindowIndex(
            LongMath.saturatedSubtract(finalUntilNanos, timing.getMaxSizeNanos())));
    while (indexes.countRuns() > MAX_RUN_COUNT) {
      long oldestIndex = indexes.findHigher(IndexRuns.NONE);
      archive.removePagesBefore(oldestIndex + 1);
      finalUntilNanos =
          Math.max(
              finalUntilNanos, oldestIndex * timing.getIndexUnitNanos() + timing.getMaxSizeNanos());
    }
  }

  /** The watermark of a key with several sources stays behind windows that were emitted as idle. */
  private void advanceFinalTime(KeyWindows entry, WindowTiming timing) {
    long reachedNanos =
        Math.max(
            entry.watermarkNanos,
            LongMath.saturatedSubtract(
                entry.splitUntilNanos,
                timing.getMaxSizeNanos() + timing.latenessNanos() + timing.maxSkewNanos()));
    long retentionNanos = LongMath.saturatedAdd(timing.correctionNanos(), maxSpanNanos);
    finalUntilNanos =
        Math.max(finalUntilNanos, LongMath.saturatedSubtract(reachedNanos, retentionNanos));
  }
}
