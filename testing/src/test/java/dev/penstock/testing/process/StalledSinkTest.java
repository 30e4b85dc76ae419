package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes around a sink that withholds its acknowledgements. */
final class StalledSinkTest extends ClusterFixture {
  private static final double STALL_SECONDS = 30;
  private static final long BUFFERED_MIB = 64;
  private static final long MEASURED_MIB = 128;
  private static final int RECORDS_PER_MIB = 1024;
  private static final long MAX_GROWTH_BYTES = (MEASURED_MIB << 20) / 16;
  private static final int MAX_PERIOD_COUNT = 4;

  /** An emitter's largest window, and the entry that exceeds it. */
  private static final long MAX_IN_FLIGHT_MIB = 17;

  /**
   * How full the emitter's window is depends on what it has read before its sink counts as stalled.
   */
  private record HeapSample(List<Long> liveBytes, long inFlightBytes, List<String> primaries) {
    long sumBytesOutsideWindow() {
      return liveBytes.stream().mapToLong(Long::longValue).sum() - inFlightBytes;
    }
  }

  StalledSinkTest() {
    super(3, 3);
  }

  @Test
  void activatesChangesAndKeepsTheBacklogDuringAStallOfThirtySeconds() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    String stalled = pipeline.getId("stalled");
    sink.setMode(stalled, RecordingSink.Mode.STALL);
    pipeline
        .putEmitter(createChange(), "stalled", "relay", stalled, "json", "timeout: 300s")
        .commit();
    pipeline.waitForDelivery();

    assertThat(listGatedNodes(pipeline.putEmitter(createChange(), "stalled", "csv").commit()))
        .containsExactly(stalled);
    pipeline.waitForDelivery();
    pipeline.editTag(createChange()).commit();
    pipeline.waitForDelivery();
    Change removal = pipeline.removeEmitter(createChange(), "stalled");
    assertThat(listGatedNodes(removal.commit())).containsExactly(stalled);
    assertFlatMemoryWhileABacklogGrows("data-1", "data-1");
    waitUntil(
        "the stall has lasted long enough",
        () -> {
          pipeline.waitForDelivery();
          return cluster.getNode(stalled).path("backlogAgeSeconds").asDouble() >= STALL_SECONDS;
        });

