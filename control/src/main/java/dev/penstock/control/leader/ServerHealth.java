package dev.penstock.control.leader;

import dev.penstock.control.api.ClusterView.Slowness;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.HealthReport;
import dev.penstock.control.protocol.HealthSignal;
import dev.penstock.control.state.ServerRecord;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the leader believes about each server, and so whether it may hold primaries. */
final class ServerHealth {
  private static final Logger LOG = LoggerFactory.getLogger(ServerHealth.class);
  private static final long MIN_HOLD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_HOLD_DOUBLING_COUNT = 5;
  private static final long FLAP_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final long MIN_ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long REBUILD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long HAND_OVER_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final class Entry {
    boolean connected;
    boolean leaving;
    boolean isWithinLimits;
    boolean restarted;
    boolean faulted;
    boolean isMissingTables;
    int flapCount;
    @Nullable Long overloadStartNanos;
    int loadPercent;
    long connectedNanos;
    long faultNanos;
    long leavingNanos;

    /** When it last returned from a fault; meaningful if {@code flapCount} is positive. */
    long returnNanos;
  }

  private final LeaderContext context;
  private final Consumer<String> listener;
  private final Map<String, Entry> entries = new HashMap<>();
  private final Map<String, Long> failedIncarnations = new TreeMap<>();
  private final Map<String, HealthReport> reports = new TreeMap<>();
  private Map<String, Slowness> slownessByServer = Map.of();
  private Set<String> cutOffServers = Set.of();
  private boolean hasComparedServers;

  ServerHealth(LeaderContext context, Consumer<String> listener) {
    this.context = context;
    this.listener = listener;
    for (ServerRecord server : context.state.getServers()) {
      if (!server.up()) {
        recordFault(getEntry(server.getName()));
      }
    }
  }

  /** Returns the servers that have failed and are still up in the replicated state. */
  Map<String, Long> getFailedIncarnations() {
    return new TreeMap<>(failedIncarnations);
  }

  boolean isConnected(String server) {
    return getEntry(server).connected;
  }

  boolean isConnectedFor(String server, long durationNanos) {
    Entry entry = getEntry(server);
    return entry.connected && context.getNowNanos() - entry.connectedNanos >= durationNanos;
  }

  boolean isDown(String server) {
    ServerRecord record = context.state.findServer(server);
    return record == null || !record.up() || failedIncarnations.containsKey(server);
  }

  boolean isDownFor(String server, long durationNanos) {
    return isDown(server) && context.getNowNanos() - getEntry(server).faultNanos >= durationNanos;
  }

  /** Returns whether the server's replicas are to be rebuilt without waiting for its return. */
  boolean isAbandoned(String server) {
    return context.state.getServer(server).lost() || isDownFor(server, REBUILD_DELAY_NANOS);
  }

  /** Returns whether primaries on the server cannot work, so that any other replica is better. */
  boolean isFaulty(String server) {
    return isDown(server) || cutOffServers.contains(server);
  }

  /** Returns whether primaries should leave the server. */
  boolean isVacating(String server) {
    return isFaulty(server)
        || slownessByServer.containsKey(server)
        || context.state.getServer(server).draining()
        || !context.state.getServer(server).info().data()
        || isLeaving(getEntry(server));
  }

  /** Returns whether the server is vacating, and not because of a fault that may end at once. */
  boolean isAbsent(String server) {
    Entry entry = getEntry(server);
    return isVacating(server)
        && (!entry.faulted || context.getNowNanos() - entry.faultNanos >= MIN_ABSENCE_NANOS);
  }

  /** Returns whether the server may receive a primary or a replica now. */
  boolean isAvailable(String server) {
    return isConnected(server) && !isVacating(server);
  }

  /** Returns whether the server can work now, even if it is slow, draining or leaving. */
  boolean isOperational(String server) {
    return isConnected(server)
        && !isFaulty(server)
        && context.state.getServer(server).info().data();
  }

  /**
   * Returns whether the server is available and has been so for its hold time, which doubles with
   * each recent fault, plus {@code extraNanos}.
   */
  boolean isStable(String server, long extraNanos) {
    Entry entry = getEntry(server);
    return isAvailable(server)
        && (hasComparedServers || entry.isWithinLimits)
        && (entry.flapCount == 0
            || context.getNowNanos() - entry.returnNanos
                >= extraNanos
                    + (MIN_HOLD_NANOS << Math.min(entry.flapCount - 1, MAX_HOLD_DOUBLING_COUNT)));
  }

  /** Returns whether the server has registered a new incarnation in this term. */
  boolean hasRestarted(String server) {
    return getEntry(server).restarted;
  }

  /** Returns whether any server has failed or returned from a fault in the last {@code nanos}. */
  boolean hasFaultWithin(long nanos) {
    long nowNanos = context.getNowNanos();
    return entries.values().stream()
        .anyMatch(entry ->
            entry.flapCount > 0
                && nowNanos - (entry.faulted ? entry.faultNanos : entry.returnNanos) < nanos);
  }

  boolean isOverloaded(String server) {
    return getEntry(server).overloadStartNanos != null;
  }

