package dev.penstock.runtime.tls;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** The PEM text of certificates and of PKCS #8 elliptic-curve keys. */
public final class Pem {
  private Pem() {}

  public static X509Certificate readCertificate(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    } catch (GeneralSecurityException e) {
      throw new IOException("Not a PEM certificate: file=" + file, e);
    }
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
