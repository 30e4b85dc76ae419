package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reprocess whose result would be that of neither revision. */
final class RevisionMixTest {
  private static final String COUNTER = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";

  private SequencedCluster cluster = new SequencedCluster(1);

  @ParameterizedTest
  @ValueSource(strings = {"p.high", "p.classify"})
  void refusesToMoveRecordsToAnotherRoute(String nodeId) {
    createRoutedBacklog(nodeId);

    cluster.applyChange(createRouter("seq", "0", 7));
    assertThat(submitReprocess(nodeId, false)).contains("changed sides", "p.high", "p.normal");
    cluster.applyChange(createRouter("seq - 5", "0", 2));
    assertThat(submitReprocess(nodeId, false)).contains("changed sides", "p.high", "p.normal");
    assertThat(submitReprocess(nodeId, true)).isEmpty();
    cluster.runCommand(new AdminCommand.PauseEmitter(nodeId, false));

    cluster.assertDeliveries(1, range(7, 10));
  }

  @Test
  void refusesToMoveRecordsBetweenFiltersThatWereEditedSeparately() {
    createFilteredBacklog();
    cluster.applyChange(createFilter("p.below", "valid", "seq < 7"));
    cluster.applyChange(createFilter("p.above", "valid", "seq >= 7"));

    assertThat(submitReprocess("p.high", false)).contains("both p.high and p.normal");
  }

  @Test
  void refusesToMoveRecordsBetweenExplodeSteps() {
    applyExplodeSteps(2);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.high", true));
    cluster.appendRecords("p.in", 10);
    applyExplodeSteps(7);

    assertThat(submitReprocess("p.high", false)).contains("both p.high and p.normal");
  }

  @Test
  void refusesToMoveRecordsFromARouteToAFilter() {
    createRoutedBacklog("p.high");
    applyFilters(7);

    assertThat(submitReprocess("p.high", false)).contains("both p.high and p.normal");
  }

  @Test
  void refusesToMoveRecordsBetweenTheBranchesOfOneEmitter() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("seq", "0", 2),
        createJunction("p.count", "classify:high", "'steps': [" + COUNTER + "]"),
        createEmitter("p.out", "data-4", "count', 'classify:default", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.count", true));
    cluster.appendRecords("p.in", 10);
    cluster.applyChange(createRouter("seq", "0", 7));

    assertThat(submitReprocess("p.count", false)).contains("both p.count and p.out");
  }

