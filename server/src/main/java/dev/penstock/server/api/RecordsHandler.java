package dev.penstock.server.api;

import dev.penstock.control.api.Token;
import dev.penstock.ingest.IngestRequest;
import dev.penstock.ingest.IngestResponse;
import dev.penstock.ingest.Upload;
import dev.penstock.server.response.HttpProblem;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Invocable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code POST /v1/ingestors/{id}/records} and InfluxDB's write calls on Jetty's selector
 * threads, without blocking and without the servlet layer. Every other request goes to the wrapped
 * handler, on a virtual thread.
 */
final class RecordsHandler extends Handler.Wrapper {
  /**
   * Describes the call for routing and metrics. Only a path in another spelling reaches its action.
   */
  static final Endpoint ENDPOINT =
      Endpoint.post(
          "/v1/ingestors/{id}/records",
          Permission.PRODUCE,
          call -> {
            throw new HttpProblem(404, "The API has no call POST " + call.context().path());
          });

  private static final Logger LOGGER = LoggerFactory.getLogger(RecordsHandler.class);
  private static final String PATH_PREFIX = "/v1/ingestors/";

  private final Function<@Nullable String, CompletableFuture<Token>> authorizer;
  private final Function<IngestRequest, Upload> uploads;
  private final MetricsEndpoint metrics;

  /** {@code authorizer} returns the token of an Authorization header, or throws a problem. */
  RecordsHandler(
      Function<@Nullable String, CompletableFuture<Token>> authorizer,
      Function<IngestRequest, Upload> uploads,
      MetricsEndpoint metrics) {
    this.authorizer = authorizer;
    this.uploads = uploads;
    this.metrics = metrics;
  }

  @Override
  public InvocationType getInvocationType() {
    return InvocationType.NON_BLOCKING;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    String ingestorId = findIngestorId(request);
    String path = request.getHttpURI().getDecodedPath();
    boolean isInfluxWrite = request.getMethod().equals("POST") && InfluxApi.isWritePath(path);
    if (ingestorId == null && !isInfluxWrite) {
      if ("/ping".equals(path)) {
        response.setStatus(204);
        response.getHeaders().put(InfluxApi.VERSION_HEADER, InfluxApi.VERSION);
        callback.succeeded();
      } else {
        Thread.startVirtualThread(() -> handleOtherCall(request, response, callback));
      }
      return true;
    }
    Exchange exchange = new Exchange(request, response, callback, isInfluxWrite);
    try {
      HttpFields headers = request.getHeaders();
      String authorization = headers.get(HttpHeader.AUTHORIZATION);
      CompletableFuture<Token> token =
          authorizer.apply(
              isInfluxWrite
                  ? InfluxApi.convertAuthorization(authorization, parseQuery(request))
                  : authorization);
      Executor executor =
          token.isDone() ? Runnable::run : SelectorConnector.getSelectorExecutor(request);
      var _ =
          token
              .whenCompleteAsync((_, _) -> {}, executor)
              .thenAccept(granted -> {
                IngestRequest records =
                    ingestorId == null
                        ? InfluxApi.createRequest(
                            headers::get, parseQuery(request), granted.binding())
                        : new IngestRequest(
                            ingestorId,
                            headers::get,
                            parseQuery(request),
                            false,
                            granted.binding());
                Call.requireScope(granted, records.ingestorId());
                exchange.startUpload(uploads.apply(records));
              })
              .whenComplete((_, failure) -> {
                if (failure != null && failure.getCause() instanceof HttpProblem problem) {
                  exchange.sendProblem(problem);
                } else if (failure != null) {
                  exchange.callback.failed(failure);
                }
              });
    } catch (HttpProblem problem) {
      exchange.sendProblem(problem);
    }
    return true;
  }

  private static @Nullable String findIngestorId(Request request) {
    String path = request.getHttpURI().getDecodedPath();
    if (!request.getMethod().equals("POST") || path == null || !path.startsWith(PATH_PREFIX)) {
      return null;
    }
    int idEnd = path.indexOf('/', PATH_PREFIX.length());
    String suffix = idEnd > PATH_PREFIX.length() ? path.substring(idEnd) : "";
    return suffix.equals("/records") || suffix.equals("/records/")
        ? path.substring(PATH_PREFIX.length(), idEnd)
        : null;
  }

