package dev.penstock.engine.link;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * Bounds the dead letters that all nodes of one pipeline on this server have in flight to one
 * dead-letter log, whatever their kind and number. Each log has its own window, so one without a
 * quorum stops no other. Used only on the event loop.
 */
final class LetterWindows {
  static final long MAX_BYTES = 512 << 10;

  record Key(String pipeline, long logId) {}

  private static final class Window {
    final LinkedHashSet<Runnable> waiters = new LinkedHashSet<>();
    long inFlightBytes;
  }

  /** Has the windows with bytes in flight. */
  private final Map<Key, Window> windows = new HashMap<>();

  /** Returns whether a request may be sent. Otherwise {@code retry} runs when it is its turn. */
  boolean tryAdmit(Key key, Runnable retry) {
    Window window = windows.get(key);
    if (window == null || window.inFlightBytes < MAX_BYTES) {
      return true;
    }
    window.waiters.add(retry);
    return false;
  }

  void addBytes(Key key, long sizeBytes) {
    if (sizeBytes > 0) {
      windows.computeIfAbsent(key, _ -> new Window()).inFlightBytes += sizeBytes;
    }
  }

  void releaseBytes(Key key, long sizeBytes) {
    Window window = windows.get(key);
    if (window == null) {
      return;
    }
    window.inFlightBytes -= sizeBytes;
    while (window.inFlightBytes < MAX_BYTES && !window.waiters.isEmpty()) {
      window.waiters.removeFirst().run();
    }
    if (window.inFlightBytes == 0) {
      windows.remove(key);
    }
  }
}
