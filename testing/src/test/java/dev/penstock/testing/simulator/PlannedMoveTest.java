package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodePlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An emitter moves while records flow. */
final class PlannedMoveTest {
  private final List<String> sentKeys = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void redeliversNothingWhenTheServerIsDrained(long seed) {
    ScriptedCluster cluster = createCluster(seed);
    String source = getEmitterServer(cluster);
    drainServer(cluster, source);
    appendRecords(cluster, 200);

    assertThat(getEmitterServer(cluster)).isNotEqualTo(source);
    assertThat(listDeliveredKeys(cluster)).containsExactlyElementsOf(sentKeys);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 12})
  void losesNothingWhenThePreviousServerDiesDuringTheMove(int recordCount) {
    ScriptedCluster cluster = createCluster(recordCount);
    String source = getEmitterServer(cluster);
    drainServer(cluster, source);
    appendRecords(cluster, recordCount);
    cluster.simulation.getServer(source).kill();
    appendRecords(cluster, 100);

    assertThat(listDeliveredKeys(cluster).stream().distinct()).containsExactlyElementsOf(sentKeys);
  }

  private ScriptedCluster createCluster(long seed) {
    ScriptedCluster cluster = new ScriptedCluster(seed);
    List<String> servers = cluster.members.dataServers;
    cluster.applyChange(
        List.of(ScriptedCluster.createNode("p.in", servers.getFirst(), ScriptedCluster.INGESTOR)));
    List<String> others = new ArrayList<>(servers);
    others.removeAll(cluster.getNode("p.in").instances().getFirst().replicas());
    cluster.applyChange(
        List.of(
            ScriptedCluster.createNode(
                "p.out",
                others.getFirst(),
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}")));
    appendRecords(cluster, 50);
    return cluster;
  }

  private static void drainServer(ScriptedCluster cluster, String server) {
    cluster.members.runOn(
        cluster.members.dataServers.getFirst(),
        member -> {
          var _ =
              member.control().runCommand("operator", new AdminCommand.DrainServer(server, true));
        });
  }

  private void appendRecords(ScriptedCluster cluster, int recordCount) {
    NodePlacement ingestor = cluster.getNode("p.in");
    for (int i = 0; i < recordCount; i++) {
      sentKeys.add("key" + sentKeys.size());
      cluster.appendRecords(ingestor, List.of(sentKeys.getLast()));
    }
  }

  private static String getEmitterServer(ScriptedCluster cluster) {
    return cluster.getNode("p.out").instances().getFirst().primary();
  }

  private static List<String> listDeliveredKeys(ScriptedCluster cluster) {
    cluster.simulation.runFor(Duration.ofSeconds(5));
    return cluster.getOutputs().stream()
        .map(output -> (String) output.fields().get("key"))
        .toList();
  }
}
