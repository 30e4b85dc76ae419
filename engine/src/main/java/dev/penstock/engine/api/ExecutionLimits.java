package dev.penstock.engine.api;

import dev.penstock.core.HeapBudget;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.WorkMeter;

/**
 * How a data plane divides and schedules the evaluation of steps. None of these changes an output.
 *
 * @param batchLimit for a batch of several records. It must be equal on all servers, and at most
 *     {@link BatchLimit#DEFAULT}, which divides the rows of one record.
 * @param maxShardCost the {@link WorkMeter} cost above which an evaluation moves to a worker
 * @param workerCount the evaluations that run on workers at once, each with its intermediate values
 */
public record ExecutionLimits(BatchLimit batchLimit, long maxShardCost, int workerCount) {
  public static final ExecutionLimits DEFAULT =
      new ExecutionLimits(BatchLimit.DEFAULT, 4_000_000, HeapBudget.WORKER_COUNT);

  /** Returns the limits of one of {@code shardCount} shards. */
  public ExecutionLimits divideWorkers(int shardCount) {
    return new ExecutionLimits(batchLimit, maxShardCost, Math.ceilDiv(workerCount, shardCount));
  }
}
