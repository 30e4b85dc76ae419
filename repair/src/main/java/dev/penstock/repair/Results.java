package dev.penstock.repair;

import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.ControlException.Code;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Lets a request's thread wait for the control plane or for another server. */
public final class Results {
  private static final long TIMEOUT_SECONDS = 70;

  private Results() {}

  /** Returns the future's value, or throws a {@link RepairException} whose cause is its failure. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      if (cause instanceof RepairException repair) {
        throw repair;
      }
      throw new RepairException(
          cause instanceof ControlException control ? control.getCode() : Code.UNAVAILABLE,
          Objects.requireNonNullElse(cause.getMessage(), cause.toString()),
          cause);
    } catch (TimeoutException e) {
      throw new RepairException(
          Code.UNAVAILABLE, "No answer within " + TIMEOUT_SECONDS + " s; repeat the request");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RepairException(
          Code.UNAVAILABLE, "The server is stopping; repeat the request at another one");
    }
  }
}
