package dev.penstock.runtime.system;

import dev.penstock.runtime.DelayStage;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The latest delays of each stage, so that a frequent one displaces no other. Thread-safe. */
public final class DelayLog {
  /** The log of all threads of this process. */
  public static final DelayLog PROCESS = new DelayLog();

  private static final int MAX_COUNT_PER_STAGE = 1024;

  /**
   * One delay.
   *
   * @param subject the thread, node or log that was delayed, or empty
   * @param endNanos a value of {@link System#nanoTime}
   */
  public record Delay(DelayStage stage, String subject, long endNanos, long durationNanos) {}

  private final Map<DelayStage, ArrayDeque<Delay>> delays = new EnumMap<>(DelayStage.class);

  /** Records a delay that ends now, if it reaches the threshold of {@code stage}. */
  public void recordDelay(DelayStage stage, String subject, long durationNanos) {
    if (durationNanos >= stage.getThresholdNanos()) {
      addDelay(new Delay(stage, subject, System.nanoTime(), durationNanos));
    }
  }

  public synchronized List<Delay> listDelays() {
    return delays.values().stream().flatMap(ArrayDeque::stream).toList();
  }

  private synchronized void addDelay(Delay delay) {
    ArrayDeque<Delay> latest = delays.computeIfAbsent(delay.stage, _ -> new ArrayDeque<>());
    Delay previous = latest.peekLast();
    // One pause delays hundreds of flows at once. The longest stands for all of them.
    if (previous != null && delay.endNanos - previous.endNanos < 1_000_000) {
      if (previous.durationNanos >= delay.durationNanos) {
        return;
      }
      latest.removeLast();
    } else if (latest.size() == MAX_COUNT_PER_STAGE) {
      latest.removeFirst();
    }
    latest.add(delay);
  }
}
