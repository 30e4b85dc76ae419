package dev.penstock.connectors.session;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.Secret;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.tls.TlsCredentials;
import dev.penstock.connectors.tls.TlsSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a Kafka, MQTT or PostgreSQL client connects and authenticates.
 *
 * @param username empty if there is none
 */
public record AccessSettings(
    TlsSettings tls, String username, @Nullable Secret password, Duration timeout) {

  /** The values of the secrets. {@code password} is empty if there is none. */
  public record Credentials(String password, TlsCredentials tls) {
    @Override
    public String toString() {
      return "Credentials";
    }
  }

  public static AccessSettings read(PropertyReader properties) {
    AccessSettings access =
        new AccessSettings(
            TlsSettings.read(properties, properties.readBoolean("tls")),
            properties.readName("username", ""),
            properties.readSecret("password"),
            properties.readDuration(
                "timeout", Duration.ofSeconds(1), Duration.ofHours(1), Duration.ofSeconds(60)));
    if (access.password != null && access.username.isEmpty()) {
      properties.addProblem("username", "Required with a password");
    }
    access.tls.validateTrust(properties);
    return access;
  }

  /** Returns the current values of the secrets. May block on the disk. */
  public Credentials resolveCredentials(SecretResolver secrets) {
    return new Credentials(
        password == null ? "" : secrets.resolveSecret(password), tls.resolveCredentials(secrets));
  }
}
