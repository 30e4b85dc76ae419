package dev.penstock.testing.process;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP sink that keeps what it receives at each path. Thread-safe. */
final class RecordingSink implements AutoCloseable {
  /** One record, without its padding, and the request that carried it. */
  record Row(Map<String, String> fields, String format, String authorization, String region) {}

  /** How a path answers. {@code PARTIAL} keeps the first half of each request and fails it. */
  enum Mode {
    ACCEPT,
    STALL,
    PARTIAL,
    FORBID
  }

  private final HttpServer server;
  private final Map<String, List<Row>> rows = new ConcurrentHashMap<>();
  private final Map<String, Mode> modes = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Mode>> stalls = new ConcurrentHashMap<>();

  RecordingSink() throws IOException {
    this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  RecordingSink(InetSocketAddress address) throws IOException {
    server = HttpServer.create(address, 1024);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl(String path) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + path;
  }

  void setMode(String path, Mode mode) {
    modes.put(path, mode);
    CompletableFuture<Mode> stall =
        mode == Mode.STALL ? stalls.put(path, new CompletableFuture<>()) : stalls.remove(path);
    if (stall != null) {
      stall.complete(mode);
    }
  }

  void acceptAll() {
    modes.keySet().forEach(path -> setMode(path, Mode.ACCEPT));
  }

  /** Returns the rows in arrival order, duplicates included. */
  List<Row> getRows(String path) {
    return List.copyOf(rows.getOrDefault(path, List.of()));
  }

  long countDistinctIds(String path) {
    return getRows(path).stream().map(row -> row.fields().get("_id")).distinct().count();
  }

  @Override
  public void close() {
    acceptAll();
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath().substring(1);
      List<Row> received = parseRows(exchange);
      Mode mode = modes.getOrDefault(path, Mode.ACCEPT);
      int keptCount =
          mode == Mode.FORBID
              ? 0
              : mode == Mode.PARTIAL ? Math.ceilDiv(received.size(), 2) : received.size();
      rows.computeIfAbsent(path, _ -> Collections.synchronizedList(new ArrayList<>()))
          .addAll(received.subList(0, keptCount));
      stalls.getOrDefault(path, CompletableFuture.completedFuture(mode)).join();
      exchange.sendResponseHeaders(
          mode == Mode.FORBID ? 403 : mode == Mode.PARTIAL ? 503 : 204, -1);
    }
  }

  /** Parses the whole body in its declared format, so a request that mixes formats fails. */
  private static List<Row> parseRows(HttpExchange exchange) throws IOException {
    boolean isCsv = exchange.getRequestHeaders().getFirst("Content-Type").startsWith("text/csv");
    List<String> lines =
        new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
            .lines()
            .toList();
    List<Row> parsed = new ArrayList<>();
    for (String line : lines.subList(isCsv ? 1 : 0, lines.size())) {
      Map<String, String> fields = new TreeMap<>();
      if (isCsv) {
        String[] names = lines.getFirst().split(",", -1);
        String[] cells = line.split(",", -1);
        IntStream.range(0, names.length).forEach(i -> fields.put(names[i], cells[i]));
      } else {
        JsonMapper.shared()
            .readTree(line)
            .forEachEntry((name, value) -> fields.put(name, value.asString("")));
      }
      fields.remove("padding");
      parsed.add(
          new Row(
              fields,
              isCsv ? "csv" : "json",
              getHeader(exchange, "Authorization"),
              getHeader(exchange, "X-Region")));
    }
    return parsed;
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }
}
