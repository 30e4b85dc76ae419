package dev.penstock.operator.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.penstock.core.data.Origin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The ingest times that forward steps of clocks have skipped, which count toward no timeout of a
 * window or sort. Immutable.
 */
public record ClockSteps(List<Step> steps) {
  public static final ClockSteps NONE = new ClockSteps(List.of());

  private static final int MAX_STEP_COUNT = 64;

  /**
   * The step of one input partition.
   *
   * @param commonEndNanos up to where the progress of all inputs has skipped it too. That is 0
   *     until the progress has passed {@code startNanos}
   */
  record Step(long partitionId, long startNanos, long endNanos, long commonEndNanos) {
    Step observeProgress(long progressNanos) {
      return commonEndNanos != 0 || progressNanos <= startNanos
          ? this
          : new Step(partitionId, startNanos, endNanos, Math.min(endNanos, progressNanos));
    }
  }

  static ClockSteps readSteps(ByteReader input) {
    List<Step> steps = new ArrayList<>(0);
    for (int count = input.readLength(); count > 0; count--) {
      steps.add(new Step(input.readLong(), input.readLong(), input.readLong(), input.readLong()));
    }
    return new ClockSteps(steps);
  }

  void writeSteps(ByteWriter output) {
    output.writeVarint(steps.size());
    for (Step step : steps) {
      output.writeLong(step.partitionId);
      output.writeLong(step.startNanos);
      output.writeLong(step.endNanos);
      output.writeLong(step.commonEndNanos);
    }
  }

  public boolean isEmpty() {
    return steps.isEmpty();
  }

  /** Returns the ingest time at which the latest step ends, or 0. */
  public long getLatestEndNanos() {
    return steps.stream().mapToLong(Step::endNanos).max().orElse(0);
  }

  /** Idempotent. */
  public ClockSteps addEntry(Origin input) {
    return addAll(
        new ClockSteps(
            List.of(
                new Step(
                    input.partitionId(), input.getStepStartNanos(), input.ingestTimeNanos(), 0))));
  }

  /** Idempotent. Beyond the limit, it drops the earliest steps. */
  public ClockSteps addAll(ClockSteps other) {
    List<Step> all =
        Stream.concat(steps.stream(), other.steps.stream().filter(this::lacksStep))
            .sorted(Comparator.comparingLong(Step::startNanos))
            .toList();
    return new ClockSteps(all.subList(Math.max(0, all.size() - MAX_STEP_COUNT), all.size()));
  }

  /** Takes note that all inputs are read up to {@code progressNanos}. */
  public ClockSteps observeProgress(long progressNanos) {
    return steps.isEmpty()
        ? this
        : new ClockSteps(steps.stream().map(step -> step.observeProgress(progressNanos)).toList());
  }

  /**
   * Returns the skipped times of one clock.
   *
   * @param isOwn selects the partitions whose steps count whole
   * @param isCommon selects those whose steps count as far as all inputs have skipped them
   */
  public RangeSet<Long> selectRanges(LongPredicate isOwn, LongPredicate isCommon) {
    RangeSet<Long> ranges = TreeRangeSet.create();
    for (Step step : steps) {
      if (isOwn.test(step.partitionId)) {
        ranges.add(Range.closedOpen(step.startNanos, step.endNanos));
      } else if (isCommon.test(step.partitionId)) {
        ranges.add(
            Range.closedOpen(
                step.startNanos, step.commonEndNanos == 0 ? step.endNanos : step.commonEndNanos));
      }
    }
    return ranges;
  }

  private boolean lacksStep(Step step) {
    return steps.stream()
        .noneMatch(own -> own.partitionId == step.partitionId && own.startNanos == step.startNanos);
  }
}
