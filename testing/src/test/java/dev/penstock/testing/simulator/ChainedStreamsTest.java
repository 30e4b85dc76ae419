package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Time reaches a window through a chain of streams. In a chain, {@code R} is a keyed relay with a
 * second, idle input, and {@code W} is a window with a short {@code idleTimeout}.
 */
final class ChainedStreamsTest {
  private static final String WINDOW =
      "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '%ds'}}";
  private static final int IDLE_TIMEOUT_SECONDS = 160;
  private static final int HEARTBEAT_INTERVAL_SECONDS = IDLE_TIMEOUT_SECONDS / 8;

  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3, EngineLimits.DEFAULT));

  @ParameterizedTest
  @CsvSource({"R, 0", "WWW, 0", "RWWR, 0", "RRRRRR, 0", "RWWR, 3600"})
  void emitsAnIdleWindowWithinOneHeartbeatInterval(String chain, long clockLeadSeconds) {
    for (String server : List.of("data-1", "data-2")) {
      cluster.simulation.getServer(server).stepClock(Duration.ofSeconds(clockLeadSeconds));
    }
    startGraph(chain);
    cluster.appendTimes("p.in", 1);

    cluster.simulation.runFor(Duration.ofSeconds(IDLE_TIMEOUT_SECONDS - 1));
    assertThat(cluster.getOutputs()).isEmpty();
    // Each upstream window holds the record for up to 3 s.
    long upstreamSeconds = 3 * chain.chars().filter(kind -> kind == 'W').count();
    cluster.simulation.runFor(Duration.ofSeconds(HEARTBEAT_INTERVAL_SECONDS + upstreamSeconds + 5));
    assertThat(cluster.getOutputs()).hasSize(1);
  }

  @Test
  void emitsAnIdleWindowWhileTheClocksStepBetweenAllHeartbeats() {
    startGraph("WWR");
    cluster.appendTimes("p.in", 1);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    for (int i = 0; i < IDLE_TIMEOUT_SECONDS + 2 * HEARTBEAT_INTERVAL_SECONDS; i++) {
      if (i == IDLE_TIMEOUT_SECONDS - HEARTBEAT_INTERVAL_SECONDS) {
        assertThat(cluster.getOutputs()).isEmpty();
      }
      cluster.simulation.getServers().forEach(server -> server.stepClock(Duration.ofHours(1)));
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(cluster.getOutputs()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void completesAWindowAfterADelayThatIsLinearInTheRelayCount(int relayCount) {
    startGraph("R".repeat(relayCount));
    cluster.appendTimes("p.in", 1);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.appendTimes("p.in", 60);

    cluster.simulation.runFor(Duration.ofMillis(250L * relayCount));
    assertThat(cluster.getOutputs())
        .singleElement()
        .satisfies(output -> assertThat(output.fields()).containsEntry("partial", false));
  }

  private void startGraph(String chain) {
    List<Operation> operations =
        new ArrayList<>(List.of(createNode("p.in", "data-1", INGESTOR + ", 'partitions': 1")));
    operations.add(createNode("p.other", "data-2", INGESTOR + ", 'partitions': 2"));
    String input = "'in'";
    for (int i = 0; i < chain.length(); i++) {
      operations.add(
          chain.charAt(i) == 'W'
              ? createJunction("node" + i, input, WINDOW.formatted(1))
              : createNode(
                  "p.node" + i,
                  "data-3",
                  "'kind': 'relay', 'key': 'key', 'partitions': 2, 'inputs': ["
                      + input
                      + ", 'other']"));
      input = "'node" + i + "'";
    }
    operations.add(createJunction("last", input, WINDOW.formatted(IDLE_TIMEOUT_SECONDS)));
    operations.add(createEmitter("p.out", "data-2", "last", 1));
    cluster.applyChange(operations);
  }
}
