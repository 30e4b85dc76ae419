package dev.penstock.connectors;

import dev.penstock.core.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.JsonNode;

/**
 * Runs the checks of a change against external systems. A system that does not answer is no reason
 * to refuse the change, and delays it once, however many nodes use it. Thread-safe.
 */
public final class ExternalChecker {
  /** The limit for a check that also loads its client library, or waits for others. */
  public static final Duration MAX_DURATION = Duration.ofSeconds(3);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final long SKIP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A wide change must not use up a database's connections. */
  private static final int MAX_CHECKS_PER_ADDRESS = 4;

  private final Map<String, Semaphore> permitsByAddress = new ConcurrentHashMap<>();
  private final Set<String> loadedTypes = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> timeoutNanosByAddress = new ConcurrentHashMap<>();

  /**
   * Returns the problems that {@code check} finds in time; none if it throws.
   *
   * @param connector a {@code sink} or {@code source}
   */
  public List<Problem> runCheck(JsonNode connector, Callable<List<Problem>> check) {
    String address = connector.path("address") + " " + connector.path("brokers");
    String type = connector.path("type").asString();
    long deadlineNanos = System.nanoTime() + MAX_DURATION.toNanos();
    Semaphore permits =
        permitsByAddress.computeIfAbsent(address, _ -> new Semaphore(MAX_CHECKS_PER_ADDRESS, true));
    try {
      if (permits.tryAcquire(MAX_DURATION.minus(TIMEOUT).toNanos(), TimeUnit.NANOSECONDS)) {
        try {
          long timeoutNanos =
              loadedTypes.contains(type) ? TIMEOUT.toNanos() : deadlineNanos - System.nanoTime();
          return runUnlessStalled(address, check, timeoutNanos);
        } finally {
          loadedTypes.add(type);
          permits.release();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException _) {
      // The failure may be transient. If it is not, the node's status shows it.
    }
    return List.of();
  }

  private List<Problem> runUnlessStalled(
      String address, Callable<List<Problem>> check, long timeoutNanos)
      throws InterruptedException, ExecutionException {
    timeoutNanosByAddress.values().removeIf(nanos -> System.nanoTime() - nanos > SKIP_NANOS);
    if (timeoutNanosByAddress.containsKey(address)) {
      return List.of();
    }
    FutureTask<List<Problem>> task = new FutureTask<>(check);
    Thread.ofPlatform().daemon().name("penstock-connector-check").start(task);
    try {
      return task.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      timeoutNanosByAddress.put(address, System.nanoTime());
      return List.of();
    }
  }
}
