package dev.penstock.testing.repair;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Replays of records that are stored in several letters, or by a former ingestor. */
final class RetainedRecordsTest extends RepairFixture {
  RetainedRecordsTest() {
    super(1);
  }

  @Test
  void replaysARecordThatIsDividedAmongSeveralLetters() throws IOException {
    Pipeline pipeline = createPipeline("divided");
    String graph =
        """
        pipelines:
          divided:
            nodes:
              source: {kind: ingestor, key: key, schema: {key: string, rate: int, text: 'string?'}}
              copies:
                kind: junction
                inputs: [source]
                steps: [{set: {a: text, b: text, c: text, d: text, e: text, f: text}}]
              step: {kind: junction, inputs: [copies], steps: [{filter: '%s'}]}
              narrow: {kind: junction, inputs: [step], steps: [{drop: [a, b, c, d, e, text]}]}
              out: {kind: emitter, inputs: [narrow], sink: {type: http, url: '%s'}}
        """;
    pipeline.applyText(graph.formatted("100 / rate > 0", sink.getUrl("divided")));
    int textLength = 3 << 19;
    api.send(
        "POST",
        "/v1/ingestors/divided.source/records",
        Map.of(
            "Content-Type", "application/x-ndjson",
            "Penstock-Producer-Id", "source",
            "Penstock-Sequence", "1"),
        ("{\"key\":\"k\",\"rate\":0,\"text\":\"" + "v".repeat(textLength) + "\"}")
            .getBytes(StandardCharsets.UTF_8));
    waitUntil(() ->
        assertThat(api.get("/v1/nodes/divided.step").path("deadLetterCount").asInt(0))
            .isPositive());
    pipeline.applyText(graph.formatted("rate >= 0", sink.getUrl("divided")));

    pipeline.runJson("dead-letters", "replay", "divided.step", "--yes");

    assertThat(
            sink.getRecords("divided").stream()
                .map(record -> record.path("f").asString("").length()))
        .containsExactly(textLength);
  }

  @Test
  void replaysTheRetainedRecordsOfARenamedIngestor() throws IOException {
    Pipeline pipeline = createPipeline("renamed");
    String graph =
        """
        pipelines:
          renamed:
            nodes:
              %s: {kind: ingestor, key: key, %s schema: {key: string, value: int}}
              step: {kind: junction, inputs: [%1$s], steps: [{filter: value > %d}]}
              out: {kind: emitter, inputs: [step], sink: {type: http, url: '%s'}}
        """;
    String url = sink.getUrl("renamed");
    String badRevision = pipeline.applyText(graph.formatted("source", "", 1, url));
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(sink.getValues("renamed", "value")).containsExactly(2L));
    pipeline.applyText(graph.formatted("meters", "renamedFrom: source,", 0, url));

    Pipeline.Result result =
        pipeline.runCommand("replay", "renamed.out", "--from-revision", badRevision, "--yes");

    expectFailure(
        "J7",
        () ->
            assertThat(sink.getValues("renamed", "value"))
                .as(result.err())
                .containsExactlyInAnyOrder(1L, 2L));
  }
}
