package dev.penstock.control.leader;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.StateDelta;
import dev.penstock.log.LogStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the primaries have reported about their logs. */
final class LogStatuses {
  /** A fast copy overloads a write-ahead log for less than this. */
  private static final long MIN_FULL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long FULL_RETRY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final LeaderContext context;
  private static final long SHORTAGE_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(30);

  private record Shortage(long incarnation, long reportedNanos) {}

  private final ControlState state;
  private final Map<Long, LogStatus> statuses = new HashMap<>();

  /** For each log, the incarnation in which each member has caught up, in any generation. */
  private final Map<Long, Map<String, Long>> trustedIncarnations = new HashMap<>();

  /** For each log, the backfills that each member had when it was last caught up. */
  private final SetMultimap<Long, LogStatus.Backfill> backfills = HashMultimap.create();

  /** For each log, since when each current or former learner has had no space for it. */
  private final Map<Long, Map<String, Long>> fullSinceNanos = new HashMap<>();

  /** For each log, the members that could not load its state as the primary. */
  private final Map<Long, Map<String, Shortage>> shortages = new HashMap<>();

  LogStatuses(LeaderContext context) {
    this.context = context;
    this.state = context.state;
  }

  void recordStatus(LogStatus status) {
    Assignment log = state.getAssignments().find(status.logId());
    if (log != null && log.generation() == status.generation()) {
      statuses.put(log.id(), status);
      Map<String, Long> trusted =
          trustedIncarnations.computeIfAbsent(log.id(), _ -> new HashMap<>());
      trusted.putAll(status.caughtUp());
      backfills
          .get(log.id())
          .removeIf(backfill -> status.caughtUp().containsKey(backfill.server()));
      backfills.putAll(log.id(), status.backfills());
      recordFullLearners(log, status.fullLearners());
      if (status.lacksMemory()) {
        shortages
            .computeIfAbsent(log.id(), _ -> new HashMap<>())
            .put(
                log.primary(),
                new Shortage(state.getServer(log.primary()).incarnation(), context.getNowNanos()));
      }
      if (status.serving()) {
        trusted.put(log.primary(), state.getServer(log.primary()).incarnation());
      }
    }
  }

  private void recordFullLearners(Assignment log, List<String> fullLearners) {
    for (String learner : log.members().learners()) {
      if (fullLearners.contains(learner)) {
        fullSinceNanos
            .computeIfAbsent(log.id(), _ -> new HashMap<>())
            .putIfAbsent(learner, context.getNowNanos());
      } else if (fullSinceNanos.containsKey(log.id())) {
        fullSinceNanos.get(log.id()).remove(learner);
      }
    }
  }

  /** Returns whether a copy of the log to the server waits for space, or recently did. */
  boolean lacksSpace(Assignment log, String server) {
    Long sinceNanos = fullSinceNanos.getOrDefault(log.id(), Map.of()).get(server);
    long fullNanos = sinceNanos == null ? 0 : context.getNowNanos() - sinceNanos;
    return fullNanos >= MIN_FULL_NANOS
        && (fullNanos < FULL_RETRY_NANOS || log.members().learners().contains(server));
  }

  void handleDelta(StateDelta delta) {
    for (long id : delta.assignmentIds()) {
      Assignment log = state.getAssignments().find(id);
      Map<String, Long> trusted = trustedIncarnations.get(id);
      if (log == null) {
        statuses.remove(id);
        fullSinceNanos.remove(id);
        shortages.remove(id);
        backfills.removeAll(id);
        trustedIncarnations.remove(id);
      } else if (trusted != null) {
        trusted.keySet().retainAll(log.members().getServers());
      }
    }
  }

  boolean hasResigned(Assignment log) {
    LogStatus status = findStatus(log);
    return status != null && status.resigned();
  }

  boolean primaryLacksMemory(Assignment log) {
    LogStatus status = findStatus(log);
    return status != null && status.lacksMemory();
  }

  /**
   * Returns whether the server's current incarnation has failed to load the log's state, recently
   * or without gaining memory since.
   */
  boolean hasLackedMemory(Assignment log, String server) {
    Shortage shortage = shortages.getOrDefault(log.id(), Map.of()).get(server);
    LogStatus status = findStatus(log);
    return (status != null && status.followersWithoutMemory().contains(server))
        || (shortage != null
            && shortage.incarnation == state.getServer(server).incarnation()
            && context.getNowNanos() - shortage.reportedNanos < SHORTAGE_EXPIRY_NANOS);
  }

  boolean isServing(Assignment log) {
    LogStatus status = findStatus(log);
    return status != null && status.serving();
  }

  /** Returns whether the server's current incarnation has forgotten nothing of the log. */
  boolean isTrusted(Assignment log, String server) {
    return hasIncarnation(log.members().founders(), server)
        || hasIncarnation(trustedIncarnations.getOrDefault(log.id(), Map.of()), server);
  }

  /** Returns the members that may hold retained records which {@code server} has yet to copy. */
  List<String> listBackfillSources(Assignment log, String server) {
    return backfills.get(log.id()).stream()
        .filter(backfill -> backfill.server().equals(server))
        .map(LogStatus.Backfill::source)
        .filter(log.members().getServers()::contains)
        .toList();
  }

  /** Returns whether the current generation serves and the server has caught up with it. */
  boolean isCaughtUp(Assignment log, String server) {
    LogStatus status = findStatus(log);
    return status != null && status.serving() && hasIncarnation(status.caughtUp(), server);
  }

  /** Returns whether the server holds the committed first entry of the current generation. */
  boolean holdsCommittedEntry(Assignment log, String server) {
    LogStatus status = findStatus(log);
    return status != null
        && (status.serving() || hasIncarnation(status.caughtUp(), log.primary()))
        && hasIncarnation(status.caughtUp(), server);
  }

  /** Returns whether the newest status of any generation lists the server as caught up. */
  boolean wasCaughtUp(Assignment log, String server) {
    LogStatus status = statuses.get(log.id());
    return status != null && hasIncarnation(status.caughtUp(), server);
  }

  List<String> getAwaitedServers(Assignment log) {
    LogStatus status = findStatus(log);
    return status == null ? List.of() : status.waitingFor();
  }

  private @Nullable LogStatus findStatus(Assignment log) {
    LogStatus status = statuses.get(log.id());
    return status != null && status.generation() == log.generation() ? status : null;
  }

  private boolean hasIncarnation(Map<String, Long> incarnations, String server) {
    Long incarnation = incarnations.get(server);
    return incarnation != null && incarnation == state.getServer(server).incarnation();
  }
}
