package dev.penstock.bench.load;

import dev.penstock.bench.history.SourceRecorder;
import dev.penstock.bench.reference.GraphHistory;
import dev.penstock.bench.workload.LoadPlan;
import dev.penstock.client.Receipts;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Feeds receipts to a {@link SourceRecorder} on its own thread, so that the reference evaluator
 * never delays a send. The sender bounds the queue through {@link #getPendingRowCount}.
 */
final class ReceiptProcessor {
  private static final Duration REVISION_POLL_INTERVAL = Duration.ofMillis(10);

  /**
   * The outcome of one send: receipts or an error. {@code retryNanos} is 0 if it needed no retry.
   * {@code overloadNanos} is its time since the start of the load if the site was then in an
   * overload, and otherwise negative.
   */
  record Outcome(
      int site,
      long firstSequence,
      long[] scheduledNanos,
      long sendNanos,
      long retryNanos,
      long overloadNanos,
      @Nullable Receipts receipts,
      @Nullable Throwable error) {}

  private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
  private final AtomicLong pendingRowCount = new AtomicLong();
  private final GraphHistory graphs;
  private final SourceRecorder recorder;
  private volatile long outputCount;
  private volatile long deadLetterCount;

  ReceiptProcessor(LoadPlan plan, GraphHistory graphs) {
    this.graphs = graphs;
    recorder =
        new SourceRecorder(
            plan.getReadings(), graphs, plan.getWorkload().recording().toResolution());
  }

  /** Announces rows whose outcome will be added. */
  void reserveRows(int rowCount) {
    pendingRowCount.addAndGet(rowCount);
  }

  /** Adds an outcome, after those of its site's earlier sends. */
  void addOutcome(Outcome outcome) {
    outcomes.add(outcome);
  }

  long getPendingRowCount() {
    return pendingRowCount.get();
  }

  long getOutputCount() {
    return outputCount;
  }

  long getDeadLetterCount() {
    return deadLetterCount;
  }

  /** Returns the recorder, for use after {@link #processOutcomes} has ended. */
  SourceRecorder getRecorder() {
    return recorder;
  }

  /** Adds the windows that no further reading ends. Every outcome must have been processed. */
  void recordFinalSplits() {
    recorder.recordFinalSplits();
    publishCounts();
  }

  /** Runs until the thread is interrupted. */
  void processOutcomes() throws InterruptedException {
    while (true) {
      Outcome outcome = outcomes.take();
      if (outcome.receipts == null) {
        recorder.recordFailure(outcome.site, outcome.firstSequence, String.valueOf(outcome.error));
      } else {
        waitForRevisions(outcome.receipts);
        recorder.recordReceipts(
            outcome.site,
            outcome.firstSequence,
            outcome.scheduledNanos,
            outcome.sendNanos,
            outcome.receipts);
        if (outcome.overloadNanos >= 0) {
          recorder.recordGoodput(outcome.overloadNanos, outcome.scheduledNanos.length);
        }
      }
      if (outcome.retryNanos != 0) {
        recorder.recordRetry(outcome.site, outcome.retryNanos);
      }
      publishCounts();
      pendingRowCount.addAndGet(-outcome.scheduledNanos.length);
    }
  }

  private void publishCounts() {
    outputCount = recorder.getExpectedDeliveryCount();
    deadLetterCount = recorder.getExpectedDeadLetterCount();
  }

  private void waitForRevisions(Receipts receipts) throws InterruptedException {
    long revision = 0;
    for (int row = 0; row < receipts.getRowCount(); row++) {
      revision = Math.max(revision, receipts.getRevision(row));
    }
    while (graphs.getLastRevision() < revision) {
      Thread.sleep(REVISION_POLL_INTERVAL);
    }
  }
}
