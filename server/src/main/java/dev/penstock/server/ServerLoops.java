package dev.penstock.server;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Shard;
import dev.penstock.runtime.ShardAddresses;
import dev.penstock.runtime.Watchdog;
import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.runtime.mesh.LivenessProbe;
import dev.penstock.runtime.mesh.MeshListener;
import dev.penstock.runtime.mesh.MeshNetwork;
import dev.penstock.runtime.mesh.Plane;
import dev.penstock.runtime.mesh.SessionOpener;
import dev.penstock.runtime.system.CycleClock;
import dev.penstock.runtime.system.CyclicLoopGroup;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.system.RetransmissionMonitor;
import dev.penstock.runtime.tls.TlsIdentity;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's event loops. The supervisor runs liveness and consensus, and the shard runs the data
 * plane, each with its own connections. The supervisor never waits for another loop, so a server is
 * failed over when it is dead, cut off or hung, but not when it is busy.
 */
final class ServerLoops {
  /**
   * From this size, decoding and encoding get threads beside the shard, so that one pipeline can
   * use several cores. On a smaller machine the hand-offs cost more than they gain.
   */
  private static final int MIN_CORE_COUNT_FOR_IO_THREADS = 4;

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final boolean HAS_IO_THREADS = CORE_COUNT >= MIN_CORE_COUNT_FOR_IO_THREADS;

  /** The {@link CycleClock}'s scale for a thread that reads sources. */
  private static final Duration SOURCE_CYCLE_SCALE = Duration.ofMillis(24);

  /** Its scale for a shard whose requests have already waited for a source thread. */
  private static final Duration SECOND_CYCLE_SCALE = Duration.ofMillis(6);

  private static final long CRASH_REPORT_TIMEOUT_MILLIS = 500;

  private static final long HEAP_EXIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final List<String> HEAP_ERROR_MESSAGES =
      Arrays.asList("Java heap space", "GC overhead limit exceeded");

  private static final Logger LOG = LoggerFactory.getLogger(ServerLoops.class);

  final NettyEventLoop supervisor = new NettyEventLoop("supervisor", ServerLoops::halt);

  /** Runs a control server's state machine and leader. Its thread starts with its first task. */
  final NettyEventLoop controller = new NettyEventLoop("controller", ServerLoops::halt);

  /** A shard's thread and its connections. */
  record ShardLoop(NettyEventLoop loop, MeshNetwork network, SessionOpener sessionOpener) {}

  final List<ShardLoop> shards = new ArrayList<>();
  final MeshNetwork controlNetwork;

  /** The threads of the native sources' sockets. */
  final EventLoopGroup sourceThreads;

  /** The threads of the HTTP and native sinks' sockets. */
  final EventLoopGroup sinkThreads;

  /** Tells the control plane which node the shard was running. It never blocks. */
  private volatile IntFunction<CompletableFuture<?>> crashReporter =
      _ -> CompletableFuture.completedFuture(null);

  private int hungShardCount;

  ServerLoops(TlsIdentity identity, HostPort peerAddress, int shardCount) throws IOException {
    controlNetwork = new MeshNetwork(supervisor, Plane.CONTROL, identity, peerAddress);
    for (Shard shard : Shard.createShards(shardCount)) {
      NettyEventLoop loop =
          NettyEventLoop.createShard(
              "shard",
              shard,
              HAS_IO_THREADS && shardCount == 1 ? SECOND_CYCLE_SCALE : SOURCE_CYCLE_SCALE,
              failure -> reportAndHalt(shard.getIndex(), failure));
      MeshNetwork network = new MeshNetwork(loop, Plane.DATA, identity, peerAddress);
      shards.add(new ShardLoop(loop, network, new SessionOpener(network)));
    }
    MeshNetwork.linkShards(listDataNetworks());
    if (!HAS_IO_THREADS) {
      sourceThreads = shards.getFirst().loop.getNettyLoop();
      sinkThreads = sourceThreads;
    } else {
      sourceThreads =
          new CyclicLoopGroup("source", Math.min(2, CORE_COUNT / 4), SOURCE_CYCLE_SCALE);
      sinkThreads = new CyclicLoopGroup("sink", Math.min(4, CORE_COUNT / 4), CycleClock.UNPACED);
    }
    if (Boolean.getBoolean("penstock.mesh.compress")) {
      listDataNetworks().forEach(MeshNetwork::enableCompression);
    }
  }

