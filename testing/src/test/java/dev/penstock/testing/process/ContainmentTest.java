package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** One pipeline does its worst. Another must deliver, and the first must be removable (P12). */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ContainmentTest extends ClusterFixture {
  private static final String INGESTOR = "kind: ingestor, key: k, schema: {k: string, s: string}";
  private static final String COUNTER = "{state: {n: {initial: 0, update: state.n + 1}}}";

  ContainmentTest() {
    super(3, 1);
  }

  @Test
  void containsAWideExplodeAndALongChain() throws IOException {
    Map<String, String> nodes = new LinkedHashMap<>(Map.of("in", INGESTOR));
    nodes.put(
        "j0", formatJunction("in", "{explode: {values: \"s.split(';')\", as: e}}, {drop: [s]}"));
    for (int index = 1; index < 200; index++) {
      String step = "{set: {e: \"e.trim().replace('a', 'b').substring(0, 1)\"}}";
      nodes.put("j" + index, formatJunction("j" + (index - 1), step));
    }
    nodes.put("out", formatEmitter("j199", "explode", "json"));
    checkContainment(nodes, formatRecords(250, "1 W;".repeat(999) + "1"));
  }

  @Test
  void containsACostlyStatefulJunctionWithABacklog() throws IOException {
    String filter = "{filter: \"s.split('').all(a, s.split('').all(b, a + b != k))\"}, ";
    Map<String, String> nodes = new LinkedHashMap<>(Map.of("in", INGESTOR));
    nodes.put("count", formatJunction("in", filter + COUNTER));
    nodes.put("out", formatEmitter("count", "macros", "json"));
    checkContainment(nodes, formatRecords(50_000, "a".repeat(80)));
  }

  @Test
  void containsManyEmittersWithADeadSink() throws IOException {
    RecordingSink deadSink = new RecordingSink();
    deadSink.close();
    Map<String, String> nodes = new LinkedHashMap<>(Map.of("in", INGESTOR));
    for (int index = 0; index < 2000; index++) {
      nodes.put(
          "out" + index,
          "kind: emitter, inputs: [in], sink: {type: http, url: '%s'}"
              .formatted(deadSink.getUrl("dead" + index)));
    }
    checkContainment(nodes, formatRecords(5000, "reading"), false);
  }

  @Test
  void containsEmittersOnManyPartitions() throws IOException {
    Map<String, String> nodes = new LinkedHashMap<>(Map.of("in", INGESTOR + ", partitions: 1024"));
    for (int index = 0; index < 4; index++) {
      nodes.put("out" + index, formatEmitter("in", "partitions" + index, "json"));
    }
    checkContainment(nodes, formatRecords(100, "reading"));
  }

  @Test
  void refusesNestedDiamondsAndAHugeRegularExpression() throws Exception {
    Map<String, String> diamonds = new LinkedHashMap<>(Map.of("in", INGESTOR));
    for (int level = 0; level < 30; level++) {
      String inputs = level == 0 ? "in" : "a%d, b%<d".formatted(level - 1);
      diamonds.put("a" + level, formatJunction(inputs, "{set: {s: s}}"));
      diamonds.put("b" + level, formatJunction(inputs, "{set: {s: k}}"));
    }
    assertThat(submitRefusedChange(diamonds)).contains("131072");
    String filter = "{filter: \"k.matches('^(([a-z0-9]{1,255},){1,255};){1,255}$')\"}";
    assertThat(submitRefusedChange(Map.of("in", INGESTOR, "j", formatJunction("in", filter))))
        .contains("regular expression");
    checkNoServerFailed();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void pausesANodeThatHasHaltedOneServerAndHungAnother(@TempDir Path directory) throws Exception {
    CheckedPipeline bystander = startPipeline();
    String name = allocatePipelineName();
    String nodeId = name + ".count";
    createChange()
        .putNode(name + ".in", INGESTOR)
        .putNode(nodeId, formatJunction("in", COUNTER + ", {set: {n: state.n}}"))
        .putNode(name + ".out", formatEmitter("count", name, "json"))
        .commit();
    String primary = cluster.getPrimary(nodeId);
    List<Path> faultFiles = new ArrayList<>();
    for (String server : cluster.listServers("data")) {
      FaultAgent.attach(cluster.findProcess(server).orElseThrow().pid(), directory.resolve(server));
      String fault = server.equals(primary) ? ".halt" : ".hang";
      faultFiles.add(Files.createFile(directory.resolve(server).resolve(nodeId + fault)));
    }
    HttpRequest.Builder request =
        cluster.createIngestRequest("control-1", name + ".in", 1, formatRecords(1, "first"));
    assertThat(cluster.sendWithRetries(request).statusCode()).isEqualTo(200);

    waitUntil(primary + " has halted", () -> cluster.findProcess(primary).isEmpty());
    assertThat(cluster.readLog(primary)).contains("Injected fault");
    // The fixture fails if a log reports a halt.
    Files.delete(cluster.getDataDirectory(primary).resolve("../../logs/" + primary + ".log"));
    waitUntil("the node is paused", () -> readAuditLog().contains("pause " + nodeId));
    for (String server : cluster.listServers("data")) {
      if (!server.equals(primary) && cluster.readLog(server).contains("is hung")) {
        Files.delete(directory.resolve(server).resolve(nodeId + ".hang"));
      }
    }
    cluster.restartServer(primary);
    cluster.listServers("data").forEach(cluster::waitUntilUp);
    // The server that has resumed may finish the first record, but no server starts another.
    assertThat(postRecords(name + ".in", 2, formatRecords(1, "second")).statusCode())
        .isEqualTo(200);
    bystander.waitForDelivery();
    assertThat(readAuditLog().split("crash or hang while running " + nodeId, -1)).hasSize(3);
    assertThat(sink.getRows(name)).noneMatch(row -> row.fields().get("s").equals("second"));

    for (Path file : faultFiles) {
      Files.deleteIfExists(file);
    }
    cluster.runConfirmed("resume " + nodeId);
    waitUntil("both records are delivered", () -> sink.countDistinctIds(name) == 2);
    assertThat(sink.getRows(name).stream().map(row -> row.fields().get("n")).distinct())
        .containsExactly("1", "2");
  }

  private void checkContainment(Map<String, String> nodes, String lines) throws IOException {
    checkContainment(nodes, lines, true);
  }

  /** With {@code discardsBacklog}, the deletion must also retire once its backlog is discarded. */
  private void checkContainment(Map<String, String> nodes, String lines, boolean discardsBacklog)
      throws IOException {
    CheckedPipeline bystander = startPipeline();
    String name = allocatePipelineName();
    Change creation = createChange();
    Change deletion = createChange();
    nodes.forEach((node, definition) -> {
      creation.putNode(name + "." + node, definition);
      deletion.deleteNode(name + "." + node);
    });
    creation.commit();
    assertThat(postRecords(name + ".in", 1, lines).statusCode()).isEqualTo(200);
    bystander.waitForDelivery();
    deletion.commit();
    bystander.waitForDelivery();
    if (discardsBacklog) {
      for (String node : nodes.keySet().stream().filter(node -> node.startsWith("out")).toList()) {
        // The answer is 404 if the emitter has already finished.
        HttpResponse<String> response =
            postJson("/v1/nodes/%s.%s/backlog/discard".formatted(name, node), "{\"all\": true}");
        assertThat(response.statusCode()).as(response.body()).isIn(200, 404);
      }
      deletion.waitUntilRetired();
    }
    checkNoServerFailed();
  }

  /** Returns the body of the refusal. */
  private String submitRefusedChange(Map<String, String> nodes) throws IOException {
    String name = allocatePipelineName();
    var request = JsonMapper.shared().createObjectNode().put("id", name);
    var operations = request.putArray("operations");
    nodes.forEach((node, definition) ->
        operations
            .addObject()
            .put("op", "put")
            .put("node", name + "." + node)
            .set("definition", YAMLMapper.shared().readTree("{" + definition + "}")));
    HttpResponse<String> response = postJson("/v1/changes", request.toString());
    assertThat(response.statusCode()).isEqualTo(400);
    return response.body();
  }

  private HttpResponse<String> postJson(String path, String body) throws IOException {
    return cluster.sendWithRetries(
        cluster
            .createRequest("control-1", path)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private String readAuditLog() throws IOException {
    return cluster.sendWithRetries(cluster.createRequest("control-1", "/v1/audit")).body();
  }

  private void checkNoServerFailed() throws IOException {
    for (String server : cluster.listServers("data")) {
      assertThat(cluster.findProcess(server)).isPresent();
      assertThat(cluster.readLog(server)).doesNotContain("is hung");
    }
    assertThat(cluster.readLog("control-1")).doesNotContain("is down");
  }

  private static String formatJunction(String inputs, String steps) {
    return "kind: junction, inputs: [%s], steps: [%s]".formatted(inputs, steps);
  }

  private static String formatRecords(int recordCount, String text) {
    return IntStream.range(0, recordCount)
        .mapToObj(index -> "{\"k\":\"k%d\",\"s\":\"%s\"}\n".formatted(index, text))
        .collect(Collectors.joining());
  }
}
