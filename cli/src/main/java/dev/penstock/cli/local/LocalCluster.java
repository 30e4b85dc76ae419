package dev.penstock.cli.local;

import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Starts and stops a cluster of processes on loopback ports. Thread-safe. */
public final class LocalCluster {
  /** The entry point of child JVMs. A class literal would make the packages cyclic. */
  public static final String MAIN_CLASS_NAME = "dev.penstock.cli.Main";

  private static final String HOST = "127.0.0.1";
  private static final int MAX_DATA_SERVERS = 64;
  private static final int ZONE_COUNT = 3;
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** Exists until the cluster has been ready once. */
  private static final String BOOTSTRAP_MARKER = "bootstrap-pending";

  private interface Action {
    ClusterFile run() throws IOException;
  }

  private LocalCluster() {}

  /**
   * Starts the cluster in {@code directory} and waits until it is ready. The counts apply only if
   * the directory has no cluster yet.
   */
  public static ClusterFile start(Path directory, int dataCount, int controlCount)
      throws IOException {
    return start(directory, dataCount, controlCount, LoopbackPorts::reservePorts);
  }

  /**
   * Another program can take a port between its choice and its server's start. So when a server of
   * a new cluster exits, the cluster is started again on other ports.
   */
  static ClusterFile start(
      Path directory, int dataCount, int controlCount, IntFunction<List<Integer>> portChooser)
      throws IOException {
    ClusterSetup setup = new ClusterSetup(directory);
    int attemptCount = setup.exists() ? 1 : MAX_ATTEMPT_COUNT;
    for (int attempt = 1; ; attempt++) {
      try {
        return startServers(
            setup, () -> createConfigs(setup, dataCount, controlCount, portChooser));
      } catch (Readiness.ServerExitException e) {
        if (attempt == attemptCount) {
          throw e;
        }
        stop(directory);
        setup.putServers(createConfigs(setup, dataCount, controlCount, portChooser));
      }
    }
  }

  private static ClusterFile startServers(
      ClusterSetup setup, Supplier<List<ServerConfig>> newConfigs) throws IOException {
    Path marker = setup.directory().resolve(BOOTSTRAP_MARKER);
    List<ServerProcess> launched = new ArrayList<>();
    Files.createDirectories(setup.directory());
    try {
      ClusterFile cluster =
          runLocked(
              setup,
              () -> {
                if (!setup.exists()) {
                  List<ServerConfig> configs = newConfigs.get();
                  Files.writeString(marker, "");
                  Files.createDirectories(setup.directory().resolve("secrets"));
                  setup.createCluster(configs);
                }
                return launchStoppedServers(setup, Files.exists(marker), launched);
              });
      Readiness.waitUntilReady(setup, cluster);
      Files.deleteIfExists(marker);
      return cluster;
    } catch (IOException e) {
      launched.forEach(ServerProcess::kill);
      throw e;
    }
  }

  /** Launches the server {@code name} again, terminating it first if it runs. */
  public static ClusterFile restartServer(Path directory, String name) throws IOException {
    ClusterSetup setup = new ClusterSetup(directory);
    new ServerProcess(setup, ClusterFile.read(setup.getClusterFilePath()).getServer(name))
        .terminate();
    return runLocked(
        setup,
        () -> {
          ClusterFile cluster = ClusterFile.read(setup.getClusterFilePath());
          ServerProcess process = new ServerProcess(setup, cluster.getServer(name));
          if (!process.isRunning()) {
            cluster = cluster.withServer(process.launch(false).server());
            cluster.write(setup.getClusterFilePath());
          }
          return cluster;
        });
  }

  /** Returns the process of {@code server}, if it is running. */
  public static Optional<ProcessHandle> findProcess(Path directory, ClusterFile.Server server) {
    return new ServerProcess(new ClusterSetup(directory), server).findProcess();
  }

  /** Kills every server, since none is left to take a hand-over, and waits for their exit. */
  public static void stop(Path directory) throws IOException {
    ClusterSetup setup = new ClusterSetup(directory);
    List<ServerProcess> processes =
        ClusterFile.read(setup.getClusterFilePath()).servers().stream()
            .map(server -> new ServerProcess(setup, server))
            .toList();
    processes.forEach(ServerProcess::kill);
    for (ServerProcess process : processes) {
      process.waitForExit();
    }
  }

  private static ClusterFile launchStoppedServers(
      ClusterSetup setup, boolean bootstrap, List<ServerProcess> launched) throws IOException {
    ClusterFile cluster = ClusterFile.read(setup.getClusterFilePath());
    for (ClusterFile.Server server : cluster.servers()) {
      ServerProcess process = new ServerProcess(setup, server);
      if (!process.isRunning()) {
        launched.add(process.launch(bootstrap && server.hasRole(ServerConfig.CONTROL_ROLE)));
        cluster = cluster.withServer(launched.getLast().server());
        cluster.write(setup.getClusterFilePath());
      }
    }
    return cluster;
  }

  /** Serializes updates of {@code cluster.json} among threads and processes. */
  private static synchronized ClusterFile runLocked(ClusterSetup setup, Action action)
      throws IOException {
    Path lockFile = setup.directory().resolve(".lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      return action.run();
    }
  }

  static List<ServerConfig> createConfigs(
      ClusterSetup setup, int dataCount, int controlCount, IntFunction<List<Integer>> portChooser) {
    if (dataCount < 1 || dataCount > MAX_DATA_SERVERS || !List.of(1, 3, 5).contains(controlCount)) {
      throw new IllegalArgumentException(
          "--servers must lie between 1 and %s and --controllers must be 1, 3 or 5, not %s and %s"
              .formatted(MAX_DATA_SERVERS, dataCount, controlCount));
    }
    List<Integer> ports = portChooser.apply(3 * (dataCount + controlCount));
    Map<String, String> controlServers = new TreeMap<>();
    for (int i = 0; i < controlCount; i++) {
      controlServers.put("control-" + (i + 1), HOST + ":" + ports.get(3 * i));
    }
    List<ServerConfig> configs = new ArrayList<>();
    for (int i = 0; i < controlCount + dataCount; i++) {
      String role = i < controlCount ? ServerConfig.CONTROL_ROLE : ServerConfig.DATA_ROLE;
      int index = i < controlCount ? i : i - controlCount;
      String name = role + "-" + (index + 1);
      configs.add(
          new ServerConfig(
              name,
              List.of(role),
              "zone-" + (index % ZONE_COUNT + 1),
              HOST,
              null,
              new ServerConfig.Ports(ports.get(3 * i), ports.get(3 * i + 1), ports.get(3 * i + 2)),
              controlServers,
              setup.directory().resolve("data").resolve(name).toString(),
              false,
              setup.directory().resolve("secrets").toString(),
              null,
              null,
              Math.min(dataCount, ServerConfig.REPLICA_COUNT),
              null));
    }
    return configs;
  }
}
