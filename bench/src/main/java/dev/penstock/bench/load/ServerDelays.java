package dev.penstock.bench.load;

import dev.penstock.bench.history.DelayHistory;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the delays that the servers have recorded, at the end of a run. */
record ServerDelays(ClusterAccess cluster, RunClock clock, Consumer<String> log) {
  private static final int THREAD_COUNT = 8;
  private static final int CLOCK_SAMPLE_COUNT = 4;

  /** Leaves out the servers that do not answer. */
  List<DelayHistory> readDelays(ControlApi api) throws IOException, InterruptedException {
    Map<String, Set<String>> pipelinesByServer = new HashMap<>();
    for (JsonNode node : api.getDocument("/v1/status").path("nodes")) {
      String nodeId = node.path("id").asString();
      for (JsonNode instance : node.path("instances")) {
        for (JsonNode replica : instance.path("replicas")) {
          pipelinesByServer
              .computeIfAbsent(replica.asString(), _ -> new TreeSet<>())
              .add(nodeId.substring(0, nodeId.indexOf('.')));
        }
      }
    }
    List<DelayHistory> histories = Collections.synchronizedList(new ArrayList<>());
    try (ExecutorService readers = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (ClusterFile.Server server : cluster.readClusterFile().servers()) {
        readers.execute(() -> {
          try {
            histories.add(
                readServer(server, pipelinesByServer.getOrDefault(server.name(), Set.of())));
          } catch (IOException e) {
            log.accept("Cannot read the delays of server=%s: %s".formatted(server.name(), e));
          }
        });
      }
    }
    return histories;
  }

  private DelayHistory readServer(ClusterFile.Server server, Set<String> pipelines)
      throws IOException {
    long offsetNanos = estimateClockOffset(server);
    List<DelayHistory.Delay> delays = new ArrayList<>();
    for (JsonNode delay : readDocument(server, 10_000).path("delays")) {
      long endNanos = delay.path("endNanos").asLong() + offsetNanos;
      delays.add(
          new DelayHistory.Delay(
              delay.path("stage").asString(),
              delay.path("subject").asString(),
              endNanos - delay.path("durationNanos").asLong(),
              endNanos));
    }
    return new DelayHistory(server.name(), true, List.copyOf(pipelines), delays);
  }

  /** Returns the run's clock minus the server's, from the exchange with the shortest round trip. */
  private long estimateClockOffset(ClusterFile.Server server) throws IOException {
    long shortestNanos = Long.MAX_VALUE;
    long offsetNanos = 0;
    for (int i = 0; i < CLOCK_SAMPLE_COUNT; i++) {
      long requestNanos = clock.getNanos();
      long serverNanos = readDocument(server, 1).path("nowNanos").asLong();
      long roundTripNanos = clock.getNanos() - requestNanos;
      if (roundTripNanos < shortestNanos) {
        shortestNanos = roundTripNanos;
        offsetNanos = requestNanos + roundTripNanos / 2 - serverNanos;
      }
    }
    return offsetNanos;
  }

  private JsonNode readDocument(ClusterFile.Server server, int limit) throws IOException {
    return JsonMapper.shared().readTree(cluster.readText(server, "/v1/delays?limit=" + limit));
  }
}
