package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Moves each assignment towards where it should be, one step per consensus entry. It looks only at
 * assignments that an event concerns, and periodically at those that are not settled.
 */
final class Reconciler {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How long a new leader collects sessions and log statuses before it moves anything. */
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long SEAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SEAL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int SERVERS_PER_RETURN_MOVE = 10;

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private final CostTable costs;
  private final Placer placer;
  private final MovePreparation moves;
  private final ZoneDiversity zones;
  private final AssignmentRules rules;
  private final Rebalancer rebalancer;
  private final LoadBalancer balancer;
  private final BooleanSupplier hasNewerServer;
  private final Runnable roundTrigger;
  private final long startNanos;
  private final Set<Long> staleIds = new TreeSet<>();
  private final Set<Long> unsettledIds = new TreeSet<>();
  private final List<Runnable> idleCallbacks = new ArrayList<>();
  private long lastRetryNanos;

  private boolean retryRequested;
  private boolean proposing;

  Reconciler(
      LeaderContext context,
      ServerHealth health,
      LogStatuses statuses,
      CostTable costs,
      Placer placer,
      MovePreparation moves,
      BooleanSupplier hasNewerServer) {
    this.hasNewerServer = hasNewerServer;
    this.context = context;
    this.state = context.state;
    this.health = health;
    this.costs = costs;
    this.placer = placer;
    this.moves = moves;
    this.zones = new ZoneDiversity(state, health);
    this.balancer = new LoadBalancer(context, health, costs, unsettledIds::add);
    this.rules =
        new AssignmentRules(state, health, statuses, placer, zones, balancer.getFailoverPlanner());
    this.rebalancer = new Rebalancer(state, health, costs);
    this.roundTrigger = context.createTrigger(this::runRound);
    this.startNanos = context.getNowNanos();

    this.lastRetryNanos = startNanos - RETRY_INTERVAL_NANOS;
    state.getAssignments().getAll().forEach(assignment -> staleIds.add(assignment.id()));
  }

  void checkAssignment(long id) {
    staleIds.add(id);
    roundTrigger.run();
  }

  void checkServer(String server) {
    moves.cancelMoves();
    staleIds.addAll(state.getAssignments().getIdsByPrimary(server));
    staleIds.addAll(state.getAssignments().getIdsByMember(server));
    rebalancer.noteServer(server);
    // After an election, every server connects while most assignments are unsettled.
    retryRequested |= context.getSlowdownFactor() == 1;
    roundTrigger.run();
  }

  void checkPeriodically() {
    if (context.getNowNanos() - lastRetryNanos >= RETRY_INTERVAL_NANOS) {
      lastRetryNanos = context.getNowNanos();
      rules.setReturnBudget(2 + state.getServers().size() / SERVERS_PER_RETURN_MOVE);
      staleIds.addAll(zones.refreshZones());
      retryRequested = true;
      roundTrigger.run();
    }
  }

  void requestRebalance() {
    rebalancer.requestRebalance();
    roundTrigger.run();
  }

  /**
   * Runs {@code callback} when every move that is possible now has been committed, and the new
   * primaries have sealed the logs of {@code server}. If another replica is down, they cannot do so
   * after its restart, because it is then untrusted.
   */
  void runWhenHandedOver(String server, Runnable callback) {
    idleCallbacks.add(() -> waitForSeals(server, context.getNowNanos(), callback));
    roundTrigger.run();
  }

  private void waitForSeals(String server, long waitStartNanos, Runnable callback) {
    if (context.getNowNanos() - waitStartNanos < SEAL_TIMEOUT_NANOS
        && state.getAssignments().getIdsByMember(server).stream()
            .anyMatch(id -> rules.isSealing(state.getAssignments().get(id)))) {
      context.schedule(SEAL_POLL_NANOS, () -> waitForSeals(server, waitStartNanos, callback));
    } else {
      callback.run();
    }
  }

  private void runRound() {
    if (proposing || context.getNowNanos() - startNanos < START_DELAY_NANOS) {
      return;
    }
    if (retryRequested) {
      retryRequested = false;
      staleIds.addAll(unsettledIds);
    }
    Draft draft = new Draft(state.getAssignments(), costs);
    // A backup's new generations would reuse those of the newer state, and hide the difference.
    if (!hasNewerServer.getAsBoolean()) {
      planMoves(draft);
    }
    List<Assignment> updates = draft.getUpdates();
    Map<String, Long> failedIncarnations = health.getFailedIncarnations();
    if (updates.isEmpty() && failedIncarnations.isEmpty()) {
      List<Runnable> callbacks = List.copyOf(idleCallbacks);
      idleCallbacks.clear();
      callbacks.forEach(Runnable::run);
      return;
    }
    proposing = true;
    Runnable finishRound =
        () -> {
          proposing = false;
          moves.releaseRound();
          updates.forEach(update -> staleIds.add(update.id()));
          roundTrigger.run();
        };
    moves.prepareUpdates(
        updates,
        ready -> {
          if (ready.isEmpty() && failedIncarnations.isEmpty()) {
            finishRound.run();
          } else {
            context.propose(new Command.Reassign(failedIncarnations, ready), finishRound);
          }
        });
  }

  private void planMoves(Draft draft) {
    createDeadLetterLogs(draft);
    // The costliest logs choose their successors first, so that the others can even out the load.
    List<Long> ids = new ArrayList<>(staleIds);
    ids.sort(Comparator.comparingLong(costs::getPrimaryCost).reversed());
    for (long id : ids) {
      if (rules.reconcileAssignment(draft, id)) {
        unsettledIds.remove(id);
      } else {
        unsettledIds.add(id);
      }
    }
    staleIds.clear();
    rebalancer.rebalanceIfDue(draft);
    balancer.balanceIfDue(draft);
  }

  private void createDeadLetterLogs(Draft draft) {
    for (long id = 1; id <= SliceItem.DEAD_LETTER_LOG_COUNT; id++) {
      if (draft.find(id) == null && state.getRestoreId() == 0) {
        placer.placeInstance(draft, id, true, null, 0);
      }
    }
  }
}
