package dev.penstock.log;

import dev.penstock.log.storage.StorageConfig;

/**
 * The limits of one server's logs.
 *
 * @param chunkBytes the payload bytes of one replication message
 * @param windowBytes the most that one log leaves uncommitted, and one peer unacknowledged
 * @param catchUpBytesPerSecond the rate for lagging followers, on top of twice the live rate
 */
public record LogConfig(
    StorageConfig storage, int chunkBytes, int windowBytes, long catchUpBytesPerSecond) {
  public LogConfig {
    if (chunkBytes <= 0 || windowBytes < chunkBytes || catchUpBytesPerSecond <= 0) {
      throw new IllegalArgumentException(
          "Expected 0 < chunkBytes=%d <= windowBytes=%d and catchUpBytesPerSecond=%d > 0"
              .formatted(chunkBytes, windowBytes, catchUpBytesPerSecond));
    }
  }

  public static LogConfig createDefault() {
    StorageConfig storage =
        new StorageConfig(1 << 20, 64 << 20, 1L << 30, Long.MAX_VALUE, 256 << 20, 64 << 20);
    return new LogConfig(storage, 1 << 20, 16 << 20, 64 << 20);
  }

  /** Returns limits so small that a short simulation spills, recycles and misses the cache. */
  public static LogConfig createSmall() {
    StorageConfig storage =
        new StorageConfig(4 << 10, 16 << 10, 64 << 10, Long.MAX_VALUE, 64 << 10, 64 << 10);
    return new LogConfig(storage, 4 << 10, 64 << 10, 4 << 20);
  }

  public LogConfig withDiskBudgetBytes(long byteCount) {
    return withStorage(storage.retentionBytes(), byteCount, storage.cacheBytes());
  }

  public LogConfig withCacheBytes(long byteCount) {
    return withStorage(storage.retentionBytes(), storage.diskBudgetBytes(), byteCount);
  }

  private LogConfig withStorage(long retentionBytes, long diskBudgetBytes, long cacheBytes) {
    return new LogConfig(
        new StorageConfig(
            storage.minSegmentBytes(),
            storage.maxSegmentBytes(),
            retentionBytes,
            diskBudgetBytes,
            storage.reserveBytes(),
            cacheBytes),
        chunkBytes,
        windowBytes,
        catchUpBytesPerSecond);
  }
}
