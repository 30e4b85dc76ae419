package dev.penstock.simulation;

import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A seeded, single-threaded discrete-event simulator. One seed gives one trace. An exception that
 * escapes a task propagates to the caller of {@link #runFor} or {@link #runUntil}.
 */
public final class Simulation {
  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedServer> servers = new LinkedHashMap<>();
  private final Topology topology = new Topology(this);
  private final ConsensusGroup consensusGroup = new ConsensusGroup(this);
  private BiConsumer<String, RuntimeException> defectListener =
      (message, cause) -> {
        throw new AssertionError(message, cause);
      };
  private long nowNanos;
  private long skippedNanos;
  private long nextSequence;
  private long eventCount;
  private long traceHash;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  /** Adds a stopped server. {@code main} runs on its loop at every start, with a new process. */
  public SimulatedServer addServer(String name, Consumer<SimulatedProcess> main) {
    SimulatedServer server = new SimulatedServer(this, name, main);
    if (servers.putIfAbsent(name, server) != null) {
      throw new IllegalArgumentException("Duplicate server name=" + name);
    }
    return server;
  }

  /** Adds a stopped server that is a member of the consensus group. */
  public SimulatedServer addControlServer(String name, Consumer<SimulatedProcess> main) {
    SimulatedServer server = addServer(name, main);
    consensusGroup.addMember(server);
    return server;
  }

  /** Replaces the default, with which a defect that an event loop reports fails the run. */
  public void setDefectListener(BiConsumer<String, RuntimeException> listener) {
    defectListener = listener;
  }

  void reportDefect(String message, RuntimeException cause) {
    defectListener.accept(message, cause);
  }

  /** Starts every server that is not running. */
  public void startAll() {
    getServers().stream().filter(server -> !server.isRunning()).forEach(SimulatedServer::start);
  }

  /**
   * Advances the wall clocks of all servers as if {@code duration} had passed, but fires no timer.
   * Unlike after {@link SimulatedServer#stepClock}, no server detects a step.
   */
  public void skipTime(Duration duration) {
    skippedNanos += duration.toNanos();
    getServers().forEach(server -> server.stepClock(duration));
  }

  long getSkippedNanos() {
    return skippedNanos;
  }

  public SimulatedServer getServer(String name) {
    return Objects.requireNonNull(servers.get(name), () -> "Unknown server name=" + name);
  }

  /** Returns the servers in the order in which they were added. */
  public List<SimulatedServer> getServers() {
    return List.copyOf(servers.values());
  }

  /** Returns the network's partitions and delays. */
  public Topology getTopology() {
    return topology;
  }

  /** Returns an action that restores the consensus state while all control servers are stopped. */
  public Runnable createConsensusBackup() {
    return consensusGroup.createBackup();
  }

  /** Returns the consensus leader of the newest term, or null during an election. */
  public @Nullable String getLeaderName() {
    return consensusGroup.getLeaderName();
  }

  /** Returns the random source for workloads and fault schedules. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the simulated time since the start. */
  public long getNowNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the time and order of every event and the bytes of every message. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Runs {@code task} after {@code delay}, outside any server. */
  public EventLoop.Timer schedule(Duration delay, Runnable task) {
    return schedule(null, delay.toNanos(), task);
  }

  Event schedule(@Nullable SimulatedProcess owner, long delayNanos, Runnable task) {
    long timeNanos = nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nowNanos);
    Event event = new Event(timeNanos, nextSequence++, owner, task);
    events.add(event);
    return event;
  }

  /** Advances the simulated time by {@code duration}. */
  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition}, which is evaluated after every event, holds.
   *
   * @throws AssertionError if {@code timeout} of simulated time passes first
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("Condition does not hold after timeout=" + timeout + ", " + this);
    }
  }

  /** Like {@link #runUntil}, but returns false on a timeout. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      runEvent(events.remove());
    }
    return true;
  }

  @Override
  public String toString() {
    return "seed=" + seed + ", nowNanos=" + nowNanos;
  }

  private void runEvent(Event event) {
    Runnable task = event.task;
    SimulatedProcess owner = event.owner;
    if (task == null || (owner != null && !owner.isAlive())) {
      return;
    }
    if (owner != null && (owner.isPaused() || owner.isThrottled())) {
      owner.deferredEvents.add(event);
      return;
    }
    nowNanos = Math.max(nowNanos, event.timeNanos);
    eventCount++;
    recordTrace(nowNanos ^ (event.sequence << 32));
    try {
      task.run();
    } catch (SimulatedDisk.Crash expected) {
      // The disk has already stopped the server in the middle of this task.
    } catch (RuntimeException e) {
      String server = owner == null ? "none" : owner.getName();
      e.addSuppressed(new IllegalStateException("Task failed: server=" + server + ", " + this));
      throw e;
    }
  }

  /** Queues deferred events again, under their original time and sequence. */
  void requeueEvents(List<Event> deferredEvents) {
    events.addAll(deferredEvents);
    deferredEvents.clear();
  }

  void recordTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  /** Lets sessions and the consensus group react to a fault or to its end. */
  void onConnectivityChanged() {
    for (SimulatedServer server : servers.values()) {
      if (server.isRunning()) {
        server.getProcess().network.reviewSessions();
        server.getShards().forEach(shard -> shard.network.reviewSessions());
      }
    }
    consensusGroup.reviewLeadership();
  }

  @Nullable SimulatedServer findServer(String name) {
    return servers.get(name);
  }

  int getSlowdownFactor() {
    return ClusterTiming.getSlowdownFactor(servers.size());
  }

  ConsensusGroup getConsensusGroup() {
    return consensusGroup;
  }

  SplittableRandom splitRandom() {
    return random.split();
  }
}
