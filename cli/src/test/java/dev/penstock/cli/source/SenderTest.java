package dev.penstock.cli.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.penstock.cli.Main;
import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.OutputBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SenderTest {
  private static final int ROW_COUNT = 300_000;
  private static final Field METER = new Field("meter", FieldType.STRING, false);
  private static final Field VALUE = new Field("value", FieldType.INT, false);
  private static final Field SITE = new Field("site", FieldType.STRING, true);

  @TempDir Path directory;
  private final FakeIngestor ingestor = new FakeIngestor();
  private final List<String> warnings = new ArrayList<>();
  private Map<String, String> options = Map.of();
  private String clusterId = "cluster-1";
  private String token = "token-1";
  private boolean isGrowing;
  private Path file;

  /** Deduplicates as an ingestor does, and can lose the response to an accepted request. */
  private static final class FakeIngestor implements Destination {
    final Map<String, byte[]> requests = new HashMap<>();
    final List<Long> values = new ArrayList<>();
    Schema schema = Schema.of(METER, new Field("value", FieldType.INT, false));
    String keyField = "meter";
    Map<String, String> options = Map.of();
    long lostResponseSequence = -1;
    List<String> lineage = List.of("p.in");
    FieldBinding binding;
    final List<RestoreGap> gaps = new ArrayList<>();
    long nowNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
    final Set<String> rejections = new HashSet<>();
    Fault beforeRequest = () -> {};
    Fault afterRequest = () -> {};
    Batch latestBatch = Batch.fromRows(schema, List.of());

    @Override
    public IngestorLayout fetchLayout() {
      return new IngestorLayout(schema, keyField, 1, options);
    }

    @Override
    public List<RestoreGap> getRestoreGaps() {
      return List.copyOf(gaps);
    }

    @Override
    public List<String> getLineage() {
      return lineage;
    }

    @Override
    public FieldBinding getBinding() {
      return binding;
    }

    @Override
    public long getClusterNanos() {
      return nowNanos;
    }

    @Override
    public boolean probeRequest(String producerId, long sequence) {
      return requests.containsKey(producerId + "/" + sequence);
    }

    /** Takes a backup, and returns the action that restores it an hour later. */
    Runnable takeBackup(String clusterId) {
      Map<String, byte[]> savedRequests = Map.copyOf(requests);
      List<Long> savedValues = List.copyOf(values);
      List<RestoreGap> savedGaps = List.copyOf(gaps);
      List<String> savedLineage = lineage;
      long cutNanos = nowNanos;
      return () -> {
        lineage = savedLineage;
        requests.clear();
        requests.putAll(savedRequests);
        values.clear();
        values.addAll(savedValues);
        gaps.clear();
        gaps.addAll(savedGaps);
        nowNanos += TimeUnit.HOURS.toNanos(1);
        gaps.add(new RestoreGap(cutNanos, nowNanos, clusterId));
      };
    }

    @Override
    public void appendBatch(
        String producerId, long sequence, Batch batch, Map<String, String> ingestorOptions)
        throws IOException {
      beforeRequest.inject();
      String id = producerId + "/" + sequence;
      byte[] body = BatchCodec.encode(batch);
      if (requests.containsKey(id)) {
        assertThat(Arrays.equals(body, requests.get(id))).isTrue();
        return;
      }
      if (!batch.schema().equals(schema)
          || !ingestorOptions.equals(options)
          || rejections.contains(id + Arrays.hashCode(body))) {
        rejections.add(id + Arrays.hashCode(body));
        afterRequest.inject();
        throw new BatchRefusedException("invalid", null);
      }
      requests.put(id, body);
      latestBatch = batch;
      IntStream.range(0, batch.rowCount())
          .forEach(row -> values.add(((Number) batch.getValue(row, 1)).longValue()));
      if (sequence == lostResponseSequence) {
        throw new IOException("connection reset");
      }
      afterRequest.inject();
    }
  }

  private interface Fault {
    void inject() throws IOException;
  }

  @BeforeEach
  void writeFile() throws IOException {
    String rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> "meter-1," + row + "\n")
            .collect(Collectors.joining());
    file = Files.writeString(directory.resolve("readings.txt"), "meter,value\n" + rows);
  }

  private Sender.Result sendFile(boolean again) throws IOException {
    try (CheckpointFile checkpoints =
        new CheckpointDirectory(directory, clusterId, ingestor, token, file)
            .openCheckpoint(again)) {
      return new Sender(ingestor, file, null, options, _ -> {})
          .sendFile(checkpoints, again, isGrowing, warnings::add);
    }
  }

  private void interruptSend() {
    ingestor.lostResponseSequence = 1;
    assertThatThrownBy(() -> sendFile(false))
        .hasMessageContaining("Run the same command to resume");
  }

  private void assertEachRowArrivedOnce() {
    assertThat(ingestor.values.equals(LongStream.range(0, ROW_COUNT).boxed().toList())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster-1", "cluster-2"})
  void sendsWhatARestoreHasLost(String restoredId) throws IOException {
    List<Runnable> restores = new ArrayList<>();
    ingestor.afterRequest = () -> restores.add(ingestor.takeBackup("cluster-1"));
    sendFile(false);
    Files.writeString(file, "meter-1," + ROW_COUNT + "\n", StandardOpenOption.APPEND);
    sendFile(false);
    restores.get(1).run();
    int restoredCount = ingestor.values.size();
    clusterId = restoredId;
    token = "token-2";

    assertThat(sendFile(false))
        .isEqualTo(new Sender.Result(ROW_COUNT + 1 - restoredCount, restoredCount));
    assertThat(restoredCount).isLessThan(ROW_COUNT);
    assertThat(sendFile(false).sentCount()).isZero();
    assertThat(ingestor.values.removeLast()).isEqualTo(ROW_COUNT);
    assertEachRowArrivedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void takesNoExpiredReceiptForALoss(boolean expiresBeforeCut) throws IOException {
    sendFile(false);
    if (expiresBeforeCut) {
      ingestor.nowNanos += TimeUnit.DAYS.toNanos(8);
      ingestor.requests.clear();
    }
    ingestor.takeBackup(clusterId).run();

    assertThat(sendFile(false).sentCount()).isZero();
    ingestor.requests.clear();
    assertThat(sendFile(false).sentCount()).isZero();
  }

  private void growAndSend(int rowCount) throws IOException {
    Files.writeString(
        file,
        IntStream.range(0, rowCount)
            .mapToObj(row -> "m," + row + "\n")
            .collect(Collectors.joining("", "meter,value\n", "")));
    sendFile(false);
    assertThat(ingestor.values).isEqualTo(LongStream.range(0, rowCount).boxed().toList());
  }

  @Test
  void continuesAfterAReturnToTheFirstCluster() throws IOException {
    growAndSend(2);
    ingestor.takeBackup(clusterId).run();
    clusterId = "cluster-2";
    growAndSend(4);
    ingestor.takeBackup(clusterId).run();
    clusterId = "cluster-1";
    growAndSend(5);
  }

  @Test
  void continuesAfterASecondRestoreOfANewerBackup() throws IOException {
    growAndSend(2);
    Runnable restoreOlder = ingestor.takeBackup(clusterId);
    growAndSend(4);
    Runnable restoreNewer = ingestor.takeBackup(clusterId);
    restoreOlder.run();
    growAndSend(6);
    restoreNewer.run();
    growAndSend(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "cluster-1"})
  void findsTheOriginalOfABackupWithoutAClusterId(String originalId) throws IOException {
    clusterId = "unrelated";
    token = "token-0";
    growAndSend(1);
    ingestor.requests.clear();
    ingestor.values.clear();
    clusterId = originalId;
    token = "token-1";
    growAndSend(2);
    Runnable restore = ingestor.takeBackup("");
    growAndSend(4);
    restore.run();
    clusterId = "cluster-2";
    token = "token-2";
    growAndSend(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterRandomRestores(boolean hasRenames) throws IOException {
    Random random = new Random(1);
    List<Runnable> restores = new ArrayList<>();
    for (int rowCount = 1; rowCount <= 40; rowCount++) {
      ingestor.nowNanos += TimeUnit.SECONDS.toNanos(random.nextInt(90));
      restores.add(ingestor.takeBackup(clusterId));
      if (random.nextInt(3) == 0) {
        restores.get(random.nextInt(restores.size())).run();
        clusterId = "cluster-" + random.nextInt(3);
        token = "token-" + random.nextInt(3);
      }
      if (random.nextInt(4) > 0) {
        growAndSend(rowCount);
      }
      if (hasRenames && random.nextInt(3) == 0) {
        renameIngestor();
      }
    }
  }

  /** Histories that diverge can give a period the same name. */
  private void renameIngestor() {
    List<String> lineage = new ArrayList<>(ingestor.lineage);
    lineage.addFirst("p.renamed#" + lineage.size());
    ingestor.lineage = lineage;
  }

  @Test
  void resumesAfterARename() throws IOException {
    interruptSend();
    renameIngestor();
    renameIngestor();
    assertThat(sendFile(false).skippedCount()).isPositive();
    assertEachRowArrivedOnce();
  }

  @Test
  void continuesWhatAnEarlierReleaseSentAfterARename() throws IOException {
    growAndSend(2);
    ingestor.requests.clear();
    ingestor.values.clear();
    ingestor.lineage = List.of("p.new");
    growAndSend(3);
    try (var paths = Files.newDirectoryStream(directory, "*.{requests,roots}")) {
      for (Path path : paths) {
        Files.delete(path);
      }
    }
    ingestor.lineage = List.of("p.new#2", "p.in", "p.new");

    growAndSend(4);
  }

  /** Leaves only the files that the {@code send} of 0.4.0 writes, and restores with a new token. */
  private void restoreArchiveOfEarlierRelease(Runnable restore) throws IOException {
    try (var paths = Files.newDirectoryStream(directory, "*.{requests,roots}")) {
      for (Path path : paths) {
        Files.delete(path);
      }
    }
    restore.run();
    clusterId = "cluster-2";
    token = "token-2";
  }

  @Test
  void findsTheCheckpointOfAnEarlierReleaseWithANewToken() throws IOException {
    growAndSend(2);
    restoreArchiveOfEarlierRelease(ingestor.takeBackup(""));
    growAndSend(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void needsTheOriginalOfAFileWhoseReceiptsHaveExpired(boolean hasRecentFile) throws IOException {
    Path oldFile = file;
    growAndSend(2);
    ingestor.nowNanos += TimeUnit.DAYS.toNanos(8);
    ingestor.requests.clear();
    Path recentFile = Files.writeString(directory.resolve("recent.csv"), "meter,value\nm,7\n");
    file = recentFile;
    sendFile(false);
    restoreArchiveOfEarlierRelease(ingestor.takeBackup(""));
    file = oldFile;

    String refusal = catchThrowable(() -> sendFile(false)).getMessage();
    assertThat(refusal).contains("clusterIds=[cluster-1]");
    if (hasRecentFile) {
      file = recentFile;
      assertThat(sendFile(false).sentCount()).isZero();
      file = oldFile;
    } else {
      Files.writeString(
          Path.of(refusal.replaceFirst("(?s).* to (\\S+\\.original).*", "$1")), "cluster-1\n");
    }

    assertThat(sendFile(false)).isEqualTo(new Sender.Result(0, 2));
  }

  @Test
  void checksOnlyTheUnsentRecordsAgainstTheBinding() throws IOException {
    Files.writeString(file, "meter,value\nother,0\n");
    sendFile(false);
    ingestor.binding = new FieldBinding("meter", "m");
    Files.writeString(file, "meter,value\nother,0\nm,1\nother,2\n");
    assertThatThrownBy(() -> sendFile(false))
        .hasMessageEndingWith("record 3 has another value\nNothing was sent.");
    Files.writeString(file, "meter,value\nother,0\nm,1\nm,2\n");
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(2, 1));
  }

  @Test
  void refusesToGuessWhatARestoreHasLostOfAnEarlierRelease() throws IOException {
    Runnable restore = ingestor.takeBackup(clusterId);
    sendFile(false);
    try (var journals = Files.newDirectoryStream(directory, "*.requests")) {
      Files.delete(journals.iterator().next());
    }
    restore.run();

    assertThatThrownBy(() -> sendFile(false)).hasMessageContaining("restored from a backup");
    sendFile(true);
    assertThat(sendFile(false).sentCount()).isZero();
    assertEachRowArrivedOnce();
  }

  @Test
  void resumesAfterALostResponseWithoutDuplicates() throws IOException {
    interruptSend();
    assertThat(sendFile(false).skippedCount()).isPositive();
    assertEachRowArrivedOnce();
  }

  @Test
  void sendsOnlyTheNewRecordsOfAFileThatHasGrown() throws IOException {
    String content = Files.readString(file);
    Files.writeString(file, content.substring(0, content.indexOf("\nmeter-1,1000\n")));
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(1000, 0));
    Files.writeString(file, content);
    interruptSend();
    sendFile(false);
    assertEachRowArrivedOnce();
  }

  @Test
  void continuesAfterALineThatWasSentIncomplete() throws IOException {
    Files.writeString(file, "meter,value\nm,1");
    sendFile(false);
    Files.writeString(file, "meter,value\nm,15\nm,16\n");
    sendFile(false);
    assertThat(ingestor.values).containsExactly(1L, 15L, 16L);
    assertThat(warnings)
        .satisfiesExactly(
            first -> assertThat(first).startsWith("The last line has no line end, and is sent"),
            second -> assertThat(second).startsWith("Record 1 was sent while"));
  }

  @Test
  void waitsForTheLineEndOfAFileThatIsOpenForWriting() throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.append("meter,value\nm,14\nm,1").flush();
      sendFile(false);
      assertThat(warnings).singleElement().asString().startsWith("The last line is not sent");
      writer.append("5\n");
    }
    sendFile(false);
    assertThat(ingestor.values).containsExactly(14L, 15L);
  }

  @Test
  void waitsForALineThatIsContinuedDuringTheCheck() throws IOException {
    Files.writeString(file, "meter,value\nm,14\nm,1");
    Consumer<String> completeLine =
        _ ->
            assertThatCode(() ->
                    Files.writeString(file, "meter,value\nm,14\nm,15\n", StandardOpenOption.WRITE))
                .doesNotThrowAnyException();
    try (CheckpointFile checkpoints =
        new CheckpointDirectory(directory, clusterId, ingestor, token, file)
            .openCheckpoint(false)) {
      new Sender(ingestor, file, null, options, completeLine)
          .sendFile(checkpoints, false, false, warnings::add);
    }
    sendFile(false);
    assertThat(ingestor.values).containsExactly(14L, 15L);
  }

  @Test
  void continuesBelowATitleThatAnEarlierReleaseAccepted() throws IOException {
    Files.writeString(file, "Site;4711\nmeter,value\nm,1\n");
    assertThatThrownBy(() -> new Sender(ingestor, file, null, options, _ -> {}).sendStream())
        .hasMessageContaining("headerLine=2");
    writeVersion1Checkpoint();
    for (long value : List.of(2L, 3L)) {
      Files.writeString(file, "m," + value + "\n", StandardOpenOption.APPEND);
      sendFile(false);
    }
    assertThat(ingestor.values).containsExactly(2L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"timeZone, America/New_York", "timeFormat, yyyy-MM-dd HH:mmXXX"})
  void continuesWithAnOptionThatSentRowsNeedSinceAnUpgrade(String name, String value)
      throws IOException {
    ingestor.schema = Schema.of(METER, VALUE, new Field("time", FieldType.TIMESTAMP, false));
    Files.writeString(file, "meter,value,time\nm,1,2026-01-05 02:00-05:00\n");
    writeVersion1Checkpoint();
    Files.writeString(file, "m,2,2026-01-05 03:00-05:00\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> sendFile(false)).hasMessageContaining(name);
    options = Map.of(name, value);
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(1, 1));
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(0, 2));
    assertThat(ingestor.values).containsExactly(2L);
  }

  @Test
  void resendsAFileIfAnAddedTimeZoneCanChangeItsZoneNames() throws IOException {
    ingestor.schema = Schema.of(METER, VALUE, new Field("time", FieldType.TIMESTAMP, false));
    Files.writeString(file, "meter,value,time\nm,1,2026-01-02 08:00 PST\n");
    options = Map.of("timeFormat", "yyyy-MM-dd HH:mm z");
    sendFile(false);
    options = Map.of("timeFormat", "yyyy-MM-dd HH:mm z", "timeZone", "Asia/Manila");
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(1, 0));
  }

  @Test
  void continuesAfterATimeZoneIsAddedThatChangesNoZoneName() throws IOException {
    ingestor.schema = Schema.of(METER, VALUE, new Field("time", FieldType.TIMESTAMP, false));
    String winterRows = "meter,value,time\nm,1,2026-03-28 08:00 GMT\n";
    Files.writeString(file, winterRows);
    options = Map.of("timeFormat", "yyyy-MM-dd HH:mm z");
    sendFile(false);
    Files.writeString(file, winterRows + "m,2,2026-03-29 08:00 BST\n");
    options = Map.of("timeFormat", "yyyy-MM-dd HH:mm z", "timeZone", "Europe/London");
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(1, 1));
  }

  @Test
  void replacesAMigratedCheckpointByOneThatTheEarlierReleaseRefuses() throws IOException {
    Files.writeString(file, "meter,value\nm,1\n");
    Path path = writeVersion1Checkpoint();
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(0, 1));
    assertThat(path).hasContent("{\"version\":2}");
  }

  @Test
  void sendsOnlyTheGrowthAfterARunOnACheckpointWithoutAnExtent() throws IOException {
    Files.writeString(file, "meter,value\nm,1\n");
    Path path = writeVersion1Checkpoint();
    Files.writeString(path, Files.readString(path).replaceFirst(",\"extent\":[^}]*}", ""));
    sendFile(false);
    Files.writeString(file, "m,2\n", StandardOpenOption.APPEND);
    sendFile(false);
    assertThat(ingestor.values).containsExactly(2L);
  }

  @Test
  void leavesAFileThatTheEarlierReleaseRefusesAfterAFirstSend() throws IOException {
    sendFile(false);
    assertThat(
            directory.resolve(SourceFile.hashText("token-1\np.in\n" + file.toRealPath()) + ".json"))
        .hasContent("{\"version\":2}");
  }

  @Test
  void sendsAllOfAFileThatIsReplacedDuringAResumedRun() throws IOException {
    Files.writeString(file, "meter,value\nm,1\n");
    ingestor.lostResponseSequence = 0;
    assertThatThrownBy(() -> sendFile(false)).hasMessageContaining("connection reset");
    ingestor.lostResponseSequence = -1;
    ingestor.beforeRequest = () -> Files.writeString(file, "meter,value\nm,2\nm,3\n");
    assertThatThrownBy(() -> sendFile(false)).hasMessageContaining("overwritten");
    sendFile(false);
    assertThat(ingestor.values).containsExactly(1L, 2L, 3L);
  }

  /** Records {@code file}, which has one record, as sent by release 0.2.0. */
  private Path writeVersion1Checkpoint() throws IOException {
    return Files.writeString(
        directory.resolve(SourceFile.hashText("token-1\np.in\n" + file.toRealPath()) + ".json"),
        """
        {"version":1,"contentHash":"%s","producerId":"a","schema":%s,"batchCount":1,"recordCount":1,
         "complete":true,"extent":{"firstRecord":0,"byteCount":%d}}
        """
            .formatted(
                SourceFile.hashText("csv{series=meter}" + Files.readString(file)),
                JsonMapper.shared().writeValueAsString(ingestor.schema),
                Files.size(file)));
  }

  @Test
  void waitsForTheLineEndOfAnIdleFileOnlyIfItIsDeclaredGrowing() throws IOException {
    isGrowing = true;
    Files.writeString(file, "meter,value\nm,14\nm,1");
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(1, 0));
    Files.writeString(file, "5\nm,16", StandardOpenOption.APPEND);
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(1, 1));
    isGrowing = false;
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(1, 2));
    assertThat(ingestor.values).containsExactly(14L, 15L, 16L);
  }

  @Test
  void decodesOnlyTheUnsentRecordsUnderTheIngestorsNewOptions() throws IOException {
    ingestor.options = Map.of("decimal", "comma");
    Files.writeString(file, "meter;value\nm;1.000,0\n");
    sendFile(false);
    Files.writeString(file, "m;2.000\n", StandardOpenOption.APPEND);
    ingestor.beforeRequest = () -> ingestor.options = Map.of("decimal", "point");
    sendFile(false);
    assertThat(ingestor.values).containsExactly(1000L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "NA", "12"})
  void sendsALastValueThatIsShorterThanTheOthers(String text) throws IOException {
    ingestor.schema = Schema.of(METER, VALUE, new Field("kwh", FieldType.DOUBLE, true));
    Files.writeString(file, "meter,value,kwh\n" + "m,1,1.50\n".repeat(8) + "m,2," + text);
    Files.setLastModifiedTime(file, FileTime.fromMillis(System.currentTimeMillis() - 60_000));
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(9, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesFromACheckpointOfVersion1AfterAKeyChange(boolean hasExtent) throws IOException {
    clusterId = "";
    interruptSend();
    Path path =
        directory.resolve(SourceFile.hashText("token-1\np.in\n" + file.toRealPath()) + ".json");
    JsonNode current = JsonMapper.shared().readTree(Files.readString(path));
    Files.writeString(
        path,
        """
        {"version":1,"contentHash":"%s","producerId":%s,"schema":%s,"batchCount":1,"recordCount":%s,"complete":false%s}
        """
            .formatted(
                SourceFile.hashText("csv{series=meter}" + Files.readString(file)),
                current.get("producerId"),
                current.get("schema"),
                current.get("recordCount"),
                hasExtent
                    ? ",\"extent\":{\"firstRecord\":0,\"byteCount\":" + Files.size(file) + "}"
                    : ""));
    ingestor.keyField = "value";
    clusterId = "cluster-1";
    sendFile(false);
    clusterId = "";
    sendFile(false);
    assertEachRowArrivedOnce();
  }

  @Test
  void sendsAFileToAnotherCluster() throws IOException {
    sendFile(false);
    clusterId = "cluster-2";
    assertThat(sendFile(false).sentCount()).isEqualTo(ROW_COUNT);
  }

  @Test
  void resumesAnInterruptedResend() throws IOException {
    ingestor.lostResponseSequence = 1;
    assertThatThrownBy(() -> sendFile(true)).hasMessageContaining("Run the same command");
    sendFile(true);
    assertEachRowArrivedOnce();
  }

  @Test
  void sendsNothingIfARecordIsTooLarge() throws IOException {
    Files.writeString(file, "m".repeat(3 << 20) + ",1\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> sendFile(false)).hasMessageStartingWith("Record 300001 is too large");
    assertThat(ingestor.values).isEmpty();
  }

  @Test
  void splitsBlocksThatExceedTheLimitsOfARequest() throws IOException {
    List<Field> fields = new ArrayList<>(List.of(METER, VALUE));
    IntStream.range(0, 120)
        .forEach(index -> fields.add(new Field("f" + index, FieldType.INT, true)));
    ingestor.schema = new Schema(fields);
    ingestor.afterRequest =
        () ->
            assertThat(ingestor.latestBatch.getSizeBytes())
                .isLessThanOrEqualTo(Decoder.MAX_BATCH_BYTES);
    interruptSend();
    sendFile(false);
    assertEachRowArrivedOnce();
  }

  @Test
  void stopsIfTheFileIsOverwrittenDuringTheSend() throws IOException {
    String content = Files.readString(file).replace("meter-1,299999", "meter-1,777777");
    ingestor.afterRequest = () -> Files.writeString(file, content, StandardOpenOption.WRITE);
    assertThatThrownBy(() -> sendFile(false)).hasMessageContaining("overwritten");
    assertThat(ingestor.values.contains(777777L)).isFalse();
  }

  @Test
  void sendsNewRecordsAlthoughSentOnesNoLongerFitTheSchema() throws IOException {
    Files.writeString(file, "{\"meter\":\"m\",\"value\":1}\n");
    sendFile(false);
    ingestor.schema = Schema.of(METER, VALUE, new Field("site", FieldType.STRING, false));
    Files.writeString(
        file, "{\"meter\":\"m\",\"value\":2,\"site\":\"a\"}\n", StandardOpenOption.APPEND);
    sendFile(false);
    assertThat(ingestor.values).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "csv,true",
    "json,true",
    "avro,true",
    "influx,true",
    "csv,false",
    "json,false",
    "avro,false",
    "influx,false"
  })
  void decodesAFieldThatIsAddedDuringTheSend(String format, boolean isStream) throws IOException {
    Schema extended = Schema.of(METER, VALUE, SITE);
    try (OutputStream output = Files.newOutputStream(file)) {
      for (long value = 0; value < 30; value++) {
        OutputBuffer body = new OutputBuffer();
        Formats.getByName(format)
            .createEncoder(extended)
            .encodeBatch(
                Batch.fromRows(extended, List.of(List.of("m".repeat(50_000), value, "east"))),
                body);
        output.write(body.toByteArray());
      }
    }
    ingestor.afterRequest = () -> ingestor.schema = extended;
    Sender sender = new Sender(ingestor, file, format, Map.of("ignoreUnknown", "true"), _ -> {});
    try (CheckpointFile checkpoints = new CheckpointFile(directory, "checkpoint")) {
      var _ =
          isStream
              ? sender.sendStream()
              : sender.sendFile(checkpoints, false, false, warnings::add);
    }
    assertThat(ingestor.values).isEqualTo(LongStream.range(0, 30).boxed().toList());
    assertThat(ingestor.latestBatch.getValue(0, 2)).isEqualTo("east");
  }

  @Test
  void continuesAStreamWhoseRecordsGainAnAddedField() throws IOException {
    Files.writeString(
        file, "[{\"meter\":\"m\",\"value\":1},{\"meter\":\"m\",\"value\":2,\"site\":\"a\"}]");
    Sender sender = new Sender(ingestor, file, null, Map.of(), _ -> {});
    ingestor.schema = Schema.of(METER, VALUE, SITE);
    sender.sendStream();
    assertThat(ingestor.values).containsExactly(1L, 2L);
  }

  @Test
  void refusesAnOptionThatTheLocaleCouldNotDecode() {
    StringWriter errors = new StringWriter();
    String[] arguments = {
      "send", "p.in", "-", "--cluster", directory.toString(), "-o", "constant.meter=H\ufffdfen"
    };
    assertThat(Main.createCommandLine(arguments).setErr(new PrintWriter(errors)).execute(arguments))
        .isPositive();
    assertThat(errors.toString()).contains("LC_ALL");
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sendsEachRecordOnceAfterGeneratedEvents(int seed) throws IOException {
    Random random = new Random(seed);
    Schema original = ingestor.schema;
    List<Schema> schemas =
        List.of(
            original,
            Schema.of(METER, VALUE, SITE),
            Schema.of(METER, new Field("value", FieldType.DOUBLE, false)),
            Schema.of(METER, VALUE, new Field("absent", FieldType.INT, false)));
    boolean isCsv = seed % 2 == 0;
    options = Map.of("ignoreUnknown", "true");
    String site = "s".repeat(10_000);
    String content =
        LongStream.range(0, 600)
            .mapToObj(value ->
                isCsv
                    ? "m," + site + "," + value + "\n"
                    : "{\"meter\":\"m\",\"site\":\"" + site + "\",\"value\":" + value + "}\n")
            .collect(Collectors.joining("", isCsv ? "meter,site,value\n" : "", ""));
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.append(content, 0, 1_500_000).flush();
      Fault event =
          () -> {
            int length = (int) Files.size(file);
            switch (random.nextInt(8)) {
              case 0, 1 ->
                  writer
                      .append(
                          content,
                          length,
                          Math.min(content.length(), length + random.nextInt(1_500_000)))
                      .flush();
              case 2 -> ingestor.schema = schemas.get(random.nextInt(schemas.size()));
              case 3 -> ingestor.schema = original;
              case 4 -> token = "token-" + random.nextInt();
              case 5 -> ingestor.keyField = random.nextBoolean() ? "meter" : "value";
              default -> {}
            }
          };
      ingestor.beforeRequest =
          () -> {
            event.inject();
            if (random.nextInt(4) == 0) {
              throw new IOException("connection reset");
            }
          };
      ingestor.afterRequest = ingestor.beforeRequest;
      for (int run = 0; run < 15; run++) {
        event.inject();
        try {
          sendFile(false);
        } catch (IOException e) {
          assertThat(e.getMessage()).containsAnyOf("connection reset", "absent");
        }
      }
      writer.append(content, (int) Files.size(file), content.length());
    }
    ingestor.beforeRequest = () -> {};
    ingestor.afterRequest = () -> {};
    ingestor.schema = original;
    sendFile(false);
    assertThat(ingestor.values).isEqualTo(LongStream.range(0, 600).boxed().toList());
  }

  @Test
  void resumesAcrossASchemaChange() throws IOException {
    interruptSend();
    ingestor.schema = Schema.of(METER, new Field("value", FieldType.DOUBLE, false));
    sendFile(false);
    assertEachRowArrivedOnce();
  }

  @Test
  void refusesToResumeAChangedFile() throws IOException {
    interruptSend();
    Files.writeString(file, "meter,value\nmeter-2,1\n");
    assertThatThrownBy(() -> sendFile(false)).hasMessageContaining("--again");
  }

  @Test
  void sendsAFinishedFileAgainOnlyOnRequest() throws IOException {
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(ROW_COUNT, 0));
    assertThat(sendFile(false)).isEqualTo(new Sender.Result(0, ROW_COUNT));
    assertEachRowArrivedOnce();
    assertThat(sendFile(true)).isEqualTo(new Sender.Result(ROW_COUNT, 0));
    assertThat(ingestor.values.size()).isEqualTo(2 * ROW_COUNT);
  }

  @Test
  void sendsNothingIfTheLastLineIsInvalid() throws IOException {
    Files.writeString(file, "meter-2,high\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> sendFile(false))
        .hasMessageStartingWith("line 300002, column 2")
        .hasMessageEndingWith("Nothing was sent.");
    assertThat(ingestor.values).isEmpty();
  }

  @Test
  void statesHowMuchOfAStreamWasSent() throws IOException {
    Files.writeString(file, "meter-2,high\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> new Sender(ingestor, file, null, Map.of(), _ -> {}).sendStream())
        .hasMessageContaining("The first %d records were sent", ingestor.values.size());
  }

  @Test
  void readsGzipAndRecognizesJson() throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(" [{\"meter\": \"a\", \"value\": 7}]".getBytes(StandardCharsets.UTF_8));
    }
    sendFile(false);
    assertThat(ingestor.values).containsExactly(7L);
  }
}
