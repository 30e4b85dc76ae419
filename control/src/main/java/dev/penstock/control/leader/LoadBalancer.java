package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves primaries from the servers with the highest measured cost to others. Every move lowers the
 * higher cost of its two servers by a minimum, so with steady costs the moves end. It changes only
 * preferences; {@link AssignmentRules} then hands the logs and tasks over. See {@code
 * journal/placement.md}.
 */
final class LoadBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(LoadBalancer.class);

  /**
   * {@code followers} allows only moves that copy no log, for a network that cannot carry the
   * copies; {@code none} allows no move, for comparisons. Both balance less than {@code all}.
   */
  private static final String ALLOWED_MOVES = System.getProperty("penstock.placement.moves", "all");

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A server that costs less, in nanoseconds per second, is lightly loaded and keeps all. */
  private static final double MIN_SOURCE_COST = 150e6;

  /** Relative to the typical cost, where an imbalance starts. */
  private static final double START_RATIO = 1.15;

  /** Relative to the typical cost, where an imbalance ends. */
  private static final double STOP_RATIO = 1.05;

  /** Relative to the cost of its source, what a move must gain. */
  private static final double MIN_GAIN_RATIO = 0.025;

  private static final long MIN_IMBALANCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Copying a log costs far more than a hand-over, so it waits for a longer imbalance. */
  private static final long MIN_COPY_IMBALANCE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** After a fault, how long a successor's overload must last before it is relieved. */
  private static final long MIN_SUCCESSOR_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this long, a move that has relieved a successor is no longer reverted. */
  private static final long TEMPORARY_MOVE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A server that needs relief gives up this many units at a time. */
  private static final int MAX_RELIEF_MOVE_COUNT = 8;

  /** Covers the catching up after a fault, and the return of a server's primaries. */
  private static final long FAULT_HOLD_NANOS = TimeUnit.SECONDS.toNanos(45);

  /** How long a unit stays after a move, and how long an unfinished move delays others. */
  private static final long UNIT_HOLD_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MIN_CONCURRENT_MOVE_COUNT = 3;
  private static final int SERVERS_PER_CONCURRENT_MOVE = 5;

  private record Move(PlacementUnit unit, String source, String target, long startNanos) {
    boolean involves(String server) {
      return source.equals(server) || target.equals(server);
    }
  }

  /** A possible move. {@code gain} is by how much it lowers the higher cost of its two servers. */
  private record Option(PlacementUnit unit, String target, double gain, double targetCost) {}

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private final CostTable costs;
  private final ServerCapacities capacities;
  private final FailoverPlanner failovers;
  private final LongConsumer replicaListener;
  private final Map<String, Long> imbalanceStartNanos = new HashMap<>();
  private final Map<Long, Move> recentMovesByRootId = new HashMap<>();
  private final List<Move> temporaryMoves = new ArrayList<>();
  private long lastRunNanos;

  /** {@code replicaListener} receives the id of each log that should get another follower. */
  LoadBalancer(
      LeaderContext context, ServerHealth health, CostTable costs, LongConsumer replicaListener) {
    this.replicaListener = replicaListener;
    this.capacities = new ServerCapacities(context, health, costs);
    this.failovers = new FailoverPlanner(context, health, costs, capacities);
    this.context = context;
    this.state = context.state;
    this.health = health;
    this.costs = costs;
    lastRunNanos = context.getNowNanos();
  }

  FailoverPlanner getFailoverPlanner() {
    return failovers;
  }

  /** Adds the moves that are due to {@code draft}. */
  void balanceIfDue(Draft draft) {
    long nowNanos = context.getNowNanos();
    if (nowNanos - lastRunNanos < INTERVAL_NANOS * Math.ceilDiv(context.getSlowdownFactor(), 5)) {
      return;
    }
    lastRunNanos = nowNanos;
    recentMovesByRootId.values().removeIf(move -> nowNanos - move.startNanos >= UNIT_HOLD_NANOS);
    List<String> servers =
        state.getServers().stream().map(ServerRecord::getName).filter(health::isAvailable).toList();
    if (ALLOWED_MOVES.equals("none") || costs.isEmpty() || capacities.isShortageCommon(servers)) {
      imbalanceStartNanos.clear();
      return;
    }
    capacities.measureServers(servers);
    Round round = new Round(draft, servers);
    boolean isAfterFault = health.hasFaultWithin(FAULT_HOLD_NANOS);
    temporaryMoves.removeIf(move -> revertMove(draft, move));
    servers.stream()
        .filter(server ->
            capacities.isSaturated(server)
                || (isAfterFault
                    && health.isOverloadedFor(server, MIN_SUCCESSOR_OVERLOAD_NANOS)
                    && isSuccessor(server)))
        .sorted(Comparator.comparingDouble(round::getCost).reversed())
        .forEachOrdered(round::relieveServer);
    if (isAfterFault
        || 2 * servers.stream().filter(health::isOverloaded).count() >= servers.size()) {
      imbalanceStartNanos.clear();
      return;
    }
    round.startMoves();
    if (ALLOWED_MOVES.equals("all") && round.activeMoves.isEmpty()) {
      failovers.planIfDue(round.serverCosts).forEach(replicaListener::accept);
    }
  }

  /** Returns whether the server runs primaries for one that has had a fault. */
  private boolean isSuccessor(String server) {
    return findPredecessors(server).findAny().isPresent();
  }

  /** Returns the servers that have had a fault, and whose primaries run on {@code server}. */
  private Stream<String> findPredecessors(String server) {
    return state.getAssignments().getIdsByPrimary(server).stream()
        .map(id -> Objects.requireNonNullElse(state.getAssignments().get(id).preferred(), server))
        .filter(preferred ->
            !preferred.equals(server)
                && (health.isVacating(preferred) || health.countRecentFaults(preferred) > 0));
  }

  /** Gives a successor its unit back once it runs only its own. Returns false until then. */
  private boolean revertMove(Draft draft, Move move) {
    if (isSuccessor(move.source)) {
      return context.getNowNanos() - move.startNanos >= TEMPORARY_MOVE_NANOS;
    }
    for (Assignment original : move.unit.roots()) {
      Assignment root = draft.find(original.id());
      if (root != null && move.target.equals(root.preferred()) && !state.isPinned(root.id())) {
        draft.put(root.withPreferred(move.source));
      }
    }
    recentMovesByRootId.remove(move.unit.getFirstRoot().id());
    return true;
  }

  /** One pass over the servers, whose costs are as they will be after the moves in progress. */
  private final class Round {
    private final Draft draft;
    private final long nowNanos = context.getNowNanos();
    private final Map<String, Double> serverCosts = new TreeMap<>();
    private final List<Move> activeMoves = new ArrayList<>();

    /** Their costs lack the primaries that have yet to return to them, so they are no targets. */
    private final Set<String> predecessors = new HashSet<>();

    /** The lower of the mean and the median. */
    private final double typicalCost;

    Round(Draft draft, List<String> servers) {
      this.draft = draft;
      for (String server : servers) {
        serverCosts.put(server, capacities.getCostFactor(server) * costs.computeServerCost(server));
        findPredecessors(server).forEach(predecessors::add);
      }
      for (Move move : recentMovesByRootId.values()) {
        Assignment root = state.getAssignments().find(move.unit.getFirstRoot().id());
        if (root != null && root.primary().equals(move.source)) {
          addMove(move);
        }
      }
      double[] sorted = serverCosts.values().stream().mapToDouble(c -> c).sorted().toArray();
      typicalCost =
          Math.min(
              sorted[sorted.length / 2],
              serverCosts.values().stream().mapToDouble(c -> c).average().orElseThrow());
    }

    /**
     * Moves several units at once. They include emitters, which reconnect and repeat records, so
     * only an overload justifies that.
     */
    void relieveServer(String source) {
      double ratio = START_RATIO;
      while (exceedsRatio(source, ratio)
          && activeMoves.stream().filter(move -> move.involves(source)).count()
              < MAX_RELIEF_MOVE_COUNT) {
        Optional<Option> option = chooseMove(source, true, false);
        if (option.isEmpty()) {
          return;
        }
        Move move = startMove(source, option.get());
        if (!capacities.isSaturated(source)) {
          temporaryMoves.add(move);
        }
        ratio = STOP_RATIO;
      }
    }

    void startMoves() {
      imbalanceStartNanos
          .keySet()
          .removeIf(server ->
              !exceedsRatio(
                  server, hasImbalanceFor(server, MIN_IMBALANCE_NANOS) ? STOP_RATIO : START_RATIO));
      serverCosts.keySet().stream()
          .filter(server -> exceedsRatio(server, START_RATIO))
          .forEach(server -> imbalanceStartNanos.putIfAbsent(server, nowNanos));
      int maxMoveCount =
          Math.max(MIN_CONCURRENT_MOVE_COUNT, serverCosts.size() / SERVERS_PER_CONCURRENT_MOVE);
      List<String> sources =
          serverCosts.keySet().stream()
              .filter(server -> hasImbalanceFor(server, MIN_IMBALANCE_NANOS))
              .sorted(Comparator.comparingDouble(this::getCost).reversed())
              .toList();
      for (String source : sources) {
        if (activeMoves.size() < maxMoveCount && !isMoving(source)) {
          chooseMove(source, capacities.isSaturated(source), ALLOWED_MOVES.equals("all"))
              .ifPresent(option -> startMove(source, option));
        }
      }
    }

    /** Prefers a move without a copy, unless it gains little or unbalances its target. */
    private Optional<Option> chooseMove(String source, boolean movesEmitters, boolean mayCopy) {
      List<String> targets =
          serverCosts.keySet().stream()
              .filter(server -> !health.isOverloaded(server) && !predecessors.contains(server))
              // A new process has compiled no code yet.
              .filter(server ->
                  health.isStable(server, health.hasRestarted(server) ? UNIT_HOLD_NANOS : 0))
              .filter(server -> !server.equals(source))
              .toList();
      Optional<String> leastLoaded =
          targets.stream()
              .filter(server -> !isMoving(server))
              .min(Comparator.comparingDouble(this::getCost));
      List<Option> handOvers = new ArrayList<>();
      List<Option> copies = new ArrayList<>();
      for (PlacementUnit unit : findMovableUnits(source, movesEmitters)) {
        unit.getFirstRoot().members().replicas().stream()
            .filter(targets::contains)
            .forEach(target -> handOvers.add(evaluateMove(unit, source, target)));
        leastLoaded.ifPresent(target ->
            (unit.needsCopy(target) ? copies : handOvers).add(evaluateMove(unit, source, target)));
      }
      Optional<Option> copy = mayCopy ? findBest(source, copies) : Optional.empty();
      copy.ifPresent(best ->
          handOvers.removeIf(option ->
              3 * option.gain < best.gain
                  || option.targetCost > Math.max(best.targetCost, START_RATIO * typicalCost)));
      return findBest(source, handOvers)
          .or(() ->
              copy.filter(_ ->
                  exceedsRatio(source, START_RATIO)
                      && hasImbalanceFor(source, MIN_COPY_IMBALANCE_NANOS)));
    }

    private Optional<Option> findBest(String source, List<Option> options) {
      return options.stream()
          .filter(option -> option.gain >= MIN_GAIN_RATIO * getCost(source))
          .max(
              Comparator.comparingDouble(Option::gain)
                  .thenComparingDouble(option -> -option.targetCost));
    }

    /** A server keeps its costliest unit, which would only make another server the busiest. */
    private List<PlacementUnit> findMovableUnits(String source, boolean movesEmitters) {
      double minCost = MIN_GAIN_RATIO * getCost(source) / capacities.getCostFactor(source);
      Collection<PlacementUnit> units =
          PlacementUnit.findUnits(state.getAssignments(), costs, source);
      return units.stream()
          .sorted(Collections.reverseOrder(Comparator.comparingLong(PlacementUnit::primaryCost)))
          .skip(1)
          .filter(unit -> unit.roots().stream().allMatch(this::isMovable))
          .flatMap(
              unit -> movesEmitters ? Stream.of(unit) : unit.excludeEmitters(state, costs).stream())
          .filter(unit -> unit.getRemovedCost() >= minCost && !unit.hasSlowStart(state))
          .toList();
    }

    private boolean isMovable(Assignment root) {
      String preferred = Objects.requireNonNullElse(root.preferred(), root.primary());
      return root.id() > SliceItem.DEAD_LETTER_LOG_COUNT
          && (preferred.equals(root.primary()) || health.isAbsent(preferred))
          && root.members().getServers().size() == root.members().replicas().size()
          && !state.isPinned(root.id())
          && !draft.isUpdated(root.id())
          && !recentMovesByRootId.containsKey(root.id());
    }

    private Option evaluateMove(PlacementUnit unit, String source, String target) {
      double removedCost = capacities.getCostFactor(source) * unit.getRemovedCost();
      double targetCost =
          getCost(target) + capacities.getCostFactor(target) * unit.getAddedCost(target);
      return new Option(
          unit, target, Math.min(removedCost, getCost(source) - targetCost), targetCost);
    }

    private Move startMove(String source, Option option) {
      Move move = new Move(option.unit, source, option.target, nowNanos);
      LOG.info(
          "Balancing: id={}, source={}, target={}, needsCopy={}, and in ms/s unitCost={},"
              + " sourceCost={}, targetCost={}, typicalCost={}",
          move.unit.getFirstRoot().id(),
          source,
          move.target,
          move.unit.needsCopy(move.target),
          Math.round(move.unit.primaryCost() / 1e6),
          Math.round(getCost(source) / 1e6),
          Math.round(getCost(move.target) / 1e6),
          Math.round(typicalCost / 1e6));
      move.unit.roots().forEach(root -> draft.put(root.withPreferred(move.target)));
      for (Assignment task : move.unit.listExcludedFollowers(state.getAssignments())) {
        if (!draft.isUpdated(task.id()) && !state.isPinned(task.id())) {
          draft.put(task.withPreferred(source));
        }
      }
      recentMovesByRootId.put(move.unit.getFirstRoot().id(), move);
      addMove(move);
      return move;
    }

    private void addMove(Move move) {
      activeMoves.add(move);
      addCost(move.source, -move.unit.getRemovedCost());
      addCost(move.target, move.unit.getAddedCost(move.target));
    }

    private void addCost(String server, long cost) {
      serverCosts.computeIfPresent(
          server, (_, old) -> old + capacities.getCostFactor(server) * cost);
    }

    private boolean isMoving(String server) {
      return activeMoves.stream().anyMatch(move -> move.involves(server));
    }

    private boolean hasImbalanceFor(String server, long durationNanos) {
      return nowNanos - imbalanceStartNanos.getOrDefault(server, nowNanos) >= durationNanos;
    }

    private boolean exceedsRatio(String server, double ratio) {
      return getCost(server) > Math.max(MIN_SOURCE_COST, ratio * typicalCost);
    }

    private double getCost(String server) {
      return serverCosts.getOrDefault(server, 0.0);
    }
  }
}
