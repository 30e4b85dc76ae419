package dev.penstock.ingest;

import dev.penstock.client.protocol.Transport;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A large frame's claim on its pipeline's receive window, from its length field until it is
 * decoded. The frames of an overloaded pipeline therefore wait in their senders, and occupy neither
 * the network nor the heap. Confined to the channel's I/O thread.
 */
final class ReceiveTicket extends AdmissionWindow.Ticket {
  /** A frame that takes longer gives up its claim, so that a slow sender delays no other. */
  private static final long MAX_RECEIVE_MILLIS = 250;

  private final AdmissionWindow window;
  private final EventExecutor thread;
  private final Runnable resumeReading;
  private @Nullable Future<?> timeout;
  private boolean isReleased;

  ReceiveTicket(AdmissionWindow window, int length, EventExecutor thread, Runnable resumeReading) {
    super(length);
    this.window = window;
    this.thread = thread;
    this.resumeReading = resumeReading;
  }

  /** Returns true if the frame may be read now. Otherwise {@code resumeReading} runs later. */
  boolean tryAcquire() {
    boolean isAdmitted = window.tryAdmit(this);
    if (isAdmitted) {
      startTimeout();
    }
    return isAdmitted;
  }

  /** Keeps the claim, without a timeout, because the frame is now on the heap. */
  void markReceived() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  /** Ends the claim or the wait for it. Idempotent. */
  void release() {
    isReleased = true;
    markReceived();
    if (!window.tryWithdraw(this)) {
      window.release(this, false);
    }
  }

  @Override
  void onAdmitted() {
    Transport.tryExecute(
        thread,
        () -> {
          if (!isReleased) {
            startTimeout();
            resumeReading.run();
          }
        });
  }

  private void startTimeout() {
    timeout = thread.schedule(this::release, MAX_RECEIVE_MILLIS, TimeUnit.MILLISECONDS);
  }
}
