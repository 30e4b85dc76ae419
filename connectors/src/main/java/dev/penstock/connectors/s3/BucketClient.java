package dev.penstock.connectors.s3;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.delivery.StreamSink;
import dev.penstock.connectors.http.FailoverHttpClient;
import dev.penstock.connectors.tls.TlsCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.UnresolvedAddressException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends path-style requests to one bucket, each once. Of the AWS SDK it uses only the signer, which
 * does no I/O, so no host other than the endpoint is contacted. Calls block until they are answered
 * or interrupted, and their exceptions contain no secret. Thread-safe.
 */
final class BucketClient implements AutoCloseable {
  private static final int MAX_RESPONSE_BYTES = 256 << 10;

  /** The errors of a listing that also apply to uploads. A writer needs no permission to list. */
  private static final Set<String> CONFIGURATION_ERROR_CODES =
      Set.of(
          "NoSuchBucket",
          "InvalidAccessKeyId",
          "SignatureDoesNotMatch",
          "ExpiredToken",
          "InvalidToken",
          "AuthorizationHeaderMalformed",
          "PermanentRedirect",
          "RequestTimeTooSkewed");

  private static final Set<Integer> TEMPORARY_STATUSES = Set.of(408, 409, 429);

  /** The errors with status 400 or 404 after which a request, or a new upload, can succeed. */
  private static final Set<String> TEMPORARY_ERROR_CODES =
      Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "NoSuchUpload");

  private static final HttpResponse.BodyHandler<String> TEXT_HANDLER =
      BodyHandlers.limiting(BodyHandlers.ofString(), MAX_RESPONSE_BYTES);

  private final S3Settings settings;
  private final SecretResolver secrets;
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final FailoverHttpClient http;

  BucketClient(S3Settings settings, SecretResolver secrets, TlsCredentials tls) {
    this.settings = settings;
    this.secrets = secrets;
    http =
        new FailoverHttpClient(
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(tls.createSslContext()));
  }

  /**
   * Throws if the endpoint is unreachable, the bucket is missing or the credentials are invalid.
   */
  void checkBucket() throws IOException, InterruptedException {
    Map<String, String> secretValues = resolveSecrets();
    HttpResponse<String> response =
        sendRequest(
            createRequest(SdkHttpMethod.GET, "?list-type=2&max-keys=1"),
            new ObjectBody(),
            secretValues,
            TEXT_HANDLER);
    if (CONFIGURATION_ERROR_CODES.contains(findElement(response.body(), "Code"))) {
      throw createFailure(describeResponse(response, response.body()), secretValues);
    }
  }

  /** Stores an object atomically. A bucket with Object Lock requires the checksum. */
  void putObject(String key, String contentType, ObjectBody body)
      throws IOException, InterruptedException {
    Map<String, String> secretValues = resolveSecrets();
    HttpResponse<String> response =
        sendRequest(
            createRequest(SdkHttpMethod.PUT, "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key))
                .putHeader("Content-Type", contentType)
                .putHeader("Content-MD5", body.getMd5()),
            body,
            secretValues,
            TEXT_HANDLER);
    if (response.statusCode() != 200) {
      throw createFailure(
          describeResponse(response, response.body()) + ", key=" + key, secretValues);
    }
    if (response.headers().firstValue("ETag").isEmpty() || !response.body().isBlank()) {
      throw new IOException(
          "Expected an S3 response with an ETag and no body to an upload: endpoint="
              + settings.endpoint());
    }
  }

  /**
   * Sends a request for the object {@code key}, and returns its 2xx response.
   *
   * @throws FileSystemException for a 4xx response that a retry cannot resolve
   */
  HttpResponse<InputStream> callObject(
      SdkHttpMethod method, String key, String query, ObjectBody body)
      throws IOException, InterruptedException {
    Map<String, String> secretValues = resolveSecrets();
    SdkHttpRequest.Builder request =
        createRequest(method, "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key) + query);
    if (method == SdkHttpMethod.PUT) {
      request.putHeader("Content-MD5", body.getMd5());
    }
    HttpResponse<InputStream> response =
        sendRequest(request, body, secretValues, BodyHandlers.ofInputStream());
    if (response.statusCode() / 100 == 2) {
      return response;
    }
    String error = readText(response);
    IOException failure =
        createFailure(describeResponse(response, error) + ", key=" + key, secretValues);
    throw response.statusCode() / 100 == 4
            && !TEMPORARY_STATUSES.contains(response.statusCode())
            && !TEMPORARY_ERROR_CODES.contains(findElement(error, "Code"))
        ? new FileSystemException(null, null, failure.getMessage())
        : failure;
  }

  static String readText(HttpResponse<InputStream> response) throws IOException {
    try (InputStream body = response.body()) {
      return new String(body.readNBytes(MAX_RESPONSE_BYTES), StandardCharsets.UTF_8);
    }
  }

  @Override
  public void close() {
    http.close();
  }

  private SdkHttpRequest.Builder createRequest(SdkHttpMethod method, String suffix) {
    return SdkHttpRequest.builder()
        .method(method)
        .uri(URI.create(settings.endpoint() + "/" + settings.bucket() + suffix));
  }

  private <T> HttpResponse<T> sendRequest(
      SdkHttpRequest.Builder unsigned,
      ObjectBody body,
      Map<String, String> secretValues,
      HttpResponse.BodyHandler<T> handler)
      throws IOException, InterruptedException {
    try {
      SdkHttpRequest signed =
          secretValues.isEmpty()
              ? unsigned.build()
              : signRequest(unsigned.build(), body, secretValues);
      HttpRequest.Builder request =
          HttpRequest.newBuilder(signed.getUri())
              .method(signed.method().name(), body.createPublisher());
      signed.forEachHeader((name, values) -> {
        if (!name.equalsIgnoreCase("Host")) {
          values.forEach(value -> request.header(name, value));
        }
      });
      return http.sendRequest(request.build(), handler, Long.MAX_VALUE);
    } catch (ExecutionException | TimeoutException | IllegalArgumentException e) {
      if (e.getCause() instanceof ConnectException refusal) {
        throw new IOException(
            "Cannot connect to %s: %s"
                .formatted(settings.endpoint(), describeConnectFailure(refusal)));
      }
      throw createFailure(
          "The request to %s failed: %s"
              .formatted(
                  settings.endpoint(),
                  Transport.describeCauses(e instanceof ExecutionException ? e.getCause() : e)),
          secretValues);
    }
  }

  private SdkHttpRequest signRequest(
      SdkHttpRequest request, ObjectBody body, Map<String, String> secretValues) {
    String keyId =
        secretValues.getOrDefault(
            S3Settings.ACCESS_KEY_ID, String.valueOf(settings.literalAccessKeyId()));
    String secretKey = secretValues.get(S3Settings.SECRET_ACCESS_KEY);
    String token = secretValues.get(S3Settings.SESSION_TOKEN);
    AwsCredentialsIdentity identity =
        token == null
            ? AwsCredentialsIdentity.create(keyId, secretKey)
            : AwsSessionCredentialsIdentity.create(keyId, secretKey, token);
    return signer
        .sign(signing ->
            signing
                .identity(identity)
                .request(request)
                .payload(body::openStream)
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, settings.region())
                // Unlike other services, S3 signs the path as it is sent.
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request();
  }

  private Map<String, String> resolveSecrets() {
    Map<String, String> values = new HashMap<>();
    settings.secrets().forEach((name, secret) -> values.put(name, secrets.resolveSecret(secret)));
    return values;
  }

  private String describeResponse(HttpResponse<?> response, String body) {
    String code = findElement(body, "Code");
    return "S3 answered %d %s: bucket=%s%s"
        .formatted(
            response.statusCode(),
            code.isEmpty() ? body : code + " (" + findElement(body, "Message") + ")",
            settings.bucket(),
            response
                .headers()
                .firstValue("x-amz-bucket-region")
                .filter(region -> !region.equals(settings.region()))
                .map(region -> ", which is in region=" + region)
                .orElse(""));
  }

  /** The JDK's client reports these failures without a message. */
  private static String describeConnectFailure(ConnectException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof UnresolvedAddressException) {
        return "the host name cannot be resolved";
      } else if (cause.getMessage() != null) {
        return cause.getMessage();
      }
    }
    return "the connection is refused, or the host is unreachable";
  }

  /** Returns the text of an element of an XML document, or an empty string. */
  static String findElement(String document, String name) {
    Matcher element = Pattern.compile("<" + name + ">([^<]*)<").matcher(document);
    return element.find() ? element.group(1) : "";
  }

  private static IOException createFailure(String message, Map<String, String> secretValues) {
    return new IOException(
        StreamSink.quoteAnswer(message, new StreamSink.Credentials(null, secretValues)));
  }
}
