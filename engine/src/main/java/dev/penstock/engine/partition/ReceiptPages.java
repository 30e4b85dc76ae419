package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.entry.PartitionLayout;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.ReceiptMessage;
import dev.penstock.engine.protocol.ReceiptMessage.TableVersion;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the pages of a {@link ReceiptHandover} from one partition, and appends them to another. */
final class ReceiptPages {
  static final int MAX_PAGE_RECEIPT_COUNT = 4096;
  private static final int MIN_PAGE_RECEIPT_COUNT = 256;
  private static final long SNAPSHOT_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code windowCount} is -1 in a prefetch, which needs no window that is added meanwhile. */
  private record SnapshotKey(
      ProducerTable producers,
      PartitionLayout successorLayout,
      TableVersion copiedVersion,
      int windowCount) {}

  /** The windows that a partition had at {@code version}. */
  private static final class Snapshot {
    final TableVersion version;
    final Map<ReceiptMessage.Request, Runnable> waitersByRequest = new LinkedHashMap<>();

    /** Null while the worker sorts the ids. */
    @Nullable HandoverIndex index;

    boolean wasRead;

    Snapshot(TableVersion version) {
      this.version = version;
    }
  }

  private final EventLoop loop;
  private final Map<SnapshotKey, Snapshot> snapshots = new HashMap<>();
  private @Nullable Worker indexWorker;

  ReceiptPages(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns null if the ids are not sorted yet, and runs {@code onSorted} once they are. */
  ReceiptMessage.@Nullable Page readPage(
      Partition deleted, ReceiptMessage.Request request, Runnable onSorted) {
    LogState state = deleted.getLog().getWriter().getState();
    ProducerTable producers = state.getPartition().getProducers();
    PartitionLayout layout = deleted.getSettings().layout();
    boolean hasSameLayout = layout.isEquivalentTo(request.successorLayout());
    Snapshot snapshot = getSnapshot(state, request, hasSameLayout);
    snapshot.wasRead = true;
    HandoverIndex handoverIndex = snapshot.index;
    if (handoverIndex == null) {
      snapshot.waitersByRequest.put(request, onSorted);
      return null;
    }
    Iterator<String> windowIds =
        handoverIndex
            .listIds(ReceiptHandover.getIndex(request.successorId()), request.afterId())
            .iterator();
    Map<Integer, ProducerTable.ReceiptContext> contexts = new TreeMap<>();
    List<StateUpdate.ProducerWindow> windows = new ArrayList<>();
    String lastId = null;
    // All successors read at once, and the partition's requests wait behind one page of each.
    int maxCount =
        hasSameLayout
            ? MAX_PAGE_RECEIPT_COUNT
            : Math.max(
                MIN_PAGE_RECEIPT_COUNT,
                MAX_PAGE_RECEIPT_COUNT / request.successorLayout().partitionCount());
    for (int receiptCount = 0; windowIds.hasNext() && receiptCount < maxCount; ) {
      lastId = windowIds.next();
      List<Receipt> receipts = listNewReceipts(producers, lastId, request.copiedVersion());
      receiptCount += Math.max(1, receipts.size());
      if (!receipts.isEmpty()) {
        windows.add(new StateUpdate.ProducerWindow(lastId, 0, receipts));
      }
      for (Receipt receipt : receipts) {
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
    long deletedRevision = state.getPartition().getDeletedRevision();
    return new ReceiptMessage.Page(
        request,
        layout,
        deletedRevision == 0 || deletedRevision == request.revision(),
        contexts,
        windows,
        hasSameLayout ? null : handoverIndex.encodeSuccessors(),
        snapshot.version,
        windowIds.hasNext() ? lastId : null);
  }

  private Snapshot getSnapshot(
      LogState state, ReceiptMessage.Request request, boolean hasSameLayout) {
    ProducerTable producers = state.getPartition().getProducers();
    return snapshots.computeIfAbsent(
        new SnapshotKey(
            producers,
            request.successorLayout(),
            request.copiedVersion(),
            request.isPrefetch() ? -1 : producers.getWindowCount()),
        key -> {
          List<String> ids =
              producers.listUsedWindowIds(request.copiedVersion().useNanos()).stream()
                  .filter(id ->
                      ProducerTable.outlivesIngestor(id)
                          || (!hasSameLayout && mayGetNativeRetry(producers, id)))
                  .toList();
          Snapshot snapshot =
              new Snapshot(
                  new TableVersion(
                      producers.getLatestUseNanos(),
                      state.getStream(request.deletedId()).head().nextRecordNumber()));
          int successorCount = hasSameLayout ? 1 : request.successorLayout().partitionCount();
          Supplier<HandoverIndex> indexer =
              () -> new HandoverIndex(ids, successorCount, id -> getSuccessorWindowId(request, id));
          if (ids.size() <= MAX_PAGE_RECEIPT_COUNT) {
            snapshot.index = indexer.get();
          } else {
            buildIndex(key, snapshot, indexer);
          }
          scheduleExpiry(key, snapshot);
          return snapshot;
        });
  }

  /** After a failure, a repeated request starts again. */
  private void buildIndex(SnapshotKey key, Snapshot snapshot, Supplier<HandoverIndex> indexer) {
    if (indexWorker == null) {
      indexWorker = loop.createWorker("receipt-index");
    }
    indexWorker.submit(
        indexer::get,
        index -> {
          snapshot.index = index;
          List<Runnable> waiters = List.copyOf(snapshot.waitersByRequest.values());
          snapshot.waitersByRequest.clear();
          waiters.forEach(Runnable::run);
        },
        _ -> snapshots.remove(key, snapshot));
  }

  private void scheduleExpiry(SnapshotKey key, Snapshot snapshot) {
    loop.schedule(
        SNAPSHOT_IDLE_NANOS,
        () -> {
          if (snapshot.wasRead) {
            snapshot.wasRead = false;
            scheduleExpiry(key, snapshot);
          } else {
            snapshots.remove(key, snapshot);
          }
        });
  }

  /**
   * A native producer sends to new partitions only once it has all answers from the former ones.
   */
  private static boolean mayGetNativeRetry(ProducerTable producers, String windowId) {
    if (!windowId.startsWith(Partitions.FORMER_PARTITION_PREFIX)) {
      return windowId.startsWith(Partitions.NATIVE_PRODUCER_PREFIX);
    }
    return producers.getRequestCount(
            windowId.substring(windowId.indexOf(Partitions.NATIVE_PRODUCER_PREFIX)))
        == 0;
  }

  /** A native producer has a sequence for each partition. */
  private static String getSuccessorWindowId(ReceiptMessage.Request request, String windowId) {
    return windowId.startsWith(Partitions.NATIVE_PRODUCER_PREFIX)
        ? Partitions.getFormerProducerId(request.deletedId(), windowId)
        : windowId;
  }

  /** Rejections, skipped sequences and inherited receipts have no records in this partition. */
  private static List<Receipt> listNewReceipts(
      ProducerTable producers, String windowId, TableVersion copiedVersion) {
    return producers.listReceipts(windowId).stream()
        .filter(receipt ->
            receipt.firstRecordNumber() >= copiedVersion.recordNumber()
                || windowId.startsWith(Partitions.REJECTION_PREFIX)
                || windowId.startsWith(ProducerTable.SKIPPED_PREFIX)
                || producers.getContext(receipt.schemaIndex()).originId()
                    != ProducerTable.OWN_ORIGIN)
        .toList();
  }

  /**
   * Except in an unforced replacement, a producer may already have a window here, so the inherited
   * one is kept apart.
   */
  static void appendWindows(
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
      String id = getSuccessorWindowId(page.request(), window.producerId());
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
}
