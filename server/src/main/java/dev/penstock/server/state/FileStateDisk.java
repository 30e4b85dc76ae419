package dev.penstock.server.state;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.penstock.operator.state.StateDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps spilled tables in the files of one directory. Nothing is recovered after a restart, so
 * there is no manifest and no stored format. journal/state-on-disk.md compares it with RocksDB.
 */
public final class FileStateDisk implements StateDisk {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileStateDisk.class);
  private static final long MAX_RUN_BYTES = 32 << 20;

  private final Path directory;
  private final long maxIndexBytes;
  private final long maxRunBytes;
  private final AtomicLong nextFileId = new AtomicLong();
  private final AtomicLong fileBytes = new AtomicLong();
  private final AtomicLong indexBytes = new AtomicLong();
  private final Map<FileChannel, Path> paths = new ConcurrentHashMap<>();
  private final Set<RunMap> failedMaps = ConcurrentHashMap.newKeySet();
  private final Executor deleter =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("state-deleter").daemon().factory());

  /**
   * Deletes what an earlier process has left in {@code directory}.
   *
   * @param maxIndexBytes the memory of filters and indexes. Further files have no filter, and an
   *     index of 1/2,000 of their size.
   */
  public FileStateDisk(Path directory, long maxIndexBytes) throws IOException {
    this(directory, maxIndexBytes, Math.min(MAX_RUN_BYTES, maxIndexBytes / 4));
  }

  FileStateDisk(Path directory, long maxIndexBytes, long maxRunBytes) throws IOException {
    this.directory = directory;
    this.maxIndexBytes = maxIndexBytes;
    this.maxRunBytes = maxRunBytes;
    if (Files.isDirectory(directory)) {
      MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public SortedFileMap createMap() {
    return new RunMap(this, maxRunBytes);
  }

  @Override
  public boolean isWritable() {
    return failedMaps.isEmpty();
  }

  @Override
  public long getSizeBytes() {
    return fileBytes.get();
  }

  long getIndexBytes() {
    return indexBytes.get();
  }

  boolean hasIndexMemory(boolean isOldestRun) {
    return indexBytes.get() < (isOldestRun ? maxIndexBytes - maxIndexBytes / 4 : maxIndexBytes);
  }

  void addUsage(long addedFileBytes, long addedIndexBytes) {
    fileBytes.addAndGet(addedFileBytes);
    indexBytes.addAndGet(addedIndexBytes);
  }

  void recordWrite(RunMap map, boolean hasFailed) {
    if (hasFailed) {
      failedMaps.add(map);
    } else {
      failedMaps.remove(map);
    }
  }

  void runInBackground(Runnable deletion) {
    deleter.execute(deletion);
  }

  FileChannel createFile() {
    try {
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
      }
      Path path = directory.resolve(nextFileId.incrementAndGet() + ".run");
      FileChannel channel =
          FileChannel.open(
              path,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
      paths.put(channel, path);
      return channel;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void deleteFile(FileChannel channel) {
    Path path = Objects.requireNonNull(paths.remove(channel));
    try (channel) {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete spilled state: path={}, error={}", path, e.toString());
    }
  }
}
