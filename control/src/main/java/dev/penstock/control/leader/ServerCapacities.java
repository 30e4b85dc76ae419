package dev.penstock.control.leader;

import dev.penstock.control.protocol.HealthReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * How much each server can do, relative to its peers. A server shows its capacity only while it is
 * overloaded: it is then the cost that the server achieves. See {@code journal/server-health.md}.
 */
final class ServerCapacities {
  /** Outlasts the compilation after a start or a new kind of load. */
  private static final long MIN_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The same for a server that is measured to be short of processor time. */
  private static final long MIN_SHORTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_SHORTAGE_CPU_PERCENT = 70;
  private static final int MAX_COMMON_SHORTAGE_CPU_PERCENT = 50;

  /** How long a capacity counts after the overload, so that the load does not return at once. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** In nanoseconds per second, the capacity of a peer whose load says too little. */
  private static final double CORE_COST = 1e9;

  private static final int MIN_INFORMATIVE_LOAD_PERCENT = 20;
  private static final double MAX_COST_FACTOR = 4;

  private record Measurement(double costFactor, long timeNanos) {}

  private final LeaderContext context;
  private final ServerHealth health;
  private final CostTable costs;
  private final Map<String, Measurement> measurements = new HashMap<>();

  ServerCapacities(LeaderContext context, ServerHealth health, CostTable costs) {
    this.context = context;
    this.health = health;
    this.costs = costs;
  }

  /** Returns how many times the server's capacity that of a typical peer is; at least 1. */
  double getCostFactor(String server) {
    Measurement measurement = measurements.get(server);
    return measurement == null ? 1 : measurement.costFactor;
  }

  /** Returns whether the server's overload has lasted for long enough to show its capacity. */
  boolean isSaturated(String server) {
    HealthReport report = health.getReports().get(server);
    boolean isShort = report != null && report.current().cpuPercent() <= MAX_SHORTAGE_CPU_PERCENT;
    return health.isOverloadedFor(server, isShort ? MIN_SHORTAGE_NANOS : MIN_OVERLOAD_NANOS);
  }

  /**
   * Returns whether half of {@code servers} wait for processors, so that their costs mean little.
   */
  boolean isShortageCommon(List<String> servers) {
    long shortCount =
        servers.stream()
            .map(health.getReports()::get)
            .filter(report ->
                report != null && report.worst().cpuPercent() <= MAX_COMMON_SHORTAGE_CPU_PERCENT)
            .count();
    return 2 * shortCount >= servers.size();
  }

  /** Measures those of {@code servers} that are saturated against those that are not overloaded. */
  void measureServers(List<String> servers) {
    long nowNanos = context.getNowNanos();
    measurements.values().removeIf(old -> nowNanos - old.timeNanos >= RETENTION_NANOS);
    List<String> saturated = servers.stream().filter(this::isSaturated).toList();
    if (saturated.isEmpty()) {
      return;
    }
    double[] peerCapacities =
        servers.stream()
            .filter(server -> !health.isOverloaded(server))
            .mapToDouble(this::extrapolateCapacity)
            .sorted()
            .toArray();
    if (2 * peerCapacities.length > servers.size()) {
      for (String server : saturated) {
        double factor =
            peerCapacities[peerCapacities.length / 2]
                / Math.max(1, costs.computeServerCost(server));
        measurements.put(server, new Measurement(Math.clamp(factor, 1, MAX_COST_FACTOR), nowNanos));
      }
    }
  }

  /** This is a lower bound, because a busier shard spends less on each record. */
  private double extrapolateCapacity(String server) {
    int loadPercent = health.getLoadPercent(server);
    return loadPercent < MIN_INFORMATIVE_LOAD_PERCENT
        ? CORE_COST
        : 100.0 * costs.computeServerCost(server) / loadPercent;
  }
}
