package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Runs the stopped server {@code data-1} with a heap of 64 MiB. */
final class SmallHeapServer {
  private SmallHeapServer() {}

  static Process startServer(TestCluster cluster) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + cluster.getConfigFile("data-1").resolveSibling("java.options"),
            "-Xms64m",
            "-Xmx64m",
            "-XX:NewSize=16m",
            LocalCluster.MAIN_CLASS_NAME,
            "server",
            "--config",
            cluster.getConfigFile("data-1").toString())
        .redirectErrorStream(true)
        .redirectOutput(getOutputFile(cluster).toFile())
        .start();
  }

  static void runUntilOutOfMemory(TestCluster cluster) throws IOException, InterruptedException {
    Process server = startServer(cluster);
    try {
      assertThat(server.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(getOutputFile(cluster))
          .content()
          .contains("Terminating due to java.lang.OutOfMemoryError");
    } finally {
      server.destroyForcibly();
    }
  }

  private static Path getOutputFile(TestCluster cluster) {
    return cluster.getConfigFile("data-1").resolveSibling("small-heap.log");
  }
}
