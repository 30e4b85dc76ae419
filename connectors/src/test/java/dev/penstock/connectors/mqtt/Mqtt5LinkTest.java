package dev.penstock.connectors.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.MqttClient;
import com.hivemq.client.mqtt.exceptions.MqttEncodeException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.session.AccessSettings;
import dev.penstock.connectors.session.PacketHeader;
import dev.penstock.connectors.tls.TlsCredentials;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Mqtt5LinkTest {
  /** A CONNACK with Topic Alias Maximum 10 and Maximum Packet Size 100. */
  private static final byte[] CONNACK = HexFormat.of().parseHex("200b00000822000a2700000064");

  private static final int SUBSCRIBE = 0x82;
  private static final int UNSUBSCRIBE = 0xa2;
  private static final byte SUCCESS = 0;
  private static final byte NO_MATCHING_SUBSCRIBERS = 0x10;
  private static final byte QUOTA_EXCEEDED = (byte) 0x97;

  @Test
  void sendsTheTopicNameAfterAnOversizedMessageToThatTopic() throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Mqtt5Link link = createLink(broker);
      try (Socket socket = acceptConnection(broker, link)) {
        var oversized =
            link.publishMessages(List.of(new MqttLink.Outgoing(1, "m/1", new byte[200])), true);
        assertThatThrownBy(oversized::get).hasCauseInstanceOf(MqttEncodeException.class);
        var _ = link.publishMessages(List.of(new MqttLink.Outgoing(1, "m/1", new byte[1])), true);

        assertThat(readPacket(socket.getInputStream()).readUTF()).isEqualTo("m/1");
      }
    }
  }

  @Test
  void sendsNoLaterMessageOfAKeyWhoseMessageIsRefused() throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Mqtt5Link link = createLink(broker);
      try (Socket socket = acceptConnection(broker, link)) {
        var outcome =
            link.publishMessages(
                Stream.of("a1", "a2", "b1", "b2").map(Mqtt5LinkTest::createMessage).toList(), true);
        byte[] first = readPublish(socket, "a1");
        answerPublish(socket, readPublish(socket, "b1"), SUCCESS);
        answerPublish(socket, readPublish(socket, "b2"), SUCCESS);
        answerPublish(socket, first, QUOTA_EXCEEDED);
        assertThatThrownBy(outcome::get).hasCauseInstanceOf(Mqtt5PubAckException.class);

        var retry = link.publishMessages(List.of(createMessage("a1"), createMessage("a2")), true);
        answerPublish(socket, readPublish(socket, "a1"), SUCCESS);
        answerPublish(socket, readPublish(socket, "a2"), SUCCESS);
        assertThat(retry.get()).isTrue();
      }
    }
  }

  @Test
  void failsWithoutASubscriberUnlessThatIsAllowed() throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Mqtt5Link link = createLink(broker);
      try (Socket socket = acceptConnection(broker, link)) {
        var refused = link.publishMessages(List.of(createMessage("a1")), true);
        answerPublish(socket, readPublish(socket, "a1"), NO_MATCHING_SUBSCRIBERS);
        assertThatThrownBy(refused::get).hasMessageContaining("allowNoSubscriber");

        var allowed = link.publishMessages(List.of(createMessage("a1")), false);
        answerPublish(socket, readPublish(socket, "a1"), NO_MATCHING_SUBSCRIBERS);
        assertThat(allowed.get()).isTrue();
      }
    }
  }

  @Test
  void passesOnTheHeadersOfMessagesAndSkipsAnInvalidProperty() throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Mqtt5Link link = createLink(broker)) {
      BlockingQueue<MqttLink.Received> messages = new LinkedBlockingQueue<>();
      var _ = link.connect(messages::add);
      try (Socket socket = broker.accept()) {
        readPacket(socket.getInputStream());
        // A CONNACK, and in the same segment a PUBLISH with DUP and the Response Topic "#", and a
        // plain one.
        String packets = "2003010000" + "3a0b0001610009040800012378" + "3207000161000a0079";
        socket.getOutputStream().write(HexFormat.of().parseHex(packets));

        assertThat(List.of(messages.take(), messages.take()))
            .extracting(
                message -> message.topic() + "=" + (char) message.payload()[0],
                MqttLink.Received::header)
            .containsExactly(
                tuple("a=x", new PacketHeader(9, true, 0)),
                tuple("a=y", new PacketHeader(10, false, 0)));
      }
    }
  }

  @Test
  void keepsOnlyTheStartOfAnOversizedPayload() throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Mqtt5Link link = createLink(broker)) {
      BlockingQueue<MqttLink.Received> messages = new LinkedBlockingQueue<>();
      var _ = link.connect(messages::add);
      try (Socket socket = broker.accept()) {
        readPacket(socket.getInputStream());
        // A CONNACK, and a PUBLISH with a payload of 32 MiB, whose header arrives byte by byte.
        socket.setTcpNoDelay(true);
        for (byte next : HexFormat.of().parseHex("2003010000" + "3286808010" + "000161000900")) {
          socket.getOutputStream().write(next);
        }
        socket.getOutputStream().write(new byte[32 << 20]);

        MqttLink.Received message = messages.take();
        assertThat(message.payload().length).isEqualTo(8 << 20);
        assertThat(message.header()).isEqualTo(new PacketHeader(9, false, 24 << 20));
      }
    }
  }

  @Test
  void closesAConnectionWhoseBrokerHasStoppedReading() throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Mqtt5Link link = createLink(broker);
      var connection = link.startTransientConnection();
      try (Socket socket = broker.accept()) {
        readPacket(socket.getInputStream());
        socket.getOutputStream().write(HexFormat.of().parseHex("2003000000"));
        connection.get();
        var _ =
            link.publishMessages(List.of(new MqttLink.Outgoing(1, "m", new byte[32 << 20])), true);
        assertThat(socket.getInputStream().read()).isEqualTo(0x32);

        link.close();

        await().atMost(Duration.ofSeconds(25)).until(link::isDisconnected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsItsThreadAfterADisconnectionWithPendingRequests(boolean isVersion5) throws Exception {
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String clientId = MqttLink.generateClientId();
      try (MqttLink link = createLink(broker, isVersion5, clientId);
          Socket socket = acceptSession(broker, link)) {
        var _ = link.watchTopic(DropMonitor.TOPIC, _ -> {});
        var _ = link.subscribe(List.of("a"), false);
        var _ = link.startRoundTrip();
        for (int index = 0; index < 3; index++) {
          readPacket(socket.getInputStream());
        }
        assertThat(Thread.getAllStackTraces().keySet())
            .anyMatch(thread -> thread.getName().endsWith(clientId));
      }
      await()
          .atMost(Duration.ofSeconds(50))
          .untilAsserted(() ->
              assertThat(Thread.getAllStackTraces().keySet())
                  .noneMatch(thread -> thread.getName().endsWith(clientId)));
    }
  }

  @Test
  void watchesTheDropCounterAgainAfterUnansweredSubscriptions() throws Exception {
    DropMonitor drops = new DropMonitor(DropMonitor.UNKNOWN);
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (boolean isSubscriptionExpected : List.of(true, true, false, true, false, true)) {
        try (MqttLink link = createLink(broker, true, "test");
            Socket socket = acceptSession(broker, link)) {
          drops.watchLink(link, null);
          var _ = link.startRoundTrip();
          assertThat(socket.getInputStream().read())
              .isEqualTo(isSubscriptionExpected ? SUBSCRIBE : UNSUBSCRIBE);
        }
      }
    }
  }

  private static MqttLink createLink(ServerSocket broker, boolean isVersion5, String clientId)
      throws IOException {
    var properties =
        JsonMapper.shared()
            .createObjectNode()
            .put("address", "127.0.0.1:" + broker.getLocalPort())
            .put("version", isVersion5 ? "5" : "3.1.1");
    return MqttLink.create(
        MqttSettings.read(PropertyReader.of(properties)),
        clientId,
        new AccessSettings.Credentials("", new TlsCredentials(null, null, null, null)));
  }

  private static Socket acceptSession(ServerSocket broker, MqttLink link) throws Exception {
    var connection = link.connect(_ -> {});
    Socket socket = broker.accept();
    readPacket(socket.getInputStream());
    socket
        .getOutputStream()
        .write(link instanceof Mqtt5Link ? CONNACK : HexFormat.of().parseHex("20020000"));
    connection.get();
    return socket;
  }

  private static Mqtt5Link createLink(ServerSocket broker) {
    InetSocketAddress address = (InetSocketAddress) broker.getLocalSocketAddress();
    return new Mqtt5Link(
        MqttClient.builder().identifier("test").serverAddress(address), "", new byte[0]);
  }

  private static Socket acceptConnection(ServerSocket broker, Mqtt5Link link) throws Exception {
    var connection = link.startConnection(false);
    Socket socket = broker.accept();
    readPacket(socket.getInputStream());
    socket.getOutputStream().write(CONNACK);
    connection.get();
    return socket;
  }

  /** The topic's first letter is the key. */
  private static MqttLink.Outgoing createMessage(String topic) {
    return new MqttLink.Outgoing(topic.charAt(0), topic, new byte[1]);
  }

  /** Returns the packet id. */
  private static byte[] readPublish(Socket socket, String expectedTopic) throws IOException {
    DataInputStream packet = readPacket(socket.getInputStream());
    assertThat(packet.readUTF()).isEqualTo(expectedTopic);
    return packet.readNBytes(2);
  }

  private static void answerPublish(Socket socket, byte[] packetId, byte reasonCode)
      throws IOException {
    socket.getOutputStream().write(new byte[] {0x40, 3, packetId[0], packetId[1], reasonCode});
  }

  /** Returns what follows the fixed header of a packet with a remaining length below 128. */
  private static DataInputStream readPacket(InputStream input) throws IOException {
    int remainingLength = input.readNBytes(2)[1];
    return new DataInputStream(new ByteArrayInputStream(input.readNBytes(remainingLength)));
  }
}
