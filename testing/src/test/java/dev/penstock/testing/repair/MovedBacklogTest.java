package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A backlog keeps its order when its emitter gets another address, on real processes. */
final class MovedBacklogTest extends RepairFixture {
  private static final String PASS = "{filter: value >= 0}";

  MovedBacklogTest() {
    super(1);
  }

  @Test
  void refusesARedirectOnceASortCanReleaseLaterRecords() throws IOException {
    Pipeline pipeline = createPipeline("idle");
    String steps =
        "{set: {time: timestamp(value)}}, {sort: {time: time, lateness: 1s, idleTimeout: 5s}}";
    sink.setStatus("idle-old", 503);
    pipeline.applyGraph(steps, "idle-old");
    pipeline.sendValues(7, 14);
    pipeline.runJson(
        "apply",
        "--yes",
        "--keep-windows",
        "--preview-timeout=0",
        "-f",
        pipeline.writeGraph(steps, "idle-new"));

    assertThat(
            pipeline.runCommand("backlog", "redirect", "--id-suffix=", "idle.out", "--yes").err())
        .contains("out of order");
  }

  @Test
  void refusesARedirectAfterARerouteBehindAPausedJunction() throws IOException {
    Pipeline pipeline = createPipeline("lag");
    String steps = "{state: {count: {initial: 0, update: state.count + 1}}}";
    sink.setStatus("lag-1", 503);
    for (int value = 1; value <= 8; value += 7) {
      Path file = Path.of(pipeline.writeGraph(steps, "lag-" + value));
      Files.writeString(file, Files.readString(file).replace("inputs: [step]", "inputs: [source]"));
      pipeline.runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString());
      pipeline.sendValues(value, value);
    }
    pipeline.runJson("pause", "lag.step", "--yes");
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/lag.step").path("error").asString("")).contains("paused"));
    pipeline.applyGraph(steps, "lag-8");
    waitUntil(() -> assertThat(api.get("/v1/nodes/lag.out/backlog").path("segments")).hasSize(2));

