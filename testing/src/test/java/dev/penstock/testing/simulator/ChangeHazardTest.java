package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Faults in windows of milliseconds, which only the simulator can hit every time. */
final class ChangeHazardTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final Simulation simulation = cluster.simulation;

  @Test
  void activatesAChangeThatOnePartitionMissedWhenTheControlMajorityWasLost() {
    cluster.applyChange(
        List.of(
            createNode("p.informed", "data-1", ScriptedCluster.INGESTOR),
            createNode("p.uninformed", "data-2", ScriptedCluster.INGESTOR),
            createEmitter("'informed', 'uninformed'", "json")));
    List<NodePlacement> ingestors =
        List.of(cluster.getNode("p.informed"), cluster.getNode("p.uninformed"));
    Set<String> informedServers = new TreeSet<>();
    cluster.members.sliceListener =
        (server, item) -> {
          if (item instanceof SliceItem.Preparation && server.equals("data-2")) {
            simulation
                .getTopology()
                .partitionOneWay(SimulatedCluster.CONTROL_SERVERS, List.of(server));
          } else if (item instanceof SliceItem.PendingChange) {
            informedServers.add(server);
          }
        };
    List<Operation> edit = List.of(createEmitter("'informed', 'uninformed'", "csv"));
    ChangeRequest request = new ChangeRequest("edit", "operator", "", null, null, false, edit);
    cluster.members.runOn(
        "data-1",
        member -> {
          var _ = member.control().submitChange(request);
        });
    simulation.runUntil(() -> informedServers.contains("data-1"), Duration.ofSeconds(5));
    SimulatedCluster.CONTROL_SERVERS.forEach(name -> simulation.getServer(name).kill());
    simulation.runFor(Duration.ofSeconds(2));

    ingestors.forEach(ingestor -> cluster.appendRecords(ingestor, List.of("key")));
    simulation.runUntil(() -> cluster.getOutputs().size() == 2, Duration.ofSeconds(5));
    assertThat(informedServers).doesNotContain("data-2");
    assertThat(cluster.getOutputs()).extracting(RunHistory.Output::format).containsOnly("csv");
  }

  @Test
  void keepsADeadLetterWhoseJunctionCrashesAfterItsConsumersHavePassed() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createNode(
                "p.fails",
                "data-9",
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': '1 / (size(key) - 3) >= 0'}]"),
            createEmitter("'fails'", "json")));
    List<String> others = cluster.members.dataServers.subList(0, 8);
    simulation.getTopology().partitionOneWay(List.of("data-9"), others);
    cluster.appendRecords("p.in", List.of("bad", "good"));
    simulation.runUntil(() -> !cluster.getOutputs().isEmpty(), Duration.ofSeconds(5));
    assertThat(cluster.members.readDeadLetters("p.fails")).isEmpty();

    simulation.getServer("data-9").cutPower();
    simulation.getTopology().heal();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.members.readDeadLetters("p.fails"))
        .singleElement()
        .extracting(RecordFailure::dataJson)
        .asString()
        .contains("bad");
  }

  private static Operation createEmitter(String inputs, String format) {
    return createNode(
        "p.out",
        "data-1",
        "'kind': 'emitter', 'inputs': [%s], 'format': '%s', 'sink': {'destination': 1}"
            .formatted(inputs, format));
  }
}