  /** Called on the supervisor's loop, where {@code dataResetListener} runs too. */
  void startMonitoring(Network.PeerListener dataResetListener) {
    LivenessProbe.install(controlNetwork, listDataNetworks().toArray(MeshNetwork[]::new));
    for (MeshNetwork network : listDataNetworks()) {
      network.addPeerListener((address, cause) ->
          supervisor.execute(
              () -> dataResetListener.onPeerReset(ShardAddresses.getServer(address), cause)));
    }
  }

  private List<MeshNetwork> listDataNetworks() {
    return shards.stream().map(ShardLoop::network).toList();
  }

  List<NettyEventLoop> listShardLoops() {
    return shards.stream().map(ShardLoop::loop).toList();
  }

  /** Called on the supervisor's loop. */
  void setAddress(String server, HostPort address) {
    controlNetwork.setAddress(server, address);
    shards.forEach(shard -> shard.loop.execute(() -> shard.network.setAddress(server, address)));
  }

  /** Keeps a data plane session with {@code server}. Call it after {@link #setAddress}. */
  void addDataPeer(ServerInfo server) {
    for (String address : server.listShardAddresses()) {
      shards.forEach(shard -> shard.loop.execute(() -> shard.sessionOpener.addServer(address)));
    }
  }

  /** Opens the port of both meshes. Start-up work on the shard is over by then. */
  void listen(InetSocketAddress bindAddress) throws IOException {
    var _ = RetransmissionMonitor.startMonitor();
    MeshListener.listen(
        bindAddress,
        Stream.concat(Stream.of(controlNetwork), listDataNetworks().stream()).toList());
    for (NettyEventLoop shard : listShardLoops()) {
      supervisor.execute(
          new Watchdog(supervisor, shard, isHung -> setHung(shard, isHung))::checkProgress);
    }
  }

  void setCrashReporter(IntFunction<CompletableFuture<?>> reporter) {
    crashReporter = reporter;
  }

  void close() {
    supervisor.close();
    var _ = sourceThreads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    listShardLoops().forEach(NettyEventLoop::close);
  }

  private void setHung(NettyEventLoop shard, boolean isHung) {
    if (isHung) {
      Throwable stack = new Throwable("The shard's stack");
      stack.setStackTrace(shard.getStackTrace());
      LOG.error("The shard is hung; leaving the cluster until it resumes", stack);
    } else {
      LOG.warn("The shard has resumed; joining the cluster again");
    }
    hungShardCount += isHung ? 1 : -1;
    if (isHung) {
      var _ =
          reportCrash(shard.getShard().getIndex())
              .thenRunAsync(() -> controlNetwork.setSuspended(hungShardCount > 0), supervisor);
    } else {
      controlNetwork.setSuspended(hungShardCount > 0);
    }
  }

  /** Completes normally, at the latest after the timeout. */
  private CompletableFuture<Boolean> reportCrash(int shardIndex) {
    return crashReporter
        .apply(shardIndex)
        .handle((_, failure) -> failure == null)
        .completeOnTimeout(false, CRASH_REPORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void reportAndHalt(int shardIndex, Throwable failure) {
    try {
      if (!isHeapExhausted(failure)) {
        reportCrash(shardIndex).join();
      }
    } finally {
      halt(failure);
    }
  }

  private static boolean isHeapExhausted(Throwable failure) {
    return failure instanceof OutOfMemoryError
        && HEAP_ERROR_MESSAGES.contains(failure.getMessage());
  }

  private static void halt(Throwable failure) {
    try {
      if (isHeapExhausted(failure)) {
        // Another thread is running the OnOutOfMemoryError command, and then exits.
        TimeUnit.NANOSECONDS.sleep(HEAP_EXIT_TIMEOUT_NANOS);
      }
      LOG.error("Halting after a failure on an event loop", failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
