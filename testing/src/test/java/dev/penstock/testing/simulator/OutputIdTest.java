package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Different outputs at one destination have different ids. */
final class OutputIdTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distinguishesTheWindowsOfJunctionsBehindDifferentRoutes(boolean isSplitByChange) {
    String window =
        "'kind': 'junction', 'inputs': ['split:%s'], 'steps': [{'window': {'time': 'time', 'size': '1h', 'idleTimeout': '10s'}}]";
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createSplit(5),
            createNode("p.first", "data-2", window.formatted("early")),
            createNode("p.second", "data-2", window.formatted("default")),
            createEmitter("p.out", "'first', 'second'", 1)));
    Batch batch =
        Batch.fromRows(
            ScriptedCluster.SCHEMA,
            List.of(List.of("a", 0L), List.of("a", Duration.ofSeconds(9).toNanos())));
    AppendRequest request =
        new AppendRequest(cluster.getNode("p.in").nodeKey(), "source", 0, -1, 0, batch);
    cluster.members.runOn(
        "data-1", member -> member.dataPlane().getPartitions().append(request, _ -> {}));

    if (isSplitByChange) {
      cluster.applyChange(List.of(createSplit(6)));
    }
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getOutputs())
        .extracting(RunHistory.Output::id)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -24, 24})
  void neverRepeatsAnIdAfterAllReplicasAreRestored(int clockStepHours) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createEmitter("p.out", "'in'", 1)));
    List<SimulatedServer> servers =
        cluster.members.dataServers.stream().map(cluster.simulation::getServer).toList();
    appendAndDeliver("before-restart");
    restartServers(servers, _ -> {});
    appendAndDeliver("before-backup");
    Map<SimulatedServer, SimulatedDisk.Snapshot> backups = new HashMap<>();
    restartServers(
        servers,
        server -> {
          backups.put(server, server.getDisk().takeSnapshot());
          server.stepClock(Duration.ofHours(clockStepHours));
        });
    appendAndDeliver("after-backup");
    restartServers(servers, server -> server.getDisk().restoreSnapshot(backups.get(server)));
    appendAndDeliver("after-restore");

    assertThat(cluster.getOutputs().stream().map(output -> output.fields().get("key")).distinct())
        .hasSize(4);
    assertThat(cluster.getOutputs().stream().map(RunHistory.Output::id).distinct()).hasSize(4);
  }

  @Test
  void countsABacklogAcrossSkippedRecordNumbers() {
    cluster.members.stalledDestinations.add(1);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createNode(
                "p.relay",
                "data-2",
                "'kind': 'relay', 'inputs': ['in'], 'durability': 'replicated'"),
            createEmitter("p.first", "'in'", 1),
            createEmitter("p.second", "'relay'", 1)));
    appendAndDeliver("a");
    restartServers(List.of(cluster.simulation.getServer("data-1")), _ -> {});
    appendAndDeliver("b");

    for (String nodeId : List.of("p.in", "p.relay")) {
      String primary = cluster.getNode(nodeId).instances().getFirst().primary();
      Inspector.LogUsage usage =
          cluster
              .members
              .await(member -> member.inspector().getStatus(primary, nodeId))
              .logs()
              .getFirst();
      assertThat(usage.recordCount()).isEqualTo(2);
      assertThat(usage.backlogs())
          .extracting(Inspector.Backlog::recordCount)
          .contains(2L)
          .allMatch(count -> count <= 2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "in, stays, /p.moved",
    "in, isRemoved, /second",
    "split:early, isEdited, /p.moved",
    "split:default, stays, ''",
    "in, startsLater, ''"
  })
  void redirectsABacklogOnlyWithAStatedSuffix(String otherInput, String event, String suffix) {
    cluster.members.stalledDestinations.add(2);
    Operation other = createEmitter("p.other", "'" + otherInput + "'", 1);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createSplit(5),
            createEmitter("p.moved", "'split:early'", 2),
            event.equals("startsLater") ? createEmitter("p.other", "'in'", 3) : other));
    appendAndDeliver("a");
    cluster.applyChange(
        List.of(
            createEmitter("p.moved", "'split:early'", 4),
            switch (event) {
              case "isRemoved" -> Operation.delete("p.other");
              case "isEdited" -> createEmitter("p.other", "'in'", 5);
              default -> other;
            }));
    cluster.simulation.getServer("control-1").restart();

    assertThat(
            cluster.members.<String>await(member ->
                member
                    .control()
                    .runCommand(
                        "operator",
                        new AdminCommand.RedirectBacklog(
                            "p.moved", 2, "1", "{\"destination\":1}", null, null))
                    .handle((_, failure) -> String.valueOf(failure))))
        .contains("idSuffix");
    AdminCommand redirect =
        new AdminCommand.RedirectBacklog("p.moved", 2, "1", "{\"destination\":1}", null, suffix);
    cluster.members.await(
        member -> member.control().runCommand("operator", redirect).thenApply(_ -> true));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getOutputs())
        .filteredOn(output -> output.nodeId().equals("p.moved") && output.destination() == 1)
        .extracting(RunHistory.Output::id)
        .containsOnly(Origin.getIdPrefix(cluster.getNode("p.in").nodeKey()) + 0 + suffix);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'both' | 'both', 'copy' | /p.in /p.copy /p.copy.2",
        "'in', 'copy' | 'copy' | /p.copy"
      })
  void reprocessesWithTheSuffixesOfTheEarlierInputs(
      String before, String after, String expectedSuffixes) {
    cluster.members.stalledDestinations.add(1);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createNode("p.copy", "data-1", "'kind': 'relay', 'inputs': ['in']"),
            createNode("p.both", "data-1", "'kind': 'relay', 'inputs': ['in', 'copy']"),
            createEmitter("p.out", before, 1)));
    cluster.appendRecords("p.in", List.of("a"));
    cluster.applyChange(List.of(createEmitter("p.out", after, 1)));

    assertThat(reprocessAndListSuffixes()).containsOnly(expectedSuffixes.split(" ", -1));
  }

  @Test
  void reprocessesWithASuffixThatTheEmitterHasLostSince() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createEmitter("p.first", "'in'", 1)));
    cluster.applyChange(List.of(createEmitter("p.out", "'in'", 1)));
    cluster.applyChange(
        List.of(Operation.delete("p.first"), createSplit(5), createEmitter("p.out", "'split'", 1)));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("p.in", List.of("a"));
    cluster.applyChange(List.of(createEmitter("p.out", "'split'", 2)));
    cluster.applyChange(List.of(createEmitter("p.out", "'split'", 1)));

    assertThat(reprocessAndListSuffixes()).containsOnly("/p.out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesASuffixThatWouldReplaceThatOfABacklogAtItsSink(boolean isReprocess) {
    cluster.members.stalledDestinations.add(1);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createEmitter("p.out", "'in'", 1)));
    appendAndDeliver("a");
    cluster.applyChange(List.of(createSplit(5), createEmitter("p.out", "'split'", 1)));

    assertThat(repairWithSuffix(isReprocess, "/moved")).contains("Omit idSuffix");
    assertThat(deliverAndListSuffixes()).containsOnly("");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSuffixOfEachRangeWhenARepairIsRepeated(boolean isReprocess) {
    cluster.members.stalledDestinations.addAll(List.of(1, 2));
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createEmitter("p.out", "'in'", 2)));
    appendAndDeliver("a");
    cluster.applyChange(List.of(createEmitter("p.out", "'in'", 1)));
    appendAndDeliver("b");
    cluster.applyChange(List.of(createSplit(5), createEmitter("p.out", "'split'", 1)));

    assertThat(repairWithSuffix(isReprocess, "/moved")).isEmpty();
    assertThat(repairWithSuffix(isReprocess, "/moved")).isEmpty();
    assertThat(repairWithSuffix(isReprocess, "/other")).contains("Omit idSuffix");
    assertThat(deliverAndListSuffixes()).containsOnly("/moved", "");
  }

  /** Returns the refusal, or an empty string. */
  private String repairWithSuffix(boolean isReprocess, String suffix) {
    AdminCommand command =
        isReprocess
            ? new AdminCommand.ReprocessBacklog(
                "p.out", Long.MAX_VALUE, null, Map.of(), true, 0, true, suffix, Map.of())
            : new AdminCommand.RedirectBacklog(
                "p.out", Long.MAX_VALUE, "1", "{\"destination\":1}", null, suffix);
    return cluster.members.await(member ->
        member
            .control()
            .runCommand("operator", command)
            .handle((_, failure) -> failure == null ? "" : failure.toString()));
  }

  private List<String> reprocessAndListSuffixes() {
    AdminCommand command =
        new AdminCommand.ReprocessBacklog("p.out", Long.MAX_VALUE, null, Map.of(), true, 0, true);
    cluster.members.await(member -> member.control().runCommand("operator", command));
    return deliverAndListSuffixes();
  }

  private List<String> deliverAndListSuffixes() {
    cluster.simulation.runFor(Duration.ofSeconds(3));
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.getOutputs().stream()
        .map(output -> output.id().replaceFirst("^[^/]*", ""))
        .toList();
  }

  private void appendAndDeliver(String key) {
    cluster.appendRecords("p.in", List.of(key));
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }

  private void restartServers(List<SimulatedServer> servers, Consumer<SimulatedServer> whileDown) {
    servers.forEach(SimulatedServer::kill);
    servers.forEach(whileDown);
    servers.forEach(SimulatedServer::start);
    cluster.simulation.runFor(Duration.ofSeconds(90));
  }

  private static Operation createSplit(int limitSeconds) {
    return createNode(
        "p.split",
        "data-1",
        "'kind': 'junction', 'inputs': ['in'], 'routes': [{'name': 'early', 'when': 'time < timestamp(%d)'}]"
            .formatted(limitSeconds));
  }

  private static Operation createEmitter(String nodeId, String inputs, int destination) {
    return createNode(
        nodeId,
        "data-3",
        "'kind': 'emitter', 'inputs': [%s], 'sink': {'destination': %d}"
            .formatted(inputs, destination));
  }
}
