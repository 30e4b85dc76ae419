package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.History;
import dev.penstock.bench.history.Promise;
import dev.penstock.bench.history.Violations;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Measures the goodput of each overload, and checks its effect on servers and pipelines: P12. */
final class OverloadCheck {
  private static final long SECOND_NANOS = 1_000_000_000L;

  private final History history;
  private final ControlHistory control;
  private final Timeline timeline;
  private final int[] maxMicros;
  private final Violations violations;
  private final List<ControlHistory.Fault> plannedFaults;

  /** {@code maxMicros} has the largest latency in each slot of the flows outside every scope. */
  OverloadCheck(
      History history,
      ControlHistory control,
      Timeline timeline,
      int[] maxMicros,
      Violations violations) {
    this.history = history;
    this.control = control;
    this.timeline = timeline;
    this.maxMicros = maxMicros.clone();
    this.violations = violations;
    plannedFaults = control.faults().stream().filter(fault -> !fault.wasObserved()).toList();
    plannedFaults.forEach(fault -> Timeline.clearWindow(this.maxMicros, timeline.getWindow(fault)));
  }

  /** {@code latencyMeter} measures the seconds whose start time a predicate accepts. */
  List<Verdict.Overload> checkOverloads(Function<LongPredicate, Distribution> latencyMeter) {
    return control.overloads().stream()
        .map(overload ->
            checkOverload(
                overload,
                latencyMeter.apply(nanos ->
                    nanos >= overload.startNanos() && nanos + SECOND_NANOS <= overload.endNanos())))
        .toList();
  }

  private Verdict.Overload checkOverload(
      ControlHistory.Overload overload, Distribution otherLatency) {
    String pipeline = Objects.requireNonNullElse(overload.pipeline(), "all");
    long fromNanos = overload.startNanos() - control.startNanos();
    long toNanos = overload.endNanos() - control.startNanos();
    String description = "pipeline=%s, start=%.0fs".formatted(pipeline, fromNanos / 1e9);
    long faultCount =
        plannedFaults.stream()
            .filter(fault ->
                fault.overlaps(
                    overload.startNanos(),
                    overload.endNanos() + ControlHistory.Overload.TAIL_NANOS))
            .count();
    if (overload.downServers().size() > faultCount) {
      violations.addViolation(
          Promise.P12,
          "An overload got a server declared down: %s, servers=%s, scheduledFaultCount=%d"
              .formatted(description, overload.downServers(), faultCount));
    }
    int baselineMicros =
        findMaximum(
            control.measureNanos(),
            Math.max(
                control.measureNanos(),
                control.overloads().getFirst().startNanos() - Timeline.FAULT_LEAD_NANOS));
    // The slot in which the overload ends also has the overloaded pipeline's next records.
    int peakMicros = findMaximum(overload.startNanos(), overload.endNanos() - control.slotNanos());
    double delay = Math.max(0, peakMicros - baselineMicros) / 1e3;
    if (overload.pipeline() != null && delay > control.getMaxDelayMillis()) {
      violations.addTimingViolation(
          Promise.P12,
          "An overload delayed another pipeline by %.0f ms: %s".formatted(delay, description));
    }
    var goodput =
        LongStream.range(Math.ceilDiv(fromNanos, SECOND_NANOS), toNanos / SECOND_NANOS)
            .map(this::countAcknowledged)
            .summaryStatistics();
    return new Verdict.Overload(
        pipeline,
        fromNanos / 1e9,
        overload.offeredCount() * 1e9 / (toNanos - fromNanos),
        goodput.getAverage(),
        goodput.getCount() == 0 ? 0 : goodput.getMin(),
        overload.pipeline() == null ? null : otherLatency.p99(),
        overload.pipeline() == null ? null : delay,
        measureRecovery(overload, baselineMicros),
        overload.downServers());
  }

  private long countAcknowledged(long second) {
    return history.sources().stream()
        .mapToLong(source -> source.goodputBySecond().getOrDefault(second, 0L))
        .sum();
  }

  /** Returns the milliseconds until the last slow record before the next overload was scheduled. */
  private double measureRecovery(ControlHistory.Overload overload, int baselineMicros) {
    long nextNanos =
        control.overloads().stream()
            .mapToLong(other -> other.startNanos() - Timeline.FAULT_LEAD_NANOS)
            .filter(nanos -> nanos > overload.startNanos())
            .min()
            .orElse(control.endNanos());
    Timeline.Window window = timeline.getWindow(overload.endNanos(), nextNanos);
    int endSlot =
        IntStream.range(window.start(), window.end())
            .filter(slot -> (maxMicros[slot] - baselineMicros) / 1e3 > control.getMaxDelayMillis())
            .map(slot -> slot + 1)
            .max()
            .orElse(window.start());
    return (endSlot - window.start()) * control.slotNanos() / 1e6;
  }

  private int findMaximum(long fromNanos, long toNanos) {
    return Timeline.findMaximum(maxMicros, timeline.getWindow(fromNanos, toNanos));
  }
}
