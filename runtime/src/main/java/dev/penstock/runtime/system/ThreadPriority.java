package dev.penstock.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntBinaryOperator;

/**
 * Lowers the scheduling priority of single threads on Linux, where the JVM's own needs privileges.
 */
public final class ThreadPriority {
  /** Has one entry for each thread of this process, named by its id. */
  public static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  /** The thread id that stands for the calling thread. */
  public static final int CURRENT_THREAD_ID = 0;

  private static final int PRIO_PROCESS = 0;

  private ThreadPriority() {}

  /** Has no effect on other systems, where the call would apply to the whole process. */
  @SuppressWarnings("restricted")
  public static void setNiceValue(int threadId, int niceValue) {
    if (Files.isDirectory(THREAD_DIRECTORY)) {
      Linker linker = Linker.nativeLinker();
      var _ =
          MethodHandleProxies.asInterfaceInstance(
                  IntBinaryOperator.class,
                  MethodHandles.insertArguments(
                      linker.downcallHandle(
                          linker.defaultLookup().findOrThrow("setpriority"),
                          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT)),
                      0,
                      PRIO_PROCESS))
              .applyAsInt(threadId, niceValue);
    }
  }
}
