package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * For how long this process has known each deleted ingestor that holds receipts. The time is
 * monotonic, so no clock step shortens their retention, and it outlasts elections.
 */
final class HolderAges {
  private final EventLoop loop;
  private final Map<Long, Long> startNanosByKey = new HashMap<>();
  private final Map<Long, Long> unusedNanosByKey = new HashMap<>();

  HolderAges(EventLoop loop) {
    this.loop = loop;
  }

  void observeHolders(ControlState state) {
    long nowNanos = loop.getMonotonicNanos();
    startNanosByKey.keySet().removeIf(key -> state.findNode(key) == null);
    unusedNanosByKey.keySet().retainAll(startNanosByKey.keySet());
    state
        .getReceiptHolders()
        .getAll()
        .forEach(holder -> startNanosByKey.putIfAbsent(holder.ingestorKey(), nowNanos));
  }

  /**
   * Returns the time since the first call, which the caller makes once the backlog is delivered.
   */
  long getUnusedNanos(long ingestorKey) {
    long nowNanos = loop.getMonotonicNanos();
    startNanosByKey.putIfAbsent(ingestorKey, nowNanos);
    return nowNanos - unusedNanosByKey.computeIfAbsent(ingestorKey, _ -> nowNanos);
  }

  long getAgeNanos(long ingestorKey) {
    long nowNanos = loop.getMonotonicNanos();
    return nowNanos - startNanosByKey.computeIfAbsent(ingestorKey, _ -> nowNanos);
  }
}
