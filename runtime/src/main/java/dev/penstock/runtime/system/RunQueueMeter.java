package dev.penstock.runtime.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads from Linux how long one thread has waited for a processor. Thread-safe. */
record RunQueueMeter(@Nullable Path statisticsFile) {
  static final RunQueueMeter UNAVAILABLE = new RunQueueMeter(null);
  private static final Logger LOG = LoggerFactory.getLogger(RunQueueMeter.class);

  static RunQueueMeter forCurrentThread() {
    try {
      return new RunQueueMeter(Path.of("/proc/thread-self/schedstat").toRealPath());
    } catch (IOException e) {
      LOG.debug("The system has no scheduler statistics", e);
      return UNAVAILABLE;
    }
  }

  long readWaitNanos() {
    if (statisticsFile == null) {
      return 0;
    }
    try {
      return Long.parseLong(Files.readString(statisticsFile).split(" ", 3)[1]);
    } catch (IOException _) {
      return 0; // The thread has ended.
    }
  }
}
