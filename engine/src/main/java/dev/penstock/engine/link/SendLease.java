package dev.penstock.engine.link;

import dev.penstock.core.connector.SinkConnection;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.runtime.EventLoop;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an emitter's lane send only while its input log has recently confirmed its generation. So a
 * task that has been replaced stops sending without a new slice. The methods of {@link
 * SinkConnection.Permit} are thread-safe, and the others are used only on the event loop.
 */
public final class SendLease implements SinkConnection.Permit {
  /** The queue that holds the lease's deliveries. */
  public interface Listener {
    /** The lease had expired, and is valid again. */
    void onResumed();

    /** The deliveries that are still pending will never complete. */
    void onCancelled(long pendingBytes);
  }

  private final EventLoop loop;
  private final LeaseRenewer renewer;
  private final Supplier<@Nullable RemoteCursor> cursorSource;
  private final Runnable onRefused;

  private volatile long expiryNanos;

  private volatile boolean isCancelled;
  private @Nullable Listener listener;
  private long pendingBytes;
  private long lastUseNanos;
  private boolean isRenewing;
  private boolean isDraining;

  SendLease(
      EventLoop loop,
      LeaseRenewer renewer,
      Supplier<@Nullable RemoteCursor> cursorSource,
      Runnable onRefused) {
    this.loop = loop;
    this.renewer = renewer;
    this.cursorSource = cursorSource;
    this.onRefused = onRefused;

    expiryNanos = loop.getMonotonicNanos();
  }

  @Override
  public boolean isGranted() {
    // The clock is read first, so that a concurrent renewal sees any expiry that this call sees.
    return loop.getMonotonicNanos() - expiryNanos < 0 && !isCancelled;
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  /** Has the lease renewed until it has been unused for its duration. */
  public void markUsed() {
    lastUseNanos = loop.getMonotonicNanos();
    if (!isRenewing) {
      isRenewing = true;
      renewer.requestRenewal(this);
    }
  }

  /** Keeps the lease in use until {@link #removeDelivery}. */
  public void addDelivery(Listener queue, long sizeBytes) {
    listener = queue;

    pendingBytes += sizeBytes;
  }

  public void removeDelivery(long sizeBytes) {
    pendingBytes -= sizeBytes;
  }

  /**
   * Ends the renewals, and ignores a refusal, because the successor of a planned move is waiting
   * for the pending deliveries. They may start until the lease expires.
   */
  public void stopRenewing() {
    isDraining = true;
  }

  /** Returns whether a delivery is pending that may still be sent. */
  public boolean hasPermittedDeliveries() {
    return pendingBytes > 0 && isGranted();
  }

  /** Abandons the pending deliveries. Call it once. */
  public void cancel() {
    isCancelled = true;
    if (listener != null && pendingBytes > 0) {

      listener.onCancelled(pendingBytes);
    }
  }

  /** Returns the cursor to claim, or null after ending the renewals until the next use. */
  @Nullable RemoteCursor startRenewal() {

    boolean isUsed =
        pendingBytes > 0
            || loop.getMonotonicNanos() - lastUseNanos < LogRequest.RenewLeases.DURATION_NANOS;
    RemoteCursor cursor = isUsed && !isCancelled && !isDraining ? cursorSource.get() : null;
    isRenewing = cursor != null;
    if (cursor == null && pendingBytes > 0) {
      // Another generation has finished the segment.
      handleRefusal();
    }
    return cursor;
  }

  void extendFrom(long requestNanos) {
    long previousNanos = expiryNanos;
    expiryNanos = requestNanos + LogRequest.RenewLeases.DURATION_NANOS;
    if (listener != null && pendingBytes > 0 && loop.getMonotonicNanos() - previousNanos >= 0) {
      listener.onResumed();
    }
  }

  void handleRefusal() {
    if (!isCancelled && !isDraining) {
      onRefused.run();
    }
  }
}
