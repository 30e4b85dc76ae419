package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Retries and edits that similar systems have got wrong. */
final class EditHazardTest extends ClusterFixture {
  private static final String INGESTOR =
      "kind: ingestor, key: key, partitions: 2, schema: {key: string, value: %s}";
  private static final String LINES =
      "{\"key\":\"a\",\"value\":\"one\"}\n{\"key\":\"b\",\"value\":\"two\"}\n";

  EditHazardTest() {
    super(3, 1);
  }

  @Test
  void deduplicatesBeforeValidatingAndRefusesAReusedSequence() throws IOException {
    String ingestor = allocatePipelineName() + ".in";
    createChange().putNode(ingestor, INGESTOR.formatted("string")).commit();
    HttpResponse<String> first = postRecords(ingestor, 1, LINES);
    assertThat(first.statusCode()).isEqualTo(200);
    assertThat(postRecords(ingestor, 1, LINES.replace("one", "other")).statusCode()).isEqualTo(409);

    createChange().putNode(ingestor, INGESTOR.formatted("int")).commit();
    String primary = cluster.getPrimary(ingestor);
    cluster.killServer(primary);
    cluster.restartServer(primary);

    assertThat(postRecords(ingestor, 1, LINES).body()).isEqualTo(first.body());
    assertThat(postRecords(ingestor, 1, "{\"key\":\"a\",\"value\":1}").statusCode()).isEqualTo(409);
    assertThat(postRecords(ingestor, 2, LINES).statusCode()).isEqualTo(400);
  }

  @Test
  void passesReceiptsToEveryLaterIngestorOfTheSameName() throws IOException {
    String pipeline = allocatePipelineName();
    String ingestor = pipeline + ".in";
    String definition = INGESTOR.formatted("string");
    String lines =
        IntStream.range(0, 10)
            .mapToObj("{\"key\":\"k%d\",\"value\":\"x\"}\n"::formatted)
            .collect(Collectors.joining());
    createChange()
        .putNode(ingestor, definition)
        .putNode(pipeline + ".out", formatEmitter("in", pipeline, "json"))
        .commit();
    String first = postRecords(ingestor, 1, lines).body();

    createChange().deleteNode(ingestor).putNode(ingestor, INGESTOR.formatted("int")).commit();
    assertThat(postRecords(ingestor, 1, lines).body()).isEqualTo(first);
    createChange().deleteNode(ingestor).putNode(ingestor, definition).commit();
    String primary = cluster.getPrimary(ingestor);
    cluster.killServer(primary);
    cluster.restartServer(primary);
    assertThat(postRecords(ingestor, 1, lines).body()).isEqualTo(first);
    assertThat(postRecords(ingestor, 1, LINES).statusCode()).isEqualTo(409);
    String second = postRecords(ingestor, 2, LINES).body();

    createChange()
        .deleteNode(ingestor)
        .putNode(ingestor, definition.replace("partitions: 2", "partitions: 3"))
        .commit();
    assertThat(postRecords(ingestor, 2, LINES).body()).isEqualTo(second);
    String third = postRecords(ingestor, 3, LINES).body();
    createChange()
        .deleteNode(ingestor)
        .putNode(
            ingestor,
            definition.replace("partitions: 2", "partitions: 3").replace("key: key", "key: value"))
        .commit();
    assertThat(postRecords(ingestor, 1, lines).body()).isEqualTo(first);
    assertThat(postRecords(ingestor, 3, LINES).body()).isEqualTo(third);
    Waits.waitUntil("all are delivered", () -> sink.countDistinctIds(pipeline) >= 14);
    assertThat(sink.countDistinctIds(pipeline)).isEqualTo(14);

    createChange().deleteNode(pipeline + ".out").deleteNode(ingestor).commit();
    assertThat(postRecords(ingestor, 3, lines).statusCode()).isEqualTo(404);
    createChange().putNode(ingestor, definition).commit();
    assertThat(postRecords(ingestor, 3, LINES).body()).isEqualTo(third);
    assertThat(postRecords(ingestor, 1, LINES).statusCode()).isEqualTo(409);
    assertThat(postRecords(ingestor, 1, lines).body()).isEqualTo(first);
  }

