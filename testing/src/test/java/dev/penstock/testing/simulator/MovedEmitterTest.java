package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.concat;
import static java.util.stream.LongStream.empty;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.graph.Operation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An emitter moves away from a stalled sink that has a backlog of 300 records for each key. */
final class MovedEmitterTest {
  private final SequencedCluster cluster = new SequencedCluster(1);

  @BeforeEach
  void createBacklog() {
    cluster.applyChange(createIngestor("p.in", 2), moveEmitter(1));
    cluster.stalledDestinations.add(1);
    for (int i = 0; i < 30; i++) {
      cluster.appendRecords("p.in", 10);
    }
  }

  @Test
  void startsTheNewDestinationAndKeepsTheBacklogForTheOldOne() {
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 305));

    cluster.simulation.getServer("data-5").kill();
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 310));
    cluster.assertDeliveries(1, empty());

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 300));
  }

  @Test
  void deliversTheBacklogFirstAfterAMoveBack() {
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(1));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, concat(range(300, 305), range(310, 315)));

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, concat(range(0, 300), range(305, 310)));
  }

  @Test
  void redirectsTheBacklogInOrderAndAuditsThat() {
    cluster.applyChange(moveEmitter(2), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(0, 305));

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, empty());
    List<AuditRecord> audit =
        cluster.scripted.members.await(member -> member.control().getAuditRecords(10));
    assertThat(audit)
        .extracting(AuditRecord::author, AuditRecord::action)
        .containsExactly(
            tuple("operator", "redirect the backlog of p.out from before revision 2 to 2"));
  }

  @Test
  void redirectsNoBacklogThatIsOlderThanWhatTheDestinationHasReceived() {
    cluster.stalledDestinations.add(3);
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(3));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(2), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 315));

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 300));
    cluster.assertDeliveries(3, empty());
  }

  @Test
  void remembersADestinationWhoseSegmentAnEarlierRedirectHasMoved() {
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 305));
    cluster.applyChange(moveEmitter(1), new Operation.RedirectBacklog());
    cluster.applyChange(moveEmitter(2), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 310));

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 300));
  }

  @Test
  void redirectsNoBacklogThatTheSuccessorOfItsIngestorHasOvertaken() {
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3), moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(3));
    cluster.applyChange(moveEmitter(2), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 310));
  }

  @Test
  void redirectsTheBacklogOfAReplacedIngestorBeforeThatOfItsSuccessor() {
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(2), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(0, 310));
  }

  @Test
  void awaitsARedirectedBacklogWhoseNextSegmentHasFinishedAtAnotherDestination() {
    cluster.applyChange(moveEmitter(2));
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.assertDeliveries(2, empty());
    cluster.stalledDestinations.add(2);
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(3), new Operation.RedirectBacklog());
    cluster.assertDeliveries(3, range(0, 305));
  }

  @Test
  void redirectsNoSegmentThatHasFinishedAtAnotherDestination() {
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.assertDeliveries(2, range(300, 305));
    cluster.applyChange(moveEmitter(3), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(3, concat(range(0, 300), range(305, 310)));
  }

  @Test
  void leavesTheBacklogOfAReplacedEmitterWhenItsSuccessorMoves() {
    cluster.stalledDestinations.add(2);
    cluster.applyChange(Operation.delete("p.out"), moveEmitter(2), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(1), new Operation.RedirectBacklog());
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(300, 305));
    cluster.assertDeliveries(2, range(0, 300));
  }

  @Test
  void keepsAnotherEmitterWaitingForABacklogWhenItsEmitterReturnsWithARedirect() {
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.applyChange(moveEmitter(2), createEmitter("p.other", "data-6", "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(1), new Operation.RedirectBacklog());
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, empty());

    cluster.runCommand(new AdminCommand.PauseEmitter("p.other", true));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 305));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.other", false));
    cluster.assertDeliveries(1, concat(range(0, 305), range(300, 305)));
  }

  @Test
  void redirectsTheBacklogsOfTwoEmittersThatMoveTogether() {
    cluster.applyChange(
        createEmitter("p.out", "data-5", "router:first", 1),
        ScriptedCluster.createNode(
            "p.router",
            "data-1",
            "'kind': 'junction', 'inputs': ['in'], 'routes': [{'name': 'first', 'when': 'false'}]"),
        createEmitter("p.other", "data-6", "router:default", 1));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(
        createEmitter("p.other", "data-6", "router:default", 2),
        createEmitter("p.out", "data-5", "router:first", 2),
        new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(0, 310));
  }

  @Test
  void ordersALaterRedirectOfAPausedEmitter() {
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3), moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.RedirectBacklog("p.out", 2, "2", "{\"destination\": 2}"));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(2, range(0, 305));
  }

  private static Operation moveEmitter(int destination) {
    return createEmitter("p.out", "data-5", "in", destination);
  }
}
