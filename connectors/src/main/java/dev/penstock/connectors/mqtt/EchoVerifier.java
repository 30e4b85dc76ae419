package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.mqtt.SizeProbe.Verdict;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.connectors.session.SourceWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Publishes in MQTT 3.1.1 if {@link SizeProbe} cannot tell whether the broker will drop a message.
 * For each message that is larger than all verified ones, it subscribes to the topic and expects a
 * copy. A missing copy is a rejection once another copy has shown that the user may read that
 * topic. Otherwise {@link EchoProbe} decides. If it cannot, a copy from any topic is enough for a
 * message that is far larger than the others. It outlives connections, and is used by one at a
 * time.
 */
final class EchoVerifier {
  static final long TIMEOUT_MILLIS = 2000;
  private static final int MAX_FAILED_SUBSCRIPTION_COUNT = 3;
  private static final Duration WARNING_DURATION = Duration.ofHours(1);

  /** The largest payload that this connection has received back, or 0. */
  private int verifiedBytes;

  /** The smallest payload above {@link #verifiedBytes} that it has not received back. */
  private int missingBytes;

  /**
   * The largest payload that it has received back or has only warned about. Up to this size, only
   * {@link #readableTopics} are verified.
   */
  private int acceptedBytes;

  private final EchoProbe probe = new EchoProbe();
  private final Set<String> readableTopics = new HashSet<>();
  private boolean hasUnverifiedChunk;
  private boolean isSubscribing;

  /** Some brokers disconnect a client that subscribes to a topic that it may not read. */
  private int failedSubscriptionCount;

  /** The broker may have restarted with another limit. */
  void startConnection() {
    verifiedBytes = 0;
    acceptedBytes = 0;
    readableTopics.clear();
    missingBytes = Integer.MAX_VALUE;
    hasUnverifiedChunk = false;
    isSubscribing = false;
  }

  /** Returns whether a failure has happened during a subscription, and so not for a message. */
  boolean isSubscribing() {
    return isSubscribing;
  }

  void publishMessages(
      Session session, MqttLink link, Chunk chunk, List<MqttLink.Outgoing> messages)
      throws Exception {
    // A single message is tried again, since the limit may have been raised.
    if (messages.size() > 1) {
      checkSizes(chunk, messages);
    }
    int startIndex = 0;
    for (int index = 0; index < messages.size(); index++) {
      if (needsVerification(messages.get(index))) {
        session.waitFor(link.publishMessages(messages.subList(startIndex, index), false));
        verifyMessage(session, link, messages.get(index));
        startIndex = index + 1;
        checkSizes(chunk, messages.subList(0, startIndex));
      }
    }
    session.waitFor(link.publishMessages(messages.subList(startIndex, messages.size()), false));
    hasUnverifiedChunk = verifiedBytes == 0 && missingBytes < Integer.MAX_VALUE;
  }

  private boolean needsVerification(MqttLink.Outgoing message) {
    int sizeBytes = message.payload().length;
    int thresholdBytes =
        readableTopics.contains(message.topic()) || sizeBytes >= missingBytes
            ? verifiedBytes
            : acceptedBytes;
    return failedSubscriptionCount < MAX_FAILED_SUBSCRIPTION_COUNT
        && (verifiedBytes > 0 ? sizeBytes > thresholdBytes : sizeBytes < missingBytes);
  }

  private void verifyMessage(Session session, MqttLink link, MqttLink.Outgoing message)
      throws Exception {
    byte[] payload = message.payload();
    int keptBytes = Math.min(payload.length, SourceWriter.MAX_MESSAGE_BYTES);
    CountDownLatch echo = new CountDownLatch(1);
    failedSubscriptionCount++;
    isSubscribing = true;
    var subscription =
        link.watchTopic(
            message.topic(),
            copy -> {
              if (Arrays.equals(copy, 0, copy.length, payload, 0, keptBytes)) {
                echo.countDown();
              }
            });
    boolean isSubscribed =
        session.waitFor(
            subscription
                .thenApply(Objects::nonNull)
                .completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    isSubscribing = false;
    if (isSubscribed) {
      failedSubscriptionCount = 0;
    }
    session.waitFor(link.publishMessages(List.of(message), false));
    if (!isSubscribed) {
      var _ = link.unsubscribe(message.topic());
      return;
    }
    boolean expectsCopy =
        readableTopics.contains(message.topic())
            || (verifiedBytes > 0
                && payload.length
                    > Math.max(2L * acceptedBytes, DisconnectionCounter.MIN_ASSUMED_LIMIT_BYTES));
    var _ =
        echo.await(expectsCopy || probe.isUntested() ? TIMEOUT_MILLIS : 0, TimeUnit.MILLISECONDS);
    session.waitFor(link.failOnDisconnection(link.unsubscribe(message.topic())));
    Verdict verdict = Verdict.UNKNOWN;
    if (echo.getCount() == 0) {
      readableTopics.add(message.topic());
      verdict = Verdict.ACCEPTED;
    } else if (!readableTopics.contains(message.topic())) {
      isSubscribing = true;
      verdict = probe.checkSize(session, link, payload.length);
      isSubscribing = false;
    }
    if (verdict == Verdict.ACCEPTED) {
      verifiedBytes = payload.length;
    } else if (verdict == Verdict.TOO_LARGE) {
      verifiedBytes = Math.max(1, verifiedBytes);
      missingBytes = Math.min(missingBytes, payload.length);
      return;
    } else if (expectsCopy || verifiedBytes == 0) {
      link.checkConnected();
      missingBytes = Math.min(missingBytes, payload.length);
      return;
    } else {
      session.reportWarning(
          "Either the user may not read the topic, or the MQTT broker has dropped a message as too large: topic=%s, sizeBytes=%d"
              .formatted(message.topic(), payload.length),
          WARNING_DURATION);
    }
    acceptedBytes = Math.max(acceptedBytes, payload.length);
    if (missingBytes <= payload.length) {
      missingBytes = Integer.MAX_VALUE;
    } else if (hasUnverifiedChunk) {
      session.reportWarning(
          "The MQTT broker may have dropped the connection's first messages as too large: sizeBytes="
              + missingBytes,
          WARNING_DURATION);
    }
  }

  private void checkSizes(Chunk chunk, List<MqttLink.Outgoing> messages)
      throws SessionSink.RejectedException {
    if (verifiedBytes > 0
        && messages.stream().anyMatch(message -> message.payload().length >= missingBytes)) {
      throw new SessionSink.RejectedException(
          chunk,
          new IOException(
              "The broker has acknowledged and not forwarded a message; check its size limit and the topic's permissions: sizeBytes="
                  + missingBytes));
    }
  }
}
