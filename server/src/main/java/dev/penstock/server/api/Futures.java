package dev.penstock.server.api;

import dev.penstock.repair.RepairException;
import dev.penstock.repair.Results;
import java.util.concurrent.CompletableFuture;

/** {@link Results} for endpoints. */
final class Futures {
  private Futures() {}

  /** Returns the future's value, or throws the {@link HttpProblem} for its failure. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return Results.awaitResult(future);
    } catch (RepairException e) {
      throw HttpProblem.of(e);
    }
  }
}
