package dev.penstock.engine.link;

import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Renews the leases that a server's emitters use, with one request for each log. */
public final class LeaseRenewer {
  private static final long INTERVAL_NANOS = LogRequest.RenewLeases.DURATION_NANOS / 3;

  /** Bounds the work of one timer. Leases that were first used at other times stay apart. */
private static final int MAX_BATCH_SIZE = 64;

private record Renewal(SendLease lease, RemoteCursor cursor) {}

  private final LogLinks links;
  private final EventLoop loop;

  // A lease in use is in urgentLeases, in one batch or in one request.
  private final List<SendLease> urgentLeases = new ArrayList<>();
  private List<SendLease> openBatch = new ArrayList<>();

  public LeaseRenewer(LogLinks links) {
    this.links = links;
    loop = links.getLoop();
  }

  /**
   * Creates an expired lease.
   *
   * @param cursorSource gives an open cursor of the earliest segment that can have deliveries
   * @param onRefused runs if that cursor is fenced or finished, and must cancel the lease
   */
  public SendLease createLease(Supplier<@Nullable RemoteCursor> cursorSource, Runnable onRefused) {
    return new SendLease(loop, this, cursorSource, onRefused);
  }

  void requestRenewal(SendLease lease) {
    if (urgentLeases.isEmpty()) {
      loop.execute(() -> renewLeases(urgentLeases));
    }
    urgentLeases.add(lease);
  }

  private void extendLease(SendLease lease, long requestNanos) {
    if (openBatch.isEmpty() || openBatch.size() == MAX_BATCH_SIZE) { List<SendLease> batch = new ArrayList<>(); openBatch = batch;
      long delayNanos = requestNanos + INTERVAL_NANOS - loop.getMonotonicNanos();
      loop.schedule(Math.max(0, delayNanos), () -> renewLeases(batch));
    }
    openBatch.add(lease);
    lease.extendFrom(requestNanos);
  }

  private void renewLeases(List<SendLease> queue) {
    List<SendLease> leases = List.copyOf(queue);
    queue.clear();
    Map<LogLink, List<Renewal>> renewalsByLink = new LinkedHashMap<>();
    for (SendLease lease : leases) {
      RemoteCursor cursor = lease.startRenewal();
      if (cursor != null) {
        renewalsByLink
            .computeIfAbsent(cursor.getLink(), _ -> new ArrayList<>())
            .add(new Renewal(lease, cursor));
      }
    }
    renewalsByLink.forEach((link, renewals) -> new Request(link, renewals).send());
  }

  private final class Request implements LogLink.Participant {
    private final LogLink link;
    private final List<Renewal> renewals;
    private final long id = links.allocateId();
    private final long requestNanos = loop.getMonotonicNanos();
    private final EventLoop.Timer timeout =
        loop.schedule(LogRequest.RenewLeases.DURATION_NANOS, this::resend);

    Request(LogLink link, List<Renewal> renewals) {
      this.link = link;
      this.renewals = renewals;
    }

    void send() {
      link.join(id, this);
      link.send(
          new LogRequest.RenewLeases(
              link.getLogId(),
              id,
              renewals.stream().map(renewal -> renewal.cursor.createClaim()).toList()));
    }

    @Override
    public void resend() {
      close();
      renewals.forEach(renewal -> requestRenewal(renewal.lease));
    }

    @Override
    public void onResponse(LogResponse response) {
      close();
      Set<Integer> refusedIndexes =
          Set.copyOf(((LogResponse.LeasesRenewed) response).refusedIndexes());
      for (int index = 0; index < renewals.size(); index++) {
        Renewal renewal = renewals.get(index);
        if (!refusedIndexes.contains(index)) {
          extendLease(renewal.lease, requestNanos);
        } else if (renewal.cursor.isOpen()) {
          renewal.lease.handleRefusal();
        } else {
          // The lane has finished the segment meanwhile.
          requestRenewal(renewal.lease);
        }
      }
    }

    private void close() {
      timeout.cancel();
      link.leave(id, this);
    }
  }
}
