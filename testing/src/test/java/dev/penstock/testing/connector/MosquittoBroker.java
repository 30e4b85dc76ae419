package dev.penstock.testing.connector;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import dev.penstock.runtime.system.LoopbackPorts;
import io.reactivex.Flowable;
import java.nio.file.Files;
import java.util.List;

/**
 * Mosquitto with a plain listener for the test, and one with TLS for connectors. Both check
 * passwords, because version 2.0.20 queues nothing for a disconnected client if {@code
 * per_listener_settings} is on.
 */
final class MosquittoBroker extends ExternalServer {
  @SuppressWarnings("InlineFormatString") // It is a whole file.
  private static final String CONFIG =
      """
      allow_anonymous true
      password_file passwords
      user %s
      persistence true
      persistence_location %s/
      max_queued_messages 1000000
      max_inflight_messages 1000
      set_tcp_nodelay true
      log_type error
      log_type notice
      log_type subscribe
      listener %d 127.0.0.1
      listener %d 127.0.0.1
      certfile server.crt
      keyfile server.key
      cafile clients.crt
      require_certificate true
      """;

  final int plainPort = LoopbackPorts.reservePort();

  MosquittoBroker() throws Exception {
    super("mosquitto");
    Files.writeString(
        directory.resolve("mosquitto.conf"),
        CONFIG.formatted(System.getProperty("user.name"), directory, plainPort, tlsPort));
    changePassword(FIRST_PASSWORD);
    start();
  }

  @Override
  List<String> createCommand() {
    return List.of(findProgram("mosquitto"), "-c", "mosquitto.conf");
  }

  /** Mosquitto saves its sessions only periodically and when it is asked to exit. */
  @Override
  String getStopSignal() {
    return "TERM";
  }

  @Override
  void changePassword(String password) throws Exception {
    Files.deleteIfExists(directory.resolve("passwords"));
    runProgram(
        List.of(findProgram("mosquitto_passwd"), "-c", "-b", "passwords", USERNAME, password));
  }

  Mqtt5AsyncClient createClient(String clientId) {
    return Mqtt5Client.builder()
        .identifier(clientId)
        .serverHost(HOST)
        .serverPort(plainPort)
        .buildAsync();
  }

  void publishMessages(String topic, List<byte[]> payloads) {
    Mqtt5AsyncClient client = createClient("publisher");
    client.connect().join();
    client
        .toRx()
        .publish(
            Flowable.fromIterable(payloads)
                .map(m ->
                    Mqtt5Publish.builder()
                        .topic(topic)
                        .qos(MqttQos.AT_LEAST_ONCE)
                        .payload(m)
                        .build()))
        .ignoreElements()
        .blockingAwait();
    client.disconnect().join();
  }

  /** Queues messages for the client {@code name}, which subscribes to the topic {@code name}. */
  void fillSession(String name, List<byte[]> payloads) {
    Mqtt5AsyncClient client = createClient(name);
    // Mosquitto 2.0.11 does not save a session that began with a clean start.
    client.connectWith().cleanStart(false).noSessionExpiry().send().join();
    client.subscribeWith().topicFilter(name).qos(MqttQos.AT_LEAST_ONCE).send().join();
    client.disconnect().join();
    publishMessages(name, payloads);
  }
}
