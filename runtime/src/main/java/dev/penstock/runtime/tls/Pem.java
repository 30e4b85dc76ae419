package dev.penstock.runtime.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** The PEM text of certificates and of PKCS #8 elliptic-curve keys. */
public final class Pem {
  private Pem() {}

  /** Returns the first certificate in {@code file}. */
  public static X509Certificate readCertificate(Path file) throws IOException {
    return readCertificates(file).getFirst();
  }

  /** Returns the certificates in {@code file}, which has at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      return parseCertificates(Files.readString(file, StandardCharsets.ISO_8859_1));
    } catch (IllegalArgumentException e) {
      throw new IOException("Not a PEM certificate: file=" + file, e);
    }
  }

  /**
   * Returns the certificates in {@code text}, or throws {@link IllegalArgumentException} for none.
   */
  public static List<X509Certificate> parseCertificates(String text) {
    try {
      Collection<? extends Certificate> certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(
                  new ByteArrayInputStream(text.getBytes(StandardCharsets.ISO_8859_1)));
      if (certificates.isEmpty()) {
        throw new IllegalArgumentException("The text has no PEM certificate");
      }
      return certificates.stream().map(X509Certificate.class::cast).toList();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("The text is not a PEM certificate", e);
    }
  }

  public static String formatCertificates(List<X509Certificate> certificates) {
    return certificates.stream().map(Pem::formatCertificate).collect(Collectors.joining());
  }

  public static PrivateKey readKey(Path file) throws IOException {
    String base64 = Files.readString(file).replaceAll("-----[A-Z ]+-----", "");
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("Not a PKCS #8 elliptic-curve key: file=" + file, e);
    }
  }

  public static String formatCertificate(X509Certificate certificate) {
    try {
      return formatBlock("CERTIFICATE", certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalArgumentException("Cannot encode the certificate", e);
    }
  }

  public static String formatKey(PrivateKey key) {
    return formatBlock("PRIVATE KEY", key.getEncoded());
  }

  private static String formatBlock(String label, byte[] content) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }
}
