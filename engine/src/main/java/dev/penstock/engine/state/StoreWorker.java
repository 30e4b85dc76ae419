package dev.penstock.engine.state;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import java.util.Iterator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The thread that updates this server's keyed state for large batches, so that its cache misses do
 * not occupy the event loop.
 *
 * @param minBytes the size of the smallest batch or delta that is worth two thread wake-ups
 * @param readers returns a thread for a task that reads spilled state
 */
public record StoreWorker(Worker worker, int minBytes, Supplier<Worker> readers) {
  private static final int READER_COUNT = 4;

  public static StoreWorker create(EventLoop loop, int minBytes) {
    Iterator<Supplier<Worker>> readers =
        Iterators.cycle(
            Stream.<Supplier<Worker>>generate(
                    () -> Suppliers.memoize(() -> loop.createWorker("state-reader")))
                .limit(READER_COUNT)
                .toList());
    return new StoreWorker(loop.createWorker("keyed-state"), minBytes, () -> readers.next().get());
  }
}
