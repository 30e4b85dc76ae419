package dev.penstock.control.leader;

import dev.penstock.control.api.ClusterView.Slowness;
import dev.penstock.control.protocol.HealthReport;
import dev.penstock.control.protocol.HealthSignal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which data servers are slow, and so give up their primaries. A server is slow if a {@link
 * HealthSignal} exceeds its limit and is several times worse than on most of its peers, or if it is
 * cut off from a peer. See {@code journal/server-health.md}.
 */
final class OutlierDetector {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Longer than a sampling interval, so that peers can report a problem that they share. */
  private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** A slow server must fall below this share of a signal's limit or of its outlier ratio. */
  private static final double RECOVERY_SHARE = 0.6;

  /** How long a slow server must be measured healthy. It doubles with each recurrence. */
  private static final long MIN_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_RECOVERY_DOUBLING_COUNT = 7;
  private static final long RECURRENCE_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final Slowness CUT_OFF =
      new Slowness(Slowness.Cause.NETWORK, "It reaches the leader, but not all of its peers");

  private static final class History {
    /** The latest measurement that made the server slow; null while it is not slow. */
    @Nullable Slowness slowness;

    @Nullable Long outlierSinceNanos;
    @Nullable Long recoveryNanos;
    long healthySinceNanos;
    int recurrenceCount;

    long getRequiredHealthyNanos() {
      return MIN_RECOVERY_NANOS << Math.min(recurrenceCount, MAX_RECOVERY_DOUBLING_COUNT);
    }
  }

  private final LeaderContext context;
  private final ServerHealth health;
  private final BrokenLinks links;
  private final Map<String, History> histories = new TreeMap<>();
  private Map<String, Slowness> measuredSlowness = Map.of();
  private Set<String> lossyServers = Set.of();
  private long lastComparisonNanos;
  private long comparisonCount;

  OutlierDetector(LeaderContext context, ServerHealth health, BrokenLinks links) {
    this.context = context;
    this.health = health;
    this.links = links;
    lastComparisonNanos = context.getNowNanos();
  }

  void updateSlowServers() {
    if (context.getNowNanos() - lastComparisonNanos >= INTERVAL_NANOS) {
      lastComparisonNanos = context.getNowNanos();
      compareServers();
      if (++comparisonCount * INTERVAL_NANOS > 2 * CONFIRMATION_NANOS) {
        health.markServersCompared();
      }
    }
    Set<String> cutOffServers = links.updateCutOffServers(lossyServers);
    Map<String, Slowness> slownessByServer = new TreeMap<>(measuredSlowness);
    cutOffServers.forEach(server -> slownessByServer.putIfAbsent(server, CUT_OFF));
    health.setSlowServers(slownessByServer, cutOffServers);
  }

  private void compareServers() {
    Map<String, HealthReport> reports = health.getReports();
    Map<String, Slowness> outliers = new HashMap<>();
    for (HealthSignal signal : HealthSignal.values()) {
      addOutliers(signal, reports, outliers);
    }
    outliers.keySet().forEach(server -> histories.computeIfAbsent(server, _ -> new History()));
    histories.keySet().removeIf(server -> context.state.findServer(server) == null);
    lossyServers = new TreeSet<>();
    histories.forEach((server, history) -> {
      updateHistory(history, outliers.get(server), reports.containsKey(server));
      Slowness slowness = outliers.getOrDefault(server, history.slowness);
      if (slowness != null && slowness.cause() == Slowness.Cause.NETWORK) {
        lossyServers.add(server);
      }
    });
    measuredSlowness = selectSlowServers();
  }

  /** Compares each server's current value with the median of its peers' recent worst ones. */
  private void addOutliers(
      HealthSignal signal, Map<String, HealthReport> reports, Map<String, Slowness> outliers) {
    List<Map.Entry<String, HealthReport>> candidates =
        reports.entrySet().stream()
            .filter(entry ->
                signal.getSeverity(entry.getValue().current()) >= getThreshold(entry.getKey()))
            .toList();
    if (candidates.isEmpty() || reports.size() < 2) {
      return;
    }
    List<HealthReport.Sample> sorted =
        reports.values().stream()
            .map(HealthReport::worst)
            .sorted(Comparator.comparingDouble(signal::getSeverity))
            .toList();
    // An outlier sorts last, so this is the upper median of the other servers.
    HealthReport.Sample reference = sorted.get((sorted.size() - 1) / 2);
    for (Map.Entry<String, HealthReport> candidate : candidates) {
      HealthReport.Sample sample = candidate.getValue().current();
      double minRatio = getThreshold(candidate.getKey()) * signal.getOutlierRatio();
      if (signal.getSeverity(sample) >= minRatio * signal.getSeverity(reference)) {
        outliers.putIfAbsent(candidate.getKey(), signal.describeSlowness(sample, reference));
      }
    }
  }

  private double getThreshold(String server) {
    return measuredSlowness.containsKey(server) ? RECOVERY_SHARE : 1;
  }

  private void updateHistory(History history, @Nullable Slowness outlier, boolean isMeasured) {
    long nowNanos = context.getNowNanos();
    if (outlier != null || !isMeasured) {
      history.healthySinceNanos = nowNanos;
    }
    if (outlier == null) {
      // A lossy server often loses its session, which is no evidence of health.
      history.outlierSinceNanos = isMeasured ? null : history.outlierSinceNanos;
      if (history.slowness != null
          && nowNanos - history.healthySinceNanos >= history.getRequiredHealthyNanos()) {
        history.slowness = null;
        history.recoveryNanos = nowNanos;
      }
    } else if (history.outlierSinceNanos == null) {
      history.outlierSinceNanos = nowNanos;
    } else if (nowNanos - history.outlierSinceNanos >= CONFIRMATION_NANOS) {
      if (history.slowness == null) {
        boolean isRecurrence =
            history.recoveryNanos != null
                && nowNanos - history.recoveryNanos < RECURRENCE_WINDOW_NANOS;
        history.recurrenceCount = isRecurrence ? history.recurrenceCount + 1 : 0;
      }
      history.slowness = outlier;
    }
  }

  /** At most half of the servers give up their primaries: first those that are outliers now. */
  private Map<String, Slowness> selectSlowServers() {
    Map<String, Slowness> selected = new TreeMap<>();
    int maxCount = histories.isEmpty() ? 0 : health.countRunningDataServers() / 2;
    histories.entrySet().stream()
        .sorted(
            Comparator.comparing(
                    (Map.Entry<String, History> entry) -> health.isDown(entry.getKey()))
                .thenComparing(entry -> entry.getValue().outlierSinceNanos == null)
                .thenComparing(entry -> !measuredSlowness.containsKey(entry.getKey())))
        .forEachOrdered(entry -> {
          History history = entry.getValue();
          if (history.slowness != null
              && (selected.size() < maxCount || health.isDown(entry.getKey()))) {
            selected.put(
                entry.getKey(),
                history.outlierSinceNanos != null
                    ? history.slowness
                    : new Slowness(
                        history.slowness.cause(),
                        "It has recovered, and must stay healthy for %d s"
                            .formatted(
                                TimeUnit.NANOSECONDS.toSeconds(
                                    history.getRequiredHealthyNanos()))));
          }
        });
    return selected;
  }
}
