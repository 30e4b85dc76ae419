package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static dev.penstock.testing.simulator.SequencedCluster.renameIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An ingestor with a backlog gets a successor, while the keyed relays {@code first} and {@code
 * second} stay in use for {@code p.north}. Each path has its own emitter to one sink.
 */
final class IngestorReplacementTest {
  private static final int STALLED_ID = 2;

  private final SequencedCluster cluster = new SequencedCluster(1);
  private String stalledConsumer = "";

  @ParameterizedTest
  @CsvSource({
    "first, out, false", "out, first, false", "first, second, false",
    "first, out, true", "out, first, true", "first, second, true"
  })
  void deliversTheBacklogOfAReplacedIngestorFirst(
      String oldConsumer, String newConsumer, boolean isAddedLater) {
    createBacklog(oldConsumer);
    List<Operation> addition = createPath("p.next", newConsumer);
    if (isAddedLater) {
      applyWithDeletion(createConsumers("", ""));
      cluster.scripted.applyChange(addition);
    } else {
      applyWithDeletion(addition);
    }

    assertOrder("p.next");
  }

  @Test
  void deliversTheBacklogsOfIngestorsThatExchangeTheirNamesFirst() {
    cluster.applyChange(
        createIngestor("p.north", 1),
        createIngestor("p.south", 1),
        createEmitter("p.northOut", "'north'", false),
        createEmitter("p.southOut", "'south'", true));
    cluster.stalledDestinations.add(STALLED_ID);
    cluster.appendRecords("p.south", 5);

    cluster.applyChange(
        Operation.delete("p.north"),
        Operation.delete("p.south"),
        renameIngestor("p.north", "p.south"),
        renameIngestor("p.south", "p.north"));

    assertOrder("p.north");
  }

  @Test
  void announcesTheIngestorsThatWaitWithOneThatJoinsTheirStream() {
    createBacklog("out");

    assertThat(planIngestorsInScope(createPath("p.south", "first")))
        .containsExactly("p.north", "p.south");
  }

  @Test
  void announcesOtherIngestorsForANewOneOnlyIfADeletedOneHasABacklog() {
    createBacklog("out");
    applyWithDeletion(createConsumers("", ""));
    List<Operation> addition = createPath("p.next", "first");
    assertThat(planIngestorsInScope(addition)).containsExactly("p.next", "p.north");

    cluster.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(planIngestorsInScope(addition)).containsExactly("p.next");
  }

  @Test
  void delaysNoOtherIngestorOfAStreamThatAPausedOneJoins() {
    String relay = "'kind': 'relay', 'key': 'key', 'inputs': [%s]";
    ScriptedCluster scripted = cluster.scripted;
    cluster.applyChange(
        createNode("p.north", "data-1", ScriptedCluster.INGESTOR),
        createNode("p.south", "data-1", ScriptedCluster.INGESTOR),
        createNode("p.clean", "data-2", "'kind': 'junction', 'inputs': ['south'], 'steps': []"),
        createNode("p.spread", "data-3", relay.formatted("'north'")),
        SequencedCluster.createEmitter("p.out", "data-4", "spread', 'clean", 1));
    scripted.setPaused("p.clean", true);
    scripted.appendRecords("p.south", List.of("south"));
    cluster.applyChange(
        createNode("p.spread", "data-3", relay.formatted("'north', 'clean'")),
        SequencedCluster.createEmitter("p.out", "data-4", "spread", 1));
    scripted.appendRecords("p.north", List.of("north"));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    int countDuringPause = scripted.getOutputs().size();
    scripted.setPaused("p.clean", false);

    assertThat(scripted.getOutputs()).hasSize(2);
    expectFailure("audit-6", () -> assertThat(countDuringPause).isOne());
  }

  private void createBacklog(String consumer) {
    stalledConsumer = consumer;
    List<Operation> operations = createPath("p.south", consumer);
    operations.add(createIngestor("p.north", 1));
    cluster.scripted.applyChange(operations);
    cluster.stalledDestinations.add(STALLED_ID);
    cluster.appendRecords("p.south", 5);
  }

  private void applyWithDeletion(List<Operation> operations) {
    List<Operation> all = new ArrayList<>(operations);
    all.add(Operation.delete("p.south"));
    cluster.scripted.applyChange(all);
  }

  private void assertOrder(String ingestorId) {
    cluster.appendRecords(ingestorId, 5);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, LongStream.range(0, 10));
  }

  private List<String> planIngestorsInScope(List<Operation> operations) {
    ChangeRequest request = new ChangeRequest("plan", "operator", "", null, null, true, operations);
    PlanSummary plan =
        cluster.scripted.members.await(member -> member.control().submitChange(request)).plan();
    return plan.listScope().stream()
        .filter(gate -> gate.node().equals("p.firstOut"))
        .flatMap(gate -> gate.ingestors().stream())
        .toList();
  }

  /**
   * Returns the nodes that follow the ingestors. Only {@code consumer} reads {@code ingestorId}.
   */
  private List<Operation> createConsumers(String ingestorId, String consumer) {
    List<Operation> operations = new ArrayList<>();
    for (String name : List.of("first", "second", "out")) {
      String inputs = "'north'" + (name.equals(consumer) ? ", '" + ingestorId + "'" : "");
      boolean isStalled = name.equals(stalledConsumer);
      if (name.equals("out")) {
        operations.add(createEmitter("p.out", inputs, isStalled));
      } else {
        operations.add(
            createNode(
                "p." + name,
                "data-3",
                "'kind': 'relay', 'key': 'key', 'inputs': [" + inputs + "]"));
        operations.add(createEmitter("p." + name + "Out", "'" + name + "'", isStalled));
      }
    }
    return operations;
  }

  private List<Operation> createPath(String ingestorId, String consumer) {
    List<Operation> operations = createConsumers(ingestorId, consumer);
    operations.add(createIngestor(ingestorId, 1));
    return operations;
  }

  private static Operation createEmitter(String nodeId, String inputs, boolean isStalled) {
    return createNode(
        nodeId,
        "data-2",
        "'kind': 'emitter', 'inputs': [%s], 'sink': {'destination': 1, 'stallId': %d}"
            .formatted(inputs, isStalled ? STALLED_ID : 1));
  }
}
