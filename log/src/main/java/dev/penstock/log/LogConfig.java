package dev.penstock.log;

import com.github.luben.zstd.Zstd;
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
  /** See journal/spill-compression.md for other levels and codecs. */
  private static final int COMPRESSION_LEVEL = 1;

  public LogConfig {
    if (chunkBytes <= 0 || windowBytes < chunkBytes || catchUpBytesPerSecond <= 0) {
      throw new IllegalArgumentException(
          "Expected 0 < chunkBytes=%d <= windowBytes=%d and catchUpBytesPerSecond=%d > 0"
              .formatted(chunkBytes, windowBytes, catchUpBytesPerSecond));
    }
  }

  public static LogConfig createDefault() {
    StorageConfig storage =
        new StorageConfig(
            1 << 20, 64 << 20, 1L << 30, Long.MAX_VALUE, 256 << 20, 64 << 20, COMPRESSION_LEVEL);
    return new LogConfig(storage, 1 << 20, 16 << 20, 64 << 20);
  }

  /** Returns limits so small that a short simulation spills, recycles and misses the cache. */
  public static LogConfig createSmall() {
    StorageConfig storage =
        new StorageConfig(
            4 << 10, 16 << 10, 64 << 10, Long.MAX_VALUE, 64 << 10, 64 << 10, COMPRESSION_LEVEL);
    return new LogConfig(storage, 4 << 10, 64 << 10, 4 << 20);
  }

  public LogConfig withDiskBudgetBytes(long byteCount) {
    return withStorage(byteCount, storage.cacheBytes(), storage.compressionLevel());
  }

  public LogConfig withCacheBytes(long byteCount) {
    return withStorage(storage.diskBudgetBytes(), byteCount, storage.compressionLevel());
  }

  /** Returns limits with which a simulation fills a disk whatever its entries hold. */
  public LogConfig withoutCompression() {
    return withStorage(storage.diskBudgetBytes(), storage.cacheBytes(), Zstd.minCompressionLevel());
  }

  private LogConfig withStorage(long diskBudgetBytes, long cacheBytes, int compressionLevel) {
    return new LogConfig(
        new StorageConfig(
            storage.minSegmentBytes(),
            storage.maxSegmentBytes(),
            storage.retentionBytes(),
            diskBudgetBytes,
            storage.reserveBytes(),
            cacheBytes,
            compressionLevel),
        chunkBytes,
        windowBytes,
        catchUpBytesPerSecond);
  }
}
