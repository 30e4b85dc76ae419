package dev.penstock.server.guard;

import dev.penstock.graph.FlowNode;
import dev.penstock.server.guard.FlowTally.Measure;
import dev.penstock.server.guard.LiveCounts.Period;
import java.util.Optional;

/**
 * A window whose late records a change can affect. Temporary state has no watermark for a key that
 * the sample before the change lacks, so only the live counts show all late records.
 *
 * @param windowRatio the sampled share of the junction's inputs that reach the window step
 * @param expectedLateRatio the sampled share that is late without the change
 */
record RetimedWindow(String nodeId, double windowRatio, double expectedLateRatio) {
  /** Returns empty if the change keeps what decides lateness, or a version has had no input. */
  static Optional<RetimedWindow> createIfRetimed(
      FlowTally expected, FlowNode earlier, FlowTally actual, FlowNode current) {
    double expectedInputCount = expected.sumInputs(earlier, expected::getRouteCount);
    double inputCount = actual.sumInputs(current, actual::getRouteCount);
    if (!earlier.hasStep("window")
        || !current.hasStep("window")
        || expectedInputCount == 0
        || inputCount == 0
        || StateDependencies.listTimingSteps(expected.getNodes(), earlier)
            .equals(StateDependencies.listTimingSteps(actual.getNodes(), current))) {
      return Optional.empty();
    }
    long windowInputCount =
        actual.getCount(current, Measure.WINDOW_INPUTS)
            + actual.getRouteCount(current, FlowTally.LATE_ROUTE_INDEX);
    return Optional.of(
        new RetimedWindow(
            current.nodeId(),
            windowInputCount / inputCount,
            expected.getRouteCount(earlier, FlowTally.LATE_ROUTE_INDEX) / expectedInputCount));
  }

  /** Returns a finding if further late records take more than {@code maxDrop} from the windows. */
  Optional<Finding> findDrop(LiveCounts live, double maxDrop) {
    double earlierLateRatio = Math.max(expectedLateRatio, getLateRatio(live, Period.BEFORE));
    double expectedRatio = windowRatio - earlierLateRatio;
    double lostRatio = getLateRatio(live, Period.AFTER) - earlierLateRatio;
    if (expectedRatio <= 0 || Math.min(lostRatio / expectedRatio, 1) <= maxDrop) {
      return Optional.empty();
    }
    return Optional.of(
        new Finding(
            "%s has sent %d%% of its inputs to the route late since the change"
                .formatted(nodeId, Math.round(100 * getLateRatio(live, Period.AFTER))),
            "the samples lack the live watermarks, so the records can be late without the change too"));
  }

  private double getLateRatio(LiveCounts live, Period period) {
    return live.findOutputRatio(nodeId, FlowTally.LATE_ROUTE_INDEX, period).orElse(0);
  }
}
