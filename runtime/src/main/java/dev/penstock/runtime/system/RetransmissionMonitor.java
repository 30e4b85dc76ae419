package dev.penstock.runtime.system;

import dev.penstock.runtime.DelayStage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the periods in which a Linux machine has retransmitted TCP segments. */
public final class RetransmissionMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(RetransmissionMonitor.class);
  private static final Path COUNTER_FILE = Path.of("/proc/net/snmp");
  private static final Duration PERIOD = Duration.ofMillis(500);

  private RetransmissionMonitor() {}

  /** Starts a daemon thread that samples until it is interrupted. */
  public static Thread startMonitor() {
    return Thread.ofPlatform()
        .name("retransmissions")
        .daemon()
        .start(RetransmissionMonitor::sampleCounter);
  }

  private static void sampleCounter() {
    try {
      for (long previousCount = readCount(); ; ) {
        Thread.sleep(PERIOD);
        long count = readCount();
        if (count > previousCount) {
          DelayLog.PROCESS.recordDelay(
              DelayStage.RETRANSMISSION,
              "segmentCount=" + (count - previousCount),
              PERIOD.toNanos());
        }
        previousCount = count;
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("Not sampling file={}", COUNTER_FILE, e);
    }
  }

  /** The file has a line of names and a line of values for each protocol. */
  private static long readCount() throws IOException {
    List<List<String>> rows =
        Files.readAllLines(COUNTER_FILE).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ")))
            .toList();
    return Long.parseLong(rows.getLast().get(rows.getFirst().indexOf("RetransSegs")));
  }
}
