package dev.penstock.testing.process;

import static dev.penstock.testing.process.TestCluster.runPenstock;
import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.Producer;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.engine.protocol.InspectionMessage;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.runtime.mesh.MeshNetwork;
import dev.penstock.runtime.mesh.Plane;
import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.runtime.tls.Pem;
import dev.penstock.runtime.tls.TlsIdentity;
import dev.penstock.server.config.Credentials;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Rotates every credential of a cluster with TLS on all ports, while a producer sends and servers
 * are killed.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RotationTest {
  private static final String HOST = "127.0.0.1";
  private static final String INGESTOR = "p.in";
  private static final List<String> SERVERS = List.of("s1", "s2", "s3");

  private final AtomicLong sentCount = new AtomicLong();
  private ClusterSetup setup;
  private RecordingSink sink;
  private String producerSecret;

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    setup = new ClusterSetup(directory);
    setup.createCluster(CombinedServers.createConfigs(directory, SERVERS));
    Files.writeString(directory.resolve("bootstrap-pending"), "");
    LocalCluster.start(directory, 0, 0);
    sink = new RecordingSink();
    Path graph =
        Files.writeString(
            directory.resolve("graph.yaml"),
            """
            pipelines:
              p:
                nodes:
                  in: {kind: ingestor, key: key, partitions: 3, schema: {key: string}}
                  idle: {kind: ingestor, key: key, schema: {key: string}}
                  count:
                    kind: junction
                    inputs: [in]
                    steps: [{state: {count: {initial: 0, update: state.count + 1}}}, {set: {count: state.count}}]
                  out: {kind: emitter, inputs: [count], sink: {type: http, url: "%s"}}
            """
                .formatted(sink.getUrl("out")));
    runPenstock("apply", "-f", graph.toString(), "--yes", "--cluster", directory.toString());
    try (ApiClient api = new ApiClient(readCluster())) {
      producerSecret =
          api.post(
                  "/v1/tokens",
                  JsonMapper.shared()
                      .createObjectNode()
                      .put("name", "source")
                      .put("role", "producer"))
              .path("secret")
              .asString();
    }
  }

  @AfterAll
  void stopCluster() throws IOException {
    try (var _ = sink) {
      LocalCluster.stop(setup.directory());
    }
  }

  @Test
  void aRotatedOutTokenGetsInOnNoPort() throws Exception {
    ClusterFile old = readCluster();
    String tokenFile = Files.readString(getServerDirectory("s3").resolve("admin.token"));
    try (PenstockClient client = new PenstockClient(ClientOptions.of(old))) {
      Producer producer = client.openProducer(INGESTOR, ProducerOptions.DEFAULT).join();
      Producer idleProducer = client.openProducer("p.idle", ProducerOptions.DEFAULT).join();
      runUnderLoad(() -> {
        runStep("rotate-token");
        sendRecord(producer);
        killServer("s3");
        runStep("finish-rotation");
      });
      // Another ingestor receives these records, since their number is unknown.
      waitUntil(
          "the open connection is refused",
          () ->
              idleProducer
                  .send(Map.of("key", "k0"))
                  .handle((_, failure) -> failure != null)
                  .join());
      assertThatThrownBy(() -> idleProducer.send(Map.of("key", "k0")).join())
          .hasMessageContaining("token");
    }
    // A server that was down, and whose file still has the old token, never accepts it.
    Files.writeString(getServerDirectory("s3").resolve("admin.token"), tokenFile);
    LocalCluster.restartServer(setup.directory(), "s3");
    try (ApiClient api = new ApiClient(old)) {
      waitUntil(
          "s3 gives a final answer",
          () ->
              catchThrowable(() -> api.getText(old.getServer("s3"), "/v1/identity"))
                      instanceof IOException e
                  ? String.valueOf(e.getMessage()).contains("status=401")
                  : fail("s3 accepted the old token"));
    }
    startServers();
    for (ClusterFile.Server server : old.servers()) {
      ClusterFile single =
          new ClusterFile(old.token(), readCluster().caCertificate(), List.of(server));
      try (ApiClient api = new ApiClient(single);
          PenstockClient client = new PenstockClient(ClientOptions.of(single))) {
        assertThatThrownBy(() -> api.get("/v1/graph")).hasMessageContaining("revoked");
        assertThatThrownBy(() -> client.openProducer(INGESTOR, ProducerOptions.DEFAULT).join())
            .hasMessageContaining("token");
      }
    }
  }

  @Test
  void aRotatedOutCertificateGetsInOnNoPort() throws Exception {
    TlsIdentity oldIdentity = Credentials.read(getServerDirectory("s1")).identity();
    TlsIdentity spare = readAuthority().issueIdentity("spare", HOST);
    try (Socket http = openHttpConnection(readCluster(), "s1");
        Socket nativeConnection = openTls(readCluster(), readConfig("s1").ports().ingest());
        MeshPeer peer = new MeshPeer(spare)) {
      peer.assertAdmitted();
      runUnderLoad(() -> {
        runStep("rotate-certificate", "s1");
        restartServer("s2");
        runStep("finish-rotation");
      });
      assertClosed(http);
      assertClosed(nativeConnection);
      peer.assertAdmitted();

      revokeCertificate(spare.getCertificate());
      peer.assertRefused(SERVERS);
    }
    try (MeshPeer peer = new MeshPeer(oldIdentity)) {
      peer.assertRefused(List.of("s2", "s3"));
    }
    X509Certificate authority = readAuthority().certificate();
    assertThatThrownBy(() -> revokeCertificate(authority)).hasMessageContaining("rotate it first");
  }

  @Test
  void aRotatedOutAuthorityGetsInOnNoPort() throws Exception {
    ClusterFile old = readCluster();
    CertificateAuthority oldAuthority = readAuthority();
    try (MeshPeer peer = new MeshPeer(oldAuthority.issueIdentity("earlier", HOST))) {
      runStep("rotate-authority");
      peer.trustAuthority(readAuthority().certificate());
      runUnderLoad(() -> {
        restartServer("s1");
        peer.assertAdmitted();
        runStep("finish-rotation");
      });
      peer.assertRefused(SERVERS);

      // The revocation outlasts a restart, also with a file that still lists the old authority.
      Files.writeString(
          getServerDirectory("s2").resolve("authority.crt"),
          old.caCertificate(),
          StandardOpenOption.APPEND);
      restartServer("s2");
      peer.assertRefused(List.of("s2"));
    }
    try (MeshPeer peer = new MeshPeer(readAuthority().issueIdentity("later", HOST))) {
      peer.assertAdmitted();
    }
    for (String server : SERVERS) {
      ServerConfig.Ports ports = readConfig(server).ports();
      for (int port : List.of(ports.http(), ports.ingest())) {
        assertThatThrownBy(() -> openTls(old, port).close()).isInstanceOf(SSLException.class);
      }
    }
  }

  @Test
  void aRevokedServerIsExcludedUntilItHasANewCertificate() throws Exception {
    String revoked = getClusterStatus().path("leader").asString();
    List<String> others = SERVERS.stream().filter(name -> !name.equals(revoked)).toList();
    ClusterFile.Server entry = readCluster().getServer(revoked);
    ProcessHandle process = LocalCluster.findProcess(setup.directory(), entry).orElseThrow();
    TlsIdentity earlier = Credentials.read(getServerDirectory(revoked)).identity();
    try {
      runStep("rotate-certificate", revoked);
      runUnderLoad(() -> {
        restartServer(others.getFirst());
        runStep("revoke-server", revoked);
        waitUntil(
            revoked + " is down",
            () ->
                getClusterStatus()
                    .path("servers")
                    .valueStream()
                    .anyMatch(server ->
                        server.path("name").asString().equals(revoked)
                            && server.path("state").asString().equals("down")));
        assertThat(process.isAlive()).isTrue();
      });
      assertThat(readCluster().servers())
          .extracting(ClusterFile.Server::name)
          .containsExactlyInAnyOrderElementsOf(others);
      for (TlsIdentity identity :
          List.of(earlier, Credentials.read(getServerDirectory(revoked)).identity())) {
        try (MeshPeer peer = new MeshPeer(identity)) {
          peer.assertRefused(others);
        }
      }
      assertThatThrownBy(() -> runStep("revoke-server", others.getFirst()))
          .hasMessageContaining("no majority");
    } finally {
      process.destroyForcibly();
      process.onExit().join();
      setup.putServers(List.of(readConfig(revoked)));
      startServers();
    }
    runUnderLoad(() -> runStep("finish-rotation"));
  }

  /** A cold restore leaves a cluster that lacks some revocations of its directory. */
  @Test
  void repeatsTheRevocationsThatTheClusterHasLost() throws Exception {
    Path revokedFile = setup.directory().resolve("revoked-certificates");
    X509Certificate old = Credentials.read(getServerDirectory("s1")).identity().getCertificate();
    runStep("rotate-certificate", "s1");
    runStep("finish-rotation");
    assertThat(revokedFile).hasContent(TlsIdentity.computeFingerprint(old));
    TlsIdentity spare = readAuthority().issueIdentity("spare", HOST);
    Files.writeString(revokedFile, TlsIdentity.computeFingerprint(spare.getCertificate()));

    try (MeshPeer peer = new MeshPeer(spare)) {
      peer.assertAdmitted();
      runStep("finish-rotation");
      peer.assertRefused(SERVERS);
    }
  }

  /** The server keeps its certificate, because the new one does not match its key. */
  @Test
  void repeatsNoRevocationWhileAServerPresentsItsFormerCertificate() throws Exception {
    Path revokedFile = setup.directory().resolve("revoked-certificates");
    Path certificateFile = getServerDirectory("s3").resolve("server.crt");
    String formerText = Files.readString(certificateFile);
    X509Certificate former = Credentials.read(getServerDirectory("s3")).identity().getCertificate();
    Files.writeString(revokedFile, TlsIdentity.computeFingerprint(former));
    Files.writeString(
        certificateFile,
        Pem.formatCertificate(readAuthority().issueIdentity("s3", HOST).getCertificate()));

    try {
      assertThatThrownBy(() -> runStep("finish-rotation"))
          .hasMessageContaining("Server s3 is not ready");
    } finally {
      Files.writeString(certificateFile, formerText);
      Files.delete(revokedFile);
    }
  }

  private JsonNode getClusterStatus() throws IOException {
    try (ApiClient api = new ApiClient(readCluster(), Waits.TIMEOUT)) {
      return api.get("/v1/cluster");
    }
  }

  private interface Action {
    void run() throws Exception;
  }

  /** Runs {@code action} while records are sent, and checks that each was counted exactly once. */
  private void runUnderLoad(Action action) throws Exception {
    AtomicBoolean isStopping = new AtomicBoolean();
    ClusterFile cluster = readCluster();
    try (PenstockClient client =
            new PenstockClient(
                ClientOptions.of(
                    new ClusterFile(producerSecret, cluster.caCertificate(), cluster.servers())));
        ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
      Producer producer = client.openProducer(INGESTOR, ProducerOptions.DEFAULT).join();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                while (!isStopping.get()) {
                  sendRecord(producer);
                }
                sendRecord(producer);
              },
              thread);
      try {
        action.run();
      } finally {
        isStopping.set(true);
      }
      load.join();
    }
    waitUntil("all records are delivered", () -> sink.countDistinctIds("out") >= sentCount.get());
    assertThat(sink.countDistinctIds("out")).isEqualTo(sentCount.get());
    assertThat(
            sink.getRows("out").stream()
                .map(row -> row.fields().get("key") + "/" + row.fields().get("count"))
                .distinct())
        .hasSize((int) sentCount.get());
  }

  private void sendRecord(Producer producer) {
    producer
        .send(Map.of("key", "k" + sentCount.incrementAndGet() % 8))
        .orTimeout(Waits.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  private void runStep(String... words) {
    runPenstock(
        Stream.of(
                Stream.of("cluster"),
                Stream.of(words),
                Stream.of("--dir", setup.directory().toString()))
            .flatMap(stream -> stream)
            .toArray(String[]::new));
  }

  private void revokeCertificate(X509Certificate certificate) throws IOException {
    try (ApiClient api = new ApiClient(readCluster())) {
      api.post(
          "/v1/certificates",
          JsonMapper.shared()
              .valueToTree(Map.of("revoke", List.of(TlsIdentity.computeFingerprint(certificate)))));
    }
  }

  private void killServer(String name) throws IOException {
    ClusterFile.Server server = readCluster().getServer(name);
    LocalCluster.findProcess(setup.directory(), server).ifPresent(ProcessHandle::destroyForcibly);
    waitUntil(
        name + " has exited", () -> LocalCluster.findProcess(setup.directory(), server).isEmpty());
  }

  private void restartServer(String name) throws IOException {
    killServer(name);
    startServers();
  }

  private void startServers() throws IOException {
    LocalCluster.start(setup.directory(), 0, 0);
  }

  /** Opens a connection, and completes one authorized request on it. */
  private Socket openHttpConnection(ClusterFile cluster, String server) throws Exception {
    Socket socket = openTls(cluster, readConfig(server).ports().http());
    String request =
        "GET /v1/identity HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(HOST, cluster.token());
    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
    assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    return socket;
  }

  private static Socket openTls(ClusterFile cluster, int port) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            ApiClient.createSslContext(cluster.caCertificate())
                .getSocketFactory()
                .createSocket(HOST, port);
    socket.startHandshake();
    return socket;
  }

  /** The timeout is below the servers' own idle timeout for HTTP connections. */
  private static void assertClosed(Socket socket) throws IOException {
    socket.setSoTimeout(60_000);
    try {
      socket.getInputStream().readAllBytes();
    } catch (IOException e) {
      assertThat(e).isNotInstanceOf(SocketTimeoutException.class);
    }
  }

  private ClusterFile readCluster() throws IOException {
    return ClusterFile.read(setup.directory());
  }

  private ServerConfig readConfig(String server) throws IOException {
    return ServerConfig.read(setup.getConfigFile(server));
  }

  private CertificateAuthority readAuthority() throws IOException {
    return new CertificateAuthority(
        Pem.readKey(setup.directory().resolve("authority.key")),
        Pem.readCertificate(setup.directory().resolve("authority.crt")));
  }

  private Path getServerDirectory(String server) {
    return setup.getConfigFile(server).getParent();
  }

  /** A further server on both meshes. Consensus runs on that of the control plane. */
  private final class MeshPeer implements AutoCloseable {
    private final NettyEventLoop loop = new NettyEventLoop("peer", Throwable::printStackTrace);
    private final TlsIdentity identity;
    private final List<MeshNetwork> meshes = new ArrayList<>();
    private final Set<String> answers = ConcurrentHashMap.newKeySet();
    private final Set<String> resets = ConcurrentHashMap.newKeySet();
    private final Network.Endpoint<AgentMessage> control;
    private final Network.Endpoint<InspectionMessage> data;

    MeshPeer(TlsIdentity identity) throws IOException {
      this.identity = identity;
      control = openEndpoint(Plane.CONTROL, AgentMessage.class);
      data = openEndpoint(Plane.DATA, InspectionMessage.class);
    }

    void trustAuthority(X509Certificate authority) throws IOException {
      for (MeshNetwork mesh : meshes) {
        mesh.setIdentity(identity.withTrust(List.of(authority), List.of()));
      }
    }

    void assertAdmitted() {
      answers.clear();
      waitUntil(
          "every mesh answers",
          () -> {
            sendRequests(SERVERS);
            return answers.size() == 2 * SERVERS.size();
          });
    }

    /**
     * An open session would go on answering, so this also shows that the servers have closed it.
     */
    void assertRefused(List<String> servers) {
      AtomicInteger refusedRoundCount = new AtomicInteger();
      waitUntil(
          "three consecutive attempts have failed",
          () -> {
            answers.clear();
            resets.clear();
            sendRequests(servers);
            waitUntil(
                "an answer, or only resets",
                () -> !answers.isEmpty() || resets.size() == 2 * servers.size());
            return refusedRoundCount.updateAndGet(count -> answers.isEmpty() ? count + 1 : 0) == 3;
          });
    }

    @Override
    public void close() {
      loop.close();
    }

    private void sendRequests(List<String> servers) {
      loop.execute(() ->
          servers.forEach(server -> {
            control.send(server, Network.Lane.CONTROL, new AgentMessage.Ping(null));
            data.send(
                server,
                Network.Lane.CATCH_UP,
                new InspectionMessage.StatusQuery(1, INGESTOR, false, List.of()));
          }));
    }

    private <M> Network.Endpoint<M> openEndpoint(Plane plane, Class<M> type) throws IOException {
      MeshNetwork mesh =
          new MeshNetwork(loop, plane, identity, new HostPort(HOST, LoopbackPorts.reservePort()));
      meshes.add(mesh);
      return loop.call(() -> {
        for (String server : SERVERS) {
          mesh.setAddress(server, readConfig(server).toPeerAddress());
        }
        mesh.addPeerListener((server, _) -> resets.add(plane + " " + server));
        return mesh.openEndpoint(type, (server, _) -> answers.add(plane + " " + server));
      });
    }
  }
}
