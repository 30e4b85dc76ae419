package dev.penstock.bench.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.bench.workload.CostlyPipeline;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;

/** The healthy, hanging and dead HTTP sinks of one costly pipeline. They record nothing. */
final class CostlySinks implements AutoCloseable {
  private static final String HANGING_PATH = "/hanging";

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** Bound but not listening, so that connections to its port are refused. */
  private final Socket deadSocket = new Socket();

  private final HttpServer server;
  private final String host;

  CostlySinks(String host) throws IOException {
    this.host = host;
    deadSocket.bind(new InetSocketAddress(host, 0));
    server = Coordination.startHttpServer(new InetSocketAddress(host, 0), this::handleRequest);
  }

  CostlyPipeline.SinkUrls getUrls() {
    String url = "http://" + host + ":" + server.getAddress().getPort();
    return new CostlyPipeline.SinkUrls(
        url + "/healthy", url + HANGING_PATH, "http://" + host + ":" + deadSocket.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    closed.complete(true);
    server.stop(0);
    deadSocket.close();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      if (exchange.getRequestURI().getPath().startsWith(HANGING_PATH)) {
        closed.join();
      } else {
        exchange.sendResponseHeaders(204, -1);
      }
    }
  }
}
