package dev.penstock.runtime.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** One cluster's certificate authority, which issues P-256 certificates to its servers. */
public record CertificateAuthority(PrivateKey key, X509Certificate certificate) {
  private static final String AUTHORITY_NAME = "Penstock authority";
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** Certificates are valid this long before their issue, for hosts whose clock is behind. */
  private static final Duration BACKDATING = Duration.ofDays(366);

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Creates the authority of a new cluster, with a random cluster id. */
  public static CertificateAuthority create() throws IOException {
    return create(HexFormat.of().toHexDigits(RANDOM.nextLong()));
  }

  /** Creates another authority, with a new key, for the same cluster. */
  public CertificateAuthority createSuccessor() throws IOException {
    return create(TlsIdentity.getClusterId(certificate));
  }

  private static CertificateAuthority create(String clusterId) throws IOException {
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          createBuilder(clusterId, AUTHORITY_NAME, keys.getPublic(), keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new CertificateAuthority(keys.getPrivate(), sign(builder, keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create a certificate authority: " + e, e);
    }
  }

  /** Issues a key and a certificate to the server {@code name}, which clients reach at a host. */
  public TlsIdentity issueIdentity(String name, String host) throws IOException {
    int hostType = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    GeneralNames hosts = new GeneralNames(new GeneralName(hostType, host));
    String clusterId = TlsIdentity.getClusterId(certificate);
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder builder =
          createBuilder(clusterId, name, keys.getPublic(), certificate.getPublicKey())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.subjectAlternativeName, false, hosts);
      return new TlsIdentity(keys.getPrivate(), sign(builder, key), List.of(certificate));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot issue a certificate to server=" + name + ": " + e, e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      String clusterId, String name, PublicKey subjectKey, PublicKey issuerKey)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            createSubject(clusterId, AUTHORITY_NAME),
            new BigInteger(127, RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(VALIDITY)),
            createSubject(clusterId, name),
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKey));
  }

  private static X500Name createSubject(String clusterId, String name) {
    return new X500NameBuilder().addRDN(BCStyle.O, clusterId).addRDN(BCStyle.CN, name).build();
  }

  private static X509Certificate sign(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
  }
}