  @Test
  void neverAcceptsADelayedAttemptOfARequestThatGot400() throws IOException {
    String ingestor = allocatePipelineName() + ".in";
    createChange().putNode(ingestor, INGESTOR.formatted("int")).commit();
    assertThat(postRecords(ingestor, 1, LINES).statusCode()).isEqualTo(400);

    createChange().putNode(ingestor, INGESTOR.formatted("string")).commit();
    HttpResponse<String> delayed = postRecords(ingestor, 1, LINES);
    createChange().deleteNode(ingestor).putNode(ingestor, INGESTOR.formatted("string")).commit();

    assertThat(delayed.statusCode()).isEqualTo(400);
    assertThat(delayed.body()).contains("send it under a higher sequence");
    assertThat(postRecords(ingestor, 1, LINES).statusCode()).isEqualTo(400);
    assertThat(postRecords(ingestor, 1, LINES.replace("one", "corrected")).statusCode())
        .isEqualTo(200);
    assertThat(postRecords(ingestor, 2, LINES).statusCode()).isEqualTo(200);
  }

  @Test
  void deliversExactlyTheAcknowledgedRequestsWhileTheirIngestorChanges() throws Exception {
    String pipeline = allocatePipelineName();
    String ingestor = pipeline + ".in";
    String definition = INGESTOR.formatted("string");
    createChange()
        .putNode(ingestor, definition)
        .putNode(pipeline + ".out", formatEmitter("in", pipeline, "json"))
        .commit();
    AtomicBoolean isStopping = new AtomicBoolean();
    Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> producers = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        String server = "data-" + (1 + i % 3);
        producers.add(
            threads.submit(() -> {
              while (!isStopping.get()) {
                postUniqueRecords(server, ingestor, acknowledged);
              }
              return null;
            }));
      }
      try {
        for (int round = 0; round < 4; round++) {
          createChange().putNode(ingestor, INGESTOR.formatted("int")).commit();
          createChange().putNode(ingestor, definition).commit();
          createChange().deleteNode(ingestor).putNode(ingestor, definition).commit();
          int count = acknowledged.size();
          Waits.waitUntil("more records are acknowledged", () -> acknowledged.size() > count + 200);
        }
      } finally {
        isStopping.set(true);
      }
      for (Future<?> producer : producers) {
        producer.get();
      }
    }
    Waits.waitUntil(
        "all are delivered", () -> sink.countDistinctIds(pipeline) >= acknowledged.size());
    assertThat(
            sink.getRows(pipeline).stream()
                .map(row -> row.fields().get("key"))
                .collect(Collectors.toSet()))
        .isEqualTo(acknowledged);
  }

  private void postUniqueRecords(String server, String ingestorId, Set<String> acknowledged)
      throws IOException {
    List<String> keys = Stream.generate(() -> UUID.randomUUID().toString()).limit(8).toList();
    String lines =
        keys.stream()
            .map(key -> "{\"key\":\"" + key + "\",\"value\":\"text\"}\n")
            .collect(Collectors.joining());
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createIngestRequest(server, ingestorId, 1, lines)
                .setHeader("Penstock-Producer-Id", keys.getFirst()));
    assertThat(response.statusCode()).isIn(200, 400);
    assertThat(response.body()).doesNotContain("deadLetters");
    if (response.statusCode() == 200) {
      acknowledged.addAll(keys);
    }
  }

  @Test
  void keepsStateWhenAFilterIsInsertedUpstreamAndRolledBack() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    long revision =
        createChange()
            .putNode(
                pipeline.getId("filter"),
                "kind: junction, inputs: [in], steps: [{filter: sequence > 0}]")
            .putNode(
                pipeline.getId("tag"),
                "kind: junction, inputs: [filter], steps: [{set: {version: 1}}]")
            .commit()
            .path("revision")
            .asLong();
    pipeline.waitForDelivery();
    cluster.runConfirmed("rollback " + (revision - 1));
    pipeline.waitForDelivery();
  }

  @Test
  void startsAConsumerBelowAReplicatedRelayAtItsOwnRevision() {
    CheckedPipeline pipeline = startPipeline();
    String late = pipeline.getId("late");
    assertThat(
            listGatedNodes(
                pipeline.putEmitter(createChange(), "late", "buffer", late, "json", "").commit()))
        .containsExactly(late);
    pipeline.waitForDelivery(late);
  }

  @Test
  void keepsEveryBacklogWhenAStalledEmitterIsReroutedAndRolledBack() throws IOException {
    String name = createTwoIngestors("first");
    sink.setMode(name, RecordingSink.Mode.FORBID);
    postToBothIngestors(name, 1);
    long revision =
        createChange()
            .putNode(name + ".out", formatEmitter("second", name, "csv"))
            .commit()
            .path("revision")
            .asLong();
    postToBothIngestors(name, 2);
    cluster.runConfirmed("rollback " + (revision - 1));
    postToBothIngestors(name, 3);

    sink.setMode(name, RecordingSink.Mode.ACCEPT);
    waitUntil("the backlogs are delivered", () -> sink.countDistinctIds(name) >= 3);
    assertThat(sink.getRows(name).stream().map(row -> row.fields().get("value")).distinct())
        .containsExactlyInAnyOrder("first1", "second2", "first3")
        .containsSubsequence("first1", "first3");
  }

  @Test
  void gatesEveryInputOfAFanInWhoseColumnsChange() throws IOException {
    String name = createTwoIngestors("first, second");
    postToBothIngestors(name, 1);
    JsonNode change =
        createChange()
            .putNode(name + ".first", INGESTOR.formatted("string, extra: 'int?'"))
            .commit();
    assertThat(change.at("/scope/gates").toString()).contains(name + ".second");
    postToBothIngestors(name, 2);

    waitUntil("the records are delivered", () -> sink.countDistinctIds(name) == 4);
    assertThat(sink.getRows(name))
        .allMatch(
            row -> row.fields().containsKey("extra") == row.fields().get("value").endsWith("2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void combinesAnEditOfAJunctionWithANewInputInEitherOrder(boolean editsFirst) throws IOException {
    String name = createTwoIngestors("first");
    String junction = "kind: junction, inputs: [merge], steps: [{set: {version: %d}}]";
    createChange()
        .putNode(name + ".merge", "kind: relay, inputs: [first]")
        .putNode(name + ".tag", junction.formatted(1))
        .putNode(name + ".out", formatEmitter("tag", name, "csv"))
        .commit();
    List<Change> changes =
        List.of(
            createChange().putNode(name + ".tag", junction.formatted(2)),
            createChange().putNode(name + ".merge", "kind: relay, inputs: [first, second]"));
    (editsFirst ? changes : changes.reversed())
        .stream()
            .map(
                change -> CompletableFuture.supplyAsync(change::commit, Thread::startVirtualThread))
            .toList()
            .forEach(CompletableFuture::join);

    postToBothIngestors(name, 1);
    waitUntil("the records are delivered", () -> sink.countDistinctIds(name) == 2);
    assertThat(sink.getRows(name)).extracting(row -> row.fields().get("version")).containsOnly("2");
  }

  @ParameterizedTest
  @CsvSource({"double, true", "timestamp, false"})
  void losesNoRecordOfRequestsThatStraddleSchemaChanges(String otherType, boolean isConvertible)
      throws IOException {
    String name = allocatePipelineName();
    String definition = "kind: ingestor, key: key, partitions: 8, schema: {key: int, value: %s}";
    createChange()
        .putNode(name + ".in", definition.formatted("int"))
        .putNode(name + ".out", formatEmitter("in", name, "json"))
        .commit();
    CompletableFuture<Void> changes =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(0, 30)
                    .forEach(i ->
                        createChange()
                            .putNode(
                                name + ".in", definition.formatted(i % 2 == 0 ? otherType : "int"))
                            .commit()),
            Thread::startVirtualThread);
    String lines =
        IntStream.range(0, 32)
            .mapToObj(key -> "{\"key\":" + key + ",\"value\":7}\n")
            .collect(Collectors.joining());
    long acceptedCount = 0;
    for (long sequence = 0; !changes.isDone(); sequence++) {
      acceptedCount +=
          JsonMapper.shared()
              .readTree(postRecords(name + ".in", sequence, lines).body())
              .path("accepted")
              .asLong(0);
    }
    changes.join();
    waitUntil("the backlog is delivered", () -> cluster.isBacklogEmpty(name + ".in"));
    long deadLetterCount = isConvertible ? 0 : countDeadLetters(name + ".in");
    assertThat(sink.countDistinctIds(name) + deadLetterCount).isPositive().isEqualTo(acceptedCount);
  }

  private long countDeadLetters(String nodeId) throws IOException {
    long count = 0;
    for (String offset = "0"; ; ) {
      JsonNode page = cluster.getDocument("/v1/dead-letters?node=" + nodeId + "&after=" + offset);
      if (page.path("records").isEmpty()) {
        return count;
      }
      count += page.path("records").size();
      offset = page.path("next").asString();
    }
  }

  private String createTwoIngestors(String emitterInputs) {
    String name = allocatePipelineName();
    createChange()
        .putNode(name + ".first", INGESTOR.formatted("string"))
        .putNode(name + ".second", INGESTOR.formatted("string"))
        .putNode(name + ".out", formatEmitter(emitterInputs, name, "csv"))
        .commit();
    return name;
  }

  private void postToBothIngestors(String name, long sequence) throws IOException {
    for (String ingestor : List.of("first", "second")) {
      assertThat(
              postRecords(
                      name + "." + ingestor,
                      sequence,
                      "{\"key\":\"a\",\"value\":\"" + ingestor + sequence + "\"}")
                  .statusCode())
          .isEqualTo(200);
    }
  }
}
