package dev.penstock.testing.simulator;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects random overlapping faults. Only one server's disk is ever emptied, restored or corrupted,
 * as the fault model requires.
 */
final class FaultSchedule {
  private static final int FAULT_KIND_COUNT = 24;
  private static final int ITEMS_PER_CHANGE_FAULT = 25;
  private static final int MAX_CHANGE_FAULT_DELAY_NANOS = 4_000_000;

  /** False if a check needs the order of ingest times on different servers. */
  boolean stepsClocks = true;

  /** False if a check needs all retained records, which a full disk evicts. */
  boolean fillsDisks = true;

  private long firstClockStepNanos = Long.MAX_VALUE;
  private Duration totalClockStep = Duration.ZERO;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedServer badDiskServer;
  private final int maxGapMillis;
  private final List<String> log = new ArrayList<>();
  private SimulatedDisk.Snapshot backup;
  private boolean isStopped;

  FaultSchedule(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.simulation;
    random = simulation.getRandom();
    badDiskServer = simulation.getServer(cluster.pickDataServer());
    backup = badDiskServer.getDisk().takeSnapshot();
    maxGapMillis = random.nextBoolean() ? 800 : 3000;
  }

  void start() {
    if (random.nextBoolean()) {
      cluster.sliceListener = this::onSliceItem;
    }
    scheduleNextFault();
  }

  /** The phases of a change last milliseconds, so faults at random times rarely meet them. */
  private void onSliceItem(String server, SliceItem item) {
    boolean startsPhase =
        item instanceof SliceItem.Preparation || item instanceof SliceItem.PendingChange;
    if (startsPhase && random.nextInt(ITEMS_PER_CHANGE_FAULT) == 0) {
      simulation.schedule(
          Duration.ofNanos(random.nextInt(MAX_CHANGE_FAULT_DELAY_NANOS)),
          () -> interruptChange(simulation.getServer(server)));
    }
  }

  private void interruptChange(SimulatedServer server) {
    String name = server.getName();
    String leaderName = simulation.getLeaderName();
    if (isStopped || leaderName == null) {
      return;
    }
    SimulatedServer leader = simulation.getServer(leaderName);
    switch (random.nextInt(7)) {
      case 0 -> killServers(List.of(leader));
      case 1 -> killServers(List.of(server));
      case 2 -> killServers(List.of(leader, server));
      case 3 -> inject("pause " + name, server::pause, server::resume);
      case 4 -> cutPowerOfGroup();
      default ->
          inject(
              "drop control to " + name,
              () ->
                  simulation
                      .getTopology()
                      .partitionOneWay(SimulatedCluster.CONTROL_SERVERS, List.of(name)),
              simulation.getTopology()::heal);
    }
  }

  private void killServers(List<SimulatedServer> servers) {
    inject(
        "kill " + servers.stream().map(SimulatedServer::getName).toList(),
        () -> servers.forEach(SimulatedServer::kill),
        () -> servers.forEach(this::reviveServer));
  }

  /** Leaves the writes of all servers unsynced for a moment, and then cuts the power of a group. */
  private void cutPowerAfterSlowSyncs() {
    Consumer<Duration> setLatency =
        latency ->
            cluster.dataServers.forEach(
                name -> simulation.getServer(name).getDisk().setExtraLatency(latency));
    inject(
        "slow all disks",
        () -> setLatency.accept(Duration.ofMillis(100)),
        () -> setLatency.accept(Duration.ZERO));
    simulation.schedule(
        Duration.ofMillis(random.nextInt(100)),
        () -> {
          if (!isStopped) {
            cutPowerOfGroup();
          }
        });
  }

