package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A pipeline with one node of each kind, its source, and what each revision must deliver: {@code
 * in}, the stateless {@code tag}, the stateful {@code count}, the replicated {@code buffer}, the
 * derived {@code relay}, and emitters, at first {@code out}.
 */
final class CheckedPipeline {
  private record Output(String path, String format) {}

  private record Logic(int version, List<Output> outputs) {}

  final String name;
  private final TestCluster cluster;
  private final RecordingSink sink;
  private final Map<String, String> serverByNode;
  private final Map<String, Output> emitters = new TreeMap<>();
  private final TreeMap<Long, Logic> logicByRevision = new TreeMap<>();
  private int version;
  private RetryingSource source;

  CheckedPipeline(
      TestCluster cluster, RecordingSink sink, String name, Map<String, String> serverByNode) {
    this.serverByNode = serverByNode;
    this.cluster = cluster;
    this.sink = sink;
    this.name = name;
  }

  /** Creates the nodes, with further properties for those that own a log, and starts the source. */
  void start(String logProperties, int paddingLength) {
    Change change =
        new Change(cluster)
            .putNode(
                getId("in"),
                formatPin("in")
                    + "kind: ingestor, key: key, partitions: 2, schema: {key: string, sequence: int, padding: string}, "
                    + logProperties)
            .putNode(
                getId("count"),
                formatPin("count")
                    + "kind: junction, inputs: [tag], steps: [{state: {total: {initial: 0, update: state.total + 1}}}, {set: {total: state.total}}], "
                    + logProperties)
            .putNode(
                getId("buffer"),
                formatPin("buffer")
                    + "kind: relay, durability: replicated, inputs: [count], "
                    + logProperties)
            .putNode(getId("relay"), formatPin("relay") + "kind: relay, inputs: [buffer]");
    putEmitter(editTag(change), "out", "json").commit();
    source = new RetryingSource(cluster, getId("in"), paddingLength);
  }

  /** Returns the id of a node, which is also the default path of an emitter's sink. */
  String getId(String node) {
    return name + "." + node;
  }

  RetryingSource getSource() {
    return source;
  }

  /** Increments the version that {@code tag} puts in each record. */
  Change editTag(Change change) {
    version++;
    return trackLogic(
        change.putNode(
            getId("tag"),
            formatPin("tag")
                + "kind: junction, inputs: [in], steps: [{set: {version: "
                + version
                + "}}]"));
  }

  Change putEmitter(Change change, String node, String format) {
    return putEmitter(change, node, "relay", getId(node), format, "");
  }

  Change putEmitter(
      Change change, String node, String input, String path, String format, String sinkProperties) {
    emitters.put(node, new Output(path, format));
    return trackLogic(
        change.putNode(
            getId(node),
            formatPin(node)
                + "kind: emitter, inputs: [%s], format: %s, sink: {type: http, url: '%s', %s}"
                    .formatted(input, format, sink.getUrl(path), sinkProperties)));
  }

  Change removeEmitter(Change change, String node) {
    emitters.remove(node);
    return trackLogic(change.deleteNode(getId(node)));
  }

  /** Waits until more readings are acknowledged. */
  void waitForReceipts() {
    // The first request may have been sent before this call.
    long sequence =
        source.getReadings().stream().mapToLong(RetryingSource.Reading::sequence).max().orElse(0)
            + 3;
    waitUntil(
        name + " accepts records",
        () -> source.getReadings().stream().anyMatch(reading -> reading.sequence() >= sequence));
  }

  /** Waits until a reading that is sent after this call has arrived at {@code path}. */
  void waitForDelivery(String path) {
    waitForReceipts();
    String id = source.getReadings().getLast().id();
    waitUntil(
        path + " receives " + id,
        () -> sink.getRows(path).stream().anyMatch(row -> row.fields().get("_id").equals(id)));
  }

  void waitForDelivery() {
    waitForDelivery(getId("out"));
  }

  /**
   * Stops the source, and checks that each sink's first deliveries are exactly the outputs of the
   * acknowledged readings, in order for each key, and that every duplicate equals its original.
   */
  void verifyDeliveries() {
    source.finish();
    Map<String, List<String>> expectedByPath = new TreeMap<>();
    logicByRevision
        .values()
        .forEach(logic ->
            logic
                .outputs()
                .forEach(output -> expectedByPath.putIfAbsent(output.path(), new ArrayList<>())));
    for (RetryingSource.Reading reading :
        source.getReadings().stream()
            .sorted(Comparator.comparing(RetryingSource.Reading::key))
            .toList()) {
      Logic logic = logicByRevision.floorEntry(reading.revision()).getValue();
      Map<String, Object> fields =
          new TreeMap<>(
              Map.of(
                  "_id",
                  reading.id(),
                  "_revision",
                  reading.revision(),
                  "key",
                  reading.key(),
                  "sequence",
                  reading.sequence(),
                  "total",
                  reading.sequence(),
                  "version",
                  logic.version()));
      logic
          .outputs()
          .forEach(output -> expectedByPath.get(output.path()).add(output.format() + fields));
    }
    expectedByPath.forEach((path, expected) -> {
      waitUntil(
          path + " has " + expected.size() + " records",
          () -> sink.countDistinctIds(path) >= expected.size());
      assertThat(
              sink.getRows(path).stream()
                  .sorted(Comparator.comparing(row -> row.fields().get("key")))
                  .map(row -> row.format() + row.fields())
                  .distinct()
                  .toList())
          .as(path)
          .isEqualTo(expected);
    });
  }

  private String formatPin(String node) {
    return serverByNode.containsKey(node) ? "server: " + serverByNode.get(node) + ", " : "";
  }

  private Change trackLogic(Change change) {
    Logic logic = new Logic(version, List.copyOf(emitters.values()));
    change.addRevisionListener(revision -> logicByRevision.put(revision, logic));
    return change;
  }
}
