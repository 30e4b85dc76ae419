package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import dev.penstock.runtime.system.LoopbackPorts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import tools.jackson.databind.json.JsonMapper;

/** Apicurio Registry, in memory, through its implementation of Confluent's API. */
final class RegistryServer extends ExternalServer {
  private static final String VERSION = "2.3.1.Final";
  private static final long FIRST_SECOND = 1_800_000_000;

  private final int port = LoopbackPorts.reservePort();
  final String url = "http://%s:%d/apis/ccompat/v6".formatted(HOST, port);

  RegistryServer() throws Exception {
    super("registry");
    runProgram(
        List.of(
            ROOT.resolve("bin/maven").toString(),
            "--file=testing/kafka-broker.xml",
            "org.apache.maven.plugins:maven-dependency-plugin:3.9.0:copy",
            "-Dartifact=io.apicurio:apicurio-registry-app:" + VERSION + ":tar.gz:all",
            "-DoutputDirectory=" + directory));
    runProgram(List.of("tar", "xzf", "apicurio-registry-app-" + VERSION + "-all.tar.gz"));
    start();
  }

  static String readExample(String name) throws IOException {
    return Files.readString(ROOT.resolve("examples/feeds").resolve(name));
  }

  /** Returns the schema's id. Each of {@code references} is a subject with one version. */
  int registerSchema(String subject, String type, String text, String... references)
      throws Exception {
    var links =
        Stream.of(references).map(name -> Map.of("name", name, "subject", name, "version", 1));
    String body =
        JsonMapper.shared()
            .writeValueAsString(
                Map.of("schemaType", type, "schema", text, "references", links.toList()));
    String answer =
        sendRequest(
            HttpRequest.newBuilder(URI.create(url + "/subjects/" + subject + "/versions"))
                .header("Content-Type", "application/vnd.schemaregistry.v1+json")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    return JsonMapper.shared().readTree(answer).path("id").asInt();
  }

  /** Returns a message of {@code reading.avsc}, followed by the encoded {@code addedFields}. */
  static byte[] encodeAvro(int schemaId, int number, byte... addedFields) throws IOException {
    ByteArrayOutputStream message = startMessage(schemaId);
    Encoder encoder = EncoderFactory.get().directBinaryEncoder(message, null);
    encoder.writeLong(1000 * (FIRST_SECOND + number));
    encoder.writeLong(number);
    encoder.writeDouble(220 + number % 200 / 10.0);
    message.writeBytes(addedFields);
    return message.toByteArray();
  }

  /** The same for {@code reading.proto}. */
  static byte[] encodeProtobuf(int schemaId, int number, byte... addedFields) throws IOException {
    ByteArrayOutputStream message = startMessage(schemaId);
    CodedOutputStream encoder = CodedOutputStream.newInstance(message, 64);
    encoder.writeSInt32NoTag(0);
    encoder.writeMessage(1, Timestamp.newBuilder().setSeconds(FIRST_SECOND + number).build());
    encoder.writeInt64(2, number);
    encoder.writeDouble(3, 220 + number % 200 / 10.0);
    encoder.writeRawBytes(addedFields);
    encoder.flush();
    return message.toByteArray();
  }

  @Override
  List<String> createCommand() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx256m",
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-Dquarkus.http.host=" + HOST,
        "-Dquarkus.http.port=" + port,
        "-jar",
        "apicurio-registry-app-" + VERSION + "-runner.jar");
  }

  @Override
  void checkReady() throws Exception {
    sendRequest(HttpRequest.newBuilder(URI.create(url + "/subjects")));
  }

  @Override
  void changePassword(String password) {
    throw new UnsupportedOperationException("The registry has no users");
  }

  @Override
  String getStopSignal() {
    return "KILL";
  }

  private static ByteArrayOutputStream startMessage(int schemaId) {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    message.writeBytes(ByteBuffer.allocate(5).put((byte) 0).putInt(schemaId).array());
    return message;
  }

  private static String sendRequest(HttpRequest.Builder request) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var response =
          client.send(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return response.body();
    }
  }
}
