package dev.penstock.cli.api;

import dev.penstock.client.cluster.ClusterFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Calls the HTTP API. After no answer, 429 or 503 it sends the same request to the next server, so
 * requests must be idempotent. Thread-safe.
 */
public final class ApiClient implements AutoCloseable {
  private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(75);

  /**
   * The first timeout of a request that appends records. A machine that has lost power closes no
   * connection, so only a timeout ends the wait. It doubles with each attempt that times out.
   */
  private static final Duration FIRST_APPEND_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_APPEND_DOUBLING_COUNT = 7;

  /** An append gets this much more time for each MiB of its body. */
  private static final Duration APPEND_TIMEOUT_PER_MIB = Duration.ofSeconds(2);

  private static final String SEQUENCE_HEADER = "Penstock-Sequence";
  private static final Pattern UNKNOWN_GUARD =
      Pattern.compile("Unknown property '(id|revision|destinations|end|allowMixedRevisions)'");
  private static final long MAX_BACKOFF_MILLIS = 1000;

  private final ClusterFile cluster;
  private final Duration retryTimeout;
  private final HttpClient http;
  private volatile int serverIndex;

  public ApiClient(ClusterFile cluster) throws IOException {
    this(cluster, DEFAULT_RETRY_TIMEOUT);
  }

  /** Creates a client that gives up {@code retryTimeout} after a request's first failure. */
  public ApiClient(ClusterFile cluster, Duration retryTimeout) throws IOException {
    if (cluster.servers().isEmpty()) {
      throw new IOException("The cluster file lists no servers");
    }
    this.cluster = cluster;
    this.retryTimeout = retryTimeout;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (cluster.caCertificate() != null) {
      builder.sslContext(createSslContext(cluster.caCertificate()));
    }
    http = builder.build();
  }

  /** Encodes a path segment or a query parameter's value. */
  public static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Returns {@code ?name=a&name=b}, or an empty string if there are no values. */
  public static String createQuery(String name, Collection<String> values) {
    return values.isEmpty()
        ? ""
        : values.stream()
            .map(value -> name + "=" + encode(value))
            .collect(Collectors.joining("&", "?", ""));
  }

  /** Returns the body of a command with a new {@code id}, so that its retries take effect once. */
  public static ObjectNode createCommandBody() {
    return JsonMapper.shared().createObjectNode().put("id", UUID.randomUUID().toString());
  }

  public JsonNode get(String path) throws IOException {
    return send("GET", path, Map.of(), new byte[0]);
  }

  /**
   * Posts {@code body}. If a server of the previous release refuses a property that only guards the
   * command, the other servers are tried, and then the command is sent without that property.
   */
  public JsonNode post(String path, JsonNode body) throws IOException {
    JsonNode request = body;
    for (int refusalCount = 1; ; refusalCount++) {
      try {
        return send(
            "POST",
            path,
            Map.of("Content-Type", "application/json"),
            request.toString().getBytes(StandardCharsets.UTF_8));
      } catch (ApiException e) {
        Matcher unknown = UNKNOWN_GUARD.matcher(String.valueOf(e.getMessage()));
        if (e.getStatus() != 400 || !unknown.lookingAt() || !request.has(unknown.group(1))) {
          throw e;
        }
        if (refusalCount < cluster.servers().size()) {
          serverIndex = (serverIndex + 1) % cluster.servers().size();
        } else {
          request = request.asObject().deepCopy().without(unknown.group(1));
        }
      }
    }
  }

