package dev.penstock.connectors.delivery;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.Secret;
import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.connectors.tls.TlsSettings;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings that the HTTP and native sinks share. They change without a gate.
 *
 * @param secrets the references to resolve, by the name under which the sink uses the value
 */
public record StreamSettings(
    TlsSettings tls, Duration timeout, int maxRequestBytes, Map<String, Secret> secrets) {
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
        TlsSettings.read(sink, tls),
        sink.readDuration(
            "timeout", Duration.ofMillis(100), Duration.ofHours(1), Duration.ofSeconds(60)),
        sink.readBytes("maxRequestBytes", 1024, 16 << 20, 1_000_000),
        secrets);
  }

  /** Adds the problems that are too costly to look for on each read. */
  public void validateCertificates(PropertyReader sink) {
    tls.validateTrust(sink);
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
