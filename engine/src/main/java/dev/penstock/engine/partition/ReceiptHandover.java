package dev.penstock.engine.partition;

import dev.penstock.core.Backoff;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.protocol.ReceiptMessage;
import dev.penstock.engine.protocol.ReceiptMessage.TableVersion;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives an ingestor the receipts of the HTTP producers of the last deleted one with its name, so
 * that a retry is not appended again. Each new partition copies them before its first barrier. The
 * change is pending until then, so the deleted logs still exist. A renamed ingestor copies those of
 * its former name first. Used only on the event loop.
 *
 * <p>If both ingestors map keys to partitions alike, partition i copies from partition i. Otherwise
 * the partition of a producer's verdicts copies that producer's receipts from all of them.
 *
 * <p>The leader first withholds the barriers, and the new partitions prefetch from the open ones.
 * Only what has changed since is copied while records wait. With another layout, the receipts of
 * native producers are copied too, so that those learn which requests to divide again.
 *
 * <p>After a forced activation, a partition serves without them, and copies them once it can.
 */
final class ReceiptHandover {
  private static final Backoff BACKOFF = Backoff.ofMillis(2, 250);
  private static final long TRANSFER_CACHE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long FORCED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The unanswered requests of one server for one new ingestor. */
  private static final int MAX_IN_FLIGHT_COUNT = 64;

  /** A new partition or ingestor, and the deleted ingestor from which it copies. */
  private record CopyKey(long successorId, long deletedKey, boolean isPrefetch) {}

  /** The new partitions for which a deleted one has changed windows between two versions. */
  private record Successors(BitSet indexes, TableVersion from, TableVersion to) {}

  /** The progress of one new partition. */
  private static final class Handover {
    final Partition partition;
    final Transfer transfer;
    Runnable appendBarrier;

    /** The indexes of the deleted partitions that it has yet to ask. */
    final BitSet unasked = new BitSet();

    /** The unanswered request to each deleted partition, by its index. */
    final Map<Integer, ReceiptMessage.Request> requests = new HashMap<>();

    /** By the index of each deleted partition, the version of its first page. */
    final Map<Integer, TableVersion> versions = new HashMap<>();

    /** By the same index, what a prefetch has copied. */
    Map<Integer, TableVersion> copiedVersions = Map.of();

    boolean asksAll;
    boolean isForced;

    /** Whether the producers continue the sequences of another deleted ingestor. */
    boolean isInherited;

    /** Whether HTTP requests wait for a forced handover. */
    boolean delaysRequests;

    Handover(Partition partition, Runnable appendBarrier, Transfer transfer) {
      this.partition = partition;
      this.appendBarrier = appendBarrier;
      this.transfer = transfer;
    }
  }

  /** What the partitions of one new ingestor on this server share. */
  private static final class Transfer {
    final long revision;
    final long deletedKey;
    final int partitionCount;
    final LongFunction<@Nullable String> primaryFinder;

    /** For each deleted partition that has answered, the new ones for which it has windows. */
    final Map<Integer, Successors> successorsByIndex = new HashMap<>();

    final SequencedSet<Handover> queue = new LinkedHashSet<>();
    int inFlightCount;
    boolean isPrefetch;

    Transfer(
        long revision,
        long deletedKey,
        int partitionCount,
        LongFunction<@Nullable String> primaryFinder) {
      this.revision = revision;
      this.deletedKey = deletedKey;
      this.partitionCount = partitionCount;
      this.primaryFinder = primaryFinder;
    }
  }

  private final EventLoop loop;
  private final Map<Long, Partition> partitions;
  private final Function<SliceItem.Location, String> primaryFinder;
  private final Network.Endpoint<ReceiptMessage> endpoint;
  private final Map<Long, Map<Long, Handover>> handoversByPartition = new HashMap<>();

  /** The forced deletions from which each serving partition has started to copy. */
  private final Map<Long, Set<Long>> forcedKeysByPartition = new HashMap<>();

  private final Map<CopyKey, Transfer> transfersByIngestor = new HashMap<>();
  private final ReceiptPages pages;

  /** The running or finished prefetch of each partition that lacks its first barrier. */
  private final Map<Long, Handover> prefetchesByPartition = new HashMap<>();

  /** A successor repeats its request sooner than a large page arrives. */
  private final Set<ReceiptMessage.Request> recentLargeRequests = new HashSet<>();

