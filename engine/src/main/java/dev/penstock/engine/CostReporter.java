package dev.penstock.engine;

import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Cost;
import dev.penstock.slice.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Smooths the costs of this server's primaries, and reports them for placement when they have
 * changed significantly, so that steady traffic causes no reports. Used only on the event loop.
 */
final class CostReporter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double SAMPLE_WEIGHT = 0.4;

  /** A new primary's first samples cover part of an interval, compilation and catching up. */
  private static final int IGNORED_SAMPLE_COUNT = 2;

  private static final double MIN_REPORTED_SHARE = 0.08;
  private static final double MIN_REPORTED_NANOS = 10e6;

  private static final class Series {
    int sampleCount;
    Cost average = Cost.ZERO;
    Cost reported = Cost.ZERO;

    /** Until the first report, the leader may hold the cost that an earlier primary reported. */
    boolean isFirstReportDue;
  }

  private final EventLoop loop;
  private final Supplier<Map<Long, Cost>> sampler;
  private final Consumer<Report> reports;
  private final Map<Long, Series> seriesById = new HashMap<>();
  private long sampleNanos;

  /** {@code sampler} returns what each primary has cost since its previous call. */
  CostReporter(EventLoop loop, Supplier<Map<Long, Cost>> sampler, Consumer<Report> reports) {
    this.loop = loop;
    this.sampler = sampler;
    this.reports = reports;
    scheduleSample();
  }

  void collectReports(List<Report> collected) {
    Map<Long, Cost> costs = new TreeMap<>();
    seriesById.forEach((id, series) -> {
      if (!series.reported.equals(Cost.ZERO)) {
        costs.put(id, series.reported);
      }
    });
    if (!costs.isEmpty()) {
      collected.add(new Report.CostsChanged(costs));
    }
  }

  private void scheduleSample() {
    sampleNanos = loop.getMonotonicNanos();
    loop.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }

  private void takeSample() {
    double seconds = (loop.getMonotonicNanos() - sampleNanos) / 1e9;
    Map<Long, Cost> samples = sampler.get();
    seriesById.keySet().retainAll(samples.keySet());
    long totalNanos = 0;
    long changeNanos = 0;
    for (Map.Entry<Long, Cost> sample : samples.entrySet()) {
      Series series = seriesById.computeIfAbsent(sample.getKey(), _ -> new Series());
      if (series.sampleCount >= IGNORED_SAMPLE_COUNT) {
        series.isFirstReportDue = series.sampleCount == IGNORED_SAMPLE_COUNT;
        double weight = series.isFirstReportDue ? 1 : SAMPLE_WEIGHT;
        series.average =
            series
                .average
                .addScaled(series.average, -weight)
                .addScaled(sample.getValue(), weight / seconds);
      }
      series.sampleCount = Math.min(series.sampleCount, IGNORED_SAMPLE_COUNT) + 1;
      totalNanos += series.average.getMagnitudeNanos();
      changeNanos += series.average.addScaled(series.reported, -1).getMagnitudeNanos();
    }
    if (changeNanos >= Math.max(MIN_REPORTED_NANOS, MIN_REPORTED_SHARE * totalNanos)
        || seriesById.values().stream().anyMatch(series -> series.isFirstReportDue)) {
      reportChanges();
    }
    scheduleSample();
  }

  private void reportChanges() {
    Map<Long, Cost> costs = new TreeMap<>();
    seriesById.forEach((id, series) -> {
      if (series.isFirstReportDue || !series.average.equals(series.reported)) {
        series.reported = series.average;
        costs.put(id, series.average);
      }
    });
    reports.accept(new Report.CostsChanged(costs));
  }
}
