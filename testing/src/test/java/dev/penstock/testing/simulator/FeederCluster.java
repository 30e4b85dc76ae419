package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster in which meters of one feeder send to the one-minute windows of {@code p.totals}. */
final class FeederCluster {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false),
          new Field("feeder", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false));

  final ScriptedCluster cluster;
  private long nextSequence;

  FeederCluster() {
    this(1);
  }

  FeederCluster(long seed) {
    cluster = new ScriptedCluster(seed);
  }

  /** Adds {@code nodes} and an emitter of {@code p.totals}. */
  void startGraph(Operation... nodes) {
    Operation emitter =
        createNode(
            "p.out",
            "data-2",
            "'kind': 'emitter', 'inputs': ['totals'], 'sink': {'destination': 1}");
    cluster.applyChange(Stream.concat(Stream.of(nodes), Stream.of(emitter)).toList());
  }

  void applyChange(Operation... operations) {
    cluster.applyChange(List.of(operations));
  }

  static Operation createIngestor(String name, String key, String properties) {
    return createNode(
        "p." + name,
        "data-1",
        "'kind': 'ingestor', 'key': '%s', 'schema': {'meter': 'string', 'feeder': 'string', 'time': 'timestamp'}%s"
            .formatted(key, properties));
  }

  static Operation createRelay(String inputs) {
    return createNode(
        "p.byFeeder", "data-2", "'kind': 'relay', 'key': 'feeder', 'inputs': [" + inputs + "]");
  }

  static Operation createTotals(String inputs, String idleTimeout) {
    return WindowCompletenessTest.createJunction(
        "totals",
        inputs,
        "{'window': {'time': 'time', 'size': '60s', 'onChange': 'keep', 'idleTimeout': '%s'}}"
            .formatted(idleTimeout));
  }

  /** Returns a meter that is in the partition {@code index} of {@code partitionCount}. */
  static String findMeter(int index, int partitionCount) {
    return IntStream.range(0, 10_000)
        .mapToObj(number -> "m" + number)
        .filter(meter -> selectPartition(meter, partitionCount) == index)
        .findFirst()
        .orElseThrow();
  }

  /** Appends one batch, with a reading at the start of each of the {@code minutes}. */
  void sendMinutes(String ingestorName, String meter, long... minutes) {
    NodePlacement node = cluster.getNode("p." + ingestorName);
    Batch batch = createBatch(meter, minutes);
    int index = selectPartition(meter, node.instances().size());
    AppendRequest request =
        new AppendRequest(node.nodeKey() + index, meter, nextSequence++, -1, 0, batch);
    cluster.members.runOn(
        node.instances().get(index).primary(),
        member -> member.dataPlane().getPartitions().append(request, _ -> {}));
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  static Batch createBatch(String meter, long... minutes) {
    return Batch.fromRows(
        SCHEMA,
        Arrays.stream(minutes)
            .mapToObj(minute -> List.<Object>of(meter, "f", TimeUnit.MINUTES.toNanos(minute)))
            .toList());
  }

  /** Kills the primary of the first instance of {@code p.totals}, and starts it again. */
  void restartTotals() {
    cluster
        .simulation
        .getServer(cluster.getNode("p.totals").instances().getFirst().primary())
        .kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  /** Returns the {@link #listWindows} of 10 s later. */
  List<String> awaitWindows() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return listWindows();
  }

  /** Returns the minute, {@code recordCount} and {@code partial} of each distinct output. */
  List<String> listWindows() {
    return cluster.getOutputs().stream()
        .map(output -> Map.entry(output.id(), output.fields()))
        .distinct()
        .map(Map.Entry::getValue)
        .map(fields ->
            "%d %s %s"
                .formatted(
                    TimeUnit.NANOSECONDS.toMinutes((Long) fields.get("windowStart")),
                    fields.get("recordCount"),
                    fields.get("partial")))
        .toList();
  }

  private static int selectPartition(String meter, int partitionCount) {
    return Keys.selectPartition(
        ScriptedCluster.createBatch(List.of(meter)).columns().getFirst(), 0, partitionCount);
  }
}
