package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A producer's senders, one for each partition of its layout. When the partition count changes, the
 * former partitions answer every request first: with its receipts, or by saying that they have
 * closed without it. The latter requests and all newer ones then go to the new partitions, in
 * order. Confined to the producer's I/O thread.
 */
final class PartitionSenders {
  private final ProducerSession session;
  private final List<PartitionSender> senders = new ArrayList<>();

  /** The requests that were submitted since {@link #latest} has had other partitions. */
  private final List<EncodedRequest> deferredRequests = new ArrayList<>();

  private Frame.@Nullable Layout latest;
  private long firstPartitionId;

  PartitionSenders(ProducerSession session) {
    this.session = session;
  }

  List<PartitionSender> getAll() {
    return senders;
  }

  /** Returns null for a partition of an earlier layout, whose answers are no longer needed. */
  @Nullable PartitionSender find(long partitionId) {
    long index = partitionId - firstPartitionId;
    return index < 0 || index >= senders.size() ? null : senders.get((int) index);
  }

  /** Returns whether a partition has closed, and no layout has named its successors. */
  boolean needsLayout() {
    return !isChanging() && senders.stream().anyMatch(PartitionSender::isClosed);
  }

  void enqueue(EncodedRequest request) {
    if (isChanging()) {
      deferredRequests.add(request);
    } else if (request.partitionCount() == senders.size()) {
      senders.get(request.partitionIndex()).enqueue(request);
    } else {
      request.splitAgain(Objects.requireNonNull(latest)).forEach(this::enqueue);
    }
  }

  /** Applies a layout of this producer's ingestor that is no older than the previous one. */
  void applyLayout(
      InetSocketAddress source, Frame.Layout layout, List<InetSocketAddress> primaries) {
    latest = layout;
    for (int i = 0; i < senders.size(); i++) {
      PartitionSender sender = senders.get(i);
      // A layout does not locate the parents. Any server forwards to them, if theirs is silent.
      if (!isChanging() || sender.getStallNanos() > ProducerSession.STALL_NANOS) {
        sender.applyLayout(source, primaries.get(i % primaries.size()), primaries);
      }
    }
    finishChange();
  }

  /** Moves to the latest layout if the partitions of the former one have answered. */
  void finishChange() {
    if (!isChanging()) {
      return;
    }
    Frame.Layout layout = Objects.requireNonNull(latest);
    List<PartitionSender> unsettled =
        senders.stream().filter(sender -> !sender.isSettled()).toList();
    if (!unsettled.isEmpty() && layout.ancestry().parentIds().contains(firstPartitionId)) {
      return;
    }
    if (unsettled.stream()
        .anyMatch(sender -> sender.getRequestAgeNanos() > Frame.MIN_PARENT_RETENTION.toNanos())) {
      session.fail(
          Frame.Status.INGESTOR_NOT_FOUND,
          "The ingestor's partition count has changed, and the receipts of its former partitions have expired; the unacknowledged records may have been accepted");
      return;
    }
    List<EncodedRequest> requests = takeRequests();
    senders.clear();
    firstPartitionId = layout.firstPartitionId();
    for (String primary : layout.primaries()) {
      senders.add(
          new PartitionSender(
              session,
              firstPartitionId + senders.size(),
              layout.ancestry().layoutNumber(),
              Transport.parseAddress(primary)));
    }
    requests.forEach(this::enqueue);
  }

  /** Removes and returns the unanswered requests, with those of each key in order. */
  List<EncodedRequest> takeRequests() {
    List<EncodedRequest> requests = new ArrayList<>();
    senders.forEach(sender -> requests.addAll(sender.takeRequests()));
    requests.addAll(deferredRequests);
    deferredRequests.clear();
    return requests;
  }

  private boolean isChanging() {
    return latest != null && latest.firstPartitionId() != firstPartitionId;
  }
}
