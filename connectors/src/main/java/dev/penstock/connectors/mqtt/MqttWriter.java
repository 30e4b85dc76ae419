package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.PropertyReader;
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
  private final MqttSettings settings;
  private final DropMonitor drops;
  private final int maxMessageBytes;
  private final boolean lacksSizeLimit;
  private final String topic;
  private final boolean needsSubscriber;
  private MqttLink link;
  private boolean lacksVersion5;

  /** The largest payload of this session. A restarted broker may have another limit. */
  private int acceptedBytes;

  MqttWriter(Session session, DropMonitor drops) throws Exception {
    this.session = session;
    this.drops = drops;
    PropertyReader properties = session.getProperties();
    settings = MqttSettings.read(properties);
    maxMessageBytes = MqttSinkType.readMaxMessageBytes(properties);
    lacksSizeLimit = MqttSinkType.lacksSizeLimit(properties);
    topic = properties.readValue("topic").asString();
    needsSubscriber = settings.isVersion5() && !properties.readBoolean("allowNoSubscriber");
    link = openLink(settings.isVersion5());
    if (lacksSizeLimit) {
      session.reportWarning(MqttSinkType.MISSING_SIZE_LIMIT, WARNING_DURATION);
    }
  }

  private MqttLink openLink(boolean isVersion5) throws Exception {
    MqttLink opened =
        MqttLink.create(
            new MqttSettings(settings.address(), isVersion5, settings.access()),
            MqttLink.generateClientId(),
            session.getCredentials());
    try {
      session.waitFor(opened.startTransientConnection());
    } catch (Exception e) {
      opened.close();
      throw e;
    }
    drops.watchLink(opened, session);
    return opened;
  }

  /**
   * A stored 3.1.1 sink without {@code maxMessageBytes} publishes in MQTT 5, which has refusals,
   * until the broker has accepted a payload of {@code sizeBytes}.
   */
  private void selectVersion(int sizeBytes) throws Exception {
    boolean needsVersion5 = sizeBytes > acceptedBytes && !lacksVersion5;
    if (needsVersion5 == (link instanceof Mqtt5Link)) {
      return;
    }
    // The broker may allow no further connection.
    link.close();
    session.waitFor(link.getDisconnection());
    try {
      link = openLink(needsVersion5);
    } catch (ExecutionException e) {
      if (!needsVersion5) {
        throw e;
      }
      // A broker may refuse the version by closing the connection without a CONNACK.
      lacksVersion5 = true;
      link = openLink(false);
    }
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
    if (lacksSizeLimit) {
      selectVersion(getMaxPayloadBytes(messages));
    }
    int startIndex = 0;
    for (int index = 0; lacksVersion5 && index < messages.size(); index++) {
      if (messages.get(index).payload().length > acceptedBytes) {
        // Later messages wait, since they would overtake this one if it is dropped.
        EchoCheck echo = new EchoCheck(session, link, messages.get(index));
        publishMessages(chunk, messages.subList(startIndex, index + 1));
        echo.waitForCopy();
        acceptedBytes = messages.get(index).payload().length;
        startIndex = index + 1;
      }
    }
    if (startIndex < messages.size()) {
      publishMessages(chunk, messages.subList(startIndex, messages.size()));
      acceptedBytes = Math.max(acceptedBytes, getMaxPayloadBytes(messages));
    }
  }

  private static int getMaxPayloadBytes(List<MqttLink.Outgoing> messages) {
    return messages.stream().mapToInt(message -> message.payload().length).max().orElse(0);
  }

  private void publishMessages(Chunk chunk, List<MqttLink.Outgoing> messages) throws Exception {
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
                  .formatted(getMaxPayloadBytes(messages))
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
