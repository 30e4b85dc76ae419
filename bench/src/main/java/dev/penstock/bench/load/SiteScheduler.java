package dev.penstock.bench.load;

import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.core.data.Batch;
import dev.penstock.runtime.DelayStage;
import dev.penstock.runtime.system.DelayLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends the readings of some sites on schedule, on one thread that never waits for the cluster. A
 * site that cannot send keeps its readings' scheduled times, so backpressure counts as latency. It
 * creates a reading only when it sends it, so the readings that wait take no memory.
 */
final class SiteScheduler {
  private static final int MAX_BATCH_ROW_COUNT = 4096;

  /** The unacknowledged rows of all sites. Each site has an equal share, or the minimum. */
  private static final int MAX_UNACKNOWLEDGED_ROW_COUNT = 1_000_000;

  private static final int MIN_SITE_WINDOW_ROW_COUNT = 256;

  /** The rows that are sent and not yet recorded. Late sites leave half of them to the others. */
  private static final long MAX_PENDING_ROW_COUNT = 8_000_000;

  /** A site that is further behind its schedule is late. */
  private static final long MAX_LAG_NANOS = 1_000_000_000;

  private static final long MIN_DEFERRAL_NANOS = 1_000_000;
  private static final long MAX_DEFERRAL_NANOS = 20_000_000;

  private static final class SiteState {
    final LoadPlan.Site site;
    final AtomicInteger unacknowledgedCount = new AtomicInteger();

    /** The scheduled readings, without the discarded ones. */
    long totalCount;

    long discardedCount;
    @Nullable CompletableFuture<SiteConnection> connection;

    /** Completes when every send so far has been passed to the receipt processor. */
    CompletableFuture<?> lastOutcome = CompletableFuture.completedFuture(null);

    long nextSequence;

    /** The scheduled time of {@code nextSequence}, or an earlier send time of the site. */
    long tickNanos;

    long wakeNanos;

    /** Owned by the chain of {@code lastOutcome}. */
    long seenRetryCount;

    SiteState(LoadPlan.Site site, long totalCount) {
      this.site = site;
      this.totalCount = totalCount;
      tickNanos = site.phaseNanos();
      wakeNanos = tickNanos;
    }

    boolean isLate(long elapsedNanos) {
      return elapsedNanos - tickNanos > MAX_LAG_NANOS;
    }
  }

  private final LoadPlan plan;
  private final SiteConnector connector;
  private final ReceiptProcessor receipts;
  private final RunClock clock;
  private final List<SiteState> sites = new ArrayList<>();
  private final long[] scratchNanos = new long[MAX_BATCH_ROW_COUNT];
  private final int siteWindowRowCount;
  private volatile boolean isSent;

  SiteScheduler(
      LoadPlan plan,
      List<LoadPlan.Site> assigned,
      SiteConnector connector,
      ReceiptProcessor receipts,
      RunClock clock) {
    this.plan = plan;
    this.connector = connector;
    this.receipts = receipts;
    this.clock = clock;
    siteWindowRowCount =
        Math.max(
            MIN_SITE_WINDOW_ROW_COUNT, MAX_UNACKNOWLEDGED_ROW_COUNT / Math.max(1, assigned.size()));
    assigned.forEach(
        site -> sites.add(new SiteState(site, plan.countDueReadings(site, Long.MAX_VALUE))));
  }

  /** Opens every site's connection. */
  CompletableFuture<Void> connectSites() {
    return CompletableFuture.allOf(
        sites.stream().map(this::getConnection).toArray(CompletableFuture<?>[]::new));
  }

  long getScheduledCount() {
    return sites.stream().mapToLong(state -> state.totalCount).sum();
  }

  /** Returns whether every reading has been sent and its outcome recorded. Thread-safe. */
  boolean isFinished() {
    return isSent && receipts.getPendingRowCount() == 0;
  }

  /** Returns when every reading has been sent. */
  void sendReadings(long startNanos) throws InterruptedException {
    Comparator<SiteState> order = Comparator.comparingLong(state -> state.wakeNanos);
    PriorityQueue<SiteState> timelySites = new PriorityQueue<>(order);
    PriorityQueue<SiteState> lateSites = new PriorityQueue<>(order);
    timelySites.addAll(sites);
    while (!timelySites.isEmpty() || !lateSites.isEmpty()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      long elapsedNanos = clock.getNanos() - startNanos;
      // A late site never delays one that keeps its schedule.
      PriorityQueue<SiteState> queue =
          getWakeNanos(timelySites) <= Math.max(elapsedNanos, getWakeNanos(lateSites))
              ? timelySites
              : lateSites;
      if (queue.element().wakeNanos > elapsedNanos) {
        LockSupport.parkNanos(queue.element().wakeNanos - elapsedNanos);
        continue;
      }
      SiteState state = queue.remove();
      DelayLog.PROCESS.recordDelay(DelayStage.LATE_SEND, "", elapsedNanos - state.wakeNanos);
      state.wakeNanos = serveSite(state, startNanos, elapsedNanos);
      if (state.nextSequence < state.totalCount) {
        (state.isLate(elapsedNanos) ? lateSites : timelySites).add(state);
      }
    }
    isSent = true;
  }

