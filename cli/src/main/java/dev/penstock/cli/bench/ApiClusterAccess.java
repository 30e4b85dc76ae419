package dev.penstock.cli.bench;

import dev.penstock.bench.load.ClusterAccess;
import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.api.ApiException;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives a benchmark the HTTP API and, for a local cluster, the processes. Thread-safe. */
final class ApiClusterAccess implements ClusterAccess, AutoCloseable {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(10);

  /** Bounds the clients, each of which has a thread. */
  private static final int MAX_CLIENT_COUNT = 16;

  private final Path path;
  private final Path directory;

  /** Each client starts at a different server. */
  private final List<ApiClient> clients = new ArrayList<>();

  ApiClusterAccess(Path path) throws IOException {
    this.path = path;
    directory = Files.isDirectory(path) ? path : path.toAbsolutePath().resolveSibling("");
    ClusterFile cluster = ClusterFile.read(path);
    List<ClusterFile.Server> servers = new ArrayList<>(cluster.servers());
    do {
      clients.add(
          new ApiClient(
              new ClusterFile(cluster.token(), cluster.caCertificate(), servers), RETRY_TIMEOUT));
      Collections.rotate(servers, -Math.max(1, servers.size() / MAX_CLIENT_COUNT));
    } while (clients.size() < Math.min(servers.size(), MAX_CLIENT_COUNT));
  }

  @Override
  public ClusterFile readClusterFile() throws IOException {
    return ClusterFile.read(path);
  }

  @Override
  public Response sendRequest(
      int serverHint, String method, String requestPath, Map<String, String> headers, byte[] body)
      throws IOException {
    try {
      return new Response(
          200,
          clients
              .get(Math.floorMod(serverHint, clients.size()))
              .send(method, requestPath, headers, body));
    } catch (ApiException e) {
      return new Response(e.getStatus(), e.getProblem());
    }
  }

  @Override
  public String readText(ClusterFile.Server server, String path) throws IOException {
    return clients.getFirst().getText(server, path);
  }

  @Override
  public Optional<ProcessHandle> findProcess(ClusterFile.Server server) {
    return LocalCluster.findProcess(directory, server);
  }

  @Override
  public void restartServer(String name) throws IOException {
    LocalCluster.restartServer(directory, name);
  }

  @Override
  public void close() {
    clients.forEach(ApiClient::close);
  }
}
