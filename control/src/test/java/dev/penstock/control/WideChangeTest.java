package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One data server runs 70 consumers of a filter with 70 ingestors. */
class WideChangeTest {
  private static final int WIDTH = 70;
  private static final String INPUTS =
      IntStream.range(0, WIDTH).mapToObj(index -> "in" + index).collect(Collectors.joining("','"));

  private final ControlCluster cluster = new ControlCluster(1, 1);

  WideChangeTest() {
    List<Operation> operations = new ArrayList<>(List.of(createFilter("p.hub", INPUTS, 0)));
    for (int index = 0; index < WIDTH; index++) {
      operations.add(createIngestor("p.in" + index, ""));
      operations.add(createEmitter("p.out" + index, "hub", "url" + index, ""));
    }
    cluster.submitChange(operations);
    cluster.simulation.runFor(Duration.ofMillis(200));
  }

  /** An update is atomic, so every other change of that server waits for it. */
  @Test
  void sendsAWideEditInBoundedUpdates() {
    cluster.shared.maxUpsertCount = 0;

    String changeId = cluster.submitChange(createFilter("p.hub", INPUTS, 1)).id();
    cluster.pollUntil(
        () -> cluster.getChangeState(changeId) == ChangeView.State.RETIRED, Duration.ofSeconds(10));

    assertThat(cluster.shared.maxUpsertCount).isLessThan(WIDTH * WIDTH / 2);
  }

  @Test
  void commitsTheSameFlowsOnEveryControlServerAfterConcurrentChanges() {
    var wideChange =
        cluster
            .getClient()
            .submitChange(createRequest("wide", List.of(createFilter("p.hub", INPUTS, 1))));
    long otherRevision = cluster.submitChange(createPipeline("q")).revision();
    assertThat(cluster.awaitResult(wideChange).revision()).isEqualTo(otherRevision + 1);
    cluster.pollUntil(
        () -> cluster.getChangeState("wide") == ChangeView.State.RETIRED, Duration.ofSeconds(10));
    assertThat(cluster.submitChange(createFilter("q.filter", "in", 1)).refusal()).isNull();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    List<SliceItem.Flow> flows = cluster.getItems(SliceItem.Flow.class);

    cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
    cluster.getNode("q.in");
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(flows)
        .hasSize(WIDTH * (WIDTH + 1) + 2)
        .isEqualTo(cluster.getItems(SliceItem.Flow.class));
  }
}
