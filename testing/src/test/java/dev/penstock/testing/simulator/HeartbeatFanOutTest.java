package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.StreamNode.createEmitter;
import static dev.penstock.testing.simulator.StreamNode.createIngestor;
import static dev.penstock.testing.simulator.StreamNode.createInputs;
import static dev.penstock.testing.simulator.StreamNode.createJunction;
import static dev.penstock.testing.simulator.StreamNode.createReplicatedRelay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.StreamNode.Holder;
import dev.penstock.testing.simulator.StreamNode.Kind;
import dev.penstock.testing.simulator.StreamNode.Logic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A sort holds a record of an older revision, and asks the nodes upstream for heartbeats. */
final class HeartbeatFanOutTest {
  private static final int SORT = 900;
  private static final int CONSUMER = 901;

  /** A chain of twice the length has twice the lanes, and needs more rounds of requests. */
  private static final int MAX_COST_RATIO = 8;

  @Test
  void doesNotMultiplyRequestsAtEachKeyedRelay() {
    assertThat(countEvents(createKeyedRelays(4)))
        .isLessThan(MAX_COST_RATIO * countEvents(createKeyedRelays(2)));
  }

  @Test
  void doesNotMultiplyRequestsAtEachDiamond() {
    assertThat(countEvents(createDiamonds(16)))
        .isLessThan(MAX_COST_RATIO * countEvents(createDiamonds(8)));
  }

  private static List<StreamNode> createKeyedRelays(int relayCount) {
    List<StreamNode> nodes = new ArrayList<>(List.of(createIngestor(0, 12)));
    for (int index = 1; index <= relayCount; index++) {
      nodes.add(
          new StreamNode(index, Kind.KEYED_RELAY, createInputs(index - 1), 12, Logic.EMPTY, ""));
    }
    return nodes;
  }

  /** Each diamond's second branch passes no record, so the sort receives one copy. */
  private static List<StreamNode> createDiamonds(int diamondCount) {
    List<StreamNode> nodes = new ArrayList<>(List.of(createIngestor(0, 1)));
    Logic filter = Logic.EMPTY.withFilter(StreamNode.Selector.HIGH_METERS);
    for (int index = 0; index < 4 * diamondCount; index += 4) {
      nodes.add(createReplicatedRelay(index + 1, createInputs(index)));
      nodes.add(createJunction(index + 2, createInputs(index), filter));
      nodes.add(createReplicatedRelay(index + 3, createInputs(index + 2)));
      nodes.add(createReplicatedRelay(index + 4, createInputs(index + 1, index + 3)));
    }
    return nodes;
  }

  /** Returns the number of simulated events in the 3 s after an edit behind the sort. */
  private static long countEvents(List<StreamNode> upstream) {
    Simulation simulation = new Simulation(1);
    StreamCluster clients =
        new StreamCluster(
            SimulatedCluster.createWithDefaultExecution(simulation, 3),
            Set.of(),
            createGraph(upstream, Logic.EMPTY));
    clients.sendSamples("source", 0, List.of(new StreamCluster.Sample(0, 0)), () -> {});
    simulation.runFor(Duration.ofSeconds(2));
    clients.applyGraph(createGraph(upstream, Logic.EMPTY.withNextVersion()));
    long startCount = simulation.getEventCount();
    simulation.runFor(Duration.ofSeconds(3));
    return simulation.getEventCount() - startCount;
  }

  private static StreamGraph createGraph(List<StreamNode> upstream, Logic consumerLogic) {
    List<StreamNode> nodes = new ArrayList<>(upstream);
    nodes.add(
        createJunction(
            SORT, createInputs(upstream.getLast().index()), Logic.EMPTY.withHolder(Holder.SORT_4)));
    nodes.add(createJunction(CONSUMER, createInputs(SORT), consumerLogic));
    nodes.add(createEmitter(1000, createInputs(CONSUMER), 1));
    return new StreamGraph(nodes);
  }
}
