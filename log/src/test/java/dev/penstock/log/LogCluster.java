package dev.penstock.log;

import dev.penstock.log.storage.LogPolicy;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Simulated servers with a model of the control plane and a {@link HistoryChecker}. */
final class LogCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Simulation simulation;
  final HistoryChecker checker = new HistoryChecker();
  final Map<Long, LogAssignment> assignments = new LinkedHashMap<>();

  final Map<Long, LogPolicy> policies = new HashMap<>();

  /** The servers that cannot reach the control plane. */
  final Set<String> disconnected = new HashSet<>();

  private final Map<String, LogServer> servers = new LinkedHashMap<>();

  LogCluster(long seed, LogConfig config, List<String> names) {
    this(seed, _ -> config, names);
  }

  LogCluster(long seed, Function<String, LogConfig> configs, List<String> names) {
    simulation = new Simulation(seed);
    for (String name : names) {
      simulation.addServer(
          name,
          process -> {
            servers.put(
                name, new LogServer(process, configs.apply(name), checker, this::handleStatus));
            scheduleSlice(name);
          });
    }
    simulation.startAll();
    simulation.runFor(Duration.ofMillis(10));
  }

  LogServer getServer(String name) {
    return servers.get(name);
  }

  SimulatedServer getMachine(String name) {
    return simulation.getServer(name);
  }

  LogServer getPrimary(long logId) {
    return servers.get(assignments.get(logId).primary());
  }

  boolean isResponsive(String name) {
    return getMachine(name).isRunning() && !getMachine(name).isPaused();
  }

  void createLog(long logId, List<String> replicas) {
    Map<String, Long> founders = new TreeMap<>();
    replicas.forEach(name -> founders.put(name, servers.get(name).incarnation));
    publishAssignment(
        new LogAssignment(
            logId, 1, replicas.getFirst(), replicas, List.of(), List.of(), founders, List.of()));
  }

  void assignPrimary(long logId, String primary) {
    LogAssignment old = assignments.get(logId);
    assignGeneration(logId, primary, old.replicas(), old.nextReplicas(), old.learners());
  }

  void assignGeneration(
      long logId, String primary, List<String> replicas, List<String> next, List<String> learners) {
    LogAssignment old = assignments.get(logId);
    // Unlike the control plane, a test may add replicas that have not copied any entry.
    Map<String, Long> founders = new TreeMap<>(old.founders());
    next.stream()
        .filter(name -> !Quorums.listVoters(old).contains(name))
        .forEach(name -> founders.putIfAbsent(name, 0L));
    publishAssignment(
        new LogAssignment(
            logId,
            old.generation() + 1,
            primary,
            replicas,
            next,
            learners,
            founders,
            old.lostServers()));
  }

  void amendAssignment(long logId, List<String> learners, List<String> lostServers) {
    LogAssignment old = assignments.get(logId);
    publishAssignment(
        new LogAssignment(
            logId,
            old.generation(),
            old.primary(),
            old.replicas(),
            old.nextReplicas(),
            learners,
            old.founders(),
            lostServers));
  }

  void reconnectAll() {
    disconnected.clear();
    servers.keySet().forEach(this::scheduleSlice);
  }

  /**
   * Replaces a resigned primary and records which replicas hold entries, as the control plane does.
   */
  private void handleStatus(LogStatus status) {
    long logId = status.logId();
    LogAssignment old = assignments.get(logId);
    if (old == null
        || status.generation() != old.generation()
        || disconnected.contains(old.primary())) {
      return;
    }
    if (status.resigned()) {
      assignPrimary(logId, old.primary());
      return;
    }
    Map<String, Long> founders = new TreeMap<>(old.founders());
    if (!(status.serving() || status.caughtUp().containsKey(old.primary()))
        || !founders.keySet().removeAll(status.caughtUp().keySet())) {
      return;
    }
    publishAssignment(
        new LogAssignment(
            logId,
            old.generation(),
            old.primary(),
            old.replicas(),
            old.nextReplicas(),
            old.learners(),
            founders,
            old.lostServers()));
  }

  /** Returns whether the assigned primary runs and serves the assigned generation. */
  boolean isServing(long logId) {
    LogServer primary = getPrimary(logId);
    LogStatus status = primary.statuses.get(logId);
    return primary.process.isAlive()
        && primary.serving.containsKey(logId)
        && status != null
        && status.serving()
        && status.generation() == assignments.get(logId).generation();
  }

  boolean isCaughtUp(long logId, String name) {
    return isServing(logId)
        && Objects.equals(
            getPrimary(logId).statuses.get(logId).caughtUp().get(name),
            servers.get(name).incarnation);
  }

  /** Returns whether every member is trusted and has read every entry. */
  boolean isConverged(long logId) {
    return listMembers(assignments.get(logId)).stream()
        .allMatch(name ->
            isCaughtUp(logId, name)
                && servers.get(name).getReadOffset(logId)
                    == getPrimary(logId).serving.get(logId).getEndOffset());
  }

  void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, TIMEOUT);
  }

  void waitUntilConverged() {
    for (long logId : assignments.keySet()) {
      waitUntil(() -> isConverged(logId));
    }
  }

  /** Appends entries one at a time on the assigned primary, and waits for each commit. */
  void commitEntries(long logId, int entryCount, int byteCount) {
    waitUntil(() -> isServing(logId));
    LogServer primary = getPrimary(logId);
    for (int index = 0; index < entryCount; index++) {
      long offset = primary.appendEntry(logId, byteCount);
      waitUntil(() -> primary.serving.get(logId).getCommitOffset() > offset);
    }
  }

  /** Checks each committed entry that a replica can read, and returns the offsets of the others. */
  OffsetRanges findUnreadableOffsets(long logId, String name) {
    LogRetention retention = servers.get(name).service.getRetention(logId);
    List<OffsetRanges.Range> unreadable = new ArrayList<>();
    for (long offset = 0; offset < retention.getCommitOffset(); ) {
      List<List<byte[]>> results = new ArrayList<>();
      retention.readEntries(offset, 8192, results::add);
      waitUntil(() -> !results.isEmpty());
      if (results.getFirst().isEmpty()) {
        unreadable.add(new OffsetRanges.Range(offset, ++offset));
      }
      for (byte[] payload : results.getFirst()) {
        checker.recordEntry(logId, offset++, payload);
      }
    }
    return OffsetRanges.of(unreadable);
  }

  private void publishAssignment(LogAssignment assignment) {
    assignments.put(assignment.logId(), assignment);
    servers.keySet().forEach(this::scheduleSlice);
  }

  private void scheduleSlice(String name) {
    LogServer server = servers.get(name);
    server.process.schedule(
        simulation.getRandom().nextLong(2_000_000), () -> deliverSlice(name, server));
  }

  private void deliverSlice(String name, LogServer server) {
    if (disconnected.contains(name)) {
      return;
    }
    for (LogAssignment assignment : List.copyOf(assignments.values())) {
      if (!server.isRegistered && assignment.primary().equals(name)) {
        assignPrimary(assignment.logId(), name);
      }
    }
    server.isRegistered = true;
    for (LogAssignment assignment : assignments.values()) {
      if (!listMembers(assignment).contains(name)) {
        if (server.slice.containsKey(assignment.logId())) {
          server.removeLog(assignment.logId());
        }
      } else if (!assignment.equals(server.slice.put(assignment.logId(), assignment))) {
        server.service.applyAssignment(assignment);
        server
            .service
            .getRetention(assignment.logId())
            .setPolicy(policies.getOrDefault(assignment.logId(), LogPolicy.NONE));
      }
    }
    server.service.getStatuses().forEach(this::handleStatus);
    if (!server.hasCompleteSlice) {
      server.hasCompleteSlice = true;
      server.service.removeUnassignedLogs();
    }
  }

  private static List<String> listMembers(LogAssignment assignment) {
    return Stream.concat(Quorums.listVoters(assignment).stream(), assignment.learners().stream())
        .toList();
  }
}
