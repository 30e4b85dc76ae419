package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import dev.penstock.runtime.system.LoopbackPorts;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Mosquitto child process with one anonymous loopback listener. */
final class MosquittoProcess implements AutoCloseable {
  private final int port = LoopbackPorts.reservePort();
  private final Path logFile;
  private final ProcessBuilder builder;
  private Process process;

  /** Appends {@code settings} to the configuration file, and waits until the broker listens. */
  MosquittoProcess(Path directory, String settings) throws IOException {
    Path configFile = directory.resolve("mosquitto.conf");
    Files.writeString(
        configFile, "listener %d 127.0.0.1\nallow_anonymous true\n%s\n".formatted(port, settings));
    logFile = directory.resolve("mosquitto.log");
    builder =
        new ProcessBuilder(findExecutable(), "-v", "-c", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    process = builder.start();
    waitForLog(" running");
  }

  /** Replaces the process with one that has the same port, no sessions and an empty log. */
  void restartProcess() throws IOException {
    close();
    process = builder.start();
    waitForLog(" running");
  }

  /** Lets a broker with {@code persistence} save its sessions first. */
  void restartGracefully() throws IOException {
    process.destroy();
    process.onExit().join();
    restartProcess();
  }

  int getPort() {
    return port;
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  /** Returns an unconnected client whose username is its {@code clientId}. */
  Mqtt5BlockingClient createClient(String clientId) {
    return Mqtt5Client.builder()
        .identifier(clientId)
        .serverHost("127.0.0.1")
        .serverPort(port)
        .simpleAuth()
        .username(clientId)
        .applySimpleAuth()
        .buildBlocking();
  }

  /**
   * Publishes a short message without the client library's validation. Returns whether it was
   * accepted.
   */
  boolean publishWithResponseTopic(String topic, String responseTopic, byte[] payload)
      throws IOException {
    ByteArrayOutputStream packet = new ByteArrayOutputStream();
    DataOutputStream body = new DataOutputStream(packet);
    body.writeUTF(topic);
    body.write(new byte[] {0, 1, (byte) (3 + responseTopic.length()), 0x08});
    body.writeUTF(responseTopic);
    body.write(payload);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      // A CONNECT in MQTT 5 with the client id "g".
      socket.getOutputStream().write(HexFormat.of().parseHex("100e00044d5154540502003c00000167"));
      InputStream input = socket.getInputStream();
      input.skipNBytes(input.readNBytes(2)[1]);
      socket.getOutputStream().write(new byte[] {0x32, (byte) packet.size()});
      packet.writeTo(socket.getOutputStream());
      return input.read() == 0x40;
    }
  }

  void waitForLog(String expectedText) {
    await().untilAsserted(() -> assertThat(logFile).content().contains(expectedText));
  }

  void waitForLog(String expectedText, int minCount) {
    await().until(() -> countInLog(expectedText) >= minCount);
  }

  int countInLog(String text) throws IOException {
    return Files.readString(logFile).split(Pattern.quote(text), -1).length - 1;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static String findExecutable() {
    String searchPath = "../.build/test-servers/sbin:" + System.getenv("PATH") + ":/usr/sbin";
    return Stream.of(searchPath.split(":"))
        .map(directory -> Path.of(directory, "mosquitto"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError("mosquitto is missing; run bin/install-test-servers"))
        .toString();
  }
}
