package dev.penstock.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.runtime.system.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @TempDir private Path directory;

  @Test
  void choosesOtherPortsWhenOneIsTakenBeforeItsServerStarts() throws IOException {
    try (ServerSocket occupant = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      AtomicInteger attemptCount = new AtomicInteger();
      try {
        ClusterFile cluster =
            LocalCluster.start(
                directory,
                1,
                1,
                count -> {
                  List<Integer> ports = new ArrayList<>(LoopbackPorts.reservePorts(count));
                  if (attemptCount.incrementAndGet() == 1) {
                    ports.set(count - 1, occupant.getLocalPort());
                  }
                  return ports;
                });
        assertThat(attemptCount).hasValue(2);
        assertThat(cluster.servers())
            .allMatch(server -> LocalCluster.findProcess(directory, server).isPresent());
      } finally {
        LocalCluster.stop(directory);
      }
    }
  }

  @Test
  void restartsAWipedServerAndThenTheWholeCluster() throws IOException {
    ClusterSetup setup = new ClusterSetup(directory);
    // A wiped server becomes "up" only if other replicas hold its dead-letter logs.
    ClusterFile first = LocalCluster.start(directory, 3, 1);
    try {
      ClusterFile.Server data = first.getServer("data-1");
      ServerProcess process = new ServerProcess(setup, data);
      process.kill();
      process.waitForExit();
      Files.move(Path.of(data.dataDirectory()), directory.resolve("discarded"));
      ClusterFile second = LocalCluster.restartServer(directory, "data-1");
      assertThat(second.getServer("data-1").pid()).isNotEqualTo(data.pid());
      assertThat(second.getServer("control-1")).isEqualTo(first.getServer("control-1"));

      LocalCluster.stop(directory);
      assertThat(second.servers()).noneMatch(s -> new ServerProcess(setup, s).isRunning());
      ClusterFile third = LocalCluster.start(directory, 5, 3);
      assertThat(third.token()).isEqualTo(first.token());
      assertThat(third.servers().stream().map(ClusterFile.Server::url))
          .containsExactlyElementsOf(
              first.servers().stream().map(ClusterFile.Server::url).toList());
    } finally {
      LocalCluster.stop(directory);
    }
  }
}
