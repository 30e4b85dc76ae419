package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.OutputBuffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(60)
class HttpIngestTest {
  private static final Field METER = TestCluster.SCHEMA.getField(0);
  private static final Field VALUE = TestCluster.SCHEMA.getField(1);

  private record Reply(int status, JsonNode json) {
    String getDetail() {
      return json.path("detail").asString();
    }
  }

  private final TestCluster cluster = new TestCluster();

  @AfterEach
  void stopCluster() {
    IntStream.range(0, 3)
        .forEach(index -> assertThat(cluster.getService(index).getBufferedBytes()).isZero());
    cluster.close();
  }

  @Test
  void returnsTheSameReceiptsInInputOrderFromEveryServer() {
    Reply first = post(0, 1, createLines(0, 10_000));
    assertStored(first, 10_000);
    assertThat(post(1, 1, createLines(0, 10_000))).isEqualTo(first);
    assertThat(post(2, 1, createLines(0, 10_000))).isEqualTo(first);
    assertThat(cluster.getRecords()).hasSize(10_000);
  }

  @Test
  void encodesReceiptsInBoundedPiecesAndChargesThemUntilTheUploadIsClosed() {
    byte[] body = createLines(0, 20_000).getBytes(StandardCharsets.UTF_8);
    Upload upload = startUpload(0, Map.of(), Map.of(), body);
    IngestResponse response = upload.finish(Runnable::run).join();

    assertThat(cluster.getService(0).getBufferedBytes()).isBetween(160_000L, 300_000L);
    assertThat(response.body().length).isLessThan(AcceptedDocument.PIECE_BYTES + 100);
    assertThat(response.remainingPieces().next().length)
        .isLessThan(AcceptedDocument.PIECE_BYTES + 100);
    upload.close();
    assertThat(cluster.getService(0).getBufferedBytes()).isZero();
  }

