package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.mqtt.MqttLink.Received;
import dev.penstock.connectors.session.SourceMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Hands one connection's messages to the session thread. When full, it blocks the I/O thread. */
final class MqttInbox {
  static final int MAX_QUEUED_BYTES = 16 << 20;

  /** Keeps the unacknowledged messages far below the 65,535 packet identifiers. */
  private static final int MESSAGE_OVERHEAD_BYTES = 2048;

  /** About the heap that a queued message needs besides its payload. */
  private static final int OBJECT_BYTES = 512;

  private record Queued(Received message, int costBytes) {}

  private final BlockingQueue<Queued> queue = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
  final LagTracker lag;
  private final UndecidedMessages undecided;

  /** The undecided messages of earlier connections, which precede all others. */
  private final Queue<Received> restored;

  /** Whether the broker may send restored messages again, because it missed their PUBACKs. */
  private boolean expectsCopies;

  private volatile boolean closed;

  /** The messages that the session thread has taken and not yet added to the writer. */
  final List<Received> previewed = new ArrayList<>();

  /** The length of the prefix of {@link #previewed} that is durable. */
  int storedCount;

  MqttInbox(boolean isVersion5, UndecidedMessages undecided) {
    lag = new LagTracker(isVersion5);
    this.undecided = undecided.copyMessages();
    restored = new ArrayDeque<>(undecided.listMessages());
    restored.forEach(_ -> lag.recordReception());
    expectsCopies = !restored.isEmpty();
  }

  boolean isEmpty() {
    return queue.isEmpty() && previewed.isEmpty() && restored.isEmpty();
  }

  void addMessage(Received message) {
    if (!closed) {
      int costBytes = getCostBytes(message);
      if (!freeBytes.tryAcquire(costBytes)) {
        freeBytes.acquireUninterruptibly(costBytes);
        lag.recordLag();
      }
      lag.recordReception();
      queue.add(new Queued(message, costBytes));
    }
  }

  @Nullable Received takeMessage(long timeoutMillis) throws InterruptedException {
    if (!restored.isEmpty()) {
      return restored.remove();
    }
    Received next = pollQueue(timeoutMillis);
    while (expectsCopies && next != null && undecided.containsMessage(next)) {
      next.acknowledger().run();
      lag.recordAcknowledgements(1);
      next = pollQueue(timeoutMillis);
    }
    expectsCopies &= next == null || next.header().packetId() == 0;
    return next;
  }

  private @Nullable Received pollQueue(long timeoutMillis) throws InterruptedException {
    Queued next = queue.poll(timeoutMillis, TimeUnit.MILLISECONDS);
    if (next == null) {
      return null;
    }
    freeBytes.release(next.costBytes());
    return next.message();
  }

  /** Later messages are dropped unacknowledged, so the broker sends them again. */
  void close() {
    closed = true;
    freeBytes.release(MAX_QUEUED_BYTES);
  }

  /** A smaller share of memory makes each byte cost more. */
  static int getCostBytes(Received message) {
    long heapBytes =
        message.payload().length + 2L * message.topic().toString().length() + OBJECT_BYTES;
    long scaledBytes = heapBytes * MAX_QUEUED_BYTES / SourceMemory.scaleLimit(MAX_QUEUED_BYTES);
    return (int) Math.min(MAX_QUEUED_BYTES, scaledBytes + MESSAGE_OVERHEAD_BYTES - OBJECT_BYTES);
  }
}