  ReceiptHandover(
      EventLoop loop,
      Network network,
      Map<Long, Partition> partitions,
      Function<SliceItem.Location, String> primaryFinder) {
    this.loop = loop;
    this.partitions = partitions;
    this.primaryFinder = primaryFinder;
    pages = new ReceiptPages(loop);
    endpoint = network.openEndpoint(ReceiptMessage.class, this::handleMessage);
  }

  /**
   * Copies the receipts that the partition's predecessor has so far, and then runs {@code
   * onCopied}.
   */
  void startPrefetch(SliceItem.PendingChange change, Partition partition, Runnable onCopied) {
    long logId = partition.getLog().getLogId();
    Long deletedKey = change.replacedKeys().get(FlowNode.getNodeKey(logId));
    if (deletedKey != null
        && partition.getRevision() == 0
        && getHandovers(logId).isEmpty()
        && !prefetchesByPartition.containsKey(logId)) {
      Handover handover =
          addHandover(
              partition, deletedKey, true, () -> createTransfer(change, deletedKey), onCopied);
      handover.transfer.isPrefetch = true;
      prefetchesByPartition.put(logId, handover);
      sendQueued(handover.transfer);
    }
  }

  /** Ends the partition's prefetch from {@code deletedKey}, and returns its complete copies. */
  private Map<Integer, TableVersion> stopPrefetch(long logId, long deletedKey) {
    Handover prefetch = prefetchesByPartition.get(logId);
    if (prefetch == null || prefetch.transfer.deletedKey != deletedKey) {
      return Map.of();
    }
    prefetchesByPartition.remove(logId);
    prefetch.versions.keySet().removeAll(prefetch.requests.keySet());
    abortHandover(prefetch);
    return prefetch.versions;
  }

  /** Runs {@code appendBarrier} once a new partition has its predecessors' receipts, if any. */
  void runAfterHandover(
      SliceItem.PendingChange change, Partition partition, Runnable appendBarrier) {
    copyReceipts(
        change, partition, false, () -> copyReceipts(change, partition, true, appendBarrier));
  }

  private void copyReceipts(
      SliceItem.PendingChange change, Partition partition, boolean isInherited, Runnable onCopied) {
    long logId = partition.getLog().getLogId();
    long deletedKey =
        (isInherited ? change.inheritedKeys() : change.replacedKeys())
            .getOrDefault(FlowNode.getNodeKey(logId), 0L);
    Handover running = getHandovers(logId).get(deletedKey);
    if (running != null && running.transfer.isPrefetch) {
      // The leader's wait has timed out. Finishing the prefetch is shorter than repeating it.
      running.appendBarrier = () -> copyReceipts(change, partition, isInherited, onCopied);
      return;
    }
    Map<Integer, TableVersion> copiedVersions = stopPrefetch(logId, deletedKey);
    if (deletedKey == 0) {
      onCopied.run();
    } else if (!getHandovers(logId).containsKey(deletedKey)) {
      Handover handover =
          addHandover(
              partition, deletedKey, false, () -> createTransfer(change, deletedKey), onCopied);
      handover.copiedVersions = copiedVersions;
      handover.isInherited = isInherited;
      sendQueued(handover.transfer);
    }
  }

  /** Starts to copy from each forced deletion that is new in the partition's slice item. */
  void startForcedHandovers(Partition partition, LongFunction<@Nullable String> currentPrimaries) {
    long logId = partition.getLog().getLogId();
    for (SliceItem.ForcedDeletion deletion : partition.getLog().getItem().forcedDeletions()) {
      long key = deletion.ingestorKey();
      if (forcedKeysByPartition.computeIfAbsent(logId, _ -> new HashSet<>()).add(key)) {
        var _ = stopPrefetch(logId, key);
        Handover running = getHandovers(logId).get(key);
        Handover handover =
            running != null
                ? running
                : addHandover(
                    partition,
                    key,
                    false,
                    () ->
                        new Transfer(
                            deletion.revision(), key, deletion.partitionCount(), currentPrimaries),
                    () -> {});
        handover.isForced = true;
        handover.delaysRequests = partition.getRevision() == 0;
        loop.schedule(FORCED_TIMEOUT_NANOS, () -> handover.delaysRequests = false);
        sendQueued(handover.transfer);
      }
    }
  }

