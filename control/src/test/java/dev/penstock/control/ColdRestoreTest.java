package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Control servers that start with the time of a cold backup. */
final class ColdRestoreTest {
  private final ControlCluster cluster = new ControlCluster(1, 3);

  @Test
  void startsOneEpochForEachBackup() {
    cluster.submitChange(createIngestor("p.in", ""));

    RestoreEpoch first = restartFromBackup(1000);
    assertThat(first.isRestored()).isTrue();
    assertThat(restartFromBackup(1000)).isEqualTo(first);
    assertThat(restartFromBackup(2000).getMinRecordNumber())
        .isGreaterThan(first.getMinRecordNumber());
    assertThat(cluster.getItems(SliceItem.Log.class))
        .filteredOn(log -> log.nodeId().equals("p.in"))
        .isNotEmpty()
        .allMatch(log ->
            log.restoreGaps().stream()
                .map(RestoreGap::cutNanos)
                .toList()
                .equals(List.of(1000L, 2000L)));
  }

  @Test
  void locatesNoIngestorWithoutTheGap() {
    cluster.submitChange(createIngestor("p.in", ""));
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.coldBackupNanos = 1000L;
    cluster.simulation.startAll();

    List<Integer> gapCounts = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      var _ =
          cluster
              .getClient()
              .locateIngestor("p.in")
              .thenAccept(location -> gapCounts.add(location.restoreGaps().size()));
      cluster.simulation.runFor(Duration.ofMillis(2));
    }
    assertThat(gapCounts).containsOnly(1);
  }

  private RestoreEpoch restartFromBackup(long backupNanos) {
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.coldBackupNanos = backupNanos;
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return RestoreEpoch.fromGeneration(cluster.getInstance("p.in").generation());
  }
}
