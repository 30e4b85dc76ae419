package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Gives an ingestor the receipts of the HTTP producers of the last deleted one with its name, so
 * that a retry is not appended again. Each new partition copies them before its first barrier. The
 * change is pending until then, so the deleted logs still exist. Used only on the event loop.
 *
 * <p>If both ingestors map keys to partitions alike, partition i copies from partition i. Otherwise
 * the partition of a producer's verdicts copies that producer's receipts from all of them.
 */
final class ReceiptHandover {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long INDEX_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_PAGE_RECEIPT_COUNT = 4096;

  /**
   * {@code requests} holds the unanswered request to each deleted partition, and {@code unasked}
   * the partitions that have not had one.
   */
  private record Handover(
      Partition partition,
      Set<SliceItem.Location> unasked,
      Map<SliceItem.Location, ReceiptMessage.Request> requests,
      Runnable appendBarrier) {}

  private final EventLoop loop;
  private final Map<Long, Partition> partitions;
  private final Function<SliceItem.Location, String> primaryFinder;
  private final Network.Endpoint<ReceiptMessage> endpoint;
  private final Map<Long, Handover> handovers = new HashMap<>();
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

  /** Runs {@code appendBarrier} once a new partition has its predecessor's receipts, if any. */
  void runAfterHandover(
      SliceItem.PendingChange change, Partition partition, Runnable appendBarrier) {
    long logId = partition.getLog().getLogId();
    long replacedKey = change.replacedKeys().getOrDefault(FlowNode.getNodeKey(logId), 0L);
    List<SliceItem.Location> deleted =
        change.participants().stream()
            .filter(location -> FlowNode.getNodeKey(location.logId()) == replacedKey)
            .toList();
    if (deleted.isEmpty()) {
      appendBarrier.run();
    } else if (!handovers.containsKey(logId)) {
      boolean hasSameCount = deleted.size() == partition.getSettings().layout().partitionCount();
      Handover handover =
          new Handover(
              partition, new LinkedHashSet<>(deleted), new LinkedHashMap<>(), appendBarrier);
      deleted.stream()
          .filter(location -> !hasSameCount || getIndex(location.logId()) == getIndex(logId))
          .forEach(location -> putRequest(handover, location, change.revision(), ""));
      handovers.put(logId, handover);
      sendRequests(handover, MIN_RETRY_NANOS);
    }
  }

  void cancelHandover(long logId) {
    handovers.remove(logId);
  }

  private void sendRequests(Handover handover, long retryNanos) {
    if (isRunning(handover)) {
      handover.requests.keySet().forEach(location -> sendRequest(handover, location));
      loop.schedule(
          retryNanos, () -> sendRequests(handover, Math.min(MAX_RETRY_NANOS, 2 * retryNanos)));
    }
  }

  private void sendRequest(Handover handover, SliceItem.Location location) {
    endpoint.send(
        primaryFinder.apply(location),
        Network.Lane.LIVE,
        Objects.requireNonNull(handover.requests.get(location)));
  }

  /** An operator may have forced the first barrier. */
  private boolean isRunning(Handover handover) {
    return !handover.requests.isEmpty()
        && handover.partition.getRevision() == 0
        && handover.partition.equals(partitions.get(handover.partition.getLog().getLogId()));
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
      loop.schedule(MAX_RETRY_NANOS, () -> recentLargeRequests.remove(request));
    }
    deleted
        .getLog()
        .getWriter()
        .runAfterCommit(() -> endpoint.send(server, Network.Lane.LIVE, page));
  }

  private void applyPage(ReceiptMessage.Page page) {
    ReceiptMessage.Request request = page.request();
    Handover handover = handovers.get(request.successorId());
    if (handover == null || !isRunning(handover) || !handover.requests.containsValue(request)) {
      return;
    }
    SliceItem.Location location =
        handover.requests.keySet().stream()
            .filter(key -> key.logId() == request.deletedId())
            .findFirst()
            .orElseThrow();
    if (!page.deletedLayout().isEquivalentTo(request.successorLayout())) {
      for (SliceItem.Location other : List.copyOf(handover.unasked)) {
        putRequest(handover, other, request.revision(), "");
        sendRequest(handover, other);
      }
    }
    if (!page.windows().isEmpty()) {
      appendWindows(handover.partition, page);
      putRequest(handover, location, request.revision(), page.windows().getLast().producerId());
      sendRequest(handover, location);
      return;
    }
    handover.requests.remove(location);
    if (handover.requests.isEmpty()) {
      handovers.remove(request.successorId());
      handover.appendBarrier.run();
    }
  }

  private static void putRequest(
      Handover handover, SliceItem.Location location, long revision, String afterId) {
    handover.unasked.remove(location);
    handover.requests.put(
        location,
        new ReceiptMessage.Request(
            location.logId(),
            handover.partition.getLog().getLogId(),
            handover.partition.getSettings().layout(),
            revision,
            afterId));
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
    ProducerTable producers = state.getProducers();
    PartitionLayout layout = deleted.getSettings().layout();
    boolean hasSameLayout = layout.isEquivalentTo(request.successorLayout());
    int successorCount = hasSameLayout ? 1 : request.successorLayout().partitionCount();
    Iterator<String> windowIds =
        getHandoverIndex(producers, successorCount)
            .listIds((int) getIndex(request.successorId()), request.afterId())
            .iterator();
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
                  own.formerLayout() != null || hasSameLayout ? own.formerLayout() : layout);
            });
      }
    }
    boolean isReplacement =
        state.getDeletedRevision() == 0 || state.getDeletedRevision() == request.revision();
    return new ReceiptMessage.Page(request, layout, isReplacement, contexts, windows);
  }

  /** A producer's sequence continues in a replacement, and may restart in a later ingestor. */
  private static void appendWindows(Partition partition, ReceiptMessage.Page page) {
    LogWriter writer = partition.getLog().getWriter();
    ProducerTable producers = writer.getState().getProducers();
    List<StateUpdate> updates = new ArrayList<>();
    Map<Integer, Integer> indexes = new HashMap<>();
    page.contexts()
        .forEach(
            (index, context) -> indexes.put(index, producers.registerContext(context, updates)));
    Map<String, StateUpdate.ProducerWindow> merged = new LinkedHashMap<>();
    for (StateUpdate.ProducerWindow window : page.windows()) {
      String id = window.producerId();
      if (!page.isReplacement() && id.startsWith(Partitions.HTTP_PRODUCER_PREFIX)) {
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

  private static long getIndex(long partitionId) {
    return partitionId - FlowNode.getNodeKey(partitionId);
  }
}
