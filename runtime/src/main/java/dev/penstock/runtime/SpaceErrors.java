package dev.penstock.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Recognizes the failures that a deletion can end. The JDK reports an {@code errno} only as its
 * {@code strerror} text in the process's locale.
 */
public final class SpaceErrors {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;
  private static final String NO_SPACE_TEXT = describeErrno(ENOSPC);
  private static final String QUOTA_TEXT = describeErrno(EDQUOT);

  private SpaceErrors() {}

  /** Returns whether {@code failure} reports {@code ENOSPC} or {@code EDQUOT}. */
  public static boolean isSpaceError(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.endsWith(NO_SPACE_TEXT) || message.endsWith(QUOTA_TEXT);
  }

  /** Returns the failure of a write to a full file system. */
  public static IOException createNoSpaceError() {
    return new IOException(NO_SPACE_TEXT);
  }

  @SuppressWarnings("restricted")
  private static String describeErrno(int errno) {
    Linker linker = Linker.nativeLinker();
    MethodHandle strerror =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    try {
      return ((MemorySegment) strerror.invokeExact(errno)).reinterpret(Long.MAX_VALUE).getString(0);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot describe errno=" + errno, e);
    }
  }
}
