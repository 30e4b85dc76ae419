package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.session.SessionThread.Session;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Receives a message from the broker that it is published to. In MQTT 3.1.1, only that copy shows
 * that the broker accepts its size, because a broker also acknowledges a message that it drops.
 */
final class EchoCheck {
  private static final long TIMEOUT_SECONDS = 5;

  private final Session session;
  private final MqttLink link;
  private final MqttLink.Outgoing message;
  private final CompletableFuture<Boolean> hasCopy = new CompletableFuture<>();

  /** Subscribes to the topic of {@code message}, which the caller then publishes. */
  EchoCheck(Session session, MqttLink link, MqttLink.Outgoing message) throws Exception {
    this.session = session;
    this.link = link;
    this.message = message;
    session.waitFor(link.failOnDisconnection(link.watchTopic(message.topic(), this::checkPayload)));
  }

  /** Throws if no copy arrives, so that the record stays in the log and is sent again. */
  void waitForCopy() throws Exception {
    if (!session.waitFor(hasCopy.completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS))) {
      throw new IOException(
          "The broker has no MQTT 5 and returned no copy of a message, so it may have dropped it; set 'maxMessageBytes' to its limit: sizeBytes=%d, topic=%s"
              .formatted(message.payload().length, message.topic()));
    }
    session.waitFor(link.failOnDisconnection(link.unsubscribe(List.of(message.topic()))));
  }

  private void checkPayload(byte[] payload) {
    if (Arrays.equals(payload, message.payload())) {
      hasCopy.complete(true);
    }
  }
}