  private static long getWakeNanos(PriorityQueue<SiteState> queue) {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.element().wakeNanos;
  }

  /** Sends what is due if the site can, and returns when to serve it next. */
  private long serveSite(SiteState state, long startNanos, long elapsedNanos) {
    discardEndedOverload(state, elapsedNanos);
    long outageEndNanos = plan.getOutageEnd(state.site.index(), elapsedNanos);
    long deferredNanos =
        elapsedNanos
            + Math.clamp(
                (elapsedNanos - state.tickNanos) / 8, MIN_DEFERRAL_NANOS, MAX_DEFERRAL_NANOS);
    if (outageEndNanos > elapsedNanos) {
      if (!state.lastOutcome.isDone()) {
        return deferredNanos;
      }
      getConnection(state).join().close();
      state.connection = null;
      return outageEndNanos;
    }
    CompletableFuture<SiteConnection> connection = getConnection(state);
    int maxRowCount =
        Math.min(MAX_BATCH_ROW_COUNT, siteWindowRowCount - state.unacknowledgedCount.get());
    if (maxRowCount <= 0
        || !connection.isDone()
        || !connection.join().isWritable()
        || receipts.getPendingRowCount()
            > MAX_PENDING_ROW_COUNT / (state.isLate(elapsedNanos) ? 2 : 1)) {
      return deferredNanos;
    }
    int rowCount = 0;
    while (state.tickNanos <= elapsedNanos && rowCount < maxRowCount) {
      long dueCount =
          Math.min(state.totalCount, countDueReadings(state, state.tickNanos)) - state.nextSequence;
      int endRow = Math.clamp(dueCount, rowCount, maxRowCount);
      Arrays.fill(scratchNanos, rowCount, endRow, startNanos + state.tickNanos);
      rowCount = endRow;
      if (dueCount <= rowCount) {
        state.tickNanos += state.site.intervalNanos();
      }
    }
    if (rowCount > 0) {
      sendBatch(state, connection.join(), Arrays.copyOf(scratchNanos, rowCount), startNanos);
    }
    // A backfilling site goes behind the sites that are due now.
    return Math.max(state.tickNanos, elapsedNanos);
  }

  private long countDueReadings(SiteState state, long elapsedNanos) {
    return plan.countDueReadings(state.site, elapsedNanos) - state.discardedCount;
  }

  /** Discards the unsent readings of an overload that ended at least one send interval ago. */
  private void discardEndedOverload(SiteState state, long elapsedNanos) {
    long endNanos = plan.getOverloadEnd(state.site, state.tickNanos);
    long intervalNanos = state.site.intervalNanos();
    if (endNanos > state.tickNanos && elapsedNanos >= endNanos + intervalNanos) {
      long unsentCount = countDueReadings(state, endNanos) - state.nextSequence;
      state.discardedCount += unsentCount;
      state.totalCount -= unsentCount;
      state.tickNanos += Math.ceilDiv(endNanos - state.tickNanos, intervalNanos) * intervalNanos;
    }
  }

  private void sendBatch(
      SiteState state, SiteConnection connection, long[] scheduledNanos, long startNanos) {
    int site = state.site.index();
    long firstSequence = state.nextSequence;
    state.nextSequence += scheduledNanos.length;
    Batch batch = plan.getReadings().createBatch(site, firstSequence, scheduledNanos);
    receipts.reserveRows(scheduledNanos.length);
    state.unacknowledgedCount.addAndGet(scheduledNanos.length);
    long sendNanos = clock.getNanos();
    var result = connection.sendBatch(batch);
    state.lastOutcome =
        state.lastOutcome.thenCompose(_ ->
            result.handle((acknowledged, error) -> {
              state.unacknowledgedCount.addAndGet(-scheduledNanos.length);
              long elapsedNanos = clock.getNanos() - startNanos;
              DelayLog.PROCESS.recordDelay(
                  DelayStage.ACKNOWLEDGEMENT,
                  plan.getReadings().getIngestor(site),
                  startNanos + elapsedNanos - sendNanos);
              long retryCount = connection.getRetryCount();
              long retryNanos = retryCount > state.seenRetryCount ? clock.getNanos() : 0;
              state.seenRetryCount = retryCount;
              receipts.addOutcome(
                  new ReceiptProcessor.Outcome(
                      site,
                      firstSequence,
                      scheduledNanos,
                      sendNanos,
                      retryNanos,
                      plan.isOverloaded(state.site, elapsedNanos) ? elapsedNanos : -1,
                      acknowledged,
                      error));
              return true;
            }));
  }

  private CompletableFuture<SiteConnection> getConnection(SiteState state) {
    if (state.connection == null) {
      state.connection = connector.openConnection(state.site);
    }
    return state.connection;
  }
}
