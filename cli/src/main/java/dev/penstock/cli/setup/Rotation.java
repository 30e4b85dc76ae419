package dev.penstock.cli.setup;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.terminal.Terminal;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.graph.GraphJson;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.runtime.tls.Pem;
import dev.penstock.runtime.tls.TlsIdentity;
import dev.penstock.server.config.Credentials;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Replaces the credentials of a running cluster in two steps: the new ones become valid beside the
 * old, and {@link #finishRotation} revokes the old. Each step can be repeated after a failure.
 */
final class Rotation {
  private static final String CERTIFICATES_PATH = "/v1/certificates";
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterSetup setup;
  private final Terminal terminal;
  private final boolean isForced;

  /** With {@code isForced}, a server that does not confirm a step is reported and skipped. */
  Rotation(ClusterSetup setup, Terminal terminal, boolean isForced) {
    this.setup = setup;
    this.terminal = terminal;
    this.isForced = isForced;
  }

  void rotateToken() throws IOException {
    ClusterFile cluster = readCluster();
    if (Files.exists(getTokenMarker())) {
      throw new IOException(
          "The previous token is still valid; run 'cluster finish-rotation' first");
    }
    String secret = ClusterSetup.generateSecret();
    List<ClusterFile.Server> members = selectMembers(cluster).servers();
    putSecrets(cluster, List.of(cluster.token(), secret));
    ClusterFile rotated = new ClusterFile(secret, cluster.caCertificate(), cluster.servers());
    waitForServers(new ClusterFile(secret, cluster.caCertificate(), members), (_, _) -> null);
    Files.writeString(getTokenMarker(), "");
    rotated.write(setup.getClusterFilePath());
    writeToServers(Credentials.TOKEN_FILE, secret + "\n");
    // This comes last, so no directory lists a secret that is newer than its token file's.
    Credentials.addReplacedToken(setup.directory(), cluster.token());
    for (ClusterFile.Server server : cluster.servers()) {
      setup.copyReplacedTokens(server.name());
    }
  }

  void rotateCertificates(List<String> names) throws IOException {
    ClusterFile cluster = readCluster();
    names.forEach(cluster::getServer);
    for (ServerConfig config : setup.readConfigs()) {
      if (names.isEmpty() || names.contains(config.name())) {
        setup.issueCredentials(config, cluster.token());
      }
    }
  }

  /** No server gets a certificate of the new authority before all of them trust it. */
  void rotateAuthority() throws IOException {
    ClusterFile cluster = readCluster();
    CertificateAuthority previous = setup.readAuthority();
    CertificateAuthority next = previous.createSuccessor();
    String certificate = Pem.formatCertificate(next.certificate());
    postCertificates(cluster, "authorities", List.of(certificate));
    String fingerprint = TlsIdentity.computeFingerprint(next.certificate());
    waitForServers(
        selectMembers(cluster),
        (_, status) ->
            containsAll(status.path("authorities"), List.of(fingerprint))
                ? null
                : "it does not trust the new authority yet");
    // The key comes last, so an interruption leaves the previous authority as the issuer.
    writeAuthorities(certificate + Files.readString(setup.getAuthorityCertificateFile()));
    setup.retireCertificate(previous.certificate(), "");
    Credentials.writeSecret(setup.getAuthorityKeyFile(), Pem.formatKey(next.key()));
    rotateCertificates(List.of());
  }

  /** Revokes every certificate of a server at once. It sends that server no request. */
  void revokeServer(String name) throws IOException {
    ClusterFile cluster = readCluster();
    ClusterFile.Server revoked = cluster.getServer(name);
    List<ClusterFile.Server> others =
        cluster.servers().stream().filter(server -> !server.name().equals(name)).toList();
    Set<String> controlServers =
        ServerConfig.read(setup.getConfigFile(name)).controlServers().keySet();
    long remainingCount =
        others.stream().filter(server -> controlServers.contains(server.name())).count();
    if (2 * remainingCount <= controlServers.size()) {
      throw new IOException(
          "Without %s, no majority of the control servers %s would remain; use 'cluster rotate-certificate'"
              .formatted(name, controlServers));
    }
    setup.retireCertificate(setup.readCertificate(name), name);
    ClusterFile remaining = new ClusterFile(cluster.token(), cluster.caCertificate(), others);
    commitRevocation(selectMembers(remaining), setup.listRetiredFingerprints(name::equals));
    remaining.write(setup.getClusterFilePath());
    if (revoked.pid() != null) {
      terminal.printError(
          "'local stop' no longer knows %s; if it still runs, stop pid=%d"
              .formatted(name, revoked.pid()));
    }
  }

  /** Returns a description of what it has revoked. */
  List<String> finishRotation() throws IOException {
    List<String> revoked = new ArrayList<>();
    if (Files.exists(getTokenMarker())) {
      ClusterFile cluster = readCluster();
      putSecrets(cluster, List.of(cluster.token()));
      Files.delete(getTokenMarker());
      revoked.add("the previous administrator token");
    }
    if (Files.exists(setup.getRetiredFile())) {
      revoked.add(revokeCertificates() + " certificate(s)");
    }
    int restoredCount = repeatRevocations();
    if (restoredCount > 0) {
      revoked.add(restoredCount + " certificate(s) that a restore had made valid again");
    }
    return revoked;
  }

  /** Returns the number of earlier revocations that the cluster had lost. */
  private int repeatRevocations() throws IOException {
    if (!Files.exists(getRevokedFile())) {
      return 0;
    }
    ClusterFile cluster = readCluster();
    List<String> missing = new ArrayList<>(Files.readAllLines(getRevokedFile()));
    try (ApiClient api = new ApiClient(cluster)) {
      missing.removeAll(
          api.get(CERTIFICATES_PATH)
              .path("revoked")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.toSet()));
    }
    if (!missing.isEmpty()) {
      List<ClusterFile.Server> ready = waitForCertificates(cluster);
      commitRevocation(new ClusterFile(cluster.token(), cluster.caCertificate(), ready), missing);
    }
    return missing.size();
  }

  private void saveRevocations(List<String> fingerprints) throws IOException {
    Set<String> all = new TreeSet<>(fingerprints);
    if (Files.exists(getRevokedFile())) {
      all.addAll(Files.readAllLines(getRevokedFile()));
    }
    Credentials.writeSecret(
        getRevokedFile(),
        all.stream().map(fingerprint -> fingerprint + "\n").collect(Collectors.joining()));
  }

  private int revokeCertificates() throws IOException {
    ClusterFile cluster = readCluster();
    List<String> retired = setup.listRetiredFingerprints(_ -> true);
    X509Certificate authority = setup.readAuthority().certificate();
    if (retired.contains(TlsIdentity.computeFingerprint(authority))) {
      throw new IOException("A rotation was interrupted; run 'cluster rotate-authority'");
    }
    for (ClusterFile.Server server : cluster.servers()) {
      X509Certificate certificate = setup.readCertificate(server.name());
      if (retired.contains(TlsIdentity.computeFingerprint(certificate))
          || !TlsIdentity.isIssuedBy(certificate, authority)) {
        throw new IOException(
            "A rotation was interrupted; run 'cluster rotate-certificate " + server.name() + "'");
      }
    }
    List<ClusterFile.Server> ready = waitForCertificates(cluster);
    commitRevocation(new ClusterFile(cluster.token(), cluster.caCertificate(), ready), retired);
    String certificate = Pem.formatCertificate(authority);
    writeAuthorities(certificate);
    writeToServers(Credentials.AUTHORITY_FILE, certificate);
    Files.delete(setup.getRetiredFile());
    return retired.size();
  }

  /** Returns the servers that present the certificate of their directory. */
  private List<ClusterFile.Server> waitForCertificates(ClusterFile cluster) throws IOException {
    Map<String, String> fingerprints = new HashMap<>();
    for (ClusterFile.Server server : cluster.servers()) {
      fingerprints.put(
          server.name(), TlsIdentity.computeFingerprint(setup.readCertificate(server.name())));
    }
    return waitForServers(
        selectMembers(cluster),
        (name, status) ->
            status.path("fingerprint").asString().equals(fingerprints.get(name))
                ? null
                : status
                    .path("error")
                    .asString(
                        "it has its old certificate; copy "
                            + setup.getServerDirectory(name)
                            + " to its host"));
  }

  private void commitRevocation(ClusterFile cluster, List<String> fingerprints) throws IOException {
    postCertificates(cluster, "revoke", fingerprints);
    saveRevocations(fingerprints);
    waitForServers(
        cluster,
        (_, status) ->
            containsAll(status.path("revoked"), fingerprints)
                ? null
                : "it has not received the revocation yet");
  }

  /**
   * Omits the data servers that are decommissioned or have never started, which only {@code
   * cluster.json} lists. Their directories still get the new files.
   */
  private static ClusterFile selectMembers(ClusterFile cluster) throws IOException {
    try (ApiClient api = new ApiClient(cluster)) {
      Set<String> names =
          api.get("/v1/cluster")
              .path("servers")
              .valueStream()
              .map(server -> server.path("name").asString())
              .collect(Collectors.toSet());
      return new ClusterFile(
          cluster.token(),
          cluster.caCertificate(),
          cluster.servers().stream()
              .filter(server ->
                  names.contains(server.name()) || server.hasRole(ServerConfig.CONTROL_ROLE))
              .toList());
    }
  }

  /**
   * Waits until {@code findProblem} returns null for each server's name and certificate status.
   * Returns the servers for which it did.
   */
  private List<ClusterFile.Server> waitForServers(
      ClusterFile cluster, BiFunction<String, JsonNode, @Nullable String> findProblem)
      throws IOException {
    Map<String, String> problems = new TreeMap<>();
    List<ClusterFile.Server> waiting = cluster.servers();
    long startNanos = System.nanoTime();
    try (ApiClient api = new ApiClient(cluster)) {
      while (!waiting.isEmpty() && System.nanoTime() - startNanos < SERVER_TIMEOUT.toNanos()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        for (ClusterFile.Server server : waiting) {
          problems.compute(server.name(), (_, _) -> checkServer(api, server, findProblem));
        }
        waiting = waiting.stream().filter(server -> problems.containsKey(server.name())).toList();
      }
    }
    String report =
        problems.entrySet().stream()
            .map(problem -> "Server " + problem.getKey() + " is not ready: " + problem.getValue())
            .collect(Collectors.joining("\n"));
    if (!problems.isEmpty() && (!isForced || problems.size() == cluster.servers().size())) {
      throw new IOException(
          report + "\nRepeat the command, or pass --force to continue without these servers");
    }
    report.lines().forEach(terminal::printError);
    return cluster.servers().stream()
        .filter(server -> !problems.containsKey(server.name()))
        .toList();
  }

  private static @Nullable String checkServer(
      ApiClient api,
      ClusterFile.Server server,
      BiFunction<String, JsonNode, @Nullable String> findProblem) {
    try {
      return findProblem.apply(
          server.name(), GraphJson.MAPPER.readTree(api.getText(server, CERTIFICATES_PATH)));
    } catch (IOException e) {
      return Objects.requireNonNullElse(e.getMessage(), "it does not answer");
    }
  }

  private static boolean containsAll(JsonNode list, List<String> values) {
    return list.valueStream()
        .map(JsonNode::asString)
        .collect(Collectors.toSet())
        .containsAll(values);
  }

  private static void putSecrets(ClusterFile cluster, List<String> secrets) throws IOException {
    sendList(cluster, "PUT", "/v1/admin-secrets", "secrets", secrets);
  }

  private static void postCertificates(ClusterFile cluster, String name, List<String> values)
      throws IOException {
    sendList(cluster, "POST", CERTIFICATES_PATH, name, values);
  }

  private static void sendList(
      ClusterFile cluster, String method, String path, String name, List<String> values)
      throws IOException {
    try (ApiClient api = new ApiClient(cluster)) {
      api.send(
          method,
          path,
          Map.of("Content-Type", "application/json"),
          GraphJson.MAPPER.writeValueAsBytes(Map.of(name, values)));
    }
  }

  private void writeAuthorities(String certificates) throws IOException {
    Credentials.writeSecret(setup.getAuthorityCertificateFile(), certificates);
    ClusterFile cluster = readCluster();
    if (cluster.caCertificate() != null) {
      new ClusterFile(cluster.token(), certificates, cluster.servers())
          .write(setup.getClusterFilePath());
    }
  }

  private void writeToServers(String fileName, String content) throws IOException {
    for (ClusterFile.Server server : readCluster().servers()) {
      Credentials.writeSecret(setup.getServerDirectory(server.name()).resolve(fileName), content);
    }
  }

  private ClusterFile readCluster() throws IOException {
    return ClusterFile.read(setup.getClusterFilePath());
  }

  /** Lists the fingerprints of all revoked certificates, which outlive a cold restore here. */
  private Path getRevokedFile() {
    return setup.directory().resolve("revoked-certificates");
  }

  /** Exists while the previous token is valid. */
  private Path getTokenMarker() {
    return setup.directory().resolve("token-rotation-pending");
  }
}
