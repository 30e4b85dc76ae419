package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.log.storage.OffsetRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@link LogExporter} and {@link LogImporter}. */
class BackupTest {
  private static final List<String> REPLICAS = List.of("a", "b", "c");
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LogCluster cluster = new LogCluster(1, LogConfig.createSmall(), REPLICAS);
  private final LogServer primary = cluster.getServer("a");
  private final LogExporter exporter = primary.service.getExporter();
  private final List<List<LogCut>> confirmations = new ArrayList<>();

  @BeforeEach
  void createLog() {
    cluster.createLog(1, REPLICAS);
    cluster.commitEntries(1, 3, 100);
  }

  @Test
  void commitsUpToTheCutAndNothingBeyondItUntilResumed() {
    primary.appendEntry(1, 100);
    assertThat(exporter.cutLogs(7, HOLD_NANOS))
        .containsExactly(new LogCut(1, 1, 0, 5, OffsetRanges.EMPTY));
    primary.appendEntry(1, 100);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(primary.getLog(1).getCommitOffset()).isEqualTo(5);

    exporter.resumeCommits(7, confirmations::add);
    cluster.waitUntil(() -> primary.getLog(1).getCommitOffset() == 6);
    assertThat(confirmations).containsExactly(List.of(new LogCut(1, 1, 0, 5, OffsetRanges.EMPTY)));
  }

  @Test
  void anExpiredHoldResumesCommitsAndVoidsTheCut() {
    exporter.cutLogs(7, HOLD_NANOS);
    cluster.commitEntries(1, 1, 100);
    assertThatThrownBy(() -> exporter.resumeCommits(7, confirmations::add))
        .hasMessageContaining("before all logs were cut");
  }

  @Test
  void aDeposedPrimaryDoesNotConfirmItsCut() {
    exporter.cutLogs(7, HOLD_NANOS);
    cluster.assignPrimary(1, "b");
    cluster.waitUntil(() -> cluster.isServing(1) && primary.serving.isEmpty());
    exporter.resumeCommits(7, confirmations::add);
    assertThat(confirmations).containsExactly(List.of());
  }

  @Test
  void defersReleasesAndOtherBackupsUntilTheLeaseExpires() {
    exporter.cutLogs(7, 0);
    primary.releaseBefore(1, 3);
    assertThat(primary.getLog(1).getReleaseOffset()).isZero();
    assertThatThrownBy(() -> exporter.renewBackup(8)).hasMessageContaining("another backup");

    cluster.waitUntil(() -> primary.getLog(1).getReleaseOffset() == 3);
    assertThat(exporter.cutLogs(8, 0)).containsExactly(new LogCut(1, 1, 3, 4, OffsetRanges.EMPTY));
  }

  @Test
  void cutsWithoutReleasedRangesAndDefersLaterOnes() {
    primary.getLog(1).releaseRanges(OffsetRanges.of(1, 2));
    assertThat(exporter.cutLogs(7, 0))
        .containsExactly(new LogCut(1, 1, 0, 4, OffsetRanges.of(1, 2)));
    primary.getLog(1).releaseRanges(OffsetRanges.of(2, 3));
    assertThat(primary.getLog(1).findUnreleasedOffset(1)).isEqualTo(2);

    exporter.finishLog(7, 1);
    assertThat(primary.getLog(1).findUnreleasedOffset(1)).isEqualTo(3);
  }

  @Test
  void keepsARemovedLogUntilItIsCopied() {
    exporter.cutLogs(7, 0);
    primary.service.removeLog(1);
    List<List<byte[]>> reads = new ArrayList<>();
    exporter.readEntries(1, 0, 1 << 20, reads::add);
    cluster.waitUntil(() -> !reads.isEmpty());
    assertThat(reads.getFirst()).hasSize(4);

    exporter.finishLog(7, 1);
    exporter.readEntries(1, 0, 1 << 20, reads::add);
    assertThat(reads.getLast()).isEmpty();
  }

  @Test
  void anImportedLogContinuesAtItsOffsets() {
    List<String> syncedServers = new ArrayList<>();
    byte[] payload = {1, 2, 3};
    cluster.checker.recordRelease(2, OffsetRanges.of(0, 1000));
    cluster.checker.recordEntry(2, 1000, payload);
    for (String name : REPLICAS) {
      LogImporter importer = cluster.getServer(name).service.getImporter();
      importer.resetImport(9);
      cluster.waitUntilConverged();
      assertThat(importer.tryImportEntries(9, 1, 4, 0, List.of(), () -> {})).isFalse();
      assertThat(
              importer.tryImportEntries(
                  9, 2, 4, 1000, List.of(payload), () -> syncedServers.add(name)))
          .isTrue();
      assertThatThrownBy(() -> importer.tryImportEntries(9, 2, 4, 1000, List.of(payload), () -> {}))
          .hasMessageContaining("continues at offset=1001");
      assertThatThrownBy(() -> importer.checkImport(10)).hasMessageContaining("another restore");
    }
    cluster.waitUntil(() -> syncedServers.size() == REPLICAS.size());

    cluster.assignments.put(
        2L, new LogAssignment(2, 4, "b", REPLICAS, List.of(), List.of(), Map.of(), List.of()));
    cluster.assignPrimary(2, "b");
    cluster.commitEntries(2, 1, 100);
    cluster.waitUntilConverged();
    assertThat(cluster.getServer("c").getLog(2).getStartOffset()).isEqualTo(1000);
    assertThat(cluster.getServer("c").getReadOffset(2)).isEqualTo(1003);
  }
}
