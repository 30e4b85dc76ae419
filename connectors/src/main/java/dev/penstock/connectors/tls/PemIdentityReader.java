package dev.penstock.connectors.tls;

import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.X509TrustedCertificateBlock;
import org.bouncycastle.openssl.bc.BcPEMDecryptorProvider;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcePKCSPBEInputDecryptorProviderBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Reads a client's certificates, in any order, and its PKCS #1, PKCS #8 or SEC 1 key, which may be
 * encrypted. Errors omit the parser's message, which may quote the key.
 */
final class PemIdentityReader {
  private PemIdentityReader() {}

  /** If {@code keyText} is null, the key is in {@code certificateText}. */
  static ClientKeyManager readIdentity(
      String certificateText, @Nullable String keyText, @Nullable String password) {
    List<Object> blocks = parseBlocks("clientCertificate", certificateText);
    try {
      List<X509Certificate> certificates = selectCertificates(blocks);
      byte[] encodedKey =
          selectKey(keyText == null ? blocks : parseBlocks("clientKey", keyText), password)
              .getEncoded();
      for (X509Certificate certificate : certificates) {
        PrivateKey key = findMatchingKey(encodedKey, certificate);
        if (key != null) {
          return new ClientKeyManager(key, buildChain(certificate, certificates));
        }
      }
      throw new IllegalArgumentException(
          "The clientKey does not belong to the clientCertificate: subject="
              + certificates.getFirst().getSubjectX500Principal());
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("Unsupported clientCertificate: " + e.getMessage(), e);
    }
  }

  /** Accepts a byte-order mark, indentation, and the escaped line ends of environment files. */
  private static List<Object> parseBlocks(String property, String text) {
    String normalized =
        text.replace("\uFEFF", "")
            .replace("\\n", "\n")
            .replace("----------BEGIN", "-----\n-----BEGIN")
            .lines()
            .map(String::strip)
            .collect(Collectors.joining("\n"));
    List<Object> blocks = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(normalized))) {
      for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
        blocks.add(block);
      }
    } catch (IOException | RuntimeException _) {
      throw new IllegalArgumentException(
          "PEM block %d of %s is malformed, or is neither an X.509 certificate nor a TLS key"
              .formatted(blocks.size() + 1, property));
    }
    return blocks;
  }

  private static List<X509Certificate> selectCertificates(List<Object> blocks)
      throws GeneralSecurityException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Object block : blocks) {
      Object plain =
          block instanceof X509TrustedCertificateBlock trusted
              ? trusted.getCertificateHolder()
              : block;
      if (plain instanceof X509CertificateHolder holder) {
        certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
      }
    }
    if (certificates.isEmpty()) {
      throw new IllegalArgumentException("The clientCertificate has no PEM block CERTIFICATE");
    }
    return certificates;
  }

  private static PrivateKeyInfo selectKey(List<Object> blocks, @Nullable String password) {
    for (Object block : blocks) {
      if (block instanceof PrivateKeyInfo key) {
        return key;
      } else if (block instanceof PEMKeyPair pair) {
        return pair.getPrivateKeyInfo();
      } else if (block instanceof PEMEncryptedKeyPair
          || block instanceof PKCS8EncryptedPrivateKeyInfo) {
        if (password == null) {
          throw new IllegalArgumentException("The clientKey is encrypted; set clientKeyPassword");
        }
        return decryptKey(block, password.toCharArray());
      }
    }
    throw new IllegalArgumentException("Expected a clientKey with a PEM block PRIVATE KEY");
  }

  private static PrivateKeyInfo decryptKey(Object block, char[] password) {
    try {
      return block instanceof PEMEncryptedKeyPair pair
          ? pair.decryptKeyPair(new BcPEMDecryptorProvider(password)).getPrivateKeyInfo()
          : ((PKCS8EncryptedPrivateKeyInfo) block)
              .decryptPrivateKeyInfo(
                  new JcePKCSPBEInputDecryptorProviderBuilder()
                      .setProvider(new BouncyCastleProvider())
                      .build(password));
    } catch (IOException | PKCSException | RuntimeException _) {
      throw new IllegalArgumentException("The clientKeyPassword does not decrypt the clientKey");
    }
  }

  /** Returns the decoded key if {@code certificate} verifies its signature. */
  private static @Nullable PrivateKey findMatchingKey(
      byte[] encodedKey, X509Certificate certificate) throws GeneralSecurityException {
    String algorithm = certificate.getPublicKey().getAlgorithm();
    Signature signature =
        Signature.getInstance(
            switch (algorithm) {
              case "EC" -> "SHA256withECDSA";
              case "EdDSA" -> algorithm;
              default -> "SHA256with" + algorithm;
            });
    try {
      PrivateKey key =
          KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
      signature.initSign(key);
      signature.update(certificate.getEncoded());
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      signature.update(certificate.getEncoded());
      return signature.verify(signed) ? key : null;
    } catch (InvalidKeySpecException | InvalidKeyException | SignatureException _) {
      return null;
    }
  }

  private static List<X509Certificate> buildChain(
      X509Certificate leaf, List<X509Certificate> certificates) {
    List<X509Certificate> chain = new ArrayList<>(List.of(leaf));
    for (int index = 0; index < chain.size(); index++) {
      var issuer = chain.get(index).getIssuerX500Principal();
      certificates.stream()
          .filter(next -> next.getSubjectX500Principal().equals(issuer) && !chain.contains(next))
          .findFirst()
          .ifPresent(chain::add);
    }
    return chain;
  }
}
