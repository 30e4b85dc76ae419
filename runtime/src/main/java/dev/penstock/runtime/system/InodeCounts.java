package dev.penstock.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The inodes of a file system, which the JDK does not report.
 *
 * @param totalCount 0 if the file system has no fixed number, or the system is not 64-bit Linux
 */
record InodeCounts(long totalCount, long freeCount) {
  /** The reclamation of one segment creates a file for each log before it frees any. */
  private static final int MAX_RESERVE_COUNT = 8192;

  private static final int RESERVE_DIVISOR = 8;

  // The layout of struct statvfs, in longs.
  private static final int FIELD_COUNT = 32;
  private static final int TOTAL_INDEX = 5;
  private static final int AVAILABLE_INDEX = 7;

  @SuppressWarnings("restricted")
  private static final class Library {
    static final MethodHandle STATVFS =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("statvfs"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
  }

  static InodeCounts readCounts(Path path) throws IOException {
    if (!System.getProperty("os.name").equals("Linux") || ADDRESS.byteSize() != Long.BYTES) {
      return new InodeCounts(0, 0);
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment fields = arena.allocate(JAVA_LONG, FIELD_COUNT);
      return (int) Library.STATVFS.invokeExact(arena.allocateFrom(path.toString()), fields) == 0
          ? new InodeCounts(
              fields.getAtIndex(JAVA_LONG, TOTAL_INDEX),
              fields.getAtIndex(JAVA_LONG, AVAILABLE_INDEX))
          : new InodeCounts(0, 0);
    } catch (Throwable e) {
      throw new IOException("Cannot count the inodes of path=" + path, e);
    }
  }

  /** Returns whether only the reserve is free, or less. */
  boolean isExhausted() {
    return freeCount >= 0 && freeCount < Math.min(MAX_RESERVE_COUNT, totalCount / RESERVE_DIVISOR);
  }
}