  @Test
  void decodesAndAnswersOnAWorkerOnlyIfASmallBodyExpands() {
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, true));
    post(0, 1, "");
    byte[] body = createLines(0, 1_000).getBytes(StandardCharsets.UTF_8);
    for (int constantLength : new int[] {1, 1_500}) {
      Upload upload =
          startUpload(0, Map.of(), Map.of("constant.site", "x".repeat(constantLength)), body);
      AtomicBoolean isAnsweredInline = new AtomicBoolean();
      Executor responder =
          task -> {
            isAnsweredInline.set(true);
            task.run();
          };
      assertThat(upload.finish(responder).join().status()).isEqualTo(200);
      upload.close();
      assertThat(isAnsweredInline.get()).isEqualTo(constantLength == 1);
    }
    assertThat(cluster.getRecords()).hasSize(2_000);
    assertThat(post(0, Map.of(), Map.of("constant.site", "x".repeat(60_000)), body).getDetail())
        .contains("too large");
  }

  @Test
  void refusesAReusedOrOldSequenceEvenIfItsKeysAreInOtherPartitions() {
    post(0, 5, createLines(0, 1));
    for (int key = 1; key < 8; key++) {
      assertThat(post(1, 5, createLines(key, key + 1)).status).isEqualTo(409);
      assertThat(post(1, 4, createLines(key, key + 1)).status).isEqualTo(409);
    }
    assertThat(post(2, 5, "not json").status).isEqualTo(409);
    assertThat(cluster.getRecords()).hasSize(1);
  }

  @Test
  void acceptsNothingOfAnInvalidBodyAndLeavesItsSequenceUnused() {
    Reply reply = post(0, 1, createLines(0, 20) + "{\"meter\":\"m\",\"value\":\"oops\"}\n");
    assertThat(reply.status).isEqualTo(400);
    assertThat(reply.getDetail()).contains("line 21", "value", "oops");
    assertThat(cluster.getRecords()).isEmpty();
    assertStored(post(0, 1, createLines(0, 20)), 20);
  }

  @Test
  void returnsTheOriginalReceiptsAfterAChangeHasMadeTheBodyInvalid() {
    Reply first = post(0, 1, createLines(0, 20));
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, false));
    assertThat(post(1, 1, createLines(0, 20))).isEqualTo(first);
    assertThat(post(0, 1, createLines(0, 20))).isEqualTo(first);
    assertThat(post(0, 2, createLines(0, 20)).status).isEqualTo(400);
  }

  @Test
  void neverJudgesOrDecodesUnderACachedSchema() {
    post(0, 1, createLines(0, 1));
    post(1, 1, createLines(0, 1));
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, true));
    byte[] line =
        "{\"meter\":\"m\",\"value\":1,\"site\":\"east\"}".getBytes(StandardCharsets.UTF_8);
    assertThat(post(0, Map.of(), Map.of(), line).status).isEqualTo(200);
    assertThat(post(1, Map.of(), Map.of("ignoreUnknown", "true"), line).status).isEqualTo(200);
    assertThat(cluster.getRecords())
        .filteredOn(stored -> "east".equals(stored.values().get("site")))
        .hasSize(2);
  }

  @Test
  void completesAPartlyAppendedRequestOnRetry() {
    int verdictIndex = Math.floorMod("h:site".hashCode(), TestCluster.PARTITION_COUNT);
    cluster.runOnLoop(() -> cluster.fullPartitionIds.add(100L + (verdictIndex + 1) % 3));
    assertThat(post(0, 1, createLines(0, 30)).status).isEqualTo(429);
    assertThat(cluster.getRecords()).hasSizeBetween(1, 29);
    cluster.runOnLoop(cluster.fullPartitionIds::clear);
    assertStored(post(1, 1, createLines(0, 30)), 30);
  }

  @Test
  void listsTheRecordsOfALateShareThatAreNoLongerValid() {
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, true));
    String lines = createLines(0, 30).replaceAll("([02468])}", "$1,\"site\":\"east\"}");
    int verdictIndex = Math.floorMod("h:site".hashCode(), TestCluster.PARTITION_COUNT);
    cluster.runOnLoop(() -> cluster.fullPartitionIds.add(100L + (verdictIndex + 1) % 3));
    assertThat(post(0, 1, lines).status).isEqualTo(429);
    List<Object> appended =
        cluster.getRecords().stream().map(r -> r.values().get("value")).toList();
    cluster.changeSchema(METER, VALUE);
    cluster.runOnLoop(cluster.fullPartitionIds::clear);

    Reply reply = post(1, 1, lines);

    List<JsonNode> letters = reply.json.path("deadLetters").valueStream().toList();
    assertThat(letters)
        .isNotEmpty()
        .extracting(letter -> letter.path("index").asLong())
        .isEqualTo(
            LongStream.range(0, 30)
                .filter(i -> i % 2 == 0 && !appended.contains(i))
                .boxed()
                .toList());
    assertThat(letters)
        .allSatisfy(letter -> {
          assertThat(letter.path("error").asString()).isEqualTo("Field site is not in the schema");
          assertThat(letter.path("id"))
              .isEqualTo(reply.json.path("receipts").get(letter.path("index").asInt()).path("id"));
        });
    assertThat(post(2, 1, lines)).isEqualTo(reply);
  }

  @Test
  void doesNotDuplicateAnonymousRequestsThroughASilentFailover() {
    post(0, 1, "");
    cluster.failOver(1);
    assertStored(
        post(0, Map.of(), Map.of(), createLines(0, 30).getBytes(StandardCharsets.UTF_8)), 30);
  }

  @Test
  void findsTheIngestorThroughDataServersWithoutAControlPlane() {
    cluster.runOnLoop(() -> cluster.getService(2).prefetchRoute(TestCluster.INGESTOR));
    cluster.runOnLoop(() -> {
      cluster.controlAvailable = false;
      cluster.primaries[0] = 1;
    });
    assertStored(post(0, 1, createLines(0, 30)), 30);
  }

  @Test
  void noticesDeletionAndRecreation() {
    post(0, 1, createLines(0, 5));
    post(1, 1, createLines(0, 5));
    cluster.runOnLoop(() -> cluster.deleted = true);
    assertThat(post(0, 2, createLines(0, 5)).status).isEqualTo(404);
    cluster.runOnLoop(() -> {
      cluster.deleted = false;
      cluster.firstPartitionId = 200;
    });
    assertThat(post(1, 2, createLines(0, 5)).status).isEqualTo(200);
    assertThat(cluster.getRecords())
        .hasSize(10)
        .extracting(TestCluster.Stored::id)
        .doesNotHaveDuplicates();
  }

  @Test
  void decompressesGzipWithinTheLimit() throws IOException {
    Map<String, String> gzip = Map.of("Content-Encoding", "gzip");
    assertStored(
        post(0, gzip, Map.of(), compress(createLines(0, 5_000).getBytes(StandardCharsets.UTF_8))),
        5_000);
    assertThat(post(0, gzip, Map.of(), compress(new byte[HttpBody.MAX_BYTES + 1])).status)
        .isEqualTo(413);
    assertThat(post(0, gzip, Map.of(), new byte[] {1, 2, 3}).getDetail())
        .contains("not valid gzip");
  }

  @Test
  void returnsTheReceiptsOfAConvertedBodyToARetryThatRequiresTheExactSchema() {
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, true));
    OutputBuffer body = new OutputBuffer();
    Formats.BINARY
        .createEncoder(TestCluster.SCHEMA)
        .encodeBatch(Batch.fromRows(TestCluster.SCHEMA, List.of(List.of("m", 0L))), body);
    Map<String, String> headers =
        new HashMap<>(
            Map.of(
                "Content-Type",
                Formats.BINARY.getContentType(),
                "Penstock-Producer-Id",
                "site",
                "Penstock-Sequence",
                "1"));
    Reply first = post(0, headers, Map.of(), body.toByteArray());
    headers.put("Penstock-Exact-Schema", "true");
    assertThat(post(1, headers, Map.of(), body.toByteArray())).isEqualTo(first);
    assertStored(first, 1);
  }

  @Test
  void refusesASourceThatDoesNotKnowTheLatestRestore() {
    cluster.restoreGaps = List.of(new RestoreGap(5, 7, ""));
    byte[] body = {'\n'};

    assertThat(
            Stream.of("0", "6", "7", "x")
                .map(known -> post(0, Map.of("Penstock-Known-Restore", known), Map.of(), body))
                .map(reply -> reply.status))
        .containsExactly(412, 412, 200, 400);
  }

  @Test
  void namesTheCauseOfAMalformedRequest() {
    byte[] empty = {};
    assertThat(post(0, Map.of("Content-Length", "99999999999"), Map.of(), empty).status)
        .isEqualTo(413);
    assertThat(post(0, Map.of("Content-Type", "image/png"), Map.of(), empty).status).isEqualTo(415);
    assertThat(post(0, Map.of("Penstock-Sequence", "1"), Map.of(), empty).getDetail())
        .contains("sent together");
    assertThat(post(0, -1, "").getDetail()).contains("non-negative");
    assertThat(post(0, Map.of(), Map.of("delimeter", ";"), empty).getDetail())
        .contains("delimeter");
  }

  private void assertStored(Reply reply, int recordCount) {
    assertThat(reply.status).as(reply.json.path("detail").toString()).isEqualTo(200);
    assertThat(reply.json.path("accepted").asInt()).isEqualTo(recordCount);
    List<TestCluster.Stored> stored = cluster.getRecords();
    assertThat(stored).hasSize(recordCount);
    for (TestCluster.Stored record : stored) {
      int row = ((Long) record.values().get("value")).intValue();
      assertThat(reply.json.path("receipts").get(row).path("id").asString()).isEqualTo(record.id());
    }
  }

  private static String createLines(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> "{\"meter\":\"m%d\",\"value\":%d}\n".formatted(i, i))
        .collect(Collectors.joining());
  }

  private static byte[] compress(byte[] bytes) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(output)) {
      gzip.write(bytes);
    }
    return output.toByteArray();
  }

  private Reply post(int server, long sequence, String body) {
    return post(
        server,
        Map.of("Penstock-Producer-Id", "site", "Penstock-Sequence", String.valueOf(sequence)),
        Map.of(),
        body.getBytes(StandardCharsets.UTF_8));
  }

  private Reply post(
      int server, Map<String, String> headers, Map<String, String> options, byte[] body) {
    Upload upload = startUpload(server, headers, options, body);
    IngestResponse response = upload.finish(Runnable::run).join();
    ByteArrayOutputStream document = new ByteArrayOutputStream();
    document.writeBytes(response.body());
    response.remainingPieces().forEachRemaining(document::writeBytes);
    upload.close();
    return new Reply(response.status(), JsonMapper.shared().readTree(document.toByteArray()));
  }

  private Upload startUpload(
      int server, Map<String, String> headers, Map<String, String> options, byte[] body) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.putIfAbsent("Content-Type", "application/x-ndjson");
    Map<String, String> parameters = new HashMap<>(options);
    parameters.put("receipts", "true");
    Upload upload =
        cluster
            .getService(server)
            .startUpload(new IngestRequest(TestCluster.INGESTOR, allHeaders::get, parameters));
    for (int offset = 0; offset < body.length && !upload.isRefused(); offset += 1000) {
      upload.addBytes(ByteBuffer.wrap(body, offset, Math.min(1000, body.length - offset)));
    }
    return upload;
  }
}
