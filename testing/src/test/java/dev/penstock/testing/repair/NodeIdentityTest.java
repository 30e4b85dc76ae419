package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Rollbacks and repairs follow a node through renames, on real processes. */
@SuppressWarnings("NullAway.Init")
final class NodeIdentityTest extends RepairFixture {
  private static final String SOURCE =
      "kind: ingestor, key: key, schema: {key: string, value: int}";
  private static final String SUM =
      "kind: junction, inputs: [source], steps: [{state: {total: {initial: 0, update: state.total + value}}}, {set: {value: state.total}}]";
  private static final String COUNT = SUM.replace("+ value", "+ 1");
  private static final String PASS =
      "kind: junction, inputs: [source], steps: [{filter: value > 0}]";

  private String name;
  private Pipeline pipeline;

  NodeIdentityTest() {
    super(1);
  }

  @Test
  void keepsTheStateInARollbackPastTwoRenames() throws IOException {
    selectPipeline("twice");
    String revision = applyNodes("source", SOURCE, "a", SUM, "out", formatEmitter("a", ""));
    pipeline.sendValues(7, 7);
    applyNodes("source", SOURCE, "b", SUM + ", renamedFrom: a", "out", formatEmitter("b", ""));
    applyNodes("source", SOURCE, "c", COUNT + ", renamedFrom: b", "out", formatEmitter("c", ""));

    undoChange("rollback", revision);
    pipeline.sendValues(14, 14);

    waitUntil(() -> assertThat(sink.getValues(name, "value")).contains(7L, 21L));
  }

  @Test
  void exchangesTwoNamesInARollbackAndInItsRevert() throws IOException {
    selectPipeline("swap");
    String revision =
        applyNodes("source", SOURCE, "a", SUM, "b", COUNT, "out", formatEmitter("a", ""));
    pipeline.sendValues(7, 7);
    applyNodes(
        "source",
        SOURCE,
        "c",
        SUM + ", renamedFrom: a",
        "d",
        COUNT + ", renamedFrom: b",
        "out",
        formatEmitter("c", ""));
    applyNodes(
        "source",
        SOURCE,
        "b",
        SUM + ", renamedFrom: c",
        "a",
        COUNT + ", renamedFrom: d",
        "out",
        formatEmitter("b", ""));

    String rollback = undoChange("rollback", revision);
    pipeline.sendValues(14, 14);
    undoChange("revert", rollback);
    pipeline.sendValues(21, 21);

    waitUntil(() -> assertThat(sink.getValues(name, "value")).containsOnly(7L, 21L, 42L));
  }

  @Test
  void restoresANodeWhoseFormerNameIsInUse() throws IOException {
    selectPipeline("reuse");
    applyNodes("source", SOURCE, "a", PASS);
    applyNodes("source", SOURCE, "b", PASS + ", renamedFrom: a");
    String revision = applyNodes("source", SOURCE, "a", PASS, "b", PASS + ", renamedFrom: a");
    JsonNode expected = api.get("/v1/graph?pipeline=reuse").path("pipelines");

    undoChange("revert", applyNodes("source", SOURCE, "a", PASS));
    assertThat(api.get("/v1/graph?pipeline=reuse").path("pipelines")).isEqualTo(expected);
    applyNodes("source", SOURCE, "a", PASS);
    undoChange("rollback", revision);
    assertThat(api.get("/v1/graph?pipeline=reuse").path("pipelines")).isEqualTo(expected);
  }

  @Test
  void replaysLettersThroughTheRenamedNodeThatWroteThem() throws IOException {
    selectPipeline("letters");
    applyNodes(
        "source",
        SOURCE,
        "a",
        PASS.replace("value >", "1 / (value - value) >"),
        "out",
        formatEmitter("a", ""));
    pipeline.sendValues(1, 3);
    waitUntil(
        () -> assertThat(api.get("/v1/dead-letters?node=letters.a").path("records")).hasSize(3));
    String source = SOURCE + ", renamedFrom: source";
    String fixed = PASS.replace("source", "meters");
    applyNodes("meters", source, "b", fixed + ", renamedFrom: a", "out", formatEmitter("b", ""));
    applyNodes(
        "meters",
        source,
        "b",
        fixed,
        "out",
        formatEmitter("b", ""),
        "a",
        fixed,
        "other",
        formatEmitter("a", "-other"));

    pipeline.runJson("dead-letters", "replay", "letters.a", "--yes");

    assertThat(sink.getValues(name, "value")).containsExactly(1L, 2L, 3L);
    assertThat(sink.getValues(name + "-other", "value")).isEmpty();
  }

