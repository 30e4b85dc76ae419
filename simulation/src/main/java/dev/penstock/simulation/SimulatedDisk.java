package dev.penstock.simulation;

import dev.penstock.runtime.Disk;
import dev.penstock.runtime.SpaceErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory disk with a page cache and injectable faults. A power loss keeps a random subset of
 * the unsynced sectors and directory operations.
 */
public final class SimulatedDisk implements Disk {
  /** Unwinds the task in which the server crashed. */
  static final class Crash extends Error {
    private static final long serialVersionUID = 1;
  }

  /** A backup of the whole disk. */
  public static final class Snapshot {
    private final Map<String, SparseBytes> contents = new TreeMap<>();

    private Snapshot() {}
  }

  private final RandomGenerator random;
  private final Map<String, Inode> files = new TreeMap<>();
  private final Map<String, Inode> durableFiles = new TreeMap<>();
  private final List<Runnable> unsyncedDirectoryOperations = new ArrayList<>();
  private long capacityBytes = 1L << 40;
  private long quotaBytes = 1L << 40;
  private long extraLatencyNanos;
  private long syncDelayNanos;
  private long busyNanos;
  private long syncCount;
  private long delayedSyncCount;
  private int failingSyncCount;
  private int failingDirectoryOpenCount;
  private boolean areWritesFailing;
  private Predicate<String> hasReadErrors = _ -> false;
  private int handleGeneration;
  private int operationsBeforeCrash;
  private @Nullable Runnable crash;

  /** Creates an empty disk. It is also usable without a {@link Simulation}. */
  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Copies the current content, unsynced writes included. */
  public Snapshot takeSnapshot() {
    Snapshot snapshot = new Snapshot();
    files.forEach((name, inode) -> snapshot.contents.put(name, inode.getContent().copy()));
    return snapshot;
  }

  /** Replaces the content. The server must be stopped. */
  public void restoreSnapshot(Snapshot snapshot) {
    wipe();
    snapshot.contents.forEach((name, content) -> files.put(name, new Inode(content)));
    durableFiles.putAll(files);
  }

  /** Deletes every file. The server must be stopped. */
  public void wipe() {
    closeFiles();
    files.clear();
    durableFiles.clear();
    unsyncedDirectoryOperations.clear();
  }

  /** Drops or tears unsynced writes and directory operations, and closes every handle. */
  public void losePower() {
    closeFiles();
    for (Runnable operation : unsyncedDirectoryOperations) {
      if (random.nextBoolean()) {
        operation.run();
      }
    }
    unsyncedDirectoryOperations.clear();
    files.clear();
    durableFiles.forEach((name, inode) -> {
      inode.losePower(random);
      files.put(name, new Inode(inode.getContent()));
    });
    durableFiles.putAll(files);
  }

  /** Flips a random bit of the byte at {@code position}. */
  public void flipBit(String name, long position) {
    Objects.requireNonNull(files.get(name), name).flipBit(position, random.nextInt(Byte.SIZE));
  }

  /** Flips a random bit among the written pages, if there are any. */
  public void flipRandomBit() {
    List<Runnable> candidates = new ArrayList<>();
    files.forEach((name, inode) -> {
      SparseBytes content = inode.getContent();
      for (long page : content.getUsedPagePositions()) {
        candidates.add(() -> flipBit(name, content.drawUsedPosition(page, random)));
      }
    });
    if (!candidates.isEmpty()) {
      candidates.get(random.nextInt(candidates.size())).run();
    }
  }

  /** Makes writes fail that would grow the files beyond {@code capacityBytes} in total. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Like {@link #setCapacityBytes}, but {@link #getUsableBytes} does not show the limit. */
  public void setQuotaBytes(long quotaBytes) {
    this.quotaBytes = quotaBytes;
  }

  /** Fails all reads of the files whose names match {@code hasReadErrors}. */
  public void setReadErrors(Predicate<String> hasReadErrors) {
    this.hasReadErrors = hasReadErrors;
  }

  /** Fails the next {@code count} syncs of the directory before they start. */
  public void failNextDirectoryOpens(int count) {
    failingDirectoryOpenCount = count;
  }

  /** Fails all writes with an error that is no lack of space. */
  public void setWritesFailing(boolean areWritesFailing) {
    this.areWritesFailing = areWritesFailing;
  }

  /** Fails the next {@code count} syncs. Their writes stay readable but may never be durable. */
  public void failNextSyncs(int count) {
    failingSyncCount = count;
  }

