package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.StreamNode.createEmitter;
import static dev.penstock.testing.simulator.StreamNode.createIngestor;
import static dev.penstock.testing.simulator.StreamNode.createInputs;
import static dev.penstock.testing.simulator.StreamNode.createJunction;
import static dev.penstock.testing.simulator.StreamNode.createReplicatedRelay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.StreamNode.Holder;
import dev.penstock.testing.simulator.StreamNode.Kind;
import dev.penstock.testing.simulator.StreamNode.Logic;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Two swapped keyed relays read each other until both have the barrier of the swap, so they pass
 * heartbeat requests in a cycle. A paused junction upstream delays that barrier.
 */
final class HeartbeatCycleTest {
  private static final int JUNCTION = 1;
  private static final int INPUT_RELAY = 2;
  private static final int FIRST_RELAY = 3;
  private static final int SECOND_RELAY = 4;
  private static final int SORT = 5;
  private static final int CONSUMER = 6;
  private static final int PARTITION_COUNT = 3;
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final long MAX_EVENT_COUNT = 500_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      SimulatedCluster.createWithDefaultExecution(simulation, 3);
  private final StreamCluster clients =
      new StreamCluster(cluster, Set.of(), createGraph(FIRST_RELAY, SECOND_RELAY, Logic.EMPTY));

  @Test
  void boundsRequestsBetweenSwappedKeyedRelays() {
    clients.sendSamples("source", 0, List.of(new StreamCluster.Sample(0, 0)), () -> {});
    simulation.runFor(Duration.ofSeconds(2));
    // After this edit, the sort holds a record of an older revision and requests heartbeats.
    Logic editedLogic = Logic.EMPTY.withNextVersion();
    clients.applyGraph(createGraph(FIRST_RELAY, SECOND_RELAY, editedLogic));
    simulation.runFor(Duration.ofSeconds(1));
    setPaused(true);
    clients.submitGraph(createGraph(SECOND_RELAY, FIRST_RELAY, editedLogic), false, () -> {});

    assertThat(countEvents()).as("events during the swap").isLessThan(MAX_EVENT_COUNT);

    setPaused(false);
    clients.releaseAndCheck();
    long requestCount = getTimeRequestCount();
    simulation.runFor(INTERVAL);
    assertThat(getTimeRequestCount()).as("requests after the swap").isEqualTo(requestCount);
  }

  private long getTimeRequestCount() {
    return simulation.getTopology().getMessageCount(ShuffleMessage.TimeRequest.class);
  }

  /** Runs for {@link #INTERVAL}, but stops at {@link #MAX_EVENT_COUNT} so that a livelock ends. */
  private long countEvents() {
    long startCount = simulation.getEventCount();
    simulation.tryRunUntil(
        () -> simulation.getEventCount() - startCount >= MAX_EVENT_COUNT, INTERVAL);
    return simulation.getEventCount() - startCount;
  }

  private void setPaused(boolean isPaused) {
    AdminCommand command =
        new AdminCommand.PauseEmitter(clients.names.getNodeId(JUNCTION), isPaused);
    CompletableFuture<Void> completion = new CompletableFuture<>();
    SimulatedRepairs.runCommand(
        cluster, clients.logAction(command), command, _ -> completion.complete(null));
    simulation.runUntil(completion::isDone, StreamCluster.CONVERGENCE_TIMEOUT);
  }

  private static StreamGraph createGraph(
      int upstreamRelay, int downstreamRelay, Logic consumerLogic) {
    return new StreamGraph(
        List.of(
            createIngestor(0, PARTITION_COUNT),
            createJunction(JUNCTION, createInputs(0), Logic.EMPTY),
            createReplicatedRelay(INPUT_RELAY, createInputs(JUNCTION)),
            createKeyedRelay(upstreamRelay, INPUT_RELAY),
            createKeyedRelay(downstreamRelay, upstreamRelay),
            createJunction(
                SORT, createInputs(downstreamRelay), Logic.EMPTY.withHolder(Holder.SORT_4)),
            createJunction(CONSUMER, createInputs(SORT), consumerLogic),
            createEmitter(1000, createInputs(CONSUMER), 1)));
  }

  private static StreamNode createKeyedRelay(int index, int inputIndex) {
    return new StreamNode(
        index, Kind.KEYED_RELAY, createInputs(inputIndex), PARTITION_COUNT, Logic.EMPTY, "");
  }
}
