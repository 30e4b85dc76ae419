package dev.penstock.connectors.http;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.delivery.DeliveryQueue;
import dev.penstock.connectors.delivery.StreamSettings;
import dev.penstock.connectors.delivery.StreamSink;
import dev.penstock.core.connector.SinkConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Delivers over HTTP/1.1 through lanes, each with one connection and one request in flight. A key
 * belongs to one lane, which keeps its order.
 *
 * <p>One lane makes the fewest requests, so the sink uses more only while full requests are slow,
 * and beyond a few only if those have not made the sink slower. The number of lanes changes only
 * while no request is in flight.
 */
final class HttpSink extends StreamSink {
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int NARROWING_RESPONSE_COUNT = 32;

  /** So many consecutive full requests mean that one lane cannot keep up, however fast each is. */
  private static final int SATURATED_RESPONSE_COUNT = 32;

  private static final int FIRST_WIDENING_LANE_COUNT = 8;
  private static final int WIDENING_FACTOR = 4;

  private final HttpTarget target;
  private final List<HttpLane> lanes = new ArrayList<>();
  private List<DeliveryQueue> laneQueues = List.of();
  private Map<String, String> literalHeaders = Map.of();
  private SinkConnection.@Nullable Headers formerHeaders;
  private String url = "";
  private int maxLaneCount = 1;
  private int nextLaneCount = 1;
  private int lowLoadResponseCount;
  private int fullResponseCount;

  /** The latency of the request after which the sink last left one lane. */
  private long singleLaneLatencyNanos;

  /** Consecutive full requests on several lanes that were about as fast as that one. */
  private int scalingResponseCount;

  /** Runs until the time that a {@code Retry-After} has named. */
  private @Nullable ScheduledFuture<?> pauseTimer;

  HttpSink(String nodeId, HttpTarget target, SinkType.Context context) {
    super(nodeId, context);
    this.target = target;
  }

  @Override
  protected StreamSettings applySettings(JsonNode sink) {
    HttpSettings settings = HttpSettings.read(PropertyReader.of(sink));
    url = sink.path("url").asString();
    literalHeaders = settings.headers();
    JsonNode former = sink.get(SinkConnection.Headers.FORMER_PROPERTY);
    formerHeaders = former == null ? null : new SinkConnection.Headers(url, former);
    maxLaneCount = settings.maxConnectionCount();
    nextLaneCount = Math.min(nextLaneCount, maxLaneCount);
    lanes.forEach(HttpLane::resetLimits);
    endPause();
    return settings.stream();
  }

  @Override
  protected void sendQueued(Credentials credentials) {
    if (lanes.isEmpty()) {
      resizeLanes();

    } else if (nextLaneCount != lanes.size()) {
      if (lanes.stream().anyMatch(HttpLane::isBusy)) {
        return;
      }
      laneQueues.forEach(laneQueue -> laneQueue.prependTo(getQueue()));
      resizeLanes();
      publishError();
    }
    getQueue().distributeByKey(laneQueues);
    for (HttpLane lane : lanes) {
      lane.sendNext(credentials);
    }
  }

  @Override
  protected void connectAhead(Credentials credentials) {
    lanes.getFirst().connectAhead(credentials);
  }

  @Override
  protected boolean hasPendingConnection() {
    return lanes.getFirst().hasPendingConnection();
  }

  @Override
  protected List<DeliveryQueue> getOtherQueues() {
    return laneQueues;
  }

  @Override
  protected void closeChannels() {
    lanes.forEach(HttpLane::close);
    endPause();
  }

  /**
   * Sends no request on any lane for at least {@code delayMillis}, or until the settings change.
   */
  void pauseRequests(long delayMillis) {
    if (pauseTimer == null || pauseTimer.getDelay(TimeUnit.MILLISECONDS) < delayMillis) {
      endPause();
      pauseTimer =
          schedule(
              delayMillis,
              () -> {
                pauseTimer = null;
                dispatch();
              });
    }
  }

  boolean isPaused() {
    return pauseTimer != null;
  }

  /** A dead sink is probed on one lane. */
  void narrowIfAllFail() {
    if (lanes.stream()
        .allMatch(lane ->
            lane.getQuota().getBackoff().isFailing()
                || (!lane.isBusy() && lane.getQueue().isEmpty()))) {
      nextLaneCount = 1;
    }
  }

