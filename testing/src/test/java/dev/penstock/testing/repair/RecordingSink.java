package dev.penstock.testing.repair;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP sink on a loopback port that keeps the records of each path. Thread-safe. */
public final class RecordingSink implements AutoCloseable {
  private final HttpServer server;
  private final Map<String, Queue<String>> recordsByPath = new ConcurrentHashMap<>();
  private final Map<String, Integer> statusesByPath = new ConcurrentHashMap<>();
  private final Map<String, String> requiredTagsByPath = new ConcurrentHashMap<>();
  private final Set<String> failingPaths = ConcurrentHashMap.newKeySet();
  private final Set<String> unacknowledgedPaths = ConcurrentHashMap.newKeySet();

  public RecordingSink() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public String getUrl(String path) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + path;
  }

  /** Sets the status for {@code path}. Records are kept only with 200. */
  void setStatus(String path, int status) {
    statusesByPath.put(path, status);
  }

  /** Answers 503 unless the header {@code X-Tag} equals {@code tag}. */
  void requireTag(String path, String tag) {
    requiredTagsByPath.put(path, tag);
  }

  void failAfterFirstRequest(String path) {
    failingPaths.add(path);
  }

  /** Keeps the records of the first request, but answers it and all others with 503. */
  void failIncludingFirstRequest(String path) {
    failAfterFirstRequest(path);
    unacknowledgedPaths.add(path);
  }

  /** Returns the first delivery of each distinct record, in order of arrival. */
  public List<JsonNode> getRecords(String path) {
    return getLines(path).stream().map(JsonMapper.shared()::readTree).toList();
  }

  /** Returns every delivery of a record, in order of arrival. */
  List<JsonNode> getDeliveries(String path) {
    return getQueue(path).stream().map(JsonMapper.shared()::readTree).toList();
  }

  /** Like {@link #getRecords}, for any format with one record in each line. */
  List<String> getLines(String path) {
    return getQueue(path).stream().distinct().toList();
  }

  /** Returns every line, also a repeated one, in order of arrival. */
  List<String> getAllLines(String path) {
    return List.copyOf(getQueue(path));
  }

  public List<Long> getValues(String path, String field) {
    return getRecords(path).stream().map(record -> record.path(field).asLong()).toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private Queue<String> getQueue(String path) {
    return recordsByPath.computeIfAbsent(path, _ -> new ConcurrentLinkedQueue<>());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath().substring(1);
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      int status = statusesByPath.getOrDefault(path, 200);
      String tag = requiredTagsByPath.get(path);
      if (tag != null && !tag.equals(exchange.getRequestHeaders().getFirst("X-Tag"))) {
        status = 503;
      }
      if (status == 200) {
        body.lines().forEach(getQueue(path)::add);
      }
      if (failingPaths.remove(path)) {
        setStatus(path, 503);
      }
      exchange.sendResponseHeaders(unacknowledgedPaths.contains(path) ? 503 : status, -1);
    }
  }
}
