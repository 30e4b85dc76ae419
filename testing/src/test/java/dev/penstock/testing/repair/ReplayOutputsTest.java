package dev.penstock.testing.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What a replay does about the outputs at its sink that it does not correct. */
class ReplayOutputsTest extends ReplayFixture {
  private static final String COUNT = "{state: {count: {initial: 0, update: state.count + 1}}}, ";
  private static final String WINDOW =
      "{set: {time: timestamp(value)}}, {window: {time: time, size: 100s, idleTimeout: 1h}}";

  /**
   * The values 7 and 14 are readings of one key and time. The value 8 is another key's, and keeps
   * the factor of its revision.
   */
  @ParameterizedTest
  @CsvSource({"points, false", "countedPoints, true"})
  void keepsTheLaterCorrectionOfAnInfluxPoint(String name, boolean hasState) throws IOException {
    Pipeline pipeline = createPipeline(name);
    String graph =
        """
        pipelines:
          %s:
            nodes:
              source: {kind: ingestor, key: key, partitions: 2, schema: {key: string, value: int}}
              step: {kind: junction, inputs: [source], steps: [%s{set: {time: timestamp(1), wh: value * %%d}}]}
              out: {kind: emitter, inputs: [step], format: influx, tags: [], sink: {type: http, url: "%s"}}
        """
            .formatted(name, hasState ? COUNT : "", sink.getUrl(name));
    String badRevision = pipeline.applyText(graph.formatted(0));
    pipeline.sendValues(7, 7);
    pipeline.sendValues(9, 9);
    String revertRevision = pipeline.applyText(graph.formatted(10));
    pipeline.sendValues(14, 15);
    pipeline.applyText(graph.formatted(100));
    waitUntil(
        () -> assertThat(readPoints(name)).isEqualTo(Map.of("k0", 140L, "k1", 150L, "k2", 0L)));

    JsonNode replay = replayFrom(pipeline, name, badRevision, "--before-revision", revertRevision);

    assertThat(readPoints(name)).isEqualTo(Map.of("k0", 1400L, "k1", 150L, "k2", 900L));
    assertThat(replay.path("records").asInt()).isEqualTo(2);
    assertThat(replay.path("exact").asBoolean()).isTrue();
  }

  /** Returns the last value of {@code wh} for each key. */
  private Map<String, Long> readPoints(String path) {
    Map<String, Long> values = new HashMap<>();
    for (String line : sink.getLines(path)) {
      values.put(
          line.replaceAll(".*,key=(\\w+).*", "$1"),
          Long.parseLong(line.replaceAll(".*,wh=(\\d+).*", "$1")));
    }
    return values;
  }

  @ParameterizedTest
  @CsvSource({"surplus, ''", "countedSurplus, '" + COUNT + "'"})
  void isInexactIfOnlyTheBadChangeGaveARecordAnOutput(String name, String steps)
      throws IOException {
    Pipeline pipeline = createPipeline(name);
    String badRevision = pipeline.applyGraph(steps + "{filter: value > 1}", name);
    String surplusId = pipeline.sendValues(1, 3).getLast();
    pipeline.applyGraph(steps + "{filter: value < 3}", name);

    JsonNode replay = replayFrom(pipeline, name, badRevision);

    assertThat(replay.path("exact").asBoolean()).isFalse();
    assertThat(replay.path("surplusOutputs").asInt()).isOne();
    assertThat(replay.path("notes").toString()).contains(surplusId);
    assertThat(sink.getValues(name, "value")).contains(1L, 2L);
  }

  @Test
  void isInexactIfOnlyTheBadChangeOpenedAWindow() throws IOException {
    Pipeline pipeline = createPipeline("surplusWindow");
    String badRevision = pipeline.applyGraph("{filter: value > 1}, " + WINDOW, "surplusWindow");
    pipeline.sendValues(1, 3);
    pipeline.applyGraph("{filter: value < 3}, " + WINDOW, "surplusWindow");

    for (int count = 0; count < 2; count++) {
      JsonNode replay = replayFrom(pipeline, "surplusWindow", badRevision);

      assertThat(replay.path("exact").asBoolean()).isFalse();
      assertThat(replay.path("surplusOutputs").asInt()).isOne();
    }
  }
}
