package dev.penstock.operator.state;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Where tables spill. It is a cache of the logs, and need not survive the process. Thread-safe. */
public interface StateDisk {
  /** Creates an empty map, without I/O. */
  SortedFileMap createMap();

  /** Returns false while the latest write of some map has failed. It does no I/O. */
  boolean isWritable();

  /** Returns the size of all maps' files. It does no I/O. */
  long getSizeBytes();

  /**
   * A map in the unsigned order of its keys, which start with a position: the byte 0 or 1, and a
   * hash of four bytes. One thread may write while another reads. A failed read throws {@link
   * java.io.IOError}, because only a replay of the log can repair the map.
   */
  interface SortedFileMap {
    /** Applies all of {@code writes} or none. They ascend by key, and a null value deletes. */
    void writeEntries(Consumer<BiConsumer<byte[], byte @Nullable []>> writes) throws IOException;

    /** Visits the value of each key that is present, one at a time, with the key's index. */
    void readValues(List<byte[]> keys, ObjIntConsumer<byte[]> visitor);

    /** Visits the entries from one position up to another, until {@code visitor} returns false. */
    void scanEntries(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);

    /** Deletes the map in the background. No call may be in progress, or follow. */
    void delete();
  }
}
