package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides the next step of one assignment: failover, a change of replicas, or a return. */
final class AssignmentRules {
  /** Added to a returned server's hold time before it gets back primaries that are not pinned. */
  private static final long RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A new process has compiled no code yet, so its primaries return one by one over this period.
   */
  private static final long RETURN_SPREAD_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Bounds the rate of rebuilds: the number of logs that one server copies at a time. */
  private static final int MAX_LEARNER_COUNT = 8;

  /** In nanoseconds per second, the difference in cost that decides between two successors. */
  private static final long COST_RESOLUTION = TimeUnit.MILLISECONDS.toNanos(20);

  private final ControlState state;
  private final ServerHealth health;
  private final LogStatuses statuses;
  private final Placer placer;
  private final ZoneDiversity zones;
  private final FailoverPlanner failovers;
  private int returnBudget;

  AssignmentRules(
      ControlState state,
      ServerHealth health,
      LogStatuses statuses,
      Placer placer,
      ZoneDiversity zones,
      FailoverPlanner failovers) {
    this.state = state;
    this.health = health;
    this.statuses = statuses;
    this.placer = placer;
    this.zones = zones;
    this.failovers = failovers;
  }

  /** Sets the number of unpinned primaries that may return until the next call. */
  void setReturnBudget(int moveCount) {
    returnBudget = moveCount;
  }

  /** Adds the next step to {@code draft}, if one is possible. Returns whether none is needed. */
  boolean reconcileAssignment(Draft draft, long id) {
    Assignment assignment = draft.find(id);
    if (assignment == null) {
      return true;
    }
    if (draft.isUpdated(id)) {
      return false;
    }
    return assignment.isLog() ? reconcileLog(draft, assignment) : reconcileTask(draft, assignment);
  }

  private boolean reconcileTask(Draft draft, Assignment task) {
    if (!health.isVacating(task.primary())) {
      return returnPrimary(draft, task);
    }
    vacateAnchor(draft, task);
    Assignment anchor = draft.find(task.anchorId());
    if (draft.isUpdated(task.id())) {
      return false;
    }
    if (anchor != null && task.preferred() == null && health.isAvailable(anchor.primary())) {
      movePrimary(draft, task, anchor.primary());
      return false;
    }
    String target = placer.findLeastLoaded(draft, health::isAvailable);
    if (target == null && health.isFaulty(task.primary())) {
      target = placer.findLeastLoaded(draft, health::isOperational);
    }
    if (target != null) {
      evacuateTask(draft, task, target);
    }
    return false;
  }

  /** Moves {@code task} to {@code target} until it can return. */
  private void evacuateTask(Draft draft, Assignment task, String target) {
    movePrimary(
        draft, task.preferred() == null ? task.withPreferred(task.primary()) : task, target);
  }

  /** The anchor moves first, with its followers. Only anchors in the graph cannot form a cycle. */
  private void vacateAnchor(Draft draft, Assignment assignment) {
    Assignment anchor = draft.find(assignment.anchorId());
    if (anchor != null
        && health.isVacating(anchor.primary())
        && !state.getNode(FlowNode.getNodeKey(anchor.id())).removed()) {
      reconcileAssignment(draft, anchor.id());
    }
  }

  private boolean reconcileLog(Draft draft, Assignment log) {
    String primary = log.primary();
    if (log.members().replicas().stream().allMatch(server -> state.getServer(server).lost())
        && replaceLostReplicas(draft, log)) {
      return false;
    }
    if (statuses.hasResigned(log)) {
      String successor = choosePrimary(draft, log, log.members().replicas());
      movePrimary(draft, log, successor == null ? primary : successor);
      return false;
    }
    boolean untrusted = health.hasRestarted(primary) && !statuses.isTrusted(log, primary);
    if (health.isVacating(primary) || untrusted) {
      vacateAnchor(draft, log);
      String target = choosePrimary(draft, log, log.members().replicas());
      if (target != null
          && hasReachableMajority(log)
          && (health.isFaulty(primary) || statuses.isTrusted(log, target))) {
        movePrimary(draft, log, target);
        return false;
      }
    }
    if (statuses.primaryLacksMemory(log)) {
      String target = choosePrimary(draft, log, log.members().replicas());
      if (target != null
          && !statuses.hasLackedMemory(log, target)
          && statuses.isTrusted(log, target)
          && canSeal(log)) {
        movePrimary(draft, log, target);
        return false;
      }
    }
    Map<String, Long> founders = findFounders(log);
    Assignment recorded = isServedAlone(log) ? log.withServedGeneration() : log;
    if (!founders.equals(log.members().founders()) || !recorded.equals(log)) {
      draft.put(recorded.withFounders(founders));
      return false;
    }
    if (!log.members().nextReplicas().isEmpty()) {
      finishJointGeneration(draft, log);
      return false;
    }
    return updateReplicas(draft, log)
        && returnPrimary(draft, log)
        && !health.isVacating(primary)
        && !untrusted
        && !statuses.primaryLacksMemory(log)
        && !zones.canGainZone(log)
        && log.members().replicas().size() >= Placer.REPLICA_COUNT
        && log.members().replicas().stream().noneMatch(health::isVacating);
  }

