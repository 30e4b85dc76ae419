package dev.penstock.engine.partition;

import dev.penstock.core.Backoff;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.entry.PartitionLayout;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.ReceiptMessage;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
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
 * <p>After a forced activation, a partition serves without them, and copies them once it can.
 */
final class ReceiptHandover {
  private static final Backoff BACKOFF = Backoff.ofMillis(2, 250);
  private static final long TRANSFER_CACHE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long INDEX_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long FORCED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_PAGE_RECEIPT_COUNT = 4096;

  /** The unanswered requests of one server for one new ingestor. */
  private static final int MAX_IN_FLIGHT_COUNT = 64;

  /** A new partition or ingestor, and the deleted ingestor from which it copies. */
  private record CopyKey(long successorId, long deletedKey) {}

  /** The progress of one new partition. */
  private static final class Handover {
    final Partition partition;
    final Runnable appendBarrier;
    final Transfer transfer;

    /** The indexes of the deleted partitions that it has yet to ask. */
    final BitSet unasked = new BitSet();

    /** The unanswered request to each deleted partition, by its index. */
    final Map<Integer, ReceiptMessage.Request> requests = new HashMap<>();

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
    final Map<Integer, BitSet> successorsByIndex = new HashMap<>();

    final SequencedSet<Handover> queue = new LinkedHashSet<>();
    int inFlightCount;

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
  private final Map<ProducerTable, HandoverIndex> indexesByTable = new HashMap<>();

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
    endpoint = network.openEndpoint(ReceiptMessage.class, this::handleMessage);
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
    if (deletedKey == 0) {
      onCopied.run();
    } else if (!getHandovers(logId).containsKey(deletedKey)) {
      Handover handover =
          addHandover(partition, deletedKey, () -> createTransfer(change, deletedKey), onCopied);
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
        Handover running = getHandovers(logId).get(key);
        Handover handover =
            running != null
                ? running
                : addHandover(
                    partition,
                    key,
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
        && ProducerTable.outlivesIngestor(request.producerId())
        && getHandovers(request.partitionId()).values().stream()
            .anyMatch(handover -> handover.delaysRequests);
  }

  void cancelHandover(long logId) {
    forcedKeysByPartition.remove(logId);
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
      Supplier<Transfer> transferFactory,
      Runnable appendBarrier) {
    long logId = partition.getLog().getLogId();
    Transfer transfer =
        transfersByIngestor.computeIfAbsent(
            new CopyKey(FlowNode.getNodeKey(logId), deletedKey),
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
      BitSet successors = transfer.successorsByIndex.get(index);
      if (successors == null || successors.get(getIndex(handover.partition.getLog().getLogId()))) {
        transfer.inFlightCount++;
        // Only a partition whose deleting barrier has not committed ignores a request.
        startRequest(
            handover, index, "", successors == null ? BACKOFF.minNanos() : BACKOFF.maxNanos());
      }
    }
  }

  private void startRequest(Handover handover, int index, String afterId, long retryNanos) {
    ReceiptMessage.Request request =
        new ReceiptMessage.Request(
            handover.transfer.deletedKey + index,
            handover.partition.getLog().getLogId(),
            handover.partition.getSettings().layout(),
            handover.transfer.revision,
            afterId);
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

  /** Answers only after the deleting barrier has committed, since verdicts stop there. */
  private void answerRequest(String server, ReceiptMessage.Request request) {
    Partition deleted = partitions.get(request.deletedId());
    if (deleted == null || deleted.getDurableRevision() < request.revision()) {
      return;
    }
    if (recentLargeRequests.contains(request)) {
      return;
    }
    ReceiptMessage.Page page = readPage(deleted, request);
    if (page.windows().size() >= MAX_PAGE_RECEIPT_COUNT / Partitions.RECEIPT_WINDOW) {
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
      transfer.successorsByIndex.put(index, BitSet.valueOf(page.successors()));
    }
    if (!handover.asksAll && !page.deletedLayout().isEquivalentTo(request.successorLayout())) {
      askAllPartitions(handover);
      handover.unasked.clear(index);
      transfer.queue.add(handover);
    }
    if (page.windows().isEmpty()) {
      handover.requests.remove(index);
      transfer.inFlightCount--;
      finishIfComplete(handover);
    } else {
      startRequest(handover, index, page.windows().getLast().producerId(), BACKOFF.maxNanos());
      appendWindows(
          handover.partition,
          page,
          page.isReplacement() && !handover.isForced && !handover.isInherited);
    }
    sendQueued(transfer);
  }

  private HandoverIndex getHandoverIndex(ProducerTable producers, int successorCount) {
    HandoverIndex known = indexesByTable.get(producers);
    if (known != null && known.isCurrent(producers, successorCount)) {
      return known;
    }
    HandoverIndex index = new HandoverIndex(producers.listWindowIds(), successorCount);
    indexesByTable.put(producers, index);
    loop.schedule(INDEX_LIFETIME_NANOS, () -> indexesByTable.remove(producers, index));
    return index;
  }

  private ReceiptMessage.Page readPage(Partition deleted, ReceiptMessage.Request request) {
    LogState state = deleted.getLog().getWriter().getState();
    ProducerTable producers = state.getPartition().getProducers();
    PartitionLayout layout = deleted.getSettings().layout();
    boolean hasSameLayout = layout.isEquivalentTo(request.successorLayout());
    int successorCount = hasSameLayout ? 1 : request.successorLayout().partitionCount();
    HandoverIndex ids = getHandoverIndex(producers, successorCount);
    Iterator<String> windowIds =
        ids.listIds(getIndex(request.successorId()), request.afterId()).iterator();
    Map<Integer, ProducerTable.ReceiptContext> contexts = new TreeMap<>();
    List<StateUpdate.ProducerWindow> windows = new ArrayList<>();
    for (int receiptCount = 0; windowIds.hasNext() && receiptCount < MAX_PAGE_RECEIPT_COUNT; ) {
      windows.add(producers.captureWindow(windowIds.next()));
      receiptCount += windows.getLast().receipts().size();
      for (Receipt receipt : windows.getLast().receipts()) {
        contexts.computeIfAbsent(
            receipt.schemaIndex(),
            index -> {
              ProducerTable.ReceiptContext own = producers.getContext(index);
              return new ProducerTable.ReceiptContext(
                  own.schema(),
                  own.originId() == ProducerTable.OWN_ORIGIN ? request.deletedId() : own.originId(),
                  own.formerLayout() != null || hasSameLayout ? own.formerLayout() : layout,
                  own.options());
            });
      }
    }
    boolean isReplacement =
        state.getPartition().getDeletedRevision() == 0
            || state.getPartition().getDeletedRevision() == request.revision();
    return new ReceiptMessage.Page(
        request,
        layout,
        isReplacement,
        contexts,
        windows,
        hasSameLayout ? null : ids.encodeSuccessors());
  }

  /**
   * Except in an unforced replacement, a producer may already have a window here, so the inherited
   * one is kept apart.
   */
  private static void appendWindows(
      Partition partition, ReceiptMessage.Page page, boolean continuesSequences) {
    LogWriter writer = partition.getLog().getWriter();
    ProducerTable producers = writer.getState().getPartition().getProducers();
    List<StateUpdate> updates = new ArrayList<>();
    Map<Integer, Integer> indexes = new HashMap<>();
    page.contexts()
        .forEach(
            (index, context) -> indexes.put(index, producers.registerContext(context, updates)));
    Map<String, StateUpdate.ProducerWindow> merged = new LinkedHashMap<>();
    for (StateUpdate.ProducerWindow window : page.windows()) {
      String id = window.producerId();
      if (!continuesSequences && id.startsWith(Partitions.HTTP_PRODUCER_PREFIX)) {
        id = ProducerTable.INHERITED_PREFIX + id;
      }
      StateUpdate.ProducerWindow known = merged.computeIfAbsent(id, producers::captureWindow);
      Set<Receipt> receipts = new LinkedHashSet<>(known.receipts());
      window
          .receipts()
          .forEach(receipt ->
              receipts.add(
                  receipt.copyWithSchemaIndex(
                      Objects.requireNonNull(indexes.get(receipt.schemaIndex())))));
      merged.put(
          id,
          new StateUpdate.ProducerWindow(
              id,
              partition.getReceiptClock().getNowNanos(),
              sortReceipts(receipts, id.startsWith(ProducerTable.INHERITED_PREFIX))));
    }
    updates.addAll(merged.values());
    writer.appendUpdates(updates, true);
  }

  /** Puts the oldest request first, and keeps the receipts of each request together. */
  private static List<Receipt> sortReceipts(Set<Receipt> receipts, boolean mayHaveRestarted) {
    Map<List<Long>, List<Receipt>> requests =
        receipts.stream()
            .collect(
                Collectors.groupingBy(
                    receipt -> List.of(receipt.sequence(), receipt.contentHash()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return requests.values().stream()
        .sorted(
            Comparator.comparingLong(
                    (List<Receipt> request) -> mayHaveRestarted ? request.getFirst().revision() : 0)
                .thenComparingLong(request -> request.getFirst().sequence()))
        .flatMap(List::stream)
        .toList();
  }

  private static int getIndex(long partitionId) {
    return (int) (partitionId - FlowNode.getNodeKey(partitionId));
  }
}
