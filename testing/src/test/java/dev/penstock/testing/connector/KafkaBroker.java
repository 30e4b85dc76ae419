package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.system.LoopbackPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A Kafka broker with a plain listener for the test, and one with mutual TLS and SASL for
 * connectors.
 */
final class KafkaBroker extends ExternalServer {
  static final String PLAIN_PASSWORD = "plain-password";

  @SuppressWarnings("InlineFormatString") // It is a whole file.
  private static final String CONFIG =
      """
      process.roles=broker,controller
      node.id=1
      controller.quorum.voters=1@127.0.0.1:%3$d
      controller.listener.names=CONTROLLER
      listeners=PLAINTEXT://127.0.0.1:%1$d,SASL_SSL://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
      advertised.listeners=PLAINTEXT://127.0.0.1:%5$d,SASL_SSL://127.0.0.1:%2$d
      listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
      log.dirs=data
      auto.create.topics.enable=false
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.state.log.num.partitions=1
      log.cleaner.dedupe.buffer.size=2097152
      broker.heartbeat.interval.ms=250
      broker.session.timeout.ms=3000
      ssl.client.auth=required
      listener.name.sasl_ssl.ssl.client.auth=required
      ssl.truststore.type=PEM
      ssl.truststore.location=clients.crt
      ssl.keystore.type=PEM
      ssl.keystore.location=server.pem
      sasl.enabled.mechanisms=SCRAM-SHA-256,PLAIN
      listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config=\
      org.apache.kafka.common.security.scram.ScramLoginModule required;
      listener.name.sasl_ssl.plain.sasl.jaas.config=\
      org.apache.kafka.common.security.plain.PlainLoginModule required user_penstock="%4$s";
      """;

  final int plainPort = LoopbackPorts.reservePort();
  final Admin admin;
  private final List<String> javaCommand;

  KafkaBroker(String... javaOptions) throws Exception {
    this(Optional.empty(), javaOptions);
  }

  /** The plain listener advertises {@code proxy}. */
  KafkaBroker(Optional<ThrottledProxy> proxy, String... javaOptions) throws Exception {
    super("kafka");
    proxy.ifPresent(present -> present.start(plainPort));
    Path classPathFile = directory.resolve("classpath");
    runProgram(
        List.of(
            ROOT.resolve("bin/maven").toString(),
            "--file=testing/kafka-broker.xml",
            "org.apache.maven.plugins:maven-dependency-plugin:3.9.0:build-classpath",
            "-Dmdep.outputFile=" + classPathFile));
    javaCommand = new ArrayList<>();
    javaCommand.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    javaCommand.addAll(List.of(javaOptions));
    javaCommand.addAll(List.of("-cp", Files.readString(classPathFile)));
    Files.writeString(
        directory.resolve("server.properties"),
        CONFIG.formatted(
            plainPort,
            tlsPort,
            LoopbackPorts.reservePort(),
            PLAIN_PASSWORD,
            proxy.map(ThrottledProxy::getPort).orElse(plainPort)));
    runProgram(
        createJavaCommand(
            "kafka.tools.StorageTool",
            "format",
            "--config=server.properties",
            "--cluster-id=" + Uuid.randomUuid()));
    admin = Admin.create(Map.of("bootstrap.servers", HOST + ":" + plainPort));
    start();
    changePassword(FIRST_PASSWORD);
  }

  @Override
  List<String> createCommand() {
    return createJavaCommand("kafka.Kafka", "server.properties");
  }

  /** Starts broker 2 of this cluster. The caller stops and unregisters it. */
  Process startSecondBroker() throws Exception {
    Path config = directory.resolve("second.properties");
    if (!Files.exists(config)) {
      Files.writeString(
          config,
          Files.readString(directory.resolve("server.properties"))
              + """
              process.roles=broker
              node.id=2
              log.dirs=second-data
              listeners=PLAINTEXT://127.0.0.1:%1$d
              advertised.listeners=PLAINTEXT://127.0.0.1:%1$d
              """
                  .formatted(LoopbackPorts.reservePort()));
      runProgram(
          createJavaCommand(
              "kafka.tools.StorageTool",
              "format",
              "--config=" + config,
              "--cluster-id=" + admin.describeCluster().clusterId().get()));
    }
    return new ProcessBuilder(createJavaCommand("kafka.Kafka", config.toString()))
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("second.log").toFile())
        .start();
  }

  @Override
  String getStopSignal() {
    return "KILL";
  }

  @Override
  void changePassword(String password) throws Exception {
    ScramCredentialInfo info = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion(USERNAME, info, password)))
        .all()
        .get();
  }

  void createTopic(String name, int maxMessageBytes) throws Exception {
    NewTopic topic =
        new NewTopic(name, 3, (short) 1).configs(Map.of("max.message.bytes", "" + maxMessageBytes));
    admin.createTopics(List.of(topic)).all().get();
    // The controller answers before the broker has applied the change.
    waitUntil(() -> assertThat(admin.listTopics().names().get()).contains(name));
  }

  /** Waits until the broker has removed partition 0, which accepts messages until then. */
  void deleteTopic(String name) throws Exception {
    Path partitionDirectory = directory.resolve("data/" + name + "-0");
    waitUntil(() -> assertThat(partitionDirectory).exists());
    admin.deleteTopics(List.of(name)).all().get();
    waitUntil(() -> assertThat(partitionDirectory).doesNotExist());
  }

  /** Publishes the JSON readings numbered {@code start} to {@code end - 1} to partition 0. */
  void publishReadings(String topic, int start, int end) {
    Map<String, Object> config = createProducerConfig();
    // A new partition can refuse the first batch and accept the second. It then refuses every
    // retry.
    config.put("max.in.flight.requests.per.connection", 1);
    try (KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(config)) {
      var answers =
          IntStream.range(start, end)
              .mapToObj(number ->
                  producer.send(new ProducerRecord<>(topic, 0, null, encodeReading(number))))
              .toList();
      assertThat(answers).allSatisfy(answer -> assertThat(answer).succeedsWithin(TIMEOUT));
    }
  }

  Map<String, Object> createProducerConfig() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers", HOST + ":" + plainPort,
            "key.serializer", ByteArraySerializer.class,
            "value.serializer", ByteArraySerializer.class));
  }

  Map<String, Object> createConsumerConfig() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            HOST + ":" + plainPort,
            "auto.offset.reset",
            "earliest",
            "key.deserializer",
            ByteArrayDeserializer.class,
            "value.deserializer",
            ByteArrayDeserializer.class));
  }

  @Override
  public void close() throws Exception {
    admin.close(Duration.ZERO);
    super.close();
  }

  private List<String> createJavaCommand(String... arguments) {
    return Stream.concat(javaCommand.stream(), Stream.of(arguments)).toList();
  }
}
