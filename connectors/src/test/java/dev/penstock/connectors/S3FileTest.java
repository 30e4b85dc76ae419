package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.connectors.s3.S3File;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A multipart upload to a server with scripted responses. */
@Timeout(120)
class S3FileTest {
  private static final String START = "POST uploads";
  private static final String FIRST_PART = "PUT uploadId=u&partNumber=1";
  private static final String SECOND_PART = "PUT uploadId=u&partNumber=2";
  private static final String COMPLETE = "POST uploadId=u";
  private static final String ABORT = "DELETE uploadId=u";

  private record Failure(int status, String code) {}

  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final Map<String, Failure> nextFailuresByRequest = new ConcurrentHashMap<>();
  private volatile Runnable onSecondPart = () -> {};
  private HttpServer server;
  private S3File file;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            this::handleRequest);
    server.start();
    file =
        new S3File(
            SinkFixture.parseJson(
                "{'endpoint':'http://127.0.0.1:%d','bucket':'lake'}"
                    .formatted(server.getAddress().getPort())),
            new SecretResolver("", directory),
            "key");
  }

  @AfterEach
  void stopServer() {
    file.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "503, SlowDown",
    "400, RequestTimeout",
    "429, TooManyRequests",
    "409, OperationAborted"
  })
  void repeatsOnlyTheRequestThatFailed(int status, String code) throws Exception {
    nextFailuresByRequest.put(SECOND_PART, new Failure(status, code));
    nextFailuresByRequest.put(COMPLETE, new Failure(200, "InternalError"));
    uploadTwoParts();
    assertThat(requests)
        .containsExactly(START, FIRST_PART, SECOND_PART, SECOND_PART, COMPLETE, COMPLETE);
  }

  @Test
  void abortsTheUploadAfterARefusal() {
    nextFailuresByRequest.put(FIRST_PART, new Failure(403, "AccessDenied"));
    assertThatThrownBy(this::uploadTwoParts)
        .isInstanceOf(FileSystemException.class)
        .hasMessageContaining("AccessDenied");
    assertThat(requests).containsExactly(START, FIRST_PART, ABORT);
  }

  @Test
  void abortsTheUploadAfterAnInterrupt() {
    onSecondPart = Thread.currentThread()::interrupt;
    assertThatThrownBy(this::uploadTwoParts).isInstanceOf(InterruptedException.class);
    assertThat(requests).contains(ABORT).doesNotContain(COMPLETE);
  }

  @Test
  void sendsNoPartWithoutAnUploadId() {
    nextFailuresByRequest.put(START, new Failure(200, "None"));
    assertThatThrownBy(this::uploadTwoParts).hasMessageContaining("no UploadId for s3://lake/key");
    assertThat(requests).containsExactly(START);
  }

  private void uploadTwoParts() throws IOException, InterruptedException {
    byte[] content = new byte[17 << 20];
    file.uploadObject(new ByteArrayInputStream(content), content.length);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getQuery();
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      requests.add(request);
      if (request.equals(SECOND_PART)) {
        onSecondPart.run();
      }
      Failure failure = nextFailuresByRequest.remove(request);
      String body =
          failure != null
              ? "<Error><Code>" + failure.code + "</Code></Error>"
              : request.equals(START)
                  ? "<UploadId>u</UploadId>"
                  : "<CompleteMultipartUploadResult/>";
      exchange.getResponseHeaders().add("ETag", "tag");
      exchange.sendResponseHeaders(failure == null ? 200 : failure.status, 0);
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}