  /** Delays each of the server's worker tasks by {@code extraLatency}. */
  public void setExtraLatency(Duration extraLatency) {
    extraLatencyNanos = extraLatency.toNanos();
  }

  /** Makes each later sync of a file take {@code delay} longer. */
  public void setSyncDelay(Duration delay) {
    syncDelayNanos = delay.toNanos();
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(inode -> inode.getContent().getSize()).sum();
  }

  public long getSyncCount() {
    return syncCount;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File openFile(String name) {
    Inode existing = files.get(name);
    if (existing != null) {
      return new Handle(name, existing);
    }
    beginOperation();
    Inode inode = new Inode(new SparseBytes());
    files.put(name, inode);
    unsyncedDirectoryOperations.add(() -> durableFiles.put(name, inode));
    return new Handle(name, inode);
  }

  @Override
  public void deleteFile(String name) {
    beginOperation();
    if (files.remove(name) != null) {
      unsyncedDirectoryOperations.add(() -> durableFiles.remove(name));
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    beginOperation();
    Inode inode = files.remove(sourceName);
    if (inode == null) {
      throw new NoSuchFileException(sourceName);
    }
    files.put(targetName, inode);
    unsyncedDirectoryOperations.add(() -> {
      durableFiles.remove(sourceName);
      durableFiles.put(targetName, inode);
    });
  }

  @Override
  public void syncDirectory() throws IOException {
    if (failingDirectoryOpenCount > 0) {
      failingDirectoryOpenCount--;
      throw new FileSystemException("log", null, "Too many open files");
    }
    beginSync();
    unsyncedDirectoryOperations.forEach(Runnable::run);
    unsyncedDirectoryOperations.clear();
  }

  @Override
  public long getUsableBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  /** Takes the time of a sync, without an operation that a fault could interrupt. */
  void chargeSync() {
    busyNanos += 150_000;
    countDelayedSync();
  }

  /** Counts the syncs that have had a delay, which {@link #getBusyNanos} omits. */
  long getDelayedSyncCount() {
    return delayedSyncCount;
  }

  long getSyncDelayNanos() {
    return syncDelayNanos;
  }

  long getBusyNanos() {
    return busyNanos;
  }

  long getExtraLatencyNanos() {
    return extraLatencyNanos;
  }

  void crashAfter(int operationCount, Runnable crash) {
    this.operationsBeforeCrash = operationCount;
    this.crash = crash;
  }

  void closeFiles() {
    handleGeneration++;
    crash = null;
  }

  private void countDelayedSync() {
    if (syncDelayNanos > 0) {
      delayedSyncCount++;
    }
  }

  private void beginOperation() {
    if (crash != null && operationsBeforeCrash-- == 0) {
      crash.run();
      throw new Crash();
    }
    busyNanos += 10_000;
  }

  private void beginSync() {
    beginOperation();
    syncCount++;
    busyNanos += random.nextLong(150_000, random.nextInt(100) == 0 ? 10_000_000 : 1_000_000);
  }

  private final class Handle implements File {
    private final String name;
    private final Inode inode;
    private final int generation = handleGeneration;
    private boolean closed;

    Handle(String name, Inode inode) {
      this.name = name;
      this.inode = inode;
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      long size = getSize();
      beginOperation();
      if (areWritesFailing) {
        throw new IOException("Input/output error");
      }
      int length = source.remaining();
      if (position + length > size) {
        long freeBytes = Math.max(0, Math.min(capacityBytes, quotaBytes) - getUsedBytes());
        length = Math.clamp(size + freeBytes - position, 0, length);
      }
      if (length > 0) {
        byte[] bytes = new byte[length];
        source.get(bytes);
        inode.write(position, bytes);
      }
      if (source.hasRemaining()) {
        throw SpaceErrors.createNoSpaceError();
      }
    }

    @Override
    public int read(long position, ByteBuffer target) throws IOException {
      checkOpen();
      if (hasReadErrors.test(name)) {
        throw new IOException("Input/output error");
      }
      return inode.getContent().read(position, target);
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      beginSync();
      countDelayedSync();
      if (failingSyncCount > 0) {
        failingSyncCount--;
        inode.syncPartially(random);
        throw new IOException("Input/output error");
      }
      inode.sync();
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return inode.getContent().getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      checkOpen();
      beginOperation();
      inode.truncate(size);
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() throws IOException {
      if (closed || generation != handleGeneration) {
        throw new ClosedChannelException();
      }
    }
  }
}
