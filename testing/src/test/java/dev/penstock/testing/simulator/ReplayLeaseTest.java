package dev.penstock.testing.simulator;

import static dev.penstock.server.response.Futures.awaitResult;
import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.Operation;
import dev.penstock.server.replay.ReplayContext;
import dev.penstock.server.replay.ReplayPlanner;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays that are cancelled or superseded during a fault. */
final class ReplayLeaseTest {
  private static final int RECORD_COUNT = 400;
  private static final List<String> POINT_KEYS =
      IntStream.range(0, 20).mapToObj(index -> "k" + index).toList();

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @CsvSource({"data-1, true", "data-2, true", "data-2, false"})
  void deliversNothingAfterItsCorrections(String emitterServer, boolean cancels) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createJunction(1),
            createNode(
                "p.out",
                emitterServer,
                "'kind': 'emitter', 'inputs': ['step'], 'sink': {'destination': 0}")));
    cluster.appendRecords(
        "p.in", IntStream.range(0, RECORD_COUNT).mapToObj(index -> "k" + index).toList());
    cluster.applyChange(List.of(createJunction(2)));
    startReplay("first", 100, false);
    cluster.simulation.runUntil(
        () -> !cluster.members.history.correctionIndexes.isEmpty(), Duration.ofSeconds(5));
    cluster.simulation.runFor(Duration.ofMillis(100));

    cluster.simulation.getServer("data-1").pause();
    if (cancels) {
      cluster.members.awaitAt(
          () -> "data-4",
          member ->
              member.control().getJobs().setReplayRunning("cancel", "operator", "first", false));
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.applyChange(List.of(createJunction(3)));
    startReplay("second", ReplayRequest.UNLIMITED, false);
    cluster.simulation.runUntil(
        () -> getLatestValues().values().stream().allMatch(value -> value.equals(3L)),
        Duration.ofSeconds(20));
    cluster.simulation.getServer("data-1").resume();
    cluster.simulation.runFor(Duration.ofSeconds(15));

    assertThat(getLatestValues().values()).hasSize(RECORD_COUNT).containsOnly(3L);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void continuesWithTheWholeStateAfterAFailedInstallationIsCancelled(boolean awaitsReset) {
    failInstallation(startInstallation(awaitsReset));

    cancelInstallation("cancel");
    cluster.appendRecords("p.in", List.of("k"));
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(getReplay("install").state()).isEqualTo(ReplayJob.State.CANCELLED);
    assertThat(getLatestValues().values()).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertThat(cluster.getOutputs()).hasSize(3);
  }

  @Test
  void finishesACancelledInstallationOnceItsServersReturn() {
    List<String> stateServers = startInstallation(true);
    failInstallation(stateServers);
    stateServers.forEach(name -> cluster.simulation.getServer(name).kill());
    cancelInstallation("cancel");
    cluster.simulation.runFor(Duration.ofMinutes(2));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    cluster.appendRecords("p.in", List.of("k"));
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(getReplay("install").state()).isEqualTo(ReplayJob.State.CANCELLED);
    assertThat(getLatestValues().values()).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  /** The layout with the first records is deleted while the failed installation waits. */
  @Test
  void finishesACancelledInstallationAfterTheRetentionOfItsRecords() {
    createCounter();
    cluster.applyChange(
        List.of(createNode("p.in", "data-1", "'retention': '1m', 'partitions': 2, " + INGESTOR)));
    failInstallation(installState(true));

    cancelInstallation("cancel");
    cluster.simulation.runFor(Duration.ofSeconds(20));
    cluster.submitToKeyPartition(
        cluster.getNode("p.in"), ScriptedCluster.createBatch(List.of("k")));
    cluster.simulation.runFor(Duration.ofSeconds(20));

    Collection<Object> counts = getLatestValues().values();
    assertThat(counts).as("no count of an incomplete state").doesNotHaveDuplicates();
    expectFailure("J37", () -> assertThat(counts).containsExactlyInAnyOrder(1L, 2L, 3L));
  }

  @Test
  void finishesAReplayThatWasStoredWithoutAVerification() {
    createCounter();
    ReplayJob planned = planReplay(cluster, "former", ReplayRequest.UNLIMITED, true, false);

    submitWithoutVerification(planned, planned.parts().getFirst().next());

    assertThat(getReplay("former").state()).isEqualTo(ReplayJob.State.DONE);
    assertThat(getReplay("former").parts().getFirst().counts().outputCount()).isEqualTo(2);
  }

  /** Release 0.4.0 stored only the range itself, and no range of later corrections. */
  @Test
  void keepsALaterInfluxCorrectionInAReplayThatWasStoredWithoutAVerification() {
    createPointPipeline();
    cluster.appendRecords("p.in", List.of("k"));
    cluster.applyChange(List.of(createJunction(2)));
    cluster.appendRecords("p.in", List.of("k"));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    String correctionId = cluster.getOutputs().getLast().id();
    ReplayJob planned = planReplay(cluster, "former", 1, 2, ReplayRequest.UNLIMITED, false, false);
    String next = planned.parts().getFirst().next();

    submitWithoutVerification(planned, next.substring(0, next.lastIndexOf('_')));

    assertThat(getReplay("former").state()).isEqualTo(ReplayJob.State.DONE);
    assertThat(getLatestValues().values()).containsOnly(2L);
    assertThat(cluster.getOutputs().getLast().id()).isEqualTo(correctionId);
  }

  /** The correction of the last point arrives before the replay has reached that point. */
  @Test
  void keepsAnInfluxCorrectionThatArrivesDuringAReplayWithoutAnEnd() {
    createPointPipeline();
    cluster.appendRecords("p.in", POINT_KEYS);
    cluster.applyChange(List.of(createJunction(2)));
    startReplay("open", 2, false);
    cluster.appendRecords("p.in", List.of("k19"));
    cluster.simulation.runFor(Duration.ofSeconds(30));

    List<String> ids = listPointIds("k19");
    assertThat(getReplay("open").state()).isEqualTo(ReplayJob.State.DONE);
    expectFailure("ops11-4", () -> assertThat(ids.getLast()).isNotEqualTo(ids.getFirst()));
  }

  /**
   * All records of a key have one point, and arrive at least as fast as the replay delivers them.
   */
  @ParameterizedTest
  @CsvSource({
    "false, false, 500",
    "false, true, 500",
    "true, false, 500",
    "false, false, 200",
    "true, true, 200"
  })
  void endsAnInfluxReplayBesideASourceThatRepeatsATimestamp(
      boolean hasState, boolean isMerged, int periodMillis) {
    startClosedPointReplay(hasState, isMerged);

    for (int count = 0;
        count < 2000 && getReplay("closed").state() != ReplayJob.State.DONE;
        count++) {
      cluster.appendRecords("p.in", List.of("k0"));
      cluster.simulation.runFor(Duration.ofMillis(periodMillis));
    }

    assertThat(getReplay("closed").state()).isEqualTo(ReplayJob.State.DONE);
    assertThat(getReplay("closed").toString()).contains("repeating a timestamp");
  }

  /** The second correction of the last point arrives while the replay delivers the first ones. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keepsAnInfluxCorrectionThatArrivesDuringReplayedCorrections(
      boolean hasState, boolean isMerged) {
    startClosedPointReplay(hasState, isMerged);
    cluster.appendRecords("p.in", POINT_KEYS);
    cluster.simulation.runFor(Duration.ofSeconds(15));
    cluster.appendRecords("p.in", List.of("k19"));
    cluster.simulation.runFor(Duration.ofSeconds(40));

    List<String> ids = listPointIds("k19");
    assertThat(getReplay("closed").state()).isEqualTo(ReplayJob.State.DONE);
    assertThat(ids.getLast()).isEqualTo(ids.stream().distinct().toList().get(2));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void deliversLaterInfluxCorrectionsAfterAMoveOfTheIngestor(boolean hasState, boolean isMerged) {
    startClosedPointReplay(hasState, isMerged);
    cluster.appendRecords("p.in", List.of("k19"));
    cluster.simulation.runFor(Duration.ofSeconds(2));

    var instance = cluster.getNode("p.in").instances().getFirst();
    String target =
        instance.replicas().stream()
            .filter(name -> !name.equals(instance.primary()))
            .findFirst()
            .orElseThrow();
    cluster.members.await(member ->
        member.control().runCommand("operator", new AdminCommand.MovePrimary("p.in", 0, target)));
    cluster.simulation.runFor(Duration.ofSeconds(60));

    List<String> ids = listPointIds("k19");
    assertThat(getReplay("closed").state()).isEqualTo(ReplayJob.State.DONE);
    assertThat(ids.getLast()).isNotEqualTo(ids.getFirst());
  }

  private List<String> listPointIds(String key) {
    return cluster.getOutputs().stream()
        .filter(output -> key.equals(output.fields().get("key")))
        .map(RunHistory.Output::id)
        .toList();
  }

  /** Replays {@link #POINT_KEYS} at 2 records per second. A second ingestor stays idle. */
  private void startClosedPointReplay(boolean hasState, boolean isMerged) {
    String state = hasState ? "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, " : "";
    IntFunction<Operation> junction =
        value ->
            createNode(
                "p.step",
                "data-3",
                "'kind': 'junction', 'inputs': ['in'%s], 'steps': [%s{'set': {'n': %d}}]"
                    .formatted(isMerged ? ", 'other'" : "", state, value));
    createPointPipeline(
        createNode("p.other", "data-1", "'partitions': 1, " + INGESTOR), junction.apply(1));
    cluster.appendRecords("p.in", POINT_KEYS);
    cluster.applyChange(List.of(junction.apply(2)));
    submitReplay(cluster, planReplay(cluster, "closed", 1, 2, 2, hasState, false));
  }

  private void createPointPipeline() {
    createPointPipeline(createJunction(1));
  }

  private void createPointPipeline(Operation... nodes) {
    cluster.applyChange(
        Stream.concat(
                Stream.of(nodes),
                Stream.of(
                    Operation.put(
                        "p.in", ("{'partitions': 1, " + INGESTOR + "}").replace('\'', '"')),
                    createNode(
                        "p.out",
                        "data-1",
                        "'kind': 'emitter', 'inputs': ['step'], 'format': 'influx', 'tags': [], 'sink': {'destination': 0}")))
            .toList());
  }

  private void submitWithoutVerification(ReplayJob planned, String next) {
    ReplayPart part = planned.parts().getFirst();
    submitReplay(
        cluster,
        planned.withParts(
            planned.request().revision(),
            List.of(
                new ReplayPart(
                    part.server(),
                    part.phase(),
                    next,
                    1,
                    part.counts(),
                    List.of(),
                    0,
                    null,
                    null))));
    cluster.simulation.runFor(Duration.ofSeconds(20));
  }

  private void createCounter() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createNode(
                "p.step",
                "data-3",
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}]"),
            SequencedCluster.createEmitter("p.out", "data-1", "step", 0)));
    cluster.appendRecords("p.in", List.of("k", "k"));
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }

  private List<String> startInstallation(boolean awaitsReset) {
    createCounter();
    return installState(awaitsReset);
  }

  /** Returns the servers with the junction's state, except that of the ingestor. */
  private List<String> installState(boolean awaitsReset) {
    long revision = getRevision();
    List<String> stateServers =
        cluster.getNode("p.step").instances().getFirst().replicas().stream()
            .filter(name -> !name.equals("data-1"))
            .toList();
    startReplay("install", ReplayRequest.UNLIMITED, true);
    for (int count = 0; !getReplay("install").isInstalling(); count++) {
      assertThat(count).isLessThan(10_000);
    }
    for (int count = 0; awaitsReset && getRevision() == revision; count++) {
      assertThat(count).isLessThan(10_000);
    }
    return stateServers;
  }

  private void failInstallation(List<String> stateServers) {
    stateServers.forEach(name -> cluster.simulation.getServer(name).kill());
    cluster.simulation.runFor(Duration.ofMinutes(2));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(getReplay("install").state()).isEqualTo(ReplayJob.State.FAILED);
  }

  private void cancelInstallation(String commandId) {
    cluster.members.awaitAt(
        () -> "data-1",
        member ->
            member.control().getJobs().setReplayRunning(commandId, "operator", "install", false));
  }

  private long getRevision() {
    return cluster
        .members
        .awaitAt(() -> "data-1", member -> member.control().getNodeFlows("p.out"))
        .revision();
  }

  private ReplayJob getReplay(String replayId) {
    return cluster.members.awaitAt(
        () -> "data-1", member -> member.control().getJobs().getReplay(replayId));
  }

  private static Operation createJunction(int value) {
    return createNode(
        "p.step",
        "data-3",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'set': {'n': " + value + "}}]");
  }

  private void startReplay(String replayId, long recordsPerSecond, boolean installsState) {
    startReplay(cluster, replayId, recordsPerSecond, installsState, installsState);
  }

  /** Replays all records to {@code p.out}. */
  static void startReplay(
      ScriptedCluster cluster,
      String replayId,
      long recordsPerSecond,
      boolean rebuildsState,
      boolean installsState) {
    submitReplay(
        cluster, planReplay(cluster, replayId, recordsPerSecond, rebuildsState, installsState));
  }

  private static ReplayJob planReplay(
      ScriptedCluster cluster,
      String replayId,
      long recordsPerSecond,
      boolean rebuildsState,
      boolean installsState) {
    return planReplay(
        cluster, replayId, 1, Long.MAX_VALUE, recordsPerSecond, rebuildsState, installsState);
  }

  static ReplayJob planReplay(
      ScriptedCluster cluster,
      String replayId,
      long fromRevision,
      long beforeRevision,
      long recordsPerSecond,
      boolean rebuildsState,
      boolean installsState) {
    return cluster.members.awaitAt(
        () -> "data-4",
        member ->
            member
                .threads()
                .startTask(() -> {
                  NodeFlows flows = awaitResult(member.control().getNodeFlows("p.out"));
                  ReplayRequest request =
                      new ReplayRequest(
                          "p.out",
                          flows.revision(),
                          fromRevision,
                          0,
                          beforeRevision,
                          false,
                          recordsPerSecond,
                          null,
                          Map.of(),
                          rebuildsState,
                          ReplayRequest.UNLIMITED,
                          installsState,
                          List.of());
                  return ReplayPlanner.planReplay(
                      replayId,
                      "operator",
                      new ReplayContext(member.services(), flows, request, Duration.ZERO));
                }));
  }

  static void submitReplay(ScriptedCluster cluster, ReplayJob planned) {
    cluster.members.awaitAt(
        () -> "data-4", member -> member.control().getJobs().startReplay(planned));
  }

  private Map<String, Object> getLatestValues() {
    Map<String, Object> values = new HashMap<>();
    cluster.getOutputs().forEach(output -> values.put(output.id(), output.fields().get("n")));
    return values;
  }
}
