package dev.penstock.engine.execution;

import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.WorkMeter;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The value of an evaluation, or what it has thrown. */
public record Outcome<T>(@Nullable T value, @Nullable Throwable failure) {
  static <T> Outcome<T> compute(WorkMeter meter, Supplier<T> evaluation) {
    try {
      return new Outcome<>(meter.runMetered(evaluation), null);
    } catch (RuntimeException | StackOverflowError | AssertionError e) {
      return new Outcome<>(null, e);
    }
  }

  /** Returns whether its meter has stopped the evaluation. */
  public boolean isStopped() {
    return failure instanceof WorkMeter.StoppedException;
  }

  /**
   * Returns the value of an evaluation that was not stopped.
   *
   * @throws BatchLimit.ExceededException if the batch must be divided
   * @throws StepFailedException after any other failure
   */
  public T getValue() {
    if (failure == null) {
      return Objects.requireNonNull(value);
    }
    throw switch (failure) {
      case BatchLimit.ExceededException e -> e;
      case StepFailedException e -> e;
      default -> new StepFailedException(failure.toString(), failure);
    };
  }
}
