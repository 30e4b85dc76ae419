package dev.penstock.engine.partition;

import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.state.ProducerTable;

/**
 * The time by which one partition's receipts age. It continues from the latest stored use at the
 * rate of monotonic time, so no step of a wall clock makes a receipt older.
 */
final class ReceiptClock {
  private final LogLinks links;
  private long offsetNanos;

  ReceiptClock(LogLinks links, ProducerTable producers) {
    this.links = links;
    long startNanos = producers.getLatestUseNanos();
    offsetNanos =
        (startNanos > 0 ? startNanos : links.getLoop().getEpochNanos())
            - links.getLoop().getMonotonicNanos();
  }

  long getNowNanos() {
    return links.getLoop().getMonotonicNanos() + offsetNanos;
  }
}
