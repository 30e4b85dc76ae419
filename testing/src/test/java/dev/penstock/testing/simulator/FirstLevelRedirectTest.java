package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.graph.Operation;
import dev.penstock.testing.KnownBugs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FirstLevelRedirectTest {
  /** A command of release 0.2.0 has no limits, and must give the state that it gave there. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void storesSuffixedRangesOnlyForACommandOfThisRelease(boolean hasLimits, int expectedCount) {
    assertThat(countRangesAfterRedirect(hasLimits)).isEqualTo(expectedCount);
  }

  /** A replay restores the suffix only in the ranges that the control plane reports. */
  @Test
  void reportsTheSuffixedRangeOfAFirstReleaseRedirect() {
    int rangeCount = countRangesAfterRedirect(false);

    KnownBugs.expectFailure("operator-50", () -> assertThat(rangeCount).isEqualTo(1));
  }

  @Test
  void storesTheSuffixedRangeOfAChangeThatRedirects() {
    SequencedCluster cluster = createBacklog();

    cluster.applyChange(
        createEmitter("p.moved", "data-3", "in", 1), new Operation.RedirectBacklog());

    assertThat(countRanges(cluster)).isOne();
  }

  /** The command of release 0.2.0 cannot accept a reordering. */
  @Test
  void refusesNoMoveToAnAlias() {
    SequencedCluster cluster = createBacklog();
    List<Operation> move = List.of(createEmitter("p.moved", "data-3", "in", 3));
    ChangeRequest request =
        new ChangeRequest("move", "operator", "", null, null, false, move)
            .withOrderConflicts(Map.of("p.moved", "lag"));

    assertThat(
            cluster
                .scripted
                .members
                .await(member -> member.control().submitChange(request))
                .refusal())
        .isNull();
  }

  private static SequencedCluster createBacklog() {
    SequencedCluster cluster = SequencedCluster.createUnfinalized(1);
    cluster.stalledDestinations.add(2);
    cluster.applyChange(
        createIngestor("p.in", 1),
        createEmitter("p.other", "data-2", "in", 1),
        createEmitter("p.moved", "data-3", "in", 2));
    cluster.appendRecords("p.in", 1);
    return cluster;
  }

  private static int countRangesAfterRedirect(boolean hasLimits) {
    SequencedCluster cluster = createBacklog();
    cluster.applyChange(createEmitter("p.moved", "data-3", "in", 3));

    cluster.runCommand(
        new AdminCommand.RedirectBacklog(
            "p.moved",
            2,
            "1",
            "{\"destination\":1}",
            hasLimits ? AdminCommand.RepairLimits.NONE : null));

    return countRanges(cluster);
  }

  private static int countRanges(SequencedCluster cluster) {
    return cluster
        .scripted
        .members
        .await(member -> member.control().getNodeFlows("p.moved"))
        .suffixedRanges()
        .size();
  }
}
