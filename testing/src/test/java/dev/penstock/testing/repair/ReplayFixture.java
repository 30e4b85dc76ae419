package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.penstock.graph.GraphJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Replays through state to the emitter {@code out} of a pipeline. */
abstract class ReplayFixture extends RepairFixture {
  ReplayFixture() {
    super(3);
  }

  static JsonNode replayFrom(Pipeline pipeline, String name, String revision, String... options) {
    return pipeline.runJson(createCommand(name, revision, options));
  }

  /**
   * Asserts that the replay is refused for {@code cause}, and has delivered and installed nothing.
   */
  final void assertRefused(
      Pipeline pipeline, String name, String revision, String cause, String... options)
      throws IOException {
    JsonNode graphRevision = api.get("/v1/graph").path("revision");

    Pipeline.Result result = pipeline.runCommand(createCommand(name, revision, options));

    assertThat(result.exitCode()).as(result.toString()).isNotZero();
    assertThat(result.err()).contains(cause, "--allow-partial").doesNotContain("--resume");
    assertThat(api.get("/v1/graph").path("revision")).isEqualTo(graphRevision);
    assertThat(api.get("/v1/replays?node=" + name + ".out").path("replays"))
        .filteredOn(replay -> !replay.path("state").asString().equals("done"))
        .allSatisfy(replay -> {
          assertThat(replay.path("refused").asBoolean()).isTrue();
          assertThat(replay.path("outputs").asLong()).isZero();
        });
  }

  /** Expects a replay that ends as exact and satisfies {@code rowCheck}, but is refused today. */
  static void expectExactReplay(
      String bugId,
      Pipeline pipeline,
      String name,
      String revision,
      Runnable rowCheck,
      String... options) {
    Pipeline.Result result =
        pipeline.runCommand(
            createCommand(name, revision, ObjectArrays.concat(options, "--output=json")));
    expectFailure(
        bugId,
        () -> {
          assertThat(result.exitCode()).as(result.err()).isZero();
          assertThat(GraphJson.MAPPER.readTree(result.out()).path("exact").asBoolean()).isTrue();
          rowCheck.run();
        });
  }

  private static String[] createCommand(String name, String revision, String... options) {
    return ObjectArrays.concat(
        new String[] {
          "replay", name + ".out", "--from-revision", revision, "--rebuild-state", "--yes"
        },
        options,
        String.class);
  }

  /** Returns the revision of a change that resets the junction of the pipeline {@code name}. */
  final String resetStep(String name, String steps) throws IOException {
    return resetStep(name, name, steps);
  }

  final String resetStep(String changeId, String name, String steps) throws IOException {
    return resetStep(changeId, name, "source", steps);
  }

  final String resetStep(String changeId, String name, String input, String steps)
      throws IOException {
    ObjectNode change =
        parseJson(
            "{'id':'%s','allowReorder':true,'operations':[{'op':'put','node':'%s.step','resetState':true}]}"
                .formatted(changeId, name));
    change
        .withObject("/operations/0")
        .set(
            "definition",
            YAMLMapper.shared()
                .readTree("{kind: junction, inputs: [" + input + "], steps: [" + steps + "]}"));
    return api.post("/v1/changes", change).path("revision").asString();
  }

  final void sendValue(String ingestorId, String key, long value) throws IOException {
    api.send(
        "POST",
        "/v1/ingestors/%s/records".formatted(ingestorId),
        Map.of(
            "Content-Type",
            "application/x-ndjson",
            "Penstock-Producer-Id",
            UUID.randomUUID().toString(),
            "Penstock-Sequence",
            "1"),
        ("{\"key\":\"" + key + "\",\"value\":" + value + "}").getBytes(StandardCharsets.UTF_8));
  }

  final Map<String, JsonNode> getLatestById(String path) {
    Map<String, JsonNode> records = new HashMap<>();
    sink.getDeliveries(path).forEach(record -> records.put(record.path("_id").asString(), record));
    return records;
  }
}
