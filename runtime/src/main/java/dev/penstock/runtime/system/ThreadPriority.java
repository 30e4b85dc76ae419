package dev.penstock.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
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

  /**
   * A third of the normal weight. Less would delay collections, which wait for every thread. With
   * one processor it is a ninth, because the thread then gets the one that the shard has left.
   */
  private static final int LOW_PRIORITY_NICE_VALUE =
      Runtime.getRuntime().availableProcessors() == 1 ? 10 : 5;

  private ThreadPriority() {}

  /** Returns a factory of threads that yield the processor to the shard and the supervisor. */
  public static ThreadFactory createLowPriorityFactory(Thread.Builder builder) {
    ThreadFactory threads = builder.factory();
    return task -> threads.newThread(withLowPriority(task));
  }

  /** Returns {@code task} as the body of a thread, whose priority it first lowers for good. */
  public static Runnable withLowPriority(Runnable task) {
    return () -> {
      lowerCurrentThread();
      task.run();
    };
  }

  public static void lowerCurrentThread() {
    setNiceValue(CURRENT_THREAD_ID, LOW_PRIORITY_NICE_VALUE);
  }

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
