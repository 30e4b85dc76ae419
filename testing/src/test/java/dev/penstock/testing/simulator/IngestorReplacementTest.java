package dev.penstock.testing.simulator;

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
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"none", "edit", "failover", "state"})
  void delaysNoOtherIngestorOfAStreamThatAPausedOneJoins(String variant) {
    String relay = "'kind': 'relay', 'key': 'key', 'inputs': [%s]";
    String junction = "'kind': 'junction', 'inputs': [%s], 'steps': [%s]";
    String steps = variant.equals("state") ? "{'state': {'n': {'initial': 0, 'update': 1}}}" : "";
    ScriptedCluster scripted = cluster.scripted;
    cluster.applyChange(
        createNode("p.north", "data-1", ScriptedCluster.INGESTOR),
        createNode("p.south", "data-1", ScriptedCluster.INGESTOR),
        createNode("p.clean", "data-2", junction.formatted("'south'", "")),
        createNode("p.check", "data-2", junction.formatted("'north'", "")),
        createNode("p.spread", "data-3", relay.formatted("'check'")),
        createNode("p.merge", "data-4", junction.formatted("'spread', 'clean'", steps)),
        SequencedCluster.createEmitter("p.out", "data-4", "merge", 1));
    scripted.setPaused("p.clean", true);
    scripted.appendRecords("p.south", List.of("earlier"));
    cluster.applyChange(
        createNode("p.spread", "data-3", relay.formatted("'check', 'clean'")),
        createNode("p.merge", "data-4", junction.formatted("'spread'", steps)));
    scripted.appendRecords("p.south", List.of("later"));
    if (variant.equals("edit")) {
      cluster.applyChange(
          createNode("p.check", "data-2", junction.formatted("'north'", "{'filter': true}")));
    } else if (variant.equals("failover")) {
      cluster.simulation.getServer("data-4").kill();
    }
    scripted.appendRecords("p.north", List.of("north"));

    assertThat(awaitValues("key")).containsExactly("north");
    scripted.setPaused("p.clean", false);
    assertThat(awaitValues("key")).containsExactly("north", "earlier", "later");
  }

  @Test
  void holdsAStreamFromTheFirstRecordOfAReplacingIngestor() {
    createBacklog("out");
    applyWithDeletion(createPath("p.next", "first"));

    cluster.appendRecords("p.north", 1);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.appendRecords("p.next", 1);

    // The emitters of both relays deliver the records of p.north.
    assertThat(awaitValues("seq")).hasSize(2 * SequencedCluster.KEY_COUNT).containsOnly(5L);
    cluster.stalledDestinations.clear();
    assertThat(awaitValues("seq").stream().filter(seq -> !seq.equals(5L)).distinct())
        .containsExactly(0L, 1L, 2L, 3L, 4L, 6L);
  }

  private List<Object> awaitValues(String field) {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return cluster.scripted.getOutputs().stream()
        .map(output -> output.fields().get(field))
        .toList();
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
