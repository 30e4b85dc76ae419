package dev.penstock.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ApiClientTest {
  /** The test's timeout is below that of other writes, which may take long on a healthy server. */
  @Test
  @Timeout(60)
  void repeatsAnAppendOnTheNextServerWhenOneNeverAnswers() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    HttpServer healthy = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
    healthy.createContext(
        "/",
        exchange -> {
          String sequence = exchange.getRequestHeaders().getFirst("Penstock-Sequence");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(sequence.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    healthy.start();
    try (ServerSocket silent = new ServerSocket(0, 1, loopback);
        ApiClient client = createClient(silent.getLocalPort(), healthy.getAddress().getPort())) {
      Map<String, String> headers = Map.of("Penstock-Sequence", "7");
      assertThat(client.send("POST", "/v1/ingestors/p.in/records", headers, new byte[1]).asInt())
          .isEqualTo(7);
    } finally {
      healthy.stop(0);
    }
  }

  /** A slow link delays the answer by the time that the socket's buffer takes to drain. */
  @Test
  @Timeout(180)
  void completesAnAppendWhoseEveryAttemptTakesTenSeconds() throws IOException {
    HttpServer slow =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    slow.setExecutor(CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS));
    slow.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write('7');
          exchange.close();
        });
    slow.start();
    try (ApiClient client = createClient(slow.getAddress().getPort())) {
      assertThat(client.send("POST", "/", Map.of("Penstock-Sequence", "7"), new byte[1]).asInt())
          .isEqualTo(7);
    } finally {
      slow.stop(0);
    }
  }

  /** The response takes longer than the 15 s for which a read may be silent. */
  @Test
  @Timeout(180)
  void completesASlowDownloadThatMakesProgress() throws IOException {
    HttpServer slow =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              exchange.sendResponseHeaders(200, 0);
              for (int second = 0; second < 17; second++) {
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
              }
              exchange.getResponseBody().write('7');
              exchange.close();
            });
    slow.start();
    try (ApiClient client = createClient(slow.getAddress().getPort())) {
      assertThat(client.send("GET", "/", Map.of(), new byte[0]).asInt()).isEqualTo(7);
    } finally {
      slow.stop(0);
    }
  }

  @Test
  void omitsAGuardOnlyAfterEveryServerHasRefusedIt() throws IOException {
    List<String> bodies = new CopyOnWriteArrayList<>();
    HttpServer previous =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              JsonNode body = JsonMapper.shared().readTree(exchange.getRequestBody());
              bodies.add(String.join(",", body.propertyNames()));
              Optional<String> unknown =
                  body.propertyNames().stream().filter(name -> !name.equals("name")).findFirst();
              exchange.sendResponseHeaders(unknown.isPresent() ? 400 : 200, 0);
              exchange
                  .getResponseBody()
                  .write(
                      unknown
                          .map("{\"detail\":\"Unknown property '%s'\"}"::formatted)
                          .orElse("{}")
                          .getBytes(StandardCharsets.UTF_8));
              exchange.close();
            });
    previous.start();
    int port = previous.getAddress().getPort();
    try (ApiClient client = createClient(port, port)) {
      client.post("/", ApiClient.createCommandBody().put("name", "a"));
      assertThat(bodies).containsExactly("id,name", "id,name", "name");
      assertThatThrownBy(() -> client.post("/", ApiClient.createCommandBody().put("other", true)))
          .hasMessage("Unknown property 'other'");
    } finally {
      previous.stop(0);
    }
  }

  private static ApiClient createClient(int... ports) throws IOException {
    List<ClusterFile.Server> servers = new ArrayList<>();
    for (int port : ports) {
      String address = "127.0.0.1:" + port;
      servers.add(
          new ClusterFile.Server(
              "s" + port, List.of("data"), null, "http://" + address, address, null, null));
    }
    return new ApiClient(new ClusterFile("token", null, servers), Duration.ofMinutes(2));
  }
}
