package dev.penstock.testing.simulator;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Faults during which the cluster must keep working, unlike those of {@link FaultSchedule}. */
final class LastingFaults {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_MOVE_DELAY = Duration.ofSeconds(5);
  private static final Duration MAX_SEAL_DELAY = Duration.ofSeconds(2);

  /** A source finds its primary by trying random servers, and a dead one costs it a timeout. */
  private static final Duration MAX_RECEIPT_DELAY = Duration.ofSeconds(30);

  private static final Duration MAX_RECOVERY_DELAY = Duration.ofSeconds(90);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private String slowServer = "";

  LastingFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.simulation;
    random = simulation.getRandom();
  }

  /** One server must lose its primaries and get none back while it is slow, and no other may. */
  void slowOneServer() {
    simulation.runFor(Duration.ofSeconds(3));
    String name = cluster.pickDataServer();
    slowServer = name;
    SlowResource resource = SlowResource.pickResource(random);
    resource.setSlow(simulation, name, true);
    long startNanos = simulation.getNowNanos();
    while (simulation.getNowNanos() - startNanos < 3 * MAX_MOVE_DELAY.toNanos()) {
      simulation.runFor(POLL_INTERVAL);
      long elapsedNanos = simulation.getNowNanos() - startNanos;
      for (ClusterView.Server server : listServers()) {
        boolean isViolation =
            server.info().name().equals(name)
                ? server.primaryCount() > 0 && elapsedNanos >= MAX_MOVE_DELAY.toNanos()
                : server.slowness() != null || server.state() == ClusterView.State.DOWN;
        if (isViolation) {
          throw new AssertionError(
              "With slowServer=%s, resource=%s and elapsedMillis=%d, the leader reports %s"
                  .formatted(name, resource, elapsedNanos / 1_000_000, server));
        }
      }
    }
    checkProgress();
    resource.setSlow(simulation, name, false);
    waitUntil(
        "the recovery of server=" + name,
        MAX_RECOVERY_DELAY,
        () -> listServers().stream().allMatch(server -> server.slowness() == null));
  }

  /**
   * A zone and the leader fail. Logs must survive one more crash, and later span all zones again.
   */
  void failOneZone() {
    String zone = cluster.getZone(cluster.pickDataServer());
    Map<Boolean, List<SimulatedServer>> serversByFailure =
        cluster.dataServers.stream()
            .map(simulation::getServer)
            .collect(
                Collectors.partitioningBy(
                    server -> cluster.getZone(server.getName()).equals(zone)));
    List<SimulatedServer> failed = new ArrayList<>(serversByFailure.get(true));
    simulation.runFor(Duration.ofSeconds(3));
    failed.add(simulation.getServer(simulation.getLeaderName()));
    failed.forEach(SimulatedServer::cutPower);
    simulation.runFor(Duration.ofSeconds(1));
    checkProgress();
    simulation.runFor(Duration.ofSeconds(35));

    List<SimulatedServer> survivors = serversByFailure.get(false);
    SimulatedServer crashed = survivors.get(random.nextInt(survivors.size()));
    crashed.cutPower();
    if (random.nextBoolean()) {
      crashed.start();
    }
    simulation.runFor(Duration.ofSeconds(1));
    checkProgress();

    simulation.startAll();
    waitUntil(
        "three zones for each log",
        MAX_RECOVERY_DELAY,
        () ->
            cluster.awaitAt(this::pickGateway, member -> member.control().listNodes()).stream()
                .filter(NodePlacement::ownsLog)
                .flatMap(node -> node.instances().stream())
                .allMatch(
                    log -> log.replicas().stream().map(cluster::getZone).distinct().count() == 3));
  }

  private void checkProgress() {
    waitUntil("a serving primary of each log", MAX_SEAL_DELAY, this::areLogsServed);
    List<RunHistory.Reading> readings = List.copyOf(cluster.history.readings);
    waitUntil(
        "the receipts of all readings",
        MAX_RECEIPT_DELAY,
        () -> readings.stream().noneMatch(reading -> reading.id.isEmpty()));
  }

  /**
   * Changes continue, so it ignores a log that is created or deleted while it reads the statuses.
   */
  private boolean areLogsServed() {
    Set<Long> earlierIds = listLogIds();
    Set<Long> servedIds =
        listServers().stream()
            .filter(server -> server.info().data() && server.slowness() == null)
            .map(server -> server.info().name())
            .filter(name -> simulation.getServer(name).isRunning())
            .flatMap(name ->
                cluster
                    .awaitAt(() -> name, member -> member.inspector().getStatus(name, null))
                    .logs()
                    .stream())
            .map(Inspector.LogUsage::logId)
            .collect(Collectors.toSet());
    return listLogIds().stream().filter(earlierIds::contains).allMatch(servedIds::contains);
  }

  private Set<Long> listLogIds() {
    return cluster.awaitAt(this::pickGateway, member -> member.control().listNodes()).stream()
        .filter(NodePlacement::ownsLog)
        .flatMapToLong(
            node -> LongStream.range(node.nodeKey(), node.nodeKey() + node.instances().size()))
        .boxed()
        .collect(Collectors.toSet());
  }

  private void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNowNanos() > deadlineNanos) {
        throw new AssertionError(
            "Waited timeout=%s for %s: %s".formatted(timeout, description, listServers()));
      }
      simulation.runFor(POLL_INTERVAL);
    }
  }

  /** A call through a stopped or slow server can take longer than the bound that it checks. */
  private String pickGateway() {
    List<String> servers =
        cluster.dataServers.stream()
            .filter(name -> !name.equals(slowServer) && simulation.getServer(name).isRunning())
            .toList();
    return servers.get(random.nextInt(servers.size()));
  }

  private List<ClusterView.Server> listServers() {
    return cluster.awaitAt(this::pickGateway, member -> member.control().getCluster()).servers();
  }
}
