package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;

import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Posts one reading per key at a steady rate, to every server in turn, and keeps the receipts. */
final class RetryingSource {
  private static final int KEY_COUNT = 4;
  private static final int REQUESTS_PER_SERVER = 5;
  private static final long INTERVAL_MILLIS = 40;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** An acknowledged reading. {@code sequence} counts the readings of its key from 1. */
  record Reading(String id, long revision, String key, long sequence) {}

  private final TestCluster cluster;
  private final String ingestorId;
  private final int paddingLength;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final List<Reading> readings = Collections.synchronizedList(new ArrayList<>());
  private final AtomicInteger backpressureCount = new AtomicInteger();
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
  private volatile boolean isStopping;

  // Owned by the timer.
  private long sequence = 1;
  private int serverIndex;

  RetryingSource(TestCluster cluster, String ingestorId, int paddingLength) {
    this.cluster = cluster;
    this.ingestorId = ingestorId;
    this.paddingLength = paddingLength;
    var _ =
        timer.scheduleWithFixedDelay(
            this::sendNextRequest, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  List<Reading> getReadings() {
    if (finished.isCompletedExceptionally()) {
      finished.join();
    }
    return List.copyOf(readings);
  }

  /** Returns how many answers were 429. */
  int getBackpressureCount() {
    return backpressureCount.get();
  }

  /** Returns once the last request has been acknowledged. */
  void finish() {
    isStopping = true;
    waitUntil(ingestorId + " has acknowledged every request", finished::isDone);
    finished.join();
  }

  void cancel() {
    timer.shutdownNow();
  }

  private void sendNextRequest() {
    if (finished.isDone()) {
      return;
    }
    String lines =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key ->
                "{\"key\":\"k%d\",\"sequence\":%d,\"padding\":\"%s\"}\n"
                    .formatted(key, sequence, createPadding(Objects.hash(key, sequence * 1000))))
            .collect(Collectors.joining());
    try {
      List<ClusterFile.Server> servers = cluster.readFile().servers();
      String server = servers.get(serverIndex % servers.size()).name();
      HttpResponse<String> response =
          cluster.sendRequest(
              cluster
                  .createIngestRequest(server, ingestorId, sequence, lines)
                  .timeout(REQUEST_TIMEOUT));
      switch (response.statusCode()) {
        case 200 -> recordReceipts(JsonMapper.shared().readTree(response.body()).path("receipts"));
        case 429 -> backpressureCount.incrementAndGet();
        case 503 -> serverIndex++;
        default ->
            finished.completeExceptionally(
                new AssertionError(server + " refused a valid request: " + response.body()));
      }
    } catch (IOException _) {
      serverIndex++;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void recordReceipts(JsonNode receipts) {
    for (int key = 0; key < KEY_COUNT; key++) {
      JsonNode receipt = receipts.path(key);
      readings.add(
          new Reading(
              receipt.path("id").asString(),
              receipt.path("revision").asLong(),
              "k" + key,
              sequence));
    }
    serverIndex += sequence++ % REQUESTS_PER_SERVER == 0 ? 1 : 0;
    if (isStopping) {
      finished.complete(true);
    }
  }

  /** Returns text that compresses little, so that it fills a disk. */
  private String createPadding(long seed) {
    byte[] bytes = new byte[paddingLength];
    new SplittableRandom(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes).substring(0, paddingLength);
  }
}
