package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Gates that stay closed do not delay another pipeline. */
final class ClosedGateTest {
  private static final int PIPELINE_COUNT = 12;

  @Test
  void deliversALargeEntryWhileGatedEmittersHaveOneEach() {
    ScriptedCluster cluster =
        new ScriptedCluster(
            new SimulatedCluster(new Simulation(1), 3, SimulatedCluster.SMALL_LIMITS));
    byte[] noise = new byte[(int) SimulatedCluster.SMALL_LIMITS.sinkWindowBytes() / 4];
    new Random(1).nextBytes(noise);
    List<String> largeKeys = List.of(HexFormat.of().formatHex(noise));
    List<Operation> creation = new ArrayList<>();
    List<Operation> replacement = new ArrayList<>();
    for (int i = 0; i < PIPELINE_COUNT; i++) {
      creation.add(createNode("p" + i + ".in", "data-1", INGESTOR));
      creation.add(createEmitter("p" + i + ".old", "data-3", "in", i));
      replacement.add(Operation.delete("p" + i + ".old"));
      replacement.add(createEmitter("p" + i + ".new", "data-2", "in", i));
    }
    cluster.applyChange(creation);
    for (int i = 1; i < PIPELINE_COUNT; i++) {
      cluster.members.stalledDestinations.add(i);
      cluster.appendRecords("p" + i + ".in", List.of("k"));
    }
    cluster.applyChange(replacement);
    for (int i = PIPELINE_COUNT - 1; i >= 0; i--) {
      cluster.simulation.runFor(Duration.ofMillis(50));
      cluster.appendRecords("p" + i + ".in", largeKeys);
    }

    cluster.simulation.runFor(Duration.ofMillis(250));

    assertThat(cluster.getOutputs()).extracting(RunHistory.Output::destination).containsExactly(0);
  }
}
