package dev.penstock.cli.setup;

import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.runtime.tls.Pem;
import dev.penstock.runtime.tls.TlsIdentity;
import dev.penstock.server.config.Credentials;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The directory that describes a cluster: {@code cluster.json}, the authority's key, and one
 * directory per server with its configuration and credentials.
 */
public record ClusterSetup(Path directory) {
  /** The default {@code secretsDirectory}, which is relative to a server's configuration. */
  static final String SECRETS_DIRECTORY = "secrets";

  private static final int TOKEN_BYTES = 24;

  public ClusterSetup {
    directory = directory.toAbsolutePath().normalize();
  }

  public boolean exists() {
    return Files.exists(getClusterFilePath());
  }

  public Path getClusterFilePath() {
    return directory.resolve(ClusterFile.FILE_NAME);
  }

  public Path getConfigFile(String server) {
    return directory.resolve("servers").resolve(server).resolve("server.yaml");
  }

  /** Creates the authority, the token and the files of {@code servers}. */
  public void createCluster(List<ServerConfig> servers) throws IOException {
    if (exists()) {
      throw new IOException("A cluster already exists in " + directory);
    }
    Files.createDirectories(directory);
    CertificateAuthority authority = CertificateAuthority.create();
    String certificate = Pem.formatCertificate(authority.certificate());
    Credentials.writeSecret(getAuthorityKeyFile(), Pem.formatKey(authority.key()));
    Files.writeString(getAuthorityCertificateFile(), certificate);
    String trusted = servers.getFirst().usesClientTls() ? certificate : null;
    writeServers(new ClusterFile(generateSecret(), trusted, List.of()), servers);
  }

  /** Writes the files of new servers, or new files for existing ones. */
  public void putServers(List<ServerConfig> servers) throws IOException {
    writeServers(ClusterFile.read(getClusterFilePath()), servers);
  }

  /** Returns the configuration of each server in {@code cluster.json}. */
  public List<ServerConfig> readConfigs() throws IOException {
    List<ServerConfig> configs = new ArrayList<>();
    for (ClusterFile.Server server : ClusterFile.read(getClusterFilePath()).servers()) {
      configs.add(ServerConfig.read(getConfigFile(server.name())));
    }
    return configs;
  }

  private void writeServers(ClusterFile base, List<ServerConfig> servers) throws IOException {
    ClusterFile cluster = base;
    for (ServerConfig config : servers) {
      Path configFile = getConfigFile(config.name());
      Path serverDirectory = Files.createDirectories(getServerDirectory(config.name()));
      issueCredentials(config, base.token());
      config.write(configFile);
      if (SECRETS_DIRECTORY.equals(config.secretsDirectory())) {
        Files.createDirectories(
            serverDirectory.resolve(SECRETS_DIRECTORY),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      }
      cluster =
          cluster.withServer(
              new ClusterFile.Server(
                  config.name(),
                  config.roles(),
                  null,
                  config.toUrl(),
                  config.toNativeAddress().toString(),
                  config.dataDirectory(),
                  config.zone()));
    }
    cluster.write(getClusterFilePath());
  }

  static String generateSecret() {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** Returns the authority that issues certificates, which is the one whose key is here. */
  CertificateAuthority readAuthority() throws IOException {
    PrivateKey key = Pem.readKey(getAuthorityKeyFile());
    for (X509Certificate certificate : Pem.readCertificates(getAuthorityCertificateFile())) {
      if (TlsIdentity.isKeyOf(key, certificate)) {
        return new CertificateAuthority(key, certificate);
      }
    }
    throw new IOException(
        getAuthorityKeyFile() + " belongs to no certificate in " + getAuthorityCertificateFile());
  }

  /** Gives a server a new key and certificate, and retires those that it had. */
  void issueCredentials(ServerConfig config, String token) throws IOException {
    Path serverDirectory = getServerDirectory(config.name());
    if (Files.exists(getConfigFile(config.name()))) {
      retireCertificate(readCertificate(config.name()), config.name());
    }
    TlsIdentity identity =
        readAuthority()
            .issueIdentity(config.name(), config.host())
            .withTrust(Pem.readCertificates(getAuthorityCertificateFile()), List.of());
    new Credentials(identity, token).write(serverDirectory);
    copyReplacedTokens(config.name());
  }

  /** Gives a server the hashes by which a cold restore recognizes a replaced token. */
  void copyReplacedTokens(String server) throws IOException {
    Path file = directory.resolve(Credentials.REPLACED_TOKENS_FILE);
    if (Files.exists(file)) {
      Credentials.writeSecret(
          getServerDirectory(server).resolve(Credentials.REPLACED_TOKENS_FILE),
          Files.readString(file));
    }
  }

  X509Certificate readCertificate(String server) throws IOException {
    return Pem.readCertificate(getServerDirectory(server).resolve(Credentials.CERTIFICATE_FILE));
  }

  /**
   * Notes a certificate for the end of the rotation, which revokes it.
   *
   * @param server its subject, or empty for an authority
   */
  void retireCertificate(X509Certificate certificate, String server) throws IOException {
    Files.writeString(
        getRetiredFile(),
        TlsIdentity.computeFingerprint(certificate) + " " + server + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /**
   * Returns the fingerprints that {@link #retireCertificate} has noted for the selected servers.
   */
  List<String> listRetiredFingerprints(Predicate<String> selectsServer) throws IOException {
    return Files.readAllLines(getRetiredFile()).stream()
        .map(line -> line.split(" ", 2))
        .filter(columns -> columns.length == 2 && selectsServer.test(columns[1]))
        .map(columns -> columns[0])
        .distinct()
        .toList();
  }

  Path getRetiredFile() {
    return directory.resolve("retired-certificates");
  }

  Path getServerDirectory(String server) {
    return Objects.requireNonNull(getConfigFile(server).getParent());
  }

  Path getAuthorityKeyFile() {
    return directory.resolve("authority.key");
  }

  Path getAuthorityCertificateFile() {
    return directory.resolve("authority.crt");
  }
}
