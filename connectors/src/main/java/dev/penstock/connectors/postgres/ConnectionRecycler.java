package dev.penstock.connectors.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides when a stream closes its connection, so that more streams than max_connections all make
 * progress. The idle timeout and the maximum age also free connections for other servers, whose
 * refusals this one does not see. Used by one session at a time.
 */
final class ConnectionRecycler {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_AGE = Duration.ofSeconds(30);
  private static final Duration CONTENDED_MAX_AGE = Duration.ofSeconds(1);
  private static final Duration CONTENTION_DURATION = Duration.ofSeconds(5);
  private static final long MAX_RECONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final String TOO_MANY_CONNECTIONS_STATE = "53300";

  /** Exceeds the interval between the retries of another server's refused stream. */
  private static final long LIMIT_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** The backend of a stream's previous connection counts toward the limit until it has exited. */
  private static final Duration MIN_REFUSAL_DURATION = Duration.ofMillis(500);

  /** When each database last refused a connection of each user as one too many. Thread-safe. */
  static final class Refusals {
    private final Map<String, Long> nanosByAccount = new ConcurrentHashMap<>();

    private void recordRefusal(String account) {
      nanosByAccount.values().removeIf(nanos -> hasElapsed(nanos, CONTENTION_DURATION));
      nanosByAccount.put(account, System.nanoTime());
    }

    private boolean isContended(String account) {
      Long nanos = nanosByAccount.get(account);
      return nanos != null && !hasElapsed(nanos, CONTENTION_DURATION);
    }
  }

  private final Refusals refusals;
  private String account = "";
  private long connectNanos;
  private boolean isRefused;
  private long firstRefusalNanos;
  private long reconnectNanos = System.nanoTime();

  ConnectionRecycler(Refusals refusals) {
    this.refusals = refusals;
  }

  /** Sleeps if the previous connection was closed for a refused stream, which retries meanwhile. */
  void prepareConnection(PostgresSettings settings) throws InterruptedException {
    account =
        "%s/%s/%s".formatted(settings.address(), settings.database(), settings.access().username());
    TimeUnit.NANOSECONDS.sleep(reconnectNanos - System.nanoTime());
  }

  void recordConnection() {
    connectNanos = System.nanoTime();
    isRefused = false;
  }

  void recordFailure(SQLException failure) {
    if (!TOO_MANY_CONNECTIONS_STATE.equals(failure.getSQLState())) {
      return;
    }
    if (!isRefused) {
      isRefused = true;
      firstRefusalNanos = System.nanoTime();
    } else if (hasElapsed(firstRefusalNanos, MIN_REFUSAL_DURATION)) {
      refusals.recordRefusal(account);
    }
  }

  /**
   * Returns whether to close the connection, which was last used at {@code lastUseNanos}.
   *
   * @param isAtLimit asks whether the database would refuse a further connection
   */
  boolean checkExpired(long lastUseNanos, BooleanSupplier isAtLimit) {
    if (hasElapsed(connectNanos, CONTENDED_MAX_AGE) && refusals.isContended(account)) {
      reconnectNanos =
          System.nanoTime() + ThreadLocalRandom.current().nextLong(MAX_RECONNECT_DELAY_NANOS);
      return true;
    }
    if (!hasElapsed(connectNanos, MAX_AGE)) {
      return hasElapsed(lastUseNanos, IDLE_TIMEOUT);
    }
    if (isAtLimit.getAsBoolean()) {
      reconnectNanos = System.nanoTime() + LIMIT_RECONNECT_DELAY_NANOS;
    }
    return true;
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos > duration.toNanos();
  }
}
