package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.NodeActivity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The samples from which the metrics history is built. */
final class ActivitySampleTest {
  @Test
  void keepsTheCountsOfInstancesThatHaveMovedSinceTheLastSample() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    placeNodes(cluster, "data-1");
    cluster.appendRecords("p.in", List.of("a", "b", "c"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    placeNodes(cluster, "data-2");
    cluster.simulation.runFor(Duration.ofSeconds(10));

    List<NodeActivity> activities = new ArrayList<>();
    for (String server : cluster.members.dataServers) {
      cluster.members.runOn(
          server,
          member -> member.dataPlane().planes().getFirst().sampleActivity(activities::addAll));
    }
    cluster.simulation.runFor(Duration.ofSeconds(1));

    Map<String, Long> countsByNode = new HashMap<>();
    activities.forEach(
        activity -> countsByNode.merge(activity.nodeId(), activity.inputCount(), Long::sum));
    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isEqualTo("data-2");
    assertThat(countsByNode).containsEntry("p.in", 3L).containsEntry("p.out", 3L);
  }

  private static void placeNodes(ScriptedCluster cluster, String server) {
    cluster.applyChange(
        List.of(
            ScriptedCluster.createNode(
                "p.in", server, ScriptedCluster.INGESTOR + ", 'partitions': 1"),
            SequencedCluster.createEmitter("p.out", server, "in", 1)));
  }
}
