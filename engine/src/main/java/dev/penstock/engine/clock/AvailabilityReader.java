package dev.penstock.engine.clock;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.link.RepeatedRequest;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.Outage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Asks the input partitions of a {@code silence} for the outages of their whole ingestor. */
public final class AvailabilityReader {
  /** A partition is asked at most this often in a heartbeat interval. */
  private static final int REQUESTS_PER_INTERVAL = 4;

  /** After this time an entry passes without a reading, and its alerts wait in the state. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Reading {
    @Nullable RepeatedRequest request;
    long nextRequestNanos = Long.MIN_VALUE;
    long deadlineNanos;
    long responseNanos;
    long untilNanos;
    List<Outage> outages = List.of();
    Runnable onResponse = () -> {};
    EventLoop.Timer timer = () -> {};

    void applyResponse(LogResponse.Outages response) {
      request = null;
      responseNanos = response.responseNanos();
      untilNanos = response.untilNanos();
      outages = response.outages();
      timer.cancel();
      Runnable listener = onResponse;
      onResponse = () -> {};
      listener.run();
    }

    void cancelRequest() {
      timer.cancel();
      if (request != null) {
        request.cancel();
      }
    }
  }

  private final LogLinks links;
  private final Set<Long> ingestorKeys = new HashSet<>();
  private final Map<Long, Reading> readings = new TreeMap<>();

  public AvailabilityReader(LogLinks links) {
    this.links = links;
  }

  public void setFlows(Collection<SliceItem.Flow> flows) {
    ingestorKeys.clear();
    flows.forEach(flow -> ingestorKeys.add(flow.ingestorKey()));
    readings
        .entrySet()
        .removeIf(entry -> {
          boolean isRemoved = !ingestorKeys.contains(FlowNode.getNodeKey(entry.getKey()));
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
    long ingestorKey = FlowNode.getNodeKey(input.partitionId());
    LongPredicate hasPartition = id -> FlowNode.getNodeKey(id) == ingestorKey;
    if (!ingestorKeys.contains(ingestorKey)) {
      return new InputAvailability(connectedNanos, hasPartition, List.of(), 0);
    }
    Reading reading = updateReading(input.partitionId(), intervalNanos);
    return new InputAvailability(connectedNanos, hasPartition, reading.outages, reading.untilNanos);
  }

  /**
   * Returns whether {@code input} should wait for a reading, because the latest is much older than
   * it. A backlog would otherwise pass before its outages are known. {@code wakeLanes} ends the
   * wait.
   */
  public boolean awaitsReading(Origin input, long intervalNanos, Runnable wakeLanes) {
    if (!ingestorKeys.contains(FlowNode.getNodeKey(input.partitionId()))) {
      return false;
    }
    Reading reading = updateReading(input.partitionId(), intervalNanos);
    long remainingNanos = reading.deadlineNanos - links.getLoop().getMonotonicNanos();
    if (reading.request == null
        || remainingNanos <= 0
        || input.ingestTimeNanos() - reading.responseNanos < 2 * intervalNanos) {
      return false;
    }
    reading.onResponse = wakeLanes;
    reading.timer.cancel();
    reading.timer = links.getLoop().schedule(remainingNanos, wakeLanes);
    return true;
  }

  private Reading updateReading(long partitionId, long intervalNanos) {
    Reading reading = readings.computeIfAbsent(partitionId, _ -> new Reading());
    long nowNanos = links.getLoop().getMonotonicNanos();
    if (reading.request == null && nowNanos >= reading.nextRequestNanos) {
      reading.nextRequestNanos = nowNanos + intervalNanos / REQUESTS_PER_INTERVAL;
      reading.deadlineNanos = nowNanos + MAX_WAIT_NANOS;
      reading.request =
          new RepeatedRequest(
              links,
              partitionId,
              id -> new LogRequest.ReadOutages(partitionId, id),
              response -> reading.applyResponse((LogResponse.Outages) response));
    }
    return reading;
  }

  public void close() {
    readings.values().forEach(Reading::cancelRequest);
    readings.clear();
  }
}
