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
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import dev.penstock.testing.KnownBugs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(60)
class PacketIdReuseTest {
  private static final JsonNode SETTINGS = JsonMapper.shared().createObjectNode();

  /** The second connection gets two new messages with the ids and bytes of the first two. */
  @Test
  void deliversAnEqualMessageAtTheFirstReuseOfItsPacketId() throws Exception {
    SourceWriter<PacketHeader> writer = createWriter(new long[0], _ -> {});
    writer.getMessageFilter().setDropsRedeliveries(false);
    for (boolean isDuplicate : List.of(false, true)) {
      submitMessages(
          writer, new PacketHeader(1, isDuplicate, 0), new PacketHeader(2, isDuplicate, 0));
    }
    assertThat(writer.getRedeliveryCount()).isZero();
  }

  /** Message 3 equals message 1, and was in flight to the server of 0.2.0. */
  @Test
  void deliversAnEqualMessageInAHandOverFromThePreviousRelease() throws Exception {
    assertThat(countRedeliveriesAfterHandOver(3)).isZero();
  }

  @Test
  void dropsARedeliveryInAHandOverFromThePreviousRelease() throws Exception {
    long redeliveryCount = countRedeliveriesAfterHandOver(1);
    KnownBugs.expectFailure("connectors-37", () -> assertThat(redeliveryCount).isOne());
  }

  /** Stores message 1 as 0.2.0 does, and then receives {@code packetId} with the DUP flag. */
  private static long countRedeliveriesAfterHandOver(int packetId) throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(~"topic".length()).array());
    digest.update("topic".getBytes(StandardCharsets.UTF_8));
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(createPayload(new PacketHeader(1, false, 0))));
    SourceWriter<PacketHeader> writer =
        createWriter(new long[] {hash.getLong(), hash.getLong()}, _ -> {});
    submitMessages(writer, new PacketHeader(packetId, true, 0));
    return writer.getRedeliveryCount();
  }

  /** The payloads alternate between two states. */
  private static SourceWriter<PacketHeader> createWriter(
      long[] hashes, Consumer<SourceConnection.Submission> output) {
    Schema schema = Schema.of(new Field("state", FieldType.INT, false));
    return new SourceWriter<>(
        new SourceConnection.Context(
            "p.in",
            SETTINGS,
            schema,
            "state",
            1,
            Map.of(),
            hashes,
            RestoreEpoch.NONE,
            false,
            List.of(),
            output),
        List.of("state"),
        PacketIdReuseTest::createPayload,
        _ -> "topic",
        header -> header);
  }

  private static byte[] createPayload(PacketHeader header) {
    return ("{\"state\":" + header.packetId() % 2 + "}").getBytes(StandardCharsets.UTF_8);
  }

  /** Submits {@code messages} as the first of a connection. */
  private static void submitMessages(SourceWriter<PacketHeader> writer, PacketHeader... messages)
      throws Exception {
    SessionThread thread =
        new SessionThread(
            "p.in",
            SETTINGS,
            new SecretResolver("", null),
            ConnectorBudget.createForProcess().createSessionBackoff("p.in"));
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    thread.start(session -> {
      writer.startConnection();
      for (PacketHeader header : messages) {
        writer.getMessageFilter().previewMessage("topic", createPayload(header), header);
      }
      List.of(messages).forEach(writer::addMessage);
      writer.submitMessages(session, Map.of(), () -> {});
      thread.close();
      finished.complete(true);
    });
    finished.get();
  }
}
