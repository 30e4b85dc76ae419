package dev.penstock.runtime.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.penstock.runtime.Network;
import dev.penstock.runtime.Network.Lane;
import dev.penstock.runtime.system.LoopbackPorts;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.tls.CertificateAuthority;
import dev.penstock.runtime.tls.TlsIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Exception;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MeshNetworkTest {
  private record Note(int sequence, byte[] padding) {}

  private final List<Node> nodes = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private CertificateAuthority authority;

  private final class Node {
    final NettyEventLoop loop = new NettyEventLoop("test", failures::add);
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    final NettyEventLoop shard =
        NettyEventLoop.createShard("shard", Duration.ofMillis(24), failures::add);
    final MeshNetwork dataNetwork;
    final Network.Endpoint<Note> dataEndpoint;
    final HostPort address;
    final MeshNetwork network;
    final Network.Endpoint<Note> endpoint;

    Node(TlsIdentity identity) throws IOException {
      address = new HostPort("localhost", LoopbackPorts.reservePort());
      network = new MeshNetwork(loop, identity, address);
      endpoint =
          loop.call(() -> {
            network.addPeerListener((peer, cause) -> events.add(peer + ":" + cause));
            return network.openEndpoint(
                Note.class, (peer, note) -> events.add(peer + ":" + note.sequence));
          });
      dataNetwork = new MeshNetwork(shard, Plane.DATA, identity, address);
      dataEndpoint =
          shard.call(() -> {
            dataNetwork.addPeerListener((peer, cause) -> events.add("data " + peer + ":" + cause));
            return dataNetwork.openEndpoint(
                Note.class, (peer, note) -> events.add("data " + peer + ":" + note.sequence));
          });
      loop.execute(() -> LivenessProbe.install(network, dataNetwork));
      MeshListener.listen(address.resolve(), List.of(network, dataNetwork));
      nodes.add(this);
    }

    void setAddress(String name, Node target) {
      loop.execute(() -> network.setAddress(name, target.address));
      shard.execute(() -> dataNetwork.setAddress(name, target.address));
    }

    void sendData(String name, int sequence) {
      shard.execute(() -> dataEndpoint.send(name, Lane.LIVE, new Note(sequence, new byte[0])));
    }

    void send(String name, int sequence, int paddingBytes) {
      loop.execute(
          () -> endpoint.send(name, Lane.LIVE, new Note(sequence, new byte[paddingBytes])));
    }
  }

  @BeforeEach
  void createAuthority() throws IOException {
    authority = CertificateAuthority.create();
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.loop.close());
    nodes.forEach(node -> node.shard.close());
    assertThat(failures).isEmpty();
  }

  private Node startNode(String name) throws IOException {
    return new Node(authority.issueIdentity(name, "localhost"));
  }

  @Test
  void opensSessionsAheadAndReportsNoResetOfAnUnusedOne() throws Exception {
    Node first = startNode("a");
    Node second = startNode("b");
    first.setAddress("b", second);
    first.shard.execute(() -> new SessionOpener(first.dataNetwork).addServer("b"));
    while (!first.shard.call(() -> first.dataNetwork.isConnected("b"))) {
      Thread.sleep(10);
    }
    assertThat(second.shard.call(() -> second.dataNetwork.isConnected("a"))).isTrue();

    second.shard.execute(() -> second.dataNetwork.setSuspended(true));
    while (first.shard.call(() -> first.dataNetwork.isConnected("b"))) {
      Thread.sleep(10);
    }

    assertThat(first.events).isEmpty();
  }

  /** Starts "a" and "b" with a session that "a" has opened. */
  private void startConnectedPair() throws Exception {
    Node first = startNode("a");
    Node second = startNode("b");
    first.setAddress("b", second);
    first.send("b", 0, 0);
    assertThat(second.events.take()).isEqualTo("a:0");
  }

  @Test
  void keepsOrderWhenBothEndsDialAtOnce() throws Exception {
    Node first = startNode("a");
    Node second = startNode("b");
    first.setAddress("b", second);
    second.setAddress("a", first);
    for (int i = 0; i < 2000; i++) {
      first.send("b", i, i == 1000 ? 20 << 20 : i);
      second.send("a", i, i);
    }
    for (int i = 0; i < 2000; i++) {
      assertThat(first.events.take()).isEqualTo("b:" + i);
      assertThat(second.events.take()).isEqualTo("a:" + i);
    }
  }

  @Test
  void deliversOtherLanesWhileALargeFrameWaitsForItsWorker() throws Exception {
    startConnectedPair();
    Node first = nodes.getFirst();
    Node second = nodes.get(1);
    Semaphore permit = new Semaphore(0);
    second.loop.call(() -> {
      second
          .network
          .getFrameWorker(Lane.LIVE)
          .submit(() -> permit.tryAcquire(50, TimeUnit.SECONDS), _ -> {}, failures::add);
      return null;
    });
    for (int i = 1; i <= 6; i++) {
      first.send("b", i, i % 3 == 0 ? 0 : 3 << 20);
    }
    first.loop.execute(
        () -> first.endpoint.send("b", Lane.CATCH_UP, new Note(7, new byte[3 << 20])));

    String firstEvent = second.events.take();
    permit.release();

    assertThat(firstEvent).isEqualTo("a:7");
    for (int i = 1; i <= 6; i++) {
      assertThat(second.events.take()).isEqualTo("a:" + i);
    }
  }

  @Test
  void deliversCompressedAndPlainMessagesInOrder() throws Exception {
    startConnectedPair();
    nodes.getFirst().network.enableCompression();
    for (int i = 1; i <= 100; i++) {
      nodes.getFirst().send("b", i, i % 2 * 100_000);
    }
    for (int i = 1; i <= 100; i++) {
      assertThat(nodes.get(1).events.take()).isEqualTo("a:" + i);
    }
  }

  @Test
  void restoresACompressedPayloadAndRefusesAShortenedLength() {
    byte[] payload = "reading,".repeat(1000).getBytes(StandardCharsets.UTF_8);
    byte[] frame = FrameCompression.compress(7, payload);
    assertThat(frame.length).isLessThan(200);
    assertThat(FrameCompression.decompress(ByteBuffer.wrap(frame)))
        .isEqualTo(new FrameCompression.Message(7, ByteBuffer.wrap(payload)));
    assertThatThrownBy(() -> FrameCompression.decompress(ByteBuffer.wrap(frame).putInt(4, 100)))
        .isInstanceOf(LZ4Exception.class);
  }

  @Test
  void learnsTheAddressFromAnAcceptedSession() throws Exception {
    startConnectedPair();
    Node second = nodes.get(1);
    second.loop.execute(() -> second.endpoint.send("a", Lane.CATCH_UP, new Note(7, new byte[0])));
    assertThat(nodes.getFirst().events.take()).isEqualTo("b:7");
  }

  @Test
  void reportsAStoppedPeerAsClosedAndThenRefused() throws Exception {
    startConnectedPair();
    Node first = nodes.getFirst();
    nodes.get(1).loop.close();
    assertThat(first.events.take()).isEqualTo("b:CLOSED");
    first.send("b", 1, 0);
    assertThat(first.events.take()).isEqualTo("b:REFUSED");
  }

  @Test
  void blamesOnlyThePausedEndForSilence() throws Exception {
    startConnectedPair();
    Node first = nodes.getFirst();
    Node second = nodes.get(1);
    assertThat(second.loop.call(first.events::take)).isEqualTo("b:SILENT");
    assertThat(second.events.take()).isEqualTo("a:CLOSED");
    first.send("b", 1, 0);
    assertThat(second.events.take()).isEqualTo("a:1");
  }

  @Test
  void keepsTheSessionWithAStalledControlServerOfALargeCluster() throws Exception {
    Node data = startNode("a");
    Node control = startNode("b");
    data.loop.execute(() -> data.network.monitorServer("b"));
    control.loop.call(() -> {
      control.network.monitorServer("b");
      IntStream.range(0, 1_000)
          .forEach(index -> control.network.setAddress("other" + index, data.address));
      return null;
    });
    data.setAddress("b", control);
    data.loop.execute(() -> data.endpoint.send("b", Lane.CONTROL, new Note(0, new byte[0])));
    assertThat(control.events.take()).isEqualTo("a:0");
    control.loop.execute(() -> control.endpoint.send("a", Lane.CONTROL, new Note(1, new byte[0])));
    assertThat(data.events.take()).isEqualTo("b:1");

    assertThat(control.loop.call(() -> data.events.poll(1_500, TimeUnit.MILLISECONDS))).isNull();

    // Live traffic restores the short timeout.
    data.send("b", 2, 0);
    assertThat(control.events.take()).isEqualTo("a:2");
    assertThat(control.loop.call(() -> data.events.poll(10, TimeUnit.SECONDS)))
        .isEqualTo("b:SILENT");
  }

  @Test
  void keepsTheDataSessionWithABusyPeerUntilItsSupervisorIsSuspended() throws Exception {
    Node first = startNode("a");
    Node second = startNode("b");
    first.setAddress("b", second);
    first.sendData("b", 1);
    assertThat(second.events.take()).isEqualTo("data a:1");

    assertThat(second.shard.call(() -> first.events.poll(2, TimeUnit.SECONDS))).isNull();

    second.loop.execute(() -> second.network.setSuspended(true));
    second.shard.call(() -> {
      await().until(() -> first.events.contains("data b:SILENT"));
      return null;
    });
  }

  @Test
  void keepsAnIdleSessionOpen() throws Exception {
    startConnectedPair();
    await().during(Duration.ofSeconds(2)).until(() -> nodes.getFirst().events.isEmpty());
  }

  @Test
  void resetsTheSessionOnAnOversizedMessage() throws Exception {
    startConnectedPair();
    nodes.getFirst().send("b", 1, MeshNetwork.MAX_MESSAGE_BYTES + 1);
    assertThat(nodes.getFirst().events.take()).isEqualTo("b:CLOSED");
    assertThat(nodes.get(1).events.take()).isEqualTo("a:CLOSED");
  }

  @Test
  void refusesAServerOfAnotherCluster() throws Exception {
    Node member = startNode("a");
    TlsIdentity foreign = CertificateAuthority.create().issueIdentity("b", "localhost");
    Node stranger = new Node(foreign);
    stranger.setAddress("a", member);
    stranger.send("a", 1, 0);
    assertThat(stranger.events.take()).isIn("a:CLOSED", "a:SILENT");
    assertThat(member.events).isEmpty();
  }

  @Test
  void sendsNothingToAServerWithAnotherName() throws Exception {
    Node first = startNode("a");
    Node third = startNode("c");
    first.setAddress("b", third);
    first.send("b", 1, 0);
    assertThat(first.events.take()).isIn("b:CLOSED", "b:SILENT");
    assertThat(third.events).isEmpty();
  }
}
