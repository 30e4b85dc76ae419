package dev.penstock.log;

import dev.penstock.runtime.Disk;
import dev.penstock.runtime.mesh.HostPort;
import dev.penstock.runtime.mesh.MeshNetwork;
import dev.penstock.runtime.system.FileDisk;
import dev.penstock.runtime.system.NettyEventLoop;
import dev.penstock.runtime.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/**
 * Measures commits on real disks and TLS connections, with all replicas in one process. Arguments:
 * an empty directory, replica count, log count, entry bytes, entries in flight, seconds. The second
 * half of the run is reported.
 */
public final class LogBenchmark implements LogService.Listener {
  private final Map<Long, ArrayDeque<Long>> appendNanos = new HashMap<>();
  private final List<ReplicatedLog> logs = new ArrayList<>();
  private final LongStream.Builder latencyNanos = LongStream.builder();
  private final CountDownLatch finished = new CountDownLatch(1);
  private final NettyEventLoop loop = createLoop();
  private final byte[] payload;
  private final int logCount;
  private final int maxInFlight;
  private final long halfNanos;
  private long measureFromNanos;
  private int inFlightCount;
  private int nextLogIndex;

  private LogBenchmark(int logCount, int entryBytes, int maxInFlight, int seconds) {
    this.logCount = logCount;
    this.payload = new byte[entryBytes];
    this.maxInFlight = maxInFlight;
    this.halfNanos = seconds * 500_000_000L;
    new Random(1).nextBytes(payload);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int[] values = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    LogBenchmark benchmark = new LogBenchmark(values[1], values[2], values[3], values[4]);
    benchmark.startServers(Path.of(arguments[0]), values[0]);
    benchmark.finished.await();
    System.exit(0);
  }

  private static NettyEventLoop createLoop() {
    return new NettyEventLoop(
        "loop",
        failure -> {
          LoggerFactory.getLogger(LogBenchmark.class).error("The server failed", failure);
          Runtime.getRuntime().halt(1);
        });
  }

  private void startServers(Path directory, int replicaCount) throws IOException {
    CertificateAuthority authority = CertificateAuthority.create();
    Map<String, HostPort> addresses = new TreeMap<>();
    for (int index = 0; index < replicaCount; index++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        addresses.put("s" + index, new HostPort("127.0.0.1", socket.getLocalPort()));
      }
    }
    List<String> names = List.copyOf(addresses.keySet());
    for (String name : names.reversed()) {
      NettyEventLoop serverLoop = name.equals("s0") ? loop : createLoop();
      HostPort address = addresses.get(name);
      MeshNetwork network =
          new MeshNetwork(serverLoop, authority.issueIdentity(name, address.host()), address);
      Disk disk = new FileDisk(directory.resolve(name));
      serverLoop.call(() -> {
        addresses.forEach(network::setAddress);
        LogService service =
            new ReplicaManager(serverLoop, network, disk, 1, LogConfig.createDefault(), this);
        for (long logId = 0; logId < logCount; logId++) {
          service.applyAssignment(
              new LogAssignment(logId, 1, "s0", names, List.of(), List.of(), Map.of(), List.of()));
        }
        return service;
      });
      network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port()));
    }
  }

  @Override
  public void onServing(ReplicatedLog log) {
    logs.add(log);
    appendNanos.put(log.getLogId(), new ArrayDeque<>());
    if (logs.size() == logCount) {
      measureFromNanos = System.nanoTime() + halfNanos;
      loop.schedule(2 * halfNanos, this::printResult);
      appendPeriodically();
    }
  }

  @Override
  public void onCommit(ReplicatedLog log) {
    if (!loop.getNettyLoop().inEventLoop() || logs.size() < logCount) {
      return;
    }
    ArrayDeque<Long> pending = appendNanos.get(log.getLogId());
    long nowNanos = System.nanoTime();
    for (; pending.size() > log.getEndOffset() - log.getCommitOffset(); inFlightCount--) {
      long elapsedNanos = nowNanos - pending.remove();
      if (nowNanos > measureFromNanos && finished.getCount() > 0) {
        latencyNanos.add(elapsedNanos);
      }
    }
    if (log.getCommitOffset() - log.getReleaseOffset() >= 16) {
      log.releaseBefore(log.getCommitOffset());
    }
    appendEntries();
  }

  @Override
  public void onDeposed(ReplicatedLog log) {
    throw new IllegalStateException("Deposed: logId=" + log.getLogId());
  }

  @Override
  public void onStatus(LogStatus status) {}

  private void appendPeriodically() {
    appendEntries();
    loop.schedule(5_000_000, this::appendPeriodically);
  }

  private void appendEntries() {
    for (; inFlightCount < maxInFlight && !logs.get(nextLogIndex).isFull(); inFlightCount++) {
      ReplicatedLog log = logs.get(nextLogIndex);
      nextLogIndex = (nextLogIndex + 1) % logCount;
      appendNanos.get(log.getLogId()).add(System.nanoTime());
      log.append(payload, false);
    }
  }

  private void printResult() {
    long[] sorted = latencyNanos.build().sorted().toArray();
    double entriesPerSecond = sorted.length * 1e9 / halfNanos;
    System.out.printf(
        "%.0f entries/s, %.0f MB/s, p50 %.2f ms, p99 %.2f ms%n",
        entriesPerSecond,
        entriesPerSecond * payload.length / 1e6,
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6);
    finished.countDown();
  }
}
