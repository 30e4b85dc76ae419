package dev.penstock.engine.clock;

import dev.penstock.engine.link.LogLink;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One {@link LogRequest.ReadHead}, until its first response. */
final class HeadRequest implements LogLink.Participant {
  /** A primary whose task has not started drops the request. */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final LogLink link;
  private final LogRequest.ReadHead request;
  private final Consumer<LogResponse.Head> onHead;
  private EventLoop.Timer timer;

  HeadRequest(
      LogLinks links, long partitionId, boolean isFromSibling, Consumer<LogResponse.Head> onHead) {
    this.onHead = onHead;
    loop = links.getLoop();
    link = links.getLink(partitionId);
    request = new LogRequest.ReadHead(partitionId, link.allocateId(), isFromSibling);
    timer = loop.schedule(RETRY_NANOS, this::resend);
    link.join(request.requestId(), this);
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
    onHead.accept((LogResponse.Head) response);
  }

  void cancel() {
    timer.cancel();
    link.leave(request.requestId(), this);
  }
}
