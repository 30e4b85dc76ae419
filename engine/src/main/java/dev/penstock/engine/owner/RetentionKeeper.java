package dev.penstock.engine.owner;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.graph.NodeIds;
import dev.penstock.log.LogRetention;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells one replica which entries its {@code retention} covers, by a periodic binary search of
 * their ingest times. The last expired entry stays, as proof that no later one is missing. Used
 * only on the event loop.
 */
final class RetentionKeeper {
  private static final int CHECKS_PER_RETENTION = 64;
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final int PROBE_BYTES = 16 << 10;

  /** The ingest times of some consecutive entries, and the offset of the last that has one. */
  private record Probe(LongSummaryStatistics times, long lastOffset) {}

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final LogRetention retention;
  private final String nodeId;
  private final long retentionNanos;
  private EventLoop.Timer timer;
  private boolean isClosed;

  /**
   * The ingest time of the first entry, or 0 if there is none, and the start offset at the time.
   */
  private long oldestNanos;

  private long probedStartOffset = -1;

  RetentionKeeper(EventLoop loop, ReplicatedLog log, SliceItem.Log item) {
    this.loop = loop;
    this.log = log;
    retention = log.getRetention();
    nodeId = item.nodeId();
    retentionNanos = item.retentionNanos();
    retainFrom(Math.max(retention.getRetainOffset(), LogRetention.ALL_ENTRIES));
    timer = loop.schedule(0, this::checkLog);
  }

  @SuppressWarnings("ReferenceEquality") // A replica that is created again is a new object.
  boolean matches(ReplicatedLog otherLog, SliceItem.Log item) {
    return log == otherLog
        && nodeId.equals(item.nodeId())
        && retentionNanos == item.retentionNanos();
  }

  String getNodeId() {
    return nodeId;
  }

  /** If the log's start has moved, the age is right from the next call on. */
  Inspector.RetentionUsage getUsage() {
    if (oldestNanos == 0 || probedStartOffset != log.getStartOffset()) {
      probeStart();
    }
    LogRetention.Status status = retention.getRetentionStatus();
    return new Inspector.RetentionUsage(
        log.getLogId(),
        nodeId,
        retentionNanos,
        oldestNanos == 0 ? 0 : Math.max(0, loop.getEpochNanos() - oldestNanos),
        status.sizeBytes(),
        status.limitBytes(),
        status.evicted(),
        retention.isBackfilling());
  }

  void close() {
    isClosed = true;
    timer.cancel();
  }

  private void checkLog() {
    probeStart();
    searchExpired(log.getStartOffset(), log.getCommitOffset(), LogRetention.ALL_ENTRIES);
  }

  private void probeStart() {
    probedStartOffset = log.getStartOffset();
    readProbe(
        probedStartOffset,
        log.getCommitOffset(),
        probe -> oldestNanos = probe == null ? 0 : probe.times().getMin());
  }

  /**
   * A junction's log interleaves partitions, so a probe has expired only if all its entries have.
   */
  private void searchExpired(long lowOffset, long highOffset, long expiredOffset) {
    if (lowOffset >= highOffset) {
      retainFrom(expiredOffset);
      long intervalNanos =
          Math.clamp(retentionNanos / CHECKS_PER_RETENTION, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
      timer = loop.schedule(intervalNanos, this::checkLog);
      return;
    }
    long middleOffset = (lowOffset + highOffset) >>> 1;
    readProbe(
        middleOffset,
        highOffset,
        probe -> {
          if (probe != null && loop.getEpochNanos() - probe.times().getMax() > retentionNanos) {
            searchExpired(probe.lastOffset() + 1, highOffset, probe.lastOffset());
          } else {
            searchExpired(lowOffset, middleOffset, expiredOffset);
          }
        });
  }

  /** Passes the first stream entries of {@code [offset, endOffset)} in a later task, or null. */
  private void readProbe(long offset, long endOffset, Consumer<@Nullable Probe> callback) {
    long readOffset = Math.max(offset, log.getStartOffset());
    if (readOffset >= Math.min(endOffset, log.getCommitOffset())) {
      runUnlessClosed(() -> callback.accept(null));
      return;
    }
    log.read(
        readOffset,
        PROBE_BYTES,
        payloads ->
            runUnlessClosed(() -> {
              LongSummaryStatistics times = new LongSummaryStatistics();
              long lastOffset = -1;
              for (int index = 0;
                  index < Math.min(payloads.size(), endOffset - readOffset);
                  index++) {
                if (EntryFormat.readPartitionId(payloads.get(index)) != 0) {
                  times.accept(
                      EntryFormat.readHeader(payloads.get(index)).origin().ingestTimeNanos());
                  lastOffset = readOffset + index;
                }
              }
              if (lastOffset < 0) {
                readProbe(readOffset + Math.max(1, payloads.size()), endOffset, callback);
              } else {
                callback.accept(new Probe(times, lastOffset));
              }
            }));
  }

  private void runUnlessClosed(Runnable action) {
    loop.execute(() -> {
      if (!isClosed) {
        action.run();
      }
    });
  }

  private void retainFrom(long offset) {
    retention.retainFrom(NodeIds.getPipeline(nodeId), offset);
  }
}
