package dev.penstock.engine.clock;

import dev.penstock.engine.link.LogLink;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the current ingest time of a junction's partitions from their primaries. Entries alone
 * cannot tell a lag from a clock that is behind, and show no lead while their partition lags.
 */
public final class PartitionClocks {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The log of a disconnected partition may have been deleted, so it may never respond. */
  private static final long DISCONNECTED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LogLinks links;
  private final EventLoop loop;
  private final Runnable onFirstReading;
  private final Map<Long, Probe> probes = new LinkedHashMap<>();

  /** The offsets that can be the lowest since some time, or null if a reading has changed them. */
  private @Nullable List<ClockOffset> baseOffsets;

  public PartitionClocks(LogLinks links, Runnable onFirstReading) {
    this.links = links;
    this.onFirstReading = onFirstReading;
    loop = links.getLoop();
  }

  /** Requests the readings of {@code partitionIds} that are due, and drops all other partitions. */
  public void requestReadings(Set<Long> partitionIds) {
    for (Probe probe : List.copyOf(probes.values())) {
      if (!partitionIds.contains(probe.link.getLogId())) {
        probe.link.leave(probe.requestId, probe);
        probes.remove(probe.link.getLogId());
        baseOffsets = null;
      }
    }
    for (long partitionId : new TreeSet<>(partitionIds)) {
      Probe probe = probes.computeIfAbsent(partitionId, Probe::new);
      if (loop.getMonotonicNanos() - probe.sentNanos >= INTERVAL_NANOS && !probe.isPending) {
        probe.resend();
      }
    }
  }

  /** Returns whether the partition's progress is unknown until its first reading arrives. */
  public boolean awaitsReading(long partitionId, BooleanSupplier isDisconnected) {
    Probe probe = probes.get(partitionId);
    return probe != null
        && probe.offset == null
        && (!isDisconnected.getAsBoolean()
            || loop.getMonotonicNanos() - probe.createdNanos < DISCONNECTED_TIMEOUT_NANOS);
  }

  /** Returns the ingest time {@code timeNanos} without its lead over the slowest clock. */
  public long correctTime(long partitionId, long timeNanos) {
    return subtractLead(findOffset(partitionId), timeNanos, getBaseOffsets());
  }

  /**
   * Returns the ingest time {@code timeNanos} without its lead over {@code basePartitionId} at that
   * time.
   */
  public long correctTime(long partitionId, long timeNanos, long basePartitionId) {
    ClockOffset base = findOffset(basePartitionId);
    ClockOffset offset = findOffset(partitionId);
    return base == null || offset == null
        ? timeNanos
        : subtractLead(offset.getOffsetAt(timeNanos), timeNanos, List.of(base));
  }

  private static long subtractLead(
      @Nullable ClockOffset offset, long timeNanos, List<ClockOffset> bases) {
    return offset == null ? timeNanos : offset.subtractLead(timeNanos, bases);
  }

  private @Nullable ClockOffset findOffset(long partitionId) {
    Probe probe = probes.get(partitionId);
    return probe == null ? null : probe.offset;
  }

  private List<ClockOffset> getBaseOffsets() {
    if (baseOffsets == null) {
      baseOffsets =
          ClockOffset.selectBases(
              probes.values().stream().flatMap(probe -> Stream.ofNullable(probe.offset)).toList());
    }
    return baseOffsets;
  }

  /** The requests to one partition. It stays joined, so that it keeps the link. */
  private final class Probe implements LogLink.Participant {
    final LogLink link;
    final long createdNanos = loop.getMonotonicNanos();
    long sentNanos = createdNanos - INTERVAL_NANOS;
    long requestId;
    boolean isPending;
    @Nullable ClockOffset offset;

    Probe(long partitionId) {
      link = links.getLink(partitionId);
      requestId = link.allocateId();
      link.join(requestId, this);
    }

    @Override
    public void resend() {
      long previousId = requestId;
      requestId = link.allocateId();
      link.join(requestId, this);
      link.leave(previousId, this);
      isPending = true;
      sentNanos = loop.getMonotonicNanos();
      link.send(new LogRequest.ReadIngestTime(link.getLogId(), requestId));
    }

    @Override
    public void onResponse(LogResponse response) {
      isPending = false;
      baseOffsets = null;
      ClockOffset reading =
          new ClockOffset(
              ((LogResponse.IngestTime) response).timeNanos(), sentNanos, loop.getMonotonicNanos());
      if (offset == null) {
        offset = reading;
        onFirstReading.run();
      } else {
        offset.addReading(reading);
      }
    }
  }
}
