package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;

import dev.penstock.graph.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replaced ingestor has a backlog at one address of a sink, and its successor uses another. */
final class SinkAliasTest {
  private final SequencedCluster cluster = new SequencedCluster(1);

  @ParameterizedTest
  @ValueSource(strings = {"alias, replace", "alias and replace", "replace, alias"})
  void deliversTheBacklogFirst(String changes) {
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("127.0.0.1", 2));
    cluster.stalledDestinations.add(2);
    cluster.appendRecords("p.in", 5);
    for (String change : changes.split(",", -1)) {
      List<Operation> operations = new ArrayList<>();
      if (change.contains("alias")) {
        operations.add(createEmitter("localhost", 1));
      }
      if (change.contains("replace")) {
        operations.addAll(List.of(Operation.delete("p.in"), createIngestor("p.in", 2)));
      }
      cluster.scripted.applyChange(operations, true);
    }
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(1, LongStream.empty());

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, LongStream.range(0, 10));
  }

  @Test
  void deliversItsOwnBacklogFirstBehindASort() {
    cluster.applyChange(
        createIngestor("p.source", 1),
        ScriptedCluster.createNode(
            "p.in",
            "data-3",
            "'kind': 'junction', 'inputs': ['source'], 'steps': [{'set': {'time': 'timestamp(seq)'}}, {'sort': {'time': 'time', 'lateness': '1s'}}]"),
        createEmitter("127.0.0.1", 2));
    cluster.stalledDestinations.add(2);
    cluster.appendRecords("p.source", 5);
    cluster.scripted.applyChange(List.of(createEmitter("localhost", 1)), true);
    cluster.appendRecords("p.source", 5);
    cluster.assertDeliveries(1, LongStream.empty());

    cluster.stalledDestinations.clear();

    cluster.assertDeliveries(1, LongStream.range(0, 10));
  }

  private static Operation createEmitter(String host, int stallId) {
    return ScriptedCluster.createNode(
        "p.out",
        "data-2",
        "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1, 'host': '%s', 'stallId': %d}"
            .formatted(host, stallId));
  }
}
