package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Publishes one message per record at QoS 1. The log holds what is unacknowledged, so the
 * connection needs no session, and its own client id keeps an old primary from displacing it.
 */
final class MqttWriter implements SessionSink.Writer {
  private static final String KEY_PLACEHOLDER = "{key}";
  private static final int MAX_TOPIC_LENGTH = 65_535 / 3;
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private final Session session;
  private final MqttLink link;
  private final SizeProbe probe;
  private final EchoVerifier echoes;
  private final DisconnectionCounter disconnections;
  private final String topic;
  private final boolean needsSubscriber;

  private MqttWriter(
      Session session,
      MqttLink link,
      SizeProbe probe,
      EchoVerifier echoes,
      DisconnectionCounter disconnections) {
    this.probe = probe;
    this.echoes = echoes;
    this.disconnections = disconnections;
    this.session = session;
    this.link = link;
    topic = session.getProperties().readValue("topic").asString();
    needsSubscriber = !session.getProperties().readBoolean("allowNoSubscriber");
  }

  static SessionSink.Writer open(
      Session session,
      DropMonitor drops,
      SizeProbe probe,
      EchoVerifier echoes,
      DisconnectionCounter disconnections)
      throws Exception {
    MqttLink link =
        MqttLink.create(
            MqttSettings.read(session.getProperties()),
            MqttLink.generateClientId(),
            session.getPassword());
    try {
      session.waitFor(link.startTransientConnection());
    } catch (Exception e) {
      link.close();
      throw e;
    }
    drops.watchLink(link, session);
    probe.startConnection();
    echoes.startConnection();
    return new MqttWriter(session, link, probe, echoes, disconnections);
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
    }
    try {
      if (link instanceof Mqtt3Link) {
        publishWithSizeCheck(chunk, messages);
        disconnections.recordAcknowledgement(messages);
      } else {
        session.waitFor(link.publishMessages(messages, needsSubscriber));
      }
    } catch (ExecutionException e) {
      if (e.getCause() != null && link.isRejection(e.getCause())) {
        throw new SessionSink.RejectedException(chunk, e.getCause());
      }
      if (link instanceof Mqtt3Link
          && link.isDisconnected()
          && messages.size() == 1
          && !echoes.isSubscribing()
          && disconnections.recordDisconnection(messages.getFirst())) {
        throw new SessionSink.RejectedException(
            chunk,
            new IOException(
                "The broker disconnects at this message; check its size limit: sizeBytes="
                    + messages.getFirst().payload().length));
      }
      throw new IOException("Cannot publish " + chunk.describeRecords(), e.getCause());
    }
  }

  @Override
  public void close() {
    link.close();
  }

  /** In MQTT 3.1.1, a broker may acknowledge and drop a message above its size limit. */
  private void publishWithSizeCheck(Chunk chunk, List<MqttLink.Outgoing> messages)
      throws Exception {
    int sizeBytes = messages.stream().mapToInt(message -> message.payload().length).max().orElse(0);
    switch (probe.checkSize(session, link, sizeBytes)) {
      case ACCEPTED -> session.waitFor(link.publishMessages(messages, false));
      case TOO_LARGE ->
          throw new SessionSink.RejectedException(
              chunk,
              new IOException("A message exceeds the broker's size limit: sizeBytes=" + sizeBytes));
      case PACKET_TOO_LARGE, FAILED, UNKNOWN ->
          echoes.publishMessages(session, link, chunk, messages);
    }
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