  @Test
  void replaysTheLettersOfABacklogUnderANameThatAnotherNodeHad() throws IOException {
    selectPipeline("taken");
    applyNodes(
        "source",
        SOURCE,
        "a",
        PASS,
        "b",
        PASS.replace("value >", "1 / (value - value) >"),
        "out",
        formatEmitter("b", ""));
    pipeline.runJson("pause", "taken.b", "--yes");
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/taken.b").path("error").asString("")).contains("paused"));
    pipeline.sendValues(1, 3);
    applyNodes(
        "source", SOURCE, "c", PASS + ", renamedFrom: a", "b", PASS, "out", formatEmitter("b", ""));
    applyNodes(
        "source", SOURCE, "c", PASS, "a", PASS + ", renamedFrom: b", "out", formatEmitter("a", ""));
    pipeline.runJson("resume", "taken.a", "--yes");
    waitUntil(
        () -> assertThat(api.get("/v1/dead-letters?node=taken.a").path("records")).hasSize(3));

    pipeline.runJson("dead-letters", "replay", "taken.a", "--yes");

    assertThat(sink.getValues(name, "value")).containsExactly(1L, 2L, 3L);
  }

  @Test
  void replaysNoLetterOfARemovedNodeThroughOneThatTookItsName() throws IOException {
    selectPipeline("gone");
    applyNodes("source", SOURCE, "a", PASS.replace("value >", "1 / (value - value) >"), "b", PASS);
    pipeline.sendValues(1, 3);
    waitUntil(() -> assertThat(api.get("/v1/dead-letters?node=gone.a").path("records")).hasSize(3));
    applyNodes("source", SOURCE, "b", PASS);
    applyNodes("source", SOURCE, "a", PASS + ", renamedFrom: b");

    assertThat(pipeline.runCommand("dead-letters", "replay", "gone.a", "--yes").err())
        .contains("is removed");
  }

  @Test
  void replaysTheLettersOfAReprocessAfterARename() throws IOException {
    selectPipeline("again");
    applyNodes("source", SOURCE, "a", PASS, "out", formatEmitter("a", ""));
    pipeline.runJson("pause", "again.out", "--yes");
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/again.out").path("error").asString("")).contains("Paused"));
    pipeline.sendValues(1, 3);
    applyNodes(
        "source",
        SOURCE,
        "b",
        PASS.replace("value >", "1 / (value - value) >") + ", renamedFrom: a",
        "out",
        formatEmitter("b", ""));
    pipeline.runJson("backlog", "reprocess", "again.out", "--yes", "--allow-reorder");
    pipeline.runJson("resume", "again.out", "--yes");
    waitUntil(() ->
        assertThat(api.get("/v1/dead-letters?node=again.b").path("records").size())
            .isGreaterThanOrEqualTo(3));
    applyNodes("source", SOURCE, "b", PASS, "out", formatEmitter("b", ""));

    pipeline.runJson("dead-letters", "replay", "again.b", "--yes");

    assertThat(sink.getValues(name, "value")).containsOnly(1L, 2L, 3L);
  }

  @Test
  void redirectsTheBacklogOfAnEmitterWhoseNameARelayHasTaken() throws IOException {
    selectPipeline("kind");
    sink.setStatus("kind-dead", 503);
    applyNodes("source", SOURCE, "out", formatEmitter("source", "-dead"));
    pipeline.sendValues(1, 3);
    applyNodes("source", SOURCE, "out", "kind: relay, inputs: [source]");

    pipeline.runJson(
        "backlog",
        "redirect",
        "--id-suffix=",
        "kind.out",
        "--yes",
        "--sink",
        "{\"type\":\"http\",\"url\":\"" + sink.getUrl(name) + "\"}");

    waitUntil(() -> assertThat(sink.getValues(name, "value")).containsOnly(1L, 2L, 3L));
  }

  private void selectPipeline(String pipelineName) {
    name = pipelineName;
    pipeline = createPipeline(name);
  }

  private String formatEmitter(String input, String pathSuffix) {
    return "kind: emitter, inputs: [%s], sink: {type: http, url: '%s'}"
        .formatted(input, sink.getUrl(name + pathSuffix));
  }

  /** Applies alternating node names and definitions, and returns the revision. */
  private String applyNodes(String... nodes) throws IOException {
    StringBuilder text = new StringBuilder("pipelines:\n  " + name + ":\n    nodes:\n");
    for (int i = 0; i < nodes.length; i += 2) {
      text.append("      %s: {%s}\n".formatted(nodes[i], nodes[i + 1]));
    }
    Path file = Files.writeString(directory.resolve(name + ".yaml"), text);
    return pipeline
        .runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString())
        .path("revision")
        .toString();
  }

  private String undoChange(String command, String revision) {
    return pipeline
        .runJson(command, revision, "--yes", "--preview-timeout=0")
        .path("revision")
        .toString();
  }
}
