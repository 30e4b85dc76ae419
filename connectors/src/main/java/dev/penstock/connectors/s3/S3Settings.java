package dev.penstock.connectors.s3;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.Secret;
import dev.penstock.connectors.tls.TlsSettings;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The properties of an S3 sink.
 *
 * @param endpoint the scheme, the host and any port other than the scheme's default
 * @param literalAccessKeyId null if {@code accessKeyId} is a secret or is absent
 * @param secrets the references by property name; empty for anonymous requests
 */
record S3Settings(
    String endpoint,
    String bucket,
    PrefixTemplate prefix,
    String region,
    @Nullable String literalAccessKeyId,
    Map<String, Secret> secrets,
    TlsSettings tls,
    Duration rollAfter,
    Duration timeout,
    String timestampUnit) {
  static final String ACCESS_KEY_ID = "accessKeyId";
  static final String SECRET_ACCESS_KEY = "secretAccessKey";
  static final String SESSION_TOKEN = "sessionToken";

  private static final Pattern ENDPOINT =
      Pattern.compile("(https?://(?:[a-z0-9.-]+|\\[[0-9a-f:.]+])(?::[1-9][0-9]{0,4})?)/?");
  private static final Pattern AWS_REGION =
      Pattern.compile("[.-]([a-z]{2}(?:-[a-z]+)+-\\d+)\\.(?:vpce\\.)?amazonaws\\.com");

  static S3Settings read(PropertyReader sink) {
    String endpoint =
        Objects.requireNonNullElse(sink.readRequired("endpoint", S3Settings::parseEndpoint), "");
    boolean hasLiteralId = sink.readValue(ACCESS_KEY_ID).isString();
    return new S3Settings(
        endpoint,
        String.valueOf(sink.readRequired("bucket", S3Settings::checkBucket)),
        readPrefix(sink),
        readRegion(sink, endpoint),
        hasLiteralId ? sink.readName(ACCESS_KEY_ID, null) : null,
        readSecrets(sink, hasLiteralId),
        TlsSettings.read(sink, !endpoint.startsWith("http:")),
        sink.readDuration(
            "rollAfter", Duration.ofMillis(100), Duration.ofHours(24), Duration.ofMinutes(1)),
        sink.readDuration(
            "timeout", Duration.ofSeconds(1), Duration.ofHours(1), Duration.ofSeconds(60)),
        sink.readChoice("timestampUnit", List.of("ns", "us"), "ns"));
  }

  private static Map<String, Secret> readSecrets(PropertyReader sink, boolean hasLiteralId) {
    Map<String, Secret> secrets = new TreeMap<>();
    for (String name : List.of(ACCESS_KEY_ID, SECRET_ACCESS_KEY, SESSION_TOKEN)) {
      if (!hasLiteralId || !name.equals(ACCESS_KEY_ID)) {
        secrets.compute(name, (_, _) -> sink.readSecret(name));
      }
    }
    for (String name : List.of(ACCESS_KEY_ID, SECRET_ACCESS_KEY)) {
      if ((hasLiteralId || !secrets.isEmpty()) && sink.readValue(name).isMissingNode()) {
        sink.addProblem(name, "Required: signed requests need accessKeyId and secretAccessKey");
      }
    }
    return secrets;
  }

  private static PrefixTemplate readPrefix(PropertyReader sink) {
    PrefixTemplate prefix =
        sink.readValue("prefix").isMissingNode()
            ? null
            : sink.readRequired("prefix", PrefixTemplate::new);
    return prefix == null ? new PrefixTemplate("") : prefix;
  }

  private static String readRegion(PropertyReader sink, String endpoint) {
    Matcher host = AWS_REGION.matcher(endpoint);
    String region = sink.readName("region", host.find() ? host.group(1) : "us-east-1");
    if (!region.matches("[\\w.-]*")) {
      sink.addProblem("region", "Expected a name such as eu-west-1");
    }
    return region;
  }

  /** The message omits the text, which may contain a password. */
  private static String parseEndpoint(String text) {
    Matcher match = ENDPOINT.matcher(text.toLowerCase(Locale.ROOT));
    URI uri = match.matches() ? URI.create(match.group(1)) : null;
    if (uri == null || uri.getHost() == null || uri.getPort() > 65_535) {
      throw new IllegalArgumentException(
          "Expected http(s)://HOST[:PORT] without a user, bucket or path, such as https://s3.eu-west-1.amazonaws.com");
    }
    return uri.toString().replaceFirst("^(http:.*):80$|^(https:.*):443$", "$1$2");
  }

  private static String checkBucket(String name) {
    if (!name.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]") || name.contains("..")) {
      throw new IllegalArgumentException(
          "Expected 3 to 63 lowercase letters, digits, hyphens or single dots, with a letter or digit at each end");
    }
    return name;
  }
}