  /**
   * Continues a log without any replica from the servers that were copying it, or else empty.
   * Returns false if no server is available.
   */
  private boolean replaceLostReplicas(Draft draft, Assignment log) {
    List<String> replicas =
        log.members().getServers().stream()
            .filter(server -> !state.getServer(server).lost())
            .toList();
    if (replicas.isEmpty()) {
      String primary = placer.findLeastLoaded(draft, health::isAvailable);
      if (primary == null) {
        return false;
      }
      replicas = placer.chooseReplicas(draft, primary);
    }
    Map<String, Long> founders = new TreeMap<>();
    replicas.forEach(server -> founders.put(server, Assignment.NO_INCARNATION));
    draft.put(log.withReplicas(replicas, List.of(), replicas.getFirst()).withFounders(founders));
    return true;
  }

  /**
   * Returns the replicas that may have no entries: those that have not stored one yet, and those
   * whose loss an operator has accepted.
   */
  private Map<String, Long> findFounders(Assignment log) {
    Map<String, Long> founders = new TreeMap<>(log.members().founders());
    for (String server : log.members().replicas()) {
      if (state.getServer(server).lost()) {
        founders.putIfAbsent(server, Assignment.NO_INCARNATION);
      } else if (statuses.holdsCommittedEntry(log, server)) {
        founders.remove(server);
      }
    }
    return founders;
  }

  /**
   * Such a log has no peer that would notice an outdated copy of its disk. A control server's copy
   * would also restore the record.
   */
  private boolean isServedAlone(Assignment log) {
    return log.members().replicas().size() == 1
        && log.members().nextReplicas().isEmpty()
        && !state.getServer(log.primary()).info().control()
        && statuses.holdsCommittedEntry(log, log.primary());
  }

  /** Returns whether the log's current generation does not serve yet, but can. */
  boolean isSealing(Assignment log) {
    return log.isLog() && !statuses.isServing(log) && canSeal(log);
  }

  /** Returns whether a new generation would get a majority of trusted replicas, or all of them. */
  private boolean canSeal(Assignment log) {
    List<String> replicas = log.members().replicas();
    List<String> connected = replicas.stream().filter(health::isConnected).toList();
    return 2 * connected.stream().filter(server -> statuses.isTrusted(log, server)).count()
            > replicas.size()
        || replicas.stream()
            .allMatch(server -> connected.contains(server) || state.getServer(server).lost());
  }

  /** Without a majority no replica can serve, so a move would only unbalance the cluster. */
  private boolean hasReachableMajority(Assignment log) {
    List<String> replicas = log.members().replicas();
    return 2
            * replicas.stream()
                .filter(s -> health.isConnected(s) || state.getServer(s).lost())
                .count()
        > replicas.size();
  }

  private @Nullable String choosePrimary(Draft draft, Assignment log, List<String> replicas) {
    Assignment anchor = draft.find(log.anchorId());
    // A draining replica replaces a faulty primary if no other one can.
    Predicate<String> isCandidate =
        health.isFaulty(log.primary()) ? health::isOperational : health::isAvailable;
    return replicas.stream()
        .filter(server -> !server.equals(log.primary()) && isCandidate.test(server))
        .min(
            Comparator.comparing((String server) -> !health.isAvailable(server))
                .thenComparing(server -> !statuses.isTrusted(log, server))
                .thenComparing(server -> statuses.hasLackedMemory(log, server))
                .thenComparing(server -> !statuses.wasCaughtUp(log, server))
                .thenComparing(server -> !health.isStable(server, 0))
                .thenComparing(health::isOverloaded)
                .thenComparing(server -> !server.equals(log.preferred()))
                .thenComparing(server -> anchor == null || !server.equals(anchor.primary()))
                .thenComparingLong(server -> draft.getCost(server) / COST_RESOLUTION)
                .thenComparingInt(draft::getPartitionCount)
                .thenComparingInt(draft::getPrimaryCount))
        .orElse(null);
  }

  private void finishJointGeneration(Draft draft, Assignment log) {
    if (!statuses.isServing(log)) {
      return;
    }
    List<String> replicas = log.members().nextReplicas();
    String primary =
        replicas.contains(log.primary()) ? log.primary() : choosePrimary(draft, log, replicas);
    if (primary != null) {
      draft.put(log.withReplicas(replicas, List.of(), primary));
      moveFollowers(draft, log, primary);
    }
  }

