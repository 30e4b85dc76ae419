package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.slice.SliceItem;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves logs off a server that stays overloaded, one at a time, each to a replica that has
 * capacity. It changes only preferences; {@link AssignmentRules} then hands the log and its tasks
 * over.
 */
final class LoadShedder {
  private static final Logger LOG = LoggerFactory.getLogger(LoadShedder.class);

  /** Longer than the compilation after a start, and than a failover's catch-up. */
  private static final long MIN_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** How long both servers of a move take part in no other, so that their loads can settle. */
  private static final long SERVER_HOLD_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A server that has just returned is idle only until its own primaries are back. */
  private static final long MIN_TARGET_UPTIME_NANOS = TimeUnit.SECONDS.toNanos(90);

  private static final long LOG_HOLD_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int MAX_TARGET_LOAD_PERCENT = 60;

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private final Map<String, Long> moveNanosByServer = new HashMap<>();
  private final Map<Long, Long> moveNanosByLog = new HashMap<>();

  LoadShedder(LeaderContext context, ServerHealth health) {
    this.context = context;
    this.state = context.state;
    this.health = health;
  }

  /** Adds the moves that are due to {@code draft}. */
  void shedLoad(Draft draft) {
    long nowNanos = context.getNowNanos();
    moveNanosByServer.values().removeIf(moveNanos -> nowNanos - moveNanos >= SERVER_HOLD_NANOS);
    moveNanosByLog.values().removeIf(moveNanos -> nowNanos - moveNanos >= LOG_HOLD_NANOS);
    for (String server : health.findOverloadedServers(MIN_OVERLOAD_NANOS)) {
      if (!moveNanosByServer.containsKey(server)) {
        moveOneLog(draft, server);
      }
    }
  }

  /** A server keeps its last log, which would only overload the next server. */
  private void moveOneLog(Draft draft, String server) {
    List<Assignment> logs =
        state.getAssignments().getIdsByPrimary(server).stream()
            .filter(id -> id > SliceItem.DEAD_LETTER_LOG_COUNT && !draft.isUpdated(id))
            .map(state.getAssignments()::get)
            .filter(Assignment::isLog)
            .toList();
    for (Assignment log : logs.size() > 1 ? logs : List.<Assignment>of()) {
      Optional<String> target =
          log.members().replicas().stream()
              .filter(this::hasCapacity)
              .min(Comparator.comparingInt(health::getLoadPercent));
      if (target.isPresent()
          && log.primary().equals(log.preferred())
          && !state.isPinned(log.id())
          && !moveNanosByLog.containsKey(log.id())) {
        draft.put(log.withPreferred(target.get()));
        moveNanosByLog.put(log.id(), context.getNowNanos());
        moveNanosByServer.put(server, context.getNowNanos());
        moveNanosByServer.put(target.get(), context.getNowNanos());
        LOG.info(
            "Moving logId={} from the overloaded server={} to server={}",
            log.id(),
            server,
            target.get());
        return;
      }
    }
  }

  private boolean hasCapacity(String server) {
    return health.isStable(server, MIN_TARGET_UPTIME_NANOS)
        && health.getLoadPercent(server) <= MAX_TARGET_LOAD_PERCENT
        && !moveNanosByServer.containsKey(server);
  }
}
