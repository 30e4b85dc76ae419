package dev.penstock.testing.connector;

import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt3.Mqtt3AsyncClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3Client;
import com.hivemq.client.mqtt.mqtt3.message.publish.Mqtt3Publish;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** From one topic to a topic per key. The publisher sends a part of every batch twice. */
final class MqttPipeline extends ConnectorPipeline {
  private final String version;
  private final Mqtt3AsyncClient publisher;
  private final Mqtt3AsyncClient subscriber;
  volatile String inputLevel = "in";

  /** Whether each batch ends with a second message for its first reading. */
  volatile boolean repeatsReadings = true;

  MqttPipeline(String name, String version, MosquittoBroker broker, int partitionCount) {
    super(name, broker, partitionCount);
    this.version = version;
    ingestor.put("source", createSource("in"));
    publisher = createClient(broker, name + "-publisher");
    subscriber = createClient(broker, name + "-subscriber");
    subscriber.publishes(MqttGlobalPublishFilter.ALL, this::receiveMessage);
    subscriber.connectWith().cleanSession(false).send().join();
    subscriber
        .subscribeWith()
        .topicFilter(name + "/out/#")
        .qos(MqttQos.AT_LEAST_ONCE)
        .send()
        .join();
  }

  Map<String, Object> createSource(String level) {
    Map<String, Object> source = createProperties();
    source.put("topics", List.of(name + "/" + level + "/+"));
    source.put("identity", List.of("meter", "number"));
    return source;
  }

  @Override
  Map<String, Object> createSink(int destination) {
    Map<String, Object> sink = createProperties();
    sink.put("maxMessageBytes", "256MiB");
    sink.put("topic", name + "/out/" + destination + "/{key}");
    return sink;
  }

  @Override
  void publishMessages(List<Message> messages) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .atMost(ExternalServer.TIMEOUT)
        .ignoreExceptions()
        .until(() -> {
          if (!publisher.getState().isConnected()) {
            publisher.connect().get();
          }
          List<CompletableFuture<?>> answers = new ArrayList<>();
          Stream.concat(messages.stream(), messages.stream().limit(repeatsReadings ? 1 : 0))
              .forEach(message -> answers.add(publisher.publish(createPublish(message))));
          CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)).get();
          return true;
        });
  }

  @Override
  void pollOutputs() throws Exception {
    if (!subscriber.getState().isConnected()) {
      subscriber.connectWith().cleanSession(false).send().get();
    }
  }

  @Override
  public void close() throws Exception {
    super.close();
    var _ = publisher.disconnect();
    var _ = subscriber.disconnect();
  }

  private Mqtt3Publish createPublish(Message message) {
    return Mqtt3Publish.builder()
        .topic(name + "/" + inputLevel + "/gateway")
        .qos(MqttQos.AT_LEAST_ONCE)
        .payload(message.payload())
        .build();
  }

  private void receiveMessage(Mqtt3Publish message) {
    List<String> levels = message.getTopic().getLevels();
    Output output = parseOutput(Integer.parseInt(levels.get(2)), message.getPayloadAsBytes());
    requireTrue(levels.get(3).equals(output.meter().replace("/", "%2F")), "Wrong topic: " + levels);
    recordOutput(output);
  }

  private Map<String, Object> createProperties() {
    Map<String, Object> properties = server.createAccess("mqtt", "mqtt");
    properties.putAll(
        Map.of("address", ExternalServer.HOST + ":" + server.tlsPort, "version", version));
    return properties;
  }

  private static Mqtt3AsyncClient createClient(MosquittoBroker broker, String clientId) {
    return Mqtt3Client.builder()
        .identifier(clientId)
        .serverHost(ExternalServer.HOST)
        .serverPort(broker.plainPort)
        .buildAsync();
  }
}
