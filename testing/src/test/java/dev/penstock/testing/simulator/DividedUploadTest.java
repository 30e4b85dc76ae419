package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.FeederCluster.createBatch;
import static dev.penstock.testing.simulator.FeederCluster.createIngestor;
import static dev.penstock.testing.simulator.FeederCluster.createRelay;
import static dev.penstock.testing.simulator.FeederCluster.createTotals;
import static dev.penstock.testing.simulator.FeederCluster.findMeter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first upload of a feeder has meters in two partitions, which store it at different times. */
final class DividedUploadTest {
  /**
   * An even seed cuts the link between the primaries, and an odd one stops the second partition.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 7, 13, 17, 33})
  void completesTheWindowsWithAPartThatAFaultDelays(long seed) {
    FeederCluster feeder = new FeederCluster(seed);
    Operation.Put pinned = (Operation.Put) createIngestor("a", "meter", ", 'partitions': 2");
    feeder.startGraph(
        Operation.put("p.a", pinned.definitionJson().replace("\"server\": \"data-1\", ", "")),
        createRelay("'a'"),
        createTotals("'byFeeder'", "1h"));
    NodePlacement ingestor = feeder.cluster.getNode("p.a");
    String firstServer = ingestor.instances().get(0).primary();
    String secondServer = ingestor.instances().get(1).primary();
    assertThat(firstServer).isNotEqualTo(secondServer);

    if (seed % 2 == 0) {
      feeder
          .cluster
          .simulation
          .getTopology()
          .partition(List.of(firstServer), List.of(secondServer));
    } else {
      ingestor.instances().get(1).replicas().stream()
          .filter(server -> !server.equals(firstServer))
          .forEach(feeder.cluster.simulation.getTopology()::isolate);
    }
    AppendRequest request =
        new AppendRequest(
            ingestor.nodeKey(),
            "h:site",
            1,
            -1,
            0,
            createBatch(findMeter(0, 2), 0, 1, 2),
            0,
            List.of(
                new EncodedShare(
                    ingestor.nodeKey() + 1,
                    BatchCodec.encode(createBatch(findMeter(1, 2), 0, 1, 2)))));
    feeder.cluster.members.runOn(
        firstServer, member -> member.dataPlane().getPartitions().append(request, _ -> {}));
    feeder.cluster.simulation.runFor(Duration.ofSeconds(10));
    feeder.cluster.simulation.getTopology().heal();

    assertThat(feeder.awaitWindows()).containsExactly("0 2 false", "1 2 false");
  }

  @Test
  void completesTheWindowsWithAPartThatItsClientSendsSeparately() {
    FeederCluster feeder = new FeederCluster(1);
    feeder.startGraph(
        createIngestor("a", "meter", ", 'partitions': 2"),
        createRelay("'a'"),
        createTotals("'byFeeder'", "1h"));
    feeder.sendMinutes("a", findMeter(0, 2), 0, 1, 2);
    feeder.cluster.simulation.runFor(Duration.ofSeconds(10));
    feeder.sendMinutes("a", findMeter(1, 2), 0, 1, 2);
    List<String> windows = feeder.awaitWindows();

    assertThat(windows).isNotEmpty();
    expectFailure("J15", () -> assertThat(windows).containsExactly("0 2 false", "1 2 false"));
  }
}
