package dev.penstock.engine.execution;

import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.WorkMeter;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs evaluations of user-defined steps under a cost limit, so that none occupies the shard for
 * long. The caller repeats one that exceeds it in the {@link WorkerPool}.
 */
public final class Evaluators {
  /** The cost is an estimate, and code that is not compiled yet takes many times as long. */
  private static final long MAX_SHARD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final EventLoop loop;
  private final ExecutionLimits limits;
  private final WorkerPool workers;

  public Evaluators(
      EventLoop loop, ExecutionLimits limits, Supplier<@Nullable String> runningNodeId) {
    this.loop = loop;
    this.limits = limits;
    workers = new WorkerPool(loop, limits.workerCount(), runningNodeId);
  }

  public BatchLimit getBatchLimit() {
    return limits.batchLimit();
  }

  public WorkerPool getWorkers() {
    return workers;
  }

  /** Runs {@code evaluation} now, on the shard. */
  public <T> Outcome<T> runOnShard(Supplier<T> evaluation) {
    WorkMeter meter = createMeter(new ShardLimit());
    Outcome<T> outcome = Outcome.compute(meter, evaluation);
    loop.chargeCost(Math.min(meter.getCost(), limits.maxShardCost()));
    return outcome;
  }

  /** Runs {@code evaluation} now, on a thread for which the shard may wait. Thread-safe. */
  public <T> Outcome<T> runBounded(Supplier<T> evaluation) {
    return Outcome.compute(createMeter(cost -> cost > limits.maxShardCost()), evaluation);
  }

  /** Returns whether an evaluation like the finished {@code job} would fit on the shard easily. */
  public boolean isCheap(WorkerPool.Job<?> job) {
    return !job.hasBlocked()
        && job.getCost() <= limits.maxShardCost() / 2
        && job.getRunNanos() <= MAX_SHARD_NANOS / 2;
  }

  private WorkMeter createMeter(LongPredicate shouldStop) {
    return new WorkMeter(
        shouldStop, Math.min(WorkMeter.CHECK_INTERVAL_COST, limits.maxShardCost() + 1));
  }

  /** It starts its clock at its first test, which a small evaluation never reaches. */
  private final class ShardLimit implements LongPredicate {
    private boolean isStarted;
    private long startNanos;

    @Override
    public boolean test(long cost) {
      long nowNanos = loop.getMonotonicNanos();
      startNanos = isStarted ? startNanos : nowNanos;
      isStarted = true;
      return cost > limits.maxShardCost() || nowNanos - startNanos > MAX_SHARD_NANOS;
    }
  }
}
