package dev.penstock.engine.owner;

import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Streams the committed entries of one serving log to its subscribers, within their credit. */
final class Publisher {
  private static final int MAX_READ_BYTES = 256 << 10;

  /** A subscription further behind than this uses the catch-up lane. */
  private static final long MAX_LIVE_LAG_BYTES = 4 << 20;

  /** A larger message would delay the replication of other logs, which shares the live lane. */
  private static final long MAX_LIVE_MESSAGE_BYTES = 1 << 20;

  private static final long READ_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A subscription that is more entries behind than this uses the {@link StreamIndex}. */
  private static final int MAX_UNINDEXED_LAG = 64;

  private record SubscriptionKey(String server, long subscriptionId) {}

  private final EventLoop loop;
  private final LogWriter writer;
  private final LargeEntryPacer pacer;
  private final LongSupplier maxBacklogBytes;
  private final String localName;
  private final Network.Endpoint<LogResponse> responses;
  private final Map<SubscriptionKey, Subscription> subscriptions = new LinkedHashMap<>();
  private final Map<Long, Long> activeRevisions = new HashMap<>();
  private final StreamIndex index = new StreamIndex();

  Publisher(
      EventLoop loop,
      LogWriter writer,
      LargeEntryPacer pacer,
      LongSupplier maxBacklogBytes,
      String localName,
      Network.Endpoint<LogResponse> responses) {
    this.loop = loop;
    this.writer = writer;
    this.pacer = pacer;
    this.maxBacklogBytes = maxBacklogBytes;
    this.localName = localName;
    this.responses = responses;
  }

  void subscribe(String server, LogRequest.Subscribe request) {
    SubscriptionKey key = new SubscriptionKey(server, request.subscriptionId());
    Subscription subscription = new Subscription(key, request);
    subscriptions.put(key, subscription);
    subscription.send(List.of(), Network.Lane.LIVE);
    subscription.readEntries();
  }

  void grantCredit(String server, LogRequest.GrantCredit request) {
    Subscription subscription =
        subscriptions.get(new SubscriptionKey(server, request.subscriptionId()));
    if (subscription != null) {
      subscription.creditBytes += request.creditBytes();
      subscription.readEntries();
    }
  }

  void unsubscribe(String server, LogRequest.Unsubscribe request) {
    subscriptions.remove(new SubscriptionKey(server, request.subscriptionId()));
  }

  void removeServer(String server) {
    subscriptions.keySet().removeIf(key -> key.server().equals(server));
  }

  void onCommit() {
    index.releaseBlocks(writer.getLog().getReleaseOffset());
    subscriptions.values().forEach(Subscription::readEntries);
  }

  /** Tells the partition's subscribers that {@code revision} is active. It needs no credit. */
  long getActiveRevision(long partitionId) {
    return activeRevisions.getOrDefault(partitionId, 0L);
  }

  void publishActiveRevision(long partitionId, long revision) {
    if (revision <= getActiveRevision(partitionId)) {
      return;
    }
    activeRevisions.put(partitionId, revision);
    for (Subscription subscription : subscriptions.values()) {
      if (subscription.partitionId == partitionId) {
        subscription.send(List.of(), Network.Lane.LIVE);
      }
    }
  }

  void close() {
    subscriptions.clear();
  }

  private final class Subscription {
    final SubscriptionKey key;
    final long partitionId;
    final boolean isCreditStrict;
    long offset;

    /** The credit below which it does not read: the next entry's size, if that is known. */
    int requiredCreditBytes = 1;

    long creditBytes;
    long sequence;
    boolean isReading;
    boolean hasReservation;

    Subscription(SubscriptionKey key, LogRequest.Subscribe request) {
      this.key = key;
      partitionId = request.partitionId();
      isCreditStrict = request.isCreditStrict();
      offset = request.offset();
      creditBytes = request.creditBytes();
    }

