package dev.penstock.runtime.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * A server's key and certificate, and the certificates that it trusts. The subject's common name is
 * the server name, and its organization is the cluster id. Immutable.
 */
public final class TlsIdentity {
  private final PrivateKey key;
  private final X509Certificate certificate;
  private final List<X509Certificate> authorities;
  private final Set<String> revokedFingerprints;
  private final Map<X509Certificate, Boolean> verdicts = new ConcurrentHashMap<>();
  private final String name;
  private final String clusterId;

  /**
   * Checks that one of {@code authorities} has signed {@code certificate}, and that it is valid
   * now.
   */
  public TlsIdentity(
      PrivateKey key, X509Certificate certificate, List<X509Certificate> authorities) {
    this(key, certificate, authorities, Set.of());
    try {
      certificate.checkValidity();
      if (!hasTrustedIssuer(certificate)) {
        throw new CertificateException("no authority has signed it");
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "The certificate of server=" + name + " is expired or from another authority: " + e, e);
    }
  }

  private TlsIdentity(
      PrivateKey key,
      X509Certificate certificate,
      List<X509Certificate> authorities,
      Set<String> revokedFingerprints) {
    this.key = key;
    this.certificate = certificate;
    this.authorities = List.copyOf(authorities);
    this.revokedFingerprints = revokedFingerprints;
    this.name = getName(certificate);
    this.clusterId = getClusterId(certificate);
  }

  /**
   * Returns this identity with further authorities, and without trust in the revoked certificates.
   */
  public TlsIdentity withTrust(
      List<X509Certificate> furtherAuthorities, Collection<String> revoked) {
    return new TlsIdentity(
        key,
        certificate,
        Stream.concat(authorities.stream(), furtherAuthorities.stream()).distinct().toList(),
        Set.copyOf(revoked));
  }

  /**
   * Returns whether a certificate that has passed a TLS handshake, or its authority, is revoked.
   */
  public boolean isRevoked(X509Certificate peer) {
    return !revokedFingerprints.isEmpty()
        && verdicts.computeIfAbsent(
            peer,
            _ -> revokedFingerprints.contains(computeFingerprint(peer)) || !hasTrustedIssuer(peer));
  }

  public static boolean isKeyOf(PrivateKey key, X509Certificate certificate) {
    try {
      Signature signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  public static boolean isIssuedBy(X509Certificate subject, X509Certificate authority) {
    try {
      subject.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** Returns the SHA-256 hash of {@code certificate} in lowercase hexadecimal digits. */
  public static String computeFingerprint(X509Certificate certificate) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("Cannot encode the certificate", e);
    }
  }

  /** Returns the server name in {@code certificate}. */
  public static String getName(X509Certificate certificate) {
    return getSubjectAttribute(certificate, "CN");
  }

  public String getName() {
    return name;
  }

  public static String getClusterId(X509Certificate certificate) {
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

  public Set<String> getRevokedFingerprints() {
    return revokedFingerprints;
  }

  /** Returns the authorities that are not revoked. */
  public List<X509Certificate> getAuthorities() {
    return authorities.stream()
        .filter(authority -> !revokedFingerprints.contains(computeFingerprint(authority)))
        .toList();
  }

  /**
   * Creates the context for dialing peers. The mesh checks the peer's name instead of its host, and
   * {@link #isRevoked}.
   */
  public SslContext createPeerClientContext() throws SSLException {
    return SslContextBuilder.forClient()
        .keyManager(key, certificate)
        .trustManager(authorities)
        .endpointIdentificationAlgorithm(null)
        .protocols("TLSv1.3")
        .build();
  }

  /** Creates the context for accepting peers, which must present a certificate. */
  public SslContext createPeerServerContext() throws SSLException {
    return SslContextBuilder.forServer(key, certificate)
        .trustManager(authorities)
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
      store.setKeyEntry(name, key, password, new X509Certificate[] {certificate});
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

  private boolean hasTrustedIssuer(X509Certificate subject) {
    return getAuthorities().stream().anyMatch(authority -> isIssuedBy(subject, authority));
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
