package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Operation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Open bugs that exhaust a heap or block the leader. The simulator limits neither heap nor
 * processor time, so these show their causes.
 */
final class ControlKnownBugsTest {
  private static final int INGESTOR_COUNT = 12;
  private static final List<String> INPUTS =
      IntStream.range(0, INGESTOR_COUNT).mapToObj(index -> "p.in" + index).toList();

  private final SequencedCluster cluster = new SequencedCluster(1);
  private final SimulatedCluster members = cluster.scripted.members;

  @Test
  void retainsNoEmptySegmentsAboveAStalledSink() {
    createLongBacklog();

    int segmentCount =
        members.await(member -> member.control().getNodeFlows("p.out0")).segments().size();
    expectFailure(
        "stress-5", () -> assertThat(segmentCount).isLessThanOrEqualTo(3 * INGESTOR_COUNT));
  }

  @Test
  void derivesNoNodeVersionForEachSegmentInARedirect() {
    createLongBacklog();
    cluster.stalledDestinations.add(1);

    cluster.runCommand(new AdminCommand.RedirectBacklog("p.out0", 11, "1", "{\"destination\":1}"));

    List<FlowNode> versions =
        members.await(member -> member.control().getNodeFlows("p.out0")).segments().stream()
            .map(NodeFlows.Segment::node)
            .filter(node -> "1".equals(node.destination()))
            .distinct()
            .toList();
    assertThat(versions).isNotEmpty();
    expectFailure(
        "stress-10", () -> assertThat(versions.size()).isLessThanOrEqualTo(3 * INGESTOR_COUNT));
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

  private void createLongBacklog() {
    createGraph(1);
    cluster.stalledDestinations.add(0);
    INPUTS.forEach(nodeId -> cluster.appendRecords(nodeId, 1));
    IntStream.rangeClosed(1, 10).forEach(index -> cluster.applyChange(createFilter(index)));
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
