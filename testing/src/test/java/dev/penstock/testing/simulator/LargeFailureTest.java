package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.RecordFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One record becomes 96 dead letters of 256 KiB, while the junction's server loses power. */
final class LargeFailureTest {
  private static final int KEY_LENGTH = 256 << 10;

  @ParameterizedTest
  @CsvSource({"false, 4", "false, 30", "true, 2", "true, 6", "true, 12", "true, 60"})
  void keepsTheDataOfEveryDeadLetterOnce(boolean isStateful, int crashDelayMillis) {
    ScriptedCluster cluster = new ScriptedCluster(crashDelayMillis);
    String counter =
        isStateful ? "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, " : "";
    String explode =
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'explode': {'values': '["
            + "0, ".repeat(15)
            + "0]', 'as': 'copy'}}]";
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createNode("p.copies", "data-2", explode),
            createNode("p.a", "data-2", "'kind': 'relay', 'inputs': ['copies']"),
            createNode("p.b", "data-2", "'kind': 'relay', 'inputs': ['copies', 'a']"),
            createNode("p.c", "data-2", "'kind': 'relay', 'inputs': ['copies', 'b']"),
            createNode(
                "p.fails",
                "data-3",
                "'kind': 'junction', 'inputs': ['copies', 'b', 'c'], 'steps': ["
                    + counter
                    + "{'filter': '1 / copy > 0'}]")));

    String key = "k".repeat(KEY_LENGTH);
    cluster.appendRecords("p.in", List.of(key));
    cluster.simulation.runFor(Duration.ofMillis(crashDelayMillis));
    cluster.simulation.getServer("data-3").cutPower();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.simulation.getServer("data-3").start();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    List<RecordFailure> letters = cluster.members.readDeadLetters("p.fails");
    assertThat(letters).extracting(RecordFailure::id).hasSize(96).doesNotHaveDuplicates();
    assertThat(letters).extracting(letter -> letter.dataJson().contains(key)).containsOnly(true);
  }
}
