package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.empty;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.EmitterHold;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control plane decides whether the backlog of {@code p.out} at sink 1 can move in order. */
final class RedirectOrderTest {
  private static final String COMMITTED = "committed";

  private SequencedCluster cluster = new SequencedCluster(4);

  @BeforeEach
  void createBacklog() {
    cluster.applyChange(
        createIngestor("p.in", 2), createRouter("true"), moveOut(1), moveSibling(1));
    cluster.stalledDestinations.add(1);
    cluster.appendRecords("p.in", 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stays", "moves", "isRemoved"})
  void refusesToFollowAnotherEmitter(String laterChange) {
    cluster.applyChange(Operation.delete("p.out"), createEmitter("p.next", "data-4", "in", 2));
    cluster.appendRecords("p.in", 5);
    if (!laterChange.equals("stays")) {
      cluster.applyChange(
          laterChange.equals("moves")
              ? createEmitter("p.next", "data-4", "in", 3)
              : Operation.delete("p.next"));
    }
    cluster.assertDeliveries(2, range(5, 10));
    assertThat(redirectBacklog(2)).contains("out of order", "p.next");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in", "renamed"})
  void remembersAnEmitterThatHasLeft(String input) {
    cluster = new SequencedCluster(4);
    createBacklog();
    deletePipeline();
    cluster.applyChange(
        createIngestor("p." + input, 1), createEmitter("p.next", "data-4", input, 2));
    cluster.appendRecords("p." + input, 5);
    cluster.applyChange(Operation.delete("p.next"));
    cluster.assertDeliveries(2, range(5, 10));

    assertThat(redirectBacklog(2)).contains("out of order", "p.next");
  }

  @Test
  void refusesToFollowTheSuccessorOfItsIngestor() {
    deletePipeline();
    cluster.applyChange(createIngestor("p.new", 3), createEmitter("p.next", "data-4", "new", 2));
    assertThat(redirectBacklog(2)).contains("out of order", "p.next");
  }

  @Test
  void followsAnUnrelatedPipeline() {
    deletePipeline();
    cluster.applyChange(createIngestor("q.in", 1), createEmitter("q.out", "data-4", "in", 2));
    assertThat(redirectBacklog(2)).isEqualTo(COMMITTED);
    cluster.assertDeliveries(2, range(0, 5));
  }

  @Test
  void refusesAChangeAfterARouteEditHasGivenItsKeysToAnEmitterOfThatSink() {
    cluster.applyChange(moveSibling(2));
    cluster.applyChange(createRouter("false"));
    assertThat(moveWithRedirect(2)).contains("out of order", "p.sibling");
  }

  @Test
  void refusesAChangeAfterACopyOfItsEmitterHasStartedAtThatSink() {
    cluster.applyChange(createEmitter("p.copy", "data-4", "router:first", 2));
    assertThat(moveWithRedirect(2)).contains("out of order", "p.copy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAChangeAfterAnEmitterUpstreamHasStartedAtThatSink(boolean isDeleted) {
    cluster.applyChange(createEmitter("p.copy", "data-4", "in", 2));
    if (isDeleted) {
      cluster.applyChange(Operation.delete("p.copy"));
    }
    assertThat(moveWithRedirect(2)).contains("out of order", "p.copy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAChangeAfterAnEmitterBehindADeletedSortHasUsedThatSink(boolean hasRetired) {
    cluster.applyChange(
        createNode(
            "p.sort",
            "data-1",
            "'kind': 'junction', 'inputs': ['in'], 'steps': [{'set': {'time': 'timestamp(seq)'}}, {'sort': {'time': 'time', 'lateness': '1s'}}]"),
        createEmitter("p.copy", "data-4", "sort", 2));
    cluster.appendRecords("p.in", 5);
    if (!hasRetired) {
      cluster.stalledDestinations.add(2);
    }
    cluster.applyChange(Operation.delete("p.copy"), Operation.delete("p.sort"));
    assertThat(moveWithRedirect(2)).contains("out of order", "p.copy");
  }

  @Test
  void refusesAChangeAfterAnotherFilterHasGainedItsKeys() {
    cluster.applyChange(
        createNode(
            "p.filter",
            "data-1",
            "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'size(key) > 0'}]"),
        createEmitter("p.next", "data-4", "filter", 2));
    assertThat(moveWithRedirect(2)).contains("out of order", "p.next");
  }

  @Test
  void remembersItsOwnLaterSegmentAfterTheFlowHasEnded() {
    cluster.applyChange(moveOut(2));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.assertDeliveries(2, range(5, 10));
    assertThat(redirectBacklog(2)).contains("out of order");
  }

  @Test
  void followsAnEmitterWithOtherKeys() {
    cluster.applyChange(moveSibling(2));
    assertThat(moveWithRedirect(2)).isEqualTo(COMMITTED);
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(0, 10));
  }

  @Test
  void refusesToFollowAnEmitterWithOtherRecordsOfTheSameKeys() {
    cluster.stalledDestinations.clear();
    cluster.applyChange(createRouter("seq % 2 == 0"), moveSibling(2));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(moveWithRedirect(2)).contains("out of order", "p.sibling");
  }

  @Test
  void returnsBesideAnEmitterWithOtherKeysOfAReplacedIngestor() {
    cluster.stalledDestinations.add(2);
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveOut(2), new Operation.RedirectBacklog());
    assertThat(moveWithRedirect(1)).isEqualTo(COMMITTED);
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void refusesToFollowAnEmitterThatSelectsByALaterKey() {
    cluster.stalledDestinations.clear();
    cluster.applyChange(createRouter("seq % 2 == 0"), moveSibling(2));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.stalledDestinations.add(1);
    cluster.appendRecords("p.in", 5);
    String definition = ((Operation.Put) createIngestor("p.in", 2)).definitionJson();
    cluster.applyChange(
        Operation.delete("p.in"),
        Operation.put("p.in", definition.replace(": \"key\"", ": \"seq\"")));
    assertThat(moveWithRedirect(2)).contains("out of order", "p.sibling");
  }

  @Test
  void refusesToFollowACopyWhoseBacklogWasDiscarded() {
    cluster.stalledDestinations.clear();
    cluster.applyChange(SequencedCluster.createEmitter("p.copy", "data-7", "in", 3));
    cluster.applyChange(createRouter("seq >= 0"));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.stalledDestinations.addAll(List.of(1, 3));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(SequencedCluster.createEmitter("p.copy", "data-8", "in", 3));
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.copy", Long.MAX_VALUE, Map.of()));
    cluster.stalledDestinations.remove(3);
    cluster.appendRecords("p.in", 5);

    assertThat(moveWithRedirect(3)).contains("out of order", "p.copy");
  }

  @Test
  void refusesAReprocessBesideAnEmitterWithOtherRecordsOfTheSameKeys() {
    cluster.applyChange(createRouter("seq % 2 == 0"));
    EmitterHold hold = holdEmitter();
    AdminCommand command =
        new AdminCommand.ReprocessBacklog(
            "p.out",
            hold.flows().revision(),
            AdminCommand.RepairLimits.NONE.withHold(hold.holdId()),
            Map.of(),
            true,
            0,
            false);
    String outcome =
        cluster.scripted.members.await(member ->
            member
                .control()
                .runCommand("operator", command)
                .handle((_, failure) -> String.valueOf(failure)));
    assertThat(outcome).contains("allowReorder=true");
  }

  @Test
  void returnsTogetherWithAnEmitterThatLeftWithIt() {
    cluster.stalledDestinations.add(2);
    cluster.applyChange(createRouter("false"));
    cluster.appendRecords("p.in", 5);
    for (int destination : List.of(2, 1)) {
      cluster.applyChange(
          moveOut(destination), moveSibling(destination), new Operation.RedirectBacklog());
    }
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void remembersALaterSegmentThatAnEarlierRedirectHasMoved() {
    cluster.stalledDestinations.add(3);
    cluster.applyChange(moveOut(2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(5, 10));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.applyChange(createRouter("seq >= 0"));
    assertThat(redirectBacklog(3)).isEqualTo(COMMITTED);
    assertThat(redirectBacklog(2)).contains("out of order");
  }

  @Test
  void deliversNothingBetweenTheHoldAndTheCommit() {
    cluster.applyChange(moveOut(2));
    EmitterHold hold = holdEmitter();
    cluster.appendRecords("p.in", 5);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(redirectBacklog(2, hold)).isEqualTo(COMMITTED);
    cluster.assertDeliveries(2, range(0, 10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAndRefusesTheCommandOnceTheHoldHasEnded(boolean killsLeader) {
    cluster.applyChange(moveOut(2));
    EmitterHold hold = holdEmitter();
    cluster.appendRecords("p.in", 5);
    if (killsLeader) {
      cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
    }
    cluster.assertDeliveries(1, empty());
    cluster.assertDeliveries(2, range(5, 10));
    assertThat(redirectBacklog(2, hold)).contains("repeat the command");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsOnlyTheFlowsWithABacklogWithoutAControlMajority(boolean replacesIngestor) {
    String inputs = "router:first', 'q.in";
    cluster.applyChange(createIngestor("q.in", 1), createEmitter("p.out", "data-5", inputs, 2));
    holdEmitter();
    if (replacesIngestor) {
      cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    }
    cluster.appendRecords("p.in", 5);
    cluster.appendRecords("q.in", 5);
    SimulatedCluster.CONTROL_SERVERS.forEach(name -> cluster.simulation.getServer(name).kill());

    cluster.simulation.runFor(Duration.ofSeconds(20));
    cluster.assertDeliveries(2, range(10, 15));
  }

  private void deletePipeline() {
    cluster.applyChange(
        Operation.delete("p.in"),
        Operation.delete("p.router"),
        Operation.delete("p.out"),
        Operation.delete("p.sibling"));
  }

  private EmitterHold holdEmitter() {
    return cluster.scripted.members.await(member -> member.control().holdEmitter("p.out"));
  }

  private String redirectBacklog(int destination) {
    return redirectBacklog(destination, holdEmitter());
  }

  /** Returns {@link #COMMITTED} or the error. */
  private String redirectBacklog(int destination, EmitterHold hold) {
    AdminCommand command =
        new AdminCommand.RedirectBacklog(
            "p.out",
            hold.flows().revision(),
            Integer.toString(destination),
            NodeSpec.formatSink(destination),
            AdminCommand.RepairLimits.NONE.withHold(hold.holdId()));
    return cluster.scripted.members.await(member ->
        member
            .control()
            .runCommand("operator", command)
            .handle((_, failure) -> failure == null ? COMMITTED : failure.toString()));
  }

  /** Returns {@link #COMMITTED} or the error. */
  private String moveWithRedirect(int destination) {
    List<Operation> operations = List.of(moveOut(destination), new Operation.RedirectBacklog());
    ChangeRequest request =
        new ChangeRequest("move", "operator", "", null, null, false, operations);
    ChangeView.Refusal refusal =
        cluster.scripted.members.await(member -> member.control().submitChange(request)).refusal();
    return refusal == null ? COMMITTED : refusal.detail();
  }

  private static Operation createRouter(String condition) {
    return createNode(
        "p.router",
        "data-1",
        "'kind': 'junction', 'inputs': ['in'], 'routes': [{'name': 'first', 'when': '%s'}]"
            .formatted(condition));
  }

  private static Operation moveOut(int destination) {
    return createEmitter("p.out", "data-5", "router:first", destination);
  }

  private static Operation moveSibling(int destination) {
    return createEmitter("p.sibling", "data-6", "router:default", destination);
  }
}
