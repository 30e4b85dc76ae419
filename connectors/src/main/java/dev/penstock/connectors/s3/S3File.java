package dev.penstock.connectors.s3;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.core.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.http.SdkHttpUtils;
import tools.jackson.databind.JsonNode;

/** One large object, for a command that writes or reads it whole. Its calls block. */
public final class S3File implements AutoCloseable {
  private static final int MIN_PART_BYTES = 16 << 20;
  private static final int MAX_PART_COUNT = 10_000;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(10);

  private interface Request<T> {
    T sendRequest() throws IOException, InterruptedException;
  }

  private final BucketClient client;
  private final String bucket;
  private final String key;

  /**
   * Names an object.
   *
   * @param properties the endpoint, bucket, credentials and TLS properties of an S3 sink
   * @throws IllegalArgumentException if a property is invalid, or a secret is unreadable
   */
  public S3File(JsonNode properties, SecretResolver secrets, String key) {
    List<Problem> problems = new ArrayList<>();
    PropertyReader reader = new PropertyReader(properties, "", problems);
    S3Settings settings = S3Settings.read(reader);
    reader.refuseUnreadProperties();
    if (properties.has("prefix")) {
      reader.addProblem("prefix", "Not supported here; the key includes its prefix");
    }
    problems.addAll(reader.checkSecrets(secrets));
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(
          "Invalid S3 property "
              + problems.getFirst().property()
              + ": "
              + problems.getFirst().message());
    }
    client = new BucketClient(settings, secrets, settings.tls().resolveCredentials(secrets));
    bucket = settings.bucket();
    this.key = key;
  }

  public String getUrl() {
    return "s3://" + bucket + "/" + key;
  }

  /** Returns the object's content, which the caller must close. */
  public InputStream openObject() throws IOException, InterruptedException {
    return client.callObject(SdkHttpMethod.GET, key, "", new ObjectBody()).body();
  }

  /**
   * Stores the {@code sizeBytes} of {@code content}. The object appears only when it is complete.
   */
  public void uploadObject(InputStream content, long sizeBytes)
      throws IOException, InterruptedException {
    String query = "?uploadId=" + SdkHttpUtils.urlEncode(sendWithRetries(this::startUpload));
    try {
      ObjectBody parts = new ObjectBody();
      parts.write(uploadParts(content, sizeBytes, query).getBytes(StandardCharsets.UTF_8));
      var _ = sendWithRetries(() -> completeUpload(query, parts));
    } catch (IOException | InterruptedException e) {
      abortUpload(query, e);
      throw e;
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Repeats one request, because among thousands of parts some get 500 or 503. */
  private static <T> T sendWithRetries(Request<T> request)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return request.sendRequest();
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPT_COUNT || e instanceof FileSystemException) {
          throw e;
        }
        Thread.sleep(FIRST_RETRY_DELAY.multipliedBy(1L << (attempt - 1)));
      }
    }
  }

  /** Returns the upload's id. Without one, a part's request could replace the object. */
  private String startUpload() throws IOException, InterruptedException {
    String uploadId =
        BucketClient.findElement(
            BucketClient.readText(
                client.callObject(SdkHttpMethod.POST, key, "?uploads", new ObjectBody())),
            "UploadId");
    if (uploadId.isEmpty()) {
      throw new FileSystemException(null, null, "S3 returned no UploadId for " + getUrl());
    }
    return uploadId;
  }

  /** Returns the response. S3 can report a failure of this call with status 200. */
  private String completeUpload(String query, ObjectBody parts)
      throws IOException, InterruptedException {
    String result = BucketClient.readText(client.callObject(SdkHttpMethod.POST, key, query, parts));
    if (!result.contains("CompleteMultipartUploadResult")) {
      throw new IOException(
          "S3 did not complete " + getUrl() + ": code=" + BucketClient.findElement(result, "Code"));
    }
    return result;
  }

  /**
   * S3 stores the parts of an upload until it is aborted. An endpoint that has stalled may not
   * answer.
   */
  private void abortUpload(String query, Exception cause) throws InterruptedException {
    FutureTask<String> abort =
        new FutureTask<>(() ->
            BucketClient.readText(
                client.callObject(SdkHttpMethod.DELETE, key, query, new ObjectBody())));
    Thread.ofVirtual().name("s3-abort").start(abort);
    try {
      var _ = abort.get(ABORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      cause.addSuppressed(e);
    } finally {
      abort.cancel(true);
    }
  }

  /** Returns the document that completes the upload. */
  private String uploadParts(InputStream content, long sizeBytes, String query)
      throws IOException, InterruptedException {
    int partBytes =
        Math.toIntExact(Math.max(MIN_PART_BYTES, Math.ceilDiv(sizeBytes, MAX_PART_COUNT)));
    StringBuilder document = new StringBuilder("<CompleteMultipartUpload>");
    for (int number = 1; number <= Math.ceilDiv(sizeBytes, partBytes); number++) {
      ObjectBody part = new ObjectBody();
      part.write(content.readNBytes(partBytes));
      String partQuery = query + "&partNumber=" + number;
      HttpResponse<InputStream> response =
          sendWithRetries(() -> client.callObject(SdkHttpMethod.PUT, key, partQuery, part));
      response.body().close();
      document.append(
          "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>"
              .formatted(number, response.headers().firstValue("ETag").orElse("")));
    }
    return document.append("</CompleteMultipartUpload>").toString();
  }
}
