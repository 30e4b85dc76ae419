package dev.penstock.engine.task;

import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tells whether one of some flows has an unretired, closed segment with the records of one
 * revision. It is created on the event loop. A call on any thread returns the last result, and
 * requests the next.
 */
final class PendingOriginals implements BooleanSupplier {
  private final EventLoop loop;
  private final Supplier<Collection<SliceItem.Flow>> flowsGetter;
  private final String destination;
  private final long revision;
  private volatile boolean isPending;

  PendingOriginals(
      EventLoop loop,
      Supplier<Collection<SliceItem.Flow>> flowsGetter,
      String destination,
      long revision) {
    this.loop = loop;
    this.flowsGetter = flowsGetter;
    this.destination = destination;
    this.revision = revision;
    updateResult();
  }

  @Override
  public boolean getAsBoolean() {
    if (isPending) {
      loop.execute(this::updateResult);
    }
    return isPending;
  }

  private void updateResult() {
    isPending =
        flowsGetter.get().stream()
            .flatMap(flow ->
                flow.segments().reversed().stream()
                    .filter(segment -> segment.openRevision() <= revision)
                    .limit(1))
            .anyMatch(segment -> segment.closed() && destination.equals(segment.destination()));
  }
}
