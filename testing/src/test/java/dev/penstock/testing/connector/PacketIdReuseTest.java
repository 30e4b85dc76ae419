package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.connectors.session.PacketHeader;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.testing.KnownBugs;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(60)
class PacketIdReuseTest {
  /** Message 2 is not redelivered, so the third message is a new one with the id of the first. */
  @Test
  void deliversAnEqualMessageAtTheFirstReuseOfItsPacketId() throws Exception {
    JsonNode settings = JsonMapper.shared().createObjectNode();
    Schema schema = Schema.of(new Field("state", FieldType.INT, false));
    SourceWriter<PacketHeader> writer =
        new SourceWriter<>(
            new SourceConnection.Context(
                "p.in", settings, schema, "state", 1, Map.of(), new long[0], _ -> {}),
            List.of("state"),
            header -> ("{\"state\":" + header.packetId() + "}").getBytes(StandardCharsets.UTF_8),
            _ -> "topic",
            header -> header);
    SessionThread thread =
        new SessionThread(
            "p.in",
            settings,
            new SecretResolver("", null),
            ConnectorBudget.createForProcess().createSessionBackoff("p.in"));
    CompletableFuture<Long> outcome = new CompletableFuture<>();
    thread.start(session -> {
      for (boolean isDuplicate : List.of(false, true)) {
        writer.startConnection();
        writer.addMessage(new PacketHeader(1, isDuplicate, 0));
        writer.addMessage(new PacketHeader(2, false, 0));
        writer.submitMessages(session, Map.of(), () -> {});
      }
      thread.close();
      outcome.complete(writer.getRedeliveryCount());
    });
    long droppedCount = outcome.get();
    KnownBugs.expectFailure("connectors-3", () -> assertThat(droppedCount).isZero());
  }
}
