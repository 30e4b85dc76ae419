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
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key's records alternate between two emitters of one sink. */
final class SharedSinkTest {
  private static final String COUNT = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";

  private final SequencedCluster cluster = new SequencedCluster(3);

  @ParameterizedTest
  @ValueSource(strings = {"data-1", "data-5", "data-6"})
  void keepsTheOrderThroughAFailover(String server) {
    createSplit("seq % 3 == 0", "");
    cluster.appendRecords("p.in", 100);
    assertThat(cluster.scripted.getOutputs()).hasSizeLessThan(600);
    cluster.simulation.getServer(server).kill();

    cluster.assertDeliveries(1, range(0, 100));
  }

  @Test
  void keepsTheOrderOfMoreRowsThanALaneReportsAtOnce() {
    createSplit("seq % 3500 == 0", "");
    cluster.stalledDestinations.add(1);
    for (int i = 0; i < 8; i++) {
      cluster.appendRecords("p.in", 1000);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    cluster.stalledDestinations.clear();

    cluster.assertDeliveries(1, range(0, 8000));
  }

  @Test
  void holdsOnlyTheKeysOfAPausedEmitter() {
    createSplit("seq == 0 && key == \\'key0\\'", "");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 5);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.scripted.getOutputs())
        .hasSize(25)
        .noneMatch(output -> "key0".equals(output.fields().get("key")));

    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));
    cluster.assertDeliveries(1, range(0, 5));
  }

  @Test
  void holdsAllKeysWhileAJunctionOfOneBranchIsPaused() {
    String filter = "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'seq %% 2 == %d'}]";
    cluster.applyChange(
        createIngestor("p.in", 2),
        createNode("p.even", "data-2", filter.formatted(0)),
        createNode("p.odd", "data-2", filter.formatted(1)),
        createEmitter("p.first", "data-5", "even", 1),
        createEmitter("p.second", "data-6", "odd", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.even", true));
    cluster.appendRecords("p.in", 10);
    cluster.assertDeliveries(1, range(0, 0));

    cluster.runCommand(new AdminCommand.PauseEmitter("p.even", false));
    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void holdsAnEmitterOutsideTheScopeThatSeesTheBarrierBeforeItsSlice() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("seq % 2 == 0", ""),
        createEmitter("p.second", "data-6", "router:default", 1));
    cluster.scripted.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.Preparation) {
            cluster
                .simulation
                .getTopology()
                .partitionOneWay(SimulatedCluster.CONTROL_SERVERS, List.of("data-6"));
          }
        };
    cluster.applyChange(createEmitter("p.first", "data-5", "router:first", 1));
    cluster.appendRecords("p.in", 10);
    cluster.simulation.getTopology().heal();

    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void ordersTheBacklogOfAReplacedIngestorBehindAStatefulJunction() {
    createSplit("seq % 2 == 0", COUNT);
    cluster.stalledDestinations.add(1);
    cluster.appendRecords("p.in", 10);
    cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 3));
    cluster.appendRecords("p.in", 10);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.stalledDestinations.clear();

    cluster.assertDeliveries(1, range(0, 20));
  }

  @Test
  void delaysNoEmitterThatHasEveryRecordOfItsPausedSibling() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("seq % 2 == 0", ""),
        createEmitter("p.first", "data-5", "router:first", 1),
        createEmitter("p.all", "data-6", "in", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.router", true));
    cluster.appendRecords("p.in", 10);

    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void holdsANewCopyOfAnEmitterUntilTheEarlierRecordsAreDelivered() {
    cluster.applyChange(createIngestor("p.in", 2), createEmitter("p.first", "data-5", "in", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createEmitter("p.copy", "data-6", "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 5);

    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(
            cluster.scripted.getOutputs().stream()
                .filter(output -> "key0".equals(output.fields().get("key")))
                .map(output -> output.fields().get("seq"))
                .distinct())
        .isEqualTo(range(0, 15).boxed().toList());
  }

  @Test
  void holdsAnEmitterWhoseInputIsWidened() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("false", ""),
        createEmitter("p.first", "data-5", "in", 1),
        createEmitter("p.second", "data-6", "router:first", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createEmitter("p.second", "data-6", "in", 1));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.appendRecords("p.in", 5);

    cluster.assertDeliveries(1, range(0, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 1000})
  void ordersTheCopiesOfAnExplodedRecord(int recordCount) {
    createSplit(
        "part % 2 == 0",
        "{'explode': {'values': '[0, 1, 2, 3, 4]', 'as': 'part'}}, {'set': {'seq': 'seq * 5 + part'}}");
    cluster.appendRecords("p.in", recordCount);
    cluster.simulation.runUntil(
        () -> cluster.scripted.getOutputs().size() >= recordCount * 30, Duration.ofMinutes(2));

    cluster.assertDeliveries(1, range(0, recordCount * 5L));
  }

  @Test
  void holdsAnEmitterWhoseInputIsNarrowedAndRestored() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("seq >= 5 && seq < 10", ""),
        createEmitter("p.first", "data-5", "router:first", 1),
        createEmitter("p.second", "data-6", "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.applyChange(createEmitter("p.second", "data-6", "router:default", 1));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createEmitter("p.second", "data-6", "in", 1));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));

    cluster.assertDeliveries(1, range(0, 15));
  }

  @Test
  void ordersTheBacklogOfAnEmitterThatHasMovedBehindASort() {
    createSplit("seq % 2 == 0", "");
    cluster.stalledDestinations.add(1);
    cluster.appendRecords("p.in", 10);
    cluster.applyChange(createSort("1s"), createEmitter("p.first", "data-5", "sort", 2));
    cluster.stalledDestinations.clear();

    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void deliversTheLastRowsOfARemovedSort() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("false", ""),
        createSort("1h"),
        createEmitter("p.first", "data-5", "sort", 1),
        createEmitter("p.second", "data-6", "router:first", 1));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.applyChange(Operation.delete("p.sort"), createEmitter("p.first", "data-5", "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));

    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void countsNoReleasedRowAsACopyOfTheReleasingRecord() {
    createSplit("seq != 5", "");
    cluster.applyChange(createSort("1s"), createEmitter("p.third", "data-7", "sort", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", true));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.third", true));
    cluster.appendRecords("p.in", 10);
    cluster.applyChange(createEmitter("p.third", "data-7", "router:default", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.third", false));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", false));

    assertThat(cluster.scripted.getOutputs())
        .filteredOn(output ->
            !output.nodeId().equals("p.third") && output.fields().get("key").equals("key0"))
        .extracting(output -> output.fields().get("seq"))
        .isEqualTo(range(0, 10).boxed().toList());
  }

  @Test
  void ordersTheBacklogOfARelayThatHasMovedBehindASort() {
    String relay = "'kind': 'relay', 'durability': 'replicated', 'inputs': ['%s']";
    createSplit("seq % 2 == 0", "");
    cluster.applyChange(
        createNode("p.relay", "data-3", relay.formatted("router:first")),
        createEmitter("p.first", "data-5", "relay", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 10);
    cluster.applyChange(createSort("1s"), createNode("p.relay", "data-3", relay.formatted("sort")));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));

    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void holdsAnEmitterOfAllRecordsBehindARedirectedBacklog() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("seq < 5", ""),
        createEmitter("p.first", "data-5", "in", 2),
        createEmitter("p.second", "data-6", "router:first", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", true));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(0, 5));
    cluster.applyChange(
        createEmitter("p.first", "data-5", "in", 1),
        createEmitter("p.second", "data-6", "router:first", 1),
        new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 5);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", false));

    cluster.assertDeliveries(1, range(0, 10));
  }

  @Test
  void holdsAnEmitterOfAllRecordsAfterItsBacklogIsDiscarded() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter("true", ""),
        createEmitter("p.first", "data-5", "router", 1),
        createEmitter("p.second", "data-6", "router", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", true));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(createRouter("false", ""));
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.first", 2, Map.of()));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));
    cluster.appendRecords("p.in", 5);

    cluster.assertDeliveries(1, range(0, 0));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", false));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.scripted.getOutputs()).hasSize(90);
  }

  @Test
  void holdsAnEmitterThatAReprocessHasGivenAllRecords() {
    createSplit("seq >= 5", "");
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", true));
    cluster.appendRecords("p.in", 5);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    cluster.appendRecords("p.in", 1);
    cluster.applyChange(createEmitter("p.first", "data-5", "in", 1));
    cluster.runCommand(new AdminCommand.ReprocessBacklog("p.first", 2));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));
    cluster.appendRecords("p.in", 4);

    cluster.assertDeliveries(1, range(0, 0));
  }

  @Test
  void holdsAnEmitterOfAllRecordsThatHasSentSomeToItsFormerSink() {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createEmitter("p.first", "data-5", "in", 2),
        createEmitter("p.second", "data-6", "in", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", true));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(0, 5));
    cluster.stalledDestinations.add(2);
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(
        createEmitter("p.first", "data-5", "in", 1), new Operation.RedirectBacklog());

    cluster.assertDeliveries(1, range(0, 0));
  }

  @Test
  void keepsTheOrderBehindASort() {
    createSplit(
        "seq % 2 == 0",
        "{'set': {'time': 'timestamp(seq)'}}, {'sort': {'time': 'time', 'lateness': '1s'}}");
    cluster.appendRecords("p.in", 10);
    cluster.simulation.runUntil(
        () -> cluster.scripted.getOutputs().size() >= 60, Duration.ofSeconds(30));

    cluster.assertDeliveries(1, range(0, 10));
  }

  private void createSplit(String condition, String steps) {
    cluster.applyChange(
        createIngestor("p.in", 2),
        createRouter(condition, steps),
        createEmitter("p.first", "data-5", "router:first", 1),
        createEmitter("p.second", "data-6", "router:default", 1));
  }

  private static Operation createSort(String lateness) {
    return createNode(
        "p.sort",
        "data-2",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'set': {'time': 'timestamp(seq)'}}, {'sort': {'time': 'time', 'lateness': '%s'}}]"
            .formatted(lateness));
  }

  private static Operation createRouter(String condition, String steps) {
    return createNode(
        "p.router",
        "data-2",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [%s], 'routes': [{'name': 'first', 'when': '%s'}]"
            .formatted(steps, condition));
  }
}
