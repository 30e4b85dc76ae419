package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import dev.penstock.runtime.system.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A Mosquitto child process with one anonymous loopback listener. */
final class MosquittoProcess implements AutoCloseable {
  private final int port = LoopbackPorts.reservePort();
  private final Path logFile;
  private final Process process;

  /** Appends {@code settings} to the configuration file, and waits until the broker listens. */
  MosquittoProcess(Path directory, String settings) throws IOException {
    Path configFile = directory.resolve("mosquitto.conf");
    Files.writeString(
        configFile, "listener %d 127.0.0.1\nallow_anonymous true\n%s\n".formatted(port, settings));
    logFile = directory.resolve("mosquitto.log");
    process =
        new ProcessBuilder(findExecutable(), "-v", "-c", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    waitForLog(" running");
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

  void waitForLog(String expectedText) {
    await().untilAsserted(() -> assertThat(logFile).content().contains(expectedText));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static String findExecutable() {
    String searchPath = System.getenv("PATH") + ":/usr/sbin:../.build/test-servers/sbin";
    return Stream.of(searchPath.split(":"))
        .map(directory -> Path.of(directory, "mosquitto"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError("mosquitto is missing; run bin/install-test-servers"))
        .toString();
  }
}
