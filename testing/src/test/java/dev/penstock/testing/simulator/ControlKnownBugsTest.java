package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs that exhaust a heap. The simulator has no heap limit, so these show their causes. */
final class ControlKnownBugsTest {
  private static final int INGESTOR_COUNT = 12;
  private static final List<String> INPUTS =
      IntStream.range(0, INGESTOR_COUNT).mapToObj(index -> "p.in" + index).toList();

  private final SequencedCluster cluster = new SequencedCluster(1);
  private final SimulatedCluster members = cluster.scripted.members;

  @Test
  void retainsNoEmptySegmentsAboveAStalledSink() {
    createGraph(1);
    cluster.stalledDestinations.add(0);
    INPUTS.forEach(nodeId -> cluster.appendRecords(nodeId, 1));
    IntStream.rangeClosed(1, 10).forEach(index -> cluster.applyChange(createFilter(index)));

    int segmentCount =
        members.await(member -> member.control().getNodeFlows("p.out0")).segments().size();
    expectFailure(
        "stress-5", () -> assertThat(segmentCount).isLessThanOrEqualTo(3 * INGESTOR_COUNT));
  }

  @Test
  void editsFewerItemsThanIngestorsTimesConsumers() {
    int emitterCount = 12;
    createGraph(emitterCount);
    Set<String> itemKeys = new HashSet<>();
    members.sliceListener = (_, item) -> itemKeys.add(item.getKey());
    cluster.applyChange(createFilter(1));

    expectFailure(
        "stress-6", () -> assertThat(itemKeys.size()).isLessThan(INGESTOR_COUNT * emitterCount));
  }

  @Test
  void pausesANodeThatHaltsEachServerWithoutAReport() {
    createGraph(1);
    String primary = cluster.scripted.getNode("p.out0").instances().getFirst().primary();
    List<String> haltedServers = new ArrayList<>();
    members.sliceListener =
        (server, item) -> {
          if (item instanceof SliceItem.Task task
              && task.nodeId().equals("p.out0")
              && !task.repair().paused()) {
            haltedServers.add(server);
            cluster.simulation.schedule(
                Duration.ofSeconds(1), cluster.simulation.getServer(server)::kill);
          }
        };
    cluster.simulation.getServer(primary).restart();
    for (int round = 0; round < 8; round++) {
      cluster.simulation.runFor(Duration.ofSeconds(4));
      cluster.simulation.startAll();
    }
    members.sliceListener = (_, _) -> {};
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(haltedServers).hasSizeGreaterThan(1);

    boolean isPaused = members.await(member -> member.control().getNodeFlows("p.out0")).paused();
    expectFailure("K19", () -> assertThat(isPaused).as("haltedServers=%s", haltedServers).isTrue());
  }

  private void createGraph(int emitterCount) {
    List<Operation> operations = new ArrayList<>(List.of(createFilter(0)));
    INPUTS.forEach(nodeId -> operations.add(createIngestor(nodeId, 1)));
    for (int index = 0; index < emitterCount; index++) {
      operations.add(createEmitter("p.out" + index, "data-5", "filter", index));
    }
    cluster.scripted.applyChange(operations);
  }

  private static Operation createFilter(int minSeq) {
    return createNode(
        "p.filter",
        "data-1",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': 'seq >= %d'}]"
            .formatted(String.join("', '", INPUTS), minSeq));
  }
}
