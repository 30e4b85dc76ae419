package dev.penstock.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A flat directory of files. Every call blocks, so it belongs on a {@link Worker} or in start-up.
 */
public interface Disk {
  /** Returns the file names, sorted. */
  List<String> listFiles() throws IOException;

  /** Opens a file, creating it if absent. */
  File openFile(String name) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  /** Renames a file atomically, replacing {@code targetName}. Open handles stay valid. */
  void renameFile(String sourceName, String targetName) throws IOException;

  /** Makes creations, deletions and renames durable. */
  void syncDirectory() throws IOException;

  /** Returns the free space of the file system, or 0 if it is running out of inodes. */
  long getUsableBytes() throws IOException;

  /** An open file. Positional calls may run concurrently on several workers. */
  interface File extends Closeable {
    /** Writes all remaining bytes of {@code source}. */
    void write(long position, ByteBuffer source) throws IOException;

    /** Fills {@code target}, stopping early only at the end of the file. Returns the byte count. */
    int read(long position, ByteBuffer target) throws IOException;

    /** Calls {@code fdatasync}. After a failure the content of unsynced ranges is unknown. */
    void sync() throws IOException;

    long getSize() throws IOException;

    void truncate(long size) throws IOException;
  }
}
