package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.Decoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SourceWriterTest {
  private static final Schema SCHEMA =
      Schema.of(new Field("a", FieldType.STRING, false), new Field("b", FieldType.STRING, false));
  private static final PacketHeader REDELIVERY = new PacketHeader(10, true, 0);

  @Test
  void decodesEachMessageAsIfItWereAlone() {
    SourceConnection.Submission submission =
        submitMessages(
            "{'a':'1','b':''}",
            "{'a':'2','b':'','ignored':{'x':{}",
            "{}}}",
            "",
            "{'a':'3','b':''}{'a':'4','b':''}",
            "[{'a':'5','b':''}]",
            "{'a':'6','b':''}");
    Batch batch = submission.parts().getFirst().batch();
    assertThat(IntStream.range(0, batch.rowCount()).mapToObj(row -> batch.getValue(row, 0)))
        .containsExactly("1", "3", "4", "5", "6");
    assertThat(submission.undecodables()).hasSize(2);
  }

  @Test
  void givesEqualIdentitiesOnlyToEqualFields() {
    long[] hashes =
        submitMessages("{'a':'xy','b':'z'}", "{'a':'x','b':'yz'}", "{'b':'z', 'a':'xy'}")
            .parts()
            .getFirst()
            .identities();
    assertThat(Arrays.copyOfRange(hashes, 0, 2))
        .isEqualTo(Arrays.copyOfRange(hashes, 4, 6))
        .isNotEqualTo(Arrays.copyOfRange(hashes, 2, 4));
  }

  @Test
  void dropsARedeliveredMessageThatTheCurrentSchemaWouldRefuse() {
    String[] messages = {"{'a':'1','b':'x'}", "{'a':'2'}"};
    SourceConnection.Submission first = submitMessages(messages);
    Schema changed = Schema.of(SCHEMA.getField(0), new Field("b", FieldType.INT, false));

    SourceConnection.Submission second =
        submitMessages(changed, first.messageHashes(), REDELIVERY, messages);

    assertThat(second.parts()).isEmpty();
    assertThat(first.undecodables()).hasSize(1);
    assertThat(second.undecodables()).isEmpty();
  }

  @Test
  void dropsARedeliveredDeadLetterThatTheCurrentSchemaWouldAccept() {
    long[] hashes = submitMessages("{'a':'1'}").messageHashes();
    Schema corrected = Schema.of(SCHEMA.getField(0), new Field("b", FieldType.STRING, true));
    assertThat(submitMessages(corrected, hashes, REDELIVERY, "{'a':'1'}").parts()).isEmpty();
  }

  @Test
  void keepsARepeatedUndecodableMessageWithSeveralReadings() {
    String message = "{'a':'closed'}\n{'a':'open'}";
    assertThat(submitMessages(message, message).undecodables()).hasSize(2);
  }

  @Test
  void keepsEachUndecodableMessageThatIsNoRedelivery() {
    String[] messages = {"{'a':'closed'}", "{'a':'open'}", "{'a':'closed'}", "{'a':'open'}"};
    SourceConnection.Submission first = submitMessages(Arrays.copyOf(messages, 3));
    assertThat(first.undecodables()).hasSize(3);

    assertThat(submitMessages(SCHEMA, first.messageHashes(), REDELIVERY, messages).undecodables())
        .containsExactly(first.undecodables().get(1));
  }

  @ParameterizedTest
  @CsvSource({
    "10, true, 0", // A redelivery.
    "1, true, 1", // A broker that restarts its numbering leaves it uncertain.
    "12, false, 1", // A correction back to the first value.
    "12, true, 1", // The same, if an earlier connection received it and did not append it.
    "10, false, 1", // The same, from a broker that reuses packet identifiers.
    "0, false, 1" // The same, at QoS 0.
  })
  void dropsAKnownFirstMessageOnlyIfItIsARedelivery(
      int packetId, boolean isDuplicate, int expectedPartCount) {
    String known = "{'a':'1','b':'5'}";
    long[] hashes = submitMessages(known, "{'a':'1','b':'7'}").messageHashes();
    assertThat(
            submitMessages(SCHEMA, hashes, new PacketHeader(packetId, isDuplicate, 0), known)
                .parts())
        .hasSize(expectedPartCount);
  }

  @Test
  void keepsAnEqualMessageThatFollowsTheRedeliveries() {
    String[] messages = {"{'a':'1','b':'5'}", "{'a':'1','b':'7'}", "{'a':'1','b':'5'}"};
    long[] hashes = submitMessages(messages[0], messages[1]).messageHashes();
    Batch batch = submitMessages(SCHEMA, hashes, REDELIVERY, messages).parts().getFirst().batch();
    assertThat(IntStream.range(0, batch.rowCount()).mapToObj(row -> batch.getValue(row, 1)))
        .containsExactly("5");
  }

  @Test
  void keepsAMessageThatEqualsOneFromThePreviousCycleOfPacketIds() {
    String[] messages = new String[65_535];
    Arrays.setAll(messages, index -> "{'a':'1','b':'" + index % 3 + "'}");
    long[] hashes =
        submitMessages(SCHEMA, new long[0], new PacketHeader(1, false, 0), messages)
            .messageHashes();
    assertThat(submitMessages(SCHEMA, hashes, new PacketHeader(1, true, 0), messages[0]).parts())
        .hasSize(1);
  }

  @Test
  void keepsAKnownMessageThatFollowsANewOne() {
    long[] hashes = submitMessages("{'a':'1','b':'5'}", "{'a':'1','b':'7'}").messageHashes();
    var second =
        submitMessages(SCHEMA, hashes, REDELIVERY, "{'a':'1','b':'6'}", "{'a':'1','b':'7'}");
    assertThat(second.parts().getFirst().batch().rowCount()).isEqualTo(2);
  }

  @Test
  void countsOnlyItsOwnMessagesAsAppendedAfterARemoval() {
    String message = "{\"a\":\"1\",\"b\":\"5\"}";
    MessageFilter filter = new MessageFilter(submitMessages(message).messageHashes(), 0);
    byte[] payload = message.getBytes(StandardCharsets.UTF_8);
    assertThat(filter.isAppended("topic", payload, REDELIVERY)).isTrue();
    assertThat(filter.isAppended("topic", payload, new PacketHeader(11, false, 0))).isFalse();
  }

  @Test
  void chargesEveryRowOfASmallMessage() {
    SourceWriter<String> writer = createWideWriter("topic", _ -> {});
    writer.addMessage("{\"f0\":1}".repeat(200));
    assertThat(writer.isFull()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_000})
  void boundsTheDeadLettersOfASubmission(int topicLength) {
    List<SourceConnection.Undecodable> letters = new ArrayList<>();
    SourceWriter<String> writer =
        createWideWriter(
            "t".repeat(topicLength), submission -> letters.addAll(submission.undecodables()));
    while (!writer.isFull()) {
      writer.addMessage("{\"f0\":1,\"rssi\":1}");
    }
    runSession(session -> writer.submitMessages(session, Map.of(), () -> {}));
    assertThat(letters.getFirst().error()).contains("rssi").hasSizeLessThan(1000);
    assertThat(letters.stream().mapToInt(letter -> letter.dataJson().length()).sum())
        .isLessThan(5 << 20);
  }

  private static SourceWriter<String> createWideWriter(
      String topic, Consumer<SourceConnection.Submission> output) {
    Schema wide =
        new Schema(
            IntStream.range(0, 1000)
                .mapToObj(i -> new Field("f" + i, FieldType.INT, i > 0))
                .toList());
    JsonNode ingestor = JsonMapper.shared().createObjectNode();
    return new SourceWriter<>(
        new SourceConnection.Context(
            "north.in",
            ingestor,
            wide,
            "f0",
            1,
            Map.of(),
            new long[0],
            RestoreEpoch.NONE,
            false,
            List.of(),
            output),
        List.of("f0"),
        message -> message.getBytes(StandardCharsets.UTF_8),
        _ -> topic,
        _ -> PacketHeader.NONE);
  }

  @Test
  void waitsAfterASmallSubmissionIfTheServerHasManySources() {
    assertThat(submitAmongManySources(100_000, false)).containsExactly(1, 0);
  }

  @Test
  void waitsForTheIngestorBeforeItDecodesALargeMessage() {
    assertThat(submitAmongManySources(1_500_000, false)).containsExactly(0, 1, 0);
  }

  @Test
  void discardsALargeMessageOfThePreviousConnection() {
    assertThat(submitAmongManySources(1_500_000, true)).containsExactly(0);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void decodesALargeMessageAlthoughStalledSourcesHaveReservedAllMemory() {
    long reservationCount =
        Math.max(1, Runtime.getRuntime().maxMemory() / 16 / Decoder.MAX_BATCH_BYTES);
    runSession(session -> {
      for (long i = 0; i < reservationCount; i++) {
        new DecodeReservation().acquireMemory(session);
      }
    });
    assertThat(submitAmongManySources(1_500_000, false)).contains(1);
  }

  @Test
  void reservesMemoryOnlyForALargePayloadAmongManySources() {
    assertThat(DecodeReservation.reservePayload(1 << 20)).isNull();
    SourceMemory.addSources(1_000_000);
    try {
      assertThat(DecodeReservation.reservePayload(100_000)).isNull();
      assertThat(DecodeReservation.reservePayload(1 << 20)).isNotNull().satisfies(Runnable::run);
    } finally {
      SourceMemory.addSources(-1_000_000);
    }
  }

  /** Returns the number of parts in each submission that one message causes. */
  private static List<Integer> submitAmongManySources(int valueLength, boolean reconnects) {
    JsonNode ingestor = JsonMapper.shared().createObjectNode();
    List<Integer> partCounts = new ArrayList<>();
    SourceWriter<String> writer =
        new SourceWriter<>(
            new SourceConnection.Context(
                "north.in",
                ingestor,
                SCHEMA,
                "a",
                1,
                Map.of(),
                new long[0],
                RestoreEpoch.NONE,
                false,
                List.of(),
                submission -> {
                  partCounts.add(submission.parts().size());
                  submission.onDurable().run();
                }),
            List.of(),
            message -> message.getBytes(StandardCharsets.UTF_8),
            _ -> "topic",
            _ -> PacketHeader.NONE);
    SourceMemory.addSources(1_000_000);
    try {
      writer.addMessage("{\"a\":\"1\",\"b\":\"" + "x".repeat(valueLength) + "\"}");
      if (reconnects) {
        writer.startConnection();
      }
      runSession(session -> {
        writer.submitMessages(session, Map.of(), () -> {});
        writer.waitForCapacity(session);
      });
    } finally {
      SourceMemory.addSources(-1_000_000);
    }
    return partCounts;
  }

  private static SourceConnection.Submission submitMessages(String... messages) {
    return submitMessages(
        SCHEMA, new long[0], new PacketHeader(REDELIVERY.packetId(), false, 0), messages);
  }

  /** The messages get consecutive packet identifiers from that of {@code first}. */
  private static SourceConnection.Submission submitMessages(
      Schema schema, long[] storedHashes, PacketHeader first, String... messages) {
    CompletableFuture<SourceConnection.Submission> submitted = new CompletableFuture<>();
    JsonNode ingestor =
        JsonMapper.shared().readTree("{\"source\":{\"options\":{\"ignoreUnknown\":true}}}");
    SourceWriter<Integer> writer =
        new SourceWriter<>(
            new SourceConnection.Context(
                "north.in",
                ingestor,
                schema,
                "a",
                1,
                Map.of(),
                storedHashes,
                RestoreEpoch.NONE,
                false,
                List.of(),
                submitted::complete),
            List.of("a", "b"),
            index -> messages[index].replace('\'', '"').getBytes(StandardCharsets.UTF_8),
            _ -> "topic",
            index -> new PacketHeader(first.packetId() + index, first.isDuplicate(), 0));
    IntStream.range(0, messages.length).forEach(writer::addMessage);
    runSession(session -> writer.submitMessages(session, Map.of(), () -> {}));
    return submitted.join();
  }

  private static void runSession(SessionThread.Body body) {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    SessionThread thread =
        new SessionThread(
            "north.in",
            JsonMapper.shared().createObjectNode(),
            new SecretResolver("", null),
            ConnectorBudget.createForProcess().createSessionBackoff("north.in"));
    thread.start(session -> {
      body.runSession(session);
      thread.close();
      finished.complete(true);
    });
    finished.join();
  }
}
