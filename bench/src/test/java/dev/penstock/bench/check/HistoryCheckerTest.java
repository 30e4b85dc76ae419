package dev.penstock.bench.check;

import static dev.penstock.bench.check.ScriptedRun.ADDED;
import static dev.penstock.bench.check.ScriptedRun.FIRST_NEW_SEQUENCE;
import static dev.penstock.bench.check.ScriptedRun.MAIN;
import static dev.penstock.bench.check.ScriptedRun.MILLISECOND;
import static dev.penstock.bench.check.ScriptedRun.OTHER;
import static dev.penstock.bench.check.ScriptedRun.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.Resolution;
import dev.penstock.bench.history.Violations;
import dev.penstock.bench.reference.AffectedFlows;
import dev.penstock.bench.reference.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private ScriptedRun run = new ScriptedRun();

  @Test
  void passesCorrectHistory() {
    Verdict verdict = run.checkHistory();
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.readingCount()).isEqualTo(1500);
    assertThat(verdict.outputCount()).isEqualTo(run.outputs.size());
    assertThat(verdict.changes().stall()).isEqualTo(new Distribution(1, 0, 0, 0, 0));
    assertThat(verdict.changes().activation().max()).isEqualTo(9);
  }

  @Test
  void passesRedeliveryAndCountsCopiesBeyondTheRetention() {
    int outputCount = run.outputs.size();
    run.outputs.addAll(List.copyOf(run.outputs));
    Verdict verdict = run.checkHistory();
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.duplicateCount()).isEqualTo(outputCount);
    assertThat(verdict.unverifiedCount()).isBetween(1L, outputCount - 1L);
  }

  @Test
  void p1NamesLostOutput() {
    run.outputs.remove(run.findOutput(OTHER, 2, 77));
    assertViolates(Promise.P1, "site=2, seq=77");
  }

  @Test
  void p1CatchesOutputThatTheFilterRemoves() {
    ScriptedRun.Send filtered =
        run.sends.stream()
            .filter(send ->
                send.sequence > 450
                    && run.outputs.stream().noneMatch(output -> output.send == send))
            .findFirst()
            .orElseThrow();
    run.addOutput(filtered, MAIN, "csv");
    run.outputs.sort(Comparator.comparingLong(output -> output.send.sequence));
    assertViolates(Promise.P1, "Unexpected outputs");
  }

  @Test
  void p1CatchesUnacknowledgedRecord() {
    ScriptedRun.Send last = run.sends.removeLast();
    run.outputs.removeIf(output -> output.send == last);
    assertViolates(Promise.P1, "acknowledgedCount=1499");
  }

  @Test
  void p1CatchesMalformedAndForeignDeliveries() {
    run.addOutput(run.sends.getLast(), OTHER, "json").fields.put("site", 99);
    run.addOutput(run.sends.getLast(), OTHER, "json").fields.put("_id", "x");
    assertViolates(Promise.P1, "No source sent");
    assertViolates(Promise.P1, "Malformed delivery");
  }

  @Test
  void p2CatchesOldRevisionAfterActivation() {
    run =
        new ScriptedRun(
            send -> send.revision = send.sequence == FIRST_NEW_SEQUENCE ? 1 : send.revision);
    assertViolates(Promise.P2, "10.0 ms after it was active");
  }

  @Test
  void p2CatchesDecreasingRevision() {
    run =
        new ScriptedRun(
            send -> send.revision = send.site == 0 && send.sequence == 100 ? 2 : send.revision);
    assertThat(listExamples(Promise.P2)).contains("The revision of a key decreased");
  }

  @Test
  void p2CatchesEarlierRecordAtNewSink() {
    run.addOutput(run.sends.get(3 * 240), ADDED, "json");
    run.outputs.sort(Comparator.comparingLong(output -> output.send.sequence));
    assertViolates(Promise.P2, "before its first revision");
  }

  @Test
  void p2CatchesWrongLabel() {
    run.findOutput(OTHER, 2, 400).fields.put("_revision", 2);
    assertViolates(Promise.P2, "Revisions differ");
  }

  @Test
  void p3CatchesBacklogInNewFormat() {
    run.findOutput(MAIN, 0, 240).format = "csv";
    assertViolates(Promise.P3, "destination or format");
  }

  @Test
  void p3CatchesBacklogAtNewDestination() {
    run.findOutput(MAIN, 1, 240).destination = ADDED;
    assertViolates(Promise.P3, "destination or format");
  }

  @Test
  void p4CatchesCopyWithAnotherId() {
    ScriptedRun.Output first = run.findOutput(OTHER, 2, 490);
    ScriptedRun.Output copy = run.addOutput(first.send, OTHER, "json");
    copy.fields.putAll(first.fields);
    copy.fields.put("_id", "2-9000");
    assertViolates(Promise.P4, "id=2-9000");
  }

  @Test
  void p4CatchesIdThatDiffersFromTheReceipt() {
    run.findOutput(OTHER, 2, 10).fields.put("_id", "2-9000");
    assertViolates(Promise.P4, "Ids differ");
  }

  @Test
  void p4CatchesTwoRecordsWithOneId() {
    run = new ScriptedRun(send -> send.recordNumber = send.sequence == 11 ? 10 : send.sequence);
    assertViolates(Promise.P4, "share an id");
  }

  @Test
  void p5CatchesOldLogicUnderNewLabel() {
    run.findOutput(MAIN, 0, 300).fields.remove("wh");
    assertViolates(Promise.P5, "does not explain");
  }

  @Test
  void p5CatchesInputCountedTwiceAndShowsBothRecords() {
    run.resolution = Resolution.PER_RECORD;
    run.findOutput(OTHER, 2, 0).fields.put("n", 2);
    assertViolates(Promise.P5, "n=1}");
    assertViolates(Promise.P5, "\"n\":2}");
  }

  @Test
  void p6CatchesOldLogicAtOneIngestorAfterSinkSawNewLogic() {
    run =
        new ScriptedRun(
            send -> send.revision = send.site == 1 && send.sequence < 260 ? 1 : send.revision);
    run.activeNanos = START + 5300 * MILLISECOND;
    assertViolates(Promise.P6, "after a sink saw it");
  }

  @Test
  void p6CatchesSecondCommit() {
    run.revisions.add(3L);
    assertViolates(Promise.P6, "more than once");
  }

  @Test
  void p6CatchesChangeThatNeverActivates() {
    run.outcome = ControlHistory.Outcome.COMMITTED;
    assertViolates(Promise.P6, "did not become active");
  }

  @Test
  void p6CatchesEffectOfRefusedChange() {
    Operation put = addRefusedChange(false);
    assertThat(run.checkHistory().violations()).isEmpty();
    run.editFinalGraph =
        graph -> {
          graph.put(put.node(), put.definition());
          return graph;
        };
    assertViolates(Promise.P6, "node=c.in");
  }

  @Test
  void p7CatchesRefusalOfValidChange() {
    addRefusedChange(true);
    assertViolates(Promise.P7, "A valid change was refused");
  }

  @Test
  void p7CatchesSlowActivation() {
    run.activeNanos = START + 10_200 * MILLISECOND;
    assertViolates(Promise.P7, "Active after 5.2 s");
  }

  @Test
  void p8CatchesReorderWithinKeyEvenIfRedeliveredInOrder() {
    ScriptedRun.Output delayed = run.findOutput(OTHER, 2, 470);
    List<ScriptedRun.Output> redelivery =
        List.copyOf(run.outputs.subList(run.outputs.indexOf(delayed), run.outputs.size()));
    run.outputs.remove(delayed);
    run.outputs.addAll(redelivery);
    assertViolates(Promise.P8, "id=2-470");
  }

  @Test
  void p8PassesKeyThatLagsBeyondTheRetention() {
    run.outputs.sort(Comparator.comparing(output -> (String) output.fields.get("meter")));
    assertThat(run.checkHistory().violations()).isEmpty();
  }

  @Test
  void p9CatchesDelayOutsideTheScope() {
    run.findOutput(OTHER, 2, 255).latencyNanos = 106 * MILLISECOND;
    assertViolates(Promise.P9, "ingestor=b.in");
    assertThat(run.checkHistory().passes(false)).isTrue();
    assertThat(run.checkHistory().passes(true)).isFalse();
  }

  @Test
  void p9CatchesReconnectUnlessFaultExplainsIt() {
    run.editSource = source -> source.recordRetry(2, START + 5100 * MILLISECOND);
    assertViolates(Promise.P9, "reconnected");
    addFault();
    assertThat(run.checkHistory().violations()).isEmpty();
  }

  @Test
  void p10CatchesUnaffectedFlowInScope() {
    run.scope.add(new AffectedFlows.Flow("a.in", "a.in"));
    assertViolates(Promise.P10, "holds unaffected flows");
  }

  @Test
  void p10CatchesOmittedFlow() {
    run.scope.remove(new AffectedFlows.Flow("a.in2", "a.out"));
    assertViolates(Promise.P10, "omits affected flows");
  }

  @Test
  void p10CatchesGrowth() {
    run.plannedScope = run.scope.subList(1, run.scope.size());
    assertViolates(Promise.P10, "grew after the plan");
  }

  @Test
  void p11SubtractsTheBaselineAndAllowsMoreDuringFault() {
    run.findOutput(MAIN, 0, 255).latencyNanos = 105 * MILLISECOND;
    assertThat(run.checkHistory().violations()).isEmpty();
    run.findOutput(MAIN, 0, 255).latencyNanos = 125 * MILLISECOND;
    assertViolates(Promise.P11, "Change stall of 120.0 ms");
    assertThat(run.checkHistory().changes().rawMaximum().max()).isEqualTo(125);
    addFault();
    assertThat(run.checkHistory().violations()).isEmpty();
    assertThat(run.checkHistory().faults().getFirst().stall()).isEqualTo(120);
    run.findOutput(MAIN, 0, 255).latencyNanos = 2100 * MILLISECOND;
    assertViolates(Promise.P11, "limit=2000 ms");
  }

  @Test
  void controlStallMeasuresAWindowWithoutAChange() {
    run.findOutput(MAIN, 0, 255).latencyNanos = 45 * MILLISECOND;
    Verdict.Changes changes = run.checkHistory().changes();
    assertThat(changes.comparableStall()).isEqualTo(new Distribution(1, 40, 40, 40, 40));
    assertThat(changes.controlStall()).isEqualTo(new Distribution(1, 0, 0, 0, 0));

    // The first change is paired with the first quiet window, which starts at 600 ms.
    run.findOutput(OTHER, 2, 33).latencyNanos = 95 * MILLISECOND;
    run.findOutput(MAIN, 0, 33).latencyNanos = 35 * MILLISECOND;
    changes = run.checkHistory().changes();
    assertThat(changes.comparableStall().max()).isEqualTo(40);
    assertThat(changes.controlStall().max()).isEqualTo(30);
  }

  @Test
  void doesNotSubtractTheBacklogOfAChangeFromItsStall() {
    run.outputs.stream()
        .filter(output -> output.send.sequence >= 255)
        .forEach(output -> output.latencyNanos = 905 * MILLISECOND);
    assertThat(run.checkHistory().changes().stall().max()).isEqualTo(900);
  }

  @Test
  void controlStallLeavesOutAChangeDuringAFault() {
    addFault();
    assertThat(run.checkHistory().changes().controlStall().count()).isZero();
  }

  @Test
  void mergesFilesAndRefusesIncompleteHistory(@TempDir Path directory) throws IOException {
    run.outputs.remove(run.findOutput(OTHER, 2, 77));
    List<Operation> delete = List.of(new Operation("c.gone", null));
    run.otherChanges.add(
        new ControlHistory.Change(
            "delete",
            "delete",
            delete,
            true,
            ControlHistory.Outcome.ACTIVE,
            List.of(3L),
            START + 8000 * MILLISECOND,
            START + 8010 * MILLISECOND,
            null,
            List.of(),
            ""));
    History history = run.buildHistory();
    History.of(history.controls(), history.sources(), List.of())
        .writeFile(directory.resolve("first-host"), "first");
    assertThatThrownBy(() -> HistoryChecker.checkHistory(History.readFiles(List.of(directory))))
        .hasMessageContaining("sinkCount=0 of 1");
    History.of(List.of(), List.of(), history.sinks())
        .writeFile(directory.resolve("second-host"), "second");
    assertThat(HistoryChecker.checkHistory(History.readFiles(List.of(directory))))
        .isEqualTo(run.checkHistory());
    Path other = Files.writeString(directory.resolve("notes.txt"), "text");
    assertThatThrownBy(() -> History.readFiles(List.of(other)))
        .hasMessageContaining("Invalid history");
  }

  private void addFault() {
    run.faults.add(
        new ControlHistory.Fault(
            "kill", "data-1", START + 5000 * MILLISECOND, START + 6000 * MILLISECOND));
  }

  private Operation addRefusedChange(boolean valid) {
    Operation put = ScriptedRun.createPut("c.in", "kind: ingestor");
    run.otherChanges.add(
        new ControlHistory.Change(
            "other",
            "add",
            List.of(put),
            valid,
            ControlHistory.Outcome.REFUSED,
            List.of(),
            START,
            START + 1,
            null,
            List.of(),
            ""));
    return put;
  }

  private void assertViolates(Promise promise, String expectedText) {
    assertThat(run.checkHistory().violations())
        .extracting(Violations.Group::promise)
        .containsOnly(promise);
    assertThat(listExamples(promise)).contains(expectedText);
  }

  private String listExamples(Promise promise) {
    return run.checkHistory().violations().stream()
        .filter(group -> group.promise() == promise)
        .flatMap(group -> group.examples().stream())
        .collect(Collectors.joining("\n"));
  }
}
