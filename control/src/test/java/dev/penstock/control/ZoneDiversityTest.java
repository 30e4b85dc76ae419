package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createPipeline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Zone z0 has d0 and d3, z1 has d1, and z2 has d2. Timeouts are in simulated time. */
class ZoneDiversityTest {
  private static final int PIPELINE_COUNT = 12;

  private final ControlCluster cluster = new ControlCluster(2, 4);

  @Test
  void restoresZonesAfterADrainAndThenMovesNothing() {
    IntStream.range(0, PIPELINE_COUNT).forEach(i -> cluster.submitChange(createPipeline("p" + i)));
    drainServer("d1");
    assertThat(getZoneCounts()).containsOnly(2L);

    cluster.runCommand(new AdminCommand.DrainServer("d1", false));
    waitForThreeZones();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    List<?> assignments = getAssignments();
    cluster.simulation.runFor(Duration.ofSeconds(60));
    assertThat(getAssignments()).isEqualTo(assignments);
    assertThat(getZoneCounts()).containsOnly(3L);
  }

  @Test
  void limitsConcurrentCopiesAndKeepsPinnedPrimaries() {
    drainServer("d1");
    for (int index = 0; index < PIPELINE_COUNT; index++) {
      cluster.submitChange(createIngestor("p" + index + ".in", ",'server':'d3'"));
    }
    cluster.shared.laggingServers.add("d1");
    cluster.runCommand(new AdminCommand.DrainServer("d1", false));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getServer("d1").replicaCount()).isEqualTo(8);
    assertThat(getZoneCounts()).containsOnly(2L);

    cluster.shared.laggingServers.clear();
    waitForThreeZones();
    for (int index = 0; index < PIPELINE_COUNT; index++) {
      assertThat(cluster.getPrimary("p" + index + ".in")).isEqualTo("d3");
    }
  }

  @Test
  void takesAThirdReplicaDuringAZonesOutageAndGivesItUpAfterwards() {
    IntStream.range(0, PIPELINE_COUNT).forEach(i -> cluster.submitChange(createPipeline("p" + i)));
    cluster.simulation.getServer("d1").cutPower();
    cluster.simulation.runFor(Duration.ofSeconds(35));
    for (int index = 0; index < PIPELINE_COUNT; index++) {
      assertThat(cluster.getInstance("p" + index + ".in").replicas())
          .containsExactlyInAnyOrder("d0", "d2", "d3");
    }

    cluster.simulation.getServer("d1").start();

    waitForThreeZones();
  }

  private void drainServer(String server) {
    cluster.runCommand(new AdminCommand.DrainServer(server, true));
    cluster.pollUntil(() -> cluster.getServer(server).replicaCount() == 0, Duration.ofSeconds(20));
  }

  private void waitForThreeZones() {
    cluster.pollUntil(
        () -> getZoneCounts().stream().allMatch(count -> count == 3), Duration.ofSeconds(20));
  }

  private List<?> getAssignments() {
    return cluster.getItems(SliceItem.Log.class).stream().map(SliceItem.Log::assignment).toList();
  }

  private List<Long> getZoneCounts() {
    return IntStream.range(0, PIPELINE_COUNT)
        .mapToObj(index ->
            cluster.getInstance("p" + index + ".in").replicas().stream()
                .map(server -> cluster.getServer(server).info().zone())
                .distinct()
                .count())
        .toList();
  }
}
