package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRelay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One data server runs 200 consumers of three ingestors with wide schemas. */
class LargeSliceTest {
  private static final int MAX_PART_BYTES = 3 << 19;

  private final ControlCluster cluster = new ControlCluster(1, 1);
  private final Set<SliceItem.Program> programs = new HashSet<>();

  @BeforeEach
  void createGraph() {
    String fields =
        IntStream.range(0, 500)
            .mapToObj(index -> ",\"reading_" + index + "\":\"int\"")
            .collect(Collectors.joining());
    List<Operation> operations = new ArrayList<>();
    for (String nodeId : List.of("p.a", "p.b", "p.c")) {
      operations.add(
          Operation.put(
              nodeId,
              "{\"kind\":\"ingestor\",\"key\":\"k\",\"schema\":{\"k\":\"string\"" + fields + "}}"));
    }
    operations.add(createRelay("p.hub", "a','b','c", ""));
    IntStream.range(0, 200)
        .forEach(index -> operations.add(createEmitter("p.out" + index, "hub", "url" + index, "")));
    cluster.submitChange(operations);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    programs.addAll(cluster.getItems(SliceItem.Program.class));
    assertThat(programs).hasSize(3 * 202);
    cluster.simulation.getTopology().takeMaxMessageBytes();
  }

  @Test
  void sendsTheSliceInBoundedPartsAfterALeaderChange() {
    cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
    assertSliceArrivesInParts();
  }

  @Test
  void appliesNoPartOfASliceWhoseLeaderDiesBeforeTheLastOne() {
    cluster.simulation.getServer("d0").kill();
    cluster.simulation.getServer("d0").start();
    cluster.waitUntil(
        () -> cluster.simulation.getTopology().takeMaxMessageBytes() > MAX_PART_BYTES / 2);
    cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
    assertSliceArrivesInParts();
  }

  @Test
  void sendsNoUnchangedItemAfterALeaderChange() {
    cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
    cluster.submitChange(createPipeline("q"));

    assertThat(cluster.simulation.getTopology().takeMaxMessageBytes())
        .isLessThan(MAX_PART_BYTES / 10);
  }

  @Test
  void removesTheItemsOfAChangeThatAServerHasMissed() {
    cluster.submitChange(Operation.delete("p.out0"));
    cluster.simulation.getServer("d0").pause();
    cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
    cluster.simulation.runFor(Duration.ofSeconds(3));
    cluster.simulation.getServer("d0").resume();
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getItems(SliceItem.PendingChange.class)).isEmpty();
    assertThat(cluster.getItems(SliceItem.Task.class)).hasSize(200);
    assertThat(cluster.getItems(SliceItem.Program.class)).hasSize(3 * 201);
  }

  /** The data plane fails if it receives a flow without its node versions. */
  private void assertSliceArrivesInParts() {
    assertThat(cluster.submitChange(createPipeline("q")).state())
        .isEqualTo(ChangeView.State.ACTIVE);
    assertThat(cluster.simulation.getTopology().takeMaxMessageBytes()).isLessThan(MAX_PART_BYTES);
    cluster.getItems(SliceItem.Program.class).forEach(programs::remove);
    assertThat(programs).isEmpty();
  }
}
