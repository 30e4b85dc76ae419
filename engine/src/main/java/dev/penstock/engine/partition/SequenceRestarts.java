package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Distinguishes a producer that restarts its sequence in a new ingestor from a delayed attempt of a
 * request that the deleted one accepted. Below the inherited receipts they look the same, but only
 * the former has a source that repeats it. Used only on the event loop.
 */
final class SequenceRestarts {
  /** Longer than a server's own retries after backpressure. */
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private static final int MAX_ATTEMPT_COUNT = 16_384;

  private record Attempt(String producerId, long sequence, long contentHash) {}

  private final EventLoop loop;
  private final ProducerTable producers;
  private final LinkedHashMap<Attempt, Long> refusalNanosByAttempt = new LinkedHashMap<>();

  SequenceRestarts(EventLoop loop, ProducerTable producers) {
    this.loop = loop;
    this.producers = producers;
  }

  /** Returns whether the new request must be refused until its source sends it again. */
  boolean needsRetry(AppendRequest request) {
    if (!precedesInheritedReceipts(request)) {
      return false;
    }
    long nowNanos = loop.getMonotonicNanos();
    Attempt attempt = new Attempt(request.producerId(), request.sequence(), request.contentHash());
    if (nowNanos - refusalNanosByAttempt.computeIfAbsent(attempt, _ -> nowNanos)
        >= MIN_RETRY_DELAY_NANOS) {
      refusalNanosByAttempt.remove(attempt);
      return false;
    }
    if (refusalNanosByAttempt.size() > MAX_ATTEMPT_COUNT) {
      refusalNanosByAttempt.pollFirstEntry();
    }
    return true;
  }

  private boolean precedesInheritedReceipts(AppendRequest request) {
    if (request.isDecided() || !producers.hasPrefixedWindows()) {
      return false;
    }
    String windowId = ProducerTable.INHERITED_PREFIX + request.producerId();
    return producers.getRequestCount(windowId) == Partitions.RECEIPT_WINDOW
        && request.sequence() < producers.listReceipts(windowId).getFirst().sequence()
        && !continuesSequence(request);
  }

  /**
   * Returns whether the request follows the restarted producer's last one by about its usual
   * increment.
   */
  private boolean continuesSequence(AppendRequest request) {
    List<Receipt> receipts = producers.listReceipts(request.producerId());
    long maxIncrement = 1;
    for (int index = 1; index < receipts.size(); index++) {
      maxIncrement =
          Math.max(
              maxIncrement, receipts.get(index).sequence() - receipts.get(index - 1).sequence());
    }
    return !receipts.isEmpty()
        && (request.sequence() - receipts.getLast().sequence()) / 2 < maxIncrement;
  }
}
