package dev.penstock.server.table;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long each of a server's tables has been unused. The ages start at 0 in each process, so
 * neither a clock step nor a downtime expires a table. Thread-safe.
 */
final class TableAges {
  private final Ticker ticker;
  private final Map<String, Long> lastUseNanosByHash = new ConcurrentHashMap<>();

  TableAges(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Once this returns, the table has been deleted already, or it stays. */
  synchronized void resetAge(String hash) {
    lastUseNanosByHash.put(hash, ticker.read());
  }

  boolean isOlderThan(String hash, Duration age) {
    return ticker.read() - lastUseNanosByHash.computeIfAbsent(hash, _ -> ticker.read())
        > age.toNanos();
  }

  /** Returns whether the table was older than {@code age}, and is now deleted. */
  synchronized boolean deleteIfOlder(String hash, Duration age, TableFiles files)
      throws IOException {
    if (!isOlderThan(hash, age)) {
      return false;
    }
    files.deleteTable(hash);
    lastUseNanosByHash.remove(hash);
    return true;
  }
}
