package dev.penstock.connectors.mqtt;

import com.hivemq.client.mqtt.exceptions.MqttEncodeException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubRecException;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SessionThread.Session;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Asks the broker of an MQTT 3.1.1 sink, on a connection in MQTT 5, whether it accepts a payload
 * size. It publishes zeros to a topic that no leading wildcard matches. Mosquitto checks the size
 * before the permissions, so the user needs none. It outlives connections, and is used by one at a
 * time.
 */
final class SizeProbe {
  enum Verdict {
    ACCEPTED,
    TOO_LARGE,
    /** The packet is too large, at which a broker disconnects in 3.1.1. */
    PACKET_TOO_LARGE,
    /** The probe has failed for another cause than its size. */
    FAILED,
    UNKNOWN
  }

  static final String TOPIC = "$penstock/size-probe";
  private static final long TIMEOUT_SECONDS = 5;
  private static final int MAX_FAILED_RETRY_COUNT = 3;

  /** The largest size that the broker has accepted, or 0. */
  private int acceptedBytes;

  /** The largest {@link #acceptedBytes} of all connections. Above 0, the broker has MQTT 5. */
  private int maxAcceptedBytes;

  /** The smallest refused size. It outlasts connections, and counts until a probe is accepted. */
  private int refusedBytes = Integer.MAX_VALUE;

  /** The largest size for which the broker has given no answer, or 0. */
  private int unknownBytes;

  /** The retries without the sink's connection that have failed since the last accepted probe. */
  private int failedRetryCount;

  /** Whether a probe may have ended the sink's connection since that was last seen to work. */
  private boolean mayHaveDisplacedSink;

  /**
   * Forgets the results, since the broker may have restarted with another limit. They stay if the
   * probe may have ended the previous connection, as it does if a user has only one client id.
   */
  void startConnection() {
    if (!mayHaveDisplacedSink) {
      acceptedBytes = 0;
      unknownBytes = 0;
    }
    mayHaveDisplacedSink = false;
  }

  /** Throws if a probe that finds no excess has ended {@code sinkLink}, or must be repeated. */
  Verdict checkSize(Session session, MqttLink sinkLink, int sizeBytes) throws Exception {
    if (sizeBytes <= Math.max(acceptedBytes, unknownBytes)) {
      return sizeBytes <= acceptedBytes ? Verdict.ACCEPTED : Verdict.UNKNOWN;
    }
    Verdict verdict = probeSize(session, sizeBytes);
    if (verdict == Verdict.FAILED && needsRetry(sizeBytes)) {
      // The sink's connection may be the last one that the broker allows.
      sinkLink.close();
      mayHaveDisplacedSink = true;
      session.waitFor(sinkLink.getDisconnection());
      Thread.sleep(SessionThread.POLL_MILLIS);
      verdict = probeSize(session, sizeBytes);
      if (verdict == Verdict.FAILED) {
        failedRetryCount = Math.min(failedRetryCount + 1, MAX_FAILED_RETRY_COUNT);
        throw new IOException(
            "Cannot check the broker's size limit on a connection in MQTT 5: sizeBytes="
                + sizeBytes);
      }
    }
    if (verdict == Verdict.FAILED) {
      verdict = Verdict.UNKNOWN;
    }
    if (verdict == Verdict.TOO_LARGE || (verdict == Verdict.UNKNOWN && sizeBytes >= refusedBytes)) {
      refusedBytes = Math.min(refusedBytes, sizeBytes);
      mayHaveDisplacedSink = false;
      return Verdict.TOO_LARGE;
    }
    if (verdict == Verdict.UNKNOWN) {
      unknownBytes = 2 * sizeBytes;
    }
    session.waitFor(sinkLink.startRoundTrip());
    mayHaveDisplacedSink = false;
    return verdict;
  }

  /** The sink connects before each retry, so failures that persist are specific to MQTT 5. */
  private boolean needsRetry(int sizeBytes) {
    return sizeBytes < refusedBytes
        && (failedRetryCount < MAX_FAILED_RETRY_COUNT
            || (maxAcceptedBytes > 0 && sizeBytes > maxAcceptedBytes));
  }

  private Verdict probeSize(Session session, int sizeBytes) throws Exception {
    // A broker that refuses one byte objects to the topic.
    Verdict verdict = maxAcceptedBytes > 0 ? Verdict.ACCEPTED : sendProbe(session, 1);
    if (verdict != Verdict.ACCEPTED) {
      return verdict == Verdict.TOO_LARGE || verdict == Verdict.PACKET_TOO_LARGE
          ? Verdict.UNKNOWN
          : Verdict.FAILED;
    }
    // Doubling keeps the number of probes logarithmic while the messages grow.
    verdict = sendProbe(session, 2 * sizeBytes);
    if (verdict != Verdict.ACCEPTED && verdict != Verdict.FAILED) {
      verdict = sendProbe(session, sizeBytes);
    }
    if (verdict != Verdict.UNKNOWN) {
      return verdict;
    }
    // A broker that answers one byte in between disconnects because of the size.
    return sendProbe(session, 1) == Verdict.ACCEPTED
        ? sendProbe(session, sizeBytes)
        : Verdict.FAILED;
  }

  /** Returns {@code FAILED} if it cannot connect, and {@code UNKNOWN} if it gets no answer. */
  private Verdict sendProbe(Session session, int sizeBytes) throws Exception {
    MqttSettings sink = MqttSettings.read(session.getProperties());
    Mqtt5Link link =
        (Mqtt5Link)
            MqttLink.create(
                new MqttSettings(sink.address(), true, sink.access()),
                MqttLink.generateClientId(),
                session.getPassword());
    boolean isConnected = false;
    try (link) {
      session.waitFor(limitWait(link.startTransientConnection()));
      isConnected = true;
      mayHaveDisplacedSink = true;
      CompletableFuture<?> answer = link.publishProbe(TOPIC, new byte[sizeBytes]);
      CompletableFuture<?> limited = sizeBytes == 1 ? limitWait(answer) : answer;
      session.waitFor(limited);
    } catch (ExecutionException | TimeoutException e) {
      Throwable cause = e.getCause();
      if (link.isRejection(cause)) {
        return cause instanceof MqttEncodeException ? Verdict.PACKET_TOO_LARGE : Verdict.TOO_LARGE;
      }
      if (!(cause instanceof Mqtt5PubAckException || cause instanceof Mqtt5PubRecException)) {
        return isConnected ? Verdict.UNKNOWN : Verdict.FAILED;
      }
    } finally {
      // The next probe may need this connection's slot at the broker.
      if (isConnected) {
        link.getDisconnection()
            .thenApply(_ -> true)
            .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .get();
      }
    }
    failedRetryCount = 0;
    acceptedBytes = Math.max(acceptedBytes, sizeBytes);
    maxAcceptedBytes = Math.max(maxAcceptedBytes, sizeBytes);
    if (sizeBytes >= refusedBytes) {
      refusedBytes = Integer.MAX_VALUE;
    }
    return Verdict.ACCEPTED;
  }

  private static CompletableFuture<?> limitWait(CompletableFuture<?> answer) {
    return answer.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