    assertThat(removal.getState()).isEqualTo("active");
    assertThat(cluster.getNode(stalled).path("backlogRecords").asLong()).isPositive();
    assertThat(pipeline.getSource().getBackpressureCount()).isZero();
    sink.setMode(stalled, RecordingSink.Mode.ACCEPT);
    removal.waitUntilRetired();
    assertThat(sink.getRows(stalled)).extracting(RecordingSink.Row::format).contains("json", "csv");
  }

  @ParameterizedTest
  @CsvSource({"data-2, data-2", "data-1, data-2"})
  void keepsTheBacklogOfARemoteOrMovedEmitterOnDisk(String firstServer, String secondServer)
      throws IOException {
    assertFlatMemoryWhileABacklogGrows(firstServer, secondServer);
  }

  @Test
  void neverSendsANewTokenToTheOldUrl() throws IOException {
    writeSecrets("old", "new");
    CheckedPipeline pipeline = startPipeline();
    String oldPath = pipeline.getId("old");
    String newPath = pipeline.getId("new");
    sink.setMode(oldPath, RecordingSink.Mode.FORBID);
    pipeline
        .putEmitter(createChange(), "moved", "relay", oldPath, "json", "token: {file: old}")
        .commit();
    waitUntil(
        "the status has the response",
        () -> cluster.getNode(pipeline.getId("moved")).path("error").asString("").contains("403"));
    pipeline
        .putEmitter(createChange(), "moved", "relay", newPath, "json", "token: {file: new}")
        .commit();
    cluster.restartServer(cluster.getPrimary(pipeline.getId("moved")));
    sink.setMode(oldPath, RecordingSink.Mode.ACCEPT);

    pipeline.verifyDeliveries();
    assertThat(sink.getRows(oldPath))
        .extracting(RecordingSink.Row::authorization)
        .containsOnly("Bearer old");
    assertThat(sink.getRows(newPath))
        .extracting(RecordingSink.Row::authorization)
        .containsOnly("Bearer new");
  }

  @Test
  void appliesEachSinkSettingToTheBacklogWithoutAGate() throws IOException {
    writeSecrets("first", "second");
    CheckedPipeline pipeline = startPipeline();
    String path = pipeline.getId("out");
    sink.setMode(path, RecordingSink.Mode.PARTIAL);
    for (String properties : List.of("token: {file: first}", "token: {file: second}")) {
      assertThat(
              listGatedNodes(
                  pipeline
                      .putEmitter(createChange(), "out", "relay", path, "json", properties)
                      .commit()))
          .isEmpty();
      String authorization = properties.contains("first") ? "Bearer first" : "Bearer second";
      waitUntil(
          "a retry has " + properties,
          () ->
              sink.getRows(path).stream()
                  .anyMatch(row -> row.authorization().equals(authorization)));
    }
    pipeline.editTag(createChange()).commit();
    sink.setMode(path, RecordingSink.Mode.ACCEPT);
  }

  @Test
  void sendsEachRecordWithTheLiteralHeadersOfItsRevision() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    String path = pipeline.getId("out");
    sink.setMode(path, RecordingSink.Mode.PARTIAL);
    waitUntil("a record is retried", () -> sink.getRows(path).size() > sink.countDistinctIds(path));
    pipeline
        .editTag(
            pipeline.putEmitter(
                createChange(), "out", "relay", path, "json", "headers: {X-Region: north}"))
        .commit();
    sink.setMode(path, RecordingSink.Mode.ACCEPT);
    waitUntil(
        "a record has the header",
        () -> sink.getRows(path).stream().anyMatch(row -> row.region().equals("north")));
    String firstRevision = sink.getRows(path).getFirst().fields().get("_revision");
    assertThat(sink.getRows(path))
        .allMatch(
            row -> row.region().isEmpty() == row.fields().get("_revision").equals(firstRevision));
  }

  @Test
  void keepsOrderWhenAnEmitterIsRenamedAndFailsOverAfterAPartlyAcceptedBatch() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    String path = pipeline.getId("out");
    sink.setMode(path, RecordingSink.Mode.PARTIAL);
    pipeline.waitForReceipts();
    pipeline
        .putEmitter(
            pipeline.removeEmitter(createChange(), "out"), "renamed", "relay", path, "csv", "")
        .commit();
    pipeline.waitForReceipts();
    cluster.killServer(cluster.getPrimary(path));
    pipeline.waitForReceipts();
    sink.setMode(path, RecordingSink.Mode.ACCEPT);
    pipeline.waitForDelivery();
  }

  @Test
  void keepsTheBacklogWhenEveryServerFirstStartsWithAnInvalidConfiguration() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    sink.setMode(pipeline.getId("out"), RecordingSink.Mode.FORBID);
    pipeline.waitForReceipts();
    for (String server : cluster.listServers("data")) {
      Path file = cluster.getConfigFile(server);
      String valid = Files.readString(file);
      Files.writeString(file, valid + "unknownProperty: 1\n");
      cluster.killServer(server);
      cluster.launchServer(server);
      waitUntil(
          server + " names the property",
          () ->
              cluster.readLog(server).contains("unknownProperty")
                  && cluster.findProcess(server).isEmpty());
      Files.writeString(file, valid);
    }
    sink.setMode(pipeline.getId("out"), RecordingSink.Mode.ACCEPT);
  }

  /**
   * The first part of the backlog fills the bounded buffers, and the second must stay on disk. The
   * emitter is on {@code firstServer}, and then on {@code secondServer}.
   */
  private void assertFlatMemoryWhileABacklogGrows(String firstServer, String secondServer)
      throws IOException {
    String name = allocatePipelineName();
    String emitterId = name + ".out";
    sink.setMode(emitterId, RecordingSink.Mode.STALL);
    String pinnedEmitter = formatEmitter("in", emitterId, "json") + ", server: ";
    createChange()
        .putNode(
            name + ".in",
            "kind: ingestor, key: key, schema: {key: string, padding: string}, server: data-1")
        .putNode(emitterId, pinnedEmitter + firstServer)
        .commit();

    long slownessCount = cluster.countSlownessReports("data-\\d+");
    waitUntil("the emitter is on its pin", () -> cluster.getPrimary(emitterId).equals(firstServer));

    postMebibytes(name + ".in", 0, BUFFERED_MIB);
    HeapSample before = sampleHeaps(name);
    if (!secondServer.equals(firstServer)) {
      createChange().putNode(emitterId, pinnedEmitter + secondServer).commit();
      waitUntil("the emitter has moved", () -> cluster.getPrimary(emitterId).equals(secondServer));
    }
    postMebibytes(name + ".in", BUFFERED_MIB, BUFFERED_MIB + MEASURED_MIB);
    HeapSample after = sampleHeaps(name);
    // A slow server's primaries fill the buffers of others. A backlog would grow in every period.
    long endSequence = BUFFERED_MIB + MEASURED_MIB;
    for (int periodCount = 1;
        periodCount < MAX_PERIOD_COUNT
            && after.sumBytesOutsideWindow() - before.sumBytesOutsideWindow() >= MAX_GROWTH_BYTES
            && cluster.countSlownessReports("data-\\d+") > slownessCount;
        periodCount++) {
      waitUntil(
          "the nodes are on their pins",
          () ->
              cluster.getPrimary(name + ".in").equals("data-1")
                  && cluster.getPrimary(emitterId).equals(secondServer));
      slownessCount = cluster.countSlownessReports("data-\\d+");
      before = sampleHeaps(name);
      postMebibytes(name + ".in", endSequence, endSequence + MEASURED_MIB);
      endSequence += MEASURED_MIB;
      after = sampleHeaps(name);
    }
    assertThat(after.inFlightBytes()).isLessThanOrEqualTo(MAX_IN_FLIGHT_MIB << 20);
    assertThat(after.sumBytesOutsideWindow() - before.sumBytesOutsideWindow())
        .as("before=%s, after=%s", before, after)
        .isLessThan(MAX_GROWTH_BYTES);
    assertThat(cluster.getNode(emitterId).path("backlogRecords").asLong())
        .isEqualTo(endSequence * RECORDS_PER_MIB);

    createChange().deleteNode(emitterId).commit();
    cluster.runConfirmed("backlog discard " + emitterId);
  }

  private void postMebibytes(String ingestorId, long firstSequence, long endSequence)
      throws IOException {
    String line =
        "{\"key\":\"k\",\"padding\":\"%s\"}\n".formatted("x".repeat((1 << 20) / RECORDS_PER_MIB));
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      assertThat(postRecords(ingestorId, sequence, line.repeat(RECORDS_PER_MIB)).statusCode())
          .isEqualTo(200);
    }
  }

  private HeapSample sampleHeaps(String pipeline) throws IOException {
    List<Long> liveBytes = new ArrayList<>();
    for (String server : cluster.listServers("data")) {
      liveBytes.add(cluster.measureLiveHeapBytes(server));
    }
    long sentCount =
        cluster
            .getDocument("/v1/status?pipeline=" + pipeline)
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("id").asString().equals(pipeline + ".out"))
            .mapToLong(node -> node.path("inputRecords").asLong())
            .sum();
    return new HeapSample(
        liveBytes,
        (sentCount << 20) / RECORDS_PER_MIB,
        List.of(cluster.getPrimary(pipeline + ".in"), cluster.getPrimary(pipeline + ".out")));
  }

  private void writeSecrets(String... names) throws IOException {
    for (String name : names) {
      Files.writeString(cluster.directory.resolve("secrets").resolve(name), name);
    }
  }
}
