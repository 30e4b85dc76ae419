package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A file of the write-ahead log, which successive segments reuse. It is created on first use by a
 * worker, and its handle is shared by all workers.
 */
final class SegmentFile {
  static final String NAME_PREFIX = "wal-";
  private static final int ZERO_FILL_BYTES = 1 << 20;

  private final Disk disk;
  private final String name;
  private final int capacity;
  private volatile Disk.@Nullable File handle;
  private volatile boolean isNameSynced;

  SegmentFile(Disk disk, String name, int capacity, Disk.@Nullable File handle) {
    this.disk = disk;
    this.name = name;
    this.capacity = capacity;
    this.handle = handle;
    this.isNameSynced = handle != null;
  }

  String getName() {
    return name;
  }

  int getCapacity() {
    return capacity;
  }

  Disk.File getHandle() throws IOException {
    Disk.File file = handle;
    if (file == null) {
      file = disk.openFile(name);
      handle = file;
    }
    return file;
  }

  /** Syncs the content, and the name of a new file. */
  void sync() throws IOException {
    if (!isNameSynced) {
      disk.syncDirectory();
      isNameSynced = true;
    }
    getHandle().sync();
  }

  /** Writes every block, in small synced steps so that commits do not wait behind them. */
  void preallocate() throws IOException {
    Disk.File file = getHandle();
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(capacity, ZERO_FILL_BYTES));
    for (int position = 0; position < capacity; position += zeros.capacity()) {
      file.write(position, zeros.clear().limit(Math.min(zeros.capacity(), capacity - position)));
      sync();
    }
  }

  /** Erases the header, so that recovery ignores the content. */
  void invalidate() throws IOException {
    getHandle().write(0, ByteBuffer.allocate(Segment.HEADER_BYTES));
    getHandle().sync();
  }

  void delete() throws IOException {
    Disk.File file = handle;
    if (file != null) {
      file.close();
    }
    disk.deleteFile(name);
  }
}
