package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.Operation;
import dev.penstock.slice.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays through a window whose live outputs depended on timing. */
final class ReplayTimingTest {
  private static final String WINDOW =
      "{'window': {'time': 'time', 'size': '100s', 'idleTimeout': '1h'}}";
  private static final String PASS = "{'filter': 'true'}";
  private static final String OTHER_PASS = "{'filter': 'size(key) > 0'}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void correctsAWindowThatWaitedFromBeforeTheRange() {
    ReplayJob replay = runReplay(repriceWaitingWindow());

    assertExact(replay);
    assertThat(getLatestValues("price")).containsExactly(1L, 1L);
  }

  @Test
  void correctsAWindowThatWaitedFromBeforeTheRangeWithoutAReport() {
    cluster.members.losesReport = report -> report instanceof Report.WindowsSplit;

    ReplayJob replay = runReplay(repriceWaitingWindow());

    assertRefused(replay, "the history lacks the junction's report");
    assertExact(runReplay(1));
    assertThat(getLatestValues("price")).containsExactly(1L, 1L);
    expectFailure("replay10-8", () -> assertExact(replay));
  }

  /**
   * The first window is complete before the returned revision, and leaves under the later bad
   * price.
   */
  private long repriceWaitingWindow() {
    cluster.applyChange(
        List.of(
            createIngestor("p.in"),
            createIngestor("p.other"),
            createJunction("p.lagging", "'other'", PASS),
            createJunction("p.window", "'in', 'lagging'", WINDOW),
            createPrice(1),
            createEmitter()));
    cluster.appendTimes("p.in", 1);
    cluster.setPaused("p.lagging", true);
    cluster.appendTimes("p.in", 150);
    cluster.applyChange(List.of(createIngestor("unrelated.in")));
    cluster.applyChange(List.of(createPrice(100)));
    cluster.setPaused("p.lagging", false);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.applyChange(List.of(createPrice(1)));
    cluster.appendTimes("p.in", 300);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(getLatestValues("price")).containsExactly(100L, 1L);
    return 2;
  }

  /**
   * The split part has the time of its record or of the change, so the next window can be its
   * duplicate.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheWindowBehindASplitPartWhoseTimeDecidesADuplicate(boolean isInWindowJunction) {
    String deduplicate = "{'deduplicate': {'fields': ['key'], 'within': '40s'}}";
    cluster.applyChange(
        List.of(
            createIngestor("p.in"),
            createJunction("p.clean", "'in'", PASS),
            createJunction(
                "p.window", "'clean'", isInWindowJunction ? WINDOW + ", " + deduplicate : WINDOW),
            createJunction("p.step", "'window'", isInWindowJunction ? PASS : deduplicate),
            createEmitter()));
    cluster.appendTimes("p.in", 1);
    cluster.simulation.runFor(Duration.ofSeconds(4));
    cluster.applyChange(List.of(createJunction("p.clean", "'in'", OTHER_PASS)));
    cluster.simulation.runFor(Duration.ofSeconds(37));
    cluster.appendTimes("p.in", 110, 300);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getOutputs()).hasSize(2);

    ReplayJob replay = runReplay(2);

    assertRefused(replay, "the key's within had passed");
    expectFailure("replay10-5", () -> assertExact(replay));
  }

  @Test
  void refusesDuplicatesAmongThePartsOfASplitInTheJunctionOfTheWindow() {
    cluster.applyChange(
        List.of(
            createIngestor("p.in"),
            createJunction("p.clean", "'in'", PASS),
            createJunction(
                "p.step",
                "'clean'",
                WINDOW + ", {'deduplicate': {'fields': ['windowStart'], 'within': '1h'}}"),
            createEmitter()));
    cluster.appendRecords("p.in", List.of("a", "b"));
    cluster.applyChange(List.of(createJunction("p.clean", "'in'", OTHER_PASS)));

    assertRefused(runReplay(1), "released by time");
  }

  private ReplayJob runReplay(long fromRevision) {
    String replayId = "from" + fromRevision;
    ReplayLeaseTest.submitReplay(
        cluster,
        ReplayLeaseTest.planReplay(
            cluster, replayId, fromRevision, ReplayRequest.UNLIMITED, true, false));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    return cluster.members.await(member -> member.control().getJobs().getReplay(replayId));
  }

  private static void assertExact(ReplayJob replay) {
    assertThat(replay.state()).as(replay.toString()).isEqualTo(ReplayJob.State.DONE);
    assertThat(replay.hasNoGaps()).as(replay.toString()).isTrue();
    assertThat(replay.parts()).allMatch(part -> part.counts().surplusCount() == 0);
  }

  private void assertRefused(ReplayJob replay, String cause) {
    assertThat(replay.isRefused()).as(replay.toString()).isTrue();
    assertThat(replay.parts().stream().map(ReplayPart::error).filter(Objects::nonNull))
        .anyMatch(error -> error.contains(cause));
    assertThat(cluster.members.history.correctionIndexes.isEmpty()).isTrue();
  }

  /** Returns the field's last value for each id, in the order of the first deliveries. */
  private Collection<Object> getLatestValues(String fieldName) {
    Map<String, Object> values = new LinkedHashMap<>();
    cluster.getOutputs().forEach(output -> values.put(output.id(), output.fields().get(fieldName)));
    return values.values();
  }

  private static Operation createIngestor(String nodeId) {
    return createNode(nodeId, "data-1", "'partitions': 1, " + INGESTOR);
  }

  private static Operation createPrice(int price) {
    return createJunction("p.step", "'window'", "{'set': {'price': " + price + "}}");
  }

  private static Operation createJunction(String nodeId, String inputs, String steps) {
    return createNode(
        nodeId,
        "data-2",
        "'kind': 'junction', 'inputs': [%s], 'steps': [%s]".formatted(inputs, steps));
  }

  private static Operation createEmitter() {
    return SequencedCluster.createEmitter("p.out", "data-3", "step", 0);
  }
}
