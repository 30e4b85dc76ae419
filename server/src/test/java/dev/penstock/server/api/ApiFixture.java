package dev.penstock.server.api;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.JobClient;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.api.Token;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.GraphJson;
import dev.penstock.ingest.IngestRequest;
import dev.penstock.ingest.IngestResponse;
import dev.penstock.ingest.Upload;
import dev.penstock.operator.TableHashes;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.runtime.tls.TlsIdentity;
import dev.penstock.server.backup.BackupPeers;
import dev.penstock.server.backup.BackupRuntime;
import dev.penstock.server.metrics.MetricsHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An {@link ApiServer} on a loopback port, over a control plane and an inspector that tests script.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The proxies return the futures as objects.
final class ApiFixture implements AutoCloseable {
  /** The answers of the control plane and the inspector, by method name. */
  final Map<String, Function<Object[], @Nullable Object>> answers = new ConcurrentHashMap<>();

  private final NettyEventLoop loop = new NettyEventLoop("api", Throwable::printStackTrace);

  /** The secret of each token is its name. */
  private final List<Token> tokens =
      List.of(
          new Token("admin", Token.Role.ADMIN, List.of()),
          new Token("viewer", Token.Role.VIEWER, List.of()),
          new Token("producer", Token.Role.PRODUCER, List.of("north.meters")),
          new Token("operator", Token.Role.OPERATOR, List.of("north")));

  private final HttpClient http = HttpClient.newHttpClient();
  private final ApiServer server;
  private final int port;

  record Response(int status, String contentType, String text) {
    JsonNode getJson() {
      return GraphJson.MAPPER.readTree(text);
    }

    /** Returns the JSON at {@code pointer}, written with single quotes. */
    String format(String pointer) {
      return getJson().at(pointer).toString().replace('"', '\'');
    }
  }

  ApiFixture() {
    answers.put("isReady", _ -> true);
    answers.put("checkReadiness", _ -> CompletableFuture.completedFuture(Optional.empty()));
    answers.put("listServers", _ -> List.of());
    answers.put("getAuditRecords", _ -> CompletableFuture.completedFuture(List.of()));
    answers.put("getLeader", _ -> "c1");
    answers.put("findServer", _ -> new ServerInfo("s1", false, true, "", Map.of()));
    answers.put(
        "authenticate",
        arguments ->
            tokens.stream()
                .filter(token -> token.name().equals(arguments[0]))
                .findFirst()
                .orElse(null));
    server =
        new ApiServer(
            "s1",
            createProxy(ControlClient.class),
            createProxy(Inspector.class),
            createProxy(MetricsHistory.class),
            CountingUpload::new,
            TableHashes::computeHash,
            new JunctionCompiler(),
            createProxy(Connectors.class));
    answers.put("openEndpoint", _ -> null);
    server.addEndpoints(
        new CredentialEndpoints(
            createProxy(ControlClient.class), ApiFixture::createIdentity, () -> null),
        new BackupEndpoints(
            createProxy(ControlClient.class),
            new BackupPeers(loop, createProxy(Network.class), null, BackupRuntime.SYSTEM),
            null,
            "cluster"));
    port = server.start("127.0.0.1", 0, null);
  }

  private static TlsIdentity createIdentity() {
    try {
      return CertificateAuthority.create().issueIdentity("s1", "127.0.0.1");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Completes each call of an asynchronous method with the function's result. */
  void answerWith(String methodName, Function<Object[], Object> function) {
    answers.put(
        methodName,
        arguments -> CompletableFuture.supplyAsync(() -> function.apply(arguments), Runnable::run));
  }

  int getPort() {
    return port;
  }

  List<Endpoint> getEndpoints() {
    return server.getEndpoints();
  }

  Response get(String path) throws IOException, InterruptedException {
    return send("admin", "GET", path, "");
  }

  /** Sends {@code body}, written with single quotes. An empty {@code secret} sends no token. */
  Response send(String secret, String method, String path, String body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    if (!secret.isEmpty()) {
      request.header("Authorization", "Bearer " + secret);
    }
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Response(
        response.statusCode(),
        response.headers().firstValue("Content-Type").orElse(""),
        response.body());
  }

  @Override
  public void close() {
    http.shutdownNow();
    server.close();
    loop.close();
  }

  <T> T createProxy(Class<T> type) {
    Function<Object[], @Nullable Object> unavailable =
        _ ->
            CompletableFuture.failedFuture(
                new ControlException(ControlException.Code.UNAVAILABLE, "No leader"));
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                method.getReturnType() == JobClient.class
                    ? createProxy(JobClient.class)
                    : answers.getOrDefault(method.getName(), unavailable).apply(arguments)));
  }

  /** Accepts one record for each byte of the body. */
  private static final class CountingUpload implements Upload {
    private final IngestRequest request;
    private int byteCount;

    CountingUpload(IngestRequest request) {
      this.request = request;
    }

    @Override
    public boolean isRefused() {
      return false;
    }

    @Override
    public void addBytes(ByteBuffer bytes) {
      byteCount += bytes.remaining();
    }

    @Override
    public CompletableFuture<IngestResponse> finish(Executor responder) {
      byte[] firstPiece = ("{\"accepted\":" + byteCount + ",").getBytes(StandardCharsets.UTF_8);
      var remainingPieces =
          Stream.of("\"receipts\":" + request.parameters().get("receipts"), "}")
              .map(piece -> piece.getBytes(StandardCharsets.UTF_8))
              .iterator();
      return CompletableFuture.supplyAsync(
          () -> new IngestResponse(200, "application/json", firstPiece, remainingPieces),
          responder);
    }

    @Override
    public void close() {}
  }
}
