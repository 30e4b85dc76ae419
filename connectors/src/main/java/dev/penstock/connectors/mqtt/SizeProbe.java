package dev.penstock.connectors.mqtt;

import com.hivemq.client.mqtt.exceptions.MqttEncodeException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import dev.penstock.connectors.session.SessionThread.Session;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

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
    /** The probe could not connect. */
    UNREACHABLE,
    UNKNOWN
  }

  private static final String TOPIC = "$penstock/size-probe";
  private static final long TIMEOUT_SECONDS = 5;

  /** The largest size that the broker has accepted, or 0. */
  private int acceptedBytes;

  /** The largest {@link #acceptedBytes} of all connections. Above 0, the broker has MQTT 5. */
  private int maxAcceptedBytes;

  /** The smallest refused size. It outlasts connections, and counts until a probe is accepted. */
  private int refusedBytes = Integer.MAX_VALUE;

  /** The largest size for which the broker has given no answer, or 0. */
  private int unknownBytes;

  /** Whether a probe has connected since the sink's connection was last seen to work. */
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

  /**
   * Throws if a probe that finds no excess has ended {@code sinkLink}, or if the probe of a new
   * size cannot connect to a broker that has MQTT 5.
   */
  Verdict checkSize(Session session, MqttLink sinkLink, int sizeBytes) throws Exception {
    if (sizeBytes <= Math.max(acceptedBytes, unknownBytes)) {
      return sizeBytes <= acceptedBytes ? Verdict.ACCEPTED : Verdict.UNKNOWN;
    }
    // Doubling keeps the number of probes logarithmic while the messages grow.
    Verdict verdict = sendProbe(session, 2 * sizeBytes);
    if (verdict == Verdict.TOO_LARGE || verdict == Verdict.PACKET_TOO_LARGE) {
      verdict = sendProbe(session, sizeBytes);
    }
    // A broker that also refuses one byte objects to the topic.
    if (verdict == Verdict.TOO_LARGE
        && acceptedBytes == 0
        && sendProbe(session, 1) != Verdict.ACCEPTED) {
      verdict = Verdict.UNKNOWN;
    }
    if (verdict == Verdict.UNREACHABLE) {
      if (maxAcceptedBytes > 0 && sizeBytes > maxAcceptedBytes && sizeBytes < refusedBytes) {
        throw new IOException(
            "Cannot open a second connection, in MQTT 5, to check the broker's size limit: sizeBytes="
                + sizeBytes);
      }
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

  private Verdict sendProbe(Session session, int sizeBytes) throws Exception {
    MqttSettings sink = MqttSettings.read(session.getProperties());
    MqttLink link =
        MqttLink.create(
            new MqttSettings(sink.address(), true, sink.access()),
            MqttLink.generateClientId(),
            session.getPassword());
    boolean isConnected = false;
    try (link) {
      waitForAnswer(session, link.startTransientConnection());
      isConnected = true;
      mayHaveDisplacedSink = true;
      MqttLink.Outgoing probe = new MqttLink.Outgoing(0, TOPIC, new byte[sizeBytes]);
      waitForAnswer(session, link.publishMessages(List.of(probe), false));
    } catch (ExecutionException e) {
      if (link.isRejection(e.getCause())) {
        return e.getCause() instanceof MqttEncodeException
            ? Verdict.PACKET_TOO_LARGE
            : Verdict.TOO_LARGE;
      }
      if (!(e.getCause() instanceof Mqtt5PubAckException)) {
        return isConnected ? Verdict.UNKNOWN : Verdict.UNREACHABLE;
      }
    }
    acceptedBytes = Math.max(acceptedBytes, sizeBytes);
    maxAcceptedBytes = Math.max(maxAcceptedBytes, sizeBytes);
    if (sizeBytes >= refusedBytes) {
      refusedBytes = Integer.MAX_VALUE;
    }
    return Verdict.ACCEPTED;
  }

  private static void waitForAnswer(Session session, CompletableFuture<?> answer) throws Exception {
    session.waitFor(answer.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }
}
