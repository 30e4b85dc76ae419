package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.partition.PartitionWriter.Queued;
import dev.penstock.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Requests that wait before a partition appends them. The entry points bound their bytes. */
final class HeldRequests {
  private final EventLoop loop;
  private final Duration timeout;
  private final AppendResult refusal;
  private final List<Queued> requests = new ArrayList<>();
  private EventLoop.Timer timer = () -> {};

  /** All requests get {@code refusal} once the first has waited for {@code timeout}. */
  HeldRequests(EventLoop loop, Duration timeout, AppendResult refusal) {
    this.loop = loop;
    this.timeout = timeout;
    this.refusal = refusal;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void addRequest(Queued queued) {
    if (requests.isEmpty()) {
      timer =
          loop.schedule(
              timeout.toNanos(),
              () -> takeRequests().forEach(held -> held.callback().accept(refusal)));
    }
    requests.add(queued);
  }

  List<Queued> takeRequests() {
    timer.cancel();
    List<Queued> taken = List.copyOf(requests);
    requests.clear();
    return taken;
  }
}
