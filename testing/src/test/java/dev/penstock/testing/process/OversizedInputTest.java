package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Requests and expressions that multiply their size must not stop a server. */
final class OversizedInputTest extends ClusterFixture {
  private static final String INGESTOR =
      "kind: ingestor, key: key, schema: {key: string, text: string}";
  private static final String COUNTER = "{state: {total: {initial: 0, update: state.total + 1}}}";

  OversizedInputTest() {
    super(3, 1);
  }

  @Test
  void returnsFreedNativeMemoryToTheSystem() {
    Waits.waitUntil(
        "a trim of the native heap",
        () ->
            cluster.runDiagnosticCommand("data-1", "VM.info").stream()
                .anyMatch(line -> line.matches("Trims performed: [1-9].*")));
  }

  @Test
  void explodesALargeRequestIntoALog() throws IOException {
    String name = allocatePipelineName();
    createChange()
        .putNode(name + ".in", INGESTOR)
        .putNode(
            name + ".copies",
            "kind: junction, inputs: [in], steps: [{explode: {values: '[0, 1, 2, 3]', as: copy}}, "
                + COUNTER
                + "]")
        .putNode(
            name + ".sample",
            "kind: junction, inputs: [copies], steps: [{filter: copy == 3}, {drop: [text]}]")
        .putNode(name + ".out", formatEmitter("sample", name, "json"))
        .commit();
    assertThat(postRecords(name + ".in", 1, createLines(30_000, 1000)).statusCode()).isEqualTo(200);
    waitUntil("every record is delivered", () -> sink.countDistinctIds(name) == 30_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", COUNTER + ", "})
  void keepsTheDeadLettersOfALargeRequest(String firstSteps) throws IOException {
    String name = allocatePipelineName();
    createChange()
        .putNode(name + ".in", INGESTOR)
        .putNode(
            name + ".fails",
            "kind: junction, inputs: [in], steps: [" + firstSteps + "{filter: 'int(key) > 0'}]")
        .commit();
    assertThat(postRecords(name + ".in", 1, createLines(500_000, 30)).statusCode()).isEqualTo(200);
    waitUntil("every record has failed", () -> cluster.isBacklogEmpty(name + ".in"));
    assertThat(
            cluster
                .getDocument("/v1/dead-letters?node=" + name + ".fails")
                .at("/records/0/data/key")
                .asString())
        .isEqualTo("k0");
  }

  @Test
  void failsTheRecordsThatRepeatedStepsMultiplyBeyondTheLimits() throws IOException {
    String step = "{explode: {values: '[0, 1, 2, 3, 4, 5, 6, 7]', as: copy}}";
    String name = allocatePipelineName();
    createChange()
        .putNode(name + ".in", INGESTOR)
        .putNode(
            name + ".grows",
            "kind: junction, inputs: [in], steps: [" + (step + ", ").repeat(16) + COUNTER + "]")
        .commit();
    assertThat(postRecords(name + ".in", 1, createLines(10, 8)).statusCode()).isEqualTo(200);
    waitUntil("the request is processed", () -> cluster.isBacklogEmpty(name + ".in"));
    assertThat(
            cluster
                .getDocument("/v1/dead-letters?node=" + name + ".grows")
                .at("/records/0/error")
                .asString())
        .contains("size limit");
  }

  @Test
  void failsNoRecordForTheSizeOfItsBatch() throws IOException {
    String name = allocatePipelineName();
    createChange()
        .putNode(name + ".in", INGESTOR)
        .putNode(
            name + ".grows",
            "kind: junction, inputs: [in], steps: ["
                + "{set: {text: text + text}}, ".repeat(16)
                + COUNTER
                + "]")
        .commit();
    assertThat(postRecords(name + ".in", 1, createLines(100, 8)).statusCode()).isEqualTo(200);
    waitUntil("the request is processed", () -> cluster.isBacklogEmpty(name + ".in"));
    assertThat(cluster.getDocument("/v1/dead-letters?node=" + name + ".grows").path("records"))
        .isEmpty();
  }

  @Test
  void failsARecordThatStackedDiamondsMultiplyBeyondTheLimits() throws IOException {
    String name = allocatePipelineName();
    // Without the filter, planning would refuse the graph.
    Change change =
        createChange()
            .putNode(name + ".in", INGESTOR)
            .putNode(name + ".join0", "kind: junction, inputs: [in], steps: [{filter: 'true'}]");
    for (int i = 1; i <= 24; i++) {
      change.putNode(name + ".side" + i, "kind: relay, inputs: [join%d]".formatted(i - 1));
      change.putNode(
          name + ".join" + i, "kind: relay, inputs: [join%d, side%d]".formatted(i - 1, i));
    }
    change.commit();
    assertThat(postRecords(name + ".in", 1, createLines(1, 100_000)).statusCode()).isEqualTo(200);
    waitUntil("the record is processed", () -> cluster.isBacklogEmpty(name + ".in"));
    assertThat(
            cluster
                .getDocument("/v1/dead-letters?node=" + name + ".join9")
                .at("/records/0/error")
                .asString())
        .contains("the copies of the record exceed");
    startPipeline();
  }

  @Test
  void containsAnExpressionThatRunsForHoursOnOneRecord() throws IOException {
    String name = allocatePipelineName();
    String steps = "{filter: \"!text.matches('[a-z0-9]{1,1000}=')\"}, ".repeat(90);
    createChange()
        .putNode(name + ".in", INGESTOR)
        .putNode(name + ".slow", "kind: junction, inputs: [in], steps: [" + steps + COUNTER + "]")
        .putNode(name + ".out", formatEmitter("slow", name, "json"))
        .commit();
    assertThat(postRecords(name + ".in", 1, createLines(1, 1_000_000)).statusCode()).isEqualTo(200);
    waitUntil(
        "the step runs on a worker",
        () ->
            cluster
                    .getDocument("/v1/status?pipeline=" + name)
                    .at("/pipelines/0/workerCores")
                    .asDouble()
                > 0.5);
    startPipeline();
    Change removal = createChange().deleteNode(name + ".slow").deleteNode(name + ".out");
    removal.commit();
    cluster.runConfirmed("backlog discard " + name + ".slow");
    removal.waitUntilRetired();
  }

  @Test
  void holdsNoLargeRequestInMemoryForAStalledSink() throws IOException {
    String name = allocatePipelineName();
    String lines = createLines(300, 100_000);
    sink.setMode(name, RecordingSink.Mode.FORBID);
    Change removal = createChange();
    for (int i = 0; i < 20; i++) {
      String ingestor = name + ".in" + i;
      createChange()
          .putNode(ingestor, INGESTOR + ", server: data-1")
          .putNode(name + ".out" + i, formatEmitter(ingestor, name, "json"))
          .commit();
      assertThat(postRecords(ingestor, 1, lines).statusCode()).isEqualTo(200);
      removal.deleteNode(name + ".out" + i);
    }
    startPipeline();
    removal.commit();
    for (int i = 0; i < 20; i++) {
      cluster.runConfirmed("backlog discard " + name + ".out" + i);
    }
    removal.waitUntilRetired();
  }

  @Test
  void evaluatesSecondsOfMacrosForOneBatchWithoutAFailover() throws IOException {
    String name = allocatePipelineName();
    String list = IntStream.range(0, 70).boxed().toList().toString();
    createChange()
        .putNode(name + ".in", INGESTOR)
        .putNode(
            name + ".slow",
            "kind: junction, inputs: [in], steps: [%s, {filter: '%s.all(i, %s.all(j, i + j != -size(key)))'}]"
                .formatted(COUNTER, list, list))
        .putNode(name + ".out", formatEmitter("slow", name, "json"))
        .commit();
    JsonNode generation = cluster.getNode(name + ".slow").requiredAt("/instances/0/generation");

    assertThat(postRecords(name + ".in", 1, createLines(1500, 1)).statusCode()).isEqualTo(200);

    waitUntil("every record is delivered", () -> sink.countDistinctIds(name) == 1500);
    assertThat(cluster.getNode(name + ".slow").at("/instances/0/generation")).isEqualTo(generation);
  }

  @Test
  void refusesAnOversizedRecord() throws IOException {
    String name = allocatePipelineName();
    createChange().putNode(name + ".in", INGESTOR).commit();
    HttpResponse<String> response = postRecords(name + ".in", 1, createLines(1, 3 << 20));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("Record 1 is too large");
  }

  private static String createLines(int count, int textLength) {
    String text = "x".repeat(textLength);
    return IntStream.range(0, count)
        .mapToObj(i -> "{\"key\":\"k" + i + "\",\"text\":\"" + text + "\"}\n")
        .collect(Collectors.joining());
  }
}
