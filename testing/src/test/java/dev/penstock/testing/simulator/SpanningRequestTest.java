package dev.penstock.testing.simulator;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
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
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A request with its verdict in partition 0 and a share in partition 1, during a change. */
final class SpanningRequestTest {
  private static final Field KEY = new Field("key", FieldType.STRING, false);
  private static final Schema SCHEMA = Schema.of(KEY, new Field("site", FieldType.STRING, true));
  private static final String SITE = ", 'site': 'string?'";
  private static final Batch EMPTY = Batch.fromRows(SCHEMA, List.of());
  private static final Batch SHARE =
      Batch.fromRows(SCHEMA, List.of(List.of("a", "east"), Arrays.asList("b", null)));

  private static final List<String> CHANGES =
      List.of("removeField", "changeType", "delete", "replace");

  private final List<ChangeView> activeChanges = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private NodePlacement ingestor;

  private void startGraph(long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 3);
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(5));
    String emitter = "{'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}}";
    submitChange(putIngestor(SITE), Operation.put("p.out", emitter.replace('\'', '"')));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(activeChanges.removeFirst().refusal()).isNull();
    ingestor = cluster.await(member -> member.control().getNode("p.in"));
  }

  static List<Arguments> listFailures() {
    List<Arguments> failures = new ArrayList<>();
    for (String change : CHANGES) {
      for (int partitionIndex = 0; partitionIndex < 2; partitionIndex++) {
        failures.add(Arguments.of(change, partitionIndex));
      }
    }
    return failures;
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("simulation.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void deliversTheShareOfAnAbandonedRequestBeforeTheBarrier(String change, int isolatedIndex) {
    startGraph(1);
    append(0, 1, EMPTY, 0);
    // The verdict is committed once a later request to its partition is.
    long revision =
        waitForAccepted(
                sendRequest(0, new AppendRequest(ingestor.nodeKey(), "h:other", 1, -1, 0, EMPTY)))
            .revision();
    simulation.getTopology().isolate(getPrimary(isolatedIndex));
    assertThat(cluster.history.outputs).isEmpty();

    submitChange(change);
    simulation.runUntil(() -> !activeChanges.isEmpty(), Duration.ofSeconds(15));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(activeChanges.getFirst().refusal()).isNull();
    assertThat(
            cluster.history.outputs.stream()
                .map(output -> output.revision() + " " + output.fields().get("site"))
                .distinct())
        .containsExactly(revision + " east", revision + " null");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acceptsEachRequestWhollyOrNotAtAllUnderRandomFaults(long seed) {
    startGraph(seed);
    FaultSchedule faults = new FaultSchedule(cluster);
    faults.start();
    simulation.schedule(
        Duration.ofMillis(simulation.getRandom().nextInt(200, 5000)),
        () -> submitChange(CHANGES.get((int) (seed % CHANGES.size()))));
    Set<Object> acknowledgedSites = new HashSet<>();
    for (int index = 0; index < 2000; index++) {
      String site = "site-" + index;
      Batch own = Batch.fromRows(SCHEMA, List.of(List.of("own", site)));
      Batch other = Batch.fromRows(SCHEMA, List.of(List.of("other", site)));
      AppendRequest request =
          new AppendRequest(
              ingestor.nodeKey() + index % 2,
              "h:" + index % 10,
              index,
              -1,
              0,
              own,
              0,
              List.of(
                  new EncodedShare(
                      ingestor.nodeKey() + (index + 1) % 2, BatchCodec.encode(other))));
      cluster.runOn(
          cluster.pickDataServer(),
          member ->
              member
                  .dataPlane()
                  .getPartitions()
                  .append(
                      request,
                      result -> {
                        if (!(result instanceof AppendResult.Refused)) {
                          acknowledgedSites.add(site);
                        }
                      }));
      simulation.runFor(Duration.ofMillis(3));
    }
    faults.heal();
    simulation.runUntil(() -> !activeChanges.isEmpty(), Duration.ofMinutes(2));
    simulation.runFor(Duration.ofMinutes(1));

    Map<Object, Set<String>> idsBySite =
        cluster.history.outputs.stream()
            .collect(
                groupingBy(
                    output -> output.fields().get("site"),
                    mapping(RunHistory.Output::id, toSet())));
    assertThat(idsBySite.keySet()).containsAll(acknowledgedSites).isNotEmpty();
    assertThat(idsBySite).allSatisfy((_, ids) -> assertThat(ids).hasSize(2));
    List<ChangeView> changes =
        cluster.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
    assertThat(changes)
        .extracting(ChangeView::state)
        .containsExactly(ChangeView.State.RETIRED, ChangeView.State.RETIRED);
  }

  @ParameterizedTest
  @FieldSource("CHANGES")
  void holdsANewVerdictDuringADrainAndDeliversTheEarlierShareOnce(String change) {
    startGraph(1);
    assertThat(getPrimary(0)).isNotEqualTo(getPrimary(1));
    List<AppendResult> earlierVerdict = new ArrayList<>();
    List<AppendResult> laterVerdict = new ArrayList<>();
    cluster.dataServers.forEach(
        name -> simulation.getServer(name).getDisk().setExtraLatency(Duration.ofMillis(20)));
    // A replacement's barrier waits for a copy of the receipts, which an earlier request would
    // precede.
    boolean isReplacement = change.equals("replace");
    BiPredicate<String, SliceItem> isBarrier =
        (server, item) ->
            server.equals(getPrimary(0))
                && item instanceof SliceItem.PendingChange pending
                && !pending.isPrefetch();
    cluster.receivedSliceListener =
        (server, item) -> {
          if (isReplacement && isBarrier.test(server, item)) {
            sendRequest(0, createRequest(0, 1, EMPTY, 0), earlierVerdict);
          }
        };
    cluster.sliceListener =
        (server, item) -> {
          if (!isReplacement
              && server.equals(getPrimary(0))
              && item instanceof SliceItem.Preparation) {
            sendRequest(0, createRequest(0, 1, EMPTY, 0), earlierVerdict);
          } else if (isBarrier.test(server, item)) {
            assertThat(earlierVerdict).isEmpty();
            sendRequest(0, createRequest(0, 2, EMPTY, 0), laterVerdict);
          }
        };

    submitChange(change);
    simulation.runFor(Duration.ofMillis(400));

    assertThat(activeChanges)
        .extracting(ChangeView::state)
        .containsExactly(ChangeView.State.ACTIVE);
    assertThat(((AppendResult.Refused) laterVerdict.getFirst()).reason())
        .isIn(Reason.SCHEMA_MISMATCH, Reason.INGESTOR_DELETED);
    assertThat(cluster.history.outputs)
        .extracting(output -> output.revision() + " " + output.fields().get("site"))
        .containsExactly("1 east", "1 null");
  }

  @Test
  void refusesNewSharesForAFullPartitionAndStillChangesItsSchema() {
    startGraph(1);
    cluster.stalledDestinations.add(1);
    waitForAccepted(
        append(1, 1, Batch.fromRows(SCHEMA, List.of(List.of("a", "x".repeat(1 << 20)))), 1));
    simulation.runFor(Duration.ofSeconds(2));

    for (long sequence = 2; sequence < 5; sequence++) {
      List<AppendResult> results = append(0, sequence, EMPTY, 0);
      simulation.runUntil(() -> !results.isEmpty(), Duration.ofMillis(250));
      assertThat(((AppendResult.Refused) results.getFirst()).reason())
          .isEqualTo(Reason.BACKPRESSURE);
    }
    submitChange("removeField");
    simulation.runUntil(() -> !activeChanges.isEmpty(), Duration.ofSeconds(1));
    cluster.stalledDestinations.clear();
    simulation.runFor(Duration.ofSeconds(1));

    // Only the request that found the partition full was accepted.
    assertThat(cluster.history.outputs)
        .extracting(RunHistory.Output::revision)
        .containsExactly(1L, 1L, 1L);
  }

  /** Only a forced activation or a declared loss lets a barrier overtake a share. */
  @Test
  void deadLettersOnlyTheInvalidRecordsOfAShareThatFollowsTheBarrier() {
    startGraph(1);
    long revision = 1;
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
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("ingestTimeNanos", "writerKey")
        .containsExactly(
            new RecordFailure(
                idPrefix + 1,
                accepted.revision(),
                "Field site is not in the schema",
                "{\"key\":\"a\",\"site\":\"east\"}"));
  }

  @Test
  void returnsTheOriginalReceiptsFromAReplacement() {
    startGraph(1);
    List<AppendResult> results = append(0, 1, EMPTY, 0);
    submitChange("replace");
    simulation.runFor(Duration.ofMillis(300));
    simulation.getTopology().isolate(getPrimary(0));
    simulation.runUntil(() -> !activeChanges.isEmpty(), Duration.ofSeconds(5));
    simulation.getTopology().heal();
    simulation.runFor(Duration.ofSeconds(20));
    ingestor = cluster.await(member -> member.control().getNode("p.in"));

    assertThat(results)
        .containsExactly(
            new AppendResult.AcceptedShares(
                waitForAccepted(append(0, 1, EMPTY, 0)),
                List.of(waitForAccepted(append(1, 1, null, 1)))));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.history.outputs.stream().map(RunHistory.Output::id).distinct()).hasSize(2);
  }

  @Test
  void holdsAShareUntilThePartitionHasTheSchemaOfItsVerdict() {
    startGraph(1);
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
        "{'kind': 'ingestor', 'key': 'key', 'partitions': 2, 'maxBacklog': '1MiB', 'schema': {'key': 'string'%s}}";
    return Operation.put("p.in", definition.replace("%s", otherFields).replace('\'', '"'));
  }

  private void submitChange(String change) {
    switch (change) {
      case "removeField" -> submitChange(putIngestor(""));
      case "changeType" -> submitChange(putIngestor(", 'site': 'int'"));
      case "delete" -> submitChange(Operation.delete("p.out"), Operation.delete("p.in"));
      default -> submitChange(Operation.delete("p.in"), putIngestor(SITE));
    }
  }

  private void submitChange(Operation... operations) {
    String id = "change-" + simulation.getNowNanos();
    ChangeRequest request =
        new ChangeRequest(id, "operator", "", null, null, false, List.of(operations));
    cluster.call(member -> member.control().submitChange(request), activeChanges::add);
  }

  /**
   * Sends a verdict with {@link #SHARE} if {@code verdictRevision} is 0, and otherwise a decided
   * share.
   */
  private List<AppendResult> append(
      int partitionIndex, long sequence, Batch batch, long verdictRevision) {
    return sendRequest(
        partitionIndex, createRequest(partitionIndex, sequence, batch, verdictRevision));
  }

  private AppendRequest createRequest(
      int partitionIndex, long sequence, Batch batch, long verdictRevision) {
    return new AppendRequest(
        ingestor.nodeKey() + partitionIndex,
        "h:site",
        sequence,
        -1,
        0,
        batch,
        verdictRevision,
        verdictRevision > 0
            ? List.of()
            : List.of(new EncodedShare(ingestor.nodeKey() + 1, BatchCodec.encode(SHARE))));
  }

  private List<AppendResult> sendRequest(int partitionIndex, AppendRequest request) {
    return sendRequest(partitionIndex, request, new ArrayList<>());
  }

  private List<AppendResult> sendRequest(
      int partitionIndex, AppendRequest request, List<AppendResult> results) {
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
