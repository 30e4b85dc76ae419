package dev.penstock.server.metrics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.penstock.engine.api.NodeActivity;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps the metrics history outside consensus. Each shard's samples go to every control server, and
 * a read merges the copies of those that answer. Runs on {@code loop}, and encodes and stores on a
 * worker.
 */
public final class MetricsService implements MetricsHistory {
  private static final Logger LOG = LoggerFactory.getLogger(MetricsService.class);
  private static final int MIN_FEATURE_LEVEL = 3;
  private static final int INTERVAL_SECONDS = Resolution.FINE.stepSeconds;
  private static final long INTERVAL_NANOS = SECONDS.toNanos(INTERVAL_SECONDS);

  /** How long after the end of an interval its samples are expected to have arrived. */
  private static final int ARRIVAL_SECONDS = 2;

  private static final long QUERY_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** How long a query waits for the other control servers after the first answer. */
  private static final long MERGE_TIMEOUT_NANOS = SECONDS.toNanos(1) / 2;

  /** A shard that can be sampled from any thread. */
  public interface Source {
    void sampleActivity(Consumer<List<NodeActivity>> callback);
  }

  private record Query(
      List<List<SeriesPoint>> answers, CompletableFuture<List<SeriesPoint>> result) {}

  private final EventLoop loop;
  private final Worker worker;
  private final Network.Endpoint<MetricsMessage> peers;
  private final List<String> controlServers;
  private final Path directory;
  private final Map<Long, Query> queries = new HashMap<>();
  private long nextRequestId;
  private volatile boolean isEnabled;

  /** Used only on the worker of a control server. */
  private @Nullable MetricsStore store;

  public MetricsService(
      EventLoop loop, Network network, List<String> controlServers, Path directory) {
    this.loop = loop;
    this.controlServers = controlServers;
    this.directory = directory;
    worker = loop.createWorker("metrics-history");
    nextRequestId = loop.getRandom().nextLong() >>> 24;
    peers = network.openEndpoint(MetricsMessage.class, this::handleMessage);
    if (controlServers.contains(network.getLocalName())) {
      flushPeriodically();
    }
  }

  /** Servers of earlier releases do not know the protocol, so nothing is sent below its level. */
  public void setFeatureLevel(int level) {
    isEnabled = level >= MIN_FEATURE_LEVEL;
  }

  /** Samples {@code source} at the end of each interval. Thread-safe. */
  public void addSource(Source source) {
    loop.execute(() -> scheduleSample(source, loop.getMonotonicNanos()));
  }

  @Override
  public CompletableFuture<ObjectNode> readSeries(String nodeId, long rangeSeconds) {
    if (!isEnabled) {
      return CompletableFuture.failedFuture(
          new IOException(
              "The metrics history needs a cluster at feature level " + MIN_FEATURE_LEVEL));
    }
    Resolution resolution =
        rangeSeconds <= Resolution.FINE.retentionSeconds ? Resolution.FINE : Resolution.COARSE;
    long endSeconds = System.currentTimeMillis() / 1000 - ARRIVAL_SECONDS;
    long lastSeconds = resolution.alignTime(endSeconds - INTERVAL_SECONDS);
    long fromSeconds = Math.min(lastSeconds, resolution.alignTime(endSeconds - rangeSeconds));
    long seriesKey = ShardSamples.computeSeriesKey(nodeId);
    Query query = new Query(new ArrayList<>(), new CompletableFuture<>());
    loop.execute(() -> {
      long id = nextRequestId++;
      queries.put(id, query);
      loop.schedule(QUERY_TIMEOUT_NANOS, () -> finishQuery(id));
      broadcastMessage(
          new MetricsMessage.SeriesQuery(id, seriesKey, resolution.stepSeconds, fromSeconds));
    });
    return query
        .result()
        .thenApplyAsync(
            points ->
                SeriesDocuments.renderSeries(
                    points, fromSeconds, lastSeconds, resolution.stepSeconds),
            Thread::startVirtualThread);
  }

  /** Returns the time until {@code phaseNanos} into an interval, which is at least a second. */
  private long computeDelayNanos(long phaseNanos) {
    long delayNanos = Math.floorMod(phaseNanos - loop.getEpochNanos(), INTERVAL_NANOS);
    return delayNanos < SECONDS.toNanos(1) ? delayNanos + INTERVAL_NANOS : delayNanos;
  }

  private void scheduleSample(Source source, long previousNanos) {
    loop.schedule(computeDelayNanos(0), () -> takeSample(source, previousNanos));
  }

  private void takeSample(Source source, long previousNanos) {
    long startNanos = loop.getMonotonicNanos();
    long epochSeconds =
        Resolution.FINE.alignTime(NANOSECONDS.toSeconds(loop.getEpochNanos()) + 1)
            - INTERVAL_SECONDS;
    source.sampleActivity(activities ->
        loop.execute(() -> {
          scheduleSample(source, startNanos);
          worker.submit(
              () ->
                  ShardSamples.createSample(
                      epochSeconds, (startNanos - previousNanos) / 1e9, activities),
              this::broadcastMessage,
              MetricsService::logFailure);
        }));
  }

  private void broadcastMessage(MetricsMessage message) {
    if (isEnabled) {
      controlServers.forEach(server -> peers.send(server, Network.Lane.CATCH_UP, message));
    }
  }

  private void flushPeriodically() {
    long nowSeconds = NANOSECONDS.toSeconds(loop.getEpochNanos());
    worker.submit(
        () -> {
          openStore().flushSteps(nowSeconds);
          return true;
        },
        _ -> {},
        MetricsService::logFailure);
    loop.schedule(computeDelayNanos(INTERVAL_NANOS / 2), this::flushPeriodically);
  }

  private void handleMessage(String server, MetricsMessage message) {
    switch (message) {
      case MetricsMessage.ShardSample sample ->
          worker.submit(
              () -> {
                openStore().addSample(sample);
                return true;
              },
              _ -> {},
              MetricsService::logFailure);
      case MetricsMessage.SeriesQuery query ->
          worker.submit(
              () ->
                  new MetricsMessage.SeriesAnswer(query.requestId(), openStore().readPoints(query)),
              answer -> peers.send(server, Network.Lane.CATCH_UP, answer),
              MetricsService::logFailure);
      case MetricsMessage.SeriesAnswer(long requestId, List<SeriesPoint> points) -> {
        Query query = queries.get(requestId);
        if (query != null) {
          query.answers().add(points);
          loop.schedule(
              query.answers().size() == controlServers.size() ? 0 : MERGE_TIMEOUT_NANOS,
              () -> finishQuery(requestId));
        }
      }
    }
  }

  private void finishQuery(long requestId) {
    Query query = queries.remove(requestId);
    if (query == null) {
      return;
    }
    if (query.answers().isEmpty()) {
      query
          .result()
          .completeExceptionally(
              new IOException(
                  "No control server has sent its metrics history: servers=" + controlServers));
    } else {
      query.result().complete(query.answers().stream().flatMap(List::stream).toList());
    }
  }

  private MetricsStore openStore() throws IOException {
    if (store == null) {
      store = new MetricsStore(directory);
    }
    return store;
  }

  private static void logFailure(Throwable failure) {
    LOG.warn("Cannot update or read the metrics history: {}", failure.toString());
  }
}
