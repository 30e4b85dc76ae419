package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs of stateful steps. A test's case without the trigger must pass. */
final class StepKnownBugsTest {
  private static final String INGESTOR =
      "'kind': 'ingestor', 'key': 'key', 'schema': {'key': 'string', 'time': 'timestamp', 'value': 'int', 'text': 'string'}";
  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("value", FieldType.INT, false),
          new Field("text", FieldType.STRING, false));

  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3));

  @Test
  void keepsASumOfChangesRightIfAVersionFailsInALaterStep() {
    startPipeline(
        "{'resample': {'time': 'time', 'every': '10s', 'counter': 'value', 'as': 'used', 'correctFor': '1h'}},"
            + " {'set': {'rate': '12 / (used - 7)'}}");
    appendReading(0, 0, "");
    appendReading(10, 7, "");
    appendReading(10, 3, "");

    assertThat(listValues("used")).endsWith(3L);
    assertThat(listValues("change").mapToLong(Long.class::cast).sum()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void correctsAWindowWithinCorrectFor(int textLength) {
    startPipeline("{'window': {'time': 'time', 'size': '10s', 'correctFor': '1d'}}");
    String text = "x".repeat(textLength);
    for (int index = 0; index < 50; index++) {
      appendReading(10L * index, 0, text);
    }
    assertThat(listValues("recordCount")).hasSize(49).containsOnly(1L);

    appendReading(1, 0, text);

    assertThat(listValues("recordCount")).endsWith(2L);
  }

  /** The correction waits in the new partition while the junction copies the key's windows. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void correctsAWindowDuringARepartitioning(int textLength) {
    startPipeline("{'window': {'time': 'time', 'size': '10s', 'correctFor': '1d'}}");
    String text = "x".repeat(textLength);
    for (int index = 0; index < 200; index++) {
      appendReading(10L * index, 0, text);
    }
    cluster.setPaused("p.step", true);
    cluster.applyChange(List.of(createNode("p.in", "data-1", INGESTOR + ", 'partitions': 2")));
    for (int index = 0; index < 199; index += 22) {
      appendReading(10L * index + 1, 0, "");
    }
    cluster.setPaused("p.step", false);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getNode("p.step").instances()).hasSize(2);
    assertThat(listValues("recordCount").skip(199)).hasSize(10).containsOnly(2L);
    assertThat(listValues("version").skip(199)).containsOnly(2L);
  }

  /** The last record is a duplicate of the first by its ingest time, and of the second in fact. */
  @ParameterizedTest
  @ValueSource(longs = {0, 60})
  void dropsTheDuplicateOfANewIngestorWhoseClockIsBehind(long skewSeconds) {
    String step = "{'deduplicate': {'fields': ['key'], 'within': '20s'}}";
    cluster.simulation.getServer("data-2").stepClock(Duration.ofSeconds(-skewSeconds));
    startPipeline(step);
    appendReading(0, 0, "");
    cluster.simulation.runFor(Duration.ofSeconds(60));
    // The eviction time trails the last 64 batches.
    for (int count = 0; count < 64; count++) {
      appendKeys("p.in", "filler");
    }
    appendReading(0, 0, "");
    cluster.applyChange(
        List.of(
            createNode("p.other", "data-2", INGESTOR),
            createJunction("step", "'in', 'other'", step)));
    assertThat(cluster.getOutputs()).hasSize(3);

    appendKeys("p.other", "k", "marker");
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listValues("key")).containsExactly("k", "filler", "k", "marker");

    cluster.simulation.runFor(Duration.ofSeconds(15));
    appendKeys("p.other", "k");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(listValues("key")).endsWith("marker", "k");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60})
  void dropsTheDuplicateOfANewIngestorWhoseClockIsBehindAtAKeyedRelay(long skewSeconds) {
    String relay = "'kind': 'relay', 'key': 'key', 'inputs': [%s]";
    cluster.simulation.getServer("data-2").stepClock(Duration.ofSeconds(-skewSeconds));
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createNode("p.spread", "data-3", relay.formatted("'in'")),
            createJunction(
                "step", "'spread'", "{'deduplicate': {'fields': ['key'], 'within': '20s'}}"),
            createEmitter("p.out", "data-2", "step", 1)));
    cluster.applyChange(
        List.of(
            createNode("p.other", "data-2", INGESTOR),
            createNode("p.spread", "data-3", relay.formatted("'in', 'other'"))));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    appendReading(0, 0, "");
    appendKeys("p.other", "k", "marker");
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listValues("key")).startsWith("k").endsWith("marker");
    assertUnlessTriggered(
        "J18", skewSeconds > 0, () -> assertThat(listValues("key")).containsExactly("k", "marker"));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3600})
  void dropsADuplicateAcrossAForwardClockStep(long stepSeconds) {
    startPipeline("{'deduplicate': {'fields': ['key'], 'within': '60s'}}");
    appendReading(0, 0, "");
    cluster
        .simulation
        .getServers()
        .forEach(server -> server.stepClock(Duration.ofSeconds(stepSeconds)));
    appendReading(0, 0, "");

    assertUnlessTriggered("J17", stepSeconds > 0, () -> assertThat(listValues("key")).hasSize(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 1L << 40})
  void keepsASumOfChangesRightIfAVersionOverflowsInALaterJunction(long garbledValue) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createJunction(
                "intervals",
                "'in'",
                "{'resample': {'time': 'time', 'every': '10s', 'counter': 'value', 'as': 'used', 'correctFor': '1h'}}"),
            createJunction(
                "step",
                "'intervals'",
                "{'set': {'square': 'used * used'}}, {'state': {'total': {'initial': 0, 'update': 'state.total + change'}}},"
                    + " {'set': {'total': 'state.total'}}"),
            createEmitter("p.out", "data-2", "step", 1)));
    appendReading(0, 0, "");
    appendReading(10, garbledValue, "");
    appendReading(10, 3, "");

    assertThat(listValues("used")).endsWith(3L);
    assertUnlessTriggered(
        "values5-2", garbledValue > 7, () -> assertThat(listValues("total")).endsWith(3L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void continuesAResampleAfterALongGap(int textLength) {
    startPipeline(
        "{'resample': {'time': 'time', 'every': '1s', 'counter': 'value', 'as': 'used'}},"
            + " {'filter': 'int(intervalEnd) > 1000'}, {'drop': ['text']}");
    String text = "x".repeat(textLength);
    for (long second : List.of(0L, 1000L, 1001L)) {
      appendReading(second, second, text);
    }

    assertUnlessTriggered(
        "resample-1", textLength > 1, () -> assertThat(listValues("used")).containsExactly(1L));
  }

  /** The first sort holds the older record for 20 s. */
  @ParameterizedTest
  @ValueSource(ints = {120, 2})
  void sortsARecordThatAnEarlierSortHolds(int idleSeconds) {
    String sort = "{'sort': {'time': 'time', 'lateness': '10s', 'idleTimeout': '%ds'}}";
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createNode("p.other", "data-1", INGESTOR),
            createJunction("first", "'in'", sort.formatted(20)),
            createJunction("step", "'first', 'other'", sort.formatted(idleSeconds)),
            createEmitter("p.out", "data-2", "step", 1)));
    appendReading(1, 1, "");
    cluster.submitToKeyPartition(
        cluster.getNode("p.other"),
        Batch.fromRows(SCHEMA, List.of(List.of("k", TimeUnit.SECONDS.toNanos(2), 2L, ""))));
    cluster.simulation.runFor(Duration.ofMinutes(3));

    assertThat(listValues("value")).containsExactlyInAnyOrder(1L, 2L);
    assertUnlessTriggered(
        "D8", idleSeconds < 20, () -> assertThat(listValues("value")).containsExactly(1L, 2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'in'", "'in', 'other'"})
  void reportsTheSilenceOfAKey(String inputs) {
    cluster.applyChange(
        List.of(createNode("p.in", "data-1", INGESTOR), createNode("p.other", "data-1", INGESTOR)));

    assertUnlessTriggered(
        "D9",
        inputs.contains("other"),
        () -> {
          cluster.applyChange(
              List.of(
                  createJunction("step", inputs, "{'silence': {'after': '10s'}}"),
                  createEmitter("p.out", "data-2", "step", 1)));
          appendReading(0, 0, "");
          cluster.simulation.runFor(Duration.ofSeconds(30));
          assertThat(listValues("key")).containsExactly("k");
        });
  }

  private static void assertUnlessTriggered(String bugId, boolean isTriggered, Runnable assertion) {
    if (isTriggered) {
      expectFailure(bugId, assertion);
    } else {
      assertion.run();
    }
  }

  private void startPipeline(String steps) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createJunction("step", "'in'", steps),
            createEmitter("p.out", "data-2", "step", 1)));
  }

  private void appendReading(long seconds, long value, String text) {
    cluster.submitToKeyPartition(
        cluster.getNode("p.in"),
        Batch.fromRows(
            SCHEMA, List.of(List.of("k", TimeUnit.SECONDS.toNanos(seconds), value, text))));
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }

  private void appendKeys(String nodeId, String... keys) {
    cluster.submitBatch(
        cluster.getNode(nodeId),
        Batch.fromRows(
            SCHEMA, Stream.of(keys).map(key -> List.<Object>of(key, 0L, 0L, "")).toList()));
    cluster.simulation.runFor(Duration.ofMillis(50));
  }

  private Stream<Object> listValues(String field) {
    return cluster.getOutputs().stream().map(output -> output.fields().get(field));
  }
}
