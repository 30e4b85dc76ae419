package dev.penstock.engine.task;

import dev.penstock.core.connector.SinkConnection;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Shard;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the unacknowledged bytes of a server's sinks that have a {@code rollAfter}, and decides
 * when each {@linkplain SinkConnection#flush flushes}. The instances of an emitter share one
 * buffer, so the number of files does not grow with the partitions. Used only on the event loop.
 */
final class RollBuffers {
  private static final long MAX_ROLL_BYTES = 128 << 20;

  /** A buffer rolls at this fraction of its window, so that it fills while the sink writes. */
  private static final int ROLLS_PER_WINDOW = 3;

  /** Records that are already overdue, as in a backlog, are collected for this long. */
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The requests of several partitions within this time cause one roll. */
  private static final long COALESCING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Key(long nodeKey, String destination) {}

  private final EventLoop loop;
  private final long maxServerBytes;

  /** An instance always gets this much, so stalled sinks and partitions cannot stop it. */
  private final long minInstanceBytes;

  private final Map<Key, Buffer> buffers = new HashMap<>();
  private final Shard.Account account;

  RollBuffers(EventLoop loop, long maxServerBytes) {
    this.loop = loop;
    account = loop.getShard().openAccount("roll-buffer-bytes");
    this.maxServerBytes = maxServerBytes;
    minInstanceBytes = maxServerBytes / 512;
  }

  /** Returns the emitter's buffer for {@code destination}, with {@code connection} as a member. */
  Buffer addConnection(long nodeKey, String destination, SinkConnection connection) {
    Buffer buffer = buffers.computeIfAbsent(new Key(nodeKey, destination), Buffer::new);
    buffer.connections.add(connection);
    return buffer;
  }

  /** The unacknowledged deliveries of one emitter to one destination. */
  final class Buffer {
    private final Key key;
    private final Set<SinkConnection> connections = new LinkedHashSet<>();
    private long pendingBytes;
    private long unflushedBytes;
    private EventLoop.@Nullable Timer timer;
    private long deadlineNanos;

    private Buffer(Key key) {
      this.key = key;
    }

    /**
     * Returns whether an instance with {@code instanceBytes} pending may send more. A failing sink
     * gets only the minimum, so its backlog stays in the log.
     */
    boolean hasCapacity(long instanceBytes, SinkConnection connection) {
      return instanceBytes < minInstanceBytes
          || (pendingBytes < getWindowBytes() && connection.getError() == null);
    }

    void addPendingBytes(long deltaBytes) {
      pendingBytes += deltaBytes;
      account.addUsage(deltaBytes);
      unflushedBytes = Math.min(unflushedBytes, pendingBytes);
    }

    /** Schedules the roll for a delivery that was just sent and counted as pending. */
    void onSent(long sizeBytes, long ingestTimeNanos, long rollAfterNanos) {
      unflushedBytes += sizeBytes;
      if (unflushedBytes >= Math.min(MAX_ROLL_BYTES, getWindowBytes() / ROLLS_PER_WINDOW)) {
        flushConnections();
      } else {
        scheduleRoll(
            Math.clamp(
                rollAfterNanos - (loop.getEpochNanos() - ingestTimeNanos),
                Math.min(MIN_DELAY_NANOS, rollAfterNanos),
                rollAfterNanos));
      }
    }

    /** Ends the wait for {@code rollAfter}, because something depends on the acknowledgements. */
    void requestRoll() {
      if (timer != null) {
        scheduleRoll(COALESCING_NANOS);
      }
    }

    void removeConnection(SinkConnection connection) {
      connections.remove(connection);
      if (connections.isEmpty()) {
        buffers.remove(key);
        cancelTimer();
      }
    }

    /** Returns half of what the other buffers leave free. */
    private long getWindowBytes() {
      return Math.max(
          minInstanceBytes, (maxServerBytes - account.getTotalUsage() + pendingBytes) / 2);
    }

    private void scheduleRoll(long delayNanos) {
      long dueNanos = loop.getMonotonicNanos() + delayNanos;
      if (timer == null || dueNanos - deadlineNanos < 0) {
        cancelTimer();
        deadlineNanos = dueNanos;
        timer = loop.schedule(delayNanos, this::flushConnections);
      }
    }

    private void flushConnections() {
      cancelTimer();
      unflushedBytes = 0;
      connections.forEach(SinkConnection::flush);
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }
  }
}
