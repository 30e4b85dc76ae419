package dev.penstock.engine.partition;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.PartitionState;
import dev.penstock.operator.Outage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Records in a partition's log when its ingestor accepted requests, while a {@code silence} is
 * downstream and whether or not that runs. The partition's own outages are the gaps between its
 * entries, so it appends heartbeats. Those of the other partitions are part of its state, as are
 * the periods in which it has appended heartbeats despite a full backlog.
 */
final class OutageRecorder {
  /** Beyond this count, the two closest outages and the time between them become one. */
  private static final int MAX_OUTAGE_COUNT = 256;

  private static final int ROUNDS_PER_INTERVAL = 2;

  /** See {@link AvailabilityMonitor#readDuration}. */
  interface DurationReader {
    void readDuration(int partitionCount, LongConsumer callback);
  }

  private final EventLoop loop;
  private final ServingLog log;
  private final LogWriter writer;
  private final PartitionState state;
  private final PartitionWriter entries;
  private final DurationReader durations;
  private StateUpdate.Availability committed = new StateUpdate.Availability(0, List.of(), 0);
  private SliceItem.SilenceWatch watch = SliceItem.SilenceWatch.NONE;
  private EventLoop.Timer timer = () -> {};
  private boolean isReading;

  OutageRecorder(
      EventLoop loop, ServingLog log, PartitionWriter entries, DurationReader durations) {
    this.loop = loop;
    this.log = log;
    this.entries = entries;
    this.durations = durations;
    writer = log.getWriter();
    state = writer.getState().getPartition();
    publishAfterCommit();
    onItemChanged();
  }

  void onItemChanged() {
    if (!watch.equals(log.getItem().silenceWatch())) {
      watch = log.getItem().silenceWatch();
      timer.cancel();
      if (watch.intervalNanos() > 0) {
        timer = loop.schedule(0, this::startRound);
      }
    }
  }

  LogResponse readOutages(LogRequest.ReadOutages request) {
    StateUpdate.Availability known = committed;
    long untilNanos = known.untilNanos();
    if (watch.partitionCount() == 1) {
      // Each update is in the entry that it describes, so no reader is ahead of it.
      known = state.getAvailability();
      untilNanos = known.fullSinceNanos() > 0 ? known.fullSinceNanos() : getHeadNanos();
    }
    return new LogResponse.Outages(
        request.logId(),
        request.requestId(),
        entries.getIngestTimeNanos(),
        untilNanos,
        known.outages());
  }

  /** Returns the update that ends the unfinished outage of {@code stored} at {@code endNanos}. */
  static StateUpdate.Availability endFullPeriod(StateUpdate.Availability stored, long endNanos) {
    return new StateUpdate.Availability(
        0, appendOutage(stored.outages(), new Outage(stored.fullSinceNanos(), endNanos)), 0);
  }

  private long getHeadNanos() {
    return writer.getState().getStream(log.getLogId()).head().ingestTimeNanos();
  }

  void close() {
    timer.cancel();
  }

  private void startRound() {
    long periodNanos = watch.intervalNanos() / ROUNDS_PER_INTERVAL;
    timer = loop.schedule(periodNanos, this::startRound);
    if (entries.getIngestTimeNanos() - getHeadNanos() >= periodNanos / 2) {
      entries.appendHeartbeat(false);
    }
    if (watch.partitionCount() > 1 && state.getLogic() != null && !isReading) {
      isReading = true;
      long untilNanos = entries.getIngestTimeNanos();
      durations.readDuration(
          watch.partitionCount(),
          durationNanos -> {
            isReading = false;
            recordPeriod(entries.getIngestTimeNanos() - durationNanos, untilNanos);
          });
    }
  }

  /** Stores that every partition has accepted requests in the period, which can be empty. */
  private void recordPeriod(long fromNanos, long untilNanos) {
    StateUpdate.Availability stored = state.getAvailability();
    if (Math.max(fromNanos, stored.untilNanos()) < untilNanos && state.getLogic() != null) {
      Outage gap = new Outage(stored.untilNanos(), fromNanos);
      List<Outage> outages =
          gap.exceedsHeartbeatGap(watch.intervalNanos())
              ? appendOutage(stored.outages(), gap)
              : List.of();
      writer.appendUpdates(List.of(new StateUpdate.Availability(untilNanos, outages, 0)), true);
      publishAfterCommit();
    }
  }

  private void publishAfterCommit() {
    StateUpdate.Availability appended = state.getAvailability();
    if (appended.untilNanos() > 0) {
      writer.runAfterCommit(() -> committed = appended);
    }
  }

  private static List<Outage> appendOutage(List<Outage> stored, Outage added) {
    List<Outage> outages = new ArrayList<>(stored);
    outages.add(added);
    if (outages.size() > MAX_OUTAGE_COUNT) {
      int index =
          IntStream.range(1, outages.size())
              .boxed()
              .min(
                  Comparator.comparingLong(
                      i -> outages.get(i).startNanos() - outages.get(i - 1).endNanos()))
              .orElseThrow();
      long endNanos = outages.remove(index).endNanos();
      outages.set(index - 1, new Outage(outages.get(index - 1).startNanos(), endNanos));
    }
    return List.copyOf(outages);
  }
}
