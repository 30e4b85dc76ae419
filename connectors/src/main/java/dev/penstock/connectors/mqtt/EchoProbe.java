package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.mqtt.SizeProbe.Verdict;
import dev.penstock.connectors.session.SessionThread.Session;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells in MQTT 3.1.1 whether a missing copy is due to a message's size. It subscribes to a topic
 * of its own, and publishes zeros of that size and then an empty marker. It outlives connections,
 * and is used by one at a time.
 */
final class EchoProbe {
  private static final int MAX_FAILURE_COUNT = 3;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Some brokers disconnect a client that uses a topic for which it has no permission. */
  private int failureCount;

  private long attemptNanos;
  private boolean hasSucceeded;

  /** Returns whether {@link #checkSize} would publish, although it has never had a result. */
  boolean isUntested() {
    return isAvailable() && !hasSucceeded;
  }

  /** Returns {@code UNKNOWN} if the user may not use the probe's topic. */
  Verdict checkSize(Session session, MqttLink link, int sizeBytes) throws Exception {
    if (!isAvailable()) {
      return Verdict.UNKNOWN;
    }
    failureCount = Math.min(failureCount + 1, MAX_FAILURE_COUNT);
    attemptNanos = System.nanoTime();
    String topic = SizeProbe.TOPIC + "/" + MqttLink.generateClientId();
    AtomicBoolean hasCopy = new AtomicBoolean();
    CountDownLatch marker = new CountDownLatch(1);
    var subscription =
        link.watchTopic(
            topic,
            copy -> {
              if (copy.length == 0) {
                marker.countDown();
              } else {
                hasCopy.set(true);
              }
            });
    boolean hasMarker = false;
    if (session.waitFor(subscription.thenApply(Objects::nonNull))) {
      session.waitFor(
          link.publishMessages(
              List.of(
                  new MqttLink.Outgoing(0, topic, new byte[sizeBytes]),
                  new MqttLink.Outgoing(0, topic, new byte[0])),
              false));
      var _ = marker.await(EchoVerifier.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      // The answer follows any copy that a slow connection has delayed.
      session.waitFor(link.failOnDisconnection(link.unsubscribe(topic)));
      hasMarker = marker.getCount() == 0;
    }
    hasSucceeded = hasMarker;
    failureCount = hasMarker ? 0 : MAX_FAILURE_COUNT;
    if (hasCopy.get()) {
      return Verdict.ACCEPTED;
    }
    return hasMarker ? Verdict.TOO_LARGE : Verdict.UNKNOWN;
  }

  private boolean isAvailable() {
    return failureCount < MAX_FAILURE_COUNT
        || System.nanoTime() - attemptNanos > RETRY_INTERVAL_NANOS;
  }
}
