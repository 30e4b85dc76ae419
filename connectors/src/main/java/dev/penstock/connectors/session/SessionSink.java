package dev.penstock.connectors.session;

import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.budget.ConnectionQuota;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.delivery.DeliveryQueue;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.format.FormatException;
import java.io.Closeable;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A sink that writes one chunk at a time on a {@link SessionThread}. A chunk that fails is written
 * again from its first row, which keeps first deliveries in order.
 */
public final class SessionSink implements SinkStream, SessionThread.Body {
  /** One session's client. */
  public interface Writer extends Closeable {
    /** Returns once the external system has acknowledged every row. */
    void writeChunk(Chunk chunk) throws Exception;

    /** Returns whether to end the session between two chunks. Further rows start another. */
    default boolean checkExpired(long lastWriteNanos) {
      return false;
    }
  }

  /** Connects to the external system. */
  public interface WriterFactory {
    Writer openWriter(Session session) throws Exception;
  }

  /** The external system found a row of the chunk invalid. The writer remains usable. */
  public static final class RejectedException extends Exception {
    private static final long serialVersionUID = 1;

    public RejectedException(Chunk chunk, Throwable cause) {
      super("The sink rejected " + chunk.describeRecords(), cause);
    }
  }

  private static final int MAX_CHUNK_BYTES = 16 << 20;

  private final SessionThread thread;
  private final ConnectionQuota quota;
  private final WriterFactory factory;
  private final int maxRowCount;

  /** The engine bounds the unacknowledged bytes, and so this queue. */
  private final Queue<Item> inbox = new ConcurrentLinkedQueue<>();

  /** Released whenever there may be something to do. */
  private final Semaphore wakeups = new Semaphore(0);

  private final AtomicBoolean hasAbandonedRows = new AtomicBoolean();
  private final AtomicBoolean isEagerConnectionDue = new AtomicBoolean();
  private volatile boolean isWaitingForBudget;

  private final DeliveryQueue queue = new DeliveryQueue();

  /** Halves after a failure, which isolates a rejected row and suits a sink that times out. */
  private int rowLimit;

  private SessionSink(
      String nodeId,
      JsonNode sink,
      SinkType.Context context,
      int maxRowCount,
      WriterFactory factory) {
    quota = context.budget().createSessionQuota(nodeId, wakeups::release);
    thread = new SessionThread(nodeId, sink, context.secrets(), quota.getBackoff());
    this.maxRowCount = maxRowCount;
    this.factory = factory;
    rowLimit = maxRowCount;
  }

  public static SinkStream open(
      String nodeId,
      JsonNode sink,
      SinkType.Context context,
      int maxRowCount,
      WriterFactory factory) {
    SessionSink opened = new SessionSink(nodeId, sink, context, maxRowCount, factory);
    opened.thread.start(opened);
    return opened;
  }

  @Override
  public void send(Item item) {
    inbox.add(item);
    wakeups.release();
  }

  @Override
  public void removeAbandoned() {
    hasAbandonedRows.set(true);
    wakeups.release();
  }

  @Override
  public void connectEagerly() {
    isEagerConnectionDue.set(true);
    wakeups.release();
  }

  @Override
  public boolean isConnecting() {
    return isEagerConnectionDue.get() && getError() == null;
  }

  @Override
  public void updateSettings(JsonNode sink) {
    thread.updateSettings(sink);
    wakeups.release();
  }

  @Override
  public @Nullable String getError() {
    String error = thread.getError();
    return error == null && isWaitingForBudget ? ConnectionQuota.WAITING_STATUS : error;
  }

  @Override
  public @Nullable String getWarning() {
    return thread.getWarning();
  }

  @Override
  public void close() {
    thread.close();
    wakeups.release();
  }

  /**
   * An eager session is repeated until it has connected, so that the status shows why it cannot.
   */
  @Override
  public boolean awaitAdmission() throws InterruptedException {
    drainInbox();
    boolean isEager = isEagerConnectionDue.get() && quota.hasSpareConnections(1);
    if (queue.isEmpty() && !isEager) {
      quota.releaseConnection();
      thread.clearError();
      isWaitingForBudget = false;
    } else {
      isWaitingForBudget = !quota.acquireConnection();
      if (!isWaitingForBudget) {
        return true;
      }
    }
    if (!thread.isClosed()) {
      wakeups.acquire();
    }
    return false;
  }

  @Override
  public void releaseAdmission() {
    quota.releaseConnection();
  }

  @Override
  public boolean isTurnOver() {
    return quota.isTurnOver();
  }

  @Override
  public void runSession(Session session) throws Exception {
    try (Writer writer = factory.openWriter(session)) {
      isEagerConnectionDue.set(false);
      long lastWriteNanos = System.nanoTime();
      do {
        drainInbox();
        session.checkCurrent();
        Chunk chunk =
            !queue.hasPermittedRows() ? null : queue.takeChunk(quota, rowLimit, MAX_CHUNK_BYTES);
        isWaitingForBudget = chunk == null && queue.hasPermittedRows();
        if (chunk == null) {
          session.reportSuccess();
          var _ = wakeups.tryAcquire(SessionThread.POLL_MILLIS, TimeUnit.MILLISECONDS);
        } else {
          writeChunk(session, writer, chunk);
          lastWriteNanos = System.nanoTime();
        }
        if (!isWaitingForBudget) {
          quota.releaseBuffer();
        }
      } while (!isTurnOver() && !writer.checkExpired(lastWriteNanos));
    }
  }

  private void drainInbox() {
    wakeups.drainPermits();
    if (hasAbandonedRows.getAndSet(false)) {
      queue.removeAbandoned();
    }
    for (Item next; (next = inbox.poll()) != null; ) {
      queue.add(next);
    }
  }

  private void writeChunk(Session session, Writer writer, Chunk chunk) throws Exception {
    session.startWait("writing " + chunk.describeRecords());
    try {
      encodeAndWrite(writer, chunk);
    } catch (RejectedException e) {
      if (chunk.getRowCount() == 1 && chunk.isolatesRejected()) {
        chunk.reject(SessionThread.describeFailure(e, session.getPassword()));
        session.reportSuccess();
        return;
      }
      restoreChunk(chunk);
      if (chunk.getRowCount() == 1) {
        session.reportFailure(e);
      }
      return;
    } catch (Exception | LinkageError e) {
      restoreChunk(chunk);
      throw e;
    }
    chunk.acknowledge();
    rowLimit = Math.min(maxRowCount, 2 * rowLimit);
    session.reportSuccess();
  }

  /** A record that its format cannot express is rejected like one that the sink finds invalid. */
  private static void encodeAndWrite(Writer writer, Chunk chunk) throws Exception {
    try {
      writer.writeChunk(chunk);
    } catch (CompletionException e) {
      if (e.getCause() instanceof FormatException cause) {
        throw new RejectedException(chunk, cause);
      }
      throw e;
    }
  }

  private void restoreChunk(Chunk chunk) {
    queue.restoreChunk(chunk);
    rowLimit = Math.max(1, chunk.getRowCount() / 2);
  }
}
