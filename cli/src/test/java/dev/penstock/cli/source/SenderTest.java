package dev.penstock.cli.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.client.IngestorLayout;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.core.format.FormatException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SenderTest {
  private static final int ROW_COUNT = 300_000;
  private static final Field METER = new Field("meter", FieldType.STRING, false);

  @TempDir Path directory;
  private final FakeIngestor ingestor = new FakeIngestor();
  private Path file;

  /** Deduplicates as an ingestor does, and can lose the response to an accepted request. */
  private static final class FakeIngestor implements Destination {
    final Map<String, byte[]> requests = new HashMap<>();
    final List<Long> values = new ArrayList<>();
    Schema schema = Schema.of(METER, new Field("value", FieldType.INT, false));
    long lostResponseSequence = -1;

    @Override
    public IngestorLayout fetchLayout() {
      return new IngestorLayout(schema, "meter", 1);
    }

    @Override
    public void appendBatch(String producerId, long sequence, Batch batch) throws IOException {
      byte[] earlier = requests.get(producerId + "/" + sequence);
      if (earlier != null) {
        assertThat(BatchCodec.encode(batch)).isEqualTo(earlier);
        return;
      }
      if (!batch.schema().equals(schema)) {
        throw new FormatException("stale schema");
      }
      requests.put(producerId + "/" + sequence, BatchCodec.encode(batch));
      IntStream.range(0, batch.rowCount())
          .forEach(row -> values.add(((Number) batch.getValue(row, 1)).longValue()));
      if (sequence == lostResponseSequence) {
        throw new IOException("connection reset");
      }
    }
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
    try (CheckpointFile checkpoints = new CheckpointFile(directory, "checkpoint")) {
      return new Sender(ingestor, file, null, Map.of(), _ -> {}).sendFile(checkpoints, again);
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
  void refusesAFileWhoseLastLineWasSentIncomplete() throws IOException {
    Files.writeString(file, "meter,value\nm,1");
    sendFile(false);
    Files.writeString(file, "meter,value\nm,15\nm,16\n");
    assertThatThrownBy(() -> sendFile(false))
        .hasMessageContaining("Record 1 was sent while its line was incomplete");
  }

  @Test
  void resumesFromACheckpointWithoutAnExtent() throws IOException {
    interruptSend();
    Path checkpoint = directory.resolve("checkpoint.json");
    Files.writeString(
        checkpoint, Files.readString(checkpoint).replaceFirst(",\"extent\":\\{.*?}", ""));
    assertThat(checkpoint).content().doesNotContain("extent");
    sendFile(false);
    assertEachRowArrivedOnce();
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
    Files.writeString(file, "meter-2,1\n", StandardOpenOption.APPEND);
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
