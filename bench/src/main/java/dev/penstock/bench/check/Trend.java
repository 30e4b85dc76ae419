package dev.penstock.bench.check;

import dev.penstock.bench.history.ControlHistory;
import dev.penstock.bench.history.ControlHistory.ResourceSample;
import dev.penstock.bench.history.Resource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One resource over a run.
 *
 * @param server the server on which it grew most, or empty for the whole cluster
 * @param medians for each of {@link #PERIOD_COUNT} equal periods; null if it has no sample
 * @param flat whether the last period exceeds the middle two by at most 10% and the resource's
 *     tolerance; null if one of them has no sample
 */
public record Trend(
    Resource resource, String server, List<@Nullable Double> medians, @Nullable Boolean flat) {
  static final int PERIOD_COUNT = 6;

  /**
   * {@code measureLatency} takes the index of a period. Returns nothing for a run without samples.
   */
  static List<Trend> listTrends(ControlHistory control, IntFunction<Distribution> measureLatency) {
    if (control.resources().isEmpty()) {
      return List.of();
    }
    List<Trend> trends = new ArrayList<>();
    for (Resource resource : Resource.values()) {
      Map<String, List<ResourceSample>> samplesByServer =
          control.resources().stream()
              .filter(sample -> sample.resource() == resource)
              .collect(
                  Collectors.groupingBy(ResourceSample::server, TreeMap::new, Collectors.toList()));
      samplesByServer.entrySet().stream()
          .map(entry ->
              create(
                  resource,
                  entry.getKey(),
                  period -> summarizePeriod(control, entry.getValue(), period),
                  Distribution::p50))
          .max(
              Comparator.comparingDouble(trend ->
                  Objects.requireNonNullElse(
                      computeExcess(trend.medians), Double.NEGATIVE_INFINITY)))
          .ifPresent(trends::add);
    }
    List<Distribution> latencies =
        IntStream.range(0, PERIOD_COUNT).mapToObj(measureLatency).toList();
    trends.add(create(Resource.MEDIAN_LATENCY, "", latencies::get, Distribution::p50));
    trends.add(create(Resource.TAIL_LATENCY, "", latencies::get, Distribution::p99));
    return trends;
  }

  static int findPeriod(ControlHistory control, long timeNanos) {
    return Math.clamp(
        (timeNanos - control.measureNanos())
            * PERIOD_COUNT
            / (control.endNanos() - control.measureNanos()),
        0,
        PERIOD_COUNT - 1);
  }

  private static Trend create(
      Resource resource,
      String server,
      IntFunction<Distribution> getDistribution,
      ToDoubleFunction<Distribution> selectValue) {
    List<@Nullable Double> medians = new ArrayList<>();
    for (int period = 0; period < PERIOD_COUNT; period++) {
      Distribution distribution = getDistribution.apply(period);
      medians.add(distribution.count() == 0 ? null : selectValue.applyAsDouble(distribution));
    }
    Double excess = computeExcess(medians);
    return new Trend(
        resource, server, medians, excess == null ? null : excess <= resource.getTolerance());
  }

  private static Distribution summarizePeriod(
      ControlHistory control, List<ResourceSample> samples, int period) {
    return Distribution.of(
        samples.stream()
            .filter(sample -> findPeriod(control, sample.timeNanos()) == period)
            .map(ResourceSample::value)
            .toList());
  }

  private static @Nullable Double computeExcess(List<@Nullable Double> medians) {
    Double before = medians.get(PERIOD_COUNT / 2 - 1);
    Double after = medians.get(PERIOD_COUNT / 2);
    Double last = medians.getLast();
    return before == null || after == null || last == null
        ? null
        : last - 1.1 * Math.max(before, after);
  }
}
