package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps room for the loss of any zone, and so of any server. It predicts where each zone's logs
 * would fail over to. If a successor could not carry a costly one, another server replaces it as
 * that log's follower. The primary stays, so no source or sink reconnects.
 */
final class FailoverPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverPlanner.class);

  /** In nanoseconds per second, the cost above which a successor has no time to catch up. */
  private static final double MAX_SUCCESSOR_COST = 750e6;

  /** Relative to the mean cost of the surviving servers, what a successor may always have. */
  private static final double MAX_SUCCESSOR_RATIO = 1.25;

  /** In nanoseconds per second, the least relief that is worth a copy. */
  private static final double MIN_GAIN = 75e6;

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_SHORTAGE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** How long a copy may take, and how long the log then keeps its followers. */
  private static final long HOLD_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Replacement(List<String> before, List<String> after, long startNanos) {}

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private final CostTable costs;
  private final ServerCapacities capacities;
  private final Map<Long, Replacement> replacementsByLogId = new HashMap<>();
  private final Map<String, Long> shortageStartNanosByZone = new HashMap<>();
  private long lastRunNanos;

  FailoverPlanner(
      LeaderContext context, ServerHealth health, CostTable costs, ServerCapacities capacities) {
    this.context = context;
    this.state = context.state;
    this.health = health;
    this.costs = costs;
    this.capacities = capacities;
    lastRunNanos = context.getNowNanos();
  }

  /** Returns the replicas that {@code log} should have. A fault of any member suspends the copy. */
  List<String> getPlannedReplicas(Assignment log) {
    Replacement replacement = replacementsByLogId.get(log.id());
    return replacement != null
            && replacement.before.equals(log.members().replicas())
            && replacement.after.contains(log.primary())
            && replacement.before.stream().allMatch(health::isAvailable)
            && replacement.after.stream().allMatch(health::isAvailable)
        ? replacement.after
        : log.members().replicas();
  }

  /**
   * Plans at most one replacement for each zone, and returns the ids of those logs.
   *
   * @param serverCosts the cost of each available server, times its cost factor
   */
  List<Long> planIfDue(Map<String, Double> serverCosts) {
    long nowNanos = context.getNowNanos();
    if (nowNanos - lastRunNanos < INTERVAL_NANOS) {
      return List.of();
    }
    if (nowNanos - lastRunNanos > MIN_SHORTAGE_NANOS) {
      shortageStartNanosByZone.clear();
    }
    lastRunNanos = nowNanos;
    replacementsByLogId.values().removeIf(old -> nowNanos - old.startNanos >= HOLD_NANOS);
    double totalCost = serverCosts.values().stream().mapToDouble(cost -> cost).sum();
    List<Long> logIds = new ArrayList<>();
    serverCosts.keySet().stream()
        .collect(Collectors.groupingBy(this::getZone, TreeMap::new, Collectors.toList()))
        .forEach((zone, servers) -> {
          double meanCost = totalCost / Math.max(1, serverCosts.size() - servers.size());
          Outage outage = new Outage(zone, servers, serverCosts);
          Map.Entry<Long, Replacement> best =
              outage.findReplacement(Math.max(MAX_SUCCESSOR_COST, MAX_SUCCESSOR_RATIO * meanCost));
          if (best == null) {
            shortageStartNanosByZone.remove(zone);
          } else if (nowNanos - shortageStartNanosByZone.computeIfAbsent(zone, _ -> nowNanos)
              >= MIN_SHORTAGE_NANOS) {
            LOG.info(
                "Making room for the loss of zone={}: logId={}, replicas={}, newReplicas={}",
                zone,
                best.getKey(),
                best.getValue().before,
                best.getValue().after);
            replacementsByLogId.put(best.getKey(), best.getValue());
            logIds.add(best.getKey());
          }
        });
    return logIds;
  }

  private String getZone(String server) {
    return state.getServer(server).getZone();
  }

  /**
   * The costs after one zone's logs have gone, costliest first, to their least loaded followers.
   */
  private final class Outage {
    private final String zone;
    private final Map<String, Double> serverCosts;
    private final Map<String, List<PlacementUnit>> unitsBySuccessor = new TreeMap<>();
    private final Map<String, Double> addedCosts = new HashMap<>();

    Outage(String zone, List<String> servers, Map<String, Double> serverCosts) {
      this.zone = zone;
      this.serverCosts = serverCosts;
      servers.stream()
          .flatMap(
              server -> PlacementUnit.findUnits(state.getAssignments(), costs, server).stream())
          .sorted(Comparator.comparingLong(PlacementUnit::primaryCost).reversed())
          .forEachOrdered(this::addToSuccessor);
    }

    private void addToSuccessor(PlacementUnit unit) {
      getPlannedReplicas(unit.getFirstRoot()).stream()
          .filter(this::isSurvivor)
          .min(Comparator.comparingDouble(this::getCost))
          .ifPresent(successor -> {
            unitsBySuccessor.computeIfAbsent(successor, _ -> new ArrayList<>()).add(unit);
            addedCosts.merge(successor, getUnitCost(unit, successor), Double::sum);
          });
    }

    /** Returns a log's id and its replacement, for the costliest successor that one relieves. */
    Map.@Nullable Entry<Long, Replacement> findReplacement(double maxCost) {
      return unitsBySuccessor.keySet().stream()
          .filter(successor -> getCost(successor) > maxCost)
          .sorted(Collections.reverseOrder(Comparator.comparingDouble(this::getCost)))
          .flatMap(successor ->
              unitsBySuccessor.getOrDefault(successor, List.of()).stream()
                  .map(unit -> replaceFollower(unit, successor)))
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }

    private Map.@Nullable Entry<Long, Replacement> replaceFollower(
        PlacementUnit unit, String outgoing) {
      Assignment log = unit.getFirstRoot();
      List<String> replicas = log.members().replicas();
      if (getUnitCost(unit, outgoing) < MIN_GAIN
          || replacementsByLogId.containsKey(log.id())
          || outgoing.equals(log.preferred())
          || log.members().getServers().size() > replicas.size()) {
        return null;
      }
      List<String> remaining = new ArrayList<>(replicas);
      remaining.remove(outgoing);
      List<String> usedZones = remaining.stream().map(FailoverPlanner.this::getZone).toList();
      String incoming =
          serverCosts.keySet().stream()
              .filter(server -> !replicas.contains(server) && !usedZones.contains(getZone(server)))
              .filter(server -> health.isStable(server, 0) && !health.isOverloaded(server))
              .min(Comparator.comparingDouble(server -> getCostWith(unit, server)))
              .orElse(null);
      if (incoming == null || getCostWith(unit, incoming) > getCost(outgoing) - MIN_GAIN) {
        return null;
      }
      remaining.add(incoming);
      return Map.entry(
          log.id(), new Replacement(replicas, List.copyOf(remaining), context.getNowNanos()));
    }

    private boolean isSurvivor(String server) {
      return serverCosts.containsKey(server) && !getZone(server).equals(zone);
    }

    private double getUnitCost(PlacementUnit unit, String follower) {
      return capacities.getCostFactor(follower) * unit.getRemovedCost();
    }

    private double getCostWith(PlacementUnit unit, String server) {
      return getCost(server) + capacities.getCostFactor(server) * unit.primaryCost();
    }

    private double getCost(String server) {
      return serverCosts.getOrDefault(server, 0.0) + addedCosts.getOrDefault(server, 0.0);
    }
  }
}