  HttpTarget getTarget() {
    return target;
  }

  /** Returns the request line and the headers. */
  String formatHead(
      String method,
      String contentType,
      int contentLength,
      SinkConnection.@Nullable Headers deliveryHeaders,
      Credentials credentials) {
    StringBuilder head =
        new StringBuilder(192)
            .append(method)
            .append(' ')
            .append(target.pathAndQuery())
            .append(" HTTP/1.1\r\nHost: ")
            .append(target.authority())
            .append("\r\nContent-Type: ")
            .append(contentType)
            .append("\r\nContent-Length: ")
            .append(contentLength)
            .append("\r\n");
    Map<String, String> secrets = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    secrets.putAll(credentials.values());
    BiConsumer<String, String> appendLiteral =
        (name, value) -> {
          if (!secrets.containsKey(name)) {
            head.append(name).append(": ").append(value).append("\r\n");
          }
        };
    var revisionHeaders = deliveryHeaders == null ? formerHeaders : deliveryHeaders;
    if (revisionHeaders != null && revisionHeaders.url().equals(url)) {
      revisionHeaders
          .valuesByName()
          .forEachEntry((name, value) -> {
            if (value.isString()) {
              secrets.remove(name);
            }
            // A header that was a secret may have become a literal since.
            String text = value.isString() ? value.asString() : literalHeaders.get(name);
            if (text != null) {
              appendLiteral.accept(name, text);
            }
          });
    } else {
      literalHeaders.forEach(appendLiteral);
    }
    secrets.forEach((name, value) ->
        head.append(name.equals(StreamSettings.TOKEN) ? "Authorization: Bearer " : name + ": ")
            .append(value)
            .append("\r\n"));
    return head.append("\r\n").toString();
  }

  /** Chooses the number of lanes from an acknowledged request. */
  void recordResponse(long latencyNanos, int bodyBytes, boolean full) {
    boolean hasRecovered = latencyNanos < SLOW_NANOS / 2 && singleLaneLatencyNanos > SLOW_NANOS;
    int smallBytes =
        getSettings().maxRequestBytes() / (4 * Math.max(lanes.size(), FIRST_WIDENING_LANE_COUNT));
    fullResponseCount = full && lanes.size() == 1 ? fullResponseCount + 1 : 0;
    boolean isSaturated =
        (full && latencyNanos > SLOW_NANOS) || fullResponseCount >= SATURATED_RESPONSE_COUNT;
    lowLoadResponseCount =
        !isSaturated && (hasRecovered || bodyBytes < smallBytes) ? lowLoadResponseCount + 1 : 0;
    if (isSaturated && lanes.getFirst().getQuota().hasSpareConnections(maxLaneCount)) {
      widenLanes(latencyNanos);
    } else if (lowLoadResponseCount >= NARROWING_RESPONSE_COUNT) {
      nextLaneCount = 1;
    }
  }

  private void widenLanes(long latencyNanos) {
    if (lanes.size() == 1) {
      singleLaneLatencyNanos = latencyNanos;
      scalingResponseCount = 0;
      nextLaneCount = Math.min(FIRST_WIDENING_LANE_COUNT, maxLaneCount);
      return;
    }
    scalingResponseCount =
        latencyNanos < 1.5 * singleLaneLatencyNanos ? scalingResponseCount + 1 : 0;
    int factor = scalingResponseCount >= lanes.size() ? WIDENING_FACTOR : 1;
    nextLaneCount = Math.min(Math.max(nextLaneCount, factor * lanes.size()), maxLaneCount);
  }

  void publishError() {
    setError(
        lanes.stream().map(HttpLane::getError).filter(Objects::nonNull).findFirst().orElse(null));
  }

  private void endPause() {
    if (pauseTimer != null) {
      pauseTimer.cancel(false);
      pauseTimer = null;
    }
  }

  private void resizeLanes() {
    while (lanes.size() > nextLaneCount) {
      lanes.removeLast().close();
    }
    while (lanes.size() < nextLaneCount) {
      lanes.add(new HttpLane(this));
      lanes.getLast().copyLimits(lanes.getFirst());
    }
    scalingResponseCount = 0;
    laneQueues = lanes.stream().map(HttpLane::getQueue).toList();
  }
}
