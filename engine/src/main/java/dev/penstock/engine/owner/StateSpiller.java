package dev.penstock.engine.owner;

import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.StoreTasks;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.state.Spill;
import dev.penstock.operator.state.StateStore;
import dev.penstock.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one replica's keyed state to disk when its {@link StateBudget} asks. Freezing entries and
 * releasing them take constant time on the event loop, and a worker writes them in between.
 */
final class StateSpiller {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateSpiller.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A spilled state's memory is divided into about this many generations. */
  private static final int GENERATION_COUNT = 4;

  /** An empty generation occupies less. */
  private static final long MIN_SPILL_BYTES = 512;

  private final EventLoop loop;
  private final StateBudget budget;
  private final Standby replica;
  private final Runnable step = this::runStep;
  private boolean isScheduled;
  private boolean isWriting;
  private boolean hasFailed;

  /** The tasks that wait for the write. A replica can discard its state meanwhile. */
  private @Nullable StoreTasks throttledTasks;

  StateSpiller(EventLoop loop, StateBudget budget, Standby replica) {
    this.loop = loop;
    this.budget = budget;
    this.replica = replica;
  }

  /** Returns whether the disk can take what the replica has in memory. */
  boolean canSpill() {
    LogState state = replica.getState();
    return budget.getDisk().isWritable()
        && budget.hasDiskShare(replica)
        && replica.getLog().hasFreeSpace(state.getStoreMemoryBytes());
  }

  /** Call it after the replica's usage is recorded. */
  void onUsageChanged() {
    LogState state = replica.getState();
    if (isWriting && !hasFailed && throttledTasks == null && budget.throttlesWriters()) {
      throttledTasks = state.getStoreTasks();
      throttledTasks.setThrottled(true);
    }
    if (state.isSpilled() && state.getStoreMemoryBytes() > 0) {
      scheduleStep();
    }
  }

  private void endThrottling() {
    StoreTasks tasks = throttledTasks;
    throttledTasks = null;
    if (tasks != null) {
      tasks.setThrottled(false);
    }
  }

  void scheduleStep() {
    if (!isScheduled) {
      isScheduled = true;
      loop.execute(step);
    }
  }

  private void runStep() {
    LogState state = replica.getState();
    if (state.getStoreTasks().waitIfLent(step)) {
      return;
    }
    if (state.getStoreMemoryBytes() > 0) {
      StateStore store = state.getStore();
      store.dropRedundantSpills();
      replica.updateUsage();
      while (budget.mustShrink(replica) && store.releaseCache()) {
        replica.updateUsage();
      }
      boolean mustShrink = budget.mustShrink(replica);
      if (!isWriting && (mustShrink || (store.isSpilled() && budget.isHalfFull())) && canSpill()) {
        Spill spill =
            store.startSpill(
                budget.getDisk(),
                WorkMeter::beforeBlocking,
                MIN_SPILL_BYTES
                    + (mustShrink
                        ? 0
                        : Math.max(
                            budget.getSmallStateBytes(),
                            store.getMemoryBytes() / GENERATION_COUNT)));
        if (spill != null) {
          writeSpill(spill);
          replica.updateUsage();
        }
      }
    }
    isScheduled = false;
  }

  private void writeSpill(Spill spill) {
    isWriting = true;
    budget
        .getSpillWorker()
        .submit(
            () -> {
              spill.writeEntries();
              return spill;
            },
            _ -> {
              isWriting = false;
              hasFailed = false;
              endThrottling();
              replica.updateUsage();
            },
            failure -> {
              if (!(failure instanceof IOException)) {
                throw new IllegalStateException("Cannot spill keyed state", failure);
              }
              if (!hasFailed) {
                LOGGER.warn(
                    "Cannot write keyed state to disk, retrying: logId={}, error={}",
                    replica.getLog().getLogId(),
                    failure.toString());
              }
              hasFailed = true;
              endThrottling();
              loop.schedule(RETRY_NANOS, () -> writeSpill(spill));
            });
  }
}
