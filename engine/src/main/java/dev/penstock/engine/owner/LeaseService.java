package dev.penstock.engine.owner;

import dev.penstock.engine.api.Claim;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Answers the lease requests of one serving log. A paused primary does not know that it has been
 * replaced, so it answers only after a quorum has confirmed its generation.
 */
final class LeaseService {
  private record Waiter(String server, LogRequest.RenewLeases request, long arrivalNanos) {}

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final CursorService cursors;
  private final Network.Endpoint<LogResponse> responses;

  /** The requests that arrived after the confirmation in progress had started. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private boolean isConfirming;
  private boolean isClosed;

  LeaseService(
      EventLoop loop,
      ReplicatedLog log,
      CursorService cursors,
      Network.Endpoint<LogResponse> responses) {
    this.loop = loop;
    this.log = log;
    this.cursors = cursors;
    this.responses = responses;
  }

  void renewLeases(String server, LogRequest.RenewLeases request) {
    long nowNanos = loop.getMonotonicNanos();
    waiters.add(new Waiter(server, request, nowNanos));
    while (nowNanos - waiters.getFirst().arrivalNanos > LogRequest.RenewLeases.DURATION_NANOS) {
      waiters.remove();
    }
    startConfirmation();
  }

  void close() {
    isClosed = true;
  }

  private void startConfirmation() {
    if (isConfirming || waiters.isEmpty()) {
      return;
    }
    isConfirming = true;
    List<Waiter> covered = List.copyOf(waiters);
    waiters.clear();
    log.confirmGeneration(() -> {
      if (!isClosed) {
        isConfirming = false;
        covered.forEach(this::sendResponse);
        startConfirmation();
      }
    });
  }

  private void sendResponse(Waiter waiter) {
    List<Claim> claims = waiter.request.claims();
    List<Integer> refusedIndexes =
        IntStream.range(0, claims.size())
            .filter(index -> !cursors.isClaimValid(claims.get(index)))
            .boxed()
            .toList();
    responses.send(
        waiter.server,
        Network.Lane.LIVE,
        new LogResponse.LeasesRenewed(log.getLogId(), waiter.request.requestId(), refusedIndexes));
  }
}
