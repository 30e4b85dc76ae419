package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StalledCheckTest {
  /** One after another, the checks would take longer than a change may be prepared. */
  @Test
  void commitsAChangeWhoseSinksAllStallTheirChecks(@TempDir Path directory) throws Exception {
    List<ServerSocket> databases = new ArrayList<>();
    try (ClusterApi cluster = new ClusterApi(directory)) {
      Map<String, Object> nodes = new HashMap<>();
      nodes.put("p.in", Map.of("kind", "ingestor", "key", "k", "schema", Map.of("k", "string")));
      for (int i = 0; i < 30; i++) {
        databases.add(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        String address = ExternalServer.HOST + ":" + databases.getLast().getLocalPort();
        Map<String, String> sink =
            Map.of(
                "type",
                "postgres",
                "address",
                address,
                "database",
                "d",
                "table",
                "t",
                "username",
                "u");
        nodes.put(
            "p.out" + i,
            Map.of("kind", "emitter", "inputs", List.of("in"), "server", "data-1", "sink", sink));
      }
      assertThat(cluster.applyChange(nodes)).isPositive();
    } finally {
      for (ServerSocket database : databases) {
        database.close();
      }
    }
  }
}
