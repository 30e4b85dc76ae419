package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.Operation;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionLimitTest {
  private final ControlCluster cluster = new ControlCluster(1, 3);

  @Test
  void refusesTooManyPartitionsInTheWholeGraph() {
    assertThat(planChange(createIngestors(4)).state()).isEqualTo(ChangeView.State.PLANNED);
    cluster.submitChange(createIngestor("first.in", ",'partitions':6"));
    assertThat(cluster.submitChange(createIngestors(4)).refusal().detail())
        .contains("4097 partitions", "limit=4096");
  }

  @Test
  void refusesTooManyCursors() {
    assertThat(planChange(createFanOut(32)).state()).isEqualTo(ChangeView.State.PLANNED);
    assertThat(planChange(createFanOut(33)).refusal().detail())
        .contains("33759 cursors", "limit=32768");
  }

  @Test
  void doesNotCountPipelinesWithOnePartition() {
    List<Operation> operations =
        IntStream.range(0, 5000)
            .mapToObj(index -> createIngestor("p" + index + ".in", ""))
            .toList();
    assertThat(planChange(operations).state()).isEqualTo(ChangeView.State.PLANNED);
  }

  private ChangeView planChange(List<Operation> operations) {
    return cluster.awaitResult(
        cluster
            .getClient()
            .submitChange(new ChangeRequest("plan", "tester", "", null, null, true, operations)));
  }

  private static List<Operation> createIngestors(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createIngestor("p.in" + index, ",'partitions':1024"))
        .toList();
  }

  private static List<Operation> createFanOut(int emitterCount) {
    return Stream.concat(
            createIngestors(1).stream(),
            IntStream.range(0, emitterCount)
                .mapToObj(index -> createEmitter("p.out" + index, "in0", "url" + index, "")))
        .toList();
  }
}
