package dev.penstock.engine.state;

import dev.penstock.core.data.Origin;
import dev.penstock.operator.Outage;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The latest clock steps in the inputs of a keyed relay, a window or a sort. Its stream has the
 * time of the slowest input, so it has a step only where its time jumps over the start of one of
 * these.
 */
public final class InputClockSteps {
  private static final int MAX_STEP_COUNT = 16;

  private final NavigableSet<Outage> steps =
      new TreeSet<>(
          Comparator.comparingLong(Outage::startNanos).thenComparingLong(Outage::endNanos));

  public void addEntry(Origin input) {
    if (input.clockStepNanos() > 0) {
      addStep(new Outage(input.getStepStartNanos(), input.ingestTimeNanos()));
    }
  }

  public void addStep(Outage step) {
    if (steps.add(step) && steps.size() > MAX_STEP_COUNT) {
      steps.pollFirst();
    }
  }

  public List<Outage> listSteps() {
    return List.copyOf(steps);
  }

  /** Returns the start of the steps that have skipped {@code timeNanos}, or else that time. */
  public long findStepStartNanos(long timeNanos) {
    long startNanos = timeNanos;
    for (Outage step : steps.descendingSet()) {
      if (step.startNanos() < startNanos && startNanos < step.endNanos()) {
        startNanos = step.startNanos();
      }
    }
    return startNanos;
  }

  /** Returns the {@link Origin#clockStepNanos} of an entry that advances the stream's time. */
  public long computeStepNanos(long fromNanos, long toNanos) {
    long stepNanos = 0;
    long coveredNanos = fromNanos;
    for (Outage step : steps) {
      long endNanos = Math.min(step.endNanos(), toNanos);
      if (step.startNanos() >= fromNanos && endNanos > Math.max(coveredNanos, step.startNanos())) {
        stepNanos += endNanos - Math.max(coveredNanos, step.startNanos());
        coveredNanos = endNanos;
      }
    }
    return stepNanos;
  }
}
