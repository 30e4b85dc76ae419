package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An ingestor with a source is retyped, replaced or added again while it reads, with and without a
 * fault.
 */
final class SourceChangeTest {
  enum Fault {
    NONE,
    KILL,
    PAUSE,
    DISCONNECT
  }

  enum Edit {
    RETYPE,
    REPLACE,
    DELETE_AND_ADD
  }

  record Scenario(Edit edit, Fault fault, int partitionIndex, long seed) {}

  static List<Scenario> listScenarios() {
    List<Scenario> scenarios = new ArrayList<>();
    for (Fault fault : Fault.values()) {
      for (int variant = 0; variant < 4; variant++) {
        scenarios.add(
            new Scenario(
                variant < 2 ? Edit.REPLACE : Edit.RETYPE, fault, variant % 2, scenarios.size()));
      }
    }
    for (Fault fault : Fault.values()) {
      for (int partitionIndex = 0; partitionIndex < 2; partitionIndex++) {
        scenarios.add(new Scenario(Edit.DELETE_AND_ADD, fault, partitionIndex, scenarios.size()));
      }
    }
    return scenarios;
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void deliversEachMessageWithOneIdAndInOrder(Scenario scenario) {
    Simulation simulation = new Simulation(scenario.seed);
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3);
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    String emitter = "{'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}}";
    Operation putEmitter = Operation.put("p.out", emitter.replace('\'', '"'));
    applyChange(cluster, "first", putIngestor("string"), putEmitter);
    simulation.runFor(Duration.ofSeconds(1));
    injectFaultAtNextChange(cluster, scenario.partitionIndex, scenario.fault);
    switch (scenario.edit) {
      case RETYPE -> applyChange(cluster, "second", putIngestor("int"));
      case REPLACE -> applyChange(cluster, "second", Operation.delete("p.in"), putIngestor("int"));
      case DELETE_AND_ADD -> {
        // The second deletion can precede the first successor's copy of the offset.
        for (int round = 0; round < 2; round++) {
          applyChange(
              cluster, "delete-" + round, Operation.delete("p.out"), Operation.delete("p.in"));
          applyChange(cluster, "add-" + round, putIngestor("int"), putEmitter);
        }
      }
    }
    simulation.runFor(Duration.ofSeconds(15));

    Map<Long, String> idsByNumber = new HashMap<>();
    Map<Object, Long> lastNumbersByKey = new HashMap<>();
    for (RunHistory.Output output : cluster.history.outputs) {
      long number = (Long) output.fields().get("number");
      String firstId = idsByNumber.putIfAbsent(number, output.id());
      if (firstId == null) {
        assertThat(lastNumbersByKey.getOrDefault(output.fields().get("key"), -1L))
            .isLessThan(number);
        lastNumbersByKey.put(output.fields().get("key"), number);
      } else {
        assertThat(output.id()).isEqualTo(firstId);
      }
    }
    assertThat(
            LongStream.range(0, SimulatedTopicReader.MESSAGE_COUNT)
                .filter(number -> !idsByNumber.containsKey(number)))
        .isEmpty();
    assertThat(
            cluster.history.outputs.stream().map(output -> output.fields().get("site")).distinct())
        .containsExactly("7", 7L);
  }

  /** Each revision's filter passes only what the source of that revision yields. */
  @ParameterizedTest
  @EnumSource(Fault.class)
  void readsAndFiltersEachMessageUnderOneRevision(Fault fault) {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3);
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    for (int round = 0; round < 40; round++) {
      if (round == 10 || round == 11) {
        injectFaultAtNextChange(cluster, round % 2, fault);
      }
      String property =
          round / 4 % 2 == 0
              ? "'options': {'site': '" + round + "'}"
              : "'address': '" + round + "'";
      applyChange(
          cluster,
          "edit-" + round,
          putIngestor("string", "'type': 'topic', " + property),
          putNode(
              "p.check",
              "{'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'int(site) == %d'}]}"
                  .formatted(round)),
          putNode("p.out", "{'kind': 'emitter', 'inputs': ['check'], 'sink': {'destination': 1}}"));
      simulation.runFor(Duration.ofMillis(fault != Fault.NONE && round == 10 ? 3500 : 23));
    }
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(
            cluster.history.outputs.stream()
                .map(output -> output.fields().get("number"))
                .distinct()
                .count())
        .isEqualTo(SimulatedTopicReader.MESSAGE_COUNT);
  }

  private static void injectFaultAtNextChange(
      SimulatedCluster cluster, int partitionIndex, Fault fault) {
    NodePlacement ingestor = cluster.await(member -> member.control().getNode("p.in"));
    SimulatedServer victim =
        cluster.simulation.getServer(ingestor.instances().get(partitionIndex).primary());
    cluster.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            cluster.sliceListener = (_, _) -> {};
            cluster.simulation.schedule(Duration.ZERO, () -> injectFault(cluster, victim, fault));
          }
        };
  }

  private static void injectFault(SimulatedCluster cluster, SimulatedServer victim, Fault fault) {
    Simulation simulation = cluster.simulation;
    switch (fault) {
      case NONE -> {}
      case KILL -> victim.kill();
      case PAUSE -> victim.pause();
      // No partition can commit for longer than a barrier waits for HTTP requests.
      case DISCONNECT ->
          cluster.dataServers.forEach(name ->
              simulation
                  .getTopology()
                  .partition(
                      List.of(name),
                      cluster.dataServers.stream().filter(other -> !other.equals(name)).toList()));
    }
    simulation.schedule(
        Duration.ofSeconds(3),
        () -> {
          simulation.getTopology().heal();
          if (fault == Fault.PAUSE) {
            victim.resume();
          }
          simulation.startAll();
        });
  }

  private static Operation putIngestor(String siteType) {
    return putIngestor(siteType, "'type': 'topic'");
  }

  private static Operation putIngestor(String siteType, String sourceProperties) {
    return putNode(
        "p.in",
        "{'kind': 'ingestor', 'key': 'key', 'partitions': 3, 'source': {%s}, 'schema': {'key': 'string', 'number': 'int', 'site': '%s'}}"
            .formatted(sourceProperties, siteType));
  }

  private static Operation putNode(String nodeId, String definition) {
    return Operation.put(nodeId, definition.replace('\'', '"'));
  }

  private static void applyChange(SimulatedCluster cluster, String id, Operation... operations) {
    ChangeRequest request =
        new ChangeRequest(id, "operator", "", null, null, false, List.of(operations));
    assertThat(cluster.await(member -> member.control().submitChange(request)).refusal()).isNull();
  }
}
