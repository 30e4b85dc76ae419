package dev.penstock.connectors.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SourceWriterTest {
  private static final Schema SCHEMA =
      Schema.of(new Field("a", FieldType.STRING, false), new Field("b", FieldType.STRING, false));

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

    SourceConnection.Submission second = submitMessages(changed, first.messageHashes(), messages);

    assertThat(second.parts()).isEmpty();
    assertThat(second.undecodables())
        .extracting(SourceConnection.Undecodable::identity)
        .containsExactly(first.undecodables().getFirst().identity());
  }

  @Test
  void dropsAKnownMessageOnlyAtTheStartOfAConnection() {
    String known = "{'a':'1','b':'5'}";
    SourceConnection.Submission second =
        submitMessages(
            SCHEMA, submitMessages(known).messageHashes(), known, "{'a':'1','b':'7'}", known);
    Batch batch = second.parts().getFirst().batch();
    assertThat(IntStream.range(0, batch.rowCount()).mapToObj(row -> batch.getValue(row, 1)))
        .containsExactly("7", "5");
  }

  private static SourceConnection.Submission submitMessages(String... messages) {
    return submitMessages(SCHEMA, new long[0], messages);
  }

  private static SourceConnection.Submission submitMessages(
      Schema schema, long[] storedHashes, String... messages) {
    CompletableFuture<SourceConnection.Submission> submitted = new CompletableFuture<>();
    JsonNode ingestor =
        JsonMapper.shared().readTree("{\"source\":{\"options\":{\"ignoreUnknown\":true}}}");
    SourceWriter<String> writer =
        new SourceWriter<>(
            new SourceConnection.Context(
                "north.in", ingestor, schema, "a", 1, Map.of(), storedHashes, submitted::complete),
            List.of("a", "b"),
            message -> message.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
            _ -> "topic");
    Stream.of(messages).forEach(writer::addMessage);
    SessionThread thread =
        new SessionThread(
            "north.in",
            ingestor,
            new SecretResolver("", null),
            ConnectorBudget.createForProcess().createSessionBackoff("north.in"));
    thread.start(session -> {
      writer.submitMessages(session, Map.of(), () -> {});
      thread.close();
    });
    return submitted.join();
  }
}
