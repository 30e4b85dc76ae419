package dev.penstock.cli.local;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Waits for the servers of a local cluster. */
final class Readiness {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final int REQUEST_TIMEOUT_MILLIS = 2_000;
  private static final int QUOTED_LOG_CHARACTERS = 2_000;

  /** How long a process may show no arguments because it is replacing its image. */
  private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(1);

  interface Condition {
    boolean isMet() throws IOException;
  }

  static final class ServerExitException extends IOException {
    private static final long serialVersionUID = 1;

    ServerExitException(String message) {
      super(message);
    }
  }

  private Readiness() {}

  /** Returns when every server is ready and the leader reports all of them as up. */
  static void waitUntilReady(ClusterSetup setup, ClusterFile cluster) throws IOException {
    List<ServerProcess> processes =
        cluster.servers().stream().map(server -> new ServerProcess(setup, server)).toList();
    List<ClusterFile.Server> pending = new ArrayList<>(cluster.servers());
    Condition ready =
        () -> {
          checkRunning(processes);
          pending.removeIf(server -> fetchBody(cluster, server, "/readyz") != null);
          return pending.isEmpty() && areAllUp(cluster);
        };
    if (!pollUntil(ready, READY_TIMEOUT)) {
      throw new IOException(
          "The cluster is not up after %s s: unreadyServers=%s; see %s"
              .formatted(
                  READY_TIMEOUT.toSeconds(),
                  pending.stream().map(ClusterFile.Server::name).toList(),
                  processes.getFirst().getLogFile().getParent()));
    }
  }

  /** Returns false if {@code timeout} passes before {@code condition} is met. */
  static boolean pollUntil(Condition condition, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while waiting for a local server");
      }
    }
    return true;
  }

  private static void checkRunning(List<ServerProcess> processes) throws IOException {
    for (ServerProcess process : processes) {
      if (!pollUntil(process::isRunning, EXEC_TIMEOUT)) {
        String log = new String(Files.readAllBytes(process.getLogFile()), StandardCharsets.UTF_8);
        throw new ServerExitException(
            "Server %s has exited. The end of %s:%n%s"
                .formatted(
                    process.server().name(),
                    process.getLogFile(),
                    log.substring(Math.max(0, log.length() - QUOTED_LOG_CHARACTERS))));
      }
    }
  }

  private static boolean areAllUp(ClusterFile cluster) {
    String body = fetchBody(cluster, cluster.servers().getFirst(), "/v1/cluster");
    if (body == null) {
      return false;
    }
    JsonNode servers = JsonMapper.shared().readTree(body).path("servers");
    return servers.valueStream().filter(s -> s.path("state").asString().equals("up")).count()
        >= cluster.servers().size();
  }

  /** Returns the body of a 200 response, or null. */
  private static @Nullable String fetchBody(
      ClusterFile cluster, ClusterFile.Server server, String path) {
    try {
      var request =
          (HttpURLConnection)
              URI.create(server.url() + path).toURL().openConnection(Proxy.NO_PROXY);
      if (request instanceof HttpsURLConnection https && cluster.caCertificate() != null) {
        https.setSSLSocketFactory(
            ApiClient.createSslContext(cluster.caCertificate()).getSocketFactory());
      }
      request.setConnectTimeout(REQUEST_TIMEOUT_MILLIS);
      request.setReadTimeout(REQUEST_TIMEOUT_MILLIS);
      request.setRequestProperty("Authorization", "Bearer " + cluster.token());
      try (InputStream body = request.getInputStream()) {
        return new String(body.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (IOException _) {
      return null;
    }
  }
}