    assertThat(pipeline.runCommand("backlog", "redirect", "--id-suffix=", "lag.out", "--yes").err())
        .contains("out of order");
  }

  @Test
  void keepsIdsDistinctWhenOneChangeRedirectsTwoBacklogsToOneSink() throws IOException {
    Pipeline pipeline = createPipeline("pair");
    sink.setStatus("pair-a", 503);
    sink.setStatus("pair-b", 503);
    Path file = Path.of(pipeline.writeGraph(PASS, "pair-a"));
    String graph = Files.readString(file);
    graph +=
        graph
            .substring(graph.indexOf("      out:"))
            .replace("out:", "second:")
            .replace("pair-a", "pair-b");
    pipeline.applyText(graph);
    String id = pipeline.sendValues(1, 1).getFirst();

    Files.writeString(file, graph.replaceAll("pair-[ab]", "pair-c"));
    pipeline.runJson(
        "apply", "--yes", "--redirect-backlog", "--preview-timeout=0", "-f", file.toString());

    waitUntil(() ->
        assertThat(sink.getRecords("pair-c").toString()).contains(id + "\"", id + "/pair.second"));
  }

  @Test
  void requiresAllowReorderAndASuffixForARedirectToTheSinkOfADeletedSort() throws IOException {
    Pipeline pipeline = createPipeline("gone");
    sink.setStatus("gone-b", 503);
    Path file =
        Path.of(
            pipeline.writeGraph(
                "{set: {time: timestamp(value)}}, {sort: {time: time, lateness: 1s}}", "gone-a"));
    String graph = Files.readString(file);
    String direct =
        graph
            .substring(graph.indexOf("      out:"))
            .replace("out:", "second:")
            .replace("[step]", "[source]");
    pipeline.applyText(graph + direct.replace("gone-a", "gone-b"));
    pipeline.sendValues(1, 1);
    waitUntil(() -> assertThat(sink.getRecords("gone-a")).isNotEmpty());
    String source = graph.substring(0, graph.indexOf("      step:"));
    pipeline.applyText(source + direct.replace("gone-a", "gone-b"));
    waitUntil(() -> assertThat(pipeline.runJson("status").toString()).doesNotContain("gone.step"));

    Files.writeString(file, source + direct);

    assertThat(
            pipeline
                .runCommand(
                    "apply", "--yes", "--redirect-backlog", "--force", "-f", file.toString())
                .err())
        .contains("out of order", "gone.out");
    pipeline.applyText(source + direct);
    assertThat(
            pipeline
                .runCommand("backlog", "redirect", "gone.second", "--allow-reorder", "--yes")
                .err())
        .contains("idSuffix");
  }

  @Test
  void comparesKnownAliasesForIdsAndRedirects() throws IOException {
    Pipeline pipeline = createPipeline("two");
    Path file = Path.of(pipeline.writeGraph(PASS, "two"));
    String graph = Files.readString(file);
    String second =
        graph
            .substring(graph.indexOf("      out:"))
            .replace("out:", "second:")
            .replace("127.0.0.1", "localhost");
    Files.writeString(file, graph + second);
    pipeline.runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString());
    String id = pipeline.sendValues(1, 1).getFirst();
    waitUntil(() -> assertThat(sink.getRecords("two").toString()).contains(id + "/two."));

    Files.writeString(file, graph + second.replace("/two", "/next"));
    pipeline.runJson("apply", "--yes", "--preview-timeout=0", "-f", file.toString());
    Files.writeString(file, (graph + second).replace("/two", "/next"));
    assertThat(
            pipeline
                .runCommand("apply", "--yes", "--redirect-backlog", "-f", file.toString())
                .err())
        .contains("out of order");
  }

  @Test
  void keepsTheOrderOfASortThatTwoEmittersOfOneSinkDivide() throws IOException {
    Pipeline pipeline = createPipeline("split");
    String graph =
        """
        pipelines:
          split:
            nodes:
              source: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
              step:
                kind: junction
                inputs: [source]
                steps: [{set: {time: timestamp(value)}}, {sort: {time: time, lateness: 1s, idleTimeout: 1s}}]
                routes: [{name: even, when: value %% 2 == 0}]
              even: {kind: emitter, inputs: ["step:even"], sink: {type: http, url: "%1$s"}}
              odd: {kind: emitter, inputs: ["step:default"], sink: {type: http, url: "%1$s"}}
        """
            .formatted(sink.getUrl("split"));
    pipeline.runJson(
        "apply",
        "--yes",
        "-f",
        Files.writeString(directory.resolve("split.yaml"), graph).toString());

    pipeline.sendValues(1, 70);

    waitUntil(() -> assertThat(sink.getValues("split", "value")).hasSize(70));
    assertThat(
            sink.getValues("split", "value").stream()
                .collect(Collectors.groupingBy(value -> value % 7))
                .values())
        .allSatisfy(values -> assertThat(values).isSorted());
  }

  @Test
  void requiresRedirectBacklogForAnotherHostWithoutAnyLag() throws IOException {
    Pipeline pipeline = createPipeline("host");
    pipeline.applyGraph(PASS, "host");
    Path file = Path.of(pipeline.writeGraph(PASS, "host"));
    String graph = Files.readString(file).replace("127.0.0.1", "127.0.0.2");

    Files.writeString(file, graph.replace("out: {", "next: {"));
    assertThat(
            pipeline
                .runCommand("apply", "--yes", "--redirect-backlog", "-f", file.toString())
                .err())
        .contains("renamedFrom");
    Files.writeString(file, graph);
    assertThat(pipeline.runCommand("apply", "--yes", "--force", "-f", file.toString()).err())
        .contains("redirectBacklog=true", "redirectBacklog=false");
    String revision =
        pipeline
            .runJson("apply", "--yes", "--redirect-backlog=false", "-f", file.toString())
            .path("revision")
            .toString();

    assertThat(
            api.get("/v1/revisions/" + revision + "/revert").path("redirectBacklog").booleanValue())
        .isFalse();
    assertThat(pipeline.runJson("revert", revision, "--yes").path("diff")).hasSize(1);
  }

  @Test
  void revertsAnEditOfTheHostWithItsBacklog() throws IOException {
    Pipeline pipeline = createPipeline("undo");
    pipeline.applyGraph(PASS, "undo");
    Path file = Path.of(pipeline.writeGraph(PASS, "undo"));
    Files.writeString(file, Files.readString(file).replace("http://", "https://"));
    String revision =
        pipeline
            .runJson("apply", "--yes", "--redirect-backlog", "-f", file.toString())
            .path("revision")
            .toString();
    pipeline.sendValues(7, 7);

    pipeline.runJson("revert", revision, "--yes");
    pipeline.sendValues(14, 14);

    waitUntil(() -> assertThat(sink.getValues("undo", "value")).containsExactly(7L, 14L));
  }

  @Test
  void leavesTheChoiceToTheOperatorIfTheUndoneMovesDisagree() throws IOException {
    Pipeline pipeline = createPipeline("mixed");
    Path file = Path.of(pipeline.writeGraph(PASS, "mixed-a"));
    String first = Files.readString(file);
    String second =
        first
            .substring(first.indexOf("      out:"))
            .replace("out:", "second:")
            .replace("mixed-a", "mixed-b");
    String path = "/v1/revisions/" + pipeline.applyText(first + second) + "/rollback";
    first = first.replace("http://", "https://");
    Files.writeString(file, first + second);
    pipeline.runJson(
        "apply", "--yes", "--redirect-backlog", "--preview-timeout=0", "-f", file.toString());
    first = first.replace("out: {", "next: {renamedFrom: out, ");
    pipeline.applyText(first + second);
    assertThat(api.get(path).path("redirectBacklog").asBoolean(false)).isTrue();

    pipeline.applyText(first + second.replace("mixed-b", "mixed-c"));

    assertThat(api.get(path).has("redirectBacklog")).isFalse();
  }

  @Test
  void keepsTheOrderAtAKnownAliasAndRefusesAPossibleOne() throws IOException {
    Pipeline pipeline = createStalledPipeline("p", "alias");
    Path file = Path.of(pipeline.writeGraph(PASS, "alias"));
    String graph = Files.readString(file);

    Files.writeString(
        file, graph.replace("http://", "https://").replace("out: {", "next: {renamedFrom: out, "));
    assertThat(
            pipeline
                .runCommand("apply", "--yes", "--preview-timeout=30", "-f", file.toString())
                .err())
        .contains("would overtake the backlog", "--redirect-backlog");

    Files.writeString(file, graph.replace("127.0.0.1", "localhost"));
    pipeline.runJson("apply", "--yes", "--redirect-backlog=false", "-f", file.toString());
    pipeline.sendValues(14, 14);
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/p.out/backlog").at("/segments/1/ageSeconds").asDouble(0))
            .isGreaterThan(2));
    assertThat(api.get("/v1/nodes/p.out").path("error").asString())
        .as("no request to the new address")
        .doesNotContain("localhost");
    sink.setStatus("alias", 200);

    waitUntil(() -> assertThat(sink.getValues("alias", "value")).startsWith(7L).contains(14L));
  }

  private Pipeline createStalledPipeline(String name, String sinkPath) throws IOException {
    Pipeline pipeline = createPipeline(name);
    sink.setStatus(sinkPath, 503);
    pipeline.applyGraph(PASS, sinkPath);
    pipeline.sendValues(7, 7);
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/" + name + ".out").path("error").asString(""))
            .contains("503"));
    return pipeline;
  }
}