  /** Returns whether the replica set needs no change that is possible now. */
  private boolean updateReplicas(Draft draft, Assignment log) {
    List<String> replicas = log.members().replicas();
    List<String> target = chooseReplicas(draft, log);
    List<String> learners = target.stream().filter(server -> !replicas.contains(server)).toList();
    if (!learners.equals(log.members().learners())) {
      if (isPinned(log)
          || learners.stream().allMatch(s -> draft.getLearnerCount(s) < MAX_LEARNER_COUNT)) {
        draft.put(log.withLearners(learners));
      }
      return false;
    }
    if (!learners.isEmpty()
        && learners.stream().allMatch(s -> statuses.isCaughtUp(log, s))
        && replicas.stream().allMatch(s -> target.contains(s) || !isNeededForBackfill(log, s))
        && canSeal(log)) {
      draft.put(log.withReplicas(replicas, target, log.primary()));
    }
    return learners.isEmpty();
  }

  /** Returns whether a learner has yet to copy retained records from {@code server}. */
  private boolean isNeededForBackfill(Assignment log, String server) {
    return !health.isAbandoned(server)
        && log.members().learners().stream()
            .anyMatch(learner -> statuses.listBackfillSources(log, learner).contains(server));
  }

  /** Returns the replica set with one member replaced, or with the missing ones added. */
  private List<String> chooseReplicas(Draft draft, Assignment log) {
    List<String> replicas = new ArrayList<>(log.members().replicas());
    String preferred = log.preferred();
    if (preferred != null && !replicas.contains(preferred) && isReadyForReturn(log, preferred)) {
      if (replicas.size() >= Placer.REPLICA_COUNT) {
        replicas.remove(
            Collections.min(
                replicas,
                Comparator.comparing((String server) -> health.isAvailable(server))
                    .thenComparing(server -> placer.isInOtherZone(preferred, List.of(server)))
                    .thenComparing(server -> !zones.sharesZone(log, server))
                    .thenComparing(server -> server.equals(log.primary()))));
      }
      replicas.add(preferred);
    } else if (replicas.stream().anyMatch(this::shouldReplace)) {
      return replaceReplica(draft, log);
    } else if (replicas.size() >= Placer.REPLICA_COUNT) {
      if (zones.canGainZone(log)) {
        return chooseDiverseReplicas(draft, log);
      }
      List<String> planned = failovers.getPlannedReplicas(log);
      return planned.stream().anyMatch(server -> statuses.lacksSpace(log, server))
          ? List.copyOf(replicas)
          : planned;
    } else {
      while (replicas.size() < Placer.REPLICA_COUNT) {
        String incoming = chooseMember(draft, log, replicas);
        if (incoming == null) {
          break;
        }
        replicas.add(incoming);
      }
    }
    return List.copyOf(replicas);
  }

  /**
   * Returns the replica set without the first outgoing member that has a replacement now. During a
   * zone's outage the replacement shares a zone, until {@link #chooseDiverseReplicas} moves it.
   */
  private List<String> replaceReplica(Draft draft, Assignment log) {
    List<String> replicas = log.members().replicas();
    List<String> candidates =
        replicas.stream()
            .filter(this::shouldReplace)
            .sorted(
                Comparator.comparing((String server) -> isNeededForBackfill(log, server))
                    .thenComparing(server -> !isRetiring(server)))
            .toList();
    for (String outgoing : candidates) {
      List<String> remaining = new ArrayList<>(replicas);
      remaining.remove(outgoing);
      String incoming = chooseMember(draft, log, remaining);
      if (incoming != null) {
        remaining.add(incoming);
        return List.copyOf(remaining);
      }
    }
    return replicas;
  }

  /**
   * Returns the replica set with one follower that shares a zone replaced by a server in another
   * zone, or unchanged if that is not possible now. The preferred server stays, because {@link
   * #chooseReplicas} would add it again.
   */
  private List<String> chooseDiverseReplicas(Draft draft, Assignment log) {
    List<String> replicas = log.members().replicas();
    if (replicas.stream().anyMatch(health::isVacating)) {
      return replicas;
    }
    for (String outgoing : replicas) {
      List<String> remaining = replicas.stream().filter(s -> !s.equals(outgoing)).toList();
      if (!outgoing.equals(log.primary())
          && !outgoing.equals(log.preferred())
          && !placer.isInOtherZone(outgoing, remaining)) {
        String incoming = chooseMemberInOtherZone(draft, log);
        return incoming == null
            ? replicas
            : Stream.concat(remaining.stream(), Stream.of(incoming)).toList();
      }
    }
    return replicas;
  }

