package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RestoredJunctionTest {
  @Test
  void restoresTheExpressionVersionOfADeletedJunction() {
    SequencedCluster cluster = new SequencedCluster(1);
    Operation junction =
        createJunction("clean", "'in'", "{'filter': '!((seq < 0 ? key : null) in [key])'}");
    Operation emitter = createEmitter("p.out", "data-2", "clean", 1);
    cluster.applyChange(createIngestor("p.in", 1), junction, emitter);

    cluster.applyChange(Operation.delete("p.out"), Operation.delete("p.clean"));
    cluster.applyChange(junction, emitter);
    cluster.appendRecords("p.in", 1);
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.scripted.getOutputs()).isEmpty();
    assertThat(cluster.scripted.members.readDeadLetters("p.clean")).hasSize(6);
  }
}
