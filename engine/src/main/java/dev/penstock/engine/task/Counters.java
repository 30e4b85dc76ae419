package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.NodeActivity;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A task's record counts in its current generation. */
final class Counters {
  private static final int MAX_REVISION_START_COUNT = 8;
  private static final long RECENT_OUTPUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  long inputCount;
  long outputCount;
  long failureCount;
  long inputCountSinceOutput;
  long sourceCount;

  /** The records that a sort has passed on after a newer one of their key. */
  long reorderedCount;

  /** The batches that an emitter has passed to its sinks. */
  long deliveryCount;

  private final NavigableMap<Long, RevisionCounters> countersByRevision = new TreeMap<>();
  private long revision;
  private long inputCountBeforeRevision;
  private long outputCountBeforeRevision;
  private long baselineInputCount;
  private long baselineOutputCount;
  private long baselineFailureCount;
  private long longestGapCount;
  private long gapStartNanos;
  private long lastInputNanos;
  private long lastOutputNanos;

  /** The records of earlier revisions are evaluated by logic that a change has replaced. */
  private long firstCurrentRevision;

  private long sampledInputCount;
  private long sampledOutputCount;
  private long sampledFailureCount;
  private double latencySumNanos;
  private long maxLatencyNanos;

  private final LongSupplier monotonicClock;

  Counters(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  Inspector.Baseline getBaseline() {
    long nowNanos = monotonicClock.getAsLong();
    return new Inspector.Baseline(
        baselineInputCount,
        baselineOutputCount,
        baselineFailureCount,
        longestGapCount,
        inputCount > 0 && nowNanos - gapStartNanos < RECENT_OUTPUT_NANOS,
        nowNanos - lastInputNanos,
        outputCount == 0 ? Long.MAX_VALUE : nowNanos - lastOutputNanos);
  }

  void setFirstCurrentRevision(long firstRevision) {
    firstCurrentRevision = firstRevision;
  }

  /** Moves the inputs since the last output to the baseline, because their logic has changed. */
  void discardGap() {
    baselineInputCount += inputCountSinceOutput;
    baselineFailureCount = failureCount;
    inputCountSinceOutput = 0;
  }

  /** Returns the activity since the previous call. */
  NodeActivity takeActivity(long nodeKey, String nodeId) {
    NodeActivity activity =
        new NodeActivity(
            nodeKey,
            nodeId,
            inputCount - sampledInputCount,
            outputCount - sampledOutputCount,
            failureCount - sampledFailureCount,
            latencySumNanos / 1e9,
            maxLatencyNanos,
            0,
            0);
    sampledInputCount = inputCount;
    sampledOutputCount = outputCount;
    sampledFailureCount = failureCount;
    latencySumNanos = 0;
    maxLatencyNanos = 0;
    return activity;
  }

  /** {@code latencyNanos} spans two servers' clocks, so it can be negative. */
  void addLatency(int rowCount, long latencyNanos) {
    latencySumNanos += (double) rowCount * Math.max(0, latencyNanos);
    maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
  }

  void add(int inputRowCount, Junction.Output output) {
    add(
        output.records().origin().revision(),
        inputRowCount,
        output.records().getRowCount(),
        output.failures().size());
    addRoutes(output.records().origin().revision(), inputRowCount, List.of(output));
  }

  void add(long outputRevision, int inputRowCount, JunctionRunner.Result result) {
    add(outputRevision, inputRowCount, result.getRowCount(), result.getFailures().size());
    Holder.Emission emission = result.emission();
    addRoutes(outputRevision, inputRowCount, emission == null ? List.of() : emission.runs());
  }

  /** A partition that lags counts for its own revision, not for the task's latest. */
  private void addRoutes(long outputRevision, int inputRowCount, List<Junction.Output> outputs) {
    Map.Entry<Long, RevisionCounters> entry = countersByRevision.floorEntry(outputRevision);
    if (entry != null) {
      entry.getValue().addRecords(inputRowCount, outputs);
    }
  }

  void add(long outputRevision, int inputRowCount, int outputRowCount, int failedRowCount) {
    if (outputRevision > revision) {
      startRevision(outputRevision);
      inputCountBeforeRevision = inputCount;
      outputCountBeforeRevision = outputCount;
      longestGapCount = 0;
    }
    long nowNanos = monotonicClock.getAsLong();
    if (inputRowCount > 0) {
      lastInputNanos = nowNanos;
    }
    if (outputRowCount > 0 || inputCount == 0) {
      gapStartNanos = nowNanos;
      longestGapCount =
          Math.max(
              longestGapCount,
              Math.min(inputCountSinceOutput, inputCount - inputCountBeforeRevision));
    }
    inputCount += inputRowCount;
    outputCount += outputRowCount;
    inputCountSinceOutput = outputRowCount > 0 ? 0 : inputCountSinceOutput + inputRowCount;
    failureCount += failedRowCount;
    if (outputRowCount > 0) {
      lastOutputNanos = nowNanos;
      baselineInputCount = inputCountBeforeRevision;
      baselineOutputCount = outputCountBeforeRevision;
      baselineFailureCount = failureCount;
    } else if (outputRevision < firstCurrentRevision) {
      discardGap();
    }
  }

  /** Counts the answer of an emitter's sink. */
  void addDelivery(long deliveredRevision, int acceptedCount, int rejectedCount) {
    if (deliveredRevision > revision) {
      startRevision(deliveredRevision);
    }
    outputCount += acceptedCount;
    failureCount += rejectedCount;
  }

  private void startRevision(long newRevision) {
    revision = newRevision;
    countersByRevision.put(revision, new RevisionCounters(revision, outputCount, failureCount));
    if (countersByRevision.size() > MAX_REVISION_START_COUNT) {
      countersByRevision.pollFirstEntry();
    }
  }

  List<Inspector.RevisionStart> listRevisionStarts() {
    return countersByRevision.values().stream().map(RevisionCounters::toRevisionStart).toList();
  }

  void addStep(Step step) {
    sourceCount += step.isPartial() ? 0 : step.getEntry().getRecordCount();
  }
}
