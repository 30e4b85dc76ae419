package dev.penstock.testing.scale;

import dev.penstock.control.ControlAgent;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.runtime.mesh.MeshNetwork;
import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.server.config.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/**
 * Three real control processes, and many data servers in this JVM that have a real agent and mesh
 * but a {@link StubDataPlane}.
 */
final class StubCluster implements AutoCloseable {
  static final List<String> CONTROL_SERVERS = List.of("c0", "c1", "c2");
  static final int SUSPENDABLE_SERVER_COUNT = 10;
  private static final String HOST = "127.0.0.1";
  private static final String TOKEN = "control-load-benchmark";
  private static final int LOOP_COUNT = 8;

  final Map<String, Process> controlProcesses = new TreeMap<>();
  final List<ControlClient> clients = new ArrayList<>();
  private final CertificateAuthority authority = CertificateAuthority.create();
  private final Map<String, String> controlAddresses = new TreeMap<>();
  private final Map<List<Long>, Long> barrierRevisionsByFlow = new ConcurrentHashMap<>();
  private final Path directory;
  private final NettyEventLoop suspendableLoop = createLoop();

  /** Control server i runs on CPU {@code firstCpu + i} alone. */
  StubCluster(Path directory, int dataServerCount, int firstCpu) throws IOException {
    this.directory = directory;
    CONTROL_SERVERS.forEach(
        name -> controlAddresses.put(name, HOST + ":" + LoopbackPorts.reservePort()));
    for (String name : CONTROL_SERVERS) {
      startControlServer(name, firstCpu + CONTROL_SERVERS.indexOf(name));
    }
    List<NettyEventLoop> loops =
        Stream.generate(StubCluster::createLoop).limit(LOOP_COUNT).toList();
    List<Runnable> starts = new ArrayList<>();
    for (int index = 0; index < dataServerCount; index++) {
      NettyEventLoop loop =
          index >= dataServerCount - SUSPENDABLE_SERVER_COUNT
              ? suspendableLoop
              : loops.get(index % LOOP_COUNT);
      ControlAgent agent = createDataServer(loop, "d" + index, "z" + index % 3);
      clients.add(agent.getClient());
      starts.add(() -> loop.execute(agent::start));
    }
    starts.forEach(Runnable::run);
  }

  /** Makes the last {@link #SUSPENDABLE_SERVER_COUNT} data servers silent until the latch opens. */
  void suspendDataServers(CountDownLatch resumption) {
    suspendableLoop.execute(() -> {
      try {
        resumption.await();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** Returns the number of lines in the control servers' logs that contain {@code text}. */
  long countLogLines(String text) throws IOException {
    long count = 0;
    for (String name : CONTROL_SERVERS) {
      try (Stream<String> lines = Files.lines(directory.resolve(name).resolve("server.log"))) {
        count += lines.filter(line -> line.contains(text)).count();
      }
    }
    return count;
  }

  @Override
  public void close() {
    controlProcesses.values().forEach(Process::destroyForcibly);
  }

  private static NettyEventLoop createLoop() {
    return new NettyEventLoop("stub", Throwable::printStackTrace);
  }

  private void startControlServer(String name, int cpu) throws IOException {
    Path home = Files.createDirectories(directory.resolve(name));
    new Credentials(authority.issueIdentity(name, HOST), TOKEN).write(home);
    Files.writeString(
        home.resolve("server.yaml"),
        "{name: %s, roles: [control], host: %s, dataDirectory: data, controlServers: %s, ports: {peer: %d, http: %d, ingest: %d}}"
            .formatted(
                name,
                HOST,
                controlAddresses.toString().replace("=", ": "),
                HostPort.parse(controlAddresses.get(name)).port(),
                LoopbackPorts.reservePort(),
                LoopbackPorts.reservePort()));
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "-c",
                Integer.toString(cpu),
                "bin/penstock",
                "server",
                "--bootstrap",
                "--config",
                home.resolve("server.yaml").toString()));
    controlProcesses.put(
        name,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(home.resolve("server.log").toFile())
            .start());
  }

  private ControlAgent createDataServer(NettyEventLoop loop, String name, String zone)
      throws IOException {
    HostPort address = new HostPort(HOST, LoopbackPorts.reservePort());
    MeshNetwork network = new MeshNetwork(loop, authority.issueIdentity(name, HOST), address);
    ServerInfo info =
        new ServerInfo(
            name,
            false,
            true,
            zone,
            Map.of(
                ServerInfo.PEER_ADDRESS, address.toString(),
                ServerInfo.HTTP_ADDRESS, "https://" + address,
                ServerInfo.NATIVE_ADDRESS, address.toString()));
    CompletableFuture<ControlAgent> agent = new CompletableFuture<>();
    loop.call(() -> {
      CONTROL_SERVERS.forEach(network::monitorServer);
      controlAddresses.forEach((server, at) -> network.setAddress(server, HostPort.parse(at)));
      return agent.complete(
          new ControlAgent(
              loop,
              network,
              new ControlAgent.Options(info, StubDataPlane.INCARNATION, CONTROL_SERVERS, TOKEN),
              new StubDataPlane(
                  name, loop, barrierRevisionsByFlow, report -> agent.join().report(report)),
              server ->
                  network.setAddress(
                      server.name(),
                      HostPort.parse(server.addresses().get(ServerInfo.PEER_ADDRESS)))));
    });
    network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port()));
    return agent.join();
  }
}
