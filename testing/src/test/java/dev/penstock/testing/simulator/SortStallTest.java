package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of changes around a {@code sort} after which its records must still be delivered. */
final class SortStallTest {
  private static final String SORT =
      "{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '1h'}}, {'set': {'n': 'int(time)'}}";
  private static final String FILTER = "{'filter': 'size(key) > 0'}";

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void deliversHeldRecordsAfterAllLaterSegmentsHaveRetired(int destination, boolean failsOver) {
    startGraph();
    cluster.members.deadDestinations.add(1);
    cluster.appendTimes("p.a", 1, 5);
    applyChange(createEmitter(destination, "csv"));
    applyChange(createEmitter(destination, "json"));
    applyChange(createEmitter(destination, "csv"));
    applyChange(Operation.delete("p.out"));
    cluster.appendTimes("p.a", 50);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    if (failsOver) {
      cluster.simulation.getServer("data-4").kill();
      cluster.simulation.runFor(Duration.ofSeconds(10));
    }
    cluster.members.deadDestinations.clear();

    assertDeliveredAndRetired(1L, 5L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void passesAnEntryThatAnEarlierBarrierAwaitsDespiteALaterChange(int clockLeadSeconds) {
    cluster.simulation.getServer("data-1").stepClock(Duration.ofSeconds(clockLeadSeconds));
    startGraph();
    cluster.setPaused("p.left", true);
    cluster.appendTimes("p.a", 5);
    applyChange(createEmitter(2, "json"));
    applyChange(createJunction("right", "'b'", FILTER));
    cluster.setPaused("p.left", false);

    assertDeliveredAndRetired(5L);
  }

  private void assertDeliveredAndRetired(Object... seconds) {
    cluster.appendTimes("p.a", 100);
    cluster.simulation.runFor(Duration.ofSeconds(50));
    assertThat(cluster.getOutputs())
        .extracting(output -> output.fields().get("n"))
        .containsExactly(seconds);
    cluster.appendTimes("p.a", 200);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(
            cluster.members.<List<ChangeView>>await(
                member -> member.control().getHistory(Long.MAX_VALUE, 100)))
        .extracting(ChangeView::state)
        .containsOnly(ChangeView.State.RETIRED);
  }

  private void startGraph() {
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createNode("p.b", "data-2", INGESTOR),
        createJunction("left", "'a'", ""),
        createJunction("right", "'b'", ""),
        createJunction("sort", "'left', 'right'", SORT),
        createEmitter(1, "json"));
  }

  private static Operation createEmitter(int destination, String format) {
    return createNode(
        "p.out",
        "data-4",
        "'kind': 'emitter', 'inputs': ['sort'], 'format': '%s', 'sink': {'destination': %d}"
            .formatted(format, destination));
  }

  private void applyChange(Operation... operations) {
    cluster.applyChange(List.of(operations));
  }
}
