package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.cli.local.LocalCluster;
import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a client without a valid token nor a server of another cluster gets in. */
final class AccessTest extends ClusterFixture {
  AccessTest() {
    super(1, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"control-1", "data-1"})
  void refusesAnUnknownTokenOnTheClientPorts(String server)
      throws IOException, InterruptedException {
    String ingestor = startPipeline().getId("in");
    ClusterFile.Server addresses = cluster.readFile().getServer(server);
    for (String path : List.of("/v1/cluster", "/v1/graph", "/metrics")) {
      assertThat(
              cluster
                  .sendRequest(HttpRequest.newBuilder(URI.create(addresses.url() + path)))
                  .statusCode())
          .isEqualTo(401);
    }
    assertThat(
            cluster
                .sendRequest(
                    cluster
                        .createIngestRequest(server, ingestor, 1, "{}")
                        .setHeader("Authorization", "Bearer unknown"))
                .statusCode())
        .isEqualTo(401);
    try (PenstockClient client =
        new PenstockClient(
            ClientOptions.of(new ClusterFile("unknown", null, List.of(addresses))))) {
      assertThatThrownBy(() -> client.openProducer(ingestor, ProducerOptions.DEFAULT).join())
          .hasMessageContaining("token");
    }
  }

  @Test
  void closesAPeerConnectionThatIsNotTls() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    for (ClusterFile.Server server : cluster.readFile().servers()) {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), readPeerPort(server.name()))) {
        socket.setSoTimeout((int) Waits.TIMEOUT.toMillis());
        socket
            .getOutputStream()
            .write("GET /v1/cluster HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        assertThat(socket.getInputStream().readAllBytes())
            .as("at most a TLS alert")
            .hasSizeLessThan(16);
      }
    }
    pipeline.waitForDelivery();
  }

  @Test
  void refusesAServerOfAnotherClusterThatHasTheToken(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (TestCluster other = TestCluster.start(directory, 2, 1)) {
      LocalCluster.stop(other.directory);
      Path file = other.getConfigFile("data-2");
      ServerConfig.read(file)
          .withControlServers(Map.of("control-1", "127.0.0.1:" + readPeerPort("control-1")))
          .write(file);
      Files.writeString(file.resolveSibling("admin.token"), cluster.readFile().token());
      other.launchServer("data-2");

      waitUntil(
          "a handshake has failed",
          () -> other.readLog("data-2").contains("SSLHandshakeException"));
      assertThat(other.getProbeStatus("data-2", "/readyz")).isNotEqualTo(200);
      assertThat(cluster.getServerStatus("data-2").isMissingNode()).isTrue();
    }
  }

  @Test
  void endsTheAdministratorTokenWhenItsFileIsReplaced(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (TestCluster other = TestCluster.start(directory, 1, 1)) {
      assertThat(
              other.sendRequest(other.createRequest("data-1", "/v1/tokens/admin").DELETE()).body())
          .contains("admin.token");
      String secret = "the-replacement-token";
      for (String server : List.of("data-1", "control-1")) {
        Files.writeString(other.getConfigFile(server).resolveSibling("admin.token"), secret);
        other.killServer(server);
        other.launchServer(server);
        waitUntil("the server is ready", () -> other.getProbeStatus(server, "/readyz") == 200);

        HttpRequest.Builder request = other.createRequest(server, "/v1/identity");
        assertThat(other.sendRequest(request).statusCode()).isEqualTo(401);
        assertThat(
                other
                    .sendRequest(request.setHeader("Authorization", "Bearer " + secret))
                    .statusCode())
            .isEqualTo(200);
      }
    }
  }

  private int readPeerPort(String server) throws IOException {
    return ServerConfig.read(cluster.getConfigFile(server)).ports().peer();
  }
}
