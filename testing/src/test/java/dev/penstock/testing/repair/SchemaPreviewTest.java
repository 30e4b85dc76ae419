package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The preview of edits of an ingestor's schema, on real processes. */
final class SchemaPreviewTest extends RepairFixture {
  SchemaPreviewTest() {
    super(1);
  }

  @Test
  void objectsToTheRemovalOfAFieldOnlyIfTheIngestorWouldRefuseItsRecords() throws IOException {
    Pipeline pipeline = createPipeline("narrow");
    Path file = Path.of(pipeline.writeGraph("", "narrow"));
    String graph = Files.readString(file);
    pipeline.applyText(graph.replace("value: int}", "value: int, unsent: 'int?'}"));
    pipeline.sendValues(1, 3);

    assertThat(findRefusals(pipeline, graph)).isEmpty();
    assertThat(findRefusals(pipeline, graph.replace(", value: int}", "}")).toString())
        .contains("narrow.source");
    assertThat(
            findRefusals(
                pipeline, graph.replace(", value: int}", "}, options: {ignoreUnknown: true}")))
        .isEmpty();
    assertThat(
            findRefusals(
                pipeline, graph.replace("value: int}", "wh: int}, options: {column.wh: value}")))
        .isEmpty();
  }

  private JsonNode findRefusals(Pipeline pipeline, String graph) throws IOException {
    Path file = Files.writeString(directory.resolve("candidate.yaml"), graph);
    JsonNode preview =
        pipeline.runJson("plan", "--preview-timeout=30", "-f", file.toString()).path("preview");
    assertThat(preview.at("/ingestors/0/records").asInt(0)).isEqualTo(3);
    return preview.path("refusals");
  }
}