  /**
   * Sends a request and returns the JSON body of its 2xx response.
   *
   * @throws ApiException if the response is an error that a retry cannot resolve
   */
  public JsonNode send(String method, String path, Map<String, String> headers, byte[] body)
      throws IOException {
    long firstFailureNanos = 0;
    int timeoutCount = 0;
    for (int attempt = 1; ; attempt++) {
      int index = serverIndex;
      ClusterFile.Server server = cluster.servers().get(index);
      String failure;
      try {
        return sendOnce(
            createRequest(server, path, headers),
            method,
            new RequestBody(body),
            selectTimeout(method, headers, body.length, timeoutCount));
      } catch (ApiException e) {
        if (e.getStatus() != 429 && e.getStatus() != 503) {
          throw e;
        }
        failure = e.getMessage();
      } catch (IOException e) {
        timeoutCount +=
            e instanceof HttpTimeoutException && !(e instanceof HttpConnectTimeoutException)
                ? 1
                : 0;
        failure = Objects.requireNonNullElse(e.getMessage(), e.getClass().getSimpleName());
      } catch (InterruptedException e) {
        throw restoreInterrupt();
      }
      firstFailureNanos = attempt == 1 ? System.nanoTime() : firstFailureNanos;
      serverIndex = (index + 1) % cluster.servers().size();
      if (System.nanoTime() - firstFailureNanos > retryTimeout.toNanos()) {
        throw new IOException(
            "%s %s failed %d times; last at %s: %s"
                .formatted(method, path, attempt, server.url(), failure));
      }
      try {
        Thread.sleep(Math.min(MAX_BACKOFF_MILLIS, 10L * attempt * attempt));
      } catch (InterruptedException e) {
        throw restoreInterrupt();
      }
    }
  }

  /**
   * Posts {@code body} once and without a timeout, and returns the body of the 200 response. The
   * next call goes to the next server.
   */
  public InputStream postStream(String path, HttpRequest.BodyPublisher body)
      throws IOException, InterruptedException {
    int index = serverIndex;
    serverIndex = (index + 1) % cluster.servers().size();
    HttpResponse<InputStream> response =
        http.send(
            createRequest(
                    cluster.servers().get(index),
                    path,
                    Map.of("Content-Type", "application/octet-stream"))
                .POST(body)
                .build(),
            HttpResponse.BodyHandlers.ofInputStream());
    if (response.statusCode() != 200) {
      try (InputStream problem = response.body()) {
        throw new ApiException(response.statusCode(), parseBody(response, problem.readAllBytes()));
      }
    }
    return response.body();
  }

  /** Returns the text that one server answers to a GET, without retrying. */
  public String getText(ClusterFile.Server server, String path) throws IOException {
    try {
      HttpResponse<String> response =
          http.send(
              createRequest(server, path, Map.of()).timeout(READ_TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IOException("GET %s failed: status=%d".formatted(path, response.statusCode()));
      }
      return response.body();
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private static Duration selectTimeout(
      String method, Map<String, String> headers, int bodyBytes, int timeoutCount) {
    if (!headers.containsKey(SEQUENCE_HEADER)) {
      return method.equals("GET") ? READ_TIMEOUT : WRITE_TIMEOUT;
    }
    return FIRST_APPEND_TIMEOUT
        .multipliedBy(1L << Math.min(timeoutCount, MAX_APPEND_DOUBLING_COUNT))
        .plus(APPEND_TIMEOUT_PER_MIB.multipliedBy(bodyBytes).dividedBy(1 << 20));
  }

  private HttpRequest.Builder createRequest(
      ClusterFile.Server server, String path, Map<String, String> headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(server.url() + path))
            .header("Authorization", "Bearer " + cluster.token());
    headers.forEach(request::setHeader);
    return request;
  }

  private JsonNode sendOnce(
      HttpRequest.Builder builder, String method, RequestBody content, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request = builder.method(method, content.createPublisher()).build();
    HttpResponse<byte[]> response =
        content.waitForResponse(http.sendAsync(request, content.createResponseHandler()), timeout);
    JsonNode body = parseBody(response, response.body());
    if (response.statusCode() / 100 != 2) {
      throw new ApiException(response.statusCode(), body);
    }
    return body;
  }

  private static JsonNode parseBody(HttpResponse<?> response, byte[] bytes) throws ApiException {
    try {
      return JsonMapper.shared().readTree(bytes);
    } catch (JacksonException e) {
      throw new ApiException(
          response.statusCode(),
          JsonMapper.shared()
              .createObjectNode()
              .put(
                  "detail",
                  "The response with status "
                      + response.statusCode()
                      + " is not JSON: "
                      + response.request().uri()));
    }
  }

  private static IOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("Interrupted during a request");
  }

  /** Returns a client context that trusts the authorities in {@code caCertificate}. */
  public static SSLContext createSslContext(String caCertificate) throws IOException {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      InputStream pem = new ByteArrayInputStream(caCertificate.getBytes(StandardCharsets.US_ASCII));
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trusted.setCertificateEntry("ca" + trusted.size(), certificate);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("Invalid caCertificate in the cluster file: " + e.getMessage(), e);
    }
  }
}
