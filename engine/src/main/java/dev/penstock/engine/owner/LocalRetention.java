package dev.penstock.engine.owner;

import dev.penstock.engine.api.RetentionUsage;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Retention;
import dev.penstock.log.LogRetention;
import dev.penstock.log.storage.LogPolicy;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives each local replica its policy, and measures how far back those of ingestors reach. */
public final class LocalRetention {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int PROBE_BYTES = 16 << 10;

  private final EventLoop loop;
  private final Map<Long, Meter> meters = new LinkedHashMap<>();
  private boolean isProbeScheduled;

  public LocalRetention(EventLoop loop) {
    this.loop = loop;
  }

  public void putItem(SliceItem.Log item, LogRetention retention) {
    boolean isIngestor = item.kind() == SliceItem.LogKind.PARTITION;
    LogPolicy policy =
        item.kind() == SliceItem.LogKind.DEAD_LETTERS
            ? LogPolicy.NONE
            : new LogPolicy(
                NodeIds.getPipeline(item.nodeId()),
                item.nodeId(),
                isIngestor,
                isIngestor
                    ? Retention.findNanos(item.definitionJson()).orElse(LogPolicy.BEST_EFFORT)
                    : 0);
    retention.setPolicy(policy);
    if (isIngestor) {
      meters.computeIfAbsent(item.assignment().logId(), _ -> new Meter(retention)).policy = policy;
      scheduleProbes();
    }
  }

  public void removeLog(long logId) {
    meters.remove(logId);
  }

  /** Returns the usage of one ingestor's replicas, or of all if {@code nodeId} is null. */
  public List<RetentionUsage> getUsages(@Nullable String nodeId) {
    return meters.entrySet().stream()
        .filter(entry -> nodeId == null || entry.getValue().policy.nodeId().equals(nodeId))
        .map(entry -> entry.getValue().getUsage(entry.getKey()))
        .toList();
  }

  private void scheduleProbes() {
    if (!isProbeScheduled && !meters.isEmpty()) {
      isProbeScheduled = true;
      loop.schedule(
          PROBE_INTERVAL_NANOS,
          () -> {
            isProbeScheduled = false;
            meters.values().forEach(Meter::probeOldestEntry);
            scheduleProbes();
          });
    }
  }

  /** Finds one replica's oldest stream entry in the background, so no status waits for the disk. */
  private final class Meter {
    private final LogRetention retention;
    private LogPolicy policy = LogPolicy.NONE;
    private @Nullable StreamHeader oldest;
    private long contiguousOffset;

    /** Where the search continues, or -1 once it has found {@link #oldest}. */
    private long probeOffset;

    private boolean isReading;

    Meter(LogRetention retention) {
      this.retention = retention;
    }

    RetentionUsage getUsage(long logId) {
      probeOldestEntry();
      LogRetention.Status status = retention.getStatus();
      return new RetentionUsage(
          logId,
          policy.nodeId(),
          policy.retentionNanos(),
          oldest == null ? 0 : Math.max(0, loop.getEpochNanos() - oldest.mark().ingestTimeNanos()),
          contiguousOffset == 0
              || (oldest != null
                  && oldest.origin().firstRecordNumber() == oldest.mark().skippedNumberCount()),
          status.sizeBytes(),
          status.capacityBytes(),
          status.storedRatio(),
          status.isEvicted(),
          status.isBackfilling());
    }

    void probeOldestEntry() {
      if (isReading) {
        return;
      }
      long offset = retention.getContiguousOffset();
      if (offset != contiguousOffset) {
        contiguousOffset = probeOffset = offset;
      }
      if (probeOffset >= retention.getCommitOffset()) {
        oldest = null;
      } else if (probeOffset >= 0) {
        isReading = true;
        retention.readEntries(probeOffset, PROBE_BYTES, this::handleEntries);
      }
    }

    private void handleEntries(List<byte[]> payloads) {
      isReading = false;
      for (byte[] payload : payloads) {
        if (EntryFormat.readPartitionId(payload) != 0) {
          oldest = EntryFormat.readHeader(payload);
          probeOffset = -1;
          return;
        }
      }
      probeOffset += Math.max(1, payloads.size());
      if (!payloads.isEmpty()) {
        loop.execute(this::probeOldestEntry);
      }
    }
  }
}