  private static Map<String, String> parseQuery(Request request) {
    Map<String, String> parameters = new HashMap<>();
    try {
      Request.extractQueryParameters(request)
          .forEach(field ->
              parameters.put(field.getName(), Objects.requireNonNullElse(field.getValue(), "")));
    } catch (RuntimeException _) {
      throw new HttpProblem(400, "The query is not valid percent-encoded UTF-8");
    }
    return parameters;
  }

  private void handleOtherCall(Request request, Response response, Callback callback) {
    try {
      if (!super.handle(request, response, callback)) {
        Response.writeError(request, response, callback, 404);
      }
    } catch (Exception e) {
      Response.writeError(request, response, callback, e);
    }
  }

  /** One request for records and its response. */
  private final class Exchange {
    private final Request request;
    private final Response response;
    private Callback callback;
    private final boolean isInfluxWrite;

    Exchange(Request request, Response response, Callback callback, boolean isInfluxWrite) {
      this.isInfluxWrite = isInfluxWrite;
      this.request = request;
      this.response = response;
      this.callback = callback;
    }

    void startUpload(Upload upload) {
      callback = Callback.from(upload::close, callback);
      readBody(upload);
    }

    private void readBody(Upload upload) {
      for (boolean isLast = false; !isLast && !upload.isRefused(); ) {
        Content.Chunk chunk = request.read();
        if (chunk == null) {
          request.demand(Invocable.from(InvocationType.NON_BLOCKING, () -> readBody(upload)));
          return;
        }
        if (Content.Chunk.isFailure(chunk)) {
          sendProblem(
              new HttpProblem(
                  503, "Reading the request failed: " + chunk.getFailure().getMessage()));
          return;
        }
        upload.addBytes(chunk.getByteBuffer());
        isLast = chunk.isLast();
        chunk.release();
      }
      var _ =
          upload
              .finish(SelectorConnector.getSelectorExecutor(request))
              .whenComplete((result, error) -> {
                if (error == null) {
                  sendResponse(result);
                } else {
                  LOGGER.error("Request failed: method=POST, path={}", ENDPOINT.path(), error);
                  sendProblem(
                      new HttpProblem(500, "Internal error; the server's log has the cause"));
                }
              });
    }

    void sendProblem(HttpProblem problem) {
      if (problem.getStatus() == 401) {
        response.getHeaders().put(HttpHeader.WWW_AUTHENTICATE, "Bearer");
      }
      byte[] body = problem.getBody().toString().getBytes(StandardCharsets.UTF_8);
      sendResponse(new IngestResponse(problem.getStatus(), "application/problem+json", body));
    }

    private void sendResponse(IngestResponse outcome) {
      metrics.countRequest(ENDPOINT, outcome.status());
      if (outcome.status() != 200 && !request.consumeAvailable()) {
        response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
      }
      IngestResponse result = isInfluxWrite ? InfluxApi.convertResponse(outcome) : outcome;
      response.setStatus(result.status());
      response
          .getHeaders()
          .add(HttpHeader.CONTENT_TYPE, result.contentType())
          .add("X-Content-Type-Options", "nosniff");
      writePiece(result.body(), result.remainingPieces());
    }

    /**
     * Encodes the next piece only after this one is written, and after the selector has served its
     * other connections. The connector's idle timeout fails a write that makes no progress.
     */
    private void writePiece(byte[] piece, Iterator<byte[]> remainingPieces) {
      if (!remainingPieces.hasNext()) {
        response.write(true, ByteBuffer.wrap(piece), callback);
        return;
      }
      Executor selector = SelectorConnector.getSelectorExecutor(request);
      response.write(
          false,
          ByteBuffer.wrap(piece),
          Callback.from(
              InvocationType.NON_BLOCKING,
              () -> selector.execute(() -> writePiece(remainingPieces.next(), remainingPieces)),
              callback::failed));
    }
  }
}
