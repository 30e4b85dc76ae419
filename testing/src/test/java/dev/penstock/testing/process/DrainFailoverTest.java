package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The primary of each kind of node is killed, or paused and resumed, in each phase of a change. */
final class DrainFailoverTest extends ClusterFixture {
  private static final String VICTIM = PhaseHolder.RUNNING;
  private static final int MAX_HOLD_COUNT = 3;
  private static final List<String> CHAIN = List.of("in", "tag", "count", "buffer", "relay", "out");

  DrainFailoverTest() {
    super(PhaseHolder.DATA_SERVER_COUNT, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "PREPARING, false",
    "COMMITTED, false",
    "ACTIVE, false",
    "PREPARING, true",
    "COMMITTED, true",
    "ACTIVE, true"
  })
  void finishesTheDrain(PhaseHolder.Phase phase, boolean kills) throws IOException {
    // Every other node of a chain fails, so the two chains cover each kind beside a live neighbor.
    List<CheckedPipeline> pipelines =
        List.of(
            startPipeline(pinAlternately(0, PhaseHolder.SECOND)),
            startPipeline(pinAlternately(1, PhaseHolder.FIRST)),
            startPipeline(Map.of("in", PhaseHolder.SECOND)));
    List<String> victimNodeIds =
        IntStream.range(0, CHAIN.size())
            .mapToObj(index -> pipelines.get(index % 2).getId(CHAIN.get(index)))
            .toList();
    PhaseHolder holder = holdChangeOnVictim(pipelines, victimNodeIds, phase);

    if (kills) {
      cluster.killServer(VICTIM);
    } else {
      cluster.pauseServer(VICTIM);
    }
    holder.assertHeld();
    holder.releaseChange();
    sink.acceptAll();
    for (String nodeId : victimNodeIds) {
      waitUntil(nodeId + " has left " + VICTIM, () -> !cluster.getPrimary(nodeId).equals(VICTIM));
    }
    if (!kills) {
      cluster.resumeServer(VICTIM);
    }

    pipelines.forEach(CheckedPipeline::waitForDelivery);
    holder.getChange().waitUntilRetired();
  }

  /**
   * Holds a change while the nodes are on the victim. On a busy machine the leader can move them
   * off it as a slow server. They cannot return during the hold, so another change is then held.
   */
  private PhaseHolder holdChangeOnVictim(
      List<CheckedPipeline> pipelines, List<String> nodeIds, PhaseHolder.Phase phase)
      throws IOException {
    for (int attemptIndex = 0; attemptIndex < MAX_HOLD_COUNT; attemptIndex++) {
      long slownessCount = cluster.countSlownessReports(VICTIM);
      waitUntil(nodeIds + " are on " + VICTIM, () -> areOnVictim(nodeIds));
      Change change = createChange();
      for (CheckedPipeline pipeline : pipelines) {
        sink.setMode(pipeline.getId("out"), RecordingSink.Mode.STALL);
        pipeline.waitForReceipts();
        pipeline.putEmitter(pipeline.editTag(change), "out", "csv");
      }
      PhaseHolder holder = PhaseHolder.submitAndHold(cluster, change, phase);
      if (areOnVictim(nodeIds)) {
        return holder;
      }
      assertThat(cluster.countSlownessReports(VICTIM))
          .as("nodeIds=%s left %s, which needs a report of its slowness", nodeIds, VICTIM)
          .isGreaterThan(slownessCount);
      holder.releaseChange();
    }
    throw new AssertionError(
        "nodeIds=%s left %s in each of %d holds".formatted(nodeIds, VICTIM, MAX_HOLD_COUNT));
  }

  private boolean areOnVictim(List<String> nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      if (!cluster.getPrimary(nodeId).equals(VICTIM)) {
        return false;
      }
    }
    return true;
  }

  /** Pins the nodes whose index has the given parity to the victim. */
  private static Map<String, String> pinAlternately(int parity, String otherServer) {
    Map<String, String> serverByNode = new HashMap<>();
    for (int index = 0; index < CHAIN.size(); index++) {
      serverByNode.put(CHAIN.get(index), index % 2 == parity ? VICTIM : otherServer);
    }
    return serverByNode;
  }
}
