package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change moves keys from a flow with a backlog to another flow into the same sink or state. */
final class KeyHandoverTest {
  private static final String COUNTER =
      "'kind': 'junction', 'steps': [{'state': {'n': {'initial': -1, 'update': 'state.n + 1'}}}, {'set': {'n': 'state.n'}}]";

  private final SequencedCluster cluster = new SequencedCluster(2);

  @ParameterizedTest
  @CsvSource({"in, 1, 3", "in, 3, 1", "renamed, 2, 3"})
  void finishesAReplacedIngestorFirstInKeyedState(String successor, int oldCount, int newCount) {
    createBacklog(COUNTER, oldCount);
    cluster.applyChange(
        Operation.delete("p.in"),
        createIngestor("p." + successor, newCount),
        createLogOwner(COUNTER, successor));
    cluster.appendRecords("p." + successor, 5);
    cluster.simulation.getServer("data-3").kill();
    assertCountsFollowTheInput(305);
  }

  @Test
  void finishesEachOfSeveralReplacedIngestorsInTurn() {
    createBacklog(COUNTER, 1);
    for (int partitionCount = 2; partitionCount <= 3; partitionCount++) {
      cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", partitionCount));
      cluster.appendRecords("p.in", 5);
    }
    assertCountsFollowTheInput(310);
  }

  @Test
  void finishesAnIngestorThatAnEarlierChangeHasDeleted() {
    cluster.applyChange(createIngestor("p.idle", 1));
    createBacklog(COUNTER, 2);
    cluster.applyChange(Operation.delete("p.in"), createLogOwner(COUNTER, "idle"));
    cluster.applyChange(createIngestor("p.next", 3), createLogOwner(COUNTER, "idle', 'next"));
    cluster.appendRecords("p.next", 5);
    assertCountsFollowTheInput(305);
  }

  @Test
  void finishesAnIngestorThatWasRenamedIntoAnotherPipeline() {
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.out", "data-5", "in", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    cluster.appendRecords("p.in", 5);
    String definition = ((Operation.Put) createIngestor("q.in", 1)).definitionJson();
    cluster.applyChange(
        Operation.delete("p.in"),
        Operation.delete("p.out"),
        new Operation.Put("q.in", definition, false, "p.in"));
    cluster.applyChange(createEmitter("q.out", "data-6", "in", 1));
    cluster.appendRecords("q.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void finishesAReplacedIngestorFirstInAReplicatedRelay() {
    createBacklog("'kind': 'relay', 'durability': 'replicated'", 1);
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.appendRecords("p.in", 5);
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 305));
  }

  @Test
  void keepsTheOrderOfAKeyThatMovesBetweenTwoEmittersOfOneSink() {
    createSplit();
    cluster.appendRecords("p.in", 5);
    for (String condition : List.of("false", "true", "false")) {
      cluster.applyChange(createRouter(condition));
      cluster.appendRecords("p.in", 5);
    }
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));
    cluster.assertDeliveries(1, range(0, 20));
  }

  @Test
  void holdsAMovedKeyOnAServerThatSeesTheBarrierBeforeItsSlice() {
    createSplit();
    cluster.appendRecords("p.in", 5);
    cluster.scripted.members.sliceListener =
        (server, item) -> {
          if (item instanceof SliceItem.Preparation && server.equals("data-6")) {
            cluster
                .simulation
                .getTopology()
                .partitionOneWay(SimulatedCluster.CONTROL_SERVERS, List.of(server));
          }
        };
    cluster.applyChange(createRouter("false"));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 0));

    cluster.scripted.members.sliceListener = (_, _) -> {};
    cluster.simulation.getTopology().heal();
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void delaysNoEmitterThatReceivesTheSameRecordsAsItsPausedSibling() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("true"),
        createEmitter("p.first", "data-5", "router", 1),
        createEmitter("p.second", "data-6", "router", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    for (String condition : List.of("false", "seq > 0")) {
      cluster.appendRecords("p.in", 5);
      cluster.applyChange(createRouter(condition));
    }
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, range(0, 15));
  }

  @Test
  void sendsEachServerOneListOfPredecessorsForManyEmitters() {
    List<Operation> operations =
        new ArrayList<>(List.of(createIngestor("p.in", 2), createRouter("true")));
    for (int i = 0; i < 50; i++) {
      String filter =
          "'kind': 'junction', 'inputs': ['router'], 'steps': [{'filter': 'seq == %d'}]"
              .formatted(i);
      operations.add(createNode("p.filter" + i, "data-5", filter));
      operations.add(createEmitter("p.out" + i, "data-5", "filter" + i, 1));
    }
    cluster.scripted.applyChange(operations);
    List<SliceItem.Predecessors> items = new ArrayList<>();
    cluster.scripted.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.Predecessors predecessors) {
            items.add(predecessors);
          }
        };
    cluster.applyChange(createRouter("false"));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(items.stream().map(SliceItem::getKey).distinct()).hasSize(1);
    assertThat(items.getFirst().segments()).hasSize(50);
    assertThat(items.getLast().segments()).isEmpty();
  }

  /** Leaves most of 300 records for each key in the ingestor, behind a node whose log is full. */
  private void createBacklog(String nodeProperties, int partitionCount) {
    cluster.applyChange(
        createIngestor("p.in", partitionCount),
        createLogOwner(nodeProperties, "in"),
        createEmitter("p.out", "data-5", "owner", 1));
    cluster.stalledDestinations.add(1);
    for (int i = 0; i < 30; i++) {
      cluster.appendRecords("p.in", 10);
    }
  }

  private void assertCountsFollowTheInput(int recordCount) {
    cluster.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(60));
    cluster.assertDeliveries(1, range(0, recordCount));
    cluster.assertField(1, "n", range(0, recordCount));
  }

  /** Routes every record to a paused emitter, which shares its sink with another one. */
  private void createSplit() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("true"),
        createEmitter("p.first", "data-5", "router:first", 1),
        createEmitter("p.second", "data-6", "router:default", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
  }

  private static Operation createLogOwner(String properties, String input) {
    return createNode(
        "p.owner", "data-3", properties + ", 'maxBacklog': '4KiB', 'inputs': ['" + input + "']");
  }

  private static Operation createRouter(String condition) {
    return createNode(
        "p.router",
        "data-1",
        "'kind': 'junction', 'inputs': ['in'], 'routes': [{'name': 'first', 'when': '"
            + condition
            + "'}]");
  }
}
