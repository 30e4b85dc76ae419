package dev.penstock.bench.load;

import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.core.data.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends the readings of some sites on schedule, on one thread that never waits for the cluster. A
 * site that cannot send keeps its readings' scheduled times, so backpressure counts as latency.
 */
final class SiteScheduler {
  private static final int MAX_BATCH_ROW_COUNT = 4096;
  private static final long MAX_PENDING_ROW_COUNT = 16_000_000;
  private static final long MIN_DEFERRAL_NANOS = 1_000_000;
  private static final long MAX_DEFERRAL_NANOS = 20_000_000;

  private static final class SiteState {
    final LoadPlan.Site site;
    final long totalCount;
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
  }

  private final LoadPlan plan;
  private final SiteConnector connector;
  private final ReceiptProcessor receipts;
  private final RunClock clock;
  private final List<SiteState> sites = new ArrayList<>();
  private final long[] scratchNanos = new long[MAX_BATCH_ROW_COUNT];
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
    PriorityQueue<SiteState> queue =
        new PriorityQueue<>(Comparator.comparingLong(state -> state.wakeNanos));
    queue.addAll(sites);
    while (!queue.isEmpty()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      long elapsedNanos = clock.getNanos() - startNanos;
      if (queue.element().wakeNanos > elapsedNanos) {
        LockSupport.parkNanos(queue.element().wakeNanos - elapsedNanos);
        continue;
      }
      SiteState state = queue.remove();
      state.wakeNanos = serveSite(state, startNanos, elapsedNanos);
      if (state.nextSequence < state.totalCount) {
        queue.add(state);
      }
    }
    isSent = true;
  }

  /** Sends what is due if the site can, and returns when to serve it next. */
  private long serveSite(SiteState state, long startNanos, long elapsedNanos) {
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
    if (!connection.isDone()
        || !connection.join().isWritable()
        || receipts.getPendingRowCount() > MAX_PENDING_ROW_COUNT) {
      return deferredNanos;
    }
    int rowCount = 0;
    while (state.tickNanos <= elapsedNanos && rowCount < MAX_BATCH_ROW_COUNT) {
      long dueCount =
          Math.min(state.totalCount, plan.countDueReadings(state.site, state.tickNanos))
              - state.nextSequence;
      int endRow = Math.clamp(dueCount, rowCount, MAX_BATCH_ROW_COUNT);
      Arrays.fill(scratchNanos, rowCount, endRow, startNanos + state.tickNanos);
      rowCount = endRow;
      if (dueCount <= rowCount) {
        state.tickNanos += state.site.intervalNanos();
      }
    }
    if (rowCount > 0) {
      sendBatch(state, connection.join(), Arrays.copyOf(scratchNanos, rowCount));
    }
    // A backfilling site goes behind the sites that are due now.
    return Math.max(state.tickNanos, elapsedNanos);
  }

  private void sendBatch(SiteState state, SiteConnection connection, long[] scheduledNanos) {
    int site = state.site.index();
    long firstSequence = state.nextSequence;
    state.nextSequence += scheduledNanos.length;
    Batch batch = plan.getReadings().createBatch(site, firstSequence, scheduledNanos);
    receipts.reserveRows(scheduledNanos.length);
    long sendNanos = clock.getNanos();
    var result = connection.sendBatch(batch);
    state.lastOutcome =
        state.lastOutcome.thenCompose(_ ->
            result.handle((acknowledged, error) -> {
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
