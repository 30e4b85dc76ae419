package dev.penstock.cli.setup;

import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.runtime.tls.Pem;
import dev.penstock.server.config.Credentials;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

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
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    String trusted = servers.getFirst().usesClientTls() ? certificate : null;
    writeServers(new ClusterFile(HexFormat.of().formatHex(secret), trusted, List.of()), servers);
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
    CertificateAuthority authority =
        new CertificateAuthority(
            Pem.readKey(getAuthorityKeyFile()), Pem.readCertificate(getAuthorityCertificateFile()));
    ClusterFile cluster = base;
    for (ServerConfig config : servers) {
      Path configFile = getConfigFile(config.name());
      Path serverDirectory =
          Files.createDirectories(Objects.requireNonNull(configFile.getParent()));
      new Credentials(authority.issueIdentity(config.name(), config.host()), base.token())
          .write(serverDirectory);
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

  private Path getAuthorityKeyFile() {
    return directory.resolve("authority.key");
  }

  private Path getAuthorityCertificateFile() {
    return directory.resolve("authority.crt");
  }
}
