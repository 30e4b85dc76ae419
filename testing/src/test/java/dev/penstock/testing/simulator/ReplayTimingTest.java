package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.Operation;
import dev.penstock.operator.expression.ExpressionVersion;
import dev.penstock.simulation.SimulatedServer;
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

/** Replays whose live outputs depended on timing, or on the release. */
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
    splitLongAfterARecord(
        isInWindowJunction ? WINDOW + ", " + deduplicate : WINDOW,
        isInWindowJunction ? PASS : deduplicate);
    assertThat(cluster.getOutputs()).hasSize(2);

    ReplayJob replay = runReplay(2);

    assertRefused(replay, "the key's within had passed");
    expectFailure("replay10-5", () -> assertExact(replay));
  }

  /** The time of the split part decides whether the count has expired at the next window. */
  @Test
  void keepsTheCountBehindASplitPartWhoseTimeDecidesAnExpiry() {
    splitLongAfterARecord(
        WINDOW,
        "{'state': {'n': {'initial': 0, 'update': 'state.n + 1', 'expireAfter': '40s'}}}, {'set': {'n': 'state.n'}}");
    assertThat(getLatestValues("n")).containsExactly(1L, 1L);

    ReplayJob replay = runReplay(2);

    assertRefused(replay, "the key's expireAfter had passed");
    expectFailure("ops9-1", () -> assertExact(replay));
  }

  /** The second window leaves over 40 s after the first record, and less after the split. */
  private void splitLongAfterARecord(String windowSteps, String laterSteps) {
    cluster.applyChange(
        List.of(
            createIngestor("p.in"),
            createJunction("p.clean", "'in'", PASS),
            createJunction("p.window", "'clean'", windowSteps),
            createJunction("p.step", "'window'", laterSteps),
            createEmitter()));
    cluster.appendTimes("p.in", 1);
    cluster.simulation.runFor(Duration.ofSeconds(4));
    cluster.applyChange(List.of(createJunction("p.clean", "'in'", OTHER_PASS)));
    cluster.simulation.runFor(Duration.ofSeconds(37));
    cluster.appendTimes("p.in", 110, 300);
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }

  /** The idle timeout divides the live window, and the records that it lacked join the parts. */
  @Test
  void replacesBothPartsOfAWindowThatOnlyTheBadChangeDivided() {
    String window = WINDOW.replace("1h", "10s");
    cluster.applyChange(
        List.of(
            createIngestor("p.in"),
            createJunction("p.step", "'in'", "{'filter': 'int(time) % 10 == 0'}, " + window),
            createEmitter()));
    for (long seconds = 0; seconds <= 10; seconds++) {
      cluster.appendTimes("p.in", seconds);
      cluster.simulation.runFor(Duration.ofSeconds(2));
    }
    cluster.applyChange(List.of(createJunction("p.step", "'in'", PASS + ", " + window)));
    assertThat(getLatestValues("recordCount")).containsExactly(1L, 1L);

    ReplayJob replay = runReplay(1);

    assertRefused(replay, "more parts than their corrections");
    expectFailure("repair-13", () -> assertExact(replay));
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

  @Test
  void warmsUpWithTheFunctionsOfAnEarlierRelease() {
    upgradeLabels();
    cluster.applyChange(List.of(createCounter("true"), createEmitter()));
    cluster.appendTimes("p.in", 1, 2);
    cluster.applyChange(List.of(createCounter("false")));
    cluster.appendTimes("p.in", 3);
    cluster.applyChange(List.of(createCounter("size(key) > 0")));

    assertExact(runReplay(3));

    assertThat(getLatestValues("n")).containsExactly(1L, 2L, 3L);
  }

  /** The delivered window has the id of the second record, because the first was dropped. */
  @Test
  void findsTheIdOfAWindowWithTheFunctionsOfAnEarlierRelease() {
    upgradeLabels();
    cluster.applyChange(
        List.of(
            createJunction("p.step", "'labels'", "{'filter': 'int(time) > 1'}, " + WINDOW),
            createEmitter()));
    cluster.appendTimes("p.in", 1, 2);
    cluster.applyChange(List.of(createJunction("p.step", "'labels'", PASS + ", " + WINDOW)));

    assertExact(runReplay(2));

    assertThat(getLatestValues("recordCount")).containsExactly(2L);
  }

  /** Adds a junction that formats a null, on which one from after the upgrade fails. */
  private void upgradeLabels() {
    cluster.members.maxExpressionVersion = ExpressionVersion.NULL_AWARE;
    restartServers();
    cluster.applyChange(
        List.of(
            createIngestor("p.in"),
            createJunction(
                "p.labels",
                "'in'",
                "{'set': {'note': 'size(key) > 1 ? key : null'}}, {'set': {'label': '\\'%s\\'.format([note])'}}")));
    cluster.members.maxExpressionVersion = Integer.MAX_VALUE;
    restartServers();
  }

  private void restartServers() {
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(20));
  }

  private static Operation createCounter(String condition) {
    return createJunction(
        "p.step",
        "'labels'",
        "{'filter': '%s'}, {'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}"
            .formatted(condition));
  }

  private ReplayJob runReplay(long fromRevision) {
    String replayId = "from" + fromRevision;
    ReplayLeaseTest.submitReplay(
        cluster,
        ReplayLeaseTest.planReplay(
            cluster, replayId, fromRevision, Long.MAX_VALUE, ReplayRequest.UNLIMITED, true, false));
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
