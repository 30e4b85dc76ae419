package dev.penstock.cli.local;

import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.server.Server;
import dev.penstock.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Runs a cluster in one JVM under a short benchmark, so that the JVM records the classes and the
 * methods that servers use. {@code bin/penstock} creates the servers' ahead-of-time cache from it.
 */
public final class ServerTraining {
  private static final int CONTROL_SERVER_COUNT = 3;
  private static final Duration BENCHMARK_TIMEOUT = Duration.ofMinutes(1);

  private ServerTraining() {}

  /** Takes a directory for the cluster, and then the command that runs the benchmark. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, failure) -> {
          System.err.println(failure);
          Runtime.getRuntime().halt(1);
        });
    ClusterSetup setup = new ClusterSetup(Path.of(arguments[0]));
    List<ServerConfig> configs =
        LocalCluster.createConfigs(
            setup, ServerConfig.REPLICA_COUNT, CONTROL_SERVER_COUNT, LoopbackPorts::reservePorts);
    setup.createCluster(configs);
    for (ServerConfig config : configs) {
      Server.start(
          setup.getConfigFile(config.name()),
          config.hasRole(ServerConfig.CONTROL_ROLE),
          null,
          null);
    }
    List<String> command = List.of(arguments).subList(1, arguments.length);
    Process benchmark = new ProcessBuilder(command).inheritIO().start();
    benchmark.waitFor(BENCHMARK_TIMEOUT);
    benchmark.destroy();
    Runtime.getRuntime().halt(0);
  }
}
