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
 * Lowers the scheduling priority of the JVM's optimizing compiler, on Linux. A failover or an
 * election runs cold code, and on a small machine its compilation would take processor time from
 * the records that wait. The JVM's own option needs privileges. See {@code journal/failover.md}.
 */
final class CompilerPriority {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);

  private static final int NICE_VALUE = 10;

  private CompilerPriority() {}

  static void lowerPriority() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {

      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          ThreadPriority.setNiceValue(
              Integer.parseInt(String.valueOf(thread.getFileName())), NICE_VALUE);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot list the threads in directory={}", THREAD_DIRECTORY, e);
    }
  }
}
