package dev.penstock.bench.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.penstock.bench.history.Delivery;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.SinkHistory;
import dev.penstock.bench.history.SinkRecorder;
import dev.penstock.bench.reference.NodeVersion;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.bench.workload.SinkEndpoint;
import dev.penstock.bench.workload.Workload;
import dev.penstock.client.sink.SinkDelivery;
import dev.penstock.client.sink.SinkServer;
import dev.penstock.core.format.Format;
import dev.penstock.core.format.Formats;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The sink role. An I/O thread only takes a delivery's arrival time. A pool parses deliveries in
 * parallel and records them in their order of arrival at each destination.
 */
public final class SinkProcess implements AutoCloseable {
  /** Two, so that a change can move a sink even if there is one process. */
  private static final int ENDPOINT_COUNT = 2;

  /** Beyond this, deliveries are acknowledged only once they are recorded. */
  private static final long MAX_QUEUED_BYTES = 128L << 20;

  private static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);

  private final LoadPlan plan;
  private final RunClock clock;
  private final SinkRecorder recorder;
  private final ExecutorService parsers;
  private final Map<String, CompletableFuture<Boolean>> lastRecordings = new ConcurrentHashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final List<SinkServer> nativeServers = new ArrayList<>();
  private final List<HttpServer> httpServers = new ArrayList<>();
  private final List<SinkEndpoint> endpoints = new CopyOnWriteArrayList<>();
  private volatile long startNanos;

  private SinkProcess(Workload workload, RunClock clock) {
    this.clock = clock;
    LoadPlan loadPlan = new LoadPlan(workload);
    plan = loadPlan;
    parsers = Executors.newWorkStealingPool(workload.processes().threads());
    recorder =
        new SinkRecorder(
            plan.getReadings(),
            workload.recording().toResolution(),
            (destination, site, scheduledNanos) ->
                loadPlan.isDelayed(destination, site, scheduledNanos - startNanos));
  }

  /** Listens on {@code host} until the coordinator ends the run, and writes the history. */
  public static void runSink(
      Workload workload,
      String token,
      String coordinatorAddress,
      Shard shard,
      String host,
      Path historyDirectory)
      throws IOException, InterruptedException {
    try (var coordinator =
            new CoordinatorClient(
                coordinatorAddress, token, Coordination.Role.SINK, shard, workload);
        var sink = new SinkProcess(workload, coordinator.getClock());
        var probe = new DelayProbe()) {
      for (int i = 0; i < ENDPOINT_COUNT; i++) {
        sink.openEndpoint(host);
      }
      sink.startNanos =
          coordinator.pollUntil(sink::getProgress, state -> state.startNanos() != 0).startNanos();
      coordinator.pollUntil(sink::getProgress, _ -> false);
      List.copyOf(sink.lastRecordings.values()).forEach(CompletableFuture::join);
      SinkHistory history = sink.recorder.buildHistory(coordinator.getClock().getMaxErrorNanos());
      History.of(List.of(), List.of(), List.of(history))
          .withDelays(List.of(probe.buildHistory("sink-" + shard.index(), coordinator.getClock())))
          .writeFile(historyDirectory, "sink-" + shard.index());
      coordinator.exchangeStatus(sink.getProgress(), true);
    }
  }

  @Override
  public void close() {
    nativeServers.forEach(SinkServer::close);
    httpServers.forEach(server -> server.stop(0));
    parsers.shutdownNow();
  }

  private void openEndpoint(String host) throws IOException {
    int index = endpoints.size();
    InetSocketAddress address = new InetSocketAddress(host, 0);
    int threadCount = plan.getWorkload().processes().threads();
    nativeServers.add(
        SinkServer.start(
            address, threadCount, delivery -> handleNative(endpoints.get(index), delivery)));
    httpServers.add(
        Coordination.startHttpServer(
            address, exchange -> handleHttp(endpoints.get(index), exchange)));
    endpoints.add(
        new SinkEndpoint(
            host + ":" + nativeServers.getLast().getAddress().getPort(),
            "http://" + host + ":" + httpServers.getLast().getAddress().getPort()));
  }

  private Coordination.Progress getProgress() {
    return new Coordination.Progress(true, false, recorder.getFirstDeliveryCount(), 0, endpoints);
  }

  private CompletableFuture<?> handleNative(SinkEndpoint endpoint, SinkDelivery delivery) {
    String destination =
        NodeVersion.formatNativeDestination(endpoint.nativeAddress(), delivery.nodeId());
    return acceptPayload(destination, delivery.format(), delivery.payload());
  }

  private void handleHttp(SinkEndpoint endpoint, HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] payload = exchange.getRequestBody().readAllBytes();
      String destination = endpoint.httpUrl() + exchange.getRequestURI().getPath();
      String contentType = String.valueOf(exchange.getRequestHeaders().getFirst("Content-Type"));
      Format known = Formats.findByContentType(contentType);
      String format = known == null ? contentType : known.getName();
      if (destination.endsWith(SinkEndpoint.REJECTING_SUFFIX)
          && Delivery.parsePayload(format, payload).containsRejected()) {
        exchange.sendResponseHeaders(400, -1);
        return;
      }
      acceptPayload(destination, format, payload).join();
      exchange.sendResponseHeaders(204, -1);
    }
  }

  /** Queues a delivery for recording, and returns a future that completes to acknowledge it. */
  private CompletableFuture<?> acceptPayload(String destination, String format, byte[] payload) {
    long arrivalNanos = clock.getNanos();
    boolean isQueueFull = queuedBytes.addAndGet(payload.length) > MAX_QUEUED_BYTES;
    var parsed =
        CompletableFuture.supplyAsync(() -> Delivery.parsePayload(format, payload), parsers);
    CompletableFuture<Boolean> recording =
        lastRecordings.compute(
            destination,
            (_, previous) ->
                Objects.requireNonNullElse(previous, DONE)
                    .thenCombineAsync(
                        parsed,
                        (_, delivery) -> {
                          recorder.recordDelivery(destination, delivery, arrivalNanos);
                          queuedBytes.addAndGet(-payload.length);
                          return true;
                        },
                        parsers));
    CompletableFuture<Boolean> acknowledgement =
        isQueueFull ? Objects.requireNonNull(recording) : DONE;
    long elapsedNanos = arrivalNanos - startNanos;
    long delayNanos =
        plan.getStallEnd(destination, elapsedNanos)
            - elapsedNanos
            + plan.getAcknowledgementDelayNanos(destination);
    return delayNanos == 0
        ? acknowledgement
        : acknowledgement.thenApplyAsync(
            done -> done,
            CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, parsers));
  }
}
