package dev.penstock.operator;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The size above which the caller divides a batch of several records and evaluates the parts. An
 * evaluation without such a limit treats its input as what one record has produced, and fails the
 * rows beyond the limits of one record. Those are at least twice as high, so a record that passes
 * in a batch also passes alone, and batching changes no outcome.
 */
public record BatchLimit(int maxRowCount, long maxBytes) {
  public static final BatchLimit DEFAULT = new BatchLimit(1 << 16, 8 << 20);

  /** A batch that exceeds the limit is retried in parts of this fraction of its size. */
  public static final int DIVISOR = 8;

  private static final ScopedValue<BatchLimit> CURRENT = ScopedValue.newInstance();

  /** Asks for a smaller batch. It has no stack trace, because it is an expected outcome. */
  public static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ExceededException() {
      super("The batch must be divided", null, false, false);
    }
  }

  /** Returns the limit of the evaluation that runs on this thread, if it can be divided. */
  public static @Nullable BatchLimit findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /**
   * Returns the result of {@code evaluation} under {@code limit}, which is null for an indivisible
   * input.
   *
   * @throws ExceededException if the input must be divided; the caller undoes writes to state
   */
  public static <T extends @Nullable Object> T runLimited(
      @Nullable BatchLimit limit, Supplier<T> evaluation) {
    return limit == null
        ? evaluation.get()
        : ScopedValue.where(CURRENT, limit).call(evaluation::get);
  }

  /** Divides the current batch if it would load more than its limit from spilled state. */
  public static void checkLoadedBytes(long sizeBytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().checkSize(0, sizeBytes);
    }
  }

  public void checkSize(long rowCount, long sizeBytes) {
    if (rowCount > maxRowCount || sizeBytes > maxBytes) {
      throw new ExceededException();
    }
  }
}