  /** Returns whether a partition that has just been created may be about to get its receipt. */
  boolean delaysRequest(AppendRequest request) {
    return !handoversByPartition.isEmpty()
        && !request.isDecided()
        && (ProducerTable.outlivesIngestor(request.producerId())
            || request.producerId().startsWith(Partitions.FORMER_PARTITION_PREFIX))
        && getHandovers(request.partitionId()).values().stream()
            .anyMatch(handover -> handover.delaysRequests);
  }

  void cancelHandover(long logId) {
    forcedKeysByPartition.remove(logId);
    prefetchesByPartition.remove(logId);
    List.copyOf(getHandovers(logId).values()).forEach(this::abortHandover);
  }

  /** Returns the partition's running handovers, by the key of the deleted ingestor. */
  private Map<Long, Handover> getHandovers(long logId) {
    return handoversByPartition.getOrDefault(logId, Map.of());
  }

  private Transfer createTransfer(SliceItem.PendingChange change, long replacedKey) {
    Map<Long, SliceItem.Location> locations =
        change.participants().stream()
            .filter(location -> FlowNode.getNodeKey(location.logId()) == replacedKey)
            .collect(Collectors.toMap(SliceItem.Location::logId, location -> location));
    return new Transfer(
        change.revision(),
        replacedKey,
        locations.size(),
        logId -> primaryFinder.apply(Objects.requireNonNull(locations.get(logId))));
  }

  private Handover addHandover(
      Partition partition,
      long deletedKey,
      boolean isPrefetch,
      Supplier<Transfer> transferFactory,
      Runnable appendBarrier) {
    long logId = partition.getLog().getLogId();
    Transfer transfer =
        transfersByIngestor.computeIfAbsent(
            new CopyKey(FlowNode.getNodeKey(logId), deletedKey, isPrefetch),
            key -> {
              // The partitions start to serve one by one, so the answers outlast each handover.
              loop.schedule(TRANSFER_CACHE_NANOS, () -> transfersByIngestor.remove(key));
              return transferFactory.get();
            });
    Handover handover = new Handover(partition, appendBarrier, transfer);
    if (transfer.partitionCount == partition.getSettings().layout().partitionCount()) {
      handover.unasked.set(getIndex(logId));
    } else {
      askAllPartitions(handover);
    }
    handoversByPartition.computeIfAbsent(logId, _ -> new TreeMap<>()).put(deletedKey, handover);
    transfer.queue.add(handover);
    return handover;
  }

  private boolean removeHandover(Handover handover) {
    long logId = handover.partition.getLog().getLogId();
    Map<Long, Handover> handovers = handoversByPartition.get(logId);
    boolean isRemoved =
        handovers != null && handovers.remove(handover.transfer.deletedKey, handover);
    handoversByPartition.remove(logId, Map.of());
    return isRemoved;
  }

  private void abortHandover(Handover handover) {
    removeHandover(handover);
    handover.transfer.inFlightCount -= handover.requests.size();
    handover.requests.clear();
    handover.transfer.queue.remove(handover);
    loop.execute(() -> sendQueued(handover.transfer));
  }

  private static void askAllPartitions(Handover handover) {
    handover.asksAll = true;
    handover.unasked.set(0, handover.transfer.partitionCount);
  }

  /** Asks only the deleted partitions that may have windows for a new one. */
  private void sendQueued(Transfer transfer) {
    while (!transfer.queue.isEmpty() && transfer.inFlightCount < MAX_IN_FLIGHT_COUNT) {
      Handover handover = transfer.queue.getFirst();
      int index = handover.unasked.nextSetBit(0);
      if (index < 0) {
        transfer.queue.removeFirst();
        finishIfComplete(handover);
        continue;
      }
      handover.unasked.clear(index);
      Successors successors = transfer.successorsByIndex.get(index);
      if (successors != null
          && successors.from.useNanos() <= getCopiedVersion(handover, index).useNanos()
          && !successors.indexes.get(getIndex(handover.partition.getLog().getLogId()))) {
        handover.versions.put(index, successors.to);
      } else {
        transfer.inFlightCount++;
        // Only a partition whose deleting barrier has not committed ignores a request.
        startRequest(
            handover, index, "", successors == null ? BACKOFF.minNanos() : BACKOFF.maxNanos());
      }
    }
  }

  private static TableVersion getCopiedVersion(Handover handover, int index) {
    return handover.copiedVersions.getOrDefault(index, TableVersion.INITIAL);
  }

