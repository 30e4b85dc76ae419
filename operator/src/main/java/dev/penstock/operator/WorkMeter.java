package dev.penstock.operator;

import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the cost of an evaluation, and lets its caller stop it, also inside one record. The unit
 * of cost is about a nanosecond of compiled code, but it is computed from the data and not from a
 * clock. A stop never fails a record: the caller discards the evaluation or repeats it elsewhere.
 * Confined to one thread.
 */
public final class WorkMeter {
  /** The cost between two tests of the stop condition. */
  public static final long CHECK_INTERVAL_COST = 50_000;

  private static final ScopedValue<WorkMeter> CURRENT = ScopedValue.newInstance();

  private final LongPredicate shouldStop;
  private long cost;
  private long nextCheckCost;
  private boolean mayBlock;
  private boolean hasBlocked;

  /** Stops an evaluation. It has no stack trace, because it is an expected outcome. */
  public static final class StoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StoppedException() {
      super("The evaluation was stopped", null, false, false);
    }
  }

  /** Creates a meter that passes the cost so far to {@code shouldStop} at intervals. */
  public WorkMeter(LongPredicate shouldStop) {
    this(shouldStop, CHECK_INTERVAL_COST);
  }

  public WorkMeter(LongPredicate shouldStop, long firstCheckCost) {
    this.shouldStop = shouldStop;
    nextCheckCost = firstCheckCost;
  }

  /** Returns the meter of the evaluation that runs on this thread, or one that never stops. */
  public static WorkMeter getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new WorkMeter(_ -> false);
  }

  /** Calls {@link #addCost} on the meter of the evaluation that runs on this thread, if any. */
  public static void chargeCost(long addedCost) {
    if (CURRENT.isBound()) {
      CURRENT.get().addCost(addedCost);
    }
  }

  /**
   * Adds the cost of work that is about to be done. Once it has thrown {@link StoppedException}, it
   * does so on every call, so a library that catches the exception cannot hide the stop.
   */
  public void addCost(long addedCost) {
    cost += addedCost;
    if (cost >= nextCheckCost) {
      if (nextCheckCost < 0 || shouldStop.test(cost)) {
        nextCheckCost = -1;
        throw new StoppedException();
      }
      nextCheckCost = cost + CHECK_INTERVAL_COST;
    }
  }

  /** Returns the result of {@code evaluation}, or throws {@link StoppedException}. */
  public <T extends @Nullable Object> T runMetered(Supplier<T> evaluation) {
    return ScopedValue.where(CURRENT, this).call(evaluation::get);
  }

  /**
   * Call it before disk I/O. It stops an evaluation whose thread must not block, or that should
   * stop anyway.
   */
  public static void beforeBlocking() {
    if (CURRENT.isBound()) {
      WorkMeter meter = CURRENT.get();
      meter.hasBlocked = true;
      meter.nextCheckCost = meter.mayBlock ? Math.min(meter.nextCheckCost, 0) : -1;
      meter.addCost(0);
    }
  }

  /** Lets the evaluation pass {@link #beforeBlocking}. */
  public void allowBlocking() {
    mayBlock = true;
  }

  public boolean hasBlocked() {
    return hasBlocked;
  }

  public long getCost() {
    return cost;
  }
}
