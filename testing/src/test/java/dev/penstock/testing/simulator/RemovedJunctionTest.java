package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a consumer's discard does to the backlog of a removed stateful junction. */
final class RemovedJunctionTest {
  private static final String COUNTER = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";

  /** Each key has one record with each {@code seq}. */
  private static final int FAILURE_COUNT = 6;

  private final SequencedCluster cluster = new SequencedCluster(1);

  @BeforeEach
  void createBacklog() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createJunction("p.work", "in", createFailingStep(3) + ", " + COUNTER),
        createJunction("p.check", "work", createFailingStep(5)),
        createEmitter("p.out", "data-4", "work", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", true));
    cluster.appendRecords("p.in", 10);
    cluster.applyChange(
        Operation.delete("p.work"), Operation.delete("p.check"), Operation.delete("p.out"));
  }

  @Test
  void keepsItsDeadLettersAfterItsConsumersAreDiscarded() {
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.check", 2, Map.of()));
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.out", 2, Map.of()));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    assertRetired();
    assertThat(cluster.scripted.members.readDeadLetters("p.work")).hasSize(FAILURE_COUNT);
  }

  @Test
  void keepsItsBacklogForAJunctionWithoutConsumers() {
    cluster.runCommand(cluster.scripted.createWholeDiscard("p.out", "p.in"));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));
    assertRetired();
    assertThat(cluster.scripted.members.readDeadLetters("p.check")).hasSize(FAILURE_COUNT);
    assertThat(listAuditActions()).contains("discard the whole backlog of p.out");
  }

  @Test
  void isDiscardedAndAuditedWithTheWholeBacklogOfItsLastConsumer() {
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.check", 2, Map.of()));
    cluster.runCommand(cluster.scripted.createWholeDiscard("p.out", "p.in"));
    assertRetired();
    assertThat(listAuditActions())
        .contains("discard the whole backlog of p.out and of the removed p.work");
  }

  @Test
  void keepsItsBacklogIfItIsOutsideTheScopesOfTheDiscard() {
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.check", 2, Map.of()));
    cluster.runCommand(
        new AdminCommand.DiscardBacklog(
            "p.out",
            2,
            Map.of(cluster.scripted.getNode("p.in").nodeKey(), 0L),
            true,
            new AdminCommand.RepairLimits(null, List.of("other")),
            Map.of()));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.work", false));

    assertRetired();
    assertThat(cluster.scripted.members.readDeadLetters("p.work")).hasSize(FAILURE_COUNT);
  }

  private void assertRetired() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    List<NodePlacement> nodes =
        cluster.scripted.members.await(member -> member.control().listNodes());
    assertThat(nodes).extracting(NodePlacement::nodeId).containsOnly("p.in");
    assertThat(cluster.scripted.getOutputs()).isEmpty();
  }

  private List<String> listAuditActions() {
    return cluster.scripted.members.await(member -> member.control().getAuditRecords(10)).stream()
        .map(AuditRecord::action)
        .toList();
  }

  private static String createFailingStep(int seq) {
    return "{'filter': '100 / (seq - %d) != 0'}".formatted(seq);
  }

  private static Operation createJunction(String nodeId, String input, String steps) {
    return ScriptedCluster.createNode(
        nodeId,
        "data-3",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s]".formatted(input, steps));
  }
}
