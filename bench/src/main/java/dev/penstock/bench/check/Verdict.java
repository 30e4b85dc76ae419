package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.Violations;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The violations and figures of one run. Durations are in milliseconds.
 *
 * @param readingsPerSecond acknowledged readings over the scheduled duration
 * @param unverifiedCount duplicates that were too old to compare with their first delivery
 * @param latency scheduled send to first delivery, after the warm-up and outside faults
 * @param maxExcludedLatency the largest latency at a stalled sink or of a backfilling site
 */
public record Verdict(
    String workload,
    List<Violations.Group> violations,
    long readingCount,
    double readingsPerSecond,
    long outputCount,
    long duplicateCount,
    long unverifiedCount,
    Distribution latency,
    double maxExcludedLatency,
    Changes changes,
    Isolation isolation,
    List<FaultStall> faults,
    List<Containment> containment,
    List<Overload> overloads,
    ControlHistory.@Nullable Usage usage,
    double readingsPerCpuSecond,
    double clockError,
    List<Trend> trends,
    List<SlowWindow> slowWindows) {
  /**
   * The figures of the changes after the warm-up.
   *
   * @param activation submission to {@code active}, of all changes
   * @param stall the maximum latency in scope in a change's window, minus the p90 of that maximum
   *     over equal windows with no change; without the changes that overlap a fault
   * @param comparableStall the stall of the changes whose flows have a window with no change; a new
   *     flow has none, so its whole latency is a stall
   * @param controlStall for each of those changes, the same statistic of one such window
   * @param rawMaximum the maximum in each change's window, without the subtraction
   * @param quietMaximum the maximum latency of all flows in windows of 500 ms with no change or
   *     fault
   * @param stallDuringFault the stall of the changes that overlap a fault
   * @param slowest the windows of the changes with the longest stalls
   */
  public record Changes(
      Distribution activation,
      Distribution stall,
      Distribution comparableStall,
      Distribution controlStall,
      Distribution rawMaximum,
      Distribution quietMaximum,
      Distribution stallDuringFault,
      Map<String, Distribution> stallByKind,
      List<SlowWindow> slowest) {}

  /**
   * The latency of flows while changes elsewhere are in progress, and with no change.
   *
   * @param p99Increase over flows, the increase of the p99 of the slot maxima
   * @param maxIncrease over flows, the increase of the maximum
   */
  public record Isolation(Distribution p99Increase, Distribution maxIncrease) {}

  /**
   * The largest latency of any flow during a fault, and its excess over the p90 of quiet seconds.
   */
  public record FaultStall(
      String kind, String server, double atSeconds, double rawMaximum, double stall) {}

  /**
   * The worst figures of one kind of costly pipeline.
   *
   * @param delay the largest latency of the other pipelines, minus their largest before the first
   *     costly pipeline
   * @param undoTime from a revert or deletion to {@code active}; null if one never was
   * @param releaseTime from a deletion until no node remained; null if one still does
   * @param faultedServers the servers that were not up during such a pipeline
   */
  public record Containment(
      String kind,
      long acceptedCount,
      long refusedCount,
      long recordCount,
      double delay,
      @Nullable Double undoTime,
      @Nullable Double releaseTime,
      List<String> faultedServers) {}

  /**
   * The figures of one overload. Rates are those of the overloaded pipelines, in readings a second.
   *
   * @param goodput the acknowledged readings, over the whole overload
   * @param minGoodput the same, in its worst second
   * @param otherP99 the p99 latency of the other pipelines; null if there are none
   * @param delay the largest latency of the other pipelines, minus their largest before the first
   *     overload; null if all pipelines were overloaded
   * @param recoveryTime from its end until no latency exceeds that baseline by more than P12 allows
   */
  public record Overload(
      String pipeline,
      double atSeconds,
      double offeredRate,
      double goodput,
      double minGoodput,
      @Nullable Double otherP99,
      @Nullable Double delay,
      double recoveryTime,
      List<String> downServers) {}

  /**
   * Returns whether there is no safety violation and, if {@code enforceTiming}, no other either.
   */
  public boolean passes(boolean enforceTiming) {
    return violations.stream().allMatch(group -> group.timing() && !enforceTiming);
  }
}
