package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request with its verdict in partition 0 and a share in partition 1, during a change. */
final class SpanningRequestTest {
  private static final Field KEY = new Field("key", FieldType.STRING, false);
  private static final Schema SCHEMA = Schema.of(KEY, new Field("site", FieldType.STRING, true));
  private static final String SITE = ", 'site': 'string?'";
  private static final Batch EMPTY = Batch.fromRows(SCHEMA, List.of());
  private static final Batch SHARE =
      Batch.fromRows(SCHEMA, List.of(List.of("a", "east"), Arrays.asList("b", null)));

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3);
  private final List<ChangeView> activeChanges = new ArrayList<>();
  private NodePlacement ingestor;

  @BeforeEach
  void startGraph() {
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    String emitter = "{'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}}";
    submitChange(putIngestor(SITE), Operation.put("p.out", emitter.replace('\'', '"')));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(activeChanges.removeFirst().refusal()).isNull();
    ingestor = cluster.await(member -> member.control().getNode("p.in"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"removeField", "changeType", "delete", "replace"})
  void deliversAShareThatArrivesAfterTheCommit(String change) {
    long revision = waitForAccepted(append(0, 1, EMPTY, 0)).revision();
    switch (change) {
      case "removeField" -> submitChange(putIngestor(""));
      case "changeType" -> submitChange(putIngestor(", 'site': 'int'"));
      case "delete" -> submitChange(Operation.delete("p.out"), Operation.delete("p.in"));
      default -> submitChange(Operation.delete("p.in"), putIngestor(SITE));
    }
    simulation.runFor(Duration.ofMillis(800));
    List<AppendResult> nextVerdict = append(0, 2, EMPTY, 0);

    assertThat(waitForAccepted(append(1, 1, SHARE, revision)).revision()).isEqualTo(revision);
    assertThat(nextVerdict).isEmpty();
    cluster.runOn(
        getPrimary(0),
        member -> member.dataPlane().getPartitions().closeVerdict(ingestor.nodeKey(), "h:site", 1));
    simulation.runFor(Duration.ofMillis(400));

    assertThat(activeChanges)
        .extracting(ChangeView::state)
        .containsExactly(ChangeView.State.ACTIVE);
    assertThat(((AppendResult.Refused) nextVerdict.getFirst()).reason())
        .isIn(Reason.SCHEMA_MISMATCH, Reason.INGESTOR_DELETED);
    assertThat(cluster.history.outputs)
        .extracting(output -> output.fields().get("site"))
        .containsExactly("east", null);
  }

  @Test
  void deadLettersOnlyTheInvalidRecordsOfAShareThatMissesTheTimeout() {
    long revision = waitForAccepted(append(0, 1, EMPTY, 0)).revision();
    submitChange(putIngestor(""));
    simulation.runUntil(() -> !activeChanges.isEmpty(), Duration.ofSeconds(3));

    AppendResult.Accepted accepted = waitForAccepted(append(1, 1, SHARE, revision));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(accepted.schema()).isEqualTo(Schema.of(KEY));
    assertThat(waitForAccepted(append(1, 1, SHARE, revision))).isEqualTo(accepted);
    String idPrefix = Origin.getIdPrefix(ingestor.nodeKey() + 1);
    assertThat(cluster.history.outputs)
        .extracting(output -> output.id() + " " + output.fields().get("key"))
        .containsExactly(idPrefix + "0 b");
    assertThat(readDeadLetters())
        .containsExactly(
            new RecordFailure(
                idPrefix + 1,
                accepted.revision(),
                "Field site is not in the schema",
                "{\"key\":\"a\",\"site\":\"east\"}"));
  }

  @Test
  void completesInTheReplacementARequestThatMissedTheTimeout() {
    AppendResult.Accepted verdict = waitForAccepted(append(0, 1, EMPTY, 0));
    submitChange(Operation.delete("p.in"), putIngestor(SITE));
    simulation.runFor(Duration.ofMillis(300));
    simulation.getTopology().isolate(getPrimary(0));
    simulation.runUntil(() -> !activeChanges.isEmpty(), Duration.ofSeconds(5));
    simulation.getTopology().heal();
    simulation.runFor(Duration.ofSeconds(20));
    ingestor = cluster.await(member -> member.control().getNode("p.in"));

    assertThat(waitForAccepted(append(0, 1, EMPTY, 0))).isEqualTo(verdict);
    assertThat(waitForAccepted(append(1, 1, SHARE, verdict.revision())).partitionId())
        .isEqualTo(ingestor.nodeKey() + 1);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.history.outputs).hasSize(2);
  }

  @Test
  void holdsAShareUntilThePartitionHasTheSchemaOfItsVerdict() {
    long revision = waitForAccepted(append(1, 1, EMPTY, 1)).revision();
    Schema wider = Schema.of(KEY, SCHEMA.getField(1), new Field("zone", FieldType.INT, true));
    Batch share = Batch.fromRows(wider, List.of(List.of("a", "east", 7L)));

    List<AppendResult> results = append(1, 2, share, revision + 1);
    submitChange(putIngestor(SITE + ", 'zone': 'int?'"));
    waitForAccepted(results);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(cluster.history.outputs)
        .extracting(output -> output.fields().get("zone"))
        .containsExactly(7L);
  }

  private static Operation putIngestor(String otherFields) {
    String definition =
        "{'kind': 'ingestor', 'key': 'key', 'partitions': 2, 'schema': {'key': 'string'%s}}";
    return Operation.put("p.in", definition.replace("%s", otherFields).replace('\'', '"'));
  }

  private void submitChange(Operation... operations) {
    String id = "change-" + simulation.getNowNanos();
    ChangeRequest request =
        new ChangeRequest(id, "operator", "", null, null, false, List.of(operations));
    cluster.call(member -> member.control().submitChange(request), activeChanges::add);
  }

  /** Sends a verdict if {@code verdictRevision} is 0, and otherwise a decided share. */
  private List<AppendResult> append(
      int partitionIndex, long sequence, Batch batch, long verdictRevision) {
    boolean isVerdict = verdictRevision == 0;
    AppendRequest request =
        new AppendRequest(
            ingestor.nodeKey() + partitionIndex,
            "h:site",
            sequence,
            -1,
            0,
            batch,
            !isVerdict,
            verdictRevision,
            isVerdict);
    List<AppendResult> results = new ArrayList<>();
    cluster.runOn(
        getPrimary(partitionIndex),
        member -> member.dataPlane().getPartitions().append(request, results::add));
    return results;
  }

  private AppendResult.Accepted waitForAccepted(List<AppendResult> results) {
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    assertThat(results.getFirst()).isInstanceOf(AppendResult.Accepted.class);
    return (AppendResult.Accepted) results.getFirst();
  }

  private String getPrimary(int partitionIndex) {
    return ingestor.instances().get(partitionIndex).primary();
  }

  private List<RecordFailure> readDeadLetters() {
    String server = cluster.await(member -> member.control().locateDeadLetters("p.in")).primary();
    return cluster.await(member -> member.inspector().readDeadLetters(server, "p.in", 0)).records();
  }
}
