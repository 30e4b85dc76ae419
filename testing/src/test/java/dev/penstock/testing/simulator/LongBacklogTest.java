package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many changes edit a junction that routes keys to two emitters of one stalled sink. */
final class LongBacklogTest {
  private final SequencedCluster cluster = new SequencedCluster(3);
  private final List<String> routerInputs = new ArrayList<>(List.of("in"));
  private int editCount;
  private int sentSegmentCount;

  /** Two of the eight partitions have no key, so their lanes run ahead of the others. */
  @BeforeEach
  void createBacklog() {
    cluster.applyChange(
        createIngestor("p.in", 8), createRouter(0), moveFirstEmitter(1), moveSecondEmitter(1));
    cluster.stalledDestinations.add(1);
    cluster.appendRecords("p.in", 1);
    cluster.scripted.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.Flow flow) {
            sentSegmentCount += flow.segments().size();
          } else if (item instanceof SliceItem.Predecessors predecessors) {
            sentSegmentCount += predecessors.segments().size();
          }
        };
  }

  @Test
  void sendsNoMoreSegmentsForALateChangeThanForAnEarlyOne() {
    editRouter(25);
    int earlyCount = editRouter(10);
    editRouter(65);
    assertThat(editRouter(10)).isLessThan(earlyCount * 3 / 2);
  }

  @Test
  void deliversEverySegmentInOrderAcrossFailovers() {
    editRouter(30);
    cluster.simulation.getServer("data-5").kill();
    editRouter(30);
    String leader =
        cluster.scripted.members.await(member -> member.control().getCluster()).leader();
    cluster.simulation.getServer(leader).kill();
    cluster.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.assertDeliveries(1, range(0, 61));
    assertThat(getFlows("p.first").segments()).hasSize(1);
  }

  @Test
  void startsANewEmitterAfterAllSegmentsOfItsPredecessors() {
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    editRouter(40);
    cluster.applyChange(
        Operation.delete("p.first"),
        Operation.delete("p.second"),
        createEmitter("p.third", "data-4", "in", 1));
    cluster.appendRecords("p.in", 1);
    cluster.stalledDestinations.clear();
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", false));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.assertDeliveries(1, range(0, 42));
  }

  @Test
  void redirectsTheSegmentsThatNoSliceHasHeld() {
    editRouter(40);
    cluster.applyChange(moveFirstEmitter(2), moveSecondEmitter(2), new Operation.RedirectBacklog());
    cluster.appendRecords("p.in", 1);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    cluster.assertDeliveries(2, range(0, 42));
  }

  @Test
  void retiresTheSegmentsOfAHealthySinkBehindThoseOfAStalledOne() {
    cluster.applyChange(moveFirstEmitter(2), moveSecondEmitter(2));
    editRouter(20);
    cluster.assertDeliveries(2, range(1, 21));
    assertThat(getFlows("p.first").segments())
        .extracting(segment -> segment.node().destination())
        .containsExactly("1", "2");

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 1));
  }

  @Test
  void mergesTheSegmentsOfALongBacklogInTheAnswerToAQuery() {
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < 49; i++) {
      operations.add(createIngestor("p.in" + i, 1));
      routerInputs.add("in" + i);
    }
    cluster.scripted.applyChange(operations);
    cluster.runCommand(new AdminCommand.PauseEmitter("p.first", true));
    editRouter(22);

    assertThat(getFlows("p.first").segments())
        .filteredOn(segment -> segment.ingestorId().equals("p.in0"))
        .extracting(
            NodeFlows.Segment::openRevision,
            NodeFlows.Segment::closeRevision,
            segment -> segment.isClosedBy(4))
        .containsExactly(tuple(3L, 24L, true), tuple(24L, 0L, false));
  }

  /** Returns the number of segments in the slice items that the servers have received meanwhile. */
  private int editRouter(int count) {
    sentSegmentCount = 0;
    for (int i = 0; i < count; i++) {
      cluster.applyChange(createRouter(++editCount));
      cluster.appendRecords("p.in", 1);
    }
    return sentSegmentCount;
  }

  private NodeFlows getFlows(String nodeId) {
    return cluster.scripted.members.await(member -> member.control().getNodeFlows(nodeId));
  }

  /** Each version gives all keys to the other emitter. */
  private Operation createRouter(int version) {
    return createNode(
        "p.router",
        "data-1",
        "'kind': 'junction', 'inputs': ['%s'], 'routes': [{'name': 'first', 'when': 'seq %s %d'}]"
            .formatted(String.join("', '", routerInputs), version % 2 == 0 ? ">=" : "<", -version));
  }

  private static Operation moveFirstEmitter(int destination) {
    return createEmitter("p.first", "data-5", "router:first", destination);
  }

  private static Operation moveSecondEmitter(int destination) {
    return createEmitter("p.second", "data-6", "router:default", destination);
  }
}
