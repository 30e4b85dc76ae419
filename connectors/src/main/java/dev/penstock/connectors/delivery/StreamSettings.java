package dev.penstock.connectors.delivery;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.Secret;
import dev.penstock.connectors.budget.ConnectionQuota;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The settings that the HTTP and native sinks share. They change without a gate.
 *
 * @param trustedCertificates PEM text, or null for the JVM's trust store
 * @param secrets the references to resolve, by the name under which the sink uses the value
 */
public record StreamSettings(
    boolean tls,
    @Nullable String trustedCertificates,
    Duration timeout,
    int maxRequestBytes,
    Map<String, Secret> secrets) {
  /** The name in {@link #secrets} of the property {@code token}, which no HTTP header can have. */
  public static final String TOKEN = ":token";

  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 5;

  /** Reads the shared properties, and adds {@code token} to {@code otherSecrets}. */
  public static StreamSettings read(
      PropertyReader sink, boolean tls, Map<String, Secret> otherSecrets) {
    Map<String, Secret> secrets = new TreeMap<>(otherSecrets);
    Secret token = sink.readSecret("token");
    if (token != null) {
      secrets.put(TOKEN, token);
    }
    return new StreamSettings(
        tls,
        sink.readString("trustedCertificates"),
        sink.readDuration(
            "timeout", Duration.ofMillis(100), Duration.ofHours(1), Duration.ofSeconds(60)),
        sink.readBytes("maxRequestBytes", 1024, 16 << 20, 1_000_000),
        secrets);
  }

  /** Adds the problems that are too costly to look for on each read. */
  public void validateCertificates(PropertyReader sink) {
    validateCertificates(sink, tls, trustedCertificates);
  }

  /** Adds the problems of the property {@code trustedCertificates}. */
  public static void validateCertificates(
      PropertyReader sink, boolean tls, @Nullable String trustedCertificates) {
    if (trustedCertificates != null && !tls) {
      sink.addProblem("trustedCertificates", "The connection does not use TLS");
    } else if (trustedCertificates != null) {
      try {
        Transport.createClientTls(trustedCertificates);
      } catch (IllegalArgumentException _) {
        sink.addProblem("trustedCertificates", "Expected certificates in PEM format");
      }
    }
  }

  /**
   * Returns whether a request that has been unanswered for {@code waitedMillis} should be aborted.
   * The limit doubles after each expiry, so that a very slow sink still makes progress.
   *
   * @param quota lowers the limit while a smaller user waits for what it holds
   */
  public boolean isExpired(long waitedMillis, int consecutiveTimeoutCount, ConnectionQuota quota) {
    long scaledMillis =
        waitedMillis >> Math.min(consecutiveTimeoutCount, MAX_TIMEOUT_DOUBLING_COUNT);
    return scaledMillis >= timeout.toMillis()
        || (scaledMillis >= StreamSink.SLOW_ANSWER_MILLIS && quota.blocksSmallerUser());
  }

  /** Returns how often an open connection is checked for a timeout or a lack of use. */
  public long getCheckIntervalMillis() {
    return Math.min(timeout.toMillis(), StreamSink.SLOW_ANSWER_MILLIS / 2);
  }
}
