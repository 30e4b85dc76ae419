package dev.penstock.connectors.tls;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.KeyManagerFactoryWrapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * {@link TlsSettings} with the values of its secrets. A rotation makes it unequal to the previous
 * one. Each method parses the PEM text, and throws {@link IllegalArgumentException} without quoting
 * it.
 */
public record TlsCredentials(
    @Nullable String trustedCertificates,
    @Nullable String clientCertificate,
    @Nullable String clientKey,
    @Nullable String clientKeyPassword) {

  /** The caller must enable host name verification. */
  public SSLContext createSslContext() {
    KeyManagerFactory keys = createKeyManagers();
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          keys == null ? null : keys.getKeyManagers(),
          createTrustManagers().getTrustManagers(),
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw createSetupError(e);
    }
  }

  /** Returns a context that verifies host names. */
  public SslContext createNettyContext() {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm("HTTPS")
            .trustManager(createTrustManagers());
    if (clientCertificate != null) {
      // With one provider, every connector accepts the same kinds of key.
      builder.keyManager(createKeyManagers()).sslProvider(SslProvider.JDK);
    }
    try {
      return builder.build();
    } catch (IOException e) {
      throw createSetupError(e);
    }
  }

  /** Returns null if there is no client certificate. */
  public @Nullable KeyManagerFactory createKeyManagers() {
    return clientCertificate == null
        ? null
        : new KeyManagerFactoryWrapper(
            PemIdentityReader.readIdentity(clientCertificate, clientKey, clientKeyPassword));
  }

  public TrustManagerFactory createTrustManagers() {
    try {
      KeyStore store = null;
      if (trustedCertificates != null) {
        store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        InputStream pem =
            new ByteArrayInputStream(trustedCertificates.getBytes(StandardCharsets.UTF_8));
        for (Certificate next : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
          store.setCertificateEntry("authority-" + store.size(), next);
        }
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      return trust;
    } catch (GeneralSecurityException | IOException e) {
      throw createSetupError(e);
    }
  }

  @Override
  public String toString() {
    return "TlsCredentials";
  }

  private static IllegalArgumentException createSetupError(Exception cause) {
    return new IllegalArgumentException("Cannot set up TLS: " + cause.getMessage(), cause);
  }
}
