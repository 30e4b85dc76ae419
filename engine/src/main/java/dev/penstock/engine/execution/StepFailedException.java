package dev.penstock.engine.execution;

import org.jspecify.annotations.Nullable;

/** An evaluation has failed unexpectedly and has had no effect. Its flow is suspended. */
public final class StepFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StepFailedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
