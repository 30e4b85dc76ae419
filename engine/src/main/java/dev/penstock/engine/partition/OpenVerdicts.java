package dev.penstock.engine.partition;

import dev.penstock.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The requests whose verdict one partition has given and whose other shares may still be in flight.
 * A verdict expires, because the entry point that should close it may have failed.
 */
final class OpenVerdicts {
  /** How long a verdict stays open, and so how long a barrier waits for it. */
  static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private record Key(String producerId, long sequence) {}

  private final EventLoop loop;
  private final LinkedHashMap<Key, Long> openNanosByKey = new LinkedHashMap<>();

  OpenVerdicts(EventLoop loop) {
    this.loop = loop;
  }

  void openVerdict(String producerId, long sequence) {
    removeExpired();
    openNanosByKey.putLast(new Key(producerId, sequence), loop.getMonotonicNanos());
  }

  void closeVerdict(String producerId, long sequence) {
    openNanosByKey.remove(new Key(producerId, sequence));
  }

  boolean isEmpty() {
    removeExpired();
    return openNanosByKey.isEmpty();
  }

  private void removeExpired() {
    long nowNanos = loop.getMonotonicNanos();
    while (!openNanosByKey.isEmpty()
        && nowNanos - openNanosByKey.firstEntry().getValue() > TIMEOUT_NANOS) {
      openNanosByKey.pollFirstEntry();
    }
  }
}
