package dev.penstock.simulation;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Shard;
import dev.penstock.runtime.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop of a process's data plane, which has its own sessions with the shards of other
 * servers. Its tasks take the time that they charge, and later tasks wait for them.
 */
public final class SimulatedShard implements EventLoop {
  /** Keeps a task that resubmits itself from starving the input. */
  private static final int MAX_SUBMITTED_RUN_COUNT = 256;

  private static final class Task implements Timer {
    @Nullable Runnable action;

    Task(Runnable action) {
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }
  }

  final SimulatedNetwork network;
  private final Simulation simulation;
  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final Shard shard;

  /** The timers, messages and tasks of other threads that wait for the loop. */
  private final ArrayDeque<Task> dueTasks = new ArrayDeque<>();

  /** What the loop has submitted to itself. As on a real loop, it runs before further input. */
  private final ArrayDeque<Runnable> submittedTasks = new ArrayDeque<>();

  private int submittedRunCount;
  private boolean isRunScheduled;
  private boolean isOnLoop;
  private long costFactor = 1;
  private long busyUntilNanos;
  private long busyNanos;

  /** The time that the running task of the loop or of a worker has taken so far. */
  private long chargedNanos;

  SimulatedShard(Simulation simulation, SimulatedProcess process, SimulatedDisk disk, Shard shard) {
    this.shard = shard;
    this.simulation = simulation;
    this.process = process;
    this.disk = disk;
    network = new SimulatedNetwork(simulation, process, this);
  }

  @Override
  public Shard getShard() {
    return shard;
  }

  public Network getNetwork() {
    return network;
  }

  /** Makes computation take {@code costFactor} times its estimate, as on a slower processor. */
  public void setCostFactor(long costFactor) {
    this.costFactor = costFactor;
  }

  /** Occupies the loop with one task of {@code duration}. */
  public void block(Duration duration) {
    execute(() -> chargedNanos += duration.toNanos());
  }

  @Override
  public void chargeCost(long estimatedNanos) {
    chargedNanos += estimatedNanos * costFactor;
  }

  @Override
  public void execute(Runnable task) {
    if (isOnLoop) {
      submittedTasks.add(task);
    } else {
      schedule(0, task);
    }
  }

  @Override
  public void runAfterInput(Runnable task) {
    schedule(Math.floorMod(-getMonotonicNanos(), SimulatedProcess.CYCLE_NANOS), task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(action);
    process.schedule(Math.max(delayNanos, delayNanos + chargedNanos), () -> onTaskDue(task));
    return task;
  }

  @Override
  public long getMonotonicNanos() {
    return process.getMonotonicNanos() + chargedNanos;
  }

  @Override
  public long getUptimeNanos() {
    return process.getUptimeNanos() + chargedNanos;
  }

  @Override
  public long getEpochNanos() {
    return process.getEpochNanos() + chargedNanos;
  }

  @Override
  public void reportDefect(String message, RuntimeException cause) {
    simulation.reportDefect(message, cause);
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  @Override
  public RandomGenerator getRandom() {
    return process.getRandom();
  }

  @Override
  public Worker createWorker(String name) {
    return new SimulatedWorker(process, this, this::measureTask, disk, simulation.splitRandom());
  }

  private void onTaskDue(Task task) {
    dueTasks.add(task);
    if (!isRunScheduled && busyUntilNanos <= simulation.getNowNanos()) {
      runNextTask();
    } else {
      scheduleRun();
    }
  }

  private void scheduleRun() {
    if (!isRunScheduled && !(dueTasks.isEmpty() && submittedTasks.isEmpty())) {
      isRunScheduled = true;
      process.schedule(busyUntilNanos - simulation.getNowNanos(), this::runNextTask);
    }
  }

  private void runNextTask() {
    isRunScheduled = false;
    boolean takesDueTask =
        submittedTasks.isEmpty()
            || (submittedRunCount >= MAX_SUBMITTED_RUN_COUNT && !dueTasks.isEmpty());
    submittedRunCount = takesDueTask ? 0 : submittedRunCount + 1;
    Runnable action = takesDueTask ? dueTasks.remove().action : submittedTasks.remove();
    if (action != null) {
      isOnLoop = true;
      long durationNanos = measureTask(action);
      isOnLoop = false;
      busyNanos += durationNanos;
      busyUntilNanos = simulation.getNowNanos() + durationNanos;
    }
    scheduleRun();
  }

  private long measureTask(Runnable action) {
    try {
      action.run();
      return chargedNanos;
    } finally {
      chargedNanos = 0;
    }
  }
}
