package dev.penstock.testing.process;

import java.time.Duration;
import java.util.concurrent.Callable;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.awaitility.core.ConditionTimeoutException;

/** Polling with a timeout that only a broken cluster reaches. */
final class Waits {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Waits() {}

  static void waitUntil(String description, Callable<Boolean> condition) {
    createPoller(TIMEOUT).alias(description).until(condition);
  }

  /** Returns whether the condition has held before the timeout, for a step that is repeated. */
  static boolean holdsWithin(Duration timeout, Callable<Boolean> condition) {
    try {
      createPoller(timeout).until(condition);
      return true;
    } catch (ConditionTimeoutException _) {
      return false;
    }
  }

  private static ConditionFactory createPoller(Duration timeout) {
    return Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(timeout);
  }
}
