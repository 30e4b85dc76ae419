package dev.penstock.simulation;

import dev.penstock.runtime.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine: a disk, a wall clock, and at most one process. Faults on a stopped one are no-ops. */
public final class SimulatedServer {
  private static final int MAX_OPERATIONS_BEFORE_CRASH = 6;
  private static final long MAX_CRASH_DELAY_NANOS = 20_000_000;
  private static final long THROTTLE_PERIOD_NANOS = 100_000_000;

  private final Simulation simulation;
  private final String name;
  private final Consumer<SimulatedProcess> main;
  private final SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private @Nullable SimulatedProcess crashingProcess;
  private List<SimulatedShard> shards = List.of();
  private boolean powered = true;
  private long clockOffsetNanos;
  private double cpuShare = 1;
  private boolean isThrottling;

  SimulatedServer(Simulation simulation, String name, Consumer<SimulatedProcess> main) {
    this.simulation = simulation;
    this.name = name;
    this.main = main;
    this.disk = new SimulatedDisk(simulation.splitRandom());
  }

  public String getName() {
    return name;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns true while a process exists, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Returns the running process. */
  public SimulatedProcess getProcess() {
    return Objects.requireNonNull(process, () -> "Server is not running: name=" + name);
  }

  /** Returns the first shard of the running process. */
  public SimulatedShard getShard() {
    return shards.getFirst();
  }

  /** Returns the shards of the process; none if the server is not running. */
  public List<SimulatedShard> getShards() {
    return shards;
  }

  /** Replaces the process's single shard. Called at the start of the server's main function. */
  public void createShards(int shardCount) {
    shards =
        Shard.createShards(shardCount).stream()
            .map(shard -> new SimulatedShard(simulation, getProcess(), disk, shard))
            .toList();
  }

  /** Creates a process and runs the server's main function before returning. */
  public void start() {
    if (process != null) {
      throw new IllegalStateException("Server is already running: name=" + name);
    }
    powered = true;
    process = new SimulatedProcess(simulation, this);
    createShards(1);
    main.accept(process);
  }

  /** Kills the process if there is one, and starts another. */
  public void restart() {
    kill();
    start();
  }

  /** Ends the process like SIGKILL: its connections close, and unsynced writes stay cached. */
  public void kill() {
    SimulatedProcess killed = process;
    if (killed != null) {
      process = null;
      disk.closeFiles();
      killed.terminate(powered);
      shards.forEach(shard -> shard.network.closeSessions(powered));
      shards = List.of();
      simulation.onConnectivityChanged();
    }
  }

  /** Stops the machine: peers hear nothing, and unsynced writes are dropped or torn. */
  public void cutPower() {
    powered = false;
    kill();
    disk.losePower();
  }

  /** Cuts the power within the next few disk operations, inside a task, or else within 20 ms. */
  public void cutPowerDuringDiskWrite() {
    scheduleCrash(this::cutPower);
  }

  /** Kills the process within the next few disk operations, inside a task, or else within 20 ms. */
  public void killDuringDiskWrite() {
    scheduleCrash(this::kill);
  }

  /** Returns whether such a crash has yet to happen. A paused or throttled process delays it. */
  public boolean hasPendingCrash() {
    return process != null && process == crashingProcess;
  }

  /** Freezes the process like SIGSTOP. */
  public void pause() {
    setPaused(true);
  }

  public void resume() {
    setPaused(false);
  }

  /** Lets this and later processes run for only {@code share} of every 100 ms; 1 ends that. */
  public void setCpuShare(double share) {
    cpuShare = share;
    if (!isThrottling) {
      startThrottlePeriod();
    }
  }

  double getCpuShare() {
    return cpuShare;
  }

  private void startThrottlePeriod() {
    setThrottled(false);
    isThrottling = cpuShare < 1;
    if (isThrottling) {
      simulation.schedule(
          null, (long) (cpuShare * THROTTLE_PERIOD_NANOS), () -> setThrottled(true));
      simulation.schedule(null, THROTTLE_PERIOD_NANOS, this::startThrottlePeriod);
    }
  }

  private void setThrottled(boolean throttled) {
    if (process != null) {
      process.setThrottled(throttled);
    }
  }

  /** Steps the wall clock by {@code step}, which may be negative. */
  public void stepClock(Duration step) {
    clockOffsetNanos += step.toNanos();
  }

  public long getClockOffsetNanos() {
    return clockOffsetNanos;
  }

  boolean isPowered() {
    return powered;
  }

  private void setPaused(boolean paused) {
    if (process != null) {
      process.setPaused(paused);
      simulation.onConnectivityChanged();
    }
  }

  private void scheduleCrash(Runnable crash) {
    if (process != null) {
      crashingProcess = process;
      disk.crashAfter(simulation.getRandom().nextInt(MAX_OPERATIONS_BEFORE_CRASH), crash);
      process.schedule(MAX_CRASH_DELAY_NANOS, crash);
    }
  }
}
