package dev.penstock.server;

import dev.penstock.runtime.Network;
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
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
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

  final NettyEventLoop shard =
      NettyEventLoop.createShard(
          "shard", HAS_IO_THREADS ? SECOND_CYCLE_SCALE : SOURCE_CYCLE_SCALE, this::reportAndHalt);
  final MeshNetwork controlNetwork;
  final MeshNetwork dataNetwork;
  private final SessionOpener sessionOpener;

  /** The threads of the native sources' sockets. */
  final EventLoopGroup sourceThreads;

  /** The threads of the HTTP and native sinks' sockets. */
  final EventLoopGroup sinkThreads;

  /** Tells the control plane which node the shard was running. It never blocks. */
  private volatile Supplier<CompletableFuture<?>> crashReporter =
      () -> CompletableFuture.completedFuture(null);

  private boolean isShardHung;

  ServerLoops(TlsIdentity identity, HostPort peerAddress) throws IOException {
    controlNetwork = new MeshNetwork(supervisor, Plane.CONTROL, identity, peerAddress);
    dataNetwork = new MeshNetwork(shard, Plane.DATA, identity, peerAddress);
    sessionOpener = new SessionOpener(dataNetwork);
    if (!HAS_IO_THREADS) {
      sourceThreads = shard.getNettyLoop();
      sinkThreads = shard.getNettyLoop();
    } else {
      sourceThreads =
          new CyclicLoopGroup("source", Math.min(2, CORE_COUNT / 4), SOURCE_CYCLE_SCALE);
      sinkThreads = new CyclicLoopGroup("sink", Math.min(4, CORE_COUNT / 4), CycleClock.UNPACED);
    }
    if (Boolean.getBoolean("penstock.mesh.compress")) {
      dataNetwork.enableCompression();
    }
  }

  /** Called on the supervisor's loop, where {@code dataResetListener} runs too. */
  void startMonitoring(Network.PeerListener dataResetListener) {
    LivenessProbe.install(controlNetwork, dataNetwork);
    dataNetwork.addPeerListener(
        (server, cause) -> supervisor.execute(() -> dataResetListener.onPeerReset(server, cause)));
  }

  /** Called on the supervisor's loop. */
  void setAddress(String server, HostPort address) {
    controlNetwork.setAddress(server, address);
    shard.execute(() -> dataNetwork.setAddress(server, address));
  }

  /** Keeps a data plane session with {@code server}. Call it after {@link #setAddress}. */
  void addDataPeer(String server) {
    shard.execute(() -> sessionOpener.addServer(server));
  }

  /** Opens the port of both meshes. Start-up work on the shard is over by then. */
  void listen(InetSocketAddress bindAddress) throws IOException {
    var _ = RetransmissionMonitor.startMonitor();
    MeshListener.listen(bindAddress, List.of(controlNetwork, dataNetwork));
    supervisor.execute(new Watchdog(supervisor, shard, this::setHung)::checkProgress);
  }

  void setCrashReporter(Supplier<CompletableFuture<?>> reporter) {
    crashReporter = reporter;
  }

  void close() {
    supervisor.close();
    var _ = sourceThreads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    shard.close();
  }

  private void setHung(boolean isHung) {
    if (isHung) {
      Throwable stack = new Throwable("The shard's stack");
      stack.setStackTrace(shard.getStackTrace());
      LOG.error("The shard is hung; leaving the cluster until it resumes", stack);
    } else {
      LOG.warn("The shard has resumed; joining the cluster again");
    }
    isShardHung = isHung;
    if (isHung) {
      var _ =
          reportCrash().thenRunAsync(() -> controlNetwork.setSuspended(isShardHung), supervisor);
    } else {
      controlNetwork.setSuspended(false);
    }
  }

  /** Completes normally, at the latest after the timeout. */
  private CompletableFuture<Boolean> reportCrash() {
    return crashReporter
        .get()
        .handle((_, failure) -> failure == null)
        .completeOnTimeout(false, CRASH_REPORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void reportAndHalt(Throwable failure) {
    try {
      if (!isHeapExhausted(failure)) {
        reportCrash().join();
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
