package dev.penstock.server.config;

import dev.penstock.control.protocol.Hashes;
import dev.penstock.runtime.tls.Pem;
import dev.penstock.runtime.tls.TlsIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The certificates, key and administrator token in the directory of a server's configuration. */
public record Credentials(TlsIdentity identity, String token) {
  private static final String KEY_FILE = "server.key";
  public static final String CERTIFICATE_FILE = "server.crt";
  public static final String AUTHORITY_FILE = "authority.crt";
  public static final String TOKEN_FILE = "admin.token";

  /** The SHA-256 hashes of the secrets that preceded that of {@link #TOKEN_FILE}, one a line. */
  public static final String REPLACED_TOKENS_FILE = "replaced-tokens";

  /** The shortest secret of the administrator token. */
  public static final int MIN_TOKEN_LENGTH = 16;

  public static Credentials read(Path directory) throws IOException {
    String token = Files.readString(directory.resolve(TOKEN_FILE)).strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new IOException(TOKEN_FILE + " must hold at least " + MIN_TOKEN_LENGTH + " characters");
    }
    return new Credentials(
        new TlsIdentity(
            Pem.readKey(directory.resolve(KEY_FILE)),
            Pem.readCertificate(directory.resolve(CERTIFICATE_FILE)),
            Pem.readCertificates(directory.resolve(AUTHORITY_FILE))),
        token);
  }

  /** Returns the lines of {@link #REPLACED_TOKENS_FILE}, which the first rotation creates. */
  public static List<String> readReplacedTokenHashes(Path directory) throws IOException {
    Path file = directory.resolve(REPLACED_TOKENS_FILE);
    List<String> hashes = Files.exists(file) ? Files.readAllLines(file) : List.of();
    if (!hashes.stream().allMatch(hash -> hash.matches("[0-9a-f]{64}"))) {
      throw new IOException("Expected one SHA-256 hash on each line of " + file);
    }
    return hashes;
  }

  /** Adds {@code secret} to {@link #REPLACED_TOKENS_FILE}. */
  public static void addReplacedToken(Path directory, String secret) throws IOException {
    writeSecret(
        directory.resolve(REPLACED_TOKENS_FILE),
        Stream.concat(
                readReplacedTokenHashes(directory).stream(),
                Stream.of(Hashes.computeSha256(secret)))
            .collect(Collectors.joining("\n", "", "\n")));
  }

  public void write(Path directory) throws IOException {
    writeSecret(directory.resolve(KEY_FILE), Pem.formatKey(identity.getKey()));
    writeSecret(directory.resolve(TOKEN_FILE), token + "\n");
    Files.writeString(
        directory.resolve(CERTIFICATE_FILE), Pem.formatCertificate(identity.getCertificate()));
    Files.writeString(
        directory.resolve(AUTHORITY_FILE), Pem.formatCertificates(identity.getAuthorities()));
  }

  /** Returns the files that hold the {@link TlsIdentity}. */
  public static List<Path> listIdentityFiles(Path directory) {
    return Stream.of(KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE).map(directory::resolve).toList();
  }

  /** Writes a file that only its owner can read. */
  public static void writeSecret(Path file, String content) throws IOException {
    Path temporary = Files.createTempFile(file.toAbsolutePath().getParent(), ".secret", ".tmp");
    Files.writeString(temporary, content);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public String toString() {
    return "Credentials[name=" + identity.getName() + "]";
  }
}
