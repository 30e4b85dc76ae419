package dev.penstock.server.response;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ControlException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Lets a request's thread wait for the control plane or for another server. */
public final class Futures {
  private static final long TIMEOUT_SECONDS = 70;

  private Futures() {}

  /** Returns the future's value, or throws the {@link HttpProblem} for its failure. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return BlockingRuntime.getCurrent()
          .waitForResult(future, Duration.ofSeconds(TIMEOUT_SECONDS));
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      if (cause instanceof HttpProblem problem) {
        throw problem;
      }
      int status =
          cause instanceof ControlException control
              ? HttpProblem.getStatus(control.getCode())
              : 503;
      throw new HttpProblem(
          status, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    } catch (TimeoutException e) {
      throw new HttpProblem(503, "No answer within " + TIMEOUT_SECONDS + " s; repeat the request");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpProblem(503, "The server is stopping; repeat the request at another one");
    }
  }

  /** Like {@link #awaitResult}, but returns nothing instead of throwing a 404. */
  public static <T> Optional<T> awaitIfFound(CompletableFuture<T> future) {
    try {
      return Optional.of(awaitResult(future));
    } catch (HttpProblem problem) {
      if (problem.getStatus() != 404) {
        throw problem;
      }
      return Optional.empty();
    }
  }

  public static void awaitDelay(Duration delay) {
    awaitResult(BlockingRuntime.getCurrent().startTimer(delay));
  }

  /** Returns whether {@code future} has completed within {@code timeout}, with any result. */
  public static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return future.isDone()
        || awaitResult(
            BlockingRuntime.getCurrent()
                .startTimer(timeout)
                .applyToEither(future.handle((_, _) -> true), _ -> future.isDone()));
  }
}
