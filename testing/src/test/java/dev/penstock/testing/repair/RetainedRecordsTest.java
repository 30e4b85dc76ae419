package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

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

  /** The changes give the ingestor the names and properties between the semicolons, in turn. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "renamed | meters: {renamedFrom: source, key: key",
        "chained | meters: {renamedFrom: source, key: key; meters: {key: key, partitions: 2; last: {renamedFrom: meters, key: key",
        "restored | other: {key: key; source: {key: key"
      })
  void replaysTheRetainedRecordsOfAFormerIngestor(String name, String changes) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String badRevision = pipeline.applyText(formatGraph(name, "source: {key: key", 1));
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(sink.getValues(name, "value")).containsExactly(2L));
    for (String ingestor : changes.split("; ", -1)) {
      pipeline.applyText(formatGraph(name, ingestor, 0));
    }

    replayRevision(pipeline, name, badRevision);
  }

  @Test
  void replaysTheRetainedRecordsOfAReplacedIngestor() throws IOException {
    Pipeline pipeline = createPipeline("replaced");
    String badRevision =
        pipeline.applyText(formatGraph("replaced", "source: {key: key, retention: 1h", 1));
    pipeline.sendValues(1, 2);
    waitUntil(() -> assertThat(sink.getValues("replaced", "value")).containsExactly(2L));
    api.post(
        "/v1/changes",
        JsonMapper.shared()
            .readTree(
                """
                {"id": "replacement", "operations": [
                  {"op": "delete", "node": "replaced.source"},
                  {"op": "put", "node": "replaced.source", "definition":
                    {"kind": "ingestor", "key": "key", "schema": {"key": "string", "value": "int"}}}]}
                """));
    pipeline.applyText(formatGraph("replaced", "source: {key: key", 0));

    replayRevision(pipeline, "replaced", badRevision);
  }

  /** The sink counts each id once, so the value 2 must keep its id. */
  private void replayRevision(Pipeline pipeline, String name, String revision) throws IOException {
    pipeline.runJson(
        "replay",
        name + ".out",
        "--from-revision",
        revision,
        "--before-revision",
        Long.toString(Long.parseLong(revision) + 1),
        "--yes");

    assertThat(sink.getValues(name, "value")).containsExactly(2L, 1L);
  }

  private String formatGraph(String name, String ingestor, int minValue) {
    return """
    pipelines:
      %s:
        nodes:
          %s, kind: ingestor, schema: {key: string, value: int}}
          step: {kind: junction, inputs: [%s], steps: [{filter: value > %d}]}
          out: {kind: emitter, inputs: [step], sink: {type: http, url: '%s'}}
    """
        .formatted(
            name,
            ingestor,
            ingestor.substring(0, ingestor.indexOf(':')),
            minValue,
            sink.getUrl(name));
  }
}
