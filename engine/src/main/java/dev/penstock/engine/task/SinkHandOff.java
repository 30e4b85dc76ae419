package dev.penstock.engine.task;

import dev.penstock.core.connector.SinkConnection;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * Passes the small deliveries of one run of the lanes to their sinks together and in order, so that
 * each I/O thread wakes once for all of them.
 */
final class SinkHandOff {
  /** Encoding this many rows takes far longer than a wake-up, so it starts at once. */
  private static final int MAX_QUEUED_ROW_COUNT = 1024;

  private record Queued(SinkConnection connection, SinkConnection.Delivery delivery) {}

  private final EventLoop loop;
  private final ArrayDeque<Queued> queue = new ArrayDeque<>();
  private int queuedRowCount;

  SinkHandOff(EventLoop loop) {
    this.loop = loop;
  }

  void addDelivery(SinkConnection connection, SinkConnection.Delivery delivery) {
    queue.add(new Queued(connection, delivery));
    queuedRowCount += delivery.records().getRowCount();
    if (queuedRowCount >= MAX_QUEUED_ROW_COUNT) {
      sendQueued();
    } else if (queue.size() == 1) {
      loop.execute(this::sendQueued);
    }
  }

  /** Closes {@code connection} after it has received its queued deliveries. */
  void closeConnection(SinkConnection connection) {
    sendQueued();
    connection.close();
  }

  private void sendQueued() {
    queuedRowCount = 0;
    for (Queued next; (next = queue.poll()) != null; ) {
      next.connection().send(next.delivery());
    }
  }
}