    void readEntries() {
      ReplicatedLog log = writer.getLog();
      if (isReading || creditBytes < requiredCreditBytes) {
        return;
      }
      // Released entries hold nothing that a current cursor needs. A task whose cursor another
      // generation has moved sees the gap in the next entry, but a finished stream has none.
      long headOffset = writer.getState().getStream(partitionId).head().nextOffset();
      if (offset < headOffset && headOffset <= log.findUnreleasedOffset(offset)) {
        offset = headOffset;
        send(List.of(), Network.Lane.LIVE, true, 0);
      }
      boolean isAtHead = offset >= headOffset;
      offset =
          Math.max(offset, isAtHead ? log.getCommitOffset() : log.findUnreleasedOffset(offset));
      boolean usesIndex =
          log.getCommitOffset() - offset > MAX_UNINDEXED_LAG
              && writer.getState().getStreams().size() > 1;
      if (usesIndex) {
        offset = index.skipOtherPartitions(partitionId, offset);
      }
      if (offset < log.getCommitOffset()) {
        isReading = true;
        int maxBytes = (int) Math.min(creditBytes, MAX_READ_BYTES);
        int readBytes =
            usesIndex ? index.computeReadBytes(partitionId, offset, maxBytes) : maxBytes;
        if (readBytes > 0) {
          log.read(offset, readBytes, this::onRead);
        } else if (index.tryStartScan(offset, this::resumeReading)) {
          log.read(offset, MAX_READ_BYTES, this::onScanned);
        }
      }
    }

    private void onScanned(List<byte[]> payloads) {
      index.finishScan(offset, payloads).forEach(loop::execute);
      onRead(payloads);
    }

    private void onRead(List<byte[]> payloads) {
      if (!subscriptions.containsKey(key)) {
        return;
      }
      List<byte[]> selected = new ArrayList<>(payloads.size());
      long sizeBytes = 0;
      int passedCount = 0;
      int blockedBytes = 0;
      for (byte[] payload : payloads) {
        if (EntryFormat.readPartitionId(payload) == partitionId) {
          byte[] entry =
              key.server().equals(localName) ? payload : EntryFormat.removeUpdates(payload);
          if (isCreditStrict && sizeBytes + entry.length > creditBytes) {
            blockedBytes = entry.length;
            break;
          }
          selected.add(entry);
          sizeBytes += entry.length;
        }
        passedCount++;
      }
      long delayNanos = hasReservation ? 0 : pacer.reserveDelayNanos(sizeBytes);
      hasReservation = delayNanos > 0;
      if (hasReservation) {
        // The entries are read again, so that they use no memory until then.
        loop.schedule(delayNanos, this::resumeReading);
        return;
      }
      offset += passedCount;
      creditBytes -= sizeBytes;
      requiredCreditBytes = Math.max(1, blockedBytes);
      if (!selected.isEmpty()) {
        long lagBytes =
            writer.getState().getStream(partitionId).head().byteCount()
                - EntryFormat.readHeader(selected.getLast()).mark().byteCount();
        boolean isLive = lagBytes <= MAX_LIVE_LAG_BYTES && sizeBytes <= MAX_LIVE_MESSAGE_BYTES;
        send(selected, isLive ? Network.Lane.LIVE : Network.Lane.CATCH_UP);
      }
      if (blockedBytes > 0) {
        send(List.of(), Network.Lane.LIVE, false, blockedBytes);
      }
      if (payloads.isEmpty()) {
        loop.schedule(READ_RETRY_NANOS, this::resumeReading);
      } else if (offset < writer.getLog().getCommitOffset()) {
        loop.execute(this::resumeReading);
      } else {
        isReading = false;
      }
    }

    private void resumeReading() {
      isReading = false;
      if (subscriptions.containsKey(key)) {
        readEntries();
      }
    }

    void send(List<byte[]> payloads, Network.Lane lane) {
      send(payloads, lane, false, 0);
    }

    private void send(
        List<byte[]> payloads, Network.Lane lane, boolean isHeadReleased, int blockedBytes) {
      long activeRevision = getActiveRevision(partitionId);
      responses.send(
          key.server(),
          lane,
          new LogResponse.Entries(
              writer.getLog().getLogId(),
              key.subscriptionId(),
              sequence++,
              payloads,
              activeRevision,
              writer.getState().getStream(partitionId).head().position(),
              isHeadReleased,
              maxBacklogBytes.getAsLong(),
              blockedBytes));
    }
  }
}
