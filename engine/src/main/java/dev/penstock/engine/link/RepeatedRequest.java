package dev.penstock.engine.link;

import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** One request to a log, which is repeated until its first response. */
public final class RepeatedRequest implements LogLink.Participant {
  /** A primary whose task has not started drops the request. */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final LogLink link;
  private final long requestId;
  private final LogRequest request;
  private final Consumer<LogResponse> callback;
  private EventLoop.Timer timer;

  /** Sends the request that {@code factory} creates for a request id. */
  public RepeatedRequest(
      LogLinks links,
      long logId,
      LongFunction<LogRequest> factory,
      Consumer<LogResponse> callback) {
    this.callback = callback;
    loop = links.getLoop();
    link = links.getLink(logId);
    requestId = link.allocateId();
    request = factory.apply(requestId);
    timer = loop.schedule(RETRY_NANOS, this::resend);
    link.join(requestId, this);
    link.send(request);
  }

  @Override
  public void resend() {
    timer.cancel();
    timer = loop.schedule(RETRY_NANOS, this::resend);
    link.send(request);
  }

  @Override
  public void onResponse(LogResponse response) {
    cancel();
    callback.accept(response);
  }

  public void cancel() {
    timer.cancel();
    link.leave(requestId, this);
  }
}
