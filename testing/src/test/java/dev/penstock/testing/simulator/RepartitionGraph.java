package dev.penstock.testing.simulator;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The graph of a {@link RepartitionRun}, and its edits. The ingestors feed a {@code deduplicate}. A
 * counter and a window read that, and a second counter reads the first.
 */
final class RepartitionGraph {
  static final int RECORD_SINK = 1;
  static final int WINDOW_SINK = 2;
  private static final List<Integer> PARTITION_COUNTS = List.of(1, 2, 3, 4, 6, 12);

  final Schema schema;
  final boolean hasWindow;
  private final RandomGenerator random;
  private final int[] partitionCounts;
  private boolean hasUnkeyedStep;
  private int version;

  RepartitionGraph(RandomGenerator random, boolean hasOwnEventTimes) {
    this.random = random;
    schema =
        Schema.of(
            new Field("key", random.nextBoolean() ? FieldType.STRING : FieldType.INT, false),
            new Field("index", FieldType.INT, false),
            new Field("code", FieldType.STRING, false),
            new Field("time", FieldType.TIMESTAMP, false));
    hasWindow = random.nextBoolean() && !hasOwnEventTimes;
    partitionCounts = new int[random.nextInt(1, 3)];
  }

  List<String> listIngestorIds() {
    return IntStream.range(0, partitionCounts.length).mapToObj(index -> "p.in" + index).toList();
  }

  /** Returns whether, after the latest edit, the order of several partitions decides an output. */
  boolean dependsOnPartitionOrder() {
    return partitionCounts.length > 1 || (hasUnkeyedStep && partitionCounts[0] > 1);
  }

  List<Operation> createNodes() {
    List<Operation> nodes = new ArrayList<>(repartitionAll());
    nodes.addAll(
        List.of(
            putDeduplicate(false),
            putCounter("first", "unique"),
            putCounter("second", "first"),
            put(
                "p.relay",
                "'kind': 'relay', 'inputs': ['second'], 'durability': '%s'"
                    .formatted(random.nextBoolean() ? "derived" : "replicated")),
            putEmitter("relay", RECORD_SINK)));
    if (hasWindow) {
      nodes.add(
          put(
              "p.window",
              "'kind': 'junction', 'inputs': ['unique'], 'steps': [{'window': {'time': 'time', 'size': '1h', 'idleTimeout': '7d'}}]"));
      nodes.add(putEmitter("window", WINDOW_SINK));
    }
    return nodes;
  }

  /** Returns a change that alters no result. */
  List<Operation> createEdit() {
    return switch (random.nextInt(8)) {
      case 0 -> List.of(putCounter("first", "unique"));
      // An edit of the logic before a window makes the first windows of new keys partial.
      case 1 ->
          hasWindow
              ? repartitionAll()
              : List.of(putDeduplicate(random.nextBoolean()), new Operation.AllowStateReset());
      case 2, 3 -> repartitionAll();
      case 4 -> List.of(repartition(0), putCounter("second", "first"));
      default -> List.of(repartition(random.nextInt(partitionCounts.length)));
    };
  }

  private List<Operation> repartitionAll() {
    return IntStream.range(0, partitionCounts.length).mapToObj(this::repartition).toList();
  }

  private Operation repartition(int index) {
    List<Integer> counts =
        PARTITION_COUNTS.stream().filter(count -> count != partitionCounts[index]).toList();
    partitionCounts[index] = counts.get(random.nextInt(counts.size()));
    return put(
        "p.in" + index,
        "'kind': 'ingestor', 'key': 'key', 'partitions': %d, 'schema': {'key': '%s', 'index': 'int', 'code': 'string', 'time': 'timestamp'}"
            .formatted(partitionCounts[index], schema.getField(0).getTypeName()));
  }

  /** A second step without the key merges the junction's logs into one. */
  private Operation putDeduplicate(boolean hasUnkeyedStep) {
    this.hasUnkeyedStep = hasUnkeyedStep;
    return put(
        "p.unique",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': 'index > -%d'}, {'deduplicate': {'fields': ['code', 'index', 'key'], 'within': '30d'}}%s]"
            .formatted(
                String.join("', '", listIngestorIds()),
                ++version,
                hasUnkeyedStep
                    ? ", {'deduplicate': {'name': 'codes', 'fields': ['code'], 'within': '30d'}}"
                    : ""));
  }

  private Operation putCounter(String name, String input) {
    return put(
        "p." + name,
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': 'index > -%d'}, {'state': {'total': {'initial': '0', 'update': 'state.total + 1'}}}, {'set': {'%s': 'state.total'}}]"
            .formatted(input, ++version, name));
  }

  static Operation putEmitter(String input, int sink) {
    return put(
        "p.out" + sink,
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': %d}".formatted(input, sink));
  }

  static Operation put(String nodeId, String properties) {
    return Operation.put(nodeId, ("{" + properties + "}").replace('\'', '"'));
  }
}
