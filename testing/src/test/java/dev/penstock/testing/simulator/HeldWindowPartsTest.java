package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.StreamNode.createEmitter;
import static dev.penstock.testing.simulator.StreamNode.createIngestor;
import static dev.penstock.testing.simulator.StreamNode.createInputs;
import static dev.penstock.testing.simulator.StreamNode.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.Simulation;
import dev.penstock.testing.simulator.StreamNode.Holder;
import dev.penstock.testing.simulator.StreamNode.Logic;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A sink observes a sort that holds records through the split of a window. Seeds seldom do that.
 */
final class HeldWindowPartsTest {
  private static final Logic WINDOW = Logic.EMPTY.withHolder(Holder.WINDOW_16);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      SimulatedCluster.createWithDefaultExecution(simulation, 3);
  private final StreamCluster clients = new StreamCluster(cluster, Set.of(), createGraph(WINDOW));

  @Test
  void addsPartsOnlyForTheHeldRecordsAndNeedsNoOption() {
    sendSeconds(0, 10);
    clients.applyGraph(createGraph(WINDOW.withNextVersion()));
    sendSeconds(10, 20);

    clients.releaseAndCheck();
    assertThat(cluster.history.outputs)
        .filteredOn(output -> output.destination() == 2 && output.revision() == 1)
        .hasSizeGreaterThan(1);
  }

  private void sendSeconds(long start, long end) {
    clients.sendSamples(
        "source",
        0,
        LongStream.range(start, end)
            .mapToObj(second -> new StreamCluster.Sample(0, second))
            .toList(),
        () -> {});
    simulation.runFor(Duration.ofSeconds(2));
  }

  private static StreamGraph createGraph(Logic window) {
    return new StreamGraph(
        List.of(
            createIngestor(0, 1),
            createJunction(1, createInputs(0), Logic.EMPTY.withHolder(Holder.SORT_4)),
            createJunction(2, createInputs(1), window),
            createEmitter(1000, createInputs(1), 1),
            createEmitter(1001, createInputs(2), 2)));
  }
}
