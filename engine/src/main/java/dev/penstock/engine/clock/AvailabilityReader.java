package dev.penstock.engine.clock;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.link.RepeatedRequest;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.InputAvailability;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Asks the input partitions of a {@code silence} when their whole ingestor was available. */
public final class AvailabilityReader {
  /** A partition is asked at most this often in a heartbeat interval. */
  private static final int REQUESTS_PER_INTERVAL = 4;

  private static final class Reading {
    @Nullable RepeatedRequest request;
    long nextRequestNanos = Long.MIN_VALUE;
    long fromNanos;
    long untilNanos;

    void cancelRequest() {
      if (request != null) {
        request.cancel();
      }
    }
  }

  private final LogLinks links;
  private final Map<Long, Integer> partitionCounts = new HashMap<>();
  private final Map<Long, Reading> readings = new TreeMap<>();

  public AvailabilityReader(LogLinks links) {
    this.links = links;
  }

  public void setFlows(Collection<SliceItem.Flow> flows) {
    partitionCounts.clear();
    flows.forEach(flow -> partitionCounts.put(flow.ingestorKey(), flow.partitionCount()));
    readings
        .entrySet()
        .removeIf(entry -> {
          boolean isRemoved = !partitionCounts.containsKey(FlowNode.getNodeKey(entry.getKey()));
          if (isRemoved) {
            entry.getValue().cancelRequest();
          }
          return isRemoved;
        });
  }

  /**
   * Returns the latest reading for the partition of {@code input}, and requests one that is due.
   */
  public InputAvailability readAvailability(Origin input, long connectedNanos, long intervalNanos) {
    long partitionId = input.partitionId();
    long ingestorKey = FlowNode.getNodeKey(partitionId);
    LongPredicate hasPartition = id -> FlowNode.getNodeKey(id) == ingestorKey;
    int partitionCount = partitionCounts.getOrDefault(ingestorKey, 0);
    if (partitionCount <= 1) {
      return new InputAvailability(
          connectedNanos, hasPartition, 0, partitionCount == 1 ? Long.MAX_VALUE : 0);
    }
    Reading reading = readings.computeIfAbsent(partitionId, _ -> new Reading());
    long nowNanos = links.getLoop().getMonotonicNanos();
    if (reading.request == null && nowNanos >= reading.nextRequestNanos) {
      reading.nextRequestNanos = nowNanos + intervalNanos / REQUESTS_PER_INTERVAL;
      reading.request =
          new RepeatedRequest(
              links,
              partitionId,
              id -> new LogRequest.ReadAvailability(partitionId, id, partitionCount),
              response -> {
                LogResponse.Availability period = (LogResponse.Availability) response;
                reading.request = null;
                reading.fromNanos = period.responseNanos() - period.durationNanos();
                reading.untilNanos = period.requestNanos();
              });
    }
    return new InputAvailability(
        connectedNanos, hasPartition, reading.fromNanos, reading.untilNanos);
  }

  public void close() {
    readings.values().forEach(Reading::cancelRequest);
    readings.clear();
  }
}
