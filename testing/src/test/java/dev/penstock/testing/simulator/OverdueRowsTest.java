package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * While another feed is paused, {@code p.quarters} holds the windows of the keys of {@code a}. None
 * of them may be late in the total behind the keyed relay.
 */
final class OverdueRowsTest {
  private static final List<String> FEED_NAMES = List.of("a", "b", "c", "d");
  private static final int KEY_COUNT = 10;

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void countsTheWindowsOfAPartitionThatWaitsLongAtABarrier() {
    startGraph();
    appendKeys(0);
    cluster.setPaused("p.bFeed", true);
    appendKeys(20);
    runFeeds(10);
    cluster.setPaused("p.cFeed", true);
    runFeeds(30);
    cluster.setPaused("p.dFeed", true);
    cluster.applyChange(List.of(SequencedCluster.createEmitter("p.tap", "data-4", "quarters", 2)));
    cluster.setPaused("p.bFeed", false);
    runFor(15);
    cluster.setPaused("p.cFeed", false);
    runFor(10);
    cluster.setPaused("p.dFeed", false);
    runFor(40);

    assertThat(cluster.getOutputs())
        .filteredOn(output -> output.destination() == 1)
        .extracting(output -> output.fields().get("recordCount"))
        .containsOnly(KEY_COUNT + 1L);
  }

  /** The sort defers the key until {@code maxHoldTime}, and {@code idleTimeout} releases it. */
  @Test
  void drainsAnEmptySortWithoutDelay() {
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createNode("p.b", "data-2", INGESTOR),
            createJunction(
                "sorted",
                "'a', 'b'",
                "{'sort': {'time': 'time', 'lateness': '2s', 'maxHoldTime': '8s'}}"),
            SequencedCluster.createEmitter("p.out", "data-4", "sorted", 1)));
    appendKeys(0);
    runFor(30);
    assertThat(cluster.getOutputs()).hasSize(KEY_COUNT);

    cluster.applyChange(List.of(createJunction("sorted", "'a', 'b'", "")));
    appendKeys(1);
    runFor(1);

    assertThat(cluster.getOutputs()).hasSize(2 * KEY_COUNT);
  }

  private void startGraph() {
    for (String name : FEED_NAMES) {
      cluster.applyChange(
          List.of(
              createNode("p." + name, "data-1", INGESTOR),
              createJunction(name + "Feed", "'" + name + "'", "")));
    }
    cluster.applyChange(
        List.of(
            createJunction(
                "quarters",
                "'aFeed', 'bFeed', 'cFeed', 'dFeed'",
                "{'window': {'time': 'time', 'size': '15s', 'idleTimeout': '1h'}},"
                    + " {'filter': 'size(key) > 1'}, {'set': {'feeder': 1}}"),
            createNode(
                "p.spread", "data-5", "'kind': 'relay', 'key': 'feeder', 'inputs': ['quarters']"),
            createNode(
                "p.total",
                "data-5",
                "'kind': 'junction', 'inputs': ['spread'], 'steps': [{'window': {'time': 'time',"
                    + " 'size': '15s', 'idleTimeout': '25s', 'onChange': 'keep'}}]"),
            SequencedCluster.createEmitter("p.out", "data-4", "total", 1)));
    // Its window opens the total, whose idle timeout then starts.
    cluster.appendRecords("p.a", List.of("first"));
    appendRows(List.of(List.of("first", TimeUnit.SECONDS.toNanos(20))));
    runFor(2);
  }

  private void appendKeys(long second) {
    appendRows(
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> List.<Object>of("m" + index, TimeUnit.SECONDS.toNanos(second)))
            .toList());
  }

  private void appendRows(List<List<Object>> rows) {
    assertThat(
            cluster.submitBatch(
                cluster.getNode("p.a"), Batch.fromRows(ScriptedCluster.SCHEMA, rows)))
        .isInstanceOf(AppendResult.Accepted.class);
  }

  private void runFeeds(int seconds) {
    for (int second = 0; second < seconds; second += 5) {
      FEED_NAMES.forEach(name -> cluster.appendTimes("p." + name, 0));
      runFor(5);
    }
  }

  private void runFor(long seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
