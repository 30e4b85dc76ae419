package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sort releases 12,000 records of one key, for which its junction has 36 MB of output. */
final class LargeReleaseTest {
  private static final int RECORD_COUNT = 12_000;

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversEveryRecordInOrder(boolean isReleasedByRecord) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createJunction(
                "sorted",
                "'in'",
                "{'sort': {'time': 'time', 'lateness': '10h', 'idleTimeout': '%s'}},"
                        .formatted(isReleasedByRecord ? "1h" : "20s")
                    + " {'set': {'note': 'key + \\'%s\\''}}".formatted("x".repeat(3000))),
            createJunction("small", "'sorted'", "{'drop': ['note']}"),
            createNode(
                "p.out",
                "data-2",
                "'kind': 'emitter', 'inputs': ['small'], 'sink': {'destination': 1}")));
    cluster.appendTimes(
        "p.in", LongStream.range(0, RECORD_COUNT).map(n -> RECORD_COUNT - 1 - n).toArray());
    if (isReleasedByRecord) {
      cluster.appendTimes("p.in", 100_000);
    }
    cluster.simulation.runUntil(
        () -> cluster.getOutputs().size() >= RECORD_COUNT, Duration.ofMinutes(2));

    assertThat(
            cluster.getOutputs().stream()
                .map(output -> (Long) output.fields().get("time"))
                .toList())
        .hasSize(RECORD_COUNT)
        .doesNotHaveDuplicates()
        .isSorted();
  }
}
