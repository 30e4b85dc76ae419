package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class InitialSinkWindowTest {
  @Test
  void keepsTheBacklogOfAStalledSinkInTheLogAfterAFailover() {
    SequencedCluster cluster = new SequencedCluster(1);
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.out", "data-5", "in", 1));
    cluster.stalledDestinations.add(1);
    for (int i = 0; i < 20; i++) {
      cluster.appendRecords("p.in", 4);
    }
    cluster.simulation.getServer("data-5").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 80));

    // A simulated sink receives everything that is in flight at one instant.
    List<Long> inFlightCounts =
        List.copyOf(
            cluster.scripted.getOutputs().stream()
                .collect(
                    Collectors.groupingBy(
                        RunHistory.Output::timeNanos, TreeMap::new, Collectors.counting()))
                .values());
    assertThat(inFlightCounts.getFirst()).isLessThanOrEqualTo(Collections.max(inFlightCounts) / 2);
  }
}