  boolean isOverloadedFor(String server, long durationNanos) {
    Long startNanos = getEntry(server).overloadStartNanos;
    return startNanos != null && context.getNowNanos() - startNanos >= durationNanos;
  }

  int getLoadPercent(String server) {
    return getEntry(server).loadPercent;
  }

  boolean isMissingTables(String server) {
    return getEntry(server).isMissingTables;
  }

  void setMissingTables(String server, boolean isMissingTables) {
    getEntry(server).isMissingTables = isMissingTables;
  }

  void setLoadPercent(String server, int loadPercent) {
    Entry entry = getEntry(server);
    entry.loadPercent = loadPercent;
    if (loadPercent < ControllerMessage.Status.OVERLOAD_PERCENT) {
      entry.overloadStartNanos = null;
    } else if (entry.overloadStartNanos == null) {
      entry.overloadStartNanos = context.getNowNanos();
    }
  }

  void setConnected(String server, boolean connected) {
    Entry entry = getEntry(server);
    entry.connected = connected;
    if (connected) {
      entry.connectedNanos = context.getNowNanos();
      failedIncarnations.remove(server);
      if (!slownessByServer.containsKey(server)) {
        recordReturn(entry);
      }
    } else {
      reports.remove(server);
      setLoadPercent(server, 0);
    }
    listener.accept(server);
  }

  /** Returns the latest measurements of the connected data servers. */
  Map<String, HealthReport> getReports() {
    return Collections.unmodifiableMap(reports);
  }

  void setReport(String server, @Nullable HealthReport report) {
    reports.compute(server, (_, _) -> report);
    getEntry(server).isWithinLimits =
        report == null
            || Arrays.stream(HealthSignal.values())
                .allMatch(signal -> signal.getSeverity(report.current()) < 1);
  }

  /** Until this call, a new leader returns no primary to a server that may turn out to be slow. */
  void markServersCompared() {
    hasComparedServers = true;
  }

  int getRecentLossPercent(String server) {
    HealthReport report = reports.get(server);
    return report == null ? 0 : report.worst().lossPercent();
  }

  int countRecentFaults(String server) {
    Entry entry = getEntry(server);
    return context.getNowNanos() - entry.faultNanos < FLAP_WINDOW_NANOS ? entry.flapCount : 0;
  }

  int countRunningDataServers() {
    return (int) context.state.getServers().stream().filter(s -> s.up() && s.info().data()).count();
  }

  @Nullable Slowness findSlowness(String server) {
    return slownessByServer.get(server);
  }

  /** {@code newCutOffServers} are those slow servers whose primaries may have no quorum. */
  void setSlowServers(Map<String, Slowness> newSlownessByServer, Set<String> newCutOffServers) {
    Map<String, Slowness> previous = slownessByServer;
    Set<String> previousCutOffServers = cutOffServers;
    slownessByServer = newSlownessByServer;
    cutOffServers = newCutOffServers;
    for (String server : previous.keySet()) {
      if (!slownessByServer.containsKey(server) && isConnected(server)) {
        LOG.info("Server {} is no longer slow", server);
        recordReturn(getEntry(server));
        listener.accept(server);
      }
    }
    slownessByServer.forEach((server, slowness) -> {
      if (!previous.containsKey(server)) {
        LOG.warn("Server {} is slow, and gives up its primaries: {}", server, slowness.detail());
        recordFault(getEntry(server));
        listener.accept(server);
      } else if (cutOffServers.contains(server) != previousCutOffServers.contains(server)) {
        listener.accept(server);
      }
    });
  }

  void markFailed(String server) {
    failedIncarnations.put(server, context.state.getServer(server).incarnation());
    recordFault(getEntry(server));
    listener.accept(server);
  }

  void markRestarted(String server) {
    Entry entry = getEntry(server);
    entry.restarted = true;
    recordFault(entry);
    entry.leaving = false;
  }

  void markLeaving(String server) {
    Entry entry = getEntry(server);
    entry.leaving = true;
    entry.leavingNanos = context.getNowNanos();
    listener.accept(server);
  }

  void handleRecordChange(String server) {
    ServerRecord record = context.state.findServer(server);
    if (record == null || !record.up()) {
      failedIncarnations.remove(server);
    }
    listener.accept(server);
  }

  private boolean isLeaving(Entry entry) {
    return entry.leaving && context.getNowNanos() - entry.leavingNanos < HAND_OVER_NANOS;
  }

  /** A stop after a hand-over has delayed nothing, so it does not extend the hold time. */
  private void recordFault(Entry entry) {
    if (!entry.faulted) {
      long nowNanos = context.getNowNanos();
      int recentCount = nowNanos - entry.returnNanos < FLAP_WINDOW_NANOS ? entry.flapCount : 0;
      entry.flapCount = isLeaving(entry) ? Math.max(1, recentCount) : recentCount + 1;
      entry.faulted = true;
      entry.faultNanos = nowNanos;
    }
  }

  private void recordReturn(Entry entry) {
    if (entry.faulted) {
      entry.faulted = false;
      entry.returnNanos = context.getNowNanos();
    }
  }

  private Entry getEntry(String server) {
    return entries.computeIfAbsent(server, _ -> new Entry());
  }
}
