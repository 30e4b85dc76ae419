package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The owner of a sort's key reaches a barrier while another ingestor's flush is unfinished. */
final class UnfinishedFlushTest {
  private static final List<String> HELD_KEYS =
      IntStream.range(0, 20).mapToObj(i -> "held" + i).toList();

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void releasesNoRecordThatTheFlushKeeps() {
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createNode("p.b", "data-2", INGESTOR),
            createNode("p.c", "data-2", INGESTOR),
            createJunction("left", "'a'", ""),
            createNode(
                "p.sort",
                "data-3",
                "'kind': 'junction', 'maxBacklog': '64KiB', 'inputs': ['left', 'b', 'c'], 'steps': [{'sort': {'time': 'time', 'lateness': '60s', 'idleTimeout': '1h'}}]"),
            createEmitter("p.out", "data-2", "sort", 1)));
    for (int batch = 0; batch < 20; batch++) {
      cluster.appendRecords(
          "p.a",
          IntStream.range(batch * 1000, (batch + 1) * 1000).mapToObj(i -> "key" + i).toList());
    }
    // The release of 0 makes p.b the owner of the keys.
    appendTimes("p.b", 0, 100);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    appendTimes("p.c", 101);

    // The flush of p.a fills its backlog before it has scanned all keys.
    cluster.setPaused("p.out", true);
    cluster.applyChange(List.of(createJunction("left", "'a'", "{'filter': true}")));
    cluster.applyChange(List.of(createEmitter("p.other", "data-2", "b", 2)));
    cluster.setPaused("p.out", false);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    appendTimes("p.b", 90, 200);
    appendTimes("p.c", 200);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    List<RunHistory.Output> outputs =
        cluster.getOutputs().stream().filter(output -> output.destination() == 1).toList();
    for (String key : HELD_KEYS) {
      assertThat(outputs)
          .filteredOn(output -> key.equals(output.fields().get("key")))
          .extracting(output ->
              TimeUnit.NANOSECONDS.toSeconds(
                  (Long) Objects.requireNonNull(output.fields().get("time"))))
          .containsExactly(0L, 90L, 100L, 101L);
    }
  }

  private void appendTimes(String nodeId, long... seconds) {
    for (long time : seconds) {
      List<List<Object>> rows =
          HELD_KEYS.stream()
              .map(key -> List.<Object>of(key, TimeUnit.SECONDS.toNanos(time)))
              .toList();
      cluster.submitBatch(cluster.getNode(nodeId), Batch.fromRows(ScriptedCluster.SCHEMA, rows));
    }
  }
}
