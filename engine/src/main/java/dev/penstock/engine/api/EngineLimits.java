package dev.penstock.engine.api;

import dev.penstock.core.HeapBudget;

/**
 * The memory limits of a data plane.
 *
 * @param subscriptionWindowBytes the unread bytes of one subscription
 * @param retainedFeedBytes the entries that only slower readers still need, over all feeds
 * @param sinkWindowBytes the unacknowledged bytes of all emitters
 * @param sliceBytes the decoded size above which a partition entry is processed in slices. Slices
 *     have positions in logs, so it must be equal on all servers and must never change.
 * @param stateBytes the keyed state of all primaries and standbys
 * @param storeWorkerBytes the size from which a batch or a delta updates keyed state on a worker
 * @param receiptBytes the receipts of all partitions
 */
public record EngineLimits(
    int subscriptionWindowBytes,
    long retainedFeedBytes,
    long sinkWindowBytes,
    int sliceBytes,
    long stateBytes,
    int storeWorkerBytes,
    ExecutionLimits execution,
    long receiptBytes) {
  private static final int STATE_BYTES_PER_RECEIPT_BYTE = 4;

  public static final EngineLimits DEFAULT =
      new EngineLimits(
          1 << 20,
          24 << 20,
          96 << 20,
          160 << 10,
          HeapBudget.STATE_BYTES,
          8 << 10,
          ExecutionLimits.DEFAULT);

  /** Gives receipts a fixed fraction of {@code stateBytes}. */
  public EngineLimits(
      int subscriptionWindowBytes,
      long retainedFeedBytes,
      long sinkWindowBytes,
      int sliceBytes,
      long stateBytes,
      int storeWorkerBytes,
      ExecutionLimits execution) {
    this(
        subscriptionWindowBytes,
        retainedFeedBytes,
        sinkWindowBytes,
        sliceBytes,
        stateBytes,
        storeWorkerBytes,
        execution,
        stateBytes / STATE_BYTES_PER_RECEIPT_BYTE);
  }
}
