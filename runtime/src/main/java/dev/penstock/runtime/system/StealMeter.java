package dev.penstock.runtime.system;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Reads from Linux how much of the processor time that this virtual machine asks for its host gives
 * to others. Used only on one loop.
 */
final class StealMeter {
  static final Path STATISTICS_FILE = Path.of("/proc/stat");

  /** This share of the idle time counts as received, so that mere wake-ups are no shortage. */
  private static final double IDLE_WEIGHT = 0.1;

  /** The totals of all processors, in clock ticks. */
  private record Ticks(long busy, long idle, long stolen) {}

  private final Path statisticsFile;
  private Ticks previous;

  StealMeter(Path statisticsFile) {
    this.statisticsFile = statisticsFile;
    previous = readTicks();
  }

  /** Returns the share since the previous call, from 0 to 1. */
  double takeStolenShare() {
    Ticks current = readTicks();
    long stolen = current.stolen - previous.stolen;
    double received = current.busy - previous.busy + IDLE_WEIGHT * (current.idle - previous.idle);
    previous = current;
    return Math.clamp(stolen / Math.max(1, stolen + received), 0, 1);
  }

  private Ticks readTicks() {
    try (BufferedReader reader = Files.newBufferedReader(statisticsFile)) {
      // user, nice, system, idle, iowait, irq, softirq, steal
      long[] ticks =
          Arrays.stream(reader.readLine().split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
      return new Ticks(
          ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[3] + ticks[4], ticks[7]);
    } catch (IOException _) {
      return new Ticks(0, 0, 0); // Other systems do not report it.
    }
  }
}
