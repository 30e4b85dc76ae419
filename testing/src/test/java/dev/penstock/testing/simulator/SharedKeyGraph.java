package dev.penstock.testing.simulator;

import dev.penstock.graph.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates the graph of a {@link SharedKeyRun} and its edits. Each ingestor {@code p.inN} feeds
 * {@code p.merge} through {@code p.inputN}, and {@code p.tariff} and {@code p.out} follow.
 */
final class SharedKeyGraph {
  /** The index of an ingestor selects its element. */
  final List<Integer> partitionCounts;

  final boolean hasSort;
  final boolean hasShortIdleTimeout;
  long tariff;
  int destination = 1;

  private final RandomGenerator random;
  private final List<String> inputSources = new ArrayList<>();
  private final List<String> inputSteps = new ArrayList<>();
  private final Map<Integer, Integer> versionsByIngestor = new HashMap<>();
  private final boolean hasSecondStage;
  private final boolean hasCounter;
  private int editCount;

  SharedKeyGraph(RandomGenerator random) {
    this.random = random;
    partitionCounts =
        random.ints(random.nextInt(2, 4), 0, 3).mapToObj(exponent -> 1 << exponent).toList();
    hasSort = random.nextBoolean();
    hasShortIdleTimeout = random.nextInt(3) == 0;
    hasSecondStage = random.nextInt(4) == 0;
    hasCounter = hasSort && !hasSecondStage && random.nextBoolean();
  }

  List<Operation> createNodes() {
    List<Operation> nodes = new ArrayList<>();
    for (int index = 0; index < partitionCounts.size(); index++) {
      nodes.add(
          putNode(
              "in" + index,
              ("'kind': 'ingestor', 'partitions': %d, 'key': 'key', 'schema': {'key': 'string',"
                      + " 'time': 'timestamp', 'seconds': 'int', 'mask': 'int'}")
                  .formatted(partitionCounts.get(index))));
      boolean hasRelay = random.nextInt(6) == 0;
      if (hasRelay) {
        nodes.add(
            putNode(
                "relay" + index,
                "'kind': 'relay', 'durability': 'replicated', 'inputs': ['in" + index + "']"));
      }
      inputSources.add((hasRelay ? "'relay" : "'in") + index + "'");
      inputSteps.add(random.nextInt(4) == 0 ? ", " + formatCounter() : "");
      nodes.add(putInput(index));
    }
    nodes.add(putMerge());
    if (hasSecondStage) {
      nodes.add(putJunction("second", "'merge'", formatWindow(SharedKeyChecker.WINDOW_SECONDS)));
    }
    nodes.add(putTariff());
    nodes.add(putEmitter());
    return nodes;
  }

  /** Most edits have only some ingestors in scope. */
  List<Operation> editNodes() {
    editCount++;
    int index = random.nextInt(partitionCounts.size());
    return switch (random.nextInt(8)) {
      case 0 -> List.of(putMerge());
      case 1 -> List.of(putTariff());
      case 2 -> {
        destination++;
        yield List.of(putTariff(), putEmitter());
      }
      case 3 -> List.of(putInput(index), putInput((index + 1) % partitionCounts.size()));
      default -> List.of(putInput(index));
    };
  }

  List<Operation> editInput(int ingestorIndex) {
    editCount++;
    return List.of(putInput(ingestorIndex));
  }

  /** Returns the value of the field {@code version} that each ingestor's junction sets. */
  Map<Integer, Integer> getVersions() {
    return Map.copyOf(versionsByIngestor);
  }

  /** Returns the range of event times in one output of {@code p.merge}. */
  int getMergeSeconds() {
    return hasSort ? 1 : SharedKeyChecker.WINDOW_SECONDS / (hasSecondStage ? 4 : 1);
  }

  boolean hasStatefulInput(int ingestorIndex) {
    return !inputSteps.get(ingestorIndex).isEmpty();
  }

  private Operation putInput(int index) {
    versionsByIngestor.put(index, editCount);
    return putJunction(
        "input" + index,
        inputSources.get(index),
        "{'set': {'version': " + editCount + "}}" + inputSteps.get(index));
  }

  private Operation putMerge() {
    List<String> inputs =
        IntStream.range(0, partitionCounts.size())
            .mapToObj(index -> "'input" + index + "'")
            .toList();
    String steps = hasSort ? "{'sort': {" + formatTimes() + "}}" : formatWindow(getMergeSeconds());
    if (hasCounter) {
      steps += ", " + formatCounter() + ", {'set': {'releaseNumber': 'state.n'}}";
    }
    return putJunction("merge", String.join(", ", inputs), formatFilter() + ", " + steps);
  }

  private Operation putTariff() {
    return putJunction(
        "tariff", hasSecondStage ? "'second'" : "'merge'", "{'set': {'tariff': " + ++tariff + "}}");
  }

  private Operation putEmitter() {
    return putNode(
        "out",
        "'kind': 'emitter', 'inputs': ['tariff'], 'sink': {'destination': " + destination + "}");
  }

  private String formatFilter() {
    return "{'filter': 'size(key) > -" + editCount + "'}";
  }

  private static String formatCounter() {
    return "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";
  }

  private String formatWindow(int sizeSeconds) {
    return "{'window': {%s, 'size': '%ds', 'aggregates': {'mask': {'sum': 'mask'}}}}"
        .formatted(formatTimes(), sizeSeconds);
  }

  private String formatTimes() {
    return "'time': 'time', 'lateness': '%ds', 'idleTimeout': '%s'"
        .formatted(SharedKeyRun.LATENESS_SECONDS, hasShortIdleTimeout ? "1s" : "1h");
  }

  private static Operation putJunction(String name, String inputs, String steps) {
    return putNode(
        name, "'kind': 'junction', 'inputs': [%s], 'steps': [%s]".formatted(inputs, steps));
  }

  private static Operation putNode(String name, String properties) {
    return Operation.put("p." + name, ("{" + properties + "}").replace('\'', '"'));
  }
}
