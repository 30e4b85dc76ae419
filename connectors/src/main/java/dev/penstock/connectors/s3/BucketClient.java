package dev.penstock.connectors.s3;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.delivery.StreamSink;
import dev.penstock.connectors.tls.TlsCredentials;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.UnresolvedAddressException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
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

  private final S3Settings settings;
  private final SecretResolver secrets;
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final HttpClient http;

  BucketClient(S3Settings settings, SecretResolver secrets, TlsCredentials tls) {
    this.settings = settings;
    this.secrets = secrets;
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(tls.createSslContext())
            .build();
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
            secretValues);
    if (CONFIGURATION_ERROR_CODES.contains(findElement(response, "Code"))) {
      throw createFailure(describeResponse(response), secretValues);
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
            secretValues);
    if (response.statusCode() != 200) {
      throw createFailure(describeResponse(response) + ", key=" + key, secretValues);
    }
    if (response.headers().firstValue("ETag").isEmpty() || !response.body().isBlank()) {
      throw new IOException(
          "Expected an S3 response with an ETag and no body to an upload: endpoint="
              + settings.endpoint());
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private SdkHttpRequest.Builder createRequest(SdkHttpMethod method, String suffix) {
    return SdkHttpRequest.builder()
        .method(method)
        .uri(URI.create(settings.endpoint() + "/" + settings.bucket() + suffix));
  }

  private HttpResponse<String> sendRequest(
      SdkHttpRequest.Builder unsigned, ObjectBody body, Map<String, String> secretValues)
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
      return http.send(
          request.build(), BodyHandlers.limiting(BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
    } catch (ConnectException e) {
      throw new IOException(
          "Cannot connect to %s: %s".formatted(settings.endpoint(), describeConnectFailure(e)));
    } catch (IOException | IllegalArgumentException e) {
      throw createFailure(
          "The request to %s failed: %s"
              .formatted(settings.endpoint(), Transport.describeCauses(e)),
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

  private String describeResponse(HttpResponse<String> response) {
    String code = findElement(response, "Code");
    return "S3 answered %d %s: bucket=%s%s"
        .formatted(
            response.statusCode(),
            code.isEmpty() ? response.body() : code + " (" + findElement(response, "Message") + ")",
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

  /** Returns the text of an element of an error document, or an empty string. */
  private static String findElement(HttpResponse<String> response, String name) {
    Matcher element = Pattern.compile("<" + name + ">([^<]*)<").matcher(response.body());
    return element.find() ? element.group(1) : "";
  }

  private static IOException createFailure(String message, Map<String, String> secretValues) {
    return new IOException(
        StreamSink.quoteAnswer(message, new StreamSink.Credentials(null, secretValues)));
  }
}
