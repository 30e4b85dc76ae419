package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the stopped server {@code data-1} with a heap of 64 MiB. */
final class SmallHeapServer {
  private SmallHeapServer() {}

  /** Returns the nodes that the next process will report. */
  static List<String> listPendingReports(TestCluster cluster) throws IOException {
    Path file = cluster.getDataDirectory("data-1").resolve("top-allocator.out-of-memory");
    return Files.exists(file)
        ? Files.readAllLines(file).stream().filter(line -> !line.isEmpty()).toList()
        : List.of();
  }

  static void runUntilOutOfMemory(TestCluster cluster) throws IOException, InterruptedException {
    Path config = cluster.getConfigFile("data-1");
    Path output = config.resolveSibling("small-heap.log");
    Process server =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + config.resolveSibling("java.options"),
                "-Xms64m",
                "-Xmx64m",
                "-XX:NewSize=16m",
                LocalCluster.MAIN_CLASS_NAME,
                "server",
                "--config",
                config.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(server.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(output).content().contains("Terminating due to java.lang.OutOfMemoryError");
    } finally {
      server.destroyForcibly();
    }
  }
}
