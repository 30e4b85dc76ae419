package dev.penstock.server.state;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.penstock.operator.state.StateDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each spilled table in a RocksDB database. A spill is sorted, so it is ingested as one file
 * and passes neither a write-ahead log nor a memtable. The native library is loaded by the first
 * spill.
 */
public final class RocksStateDisk implements StateDisk {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksStateDisk.class);

  private final Path directory;
  private final long cacheBytes;
  private final AtomicLong nextMapId = new AtomicLong();

  private final Executor deleter =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("state-deleter").daemon().factory());
  private final Set<RocksMap> maps = ConcurrentHashMap.newKeySet();
  private final Set<RocksMap> failedMaps = ConcurrentHashMap.newKeySet();
  private @Nullable Options options;

  /** Deletes what an earlier process has left in {@code directory}. */
  public RocksStateDisk(Path directory, long cacheBytes) throws IOException {
    this.directory = directory.toAbsolutePath();
    this.cacheBytes = cacheBytes;
    deleteDirectory(directory);
  }

  @Override
  public SortedFileMap createMap() {
    RocksMap map =
        new RocksMap(this, directory.resolve(Long.toString(nextMapId.incrementAndGet())));
    maps.add(map);
    return map;
  }

  @Override
  public boolean isWritable() {
    return failedMaps.isEmpty();
  }

  @Override
  public long measureSizeBytes() {
    return maps.stream().mapToLong(RocksMap::measureSizeBytes).sum();
  }

  /** Call it before the process exits, which otherwise waits for the running compactions. */
  public void cancelCompactions() {
    maps.forEach(RocksMap::cancelCompactions);
  }

  void recordWrite(RocksMap map, boolean hasFailed) {
    if (hasFailed) {
      failedMaps.add(map);
    } else {
      failedMaps.remove(map);
    }
  }

  void deleteMap(RocksMap map, Path path) {
    failedMaps.remove(map);
    deleter.execute(() -> {
      map.closeDatabase();
      maps.remove(map);
      try {
        deleteDirectory(path);
      } catch (IOException e) {
        LOGGER.warn("Cannot delete spilled state: path={}, error={}", path, e.toString());
      }
    });
  }

  /** Returns the options of all maps, which share one cache and are never closed. */
  synchronized Options getOptions() throws IOException {
    if (options == null) {
      // A killed process would leave its copy of the library in the temporary directory.
      try {
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      } catch (UnsatisfiedLinkError e) {
        throw new IOException(
            "Cannot load RocksDB, is the file system mounted with noexec? directory=" + directory,
            e);
      }
      // Keys are scattered by their hashes, so the cache is for filters and indexes.
      BlockBasedTableConfig table =
          new BlockBasedTableConfig()
              .setBlockCache(new LRUCache(cacheBytes, -1, false, 0.95))
              .setFilterPolicy(new BloomFilter(10))
              .setIndexType(IndexType.kTwoLevelIndexSearch)
              .setPartitionFilters(true)
              .setCacheIndexAndFilterBlocks(true)
              .setCacheIndexAndFilterBlocksWithHighPriority(true)
              .setPinTopLevelIndexAndFilter(true);
      options =
          new Options()
              .setCreateIfMissing(true)
              .setTableFormatConfig(table)
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setCompactionStyle(CompactionStyle.UNIVERSAL)
              .setCompactionOptionsUniversal(
                  new CompactionOptionsUniversal()
                      .setMaxSizeAmplificationPercent(70)
                      .setSizeRatio(30))
              .setLevel0FileNumCompactionTrigger(5)
              // A stall would last for as long as the disk is full. RocksMap has its own.
              .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
              .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
              .setSoftPendingCompactionBytesLimit(0)
              .setHardPendingCompactionBytesLimit(0)
              .setMaxBackgroundJobs(4)
              .setTargetFileSizeBase(128 << 20)
              .setAllowFAllocate(false)
              .setBytesPerSync(1 << 20)
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setMaxLogFileSize(1 << 20)
              .setKeepLogFileNum(2)
              .setStatsDumpPeriodSec(0);
    }
    return options;
  }

  private static void deleteDirectory(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
