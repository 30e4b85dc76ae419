package dev.penstock.engine.execution;

/** What one pipeline's tasks have used on this server. Used only on the event loop. */
public final class PipelineAccount {
  private final String pipeline;
  private long shardNanos;
  private long workerNanos;
  private long throttledNanos;

  PipelineAccount(String pipeline) {
    this.pipeline = pipeline;
  }

  public String getPipeline() {
    return pipeline;
  }

  public long getShardNanos() {
    return shardNanos;
  }

  public long getWorkerNanos() {
    return workerNanos;
  }

  /** Returns how long work that exceeded one turn on the shard has waited to continue. */
  public long getThrottledNanos() {
    return throttledNanos;
  }

  void addShardNanos(long nanos) {
    shardNanos += nanos;
  }

  public void addWorkerNanos(long nanos) {
    workerNanos += nanos;
  }

  void addThrottledNanos(long nanos) {
    throttledNanos += nanos;
  }
}
