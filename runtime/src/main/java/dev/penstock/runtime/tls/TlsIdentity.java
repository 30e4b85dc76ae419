package dev.penstock.runtime.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * A server's key and certificate, and its cluster's authority. The subject's common name is the
 * server name, and its organization is the cluster id. Immutable.
 */
public final class TlsIdentity {
  private final PrivateKey key;
  private final X509Certificate certificate;
  private final X509Certificate authority;
  private final String name;
  private final String clusterId;

  /** Checks that {@code authority} has signed {@code certificate} and that it is valid now. */
  public TlsIdentity(PrivateKey key, X509Certificate certificate, X509Certificate authority) {
    this.key = key;
    this.certificate = certificate;
    this.authority = authority;
    this.name = getName(certificate);
    this.clusterId = getClusterId(certificate);
    try {
      certificate.verify(authority.getPublicKey());
      certificate.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "The certificate of server=" + name + " is expired or from another authority: " + e, e);
    }
  }

  /** Returns the server name in {@code certificate}. */
  public static String getName(X509Certificate certificate) {
    return getSubjectAttribute(certificate, "CN");
  }

  public String getName() {
    return name;
  }

  static String getClusterId(X509Certificate certificate) {
    return getSubjectAttribute(certificate, "O");
  }

  public String getClusterId() {
    return clusterId;
  }

  public PrivateKey getKey() {
    return key;
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  public X509Certificate getAuthority() {
    return authority;
  }

  /** Creates the context for dialing peers. The mesh checks the peer's name instead of its host. */
  public SslContext createPeerClientContext() throws SSLException {
    return SslContextBuilder.forClient()
        .keyManager(key, certificate)
        .trustManager(authority)
        .endpointIdentificationAlgorithm(null)
        .protocols("TLSv1.3")
        .build();
  }

  /** Creates the context for accepting peers, which must present a certificate. */
  public SslContext createPeerServerContext() throws SSLException {
    return SslContextBuilder.forServer(key, certificate)
        .trustManager(authority)
        .clientAuth(ClientAuth.REQUIRE)
        .protocols("TLSv1.3")
        .build();
  }

  /** Creates the Netty context for accepting clients, which authenticate with a token. */
  public SslContext createNativeServerContext() throws SSLException {
    return SslContextBuilder.forServer(key, certificate).build();
  }

  /** Creates the JDK context for accepting clients, which authenticate with a token. */
  public SSLContext createHttpServerContext() throws IOException {
    try {
      char[] password = new char[0];
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, password);
      store.setKeyEntry(name, key, password, new X509Certificate[] {certificate, authority});
      // The PKIX key manager would decrypt the key with PBKDF2 in every handshake.
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new SSLException("Cannot create the TLS context of server=" + name, e);
    }
  }

  private static String getSubjectAttribute(X509Certificate certificate, String type) {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      for (Rdn attribute : new LdapName(subject).getRdns()) {
        if (attribute.getType().equals(type)) {
          return attribute.getValue().toString();
        }
      }
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("Invalid certificate subject=" + subject, e);
    }
    throw new IllegalArgumentException("No " + type + " in certificate subject=" + subject);
  }
}
