package dev.penstock.client.sink;

import java.util.concurrent.CompletableFuture;

/** Receives the records of native sinks. */
@FunctionalInterface
public interface SinkHandler {
  /**
   * Handles one delivery on an I/O thread. Calls for one connection are sequential and in delivery
   * order; calls for different connections may be concurrent.
   *
   * @return completes, on any thread, to acknowledge; a failure makes the emitter deliver again
   *     from this delivery on
   */
  CompletableFuture<?> handleDelivery(SinkDelivery delivery);
}
