package dev.penstock.ingest;

import dev.penstock.client.protocol.FairExecutor;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Transport;
import dev.penstock.ingest.PipelineAccounts.Account;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one native connection has received and not decoded. They are decoded in order,
 * each when its pipeline's window admits it and the pipeline has a turn on the thread. The socket
 * is not read while they pile up, so waiting costs the server nothing, and the producer neither
 * retries nor reconnects. Confined to the channel's I/O thread.
 */
final class RequestQueue {
  private static final int OVERHEAD_BYTES = 256;
  private static final long MAX_QUEUED_BYTES = 128 << 10;

  /** One attempt to append. It holds memory and its part of the window until it is finished. */
  final class Request extends AdmissionWindow.Ticket {
    final Frame.Append append;
    private final @Nullable ReceiveTicket receiveTicket;
    private long reservedBytes;

    private Request(Frame.Append append, @Nullable ReceiveTicket receiveTicket) {
      super(getSizeBytes(append));
      this.append = append;
      this.receiveTicket = receiveTicket;
    }

    @Override
    void onAdmitted() {
      Transport.tryExecute(channel.eventLoop(), RequestQueue.this::scheduleDecoding);
    }

    boolean tryReserve(long sizeBytes) {
      boolean isReserved = account.memory().tryReserve(sizeBytes);
      reservedBytes += isReserved ? sizeBytes : 0;
      return isReserved;
    }

    void recordDecodedSize(long decodedBytes) {
      account.window().recordDecodedSize(this, decodedBytes);
    }

    void finish(boolean isDurable) {
      account.memory().release(reservedBytes);
      reservedBytes = 0;
      account.window().release(this, isDurable);
      releaseReceiveTicket();
    }

    private void releaseReceiveTicket() {
      if (receiveTicket != null) {
        receiveTicket.release();
      }
    }
  }

  private final Channel channel;
  private final Account account;
  private final Consumer<Request> decoder;
  private final FairExecutor executor;
  private final Runnable decodeFirst = this::decodeFirst;
  private final ArrayDeque<Request> requests = new ArrayDeque<>(2);
  private long queuedBytes;
  private boolean isWaiting;
  private boolean isPaused;
  private boolean isClosed;

  /** {@code decoder} must call {@link #advance}, at once or later. */
  RequestQueue(Channel channel, Account account, Consumer<Request> decoder) {
    this.channel = channel;
    this.account = account;
    this.decoder = decoder;
    executor = FairExecutor.getInstance(channel.eventLoop());
  }

  /** Returns false if the pipeline's memory is exhausted. */
  boolean tryAdd(Frame.Append append, @Nullable ReceiveTicket receiveTicket) {
    Request request = new Request(append, receiveTicket);
    if (!request.tryReserve(getSizeBytes(append))) {
      request.releaseReceiveTicket();
      return false;
    }
    requests.add(request);
    queuedBytes += getSizeBytes(append);
    if (requests.size() == 1) {
      admitFirst();
    }
    if (isWaiting || queuedBytes > MAX_QUEUED_BYTES) {
      isPaused = true;
      channel.config().setAutoRead(false);
    }
    return true;
  }

  /** Passes the first request on to the caller, who finishes it, and starts the next. */
  void advance() {
    queuedBytes -= getSizeBytes(requests.remove().append);
    if (!requests.isEmpty()) {
      admitFirst();
    } else if (isPaused) {
      isPaused = false;
      channel.config().setAutoRead(channel.isWritable());
    }
  }

  /** Drops the requests that are not admitted yet. */
  void close() {
    isClosed = true;
    while (requests.size() > 1) {
      requests.removeLast().finish(false);
    }
    if (isWaiting && account.window().tryWithdraw(requests.getFirst())) {
      requests.remove().finish(false);
    }
  }

  private void admitFirst() {
    isWaiting = !account.window().tryAdmit(requests.getFirst());
    if (!isWaiting) {
      scheduleDecoding();
    }
  }

  private void scheduleDecoding() {
    isWaiting = false;
    executor.execute(account.pipeline(), decodeFirst);
  }

  private void decodeFirst() {
    if (isClosed) {
      requests.remove().finish(false);
    } else {
      requests.getFirst().releaseReceiveTicket();
      decoder.accept(requests.getFirst());
    }
  }

  private static long getSizeBytes(Frame.Append append) {
    return OVERHEAD_BYTES + (long) append.payload().remaining();
  }
}
