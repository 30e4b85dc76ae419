package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static dev.penstock.testing.simulator.SequencedCluster.renameIngestor;

import dev.penstock.graph.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One source keeps its order at one sink while random changes reroute, rename, replace and
 * repartition its ingestor, exchange its name with that of an idle one, and respell the address.
 * Each path has its own emitter, and the emitters stall independently.
 */
final class RandomIngestorEditsTest {
  private static final int CHANGE_COUNT = 8;
  private static final int RECORD_COUNT = 2;
  private static final List<String> HOSTS = List.of("127.0.0.1", "localhost");

  /** The properties of the relay on each path. */
  private static final List<String> RELAYS =
      List.of(
          "'durability': 'derived'", "'durability': 'replicated'", "'key': 'key'", "'key': 'key'");

  private final Map<Integer, Integer> hostIndexesByPath = new HashMap<>();
  private final List<Operation> operations = new ArrayList<>();
  private String sourceId = "p.source";
  private String idleId = "p.idle";
  private int pathIndex;
  private int relayPartitionCount = 1;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheOrderOfEachKey(long seed) {
    Random random = new Random(seed);
    SequencedCluster cluster = new SequencedCluster(seed);
    operations.addAll(List.of(createIngestor(sourceId, 1), createIngestor(idleId, 1)));
    for (int index = 0; index < CHANGE_COUNT; index++) {
      if (index > 0) {
        editIngestors(random, "p.source" + index);
      }
      editPaths(random);
      cluster.scripted.applyChange(List.copyOf(operations), /* keepsBacklog= */ true);
      operations.clear();
      for (int stallId = 0; stallId < RELAYS.size() * HOSTS.size(); stallId++) {
        if (random.nextInt(3) == 0 && !cluster.stalledDestinations.remove(stallId)) {
          cluster.stalledDestinations.add(stallId);
        }
      }
      cluster.appendRecords(sourceId, RECORD_COUNT);
    }

    cluster.stalledDestinations.clear();

    cluster.assertDeliveries(1, LongStream.range(0, CHANGE_COUNT * RECORD_COUNT));
  }

  private void editIngestors(Random random, String unusedId) {
    String oldId = sourceId;
    switch (random.nextInt(6)) {
      case 0 -> operations.add(createIngestor(sourceId, random.nextInt(1, 4)));
      case 1, 2 -> {
        sourceId = random.nextBoolean() ? oldId : unusedId;
        operations.addAll(List.of(Operation.delete(oldId), createIngestor(sourceId, 1)));
      }
      case 3 -> {
        sourceId = unusedId;
        operations.addAll(List.of(Operation.delete(oldId), renameIngestor(oldId, sourceId)));
      }
      case 4 -> {
        sourceId = idleId;
        idleId = oldId;
        operations.addAll(
            List.of(
                Operation.delete(sourceId),
                Operation.delete(idleId),
                renameIngestor(idleId, sourceId),
                renameIngestor(sourceId, idleId)));
      }
      default -> {}
    }
  }

  private void editPaths(Random random) {
    if (random.nextBoolean()) {
      pathIndex = random.nextInt(RELAYS.size());
    }
    if (random.nextInt(5) == 0) {
      relayPartitionCount = random.nextInt(1, 4);
    }
    if (random.nextInt(3) == 0) {
      hostIndexesByPath.put(random.nextInt(RELAYS.size()), random.nextInt(HOSTS.size()));
    }
    for (int index = 0; index < RELAYS.size(); index++) {
      String relay = RELAYS.get(index);
      int hostIndex = hostIndexesByPath.getOrDefault(index, 0);
      operations.add(
          createNode(
              "p.relay" + index,
              "data-3",
              "'kind': 'relay', %s%s, 'inputs': ['%s'%s]"
                  .formatted(
                      relay,
                      relay.contains("'key'") ? ", 'partitions': " + relayPartitionCount : "",
                      idleId,
                      index == pathIndex ? ", '" + sourceId + "'" : "")));
      operations.add(
          createNode(
              "p.out" + index,
              "data-2",
              "'kind': 'emitter', 'inputs': ['relay%d'], 'sink': {'destination': 1, 'host': '%s', 'stallId': %d}"
                  .formatted(index, HOSTS.get(hostIndex), index * HOSTS.size() + hostIndex)));
    }
  }
}
