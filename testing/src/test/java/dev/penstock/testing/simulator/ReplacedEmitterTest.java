package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.empty;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.engine.api.Claim;
import dev.penstock.graph.Operation;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An emitter fails over, and its former server gets no slice that says so. */
final class ReplacedEmitterTest {
  private final SequencedCluster cluster = new SequencedCluster(1);

  @Test
  void deliversNothingDuringAPause() {
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.out", "data-5", "in", 1));
    cluster.appendRecords("p.in", 5);
    cutFromControlServers("data-5");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 5));

    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 10));
  }

  /** The ingestor is on data-1, so that server also resumes as the log's former primary. */
  @ParameterizedTest
  @ValueSource(strings = {"data-1", "data-5"})
  void sendsNoRedirectedBacklogAfterItsServerResumes(String server) {
    cluster.stalledDestinations.add(1);
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.out", server, "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, empty());
    cluster.simulation.getServer(server).pause();
    cutFromControlServers(server);
    cluster.applyChange(createEmitter("p.out", server, "in", 2), new Operation.RedirectBacklog());
    cluster.assertDeliveries(2, range(0, 5));
    cluster.stalledDestinations.clear();
    cluster.applyChange(createEmitter("p.out", server, "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(5, 10));

    cluster.simulation.getServer(server).resume();
    cluster.assertDeliveries(1, range(5, 10));
  }

  @Test
  void finishesNoReprocessedSegment() {
    cluster.stalledDestinations.add(1);
    cluster.applyChange(
        createIngestor("p.in", 1),
        createFilter("true"),
        createEmitter("p.out", "data-5", "valid", 1));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createFilter("false"));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createFilter("seq >= 0"));
    cutFromControlServers("data-5");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.out", 3));
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, empty());

    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void deliversNothingOnceFencedWithoutASuccessor() {
    cluster.stalledDestinations.add(1);
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.out", "data-5", "in", 1));
    cluster.appendRecords("p.in", 5);
    long logId = cluster.scripted.getNode("p.in").nodeKey();
    Claim claim =
        new Claim(new CursorKey(cluster.scripted.getNode("p.out").nodeKey(), logId, 0), 2);

    cluster.scripted.members.await(
        member -> member.inspector().fenceCursors("data-1", logId, List.of(claim)));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, empty());

    // Resuming an emitter that is not paused starts its next generation.
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 5));
  }

  @Test
  void givesARemovedEmitterTheSinkSettingsOfItsSuccessor() {
    assertThat(replaceEmitter("'username': 'first'", "'username': 'second'").values())
        .hasSize(2)
        .allMatch(json -> json.contains("second"));
  }

  @Test
  void retainsTheLiteralHeadersOfARemovedEmitter() {
    assertThat(
            replaceEmitter("'headers': {'X-Unit': 'kWh'}", "'headers': {'X-Unit': 'Wh'}").values())
        .filteredOn(json -> json.contains("\"formerHeaders\":{\"X-Unit\":\"kWh\"}"))
        .hasSize(1);
  }

  @Test
  void retainsTheLiteralHeadersOfAnEmitterThatReturnsToItsSink() {
    Map<Long, String> sinks =
        replaceEmitter(
            "'headers': {'X-Unit': 'kWh'}",
            createEmitter("p.out", "data-5", "in", 2),
            "'headers': {'X-Unit': 'Wh'}");

    assertThat(sinks.toString()).contains("\"headers\":{\"X-Unit\":\"Wh\"}");
    assertThat(sinks.toString()).contains("\"formerHeaders\":{\"X-Unit\":\"kWh\"}");
  }

  private Map<Long, String> replaceEmitter(String oldProperties, String newProperties) {
    return replaceEmitter(oldProperties, Operation.delete("p.out"), newProperties);
  }

  /**
   * Applies {@code edit} to an emitter with a backlog, and restores its destination. Returns the
   * sinks by task id.
   */
  private Map<Long, String> replaceEmitter(
      String oldProperties, Operation edit, String newProperties) {
    String definition = "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1, %s}";
    Map<Long, String> sinksByTaskId = new HashMap<>();
    cluster.scripted.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.Task task) {
            sinksByTaskId.put(task.taskId(), task.sinkJsonByDestination().toString());
          }
        };
    cluster.stalledDestinations.add(1);
    cluster.applyChange(
        createIngestor("p.in", 1),
        ScriptedCluster.createNode("p.out", "data-5", definition.formatted(oldProperties)));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(edit);
    cluster.applyChange(
        ScriptedCluster.createNode("p.out", "data-5", definition.formatted(newProperties)));
    return sinksByTaskId;
  }

  @Test
  void keepsDeliveringWithoutAControlMajority() {
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.out", "data-5", "in", 1));
    cluster.stalledDestinations.add(1);
    cluster.appendRecords("p.in", 5);
    SimulatedCluster.CONTROL_SERVERS.forEach(name -> cluster.simulation.getServer(name).kill());
    cluster.assertDeliveries(1, empty());
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 5));
  }

  private static Operation createFilter(String condition) {
    return ScriptedCluster.createNode(
        "p.valid",
        "data-3",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': '%s'}]".formatted(condition));
  }

  private void cutFromControlServers(String server) {
    cluster.simulation.getTopology().partition(List.of(server), SimulatedCluster.CONTROL_SERVERS);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.scripted.getNode("p.out").instances().getFirst().primary())
        .isNotEqualTo(server);
  }
}
