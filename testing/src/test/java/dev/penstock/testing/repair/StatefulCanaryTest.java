package dev.penstock.testing.repair;

import static dev.penstock.testing.repair.RepairFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

final class StatefulCanaryTest {
  private static final String GRAPH =
      """
      pipelines:
        canary:
          nodes:
            source: {kind: ingestor, key: key, schema: {key: string, value: int}}
            split: {kind: junction, inputs: [source], routes: [{name: trial, when: key == "%s"}]}
            stable: {kind: junction, inputs: ["split:default"], steps: %2$s}
            trial: {kind: junction, inputs: ["split:trial"], steps: %2$s}
            out: {kind: emitter, inputs: [stable, trial], sink: {type: http, url: "%3$s"}}
      """;
  private static final String STEPS =
      "[{state: {n: {initial: 0, update: state.n + 1}}}, {set: {count: state.n}}]";

  @Test
  void refusesToMoveKeysWithoutTheirStateUnlessForced(@TempDir Path directory) throws IOException {
    try (RecordingSink sink = new RecordingSink();
        ApiClient api = new ApiClient(LocalCluster.start(directory, 1, 1))) {
      Pipeline pipeline = new Pipeline(directory, api, sink, "canary");
      pipeline.applyText(GRAPH.formatted("none", STEPS, sink.getUrl("canary")));
      pipeline.sendValues(1, 1);
      Path file = directory.resolve("trial.yaml");
      Files.writeString(file, GRAPH.formatted("k1", STEPS, sink.getUrl("canary")));

      assertThat(pipeline.runCommand("apply", "--yes", "-f", file.toString()).err())
          .contains("from canary.stable to canary.trial without their state", "--force");
      pipeline.sendValues(8, 8);
      waitUntil(() -> assertThat(sink.getRecords("canary").toString()).contains("\"count\":2"));

      pipeline.runJson("apply", "--yes", "--force", "-f", file.toString());
      ObjectNode revert = api.get("/v1/revisions/2/revert").asObject().put("id", "revert");
      for (String path : List.of("/v1/changes?dryRun=true", "/v1/changes")) {
        assertThatThrownBy(() -> api.post(path, revert)).hasMessageContaining("allowKeyMoves=true");
      }
      assertThat(pipeline.runCommand("revert", "2", "--yes").err()).contains("without their state");
      assertThat(pipeline.runJson("revert", "2", "--yes", "--force").path("keyMoves")).hasSize(2);
    } finally {
      LocalCluster.stop(directory);
    }
  }
}