  private void startRequest(Handover handover, int index, String afterId, long retryNanos) {
    ReceiptMessage.Request request =
        new ReceiptMessage.Request(
            handover.transfer.deletedKey + index,
            handover.partition.getLog().getLogId(),
            handover.partition.getSettings().layout(),
            handover.transfer.revision,
            afterId,
            handover.transfer.isPrefetch,
            getCopiedVersion(handover, index));
    handover.requests.put(index, request);
    sendRequest(request, retryNanos);
  }

  private void sendRequest(ReceiptMessage.Request request, long retryNanos) {
    Handover handover = findWaitingHandover(request);
    if (handover != null) {
      String primary = handover.transfer.primaryFinder.apply(request.deletedId());
      if (primary != null) {
        endpoint.send(primary, Network.Lane.LIVE, request);
      }
      loop.schedule(retryNanos, () -> sendRequest(request, BACKOFF.getNextDelayNanos(retryNanos)));
    }
  }

  /** Cancels a handover after the first barrier, unless the deleted logs are still kept for it. */
  private @Nullable Handover findWaitingHandover(ReceiptMessage.Request request) {
    long deletedKey = FlowNode.getNodeKey(request.deletedId());
    Handover handover = getHandovers(request.successorId()).get(deletedKey);
    if (handover == null || !request.equals(handover.requests.get(getIndex(request.deletedId())))) {
      return null;
    }
    if (handover.partition.getRevision() > 0
        && handover.partition.getLog().getItem().forcedDeletions().stream()
            .noneMatch(deletion -> deletion.ingestorKey() == deletedKey)) {
      abortHandover(handover);
      return null;
    }
    return handover;
  }

  private void finishIfComplete(Handover handover) {
    if (handover.unasked.isEmpty() && handover.requests.isEmpty() && removeHandover(handover)) {
      handover.appendBarrier.run();
    }
  }

  private void handleMessage(String server, ReceiptMessage message) {
    switch (message) {
      case ReceiptMessage.Request request -> answerRequest(server, request);
      case ReceiptMessage.Page page -> applyPage(page);
    }
  }

  /** Except in a prefetch, answers only after the deleting barrier, since verdicts stop there. */
  private void answerRequest(String server, ReceiptMessage.Request request) {
    Partition deleted = partitions.get(request.deletedId());
    if (deleted == null || (!request.isPrefetch() && deleted.getRevision() < request.revision())) {
      return;
    }
    if (recentLargeRequests.contains(request)) {
      return;
    }
    ReceiptMessage.Page page =
        pages.readPage(deleted, request, () -> answerRequest(server, request));
    if (page == null) {
      return;
    }
    if (page.lastId() != null
        || page.windows().size()
            >= ReceiptPages.MAX_PAGE_RECEIPT_COUNT / Partitions.RECEIPT_WINDOW) {
      recentLargeRequests.add(request);
      loop.schedule(BACKOFF.maxNanos(), () -> recentLargeRequests.remove(request));
    }
    deleted
        .getLog()
        .getWriter()
        .runAfterCommit(() -> endpoint.send(server, Network.Lane.LIVE, page));
  }

  private void applyPage(ReceiptMessage.Page page) {
    ReceiptMessage.Request request = page.request();
    Handover handover = findWaitingHandover(request);
    if (handover == null) {
      return;
    }
    Transfer transfer = handover.transfer;
    int index = getIndex(request.deletedId());
    if (page.successors() != null) {
      transfer.successorsByIndex.put(
          index,
          new Successors(
              BitSet.valueOf(page.successors()), request.copiedVersion(), page.version()));
    }
    handover.versions.putIfAbsent(index, page.version());
    if (!handover.asksAll && !page.deletedLayout().isEquivalentTo(request.successorLayout())) {
      askAllPartitions(handover);
      handover.unasked.clear(index);
      transfer.queue.add(handover);
    }
    if (!page.windows().isEmpty()) {
      ReceiptPages.appendWindows(
          handover.partition,
          page,
          page.isReplacement() && !handover.isForced && !handover.isInherited);
    }
    String lastId = page.lastId();
    if (lastId == null) {
      handover.requests.remove(index);
      transfer.inFlightCount--;
      finishIfComplete(handover);
    } else {
      startRequest(handover, index, lastId, BACKOFF.maxNanos());
    }
    sendQueued(transfer);
  }

  static int getIndex(long partitionId) {
    return (int) (partitionId - FlowNode.getNodeKey(partitionId));
  }
}
