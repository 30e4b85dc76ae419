package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sort holds records while the ingestor before it gets optional fields, without any option. */
final class SortBeforeSessionTest {
  private static final String SORT = "{'sort': {'time': 'time', 'lateness': '60s'}}";
  private static final String SESSION =
      "{'window': {'time': 'time', 'gap': '30s', 'idleTimeout': '30s', 'aggregates': {'n': {'sum': '1'}}}}";
  private static final Schema NOTED_SCHEMA =
      Schema.of(
          new Field("note", FieldType.STRING, true),
          new Field("key", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false));

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private int requestCount;

  /** The held record of second 50 completes a session whose first record has a new field. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "failover", "field", "emitter", "relay"})
  void emitsTheSessionsOfHeldRecordsWithTheNewFields(String event) {
    boolean hasRelay = event.equals("relay");
    applyChange(
        createNode("p.a", "data-1", INGESTOR),
        createJunction("sort", "'a'", SORT),
        createNode(
            "p.spread",
            "data-8",
            "'kind': 'relay', 'key': 'key', 'partitions': 3, 'inputs': ['%s']"
                .formatted(hasRelay ? "sort" : "a")),
        createJunction("totals", hasRelay ? "'spread'" : "'sort'", SESSION),
        SequencedCluster.createEmitter("p.out", "data-2", "totals", 1));
    cluster.appendTimes("p.a", 10, 50);
    applyChange(createIngestor("'note': 'string?'"));
    switch (event) {
      case "failover" ->
          cluster
              .simulation
              .getServer(cluster.getNode("p.totals").instances().getFirst().primary())
              .kill();
      case "field" -> applyChange(createIngestor("'extra': 'int?', 'note': 'string?'"));
      case "emitter" ->
          applyChange(SequencedCluster.createEmitter("p.other", "data-2", "totals", 2));
      default -> {}
    }
    Batch noted =
        Batch.fromRows(NOTED_SCHEMA, List.of(List.of("first", "k", TimeUnit.SECONDS.toNanos(5))));
    cluster.submitToKeyPartition(cluster.getNode("p.a"), noted);
    cluster.appendTimes("p.a", 60, 200);
    cluster.simulation.runFor(Duration.ofMinutes(5));

    List<RunHistory.Output> outputs =
        cluster.getOutputs().stream().filter(output -> output.destination() == 1).toList();
    assertThat(outputs)
        .extracting(output -> output.fields().get("n") + " " + output.fields().get("note"))
        .containsExactly("2 first", "2 null", "1 null");
  }

  private static Operation createIngestor(String fields) {
    return createNode(
        "p.a", "data-1", INGESTOR.replace("'schema': {", "'schema': {" + fields + ", "));
  }

  private void applyChange(Operation... operations) {
    ChangeRequest request =
        new ChangeRequest(
            "ordered" + requestCount++,
            "operator",
            "",
            null,
            List.of(),
            null,
            false,
            List.of(operations),
            List.of(),
            true,
            false);
    assertThat(cluster.members.await(member -> member.control().submitChange(request)).refusal())
        .isNull();
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }
}
