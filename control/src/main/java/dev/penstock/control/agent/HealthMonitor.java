package dev.penstock.control.agent;

import dev.penstock.control.protocol.HealthReport;
import dev.penstock.control.protocol.HealthReport.Sample;
import dev.penstock.control.protocol.HealthSignal;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.MachineProbe;
import dev.penstock.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures this server's processor, disk and links, and asks for a status only when the result has
 * changed much. The probes are the same on every server and do not depend on its load, so the
 * leader can compare them, also for a server without primaries. Loop only.
 */
public final class HealthMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The current value is the median of this many samples, so that one pause is no slowness. */
  private static final int CURRENT_SAMPLE_COUNT = 5;

  private static final int HISTORY_SAMPLE_COUNT = 20;

  /** A write of the logs can be large, so it counts only if no size explains its duration. */
  private static final long MIN_STALLED_WRITE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Differences below this multiple of a signal's limit decide nothing, and are not reported. */
  private static final double MIN_REPORTED_SEVERITY = 0.15;

  private static final double MIN_REPORTED_RATIO = 1.25;

  private final EventLoop loop;
  private final MachineProbe probe;
  private final LongSupplier writeAge;
  private final BooleanSupplier isDiskFull;
  private final LinkMonitor links;
  private final LoadMonitor load;
  private final Runnable onReportChanged;
  private final Worker diskWorker;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** Like {@link #samples}, but with the processor's share also where it is not conclusive. */
  private final ArrayDeque<Sample> estimates = new ArrayDeque<>();

  private final ArrayDeque<Sample> history = new ArrayDeque<>();
  private @Nullable HealthReport report;
  private @Nullable Long syncStartNanos;
  private long lastSyncNanos;

  /** {@code writeAge} returns the nanoseconds that the logs' unfinished write has taken, or 0. */
  public HealthMonitor(
      EventLoop loop,
      MachineProbe probe,
      LongSupplier writeAge,
      BooleanSupplier isDiskFull,
      LinkMonitor links,
      LoadMonitor load,
      Runnable onReportChanged) {
    this.loop = loop;
    this.probe = probe;
    this.writeAge = writeAge;
    this.isDiskFull = isDiskFull;
    this.links = links;
    this.load = load;
    this.onReportChanged = onReportChanged;
    this.diskWorker = loop.createWorker("disk-probe");
  }

  /** Returns null until there are enough samples. */
  public @Nullable HealthReport getReport() {
    return report;
  }

  public void startSampling() {
    if (syncStartNanos == null) {
      long startNanos = loop.getMonotonicNanos();
      syncStartNanos = startNanos;
      // A failure is no slowness. The logs report a full disk, and handle a broken one.
      diskWorker.submit(
          () -> {
            probe.syncDisk();
            return true;
          },
          _ -> finishSync(startNanos),
          _ -> finishSync(startNanos));
    }
    loop.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }

  private void finishSync(long startNanos) {
    lastSyncNanos = loop.getMonotonicNanos() - startNanos;
    syncStartNanos = null;
  }

  private void takeSample() {
    MachineProbe.CpuUsage cpu = probe.takeCpuUsage();
    load.recordSample(cpu.load());
    addSample(samples, createSample(cpu.isConclusive() ? cpu.share() : 1), CURRENT_SAMPLE_COUNT);
    addSample(estimates, createSample(cpu.share()), CURRENT_SAMPLE_COUNT);
    if (samples.size() == CURRENT_SAMPLE_COUNT) {
      addSample(history, computeMedian(estimates), HISTORY_SAMPLE_COUNT);
      HealthReport next =
          new HealthReport(computeMedian(samples), selectRank(history, history.size() - 1));
      if (report == null
          || hasChanged(report.current(), next.current())
          || hasChanged(report.worst(), next.worst())) {
        report = next;
        onReportChanged.run();
      }
    }
    startSampling();
  }

  private Sample createSample(double cpuShare) {
    long writeAgeNanos = writeAge.getAsLong();
    long pendingNanos =
        Math.max(
            syncStartNanos == null ? 0 : loop.getMonotonicNanos() - syncStartNanos,
            writeAgeNanos < MIN_STALLED_WRITE_NANOS ? 0 : writeAgeNanos);
    return new Sample(
        (int) Math.round(100 * cpuShare),
        Math.max(lastSyncNanos, pendingNanos) / 1000,
        links.getLossPercent(),
        links.getRoundTripNanos() / 1000,
        isDiskFull.getAsBoolean());
  }

  /** The loss already covers several seconds, so its latest value stands. */
  private static Sample computeMedian(ArrayDeque<Sample> window) {
    Sample median = selectRank(window, window.size() / 2);
    return new Sample(
        median.cpuPercent(),
        median.syncMicros(),
        window.getLast().lossPercent(),
        median.roundTripMicros(),
        median.isDiskFull());
  }

  /** Returns each signal's value at {@code rank}, where 0 is the best. */
  private static Sample selectRank(Collection<Sample> window, int rank) {
    return new Sample(
        (int) selectValue(window, Sample::cpuPercent, window.size() - 1 - rank),
        selectValue(window, Sample::syncMicros, rank),
        (int) selectValue(window, Sample::lossPercent, rank),
        selectValue(window, Sample::roundTripMicros, rank),
        selectValue(window, sample -> sample.isDiskFull() ? 1 : 0, rank) == 1);
  }

  private static long selectValue(
      Collection<Sample> window, ToLongFunction<Sample> getValue, int index) {
    return window.stream().mapToLong(getValue).sorted().toArray()[index];
  }

  private static void addSample(ArrayDeque<Sample> window, Sample sample, int maxCount) {
    window.add(sample);
    if (window.size() > maxCount) {
      window.remove();
    }
  }

  private static boolean hasChanged(Sample previous, Sample next) {
    return Arrays.stream(HealthSignal.values())
        .anyMatch(signal -> {
          double low = Math.min(signal.getSeverity(previous), signal.getSeverity(next));
          double high = Math.max(signal.getSeverity(previous), signal.getSeverity(next));
          return high >= MIN_REPORTED_RATIO * Math.max(low, MIN_REPORTED_SEVERITY)
              || (low < 1 && high >= 1);
        });
  }
}
