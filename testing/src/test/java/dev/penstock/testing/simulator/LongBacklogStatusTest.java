package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Inspector;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LongBacklogStatusTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void mergesUnstartedCursorsExceptAcrossASplitRevision() {
    cluster.members.stalledDestinations.add(1);
    for (int revision = 1; revision <= 40; revision++) {
      cluster.applyChange(
          List.of(
              createNode("p.in", "data-1", INGESTOR),
              createNode(
                  "p.valid",
                  "data-1",
                  "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'size(key) <= %d'}]"
                      .formatted(revision)),
              createEmitter("p.out", "data-5", "valid", 1)));
      cluster.appendRecords("p.in", List.of("k"));
    }
    long emitterKey = cluster.getNode("p.out").nodeKey();

    Inspector.ServerStatus status =
        cluster.members.await(
            member -> member.inspector().getStatus("data-1", "p.in", List.of(30L)));

    assertThat(status.logs().getFirst().backlogs())
        .filteredOn(backlog -> backlog.cursor().nodeKey() == emitterKey)
        .map(backlog -> backlog.cursor().openRevision() + ":" + backlog.recordCount())
        .hasSize(18)
        .endsWith("16:1", "17:13", "30:11");
  }
}
