package dev.penstock.control.agent;

import dev.penstock.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The servers that keep asking one control server for a leader. A server without a leader sends its
 * hellos to all control servers, so these show whom each of them can reach. Loop only.
 */
public final class UnansweredHellos {
  /** Multiplied by the slowdown factor, a time in which a server without a leader sends four. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Series(long firstNanos, long lastNanos) {}

  private final EventLoop loop;
  private final IntSupplier slowdownFactor;
  private final Map<String, Series> seriesByServer = new TreeMap<>();

  public UnansweredHellos(EventLoop loop, IntSupplier slowdownFactor) {
    this.loop = loop;
    this.slowdownFactor = slowdownFactor;
  }

  /**
   * Records a hello, and returns whether {@code server} has been sending them for a whole period.
   */
  public boolean recordHello(String server) {
    long nowNanos = loop.getMonotonicNanos();
    Series previous = seriesByServer.get(server);
    Series series =
        new Series(
            previous != null && isRecent(previous) ? previous.firstNanos : nowNanos, nowNanos);
    seriesByServer.put(server, series);
    return isLong(series);
  }

  /** Returns whether {@code server} has sent a hello within the last period. */
  public boolean hasRecentHello(String server) {
    Series series = seriesByServer.get(server);
    return series != null && isRecent(series);
  }

  /** Returns the servers that have been sending hellos for a whole period, and still are. */
  public List<String> listLeaderlessServers() {
    seriesByServer.values().removeIf(series -> !isRecent(series));
    return seriesByServer.entrySet().stream()
        .filter(entry -> isLong(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  public void clear() {
    seriesByServer.clear();
  }

  private boolean isRecent(Series series) {
    return loop.getMonotonicNanos() - series.lastNanos < PERIOD_NANOS * slowdownFactor.getAsInt();
  }

  private boolean isLong(Series series) {
    return series.lastNanos - series.firstNanos >= PERIOD_NANOS * slowdownFactor.getAsInt();
  }
}
