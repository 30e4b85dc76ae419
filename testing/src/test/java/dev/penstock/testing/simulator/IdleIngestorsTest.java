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

  private final Simulation simulation = new Simulation(1);
  private final Topology topology = simulation.getTopology();
  private final ScriptedCluster cluster = startCluster();

  @Test
  void sendsNoMessageForEachIdlePipeline() {
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < INGESTOR_COUNT; i++) {
      operations.add(createNode("p.in" + i, "data-1", ScriptedCluster.INGESTOR));
      operations.add(createWindow("p.window" + i, List.of("'in" + i + "'")));
      operations.add(createEmitter("p.out" + i, "data-2", "window" + i, i + 1));
    }
    cluster.applyChange(operations);

    // The servers' own heartbeats are 48 messages in each second.
    assertThat(countMessages(Duration.ofSeconds(15))).isLessThan(15 * 48 + INGESTOR_COUNT);
  }

  @Test
  void emitsFrequentWindowsWithoutAHeartbeatOfEveryIngestorForEach() {
    List<Operation> operations = new ArrayList<>();
    List<String> inputs = new ArrayList<>();
    for (int i = 0; i < INGESTOR_COUNT; i++) {
      operations.add(createNode("p.in" + i, "data-1", ScriptedCluster.INGESTOR));
      inputs.add("'in" + i + "'");
    }
    operations.add(createWindow("p.window", inputs));
    operations.add(createEmitter("p.out", "data-2", "window", 1));
    cluster.applyChange(operations);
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
    assertThat(otherMessageCount / INGESTOR_COUNT).isLessThan(26);
    // The last window is open, so each ingestor is asked for a heartbeat every 7.5 s.
    assertThat(countMessages(Duration.ofSeconds(30)) / INGESTOR_COUNT).isLessThan(130);
  }

  private long countMessages(Duration duration) {
    long initialCount = topology.getMessageCount();
    simulation.runFor(duration);
    return topology.getMessageCount() - initialCount;
  }

  private ScriptedCluster startCluster() {
    SimulatedCluster members = new SimulatedCluster(simulation, 3, EngineLimits.DEFAULT);
    // A write-ahead log of 64 KiB would spill a file for each ingestor after every round.
    members.logConfig = LogConfig.createDefault();
    return new ScriptedCluster(members);
  }

  private static Operation createWindow(String nodeId, List<String> inputs) {
    return createNode(
        nodeId,
        "data-2",
        "'kind': 'junction', 'inputs': %s, 'steps': [{'window': {'time': 'time', 'size': '1s'}}]"
            .formatted(inputs));
  }
}
