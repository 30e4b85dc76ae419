package dev.penstock.connectors.tls;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.Secret;
import dev.penstock.connectors.SecretResolver;
import org.jspecify.annotations.Nullable;

/**
 * The TLS properties of every connector.
 *
 * @param trustedCertificates PEM text, or null for the JVM's trust store
 * @param clientKey null if {@code clientCertificate} also holds the key
 */
public record TlsSettings(
    boolean enabled,
    @Nullable String trustedCertificates,
    @Nullable Secret clientCertificate,
    @Nullable Secret clientKey,
    @Nullable Secret clientKeyPassword) {

  public static TlsSettings read(PropertyReader properties, boolean enabled) {
    TlsSettings settings =
        new TlsSettings(
            enabled,
            properties.readString("trustedCertificates"),
            properties.readSecret("clientCertificate"),
            properties.readSecret("clientKey"),
            properties.readSecret("clientKeyPassword"));
    if (settings.clientCertificate != null) {
      if (!enabled) {
        properties.addProblem("clientCertificate", "The connection does not use TLS");
      }
      properties.addSecretCheck(
          "clientCertificate", secrets -> settings.resolveCredentials(secrets).createKeyManagers());
    } else if ((settings.clientKey != null || settings.clientKeyPassword != null)
        && properties.readValue("clientCertificate").isMissingNode()) {
      properties.addProblem("clientCertificate", "Required with clientKey or clientKeyPassword");
    }
    return settings;
  }

  /** Adds the problems of {@code trustedCertificates}, which are costly to find. */
  public void validateTrust(PropertyReader properties) {
    if (trustedCertificates != null && !enabled) {
      properties.addProblem("trustedCertificates", "The connection does not use TLS");
    } else if (trustedCertificates != null) {
      try {
        Transport.createClientTls(trustedCertificates);
      } catch (IllegalArgumentException _) {
        properties.addProblem("trustedCertificates", "Expected certificates in PEM format");
      }
    }
  }

  /**
   * Returns the current values of the secrets, without parsing them. May block on the disk.
   *
   * @throws IllegalArgumentException if one is unreadable
   */
  public TlsCredentials resolveCredentials(SecretResolver secrets) {
    return new TlsCredentials(
        trustedCertificates,
        clientCertificate == null ? null : secrets.resolveSecret(clientCertificate),
        clientKey == null ? null : secrets.resolveSecret(clientKey),
        clientKeyPassword == null ? null : secrets.resolveSecret(clientKeyPassword));
  }
}
