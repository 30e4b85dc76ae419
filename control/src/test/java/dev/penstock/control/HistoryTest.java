package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final ControlCluster cluster = new ControlCluster(7, 3);

  @Test
  void expiresOldRevisionsAndStillRefusesTheirIds() {
    cluster.submitChange(ControlCluster.createPipeline("p"));
    Map<Long, GraphView> graphs = new TreeMap<>();
    for (long revision = 2; revision <= 300; revision++) {
      // Large definitions reach the history's size limit before its count limit.
      cluster.submitChange(
          createFilter("p.filter", "in", (int) revision),
          ControlCluster.createRelay(
              "p.relay" + revision % 3,
              "in",
              ",'description':'" + revision + "x".repeat(150_000) + "'"),
          revision % 2 == 0
              ? ControlCluster.createRelay("p.extra", "in", "")
              : Operation.delete("p.extra"));
      graphs.put(revision, cluster.awaitResult(cluster.getClient().getGraph(null)));
    }
    ControlCluster.CONTROLLERS.forEach(name -> cluster.simulation.getServer(name).restart());
    cluster.simulation.runFor(Duration.ofSeconds(2));

    List<ChangeView> history =
        cluster.awaitResult(cluster.getClient().getHistory(Long.MAX_VALUE, 1000));
    long oldestRevision = history.getLast().revision() - 1;
    assertThat(history.getFirst().revision()).isEqualTo(300);
    assertThat(oldestRevision).isBetween(2L, 100L);
    for (long revision : List.of(oldestRevision, oldestRevision + 1, 299L)) {
      assertThat(cluster.awaitResult(cluster.getClient().getGraph(revision)))
          .usingRecursiveComparison()
          .ignoringFields("currentRevision")
          .isEqualTo(graphs.get(revision));
    }
    assertExpired(cluster.getClient().getGraph(oldestRevision - 1));
    assertExpired(cluster.getClient().getChange("change-1"));
    assertExpired(
        cluster
            .getClient()
            .submitChange(createRequest("change-1", ControlCluster.createPipeline("p"))));
    assertThat(cluster.submitChange(createFilter("p.filter", "in", 0)).revision()).isEqualTo(301);
  }

  @Test
  void listsAReplacedTableAsUsedOnlyUntilItsRevisionExpires() {
    cluster.submitChange(createPipeline("p"));
    cluster.submitChange(createLookup("p.kept", 1), createLookup("p.edited", 2));
    cluster.submitChange(createLookup("p.edited", 3));
    assertThat(cluster.awaitResult(cluster.getClient().listUsedTables()))
        .containsExactly(formatHash(1), formatHash(2), formatHash(3));

    for (int index = 0; index < 250; index++) {
      cluster.submitChange(
          ControlCluster.createRelay(
              "p.relay", "in", ",'description':'" + index + "x".repeat(150_000) + "'"));
    }

    assertExpired(cluster.getClient().getGraph(2L));
    assertThat(cluster.awaitResult(cluster.getClient().listUsedTables()))
        .containsExactly(formatHash(1), formatHash(3));
  }

  private static Operation createLookup(String nodeId, int tableNumber) {
    return Operation.put(
        nodeId,
        """
        {"kind": "junction", "inputs": ["in"], "steps": [{"lookup": {"table": "sha256:%s", "key": "1",
        "keyColumn": "id", "fields": {"name": "string"}}}]}\
        """
            .formatted(formatHash(tableNumber)));
  }

  private static String formatHash(int tableNumber) {
    return "%064d".formatted(tableNumber);
  }

  private void assertExpired(CompletableFuture<?> call) {
    assertThatThrownBy(() -> cluster.awaitResult(call))
        .isInstanceOfSatisfying(
            ControlException.class,
            e -> assertThat(e.getCode()).isEqualTo(ControlException.Code.EXPIRED));
  }

  @Test
  void filtersAndSearchesTheHistory() {
    cluster.submitChange(createPipeline("p"));
    cluster.submitChange(createPipeline("q"));
    cluster.submitChange(createEmitter("r.out", "p.filter", "r", ""));
    cluster.awaitResult(
        cluster
            .getClient()
            .submitChange(
                new ChangeRequest(
                    "c",
                    "ann",
                    "Tighten the limit",
                    null,
                    null,
                    false,
                    List.of(createFilter("p.filter", "in", 7)))));

    assertThat(searchRevisions(9, new HistoryFilter(List.of("p"), List.of(), "")))
        .containsExactly(4L, 1L);
    assertThat(searchRevisions(4, new HistoryFilter(List.of("p", "q"), List.of(), "")))
        .containsExactly(2L, 1L);
    assertThat(searchRevisions(9, new HistoryFilter(List.of("r"), List.of(), "")))
        .containsExactly(4L, 3L);
    assertThat(searchRevisions(9, new HistoryFilter(List.of(), List.of("r.out"), "")))
        .containsExactly(3L);
    assertThat(searchRevisions(9, new HistoryFilter(List.of(), List.of(), " tighten ANN ")))
        .containsExactly(4L);
    assertThat(searchRevisions(9, new HistoryFilter(List.of("q"), List.of(), "tighten"))).isEmpty();
  }

  private List<Long> searchRevisions(long beforeRevision, HistoryFilter filter) {
    return cluster
        .awaitResult(cluster.getClient().searchHistory(beforeRevision, 10, filter))
        .stream()
        .map(ChangeView::revision)
        .toList();
  }
}
