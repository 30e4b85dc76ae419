package dev.penstock.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Slows the logs' disk for {@code penstock bench}. While the data directory has the file {@code
 * sync-delay}, with a delay and an end time in milliseconds, each sync waits first. It costs a file
 * lookup for each sync, so only the servers of a local cluster enable it; see {@code
 * journal/server-health.md}.
 */
final class SyncDelay {
  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18}) (\\d{1,18})");

  private SyncDelay() {}

  static Runnable createHook(Path dataDirectory) {
    Path file = dataDirectory.resolve("sync-delay");
    return Boolean.getBoolean("penstock.faults") ? () -> waitForDelay(file) : () -> {};
  }

  private static void waitForDelay(Path file) {
    try {
      Matcher content = CONTENT.matcher(Files.exists(file) ? Files.readString(file) : "");
      if (content.matches()) {
        long remainingMillis = Long.parseLong(content.group(2)) - System.currentTimeMillis();
        Thread.sleep(Math.clamp(remainingMillis, 0, Long.parseLong(content.group(1))));
      }
    } catch (IOException _) {
      // The fault has just ended.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
