package dev.penstock.server.api;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Token;
import dev.penstock.core.connector.Connectors;
import dev.penstock.engine.api.Inspector;
import dev.penstock.ingest.IngestRequest;
import dev.penstock.ingest.Upload;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.metrics.MetricsHistory;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.LowResourceMonitor;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's HTTP API. Each request but those of {@link RecordsHandler} runs on its own virtual
 * thread.
 */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int ACCEPT_QUEUE_SIZE = 4096;
  private static final int INPUT_BUFFER_BYTES = 16 << 10;
  private static final int MAX_SELECTOR_COUNT = 2;
  private static final int MAX_THREAD_COUNT = 16;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  private final ControlClient control;
  private final TokenSynchronizer tokens;
  private final Function<IngestRequest, Upload> uploads;
  private final MetricsEndpoint metrics;
  private final List<Endpoint> endpoints = new ArrayList<>();
  private volatile @Nullable Javalin javalin;
  private volatile @Nullable ServerConnector openConnector;

  public ApiServer(
      String serverName,
      ControlClient control,
      Inspector inspector,
      MetricsHistory history,
      Function<IngestRequest, Upload> uploads,
      TableEndpoints.TableHandler tables,
      JunctionCompiler compiler,
      Connectors connectors) {
    this.control = control;
    tokens = new TokenSynchronizer(control);
    this.uploads = uploads;
    metrics = new MetricsEndpoint(serverName, control, inspector);
    endpoints.add(RecordsHandler.ENDPOINT);
    endpoints.add(new DelayEndpoint(serverName).getEndpoint());
    endpoints.add(Endpoint.get("/metrics", Permission.READ, metrics::getMetrics));
    ClusterServices repair = new ClusterServices(control, inspector, compiler, connectors);
    endpoints.addAll(new ChangeEndpoints(repair).getEndpoints());
    endpoints.addAll(new GraphFileEndpoints(control).getEndpoints());
    endpoints.addAll(new RevisionEndpoints(control, connectors).getEndpoints());
    endpoints.addAll(new StatusEndpoints(serverName, control, inspector).getEndpoints());
    endpoints.addAll(new ActivityEndpoints(control, history).getEndpoints());
    endpoints.addAll(new TableEndpoints(tables).getEndpoints());
    endpoints.addAll(new AdminEndpoints(control).getEndpoints());
    endpoints.addAll(new TokenEndpoints(control).getEndpoints());
    endpoints.addAll(new BacklogEndpoints(repair).getEndpoints());
    endpoints.addAll(new ReplayEndpoints(repair).getEndpoints());
    endpoints.add(
        Endpoint.post("/v1/previews", Permission.READ, new PreviewEndpoint(repair)::postPreview));
    endpoints.add(
        Endpoint.get("/v1/nodes/{id}/tap", Permission.READ, new TapEndpoint(repair)::getSample));
  }

  /** Adds the calls that need a real server's files and peers. Call it before {@link #start}. */
  public void addEndpoints(CredentialEndpoints credentials, BackupEndpoints backups) {
    endpoints.addAll(backups.getEndpoints());
    endpoints.addAll(credentials.getEndpoints());
  }

  /** Listens with HTTPS if {@code tls} is set, and returns the bound port. */
  public int start(String host, int port, @Nullable SSLContext tls) {
    Javalin started =
        Javalin.create(
                config -> {
                  config.startup.showJavalinBanner = false;
                  config.startup.showOldJavalinVersionWarning = false;
                  config.startup.startupWatcherEnabled = false;
                  config.jetty.threadPool = createThreadPool();
                  config.jetty.modifyServer(this::addRecordsHandler);
                  config.http.prefer405over404 = true;
                  config.http.compressionStrategy = CompressionStrategy.NONE;
                  config.jetty.addConnector(
                      (server, http) -> createConnector(server, http, host, port, tls));
                  addRoutes(config);
                })
            .start();
    javalin = started;
    return started.port();
  }

  /** Uses {@code tls} for new connections. The result closes the connections that are open now. */
  public Runnable replaceTls(SSLContext tls) throws IOException {
    ServerConnector connector = Objects.requireNonNull(openConnector);
    try {
      connector
          .getConnectionFactory(SslConnectionFactory.class)
          .getSslContextFactory()
          .reload(factory -> factory.setSslContext(tls));
    } catch (Exception e) {
      throw new IOException("Cannot replace the certificate of the HTTP port: " + e, e);
    }
    // Weak, so that closed connections do not stay in memory until the revocation.
    Set<EndPoint> earlier = Collections.newSetFromMap(new WeakHashMap<>());
    earlier.addAll(connector.getConnectedEndPoints());
    return () -> earlier.forEach(EndPoint::close);
  }

  @Override
  public void close() {
    Javalin started = javalin;
    if (started != null) {
      started.stop();
    }
  }

  List<Endpoint> getEndpoints() {
    return endpoints;
  }

  private static QueuedThreadPool createThreadPool() {
    QueuedThreadPool pool = new QueuedThreadPool(MAX_THREAD_COUNT, 1);
    pool.setName("penstock-http");
    pool.setReservedThreads(0);
    return pool;
  }

  private void addRecordsHandler(Server server) {
    // It would close idle connections whenever the small pool is busy.
    server.removeBean(server.getBean(LowResourceMonitor.class));
    server.setDynamic(false);
    server.setHandler(
        new RecordsHandler(header -> authorize(header, Permission.PRODUCE), uploads, metrics));
  }

  private ServerConnector createConnector(
      Server server, HttpConfiguration http, String host, int port, @Nullable SSLContext tls) {
    SslContextFactory.Server ssl = null;
    if (tls != null) {
      ssl = new SslContextFactory.Server();
      ssl.setSslContext(tls);
      // Clients verify the host name; the server has one certificate for all of its names.
      http.addCustomizer(new SecureRequestCustomizer(false));
    }
    // The cache is per connection, and large.
    http.setHeaderCacheSize(0);
    HttpConnectionFactory factory = new HttpConnectionFactory(http);
    factory.setInputBufferSize(INPUT_BUFFER_BYTES);
    int selectorCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, MAX_SELECTOR_COUNT);
    ServerConnector connector =
        new SelectorConnector(
            server, selectorCount, AbstractConnectionFactory.getFactories(ssl, factory));
    connector.setHost(host);
    connector.setPort(port);
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    openConnector = connector;
    return connector;
  }

  private void addRoutes(JavalinConfig config) {
    addRoute(config, HandlerType.GET, "/healthz", context -> context.result("ok\n"));
    addRoute(config, HandlerType.GET, "/readyz", this::getReadiness);
    ConsoleAssets.addRoutes(config);
    for (Endpoint endpoint : endpoints) {
      addRoute(
          config, endpoint.method(), endpoint.path(), context -> handleCall(endpoint, context));
    }
    config.routes.exception(
        HttpResponseException.class,
        (error, context) ->
            sendProblem(
                context,
                new HttpProblem(
                    error.getStatus(),
                    "The API has no call " + context.req().getMethod() + " " + context.path())));
  }

  /** Without a handler for {@code HEAD}, Javalin answers it with 200 on every {@code GET} route. */
  private static void addRoute(
      JavalinConfig config, HandlerType method, String path, Handler handler) {
    config.routes.addHttpHandler(method, path, handler);
    if (method.equals(HandlerType.GET)) {
      config.routes.head(path, handler);
    }
  }

  private void handleCall(Endpoint endpoint, Context context) {
    try {
      context.header("X-Content-Type-Options", "nosniff");
      endpoint
          .action()
          .handleCall(
              new Call(
                  context,
                  Futures.awaitResult(
                      authorize(
                          context.header("Authorization"), endpoint.selectPermission(context)))));
    } catch (HttpProblem problem) {
      sendProblem(context, problem);
    } catch (IOException e) {
      sendProblem(context, new HttpProblem(503, "Reading the request failed: " + e.getMessage()));
    } catch (RuntimeException e) {
      LOGGER.error("Request failed: method={}, path={}", endpoint.method(), endpoint.path(), e);
      sendProblem(context, new HttpProblem(500, "Internal error; the server's log has the cause"));
    }
    metrics.countRequest(endpoint, context.statusCode());
  }

  private CompletableFuture<Token> authorize(@Nullable String header, Permission permission) {
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new HttpProblem(401, "The request needs the header 'Authorization: Bearer TOKEN'");
    }
    String secret = header.substring(BEARER_PREFIX.length()).strip();
    Token known = control.authenticate(secret);
    if (known != null) {
      return CompletableFuture.completedFuture(requirePermission(known, permission));
    }
    return tokens
        .synchronizeTokens()
        .thenApply(isCurrent -> {
          Token token = control.authenticate(secret);
          if (token == null) {
            throw isCurrent
                ? new HttpProblem(401, "The token is unknown or revoked")
                : new HttpProblem(
                    503,
                    "This server does not know the token, and is starting or has no control leader to verify it");
          }
          return requirePermission(token, permission);
        });
  }

  private static Token requirePermission(Token token, Permission permission) {
    if (token.isExpiredAt(Instant.now())) {
      throw new HttpProblem(
          401,
          "Token '%s' expired at %s"
              .formatted(token.name(), Instant.ofEpochSecond(0, token.expiresNanos())));
    }
    if (!permission.isGrantedTo(token.role())) {
      throw new HttpProblem(
          403,
          "Token '%s' has the role %s, which lacks the permission to %s"
              .formatted(
                  token.name(),
                  Documents.formatEnum(token.role()),
                  Documents.formatEnum(permission)));
    }
    return token;
  }

  private void getReadiness(Context context) {
    Futures.awaitResult(control.checkReadiness())
        .ifPresentOrElse(
            failure -> sendProblem(context, new HttpProblem(503, failure)),
            () -> context.result("ok\n"));
  }

  private static void sendProblem(Context context, HttpProblem problem) {
    if (problem.getStatus() == 401) {
      context.header("WWW-Authenticate", "Bearer");
    }
    context
        .status(problem.getStatus())
        .contentType("application/problem+json")
        .result(problem.getBody().toString().getBytes(StandardCharsets.UTF_8));
  }
}
