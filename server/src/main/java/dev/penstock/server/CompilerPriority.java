package dev.penstock.server;

import static dev.penstock.runtime.system.ThreadPriority.THREAD_DIRECTORY;

import dev.penstock.runtime.system.ThreadPriority;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the scheduling priority of the JVM's optimizing compiler, on Linux, and with one processor
 * that of the fast compiler and of the collector's marking thread too. A failover or an election
 * runs cold code, and on a small machine its compilation would take processor time from the records
 * that wait. The JVM's own option needs privileges. See {@code journal/failover.md}.
 */
public final class CompilerPriority {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);

  private static final int NICE_VALUE = 10;
  private static final int ONE_PROCESSOR_NICE_VALUE = 5;

  private CompilerPriority() {}

  public static void lowerPriority() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {

      for (Path thread : threads) {
        String name = Files.readString(thread.resolve("comm"));
        int threadId = Integer.parseInt(String.valueOf(thread.getFileName()));
        if (name.startsWith("C2 Compiler")) {
          ThreadPriority.setNiceValue(threadId, NICE_VALUE);
        } else if ((name.startsWith("C1 Compiler") || name.startsWith("G1 Conc"))
            && Runtime.getRuntime().availableProcessors() == 1) {
          ThreadPriority.setNiceValue(threadId, ONE_PROCESSOR_NICE_VALUE);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot list the threads in directory={}", THREAD_DIRECTORY, e);
    }
  }
}
