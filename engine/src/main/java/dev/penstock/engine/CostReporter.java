package dev.penstock.engine;
import java.util.Iterator;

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

  private static final int MAX_PRIMARIES_PER_STEP = 256;

private static final class Series {
    int sampleCount; long sampledNanos;
    Cost average = Cost.ZERO;
    Cost reported = Cost.ZERO;

    /** Until the first report, the leader may hold the cost that an earlier primary reported. */
    boolean isFirstReportDue;
  }

  private final EventLoop loop;
  private final Supplier<Iterator<Map<Long, Cost>>> sampler;
  private final Consumer<Report> reports;
  private final Map<Long, Series> seriesById = new HashMap<>();
  private long sampleNanos;

// The totals of the sample in progress.
private long totalNanos; private long changeNanos; private int sampledCount; private boolean isFirstReportDue;

  /** {@code sampler} returns what each primary has cost since its previous call, in small parts that it measures on demand. Each id is in one part. */
  CostReporter(EventLoop loop, Supplier<Iterator<Map<Long, Cost>>> sampler, Consumer<Report> reports) {
    this.loop = loop;
    this.sampler = sampler;
    this.reports = reports; sampleNanos = loop.getMonotonicNanos();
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
    loop.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }

private void takeSample() {
long previousNanos = sampleNanos;
sampleNanos = loop.getMonotonicNanos();
totalNanos = changeNanos = 0; sampledCount = 0; isFirstReportDue = false;
continueSample(sampler.get(), (sampleNanos - previousNanos) / 1e9);
}

private void continueSample(Iterator<Map<Long, Cost>> parts, double seconds) {
int endCount = sampledCount + MAX_PRIMARIES_PER_STEP;
while (parts.hasNext()) {
if (sampledCount >= endCount) {
// Unlike a queued task, a timer lets the loop read its sockets first.
loop.schedule(0, () -> continueSample(parts, seconds)); return; }
parts.next().forEach((id, cost) -> addSample(id, cost, seconds));
}
if (seriesById.size() > sampledCount) { seriesById.values().removeIf(series -> series.sampledNanos != sampleNanos); }
if (isFirstReportDue || changeNanos >= Math.max(MIN_REPORTED_NANOS, MIN_REPORTED_SHARE * totalNanos)) { reportChanges(); }
scheduleSample();
}

private void addSample(long id, Cost cost, double seconds) {
Series series = seriesById.computeIfAbsent(id, _ -> new Series());
if (series.sampleCount >= IGNORED_SAMPLE_COUNT) {
series.isFirstReportDue = series.sampleCount == IGNORED_SAMPLE_COUNT;
double weight = series.isFirstReportDue ? 1 : SAMPLE_WEIGHT;
series.average = series.average.addScaled(series.average, -weight).addScaled(cost, weight / seconds);
}
series.sampleCount = Math.min(series.sampleCount, IGNORED_SAMPLE_COUNT) + 1;
series.sampledNanos = sampleNanos;
sampledCount++;
isFirstReportDue |= series.isFirstReportDue;
totalNanos += series.average.getMagnitudeNanos();
changeNanos += series.average.addScaled(series.reported, -1).getMagnitudeNanos();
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