  private void scheduleNextFault() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(maxGapMillis)),
        () -> {
          if (!isStopped) {
            injectFault();
            scheduleNextFault();
          }
        });
  }

  /** Ends every fault. */
  void heal() {
    isStopped = true;
    simulation.getTopology().heal();
    cluster.stalledDestinations.clear();
    for (SimulatedServer server : simulation.getServers()) {
      server.getDisk().setExtraLatency(Duration.ZERO);
      server.getDisk().setCapacityBytes(Long.MAX_VALUE / 2);
      for (SlowResource resource : SlowResource.values()) {
        resource.setSlow(simulation, server.getName(), false);
      }
      reviveServer(server);
    }
    // A crash that was scheduled inside a disk write may still be pending.
    simulation.runFor(Duration.ofMillis(50));
    simulation.runUntil(
        () -> simulation.getServers().stream().noneMatch(SimulatedServer::hasPendingCrash),
        Duration.ofSeconds(10));
    simulation.getServers().forEach(this::reviveServer);
  }

  /** Returns the faults so far, with their times. */
  List<String> getLog() {
    return log;
  }

  private void injectFault() {
    String leader = simulation.getLeaderName();
    SimulatedServer server =
        simulation.getServer(
            leader != null && random.nextInt(5) == 0 ? leader : cluster.pickDataServer());
    String name = server.getName();
    String other =
        simulation.getServers().get(random.nextInt(simulation.getServers().size())).getName();
    Runnable revive = () -> reviveServer(server);
    Runnable healNetwork = simulation.getTopology()::heal;
    switch (random.nextInt(FAULT_KIND_COUNT)) {
      case 0, 1 -> killServers(List.of(server));
      case 2 -> inject("cut power " + name, server::cutPowerDuringDiskWrite, revive);
      case 3, 4 -> inject("pause " + name, server::pause, server::resume);
      case 5 ->
          inject("isolate " + name, () -> simulation.getTopology().isolate(name), healNetwork);
      case 6 ->
          inject(
              "drop " + name + " to " + other,
              () -> simulation.getTopology().partitionOneWay(List.of(name), List.of(other)),
              healNetwork);
      case 7 ->
          inject(
              "reset " + name + " and " + other,
              () -> simulation.getTopology().resetSession(name, other),
              () -> {});
      case 8 -> stepClock(server);
      case 9 ->
          inject(
              "slow disk " + name,
              () -> server.getDisk().setExtraLatency(Duration.ofMillis(random.nextInt(300))),
              () -> server.getDisk().setExtraLatency(Duration.ZERO));
      case 10 ->
          inject(
              "bad disk " + badDiskServer.getName(),
              this::damageDisk,
              () -> reviveServer(badDiskServer));
      case 11, 12 -> stallSinks();
      case 13 -> cutPowerOfGroup();
      case 15 -> cutPowerAfterSlowSyncs();
      case 17 -> blockShard(server);
      case 18 ->
          inject(
              "reset shards " + name + " and " + other,
              () -> simulation.getTopology().resetShardSession(name, other),
              () -> {});
      case 19, 20 ->
          inject(
              "partition " + name + " from control",
              () ->
                  simulation
                      .getTopology()
                      .partition(
                          List.of(name),
                          SimulatedCluster.CONTROL_SERVERS.stream()
                              .filter(peer -> !peer.equals(name))
                              .toList()),
              healNetwork);
      case 21, 22 -> slowServer(name);
      case 23 -> cutPowerOfZone();
      case 14 -> drainServer(cluster.pickDataServer());
      default -> {
        if (fillsDisks) {
          inject(
              "fill disk " + name,
              () -> server.getDisk().setCapacityBytes(server.getDisk().getUsedBytes()),
              () -> server.getDisk().setCapacityBytes(Long.MAX_VALUE / 2));
        }
      }
    }
  }

  private void slowServer(String name) {
    SlowResource resource = SlowResource.pickResource(random);
    inject(
        "slow " + resource + " " + name,
        () -> resource.setSlow(simulation, name, true),
        () -> resource.setSlow(simulation, name, false));
  }

  private void cutPowerOfZone() {
    String zone = cluster.getZone(cluster.pickDataServer());
    List<SimulatedServer> servers =
        cluster.dataServers.stream()
            .filter(name -> cluster.getZone(name).equals(zone))
            .map(simulation::getServer)
            .toList();
    inject(
        "cut power of " + zone,
        () -> servers.forEach(SimulatedServer::cutPower),
        () -> servers.forEach(this::reviveServer));
  }

  /** Returns the simulated time of the first clock step, or {@link Long#MAX_VALUE}. */
  long getFirstClockStepNanos() {
    return firstClockStepNanos;
  }

  /** Returns a bound on the difference between any two clocks so far. */
  Duration getTotalClockStep() {
    return totalClockStep;
  }

  private void stepClock(SimulatedServer server) {
    if (stepsClocks) {
      firstClockStepNanos = Math.min(firstClockStepNanos, simulation.getNowNanos());
      inject(
          "step clock " + server.getName(),
          () -> {
            Duration step = Duration.ofMinutes(random.nextInt(-60, 60));
            totalClockStep = totalClockStep.plus(step.abs());
            server.stepClock(step);
          },
          () -> {});
    }
  }

  /** The server stays up, and its slices and messages queue. */
  private void blockShard(SimulatedServer server) {
    Duration duration = Duration.ofMillis(random.nextInt(3000));
    if (server.isRunning()) {
      inject(
          "block shard " + server.getName() + " by " + duration,
          () -> server.getShard().block(duration),
          () -> {});
    }
  }

  private void damageDisk() {
    badDiskServer.kill();
    SimulatedDisk disk = badDiskServer.getDisk();
    SimulatedDisk.Snapshot current = disk.takeSnapshot();
    switch (random.nextInt(3)) {
      case 0 -> disk.wipe();
      case 1 -> disk.restoreSnapshot(backup);
      default -> disk.flipRandomBit();
    }
    backup = current;
  }

  private void stallSinks() {
    List<Integer> destinations =
        cluster.history.getGraphs().getLast().values().stream()
            .filter(node -> node.isEmitter() && random.nextBoolean())
            .map(NodeSpec::destination)
            .toList();
    inject(
        "stall sinks " + destinations,
        () -> cluster.stalledDestinations.addAll(destinations),
        () -> destinations.forEach(cluster.stalledDestinations::remove));
  }

  private void cutPowerOfGroup() {
    boolean isWholeCluster = random.nextBoolean();
    List<SimulatedServer> servers =
        simulation.getServers().stream()
            .filter(server ->
                isWholeCluster || SimulatedCluster.CONTROL_SERVERS.contains(server.getName()))
            .toList();
    inject(
        isWholeCluster ? "cut power of all" : "cut power of control",
        () -> servers.forEach(SimulatedServer::cutPower),
        () -> servers.forEach(this::reviveServer));
  }

  private void drainServer(String name) {
    Consumer<Boolean> setDraining =
        draining ->
            cluster.runOn(
                cluster.pickDataServer(),
                member -> {
                  var _ =
                      member
                          .control()
                          .runCommand("operator", new AdminCommand.DrainServer(name, draining));
                });
    inject("drain " + name, () -> setDraining.accept(true), () -> setDraining.accept(false));
  }

  private void inject(String description, Runnable fault, Runnable undo) {
    int durationMillis = random.nextInt(3) == 0 ? random.nextInt(100) : random.nextInt(4000);
    log.add(
        simulation.getNowNanos() / 1_000_000
            + " ms: "
            + description
            + " for "
            + durationMillis
            + " ms");
    fault.run();
    simulation.schedule(Duration.ofMillis(durationMillis), undo);
  }

  private void reviveServer(SimulatedServer server) {
    server.resume();
    if (!server.isRunning()) {
      server.start();
    }
  }
}
