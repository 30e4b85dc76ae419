package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;

/**
 * Publishes one message per record at QoS 1. The log holds what is unacknowledged, so the
 * connection needs no session, and its own client id keeps an old primary from displacing it.
 */
final class MqttWriter implements SessionSink.Writer {
  private static final String KEY_PLACEHOLDER = "{key}";
  private static final int MAX_TOPIC_LENGTH = 65_535 / 3;
  private static final Duration WARNING_DURATION = Duration.ofHours(1);
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private final Session session;
  private final MqttLink link;
  private final int maxMessageBytes;
  private final String topic;
  private final boolean needsSubscriber;

  private MqttWriter(Session session, MqttLink link) {
    this.session = session;
    this.link = link;
    maxMessageBytes = MqttSinkType.readMaxMessageBytes(session.getProperties());
    topic = session.getProperties().readValue("topic").asString();
    needsSubscriber = !session.getProperties().readBoolean("allowNoSubscriber");
  }

  static SessionSink.Writer open(Session session, DropMonitor drops) throws Exception {
    MqttLink link =
        MqttLink.create(
            MqttSettings.read(session.getProperties()),
            MqttLink.generateClientId(),
            session.getCredentials());
    try {
      session.waitFor(link.startTransientConnection());
    } catch (Exception e) {
      link.close();
      throw e;
    }
    drops.watchLink(link, session);
    if (MqttSinkType.lacksSizeLimit(session.getProperties())) {
      session.reportWarning(MqttSinkType.MISSING_SIZE_LIMIT, WARNING_DURATION);
    }
    return new MqttWriter(session, link);
  }

  @Override
  public void writeChunk(Chunk chunk) throws Exception {
    link.checkConnected();
    List<MqttLink.Outgoing> messages = new ArrayList<>(chunk.getRowCount());
    chunk
        .encodeMessages(Runnable::run, this::createMessage)
        .forEach(run -> messages.addAll(run.join()));
    for (MqttLink.Outgoing message : messages) {
      int length = message.topic().length();
      if (length == 0 || length > MAX_TOPIC_LENGTH) {
        throw new SessionSink.RejectedException(
            chunk, new IllegalArgumentException("Invalid topic length=" + length));
      }
      if (message.payload().length > maxMessageBytes) {
        throw new SessionSink.RejectedException(
            chunk,
            new IOException(
                "A message is too large: sizeBytes=%d, maxMessageBytes=%d"
                    .formatted(message.payload().length, maxMessageBytes)));
      }
    }
    try {
      session.waitFor(link.publishMessages(messages, needsSubscriber));
    } catch (ExecutionException e) {
      Throwable cause = ReasonCodes.addReason(Objects.requireNonNullElse(e.getCause(), e));
      if (link.isRejection(e.getCause())) {
        throw new SessionSink.RejectedException(chunk, cause);
      }
      // A 3.1.1 broker answers a packet above its limit, or a forbidden one, by disconnecting.
      String advice =
          link instanceof Mqtt3Link && link.isDisconnected()
              ? " of up to sizeBytes=%d; if this repeats, check maxMessageBytes and the user's permissions"
                  .formatted(
                      messages.stream()
                          .mapToInt(message -> message.payload().length)
                          .max()
                          .orElse(0))
              : "";
      throw new IOException("Cannot publish " + chunk.describeRecords() + advice, cause);
    }
  }

  @Override
  public void close() {
    link.close();
  }

  private MqttLink.Outgoing createMessage(Records records, int row, byte[] payload) {
    return new MqttLink.Outgoing(
        Keys.hashKey(records.keys(), row),
        topic.contains(KEY_PLACEHOLDER)
            ? topic.replace(KEY_PLACEHOLDER, escapeLevel(Chunk.encodeKey(records, row)))
            : topic,
        payload);
  }

  /** Percent-encodes every byte that could leave a topic level or have a meaning in it. */
  private static String escapeLevel(byte[] key) {
    StringBuilder level = new StringBuilder(key.length);
    for (byte next : key) {
      if (next > ' ' && next < 0x7F && "/+#$%".indexOf(next) < 0) {
        level.append((char) next);
      } else {
        level.append('%').append(HEX.toHexDigits(next));
      }
    }
    return level.toString();
  }
}
