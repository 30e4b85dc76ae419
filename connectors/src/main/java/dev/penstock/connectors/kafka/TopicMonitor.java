package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.SessionThread.Session;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Checks a sink's topic before its first write, periodically while it writes, and after each write
 * if it has several replicas. Not thread-safe.
 */
final class TopicMonitor {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A repeated check may ask an unreachable broker, which must not stop the writes. */
  private static final long MAX_WAIT_MILLIS = 1000;

  private static final int MIN_TIMEOUT_MILLIS = 1000;
  private static final int MAX_TIMEOUT_MILLIS = 20_000;

  private final KafkaSinkType.Settings settings;
  private final Session session;
  private boolean isChecked;
  private boolean isReplicated;
  private @Nullable Admin admin;
  private long checkNanos;
  private @Nullable FutureTask<Boolean> repeatedCheck;

  TopicMonitor(KafkaSinkType.Settings settings, Session session) {
    this.settings = settings;
    this.session = session;
  }

  /** Throws if the topic is unsafe, or if its first check fails. */
  void checkTopic() throws Exception {
    if (!isChecked) {
      isReplicated = TopicChecks.requireDurableTopic(settings, session);
      isChecked = true;
      checkNanos = System.nanoTime();
    }
    waitForRepeatedCheck(0);
    long ageNanos = System.nanoTime() - checkNanos;
    if (repeatedCheck == null && ageNanos > INTERVAL_NANOS) {
      checkNanos += ageNanos;
      repeatedCheck = new FutureTask<>(() -> TopicChecks.requireDurableTopic(settings, session));
      Thread.ofPlatform().daemon().name("penstock-connector-check").start(repeatedCheck);
      // Only a sink that was idle waits, because its last result is old.
      waitForRepeatedCheck(ageNanos > 2 * INTERVAL_NANOS ? MAX_WAIT_MILLIS : 0);
    }
  }

  /**
   * Throws unless the messages that were just acknowledged survive one broker's failure. An earlier
   * check cannot tell, because the topic's settings may change at any time.
   */
  void checkWrite() throws Exception {
    for (int timeoutMillis = MIN_TIMEOUT_MILLIS; isReplicated; ) {
      if (admin == null) {
        Properties config = settings.cluster().createClientConfig(session);
        config.put("request.timeout.ms", timeoutMillis);
        config.put("default.api.timeout.ms", timeoutMillis);
        admin = Admin.create(config);
      }
      try {
        TopicChecks.requireDurableWrites(admin, settings.topic(), true, session);
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof RetriableException) || timeoutMillis >= MAX_TIMEOUT_MILLIS) {
          throw e;
        }
        // The client has chosen any broker, and another client may choose one that answers.
        close();
        timeoutMillis += timeoutMillis / 2;
      }
    }
  }

  void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }

  private void waitForRepeatedCheck(long timeoutMillis) throws InterruptedException {
    try {
      if (repeatedCheck != null) {
        isReplicated = repeatedCheck.get(timeoutMillis, TimeUnit.MILLISECONDS);
      }
    } catch (TimeoutException _) {
      return;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IllegalStateException unsafe) {
        throw unsafe;
      }
    }
    repeatedCheck = null;
  }
}
