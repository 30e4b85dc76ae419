package dev.penstock.engine.task;

import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Appends one empty entry for each run of skipped steps. A consumer that merges this log with
 * another one waits for an entry at each position or a later one, and its cursor meanwhile keeps
 * the other log at {@code maxBacklog}, so the end of the discarded range may never arrive. A step
 * completes only when its entry has committed, so a failover cannot omit the entry.
 */
final class SkippedSteps {
  private static final long COALESCING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** {@code gapNanos} is 0 unless a step has discarded rows. */
  private record Run(StreamHeader last, long gapNanos, List<Runnable> completions) {}

  private final EventLoop loop;
  private final LogWriter writer;
  private final Map<Long, Run> runsByPartitionId = new TreeMap<>();

  SkippedSteps(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
  }

  /** Runs {@code onDone} once the log has committed an entry at or after {@code step}. */
  void addStep(Step step, Runnable onDone) {
    StreamHeader header = step.getHeader();
    long partitionId = header.origin().partitionId();
    Run run = runsByPartitionId.get(partitionId);
    if (run == null) {
      loop.schedule(COALESCING_NANOS, () -> appendEntry(partitionId));
    }
    List<Runnable> completions = run == null ? new ArrayList<>() : run.completions();
    completions.add(onDone);
    // A restarted lane repeats steps.
    if (run == null || header.mark().position() > run.last().mark().position()) {
      runsByPartitionId.put(
          partitionId,
          new Run(
              header,
              Math.max(
                  step.hasDiscardedRows() ? step.getGapNanos() : 0, run == null ? 0 : run.gapNanos),
              completions));
    }
  }

  /** Ends the partition's run, if it has one. */
  void appendEntry(long partitionId) {
    Run run = runsByPartitionId.remove(partitionId);
    if (run == null) {
      return;
    }
    StreamHeader last = run.last();
    if (last.mark().position() > writer.getState().getStream(partitionId).head().position()) {
      writer.appendRecords(
          last.origin(),
          last.mark().position(),
          last.mark().nextRecordNumber(),
          last.mark().revisions(),
          last.mark().getHeldTimes(),
          run.gapNanos != 0 ? EntryBody.EMPTY.withGap(run.gapNanos) : EntryBody.EMPTY,
          List.of());
    }
    writer.runAfterCommit(() -> run.completions().forEach(Runnable::run));
  }

  void close() {
    runsByPartitionId.clear();
  }
}
