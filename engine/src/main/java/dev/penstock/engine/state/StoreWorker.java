package dev.penstock.engine.state;

import dev.penstock.runtime.Worker;

/**
 * The thread that updates this server's keyed state for large batches, so that its cache misses do
 * not occupy the event loop.
 *
 * @param minBytes the size of the smallest batch or delta that is worth two thread wake-ups
 */
public record StoreWorker(Worker worker, int minBytes) {}
