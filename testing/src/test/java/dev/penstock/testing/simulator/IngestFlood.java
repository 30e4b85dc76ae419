package dev.penstock.testing.simulator;

import dev.penstock.ingest.SimulatedGateway;
import dev.penstock.server.ControlDirectory;
import dev.penstock.simulation.SimulatedShard;
import dev.penstock.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * HTTP sources offer one pipeline more than the disks, the links and the gateways' memory can take.
 * Another pipeline sends small requests through the same gateways. No node reads either ingestor.
 */
final class IngestFlood {
  private static final long BYTES_PER_SECOND = 64 << 20;
  private static final int FLOOD_SOURCE_COUNT = 900;
  private static final Duration FLOOD_PERIOD = Duration.ofMillis(600);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_LATENCY = Duration.ofMillis(100);
  private static final byte[] FLOOD_BODY = createBody(32 << 10);
  private static final byte[] PROBE_BODY = createBody(1);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Map<String, SimulatedGateway> gateways = new TreeMap<>();
  private long endNanos;
  private int openRequestCount;
  private long acceptedBytes;
  private int refusalCount;

  IngestFlood(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.simulation;
  }

  /** Floods {@code floodId} through two servers, and returns once the cluster has converged. */
  void runFlood(String floodId, String probeId) {
    cluster.dataServers.forEach(this::startGateway);
    simulation.runFor(Duration.ofMillis(500));
    setBytesPerSecond(BYTES_PER_SECOND);
    endNanos = simulation.getNowNanos() + FLOOD_PERIOD.toNanos();
    for (String server : List.of(Overload.SERVER, cluster.dataServers.getLast())) {
      sendProbe(server, probeId, 0);
      for (int index = 0; index < FLOOD_SOURCE_COUNT; index++) {
        sendFlood(server, floodId, server + "-" + index, 0);
      }
    }
    simulation.runFor(FLOOD_PERIOD);
    long minBytes = BYTES_PER_SECOND * FLOOD_PERIOD.toMillis() / 1000 / 4;
    if (acceptedBytes < minBytes || refusalCount == 0) {
      throw new AssertionError(
          "Expected goodput under overload: acceptedBytes=%d, minBytes=%d, refusalCount=%d"
              .formatted(acceptedBytes, minBytes, refusalCount));
    }
    if (!simulation.tryRunUntil(() -> openRequestCount == 0, Duration.ofSeconds(2))) {
      throw new AssertionError("The overload does not end: openRequestCount=" + openRequestCount);
    }
    gateways.forEach((server, gateway) ->
        RunChecker.requireEqual("The memory of " + server, 0L, gateway.getUsedBytes()));
    setBytesPerSecond(Long.MAX_VALUE);
  }

  private void startGateway(String server) {
    SimulatedShard shard = simulation.getServer(server).getShard();
    cluster.runOn(
        server,
        member ->
            gateways.put(
                server,
                new SimulatedGateway(
                    shard,
                    member.dataPlane().getPartitions(),
                    new ControlDirectory(member.control(), shard))));
  }

  private void setBytesPerSecond(long bytesPerSecond) {
    simulation.getTopology().setBytesPerSecond(bytesPerSecond);
    cluster.dataServers.forEach(
        server -> simulation.getServer(server).getDisk().setBytesPerSecond(bytesPerSecond));
  }

  private void sendFlood(String server, String ingestorId, String producerId, long sequence) {
    postRecords(
        server,
        ingestorId,
        producerId,
        sequence,
        FLOOD_BODY,
        status -> {
          if (status == 200) {
            acceptedBytes += FLOOD_BODY.length;
            sendFlood(server, ingestorId, producerId, sequence + 1);
          } else {
            RunChecker.requireEqual("The status of a flood's request", 429, status);
            refusalCount++;
            simulation.schedule(
                RETRY_DELAY, () -> sendFlood(server, ingestorId, producerId, sequence));
          }
        });
  }

  private void sendProbe(String server, String ingestorId, long sequence) {
    long startNanos = simulation.getNowNanos();
    postRecords(
        server,
        ingestorId,
        server,
        sequence,
        PROBE_BODY,
        status -> {
          long latencyNanos = simulation.getNowNanos() - startNanos;
          if (status != 200 || latencyNanos > MAX_LATENCY.toNanos()) {
            throw new AssertionError(
                "P12: beside a flood, status=%d and latencyMillis=%d at server=%s"
                    .formatted(status, latencyNanos / 1_000_000, server));
          }
          simulation.schedule(
              Duration.ofMillis(10), () -> sendProbe(server, ingestorId, sequence + 1));
        });
  }

  /** Sends nothing after the end of the flood. */
  private void postRecords(
      String server,
      String ingestorId,
      String producerId,
      long sequence,
      byte[] body,
      IntConsumer callback) {
    if (simulation.getNowNanos() >= endNanos) {
      return;
    }
    openRequestCount++;
    SimulatedGateway gateway = gateways.get(server);
    cluster.runOn(
        server,
        _ -> {
          gateway.postRecords(
              ingestorId,
              producerId,
              sequence,
              body,
              status -> {
                openRequestCount--;
                callback.accept(status);
              });
          if (gateway.getUsedBytes() > SimulatedGateway.MEMORY_BUDGET_BYTES) {
            throw new AssertionError("Over the memory budget: usedBytes=" + gateway.getUsedBytes());
          }
        });
  }

  private static byte[] createBody(int paddingLength) {
    return "key,seq,value,time,path,padding\nflood,0,1,2027-01-01T00:00:00Z,p,%s\n"
        .formatted("x".repeat(paddingLength))
        .getBytes(StandardCharsets.UTF_8);
  }
}
