package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.concat;
import static java.util.stream.LongStream.empty;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.CrashReports;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that pause, resume, reprocess and discard, on junctions. */
final class JunctionRepairTest {
  private static final String COUNTER =
      "{'state': {'n': {'initial': -1, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}";

  private SequencedCluster cluster = new SequencedCluster(1);

  @ParameterizedTest
  @ValueSource(strings = {COUNTER, "{'set': {'n': 'seq'}}"})
  void pausesOnlyTheFlowsThroughTheJunction(String steps) {
    createPausedPipeline(steps);
    cluster.assertDeliveries(1, empty());
    cluster.assertDeliveries(2, range(0, 10));
    cluster.simulation.getServer("data-3").kill();
    cluster.assertDeliveries(1, empty());
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertField(1, "n", range(0, 10));
  }

  @Test
  void pausesAndResumesAConsumersBacklogFromAReplacedIngestor() {
    pauseJunctionAfterReplacement();
    cluster.assertDeliveries(1, empty());

    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void continuesAReplacedIngestorsBacklogOnceThePausedJunctionHasRetired() {
    pauseJunctionAfterReplacement();
    cluster.applyChange(Operation.delete("p.work"), createEmitter("p.out", "data-4", "in", 1));

    cluster.runCommand(new AdminCommand.DiscardBacklog("p.work", 3, Map.of()));

    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void keepsThePauseWhenAnEditAddsState() {
    createPausedPipeline("{'set': {'n': 'seq'}}");
    cluster.applyChange(
        createJunction("work", "first", COUNTER), createEmitter("p.added", "data-4", "work", 3));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(3, empty());

    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(3, range(10, 15));
  }

  @Test
  void continuesAConsumerOnceAPausedJunctionIsRemovedAndDiscarded() {
    createPausedPipeline("{'filter': 'true'}");
    cluster.applyChange(Operation.delete("p.work"), createEmitter("p.out", "data-4", "first", 1));

    cluster.runCommand(new AdminCommand.DiscardBacklog("p.work", 2, Map.of()));
    cluster.appendRecords("p.in", 5);

    cluster.assertDeliveries(1, range(0, 15));
  }

  @Test
  void dropsDiscardedRecordsOnlyOnThePathsThroughTheJunction() {
    cluster.applyChange(
        createIngestor("p.in", 1),
        createJunction("work", "in", "{'set': {'seq': 'seq + 100'}}"),
        createJunction("merge", "in', 'work", "{'filter': 'true'}"),
        createJunction("count", "merge", COUNTER),
        createEmitter("p.out", "data-4", "merge", 1),
        createEmitter("p.counted", "data-4", "count", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", true));
    cluster.appendRecords("p.in", 2);
    cluster.applyChange(createJunction("work", "in", "{'set': {'seq': 'seq + 200'}}"));
    cluster.appendRecords("p.in", 1);

    dropRecordsAndResume(2, List.of());

    cluster.assertDeliveries(1, LongStream.of(0, 1, 2, 202));
    cluster.assertDeliveries(2, LongStream.of(0, 1, 2, 202));
  }

  @Test
  void keepsThePauseOfAJunctionThatAnEditHasGivenState() {
    createPausedPipeline("{'filter': 'true'}");
    cluster.applyChange(
        createJunction(
            "work", "first", "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}"));
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.work", 2, Map.of()));
    cluster.assertDeliveries(1, empty());

    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void dropsNoRecordsOfAConsumerOutsideTheScopes() {
    cluster.applyChange(
        createIngestor("p.in", 1),
        createJunction("work", "in", "{'filter': '10 / (5 - seq) > 0'}"),
        createEmitter("p.out", "data-4", "work", 1),
        createEmitter("q.out", "data-4", "p.work", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", true));
    cluster.appendRecords("p.in", 6);
    cluster.applyChange(createJunction("work", "in", "{'filter': 'seq >= 0'}"));

    dropRecordsAndResume(2, List.of("p"));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.scripted.members.readDeadLetters("p.work")).hasSize(6);
    cluster.assertDeliveries(1, empty());
    cluster.assertDeliveries(2, range(0, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsTheSegmentsThatAReprocessLeftUnchanged(boolean reprocessesConsumer) {
    createPausedPipeline("{'set': {'seq': 'seq + 100'}}");
    cluster.applyChange(createEmitter("p.out", "data-4", "work", 3));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createJunction("work", "first", "{'set': {'seq': 'seq + 200'}}"));
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.work", 3));
    if (reprocessesConsumer) {
      cluster.runCommand(new AdminCommand.ReprocessBacklog("p.out", 3));
    }

    dropRecordsAndResume(3, List.of());

    cluster.assertDeliveries(1, empty());
    cluster.assertDeliveries(3, range(reprocessesConsumer ? 200 : 210, 215));
  }

  @Test
  void discardsTheBacklogOfEarlierSteps() {
    createPausedPipeline(COUNTER);
    cluster.applyChange(createJunction("work", "first", COUNTER + ", {'filter': 'true'}"));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.work", 2, Map.of()));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(1, range(10, 15));
    cluster.assertField(1, "n", range(0, 5));
  }

  @Test
  void reprocessesTheBacklogAndKeepsTheNewFailuresUpstream() {
    createPausedPipeline(COUNTER);
    cluster.applyChange(
        createJunction("first", "in", "{'filter': '100 / (seq - 3) != 0'}"),
        createJunction("work", "first", "{'filter': 'seq > 1'}, " + COUNTER));
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.work", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(1, concat(range(2, 3), range(4, 10)));
    cluster.assertField(1, "n", range(0, 7));
    assertThat(cluster.scripted.members.readDeadLetters("p.first")).hasSize(6);
    assertThat(cluster.scripted.members.readDeadLetters("p.work")).isEmpty();
  }

  @Test
  void writesTheFailuresOfAReprocessOnceAcrossAFailover() {
    createPausedPipeline(COUNTER);
    cluster.applyChange(
        createJunction("first", "in", "{'filter': '100 / (seq - 3) != 0'}"),
        createJunction("work", "first", "{'filter': '100 / (seq - 4) != 0'}, " + COUNTER));
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.work", 2));
    SimulatedCluster members = cluster.scripted.members;
    members.call(
        member ->
            member.control().runCommand("operator", new AdminCommand.PauseEmitter("p.work", false)),
        _ -> {});
    cluster.simulation.runUntil(
        () ->
            cluster.scripted.getOutputs().stream()
                .anyMatch(
                    output -> output.destination() == 1 && (Long) output.fields().get("seq") > 4),
        Duration.ofSeconds(10));
    cluster.simulation.getServer("data-3").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(members.readDeadLetters("p.work")).hasSize(6);
    assertThat(members.readDeadLetters("p.first")).hasSize(6);
  }

  @Test
  void writesTheFailuresOfAnEmittersReprocessOnceAcrossAFailover() {
    createPausedPipeline("{'filter': 'true'}");
    SimulatedCluster members = cluster.scripted.members;
    members.stalledDestinations.add(1);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.applyChange(createJunction("work", "first", "{'filter': '100 / (seq - 4) != 0'}"));
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.out", 2));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(members.readDeadLetters("p.work")).isNotEmpty();

    cluster.simulation.getServer("data-4").kill();
    members.stalledDestinations.clear();
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(members.readDeadLetters("p.work")).hasSize(6);
  }

  @Test
  void keepsARemovedJunctionWhoseBacklogAnotherConsumerHasFinished() {
    createPausedPipeline("{'filter': 'key.matches(\\'((z?){1000}){80}\\')'}");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.applyChange(createEmitter("p.debug", "data-4", "work", 3));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createJunction("work", "first", "{'filter': 'true'}"));
    // The tasks of p.work and p.debug stay suspended, and p.out passes them.
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.out", 3));
    cluster.assertDeliveries(1, range(0, 15));
    cluster.applyChange(
        Operation.delete("p.work"), Operation.delete("p.out"), Operation.delete("p.debug"));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    cluster.runCommand(cluster.scripted.createWholeDiscard("p.debug", "p.in"));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    List<NodePlacement> nodes =
        cluster.scripted.members.await(member -> member.control().listNodes());
    assertThat(nodes)
        .extracting(NodePlacement::nodeId)
        .containsOnly("p.in", "p.first", "p.raw", "p.work");
  }

  @Test
  void reprocessesTheConsumersOfAStatelessJunction() {
    createPausedPipeline("{'set': {'n': '100 / (seq - 3)'}}");
    cluster.applyChange(createJunction("work", "first", "{'set': {'n': 'seq'}}"));

    cluster.runCommand(createReprocess(0));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));

    cluster.assertField(1, "n", range(0, 10));
    assertThat(cluster.scripted.members.readDeadLetters("p.work")).isEmpty();
  }

  @Test
  void reprocessesWithTheIdsFromBeforeTheRenameOfADiamondsInput() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createJunction("left", "in", "{'filter': 'true'}"),
        createJunction("merge", "in', 'left", "{'filter': 'true'}"),
        createEmitter("p.out", "data-4", "merge", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.appendRecords("p.in", 1);
    cluster.applyChange(
        Operation.delete("p.left"),
        ScriptedCluster.createNode(
            "p.renamed",
            "data-3",
            "'kind': 'junction', 'renamedFrom': 'left', 'inputs': ['in'], 'steps': [{'filter': 'true'}]"),
        createJunction("merge", "in', 'renamed", "{'filter': 'true'}"));

    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.out", 2));
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.out", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));

    cluster.assertDeliveries(1, LongStream.of(0, 0));
    assertThat(cluster.scripted.getOutputs())
        .extracting(output -> output.id().substring(output.id().indexOf('/')))
        .containsOnly("/p.in", "/p.left");
  }

  @Test
  void keepsTheFailuresOfAConsumerThatCannotBeReprocessed() {
    createPausedPipeline("{'set': {'n': '100 / (seq - 3)'}}");
    cluster.applyChange(
        createJunction("work", "first", "{'set': {'n': 'seq'}}"),
        createEmitter("p.out", "data-4", "work", 3));

    cluster.runCommand(createReprocess(0));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));

    cluster.assertDeliveries(1, concat(range(0, 3), range(4, 10)));
    assertThat(cluster.scripted.members.readDeadLetters("p.work")).hasSize(6);
  }

  @Test
  void checksWhatAConsumerHasPassedWithTheEarlierSteps() {
    createPausedPipeline("{'set': {'n': '100 / (seq - 3)'}}");
    cluster.applyChange(createJunction("work", "first", "{'set': {'n': 'seq'}}"));

    // The first 10 records of each partition are those of one key.
    cluster.runCommand(createReprocess(10));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));

    assertThat(cluster.scripted.members.readDeadLetters("p.work")).hasSize(2);
  }

  @Test
  void reprocessingASuspendedStatelessJunctionRetiresItsBacklog() {
    createPausedPipeline("{'filter': 'key.matches(\\'((z?){1000}){80}\\')'}");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.applyChange(createJunction("work", "first", "{'filter': 'true'}"));

    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.work", 2));

    cluster.assertDeliveries(1, range(0, 10));
    assertThat(
            cluster
                .scripted
                .members
                .await(member -> member.control().getNodeFlows("p.work"))
                .segments())
        .hasSize(1);
  }

  @Test
  void discardingTheLastReaderReleasesARemovedJunction() {
    createPausedPipeline(COUNTER);
    cluster.applyChange(Operation.delete("p.work"), Operation.delete("p.out"));
    cluster.runCommand(cluster.scripted.createWholeDiscard("p.out", "p.in"));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    List<NodePlacement> nodes =
        cluster.scripted.members.await(member -> member.control().listNodes());
    assertThat(nodes).extracting(NodePlacement::nodeId).containsOnly("p.in", "p.first", "p.raw");
    cluster.assertDeliveries(1, empty());
  }

  @Test
  void pausesTheNodesOfAPipelineAfterItsSecondOutOfMemoryReport() {
    createPausedPipeline(COUNTER);
    reportOutOfMemory("p.work");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    reportOutOfMemory("other.work");
    reportOutOfMemory("p.work");
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 15));
    reportOutOfMemory("p.out");
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 15));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(1, range(0, 20));
  }

  @Test
  void pausesAnIngestorAfterItsSecondOutOfMemoryReport() {
    createPausedPipeline(COUNTER);
    reportOutOfMemory("p.in");
    reportOutOfMemory("p.in");

    List<AuditRecord> records =
        cluster.scripted.members.await(member -> member.control().getAuditRecords(10));
    expectFailure(
        "K19", () -> assertThat(records).extracting(AuditRecord::action).contains("pause p.in"));
  }

  @Test
  void pausesANodeAfterItsSecondCrashSinceItWasResumed() {
    createPausedPipeline(COUNTER);
    reportCrash();
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    reportCrash();
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 15));
    reportCrash();
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 15));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(1, range(0, 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendsTheFlowOfAStepThatThrowsUntilItIsRepaired(boolean isStateful) {
    String steps = isStateful ? COUNTER : "{'set': {'n': 'seq'}}";
    // RE2/J recurses once for each optional character, which overflows the stack.
    createPausedPipeline(steps + ", {'filter': 'key.matches(\\'((z?){1000}){80}\\')'}");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    cluster.assertDeliveries(1, empty());
    cluster.assertDeliveries(2, range(0, 10));
    assertThat(
            cluster
                .scripted
                .members
                .await(member -> member.inspector().getStatus("data-3", "p.work"))
                .tasks())
        .isNotEmpty()
        .allMatch(task ->
            task.error().contains("Suspended") && task.error().contains("StackOverflowError"));
    cluster.applyChange(createJunction("work", "first", steps));
    cluster.runCommand(new AdminCommand.ReprocessBacklog(isStateful ? "p.work" : "p.out", 2));
    cluster.assertField(1, "n", range(0, 10));
  }

  private AdminCommand createReprocess(long consumedNumber) {
    long key = cluster.scripted.getNode("p.in").nodeKey();
    return new AdminCommand.ReprocessBacklog(
        "p.work", 2, null, Map.of(key, consumedNumber, key + 1, consumedNumber), false, 0, true);
  }

  private void dropRecordsAndResume(long beforeRevision, List<String> scopes) {
    long key = cluster.scripted.getNode("p.in").nodeKey();
    cluster.runCommand(
        new AdminCommand.DiscardBacklog(
            "p.work",
            beforeRevision,
            Map.of(),
            false,
            new AdminCommand.RepairLimits(null, scopes),
            Map.of(key, -1L, key + 1, -1L)));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
  }

  private void reportOutOfMemory(String nodeId) {
    cluster.scripted.members.await(member ->
        CrashReports.reportOutOfMemory(member.control(), "data-3", nodeId).thenApply(_ -> true));
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private void reportCrash() {
    cluster.scripted.members.await(member ->
        CrashReports.reportCrash(member.control(), "data-3", "p.work").thenApply(_ -> true));
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private void pauseJunctionAfterReplacement() {
    cluster.applyChange(
        createIngestor("p.in", 1),
        createJunction("work", "in", "{'filter': 'true'}"),
        createEmitter("p.out", "data-4", "work", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.appendRecords("p.in", 10);
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", true));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
  }

  private void createPausedPipeline(String steps) {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createJunction("first", "in", "{'filter': 'true'}"),
        createJunction("work", "first", steps),
        createEmitter("p.out", "data-4", "work", 1),
        createEmitter("p.raw", "data-4", "first", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", true));
    cluster.appendRecords("p.in", 10);
  }

  private static Operation createJunction(String name, String input, String steps) {
    return ScriptedCluster.createNode(
        "p." + name,
        "data-3",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]".formatted(input, steps));
  }
}
