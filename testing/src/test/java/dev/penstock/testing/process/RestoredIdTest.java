package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An original cluster and two restores of its backup continue with different records. */
final class RestoredIdTest {
  private static final long START_SECONDS = 1_600_000_020;
  private static final String INGESTOR =
      "kind: ingestor, key: key, partitions: %d, schema: {key: string, time: timestamp}";
  private static final String SORT = "{sort: {time: time, lateness: 100s, idleTimeout: 1h}}";
  private static final Map<String, String> JUNCTIONS =
      Map.of(
          "window", "inputs: [in], steps: [{window: {time: time, size: 60s, idleTimeout: 1h}}]",
          "session", "inputs: [in], steps: [{window: {time: time, gap: 60s, idleTimeout: 1h}}]",
          "sorted", "inputs: [in], steps: [" + SORT + "]",
          "count",
              "inputs: [sorted], steps: [{state: {n: {initial: 0, update: state.n + 1}}}, {set: {n: state.n}}]");

  @Test
  void usesNoIdForTwoContents(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    Path archive = directory.resolve("cluster.backup");
    try (RecordingSink sink = new RecordingSink()) {
      try (TestCluster original = TestCluster.start(directory.resolve("original"), 1, 1)) {
        createGraph(original, sink);
        sendRecords(original, 1, 30);
        createBackup(original, archive);
        completeWindows(original, sink, 10);
      }
      assertThat(listIds(sink, "window")).singleElement().asString().matches("\\w+-0/w~\\w+");

      try (TestCluster restored = TestCluster.start(directory.resolve("first"), 1, 1)) {
        restored.runConfirmed("restore " + archive);
        completeWindows(restored, sink, 10, 11);
        assertThatThrownBy(() ->
                restored.runConfirmed("replay p.window-out --from-revision 1 --rebuild-state"))
            .hasMessageContaining("before the cluster was restored");
      }
      try (TestCluster restored = TestCluster.start(directory.resolve("second"), 1, 1)) {
        restored.runConfirmed("restore " + archive);
        completeWindows(restored, sink, 10, 11, 12);
        // A replay adds no tag, so the records of a later partition must not get one.
        new Change(restored)
            .putNode("p.in", INGESTOR.formatted(2))
            .setOption("allowReorder", true)
            .commit();
        sendRecords(restored, 3, 2000, 3000);
        waitUntil("a later window closes", () -> listIds(sink, "window").size() >= 5);
      }

      for (String path : JUNCTIONS.keySet()) {
        Map<String, Map<String, String>> fieldsById = new HashMap<>();
        for (RecordingSink.Row row : sink.getRows(path)) {
          assertThat(fieldsById.computeIfAbsent(row.fields().get("_id"), _ -> row.fields()))
              .as(path)
              .isEqualTo(row.fields());
        }
      }
      List<String> windowIds = listIds(sink, "window");
      assertThat(windowIds.subList(1, 3))
          .allMatch(id -> id.startsWith(windowIds.getFirst() + "/@"));
      assertThat(windowIds.subList(3, windowIds.size())).noneMatch(id -> id.contains("@"));
      assertThat(listIds(sink, "sorted")).noneMatch(id -> id.contains("@"));
    }
  }

  @Test
  void refusesAReplayThroughATaggingDeduplicate(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    Path archive = directory.resolve("cluster.backup");
    Map<String, String> fieldsByName = Map.of("keyed", "key, time", "unkeyed", "time");
    try (RecordingSink sink = new RecordingSink()) {
      try (TestCluster original = TestCluster.start(directory.resolve("original"), 1, 1)) {
        Change change = new Change(original).putNode("p.in", INGESTOR.formatted(2));
        fieldsByName.forEach((name, fields) ->
            putJunction(
                change,
                sink,
                name,
                "inputs: [in], steps: [{deduplicate: {fields: [%s], within: 1h}}]"
                    .formatted(fields)));
        change.commit();
        fieldsByName.keySet().forEach(name -> original.runConfirmed("pause p." + name));
        sendRecords(original, 1, 30);
        createBackup(original, archive);
      }
      try (TestCluster restored = TestCluster.start(directory.resolve("restored"), 1, 1)) {
        restored.runConfirmed("restore " + archive);
        for (String name : fieldsByName.keySet()) {
          restored.runConfirmed("resume p." + name);
          waitUntil(name + " has its output", () -> countBackupOutputs(sink, name) > 0);
        }

        restored.runConfirmed("replay p.keyed-out --from-revision 1 --rebuild-state");
        assertThat(listIds(sink, "keyed")).hasSize(1);
        assertThatThrownBy(() ->
                restored.runConfirmed("replay p.unkeyed-out --from-revision 1 --rebuild-state"))
            .hasMessageContaining("before the cluster was restored");
      }
    }
  }

  private static void createBackup(TestCluster cluster, Path archive) {
    TestCluster.runPenstock(
        "backup",
        archive.toString(),
        "--max-pause",
        "5s",
        "--cluster",
        cluster.directory.toString());
  }

  private static void createGraph(TestCluster cluster, RecordingSink sink) {
    Change change = new Change(cluster).putNode("p.in", INGESTOR.formatted(1));
    JUNCTIONS.forEach((name, definition) -> putJunction(change, sink, name, definition));
    change.commit();
  }

  private static void putJunction(
      Change change, RecordingSink sink, String name, String definition) {
    change
        .putNode("p." + name, "kind: junction, " + definition)
        .putNode(
            "p." + name + "-out",
            "kind: emitter, inputs: [%s], format: json, sink: {type: http, url: '%s'}"
                .formatted(name, sink.getUrl(name)));
  }

  /** Sends records before the one of the backup, and waits for that record's outputs. */
  private static void completeWindows(TestCluster cluster, RecordingSink sink, long... seconds)
      throws IOException {
    Map<String, Long> previousCounts =
        JUNCTIONS.keySet().stream()
            .collect(Collectors.toMap(path -> path, path -> countBackupOutputs(sink, path)));
    sendRecords(
        cluster, 2, LongStream.concat(Arrays.stream(seconds), LongStream.of(1000)).toArray());
    previousCounts.forEach((path, count) ->
        waitUntil(path + " has its output", () -> countBackupOutputs(sink, path) > count));
  }

  /** Counts the deliveries that have the id of the backup's record, whose number is 0. */
  private static long countBackupOutputs(RecordingSink sink, String path) {
    return sink.getRows(path).stream()
        .filter(row -> row.fields().get("_id").matches("\\w+-0(/.*)?"))
        .count();
  }

  private static void sendRecords(TestCluster cluster, long sequence, long... seconds)
      throws IOException {
    String lines =
        Arrays.stream(seconds)
            .mapToObj(offset ->
                "{\"key\":\"k\",\"time\":\"%s\"}\n"
                    .formatted(Instant.ofEpochSecond(START_SECONDS + offset)))
            .collect(Collectors.joining());
    assertThat(
            cluster
                .sendWithRetries(cluster.createIngestRequest("data-1", "p.in", sequence, lines))
                .statusCode())
        .isEqualTo(200);
  }

  private static List<String> listIds(RecordingSink sink, String path) {
    return sink.getRows(path).stream().map(row -> row.fields().get("_id")).distinct().toList();
  }
}
