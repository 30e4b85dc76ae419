package dev.penstock.simulation;

import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Idealised consensus: one shared log that is never lost, and a leader that needs two-way
 * connectivity to a majority. A deposed leader learns of it late, and a random prefix of its
 * replicated proposals commits.
 */
final class ConsensusGroup {
  /** A log entry. The first entry of each term has no command. Its index is its position plus 1. */
  record Entry(long term, byte @Nullable [] command) {}

  record Snapshot(int index, byte[] bytes) {}

  final List<Entry> log = new ArrayList<>();
  @Nullable Snapshot snapshot;
  private final Simulation simulation;
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final Map<String, ConsensusMember> members = new LinkedHashMap<>();
  private @Nullable ConsensusMember leader;
  private EventLoop.@Nullable Timer electionTimer;
  private long term;

  ConsensusGroup(Simulation simulation) {
    this.simulation = simulation;
  }

  void addMember(SimulatedServer server) {
    servers.add(server);
  }

  boolean hasMember(String name) {
    return servers.stream().anyMatch(server -> server.getName().equals(name));
  }

  Consensus createMember(SimulatedProcess process) {
    if (!servers.contains(simulation.getServer(process.getName()))) {
      throw new IllegalStateException("Not a control server: name=" + process.getName());
    }
    ConsensusMember member = new ConsensusMember(simulation, this, process);
    members.put(process.getName(), member);
    return member;
  }

  @Nullable String getLeaderName() {
    return leader == null ? null : leader.getName();
  }

  long getTerm() {
    return term;
  }

  /** Returns true if {@code member} leads the newest term and can commit. */
  boolean canCommit(ConsensusMember member) {
    return member.equals(leader) && hasMajority(member);
  }

  boolean hearsLeader(ConsensusMember member) {
    return leader != null && hasMajority(leader) && isConnected(leader, member);
  }

  void append(byte @Nullable [] command) {
    log.add(new Entry(term, command));
    members.values().forEach(ConsensusMember::scheduleUpdate);
  }

  /** Returns an action that restores the current log, for use while all members are stopped. */
  Runnable createBackup() {
    List<Entry> savedLog = List.copyOf(log);
    Snapshot savedSnapshot = snapshot;
    long savedTerm = term;
    return () -> {
      log.clear();
      log.addAll(savedLog);
      snapshot = savedSnapshot;
      term = savedTerm;
      leader = null;
    };
  }

  void reviewLeadership() {
    if (electionTimer == null && !members.isEmpty() && (leader == null || !hasMajority(leader))) {
      long timeoutNanos = simulation.getRandom().nextLong(150_000_000, 600_000_000);
      electionTimer = simulation.schedule(null, timeoutNanos, this::onElectionTimeout);
    }
    members.values().forEach(ConsensusMember::scheduleUpdate);
  }

  /** Elects a member other than {@code excluded}, if one has a majority. */
  void electLeader(@Nullable ConsensusMember excluded) {
    List<ConsensusMember> candidates =
        members.values().stream().filter(m -> !m.equals(excluded) && hasMajority(m)).toList();
    if (candidates.isEmpty() && excluded != null) {
      return;
    }
    if (leader != null) {
      leader.abandonProposals();
      leader = null;
    }
    if (!candidates.isEmpty()) {
      leader = candidates.get(simulation.getRandom().nextInt(candidates.size()));
      term++;
      append(null);
    }
    members.values().forEach(ConsensusMember::scheduleUpdate);
  }

  private void onElectionTimeout() {
    electionTimer = null;
    if (leader == null || !hasMajority(leader)) {
      electLeader(null);
    }
  }

  private boolean hasMajority(ConsensusMember member) {
    return members.values().stream().filter(other -> isConnected(member, other)).count()
        > servers.size() / 2;
  }

  private boolean isConnected(ConsensusMember first, ConsensusMember second) {
    return first.isResponsive()
        && second.isResponsive()
        && simulation.getTopology().isConnected(first.getName(), second.getName());
  }
}
