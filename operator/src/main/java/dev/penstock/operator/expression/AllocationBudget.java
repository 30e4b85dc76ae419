package dev.penstock.operator.expression;

import dev.penstock.operator.WorkMeter;
import java.util.function.Supplier;

/**
 * Bounds what the steps of a junction allocate in one attempt. Charges depend only on the records,
 * so every server reaches the limit at the same record. Confined to one thread.
 */
public final class AllocationBudget {
  private static final int BYTES_PER_COST = 2;
  private static final ScopedValue<AllocationBudget> CURRENT = ScopedValue.newInstance();

  private final WorkMeter meter = WorkMeter.getCurrent();
  private long remainingBytes;
  private long remainingStateBytes;

  /** Aborts an attempt. It has no stack trace, because it is an expected outcome. */
  public static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ExceededException() {
      super("An attempt exceeds its allocation budget", null, false, false);
    }
  }

  private AllocationBudget(long maxBytes) {
    remainingBytes = maxBytes;
    remainingStateBytes = maxBytes;
  }

  /** Charges the attempt that runs on this thread, if any, before an allocation. */
  public static void chargeBytes(long sizeBytes) {
    if (CURRENT.isBound()) {
      AllocationBudget budget = CURRENT.get();
      budget.remainingBytes -= sizeBytes;
      if (budget.remainingBytes < 0) {
        throw new ExceededException();
      }
      budget.meter.addCost(sizeBytes / BYTES_PER_COST);
    }
  }

  /** Charges a value that the attempt will write to state. Such values have a separate budget. */
  public static void chargeStateBytes(long sizeBytes) {
    AllocationBudget budget = CURRENT.get();
    budget.remainingStateBytes -= sizeBytes;
    if (budget.remainingStateBytes < 0) {
      throw new ExceededException();
    }
  }

  /** Returns the result of {@code attempt}, or throws {@link ExceededException}. */
  public static <T> T runAttempt(long maxBytes, Supplier<T> attempt) {
    return ScopedValue.where(CURRENT, new AllocationBudget(maxBytes)).call(attempt::get);
  }
}
