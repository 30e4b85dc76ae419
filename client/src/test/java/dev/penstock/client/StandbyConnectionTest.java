package dev.penstock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameHandler;
import dev.penstock.client.protocol.Transport;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer against stub servers, which answer no handshake once the primary has failed. */
@Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StandbyConnectionTest {
  private static final Schema SCHEMA = Schema.of(new Field("key", FieldType.STRING, false));

  private final StubServer primary = new StubServer(1);
  private final StubServer replica = new StubServer(2);
  private final StubServer successor = new StubServer(3);
  private volatile boolean hasFailed;
  private volatile boolean hasMoved;

  @AfterEach
  void stopServers() {
    Transport.stopThreads(primary.threads);
    Transport.stopThreads(replica.threads);
    Transport.stopThreads(successor.threads);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsAFailoverWithoutAHandshake(boolean closesConnections) throws InterruptedException {
    try (PenstockClient client =
        new PenstockClient(ClientOptions.of(List.of(primary.address), "token"))) {
      Producer producer = openWithStandby(client);
      hasFailed = true;
      if (closesConnections) {
        Transport.stopThreads(primary.threads);
      }
      assertThat(producer.send(Map.of("key", "a")).join().revision()).isEqualTo(replica.revision);
    }
  }

  @Test
  void leavesAFormerPrimaryForTheStandby() throws InterruptedException {
    try (PenstockClient client =
        new PenstockClient(ClientOptions.of(List.of(primary.address), "token"))) {
      Producer producer = openWithStandby(client);
      hasMoved = true;
      producer.send(Map.of("key", "a")).join();
      assertThat(producer.send(Map.of("key", "a")).join().revision()).isEqualTo(replica.revision);
      assertThat(producer.getRetryCount()).isZero();
    }
  }

  @Test
  void sendsToThePrimaryWhenALargeRequestArrivesDuringABackoff() throws InterruptedException {
    try (PenstockClient client =
        new PenstockClient(ClientOptions.of(List.of(primary.address), "token"))) {
      Producer producer = openWithStandby(client);
      hasMoved = true;
      producer.send(Map.of("key", "a")).join();
      replica.isFull = true;
      var refused = producer.send(Map.of("key", "a"));
      while (producer.getRetryCount() < 20) {
        Thread.sleep(1);
      }
      var large = producer.send(Map.of("key", "a".repeat(16 << 10)));
      assertThat(refused.join().revision()).isNotEqualTo(replica.revision);
      assertThat(large.join().revision()).isNotEqualTo(replica.revision);
    }
  }

  private Producer openWithStandby(PenstockClient client) throws InterruptedException {
    Producer producer = client.openProducer("p.in", ProducerOptions.DEFAULT).join();
    while (!replica.hasSentLayout) {
      assertThat(producer.send(Map.of("key", "a")).join().revision()).isEqualTo(primary.revision);
      Thread.sleep(20);
    }
    Thread.sleep(200);
    return producer;
  }

  /** Its receipts carry {@code revision}, which identifies the server. */
  private final class StubServer {
    final EventLoopGroup threads = Transport.createThreads("stub-server", 1);
    final InetSocketAddress address =
        Transport.listen(
            threads,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            Session::new);
    final long revision;
    volatile boolean hasSentLayout;
    volatile boolean isFull;

    StubServer(long revision) {
      this.revision = revision;
    }

    String formatAddress() {
      return "127.0.0.1:" + address.getPort();
    }

    private final class Session extends FrameHandler {
      @Override
      protected void handleFrame(Frame frame, boolean admitted) {
        setMaxFrameBytes(Frame.MAX_PAYLOAD_BYTES);
        if (hasFailed && (revision == primary.revision || frame instanceof Frame.Hello)) {
          return;
        }
        if (isFull && frame instanceof Frame.Append append) {
          sendFrame(
              new Frame.Refused(
                  append.partitionId(),
                  append.sequence(),
                  append.attempt(),
                  Frame.Status.BACKPRESSURE,
                  "Full"));
        } else if (frame instanceof Frame.Append append) {
          if (hasMoved && revision == primary.revision) {
            List<String> replicas =
                List.of(
                    successor.formatAddress(), primary.formatAddress(), replica.formatAddress());
            sendFrame(
                new Frame.Layout(
                    true,
                    0,
                    SCHEMA,
                    "key",
                    1024,
                    replicas.subList(0, 1),
                    replicas,
                    "",
                    Map.of(),
                    List.of(),
                    0,
                    List.of(),
                    List.of(),
                    null));
          }
          sendFrame(new Frame.Accepted(append.partitionId(), append.sequence(), 0, 1, revision));
        } else {
          List<String> replicas =
              hasFailed
                  ? List.of(replica.formatAddress())
                  : List.of(primary.formatAddress(), replica.formatAddress());
          sendFrame(
              new Frame.Layout(
                  true,
                  0,
                  SCHEMA,
                  "key",
                  1024,
                  replicas.subList(0, 1),
                  replicas,
                  "",
                  Map.of(),
                  List.of(),
                  0,
                  List.of(),
                  List.of(),
                  null));
          hasSentLayout = true;
        }
      }

      @Override
      protected void handleClose(String cause) {}
    }
  }
}