  /** Continues a copy in progress. A new one is within the limit even if the log is pinned. */
  private @Nullable String chooseMemberInOtherZone(Draft draft, Assignment log) {
    List<String> replicas = log.members().replicas();
    for (String learner : log.members().learners()) {
      if (!health.isVacating(learner)
          && !statuses.lacksSpace(log, learner)
          && placer.isInOtherZone(learner, replicas)) {
        return learner;
      }
    }
    String peer =
        placer.findPeer(
            draft,
            log.primary(),
            replicas,
            server ->
                health.isStable(server, 0)
                    && !statuses.lacksSpace(log, server)
                    && placer.isInOtherZone(server, replicas));
    return peer != null && draft.getLearnerCount(peer) < MAX_LEARNER_COUNT ? peer : null;
  }

  /** A server without space is chosen only if there is no other, since space may be freed. */
  private @Nullable String chooseMember(Draft draft, Assignment log, List<String> members) {
    String server = findMember(draft, log, members, name -> !statuses.lacksSpace(log, name));
    return server != null ? server : findMember(draft, log, members, _ -> true);
  }

  private @Nullable String findMember(
      Draft draft, Assignment log, List<String> members, Predicate<String> filter) {
    for (String learner : log.members().learners()) {
      if (!members.contains(learner) && !health.isVacating(learner) && filter.test(learner)) {
        return learner;
      }
    }
    String peer =
        placer.findPeer(
            draft,
            log.primary(),
            members,
            filter.and(health::isAvailable).and(server -> placer.isInOtherZone(server, members)));
    return peer == null
        ? placer.findPeer(draft, log.primary(), members, filter.and(health::isAvailable))
        : peer;
  }

  private boolean shouldReplace(String server) {
    return isRetiring(server) || health.isAbandoned(server);
  }

  private boolean isRetiring(String server) {
    ServerRecord record = state.getServer(server);
    return record.draining() || record.lost();
  }

  /** Returns whether the primary is already where it is preferred. */
  private boolean returnPrimary(Draft draft, Assignment assignment) {
    String preferred = assignment.preferred();
    if (preferred == null || preferred.equals(assignment.primary())) {
      return true;
    }
    if (state.findServer(preferred) == null) {
      return !isPinned(assignment);
    }
    boolean ready =
        isReadyForReturn(assignment, preferred)
            && state.getPendingRevision(FlowNode.getNodeKey(assignment.id())) == 0
            && (!assignment.isLog()
                || (assignment.members().replicas().contains(preferred)
                    && !statuses.hasLackedMemory(assignment, preferred)
                    && statuses.isCaughtUp(assignment, preferred)));
    if (ready && isPinned(assignment)) {
      movePrimary(draft, assignment, preferred);
    } else if (ready && returnBudget > 0) {
      returnBudget--;
      Assignment anchor = draft.find(assignment.anchorId());
      boolean follows = !assignment.isLog() && anchor != null && anchor.primary().equals(preferred);
      movePrimary(draft, follows ? assignment.withPreferred(null) : assignment, preferred);
    }
    return false;
  }

  private boolean isReadyForReturn(Assignment assignment, String server) {
    if (health.isOverloaded(assignment.primary()) && !health.hasRestarted(server)) {
      return health.isStable(server, 0);
    }
    long spreadNanos =
        health.hasRestarted(server)
            ? new SplittableRandom(assignment.id()).nextLong(RETURN_SPREAD_NANOS)
            : 0;
    return health.isStable(server, isPinned(assignment) ? 0 : RETURN_DELAY_NANOS + spreadNanos);
  }

  private boolean isPinned(Assignment assignment) {
    return state.isPinned(assignment.id());
  }

  private void movePrimary(Draft draft, Assignment assignment, String target) {
    draft.put(assignment.withPrimary(target));
    moveFollowers(draft, assignment, target);
  }

  /**
   * Moves the tasks that run beside {@code anchor}, unless they are on their preferred server. From
   * a vacating server one group follows, and the others spread, so that no successor gets its whole
   * load.
   */
  private void moveFollowers(Draft draft, Assignment anchor, String target) {
    String source = anchor.primary();
    if (source.equals(target)) {
      return;
    }
    int movedCount = 0;
    for (long id : state.getAssignments().getFollowerIds(anchor.id())) {
      Assignment follower = state.getAssignments().get(id);
      if (!follower.isLog()
          && !draft.isUpdated(id)
          && follower.primary().equals(source)
          && (!source.equals(follower.preferred()) || health.isVacating(source))) {
        if (++movedCount > Placer.FAN_OUT_GROUP_SIZE && health.isVacating(source)) {
          evacuateTask(
              draft,
              follower,
              Objects.requireNonNullElse(
                  placer.findLeastLoaded(draft, health::isAvailable), target));
        } else {
          movePrimary(draft, follower, target);
        }
      }
    }
  }
}
