package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** A drain whose barriers each exceed a subscription's window, and together the feed budget. */
final class WideDrainTest {
  @Test
  void alignsBarriersThatExceedTheFeedBudget() {
    ScriptedCluster cluster =
        new ScriptedCluster(
            new SimulatedCluster(new Simulation(1), 9, SimulatedCluster.SMALL_LIMITS));
    List<Operation> operations = new ArrayList<>();
    StringJoiner inputs = new StringJoiner(", ");
    for (int index = 0; index < 200; index++) {
      operations.add(
          ScriptedCluster.createNode(
              "p.in" + index, "data-" + (1 + index % 4), ScriptedCluster.INGESTOR));
      inputs.add("'in" + index + "'");
    }
    operations.add(
        createJunction("sort", inputs.toString(), "{'sort': {'time': 'time', 'lateness': '60s'}}"));
    operations.add(SequencedCluster.createEmitter("p.out", "data-2", "sort", 1));
    cluster.applyChange(operations);
    cluster.appendRecords("p.in0", List.of("held"));

    cluster.applyChange(List.of(createJunction("sort", inputs.toString(), "")));
    cluster.appendRecords("p.in0", List.of("later"));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getOutputs())
        .extracting(output -> String.valueOf(output.fields().get("key")))
        .containsExactly("held", "later");
  }
}