  @Test
  void refusesToMoveRecordsAlthoughAnotherIngestorKeepsTheEarlierFilters() {
    cluster.applyChange(
        createIngestor("p.in", 1),
        createIngestor("p.south", 1),
        createFilter("p.above", "in", "seq >= 2"),
        createFilter("p.below", "in", "seq < 2"),
        createFilter("p.over", "south", "seq >= 2"),
        createFilter("p.under", "south", "seq < 2"),
        createEmitter("p.high", "data-4", "above', 'over", 1),
        createEmitter("p.normal", "data-4", "below', 'under", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.high", true));
    cluster.appendRecords("p.in", 10);
    cluster.appendRecords("p.south", 10);
    cluster.applyChange(
        createFilter("p.above", "in", "seq >= 7"),
        createFilter("p.below", "in", "seq < 7"),
        createEmitter("p.high", "data-5", "above', 'over", 1));

    assertThat(submitReprocess("p.high", false)).contains("both p.high and p.normal");
  }

  @Test
  void refusesToDropTheValuesOfARenamedField() {
    String ingestor = "'kind': 'ingestor', 'key': 'key', 'schema': {'key': 'string', '%s': 'int?'}";
    cluster.applyChange(
        ScriptedCluster.createNode("p.in", "data-1", ingestor.formatted("kwh")),
        createEmitter("p.out", "data-4", "in", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    Schema schema =
        Schema.of(new Field("key", FieldType.STRING, false), new Field("kwh", FieldType.INT, true));
    assertThat(
            cluster.scripted.submitBatch(
                cluster.scripted.getNode("p.in"),
                Batch.fromRows(schema, List.of(List.of("a", 1L)))))
        .isInstanceOf(AppendResult.Accepted.class);
    cluster.applyChange(ScriptedCluster.createNode("p.in", "data-1", ingestor.formatted("energy")));

    assertThat(submitReprocess("p.out", false)).contains("kwh", "energy");
  }

  @Test
  void permitsEditsOfFiltersThatMoveNoRecord() {
    createFilteredBacklog();
    cluster.applyChange(createFilter("p.valid", "in", "seq != 5"));
    assertThat(submitReprocess("p.high", false)).isEmpty();
    cluster.runCommand(new AdminCommand.PauseEmitter("p.high", false));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    cluster.runCommand(new AdminCommand.PauseEmitter("p.high", true));
    cluster.applyChange(
        createFilter("p.above", "valid", "seq >= 7"),
        createEmitter("p.archive", "data-4", "in", 3));
    assertThat(submitReprocess("p.high", false)).isEmpty();
  }

  @Test
  void permitsAnEditThatTheRoutesDoNotDependOn() {
    createRoutedBacklog("p.high");
    cluster.applyChange(createRouter("seq", "seq", 2));

    assertThat(submitReprocess("p.high", false)).isEmpty();
    cluster.runCommand(new AdminCommand.PauseEmitter("p.high", false));

    cluster.assertField(1, "other", range(2, 10));
  }

  @Test
  void refusesNewStepsInFrontOfEarlierOnes() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createFirst(0),
        createSecond(100),
        createEmitter("p.out", "data-4", "second", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 10);

    cluster.applyChange(createFirst(100), createSecond(0));
    assertThat(submitReprocess("p.first", false))
        .contains("p.second would apply its earlier steps");
    cluster.applyChange(createSecond(100));
    assertThat(submitReprocess("p.first", false)).isEmpty();
  }

  @Test
  void refusesNewStepsInFrontOfAFormerSink() {
    cluster.applyChange(
        createIngestor("p.in", 2), createFirst(0), createEmitter("p.out", "data-4", "first", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 10);

    cluster.applyChange(createFirst(100), createEmitter("p.out", "data-4", "first", 2));
    assertThat(submitReprocess("p.first", false)).contains("p.out would apply its earlier");
    cluster.runCommand(new AdminCommand.RedirectBacklog("p.out", 2, "2", NodeSpec.formatSink(2)));
    assertThat(submitReprocess("p.first", false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"p.scale", "p.sum"})
  void refusesToAddNewValuesToAnOpenWindow(String nodeId) {
    String scale = "'steps': [{'set': {'time': 'timestamp(seq)', 'energy': 'seq * %d'}}]";
    cluster.applyChange(
        createIngestor("p.in", 1),
        createJunction("p.scale", "in", scale.formatted(1)),
        createJunction("p.sum", "scale", "'steps': [{'window': {'time': 'time', 'size': '1h'}}]"),
        createEmitter("p.out", "data-4", "sum", 1));
    cluster.appendRecords("p.in", 3);
    cluster.runCommand(new AdminCommand.PauseEmitter(nodeId, true));
    cluster.appendRecords("p.in", 4);
    cluster.applyChange(createJunction("p.scale", "in", scale.formatted(1000)));

    assertThat(submitReprocess(nodeId, false)).contains("open window of p.sum");
    assertThat(submitReprocess(nodeId, true)).isEmpty();
  }

  @Test
  void refusesToAddAnotherRouteToAnOpenWindow() {
    String window =
        "'steps': [{'set': {'time': 'timestamp(seq)'}}, {'window': {'time': 'time', 'size': '1h'}}]";
    cluster.applyChange(
        createIngestor("p.in", 1),
        createRouter("seq", "0", 2),
        createJunction("p.sum", "classify:default", window),
        createEmitter("p.out", "data-4", "sum", 1));
    cluster.appendRecords("p.in", 1);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.sum", true));
    cluster.appendRecords("p.in", 4);
    cluster.applyChange(createJunction("p.sum", "classify:high", window));

    assertThat(submitReprocess("p.sum", false)).contains("open window of p.sum");
  }

  /** Returns the refusal, or an empty text. */
  private String submitReprocess(String nodeId, boolean allowMixedRevisions) {
    AdminCommand command =
        new AdminCommand.ReprocessBacklog(
            nodeId, Long.MAX_VALUE, null, Map.of(), allowMixedRevisions, 0, true);
    return cluster.scripted.members.await(member ->
        member
            .control()
            .runCommand("operator", command)
            .handle((_, failure) -> Objects.toString(failure, "")));
  }

  private void createFilteredBacklog() {
    applyFilters(2);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.high", true));
    cluster.appendRecords("p.in", 10);
  }

  private void applyFilters(int threshold) {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createFilter("p.valid", "in", "seq >= 0"),
        createFilter("p.above", "valid", "seq >= " + threshold),
        createFilter("p.below", "valid", "seq < " + threshold),
        createEmitter("p.high", "data-4", "above", 1),
        createEmitter("p.normal", "data-4", "below", 2));
  }

  private void applyExplodeSteps(int threshold) {
    String steps = "'steps': [{'explode': {'values': '[seq].filter(v, v %s %d)', 'as': 'part'}}]";
    cluster.applyChange(
        createIngestor("p.in", 2),
        createJunction("p.above", "in", steps.formatted(">=", threshold)),
        createJunction("p.below", "in", steps.formatted("<", threshold)),
        createEmitter("p.high", "data-4", "above", 1),
        createEmitter("p.normal", "data-4", "below", 2));
  }

  private static Operation createFilter(String nodeId, String input, String condition) {
    return createJunction(nodeId, input, "'steps': [{'filter': '%s'}]".formatted(condition));
  }

  private void createRoutedBacklog(String pausedNodeId) {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("seq", "0", 2),
        createEmitter("p.high", "data-4", "classify:high", 1),
        createEmitter("p.normal", "data-4", "classify:default", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter(pausedNodeId, true));
    cluster.appendRecords("p.in", 10);
  }

  private static Operation createRouter(String level, String other, int threshold) {
    return createJunction(
        "p.classify",
        "in",
        "'steps': [{'set': {'level': '%s', 'other': '%s'}}], 'routes': [{'name': 'high', 'when': 'level >= %d'}]"
            .formatted(level, other, threshold));
  }

  private static Operation createFirst(int offset) {
    return createJunction(
        "p.first", "in", "'steps': [%s, {'set': {'seq': 'seq + %d'}}]".formatted(COUNTER, offset));
  }

  private static Operation createSecond(int offset) {
    return createJunction(
        "p.second", "first", "'steps': [{'set': {'seq': 'seq + %d'}}]".formatted(offset));
  }

  private static Operation createJunction(String nodeId, String input, String properties) {
    return ScriptedCluster.createNode(
        nodeId, "data-3", "'kind': 'junction', 'inputs': ['%s'], %s".formatted(input, properties));
  }
}
