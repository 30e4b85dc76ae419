package dev.penstock.simulation;

import dev.penstock.runtime.Consensus;
import dev.penstock.runtime.Disk;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.MachineProbe;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One incarnation of a server, and its first event loop. Its pending tasks end with it. */
public final class SimulatedProcess implements EventLoop {
  private static final long START_EPOCH_NANOS = 1_800_000_000_000_000_000L;

  /** Tasks take time, so that one that resubmits itself cannot stop the clock. */
  private static final long TASK_DELAY_NANOS = 1_000;

  static final long CYCLE_NANOS = 1_000_000;

  final SimulatedNetwork network;
  final List<Event> deferredEvents = new ArrayList<>();
  private final Simulation simulation;
  private final SimulatedServer server;
  private final SplittableRandom random;
  private final long monotonicOriginNanos;
  private @Nullable Consensus consensus;
  private boolean alive = true;
  private boolean paused;
  private boolean throttled;
  private long busyNanos;

  SimulatedProcess(Simulation simulation, SimulatedServer server) {
    this.simulation = simulation;
    this.server = server;
    this.random = simulation.splitRandom();
    this.monotonicOriginNanos = random.nextLong(1L << 50);
    this.network = new SimulatedNetwork(simulation, this);
  }

  public String getName() {
    return server.getName();
  }

  public EventLoop getLoop() {
    return this;
  }

  public Network getNetwork() {
    return network;
  }

  public Disk getDisk() {
    return server.getDisk();
  }

  public MachineProbe createMachineProbe() {
    return new SimulatedProbe(server);
  }

  /** Returns this control server's member of the consensus group. */
  public Consensus getConsensus() {
    if (consensus == null) {
      consensus = simulation.getConsensusGroup().createMember(this);
    }
    return consensus;
  }

  public boolean isAlive() {
    return alive;
  }

  @Override
  public void execute(Runnable task) {
    schedule(TASK_DELAY_NANOS, task);
  }

  @Override
  public void runAfterInput(Runnable task) {
    schedule(Math.floorMod(-getMonotonicNanos(), CYCLE_NANOS), task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return simulation.schedule(this, Math.max(delayNanos, TASK_DELAY_NANOS), task);
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + simulation.getNowNanos();
  }

  @Override
  public long getUptimeNanos() {
    return getMonotonicNanos() + simulation.getSkippedNanos();
  }

  @Override
  public long getEpochNanos() {
    return START_EPOCH_NANOS + server.getClockOffsetNanos() + simulation.getNowNanos();
  }

  @Override
  public void reportDefect(String message, RuntimeException cause) {
    simulation.reportDefect(message, cause);
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Counts {@code durationNanos} as spent in tasks, which otherwise take almost no time. */
  public void addBusyNanos(long durationNanos) {
    busyNanos += durationNanos;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Worker createWorker(String name) {
    return new SimulatedWorker(this, server.getDisk(), random.split());
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      simulation.requeueEvents(deferredEvents);
    }
  }

  boolean isThrottled() {
    return throttled;
  }

  /** Like a pause, but too short for peers to notice a silence. */
  void setThrottled(boolean throttled) {
    this.throttled = throttled;
    if (!throttled) {
      simulation.requeueEvents(deferredEvents);
    }
  }

  void terminate(boolean closesConnections) {
    alive = false;
    deferredEvents.clear();
    network.closeSessions(closesConnections);
  }
}
