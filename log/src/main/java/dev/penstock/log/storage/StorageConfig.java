package dev.penstock.log.storage;

/**
 * The limits of one server's log storage.
 *
 * @param minSegmentBytes the size of the first segment; later ones double as they fill
 * @param maxSegmentBytes the size of a segment on a busy server with enough disk space
 * @param retentionBytes the size of the write-ahead log, in which released entries stay readable
 * @param diskBudgetBytes the most that all files may use
 * @param reserveBytes the free space of the file system that records must not use
 * @param cacheBytes the size of the cache of the newest entries, and the limit of unsynced bytes
 * @param compressionLevel the Zstandard level of spill files
 */
public record StorageConfig(
    int minSegmentBytes,
    int maxSegmentBytes,
    long retentionBytes,
    long diskBudgetBytes,
    long reserveBytes,
    long cacheBytes,
    int compressionLevel) {
  private static final int SMALLEST_SEGMENT_BYTES = 1 << 10;
  private static final int LARGEST_SEGMENT_BYTES = 1 << 29;

  public StorageConfig {
    if (minSegmentBytes < SMALLEST_SEGMENT_BYTES
        || maxSegmentBytes < minSegmentBytes
        || maxSegmentBytes > LARGEST_SEGMENT_BYTES) {
      throw new IllegalArgumentException(
          "Segment sizes must be ordered and between 1 KiB and 512 MiB: minSegmentBytes=%d, maxSegmentBytes=%d"
              .formatted(minSegmentBytes, maxSegmentBytes));
    }
    if (diskBudgetBytes < 32L * minSegmentBytes) {
      throw new IllegalArgumentException(
          "diskBudgetBytes=%d must be at least %d"
              .formatted(diskBudgetBytes, 32L * minSegmentBytes));
    }
    if (retentionBytes < 0 || reserveBytes < 0 || cacheBytes <= 0) {
      throw new IllegalArgumentException(
          "Expected retentionBytes=%d >= 0, reserveBytes=%d >= 0 and cacheBytes=%d > 0"
              .formatted(retentionBytes, reserveBytes, cacheBytes));
    }
  }
}
