package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A scripted cluster whose records are numbered in the field {@code seq}, for tests of order. */
final class SequencedCluster {
  static final int KEY_COUNT = 6;
  private static final Schema SCHEMA =
      Schema.of(new Field("key", FieldType.STRING, false), new Field("seq", FieldType.INT, false));

  final ScriptedCluster scripted;
  final Simulation simulation;
  final Set<Integer> stalledDestinations;
  private long nextSeq;
  private long nextRequestSequence;

  SequencedCluster(long seed) {
    this(new ScriptedCluster(seed));
  }

  SequencedCluster(ScriptedCluster scripted) {
    this.scripted = scripted;
    simulation = scripted.simulation;
    stalledDestinations = scripted.members.stalledDestinations;
  }

  static Operation createIngestor(String nodeId, int partitionCount) {
    return ScriptedCluster.createNode(
        nodeId,
        "data-1",
        "'kind': 'ingestor', 'key': 'key', 'schema': {'key': 'string', 'seq': 'int'}, 'partitions': "
            + partitionCount);
  }

  /** The change must also delete {@code oldId}. */
  static Operation renameIngestor(String oldId, String newId) {
    return new Operation.Put(
        newId, ((Operation.Put) createIngestor(newId, 1)).definitionJson(), false, oldId);
  }

  static Operation createEmitter(String nodeId, String server, String input, int destination) {
    return ScriptedCluster.createNode(
        nodeId,
        server,
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': %d}"
            .formatted(input, destination));
  }

  void applyChange(Operation... operations) {
    scripted.applyChange(List.of(operations));
  }

  void runCommand(AdminCommand command) {
    scripted.members.await(member -> member.control().runCommand("operator", command));
    simulation.runFor(Duration.ofSeconds(1));
  }

  /** Appends the next {@code count} values of {@code seq} for each key, in one batch per key. */
  void appendRecords(String nodeId, int count) {
    NodePlacement node = scripted.getNode(nodeId);
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      String key = "key" + keyIndex;
      Batch keys = Batch.fromRows(Schema.of(SCHEMA.getField(0)), List.of(List.<Object>of(key)));
      int partitionIndex =
          Keys.selectPartition(keys.columns().getFirst(), 0, node.instances().size());
      List<List<Object>> rows =
          LongStream.range(nextSeq, nextSeq + count)
              .mapToObj(seq -> List.<Object>of(key, seq))
              .toList();
      AppendRequest request =
          new AppendRequest(
              node.nodeKey() + partitionIndex,
              "source",
              nextRequestSequence++,
              -1,
              0,
              Batch.fromRows(SCHEMA, rows));
      List<AppendResult> results = new ArrayList<>();
      scripted.members.runOn(
          node.instances().get(partitionIndex).primary(),
          member -> member.dataPlane().getPartitions().append(request, results::add));
      simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
      assertThat(results.getFirst()).isInstanceOf(AppendResult.Accepted.class);
    }
    nextSeq += count;
  }

  /** Runs for 10 s, and checks each key's first deliveries at {@code destination}. */
  void assertDeliveries(int destination, LongStream expectedSeqs) {
    assertField(destination, "seq", expectedSeqs);
  }

  /** Runs for 10 s, and checks {@code field} in each key's first deliveries. */
  void assertField(int destination, String field, LongStream expectedValues) {
    simulation.runFor(Duration.ofSeconds(10));
    Set<String> ids = new HashSet<>();
    Map<Object, List<Object>> valuesByKey =
        scripted.getOutputs().stream()
            .filter(output -> output.destination() == destination && ids.add(output.id()))
            .collect(
                Collectors.groupingBy(
                    output -> output.fields().get("key"),
                    Collectors.mapping(output -> output.fields().get(field), Collectors.toList())));
    List<Long> expected = expectedValues.boxed().toList();
    IntStream.range(0, KEY_COUNT)
        .forEach(index ->
            assertThat(valuesByKey.getOrDefault("key" + index, List.of()))
                .as("destination=%d, key=key%d", destination, index)
                .isEqualTo(expected));
  }
}
