package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Origin;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes to a window whose records come from the ingestors {@code p.a} and {@code p.b}. */
final class WindowSplitTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @BeforeEach
  void startGraph() {
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", ScriptedCluster.INGESTOR),
            createNode("p.b", "data-2", ScriptedCluster.INGESTOR),
            createFilter(0),
            createWindow("1s"),
            createNode(
                "p.out",
                "data-3",
                "'kind': 'emitter', 'inputs': ['window'], 'sink': {'destination': 1}")));
  }

  @Test
  void givesASplitWindowTheIdOfItsFirstRecord() {
    cluster.appendRecords("p.a", List.of("a"));
    cluster.appendRecords("p.b", List.of("b"));

    cluster.applyChange(List.of(createWindow("2s")));

    assertThat(cluster.getOutputs())
        .hasSize(2)
        .allSatisfy(output ->
            assertThat(output.id())
                .startsWith(
                    Origin.getIdPrefix(
                        cluster.getNode("p." + output.fields().get("key")).nodeKey())));
  }

  @Test
  void emitsTheIdleWindowsOfOneIngestorWhileAnotherIsBusy() {
    List<String> silentKeys = IntStream.range(0, 20_000).mapToObj(index -> "a" + index).toList();
    List<String> busyKeys = Collections.nCopies(20_000, "b");
    cluster.appendRecords("p.a", silentKeys);
    for (int second = 0; second < 45; second++) {
      cluster.appendRecords("p.b", busyKeys);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    String prefix = Origin.getIdPrefix(cluster.getNode("p.a").nodeKey());
    assertThat(
            cluster.getOutputs().stream().filter(output -> output.id().startsWith(prefix)).count())
        .isEqualTo(silentKeys.size());
  }

  @Test
  void splitsTheWindowsOfAllIngestors() {
    cluster.appendRecords("p.a", List.of("a", "both"));
    cluster.appendRecords("p.b", List.of("b", "both", "joined"));

    cluster.applyChange(List.of(createFilter(1)));
    assertThat(sumRecordCounts()).isEqualTo(Map.of("a", 1L, "both", 2L, "b", 1L, "joined", 1L));
    cluster.appendRecords("p.b", List.of("b"));
    cluster.appendRecords("p.a", List.of("joined"));
    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat(sumRecordCounts()).isEqualTo(Map.of("a", 1L, "both", 2L, "b", 2L, "joined", 2L));
    assertThat(cluster.getOutputs()).hasSize(6);
  }

  @Test
  void emitsTheWindowsThatAnotherFlowOpensDuringASplit() {
    List<String> keys = IntStream.range(0, 30_000).mapToObj(index -> "key" + index).toList();
    NodePlacement other = cluster.getNode("p.b");
    cluster.appendRecords("p.a", keys);
    cluster.appendRecords(other, keys);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    // The backlog limit of the junction suspends the split after each of its steps.
    ChangeRequest request =
        new ChangeRequest("edit", "operator", "", null, null, false, List.of(createFilter(1)));
    cluster.members.call(member -> member.control().submitChange(request), _ -> {});
    for (int index = 0; index < keys.size(); index += 50) {
      cluster.appendRecords(other, keys.subList(index, index + 50));
    }
    cluster.simulation.runFor(Duration.ofMinutes(3));

    assertThat(sumRecordCounts().values()).hasSize(keys.size()).containsOnly(3L);
  }

  private Map<Object, Long> sumRecordCounts() {
    return cluster.getOutputs().stream()
        .map(RunHistory.Output::fields)
        .collect(
            groupingBy(
                fields -> fields.get("key"),
                summingLong(fields -> (Long) fields.get("recordCount"))));
  }

  private static Operation createFilter(int minLength) {
    return createNode(
        "p.filter",
        "data-3",
        "'kind': 'junction', 'inputs': ['a'], 'steps': [{'filter': 'size(key) >= %d'}]"
            .formatted(minLength));
  }

  private static Operation createWindow(String size) {
    return createNode(
        "p.window",
        "data-3",
        "'kind': 'junction', 'inputs': ['filter', 'b'], 'maxBacklog': '64KiB', 'steps': [{'window': {'time': 'time', 'size': '%s', 'idleTimeout': '30s'}}]"
            .formatted(size));
  }
}
