package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.graph.Operation;
import dev.penstock.log.LogConfig;
import dev.penstock.simulation.Simulation;
import dev.penstock.simulation.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A window needs the ingest time of all its ingestors, of which only one has records. */
final class IdleIngestorsTest {
  private static final int INGESTOR_COUNT = 350;
  private static final int WINDOW_COUNT = 15;

  /** A request, its response, and a confirmation by two followers. */
  private static final int MESSAGES_PER_CUT = 6;

  @Test
  void emitsFrequentWindowsWithoutAHeartbeatOfEveryIngestorForEach() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster members = new SimulatedCluster(simulation, 3, EngineLimits.DEFAULT);
    // A write-ahead log of 64 KiB would spill a file for each ingestor after every round.
    members.logConfig = LogConfig.createDefault();
    ScriptedCluster cluster = new ScriptedCluster(members);
    List<Operation> operations = new ArrayList<>();
    List<String> inputs = new ArrayList<>();
    for (int i = 0; i < INGESTOR_COUNT; i++) {
      operations.add(createNode("p.in" + i, "data-1", ScriptedCluster.INGESTOR));
      inputs.add("'in" + i + "'");
    }
    operations.add(
        createNode(
            "p.window",
            "data-2",
            "'kind': 'junction', 'inputs': %s, 'steps': [{'window': {'time': 'time', 'size': '1s'}}]"
                .formatted(inputs)));
    operations.add(createEmitter("p.out", "data-2", "window", 1));
    cluster.applyChange(operations);
    Topology topology = simulation.getTopology();
    long initialMessageCount = topology.getMessageCount();
    long initialCutCount = topology.getMessageCount(LogRequest.ReadHead.class);

    for (int second = 0; second <= WINDOW_COUNT; second++) {
      cluster.appendTimes("p.in0", second);
    }
    simulation.runUntil(() -> cluster.getOutputs().size() == WINDOW_COUNT, Duration.ofSeconds(3));

    long cutCount = topology.getMessageCount(LogRequest.ReadHead.class) - initialCutCount;
    long otherMessageCount =
        topology.getMessageCount() - initialMessageCount - cutCount * MESSAGES_PER_CUT;
    assertThat(cutCount).isBetween(1L, 5L * INGESTOR_COUNT);
    assertThat(otherMessageCount / INGESTOR_COUNT).isLessThan(28);
  }
}
