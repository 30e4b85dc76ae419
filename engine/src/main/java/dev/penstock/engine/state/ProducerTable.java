package dev.penstock.engine.state;

import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.entry.PartitionLayout;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest receipts of each producer of one partition. A producer can have three more windows,
 * under prefixed ids: its rejected requests, those that a deleted ingestor of the same name
 * accepted, and the sequences that it has skipped after a restore.
 */
public final class ProducerTable {
  /** The origin of a receipt that this partition has given. */
  public static final long OWN_ORIGIN = 0;

  /** The origin of a replaced ingestor's verdict whose record ids version 0.1.0 did not copy. */
  public static final long LOST_ORIGIN = -1;

  /** Precedes a producer id in the id of its window from a deleted ingestor. */
  public static final String INHERITED_PREFIX = "i:";

  /** Precedes a producer id in the id of its window of skipped sequences. */
  public static final String SKIPPED_PREFIX = "s:";

  private static final List<String> WINDOW_PREFIXES =
      List.of(INHERITED_PREFIX, Partitions.REJECTION_PREFIX, SKIPPED_PREFIX);

  private static final int ENCODED_RECEIPT_BYTES = 24;
  private static final int RECEIPT_MEMORY_BYTES = 72;

  /** A map entry, the id's headers and an empty window. */
  private static final int WINDOW_MEMORY_BYTES = 176;

  /**
   * What the receipts with one schema index have in common.
   *
   * @param originId the partition to which their record numbers belong
   * @param formerLayout that partition's layout, if it is not the layout of this one
   */
  public record ReceiptContext(
      Schema schema,
      long originId,
      @Nullable PartitionLayout formerLayout,
      Map<String, String> options) {}

  /** The receipts of one request are adjacent. Only a former layout gives it more than one. */
  private static final class Window {
    final ReceiptQueue receipts = new ReceiptQueue();
    int requestCount;
    long lastUseNanos;
  }

  /** The least recently used first, except for some time after a replay of a checkpoint. */
  private final LinkedHashMap<String, Window> windows = new LinkedHashMap<>();

  private final TreeMap<Integer, ReceiptContext> contexts = new TreeMap<>();
  private long receiptCount;
  private long latestUseNanos;
  private long idLength;
  private int prefixedWindowCount;

  /** Returns the id that the source chose, or that a server gave it, for the id of any window. */
  public static String getProducerId(String windowId) {
    for (String prefix : WINDOW_PREFIXES) {
      if (windowId.startsWith(prefix)) {
        return windowId.substring(prefix.length());
      }
    }
    return windowId;
  }

  /** Returns whether a later ingestor of the same name can get retries for this window. */
  public static boolean outlivesIngestor(String windowId) {
    return getProducerId(windowId).startsWith(Partitions.HTTP_PRODUCER_PREFIX);
  }

  /** Returns the producer's latest sequence, or -1. */
  public long getLastSequence(String producerId) {
    Window window = windows.get(producerId);
    return window == null ? -1 : window.receipts.getLastSequence();
  }

  /** Returns the highest sequence of a window whose sequences may have restarted, or -1. */
  public long getMaxSequence(String windowId) {
    return listReceipts(windowId).stream().mapToLong(Receipt::sequence).max().orElse(-1);
  }

  public @Nullable Receipt findLastReceipt(String windowId) {
    Window window = windows.get(windowId);
    return window == null ? null : window.receipts.getReceipt(window.receipts.getSize() - 1);
  }

  /** Returns a window's receipts, oldest first. */
  public List<Receipt> listReceipts(String windowId) {
    Window window = windows.get(windowId);
    return window == null ? List.of() : window.receipts.listReceipts();
  }

  /** Returns the number of requests in a window, which is at most {@code RECEIPT_WINDOW}. */
  public int getRequestCount(String windowId) {
    Window window = windows.get(windowId);
    return window == null ? 0 : window.requestCount;
  }

  /** Returns the latest time at which any window was used, or 0. */
  public long getLatestUseNanos() {
    return latestUseNanos;
  }

  public boolean hasPrefixedWindows() {
    return prefixedWindowCount > 0;
  }

  public ReceiptContext getContext(int schemaIndex) {
    return Objects.requireNonNull(contexts.get(schemaIndex));
  }

  /** Returns the index of {@code context}. A new one is applied, and added to {@code updates}. */
  public int registerContext(ReceiptContext context, List<StateUpdate> updates) {
    for (Map.Entry<Integer, ReceiptContext> entry : contexts.descendingMap().entrySet()) {
      if (entry.getValue().originId() == context.originId() && entry.getValue().equals(context)) {
        return entry.getKey();
      }
    }
    int index = contexts.isEmpty() ? 0 : contexts.lastKey() + 1;
    contexts.put(index, context);
    captureContext(index, context, updates);
    return index;
  }

  public List<String> listWindowIds() {
    return new ArrayList<>(windows.keySet());
  }

  /** Returns the ids of the windows that were last used at or after {@code epochNanos}. */
  public List<String> listUsedWindowIds(long epochNanos) {
    return windows.entrySet().stream()
        .filter(entry -> entry.getValue().lastUseNanos >= epochNanos)
        .map(Map.Entry::getKey)
        .toList();
  }

  public int getWindowCount() {
    return windows.size();
  }

  public boolean hasWindow(Predicate<String> idPredicate) {
    return windows.keySet().stream().anyMatch(idPredicate);
  }

  /** Returns whether the window exists and was last used before {@code epochNanos}. */
  public boolean isIdle(String windowId, long epochNanos) {
    Window window = windows.get(windowId);
    return window != null && window.lastUseNanos < epochNanos;
  }

  /** Returns up to {@code maxCount} windows that were last used before {@code epochNanos}. */
  public List<String> listIdleWindowIds(long epochNanos, int maxCount) {
    return windows.entrySet().stream()
        .takeWhile(entry -> entry.getValue().lastUseNanos < epochNanos)
        .limit(maxCount)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the update that restores a window, or its absence. */
  public StateUpdate.ProducerWindow captureWindow(String windowId) {
    Window window = windows.get(windowId);
    return new StateUpdate.ProducerWindow(
        windowId, window == null ? 0 : window.lastUseNanos, listReceipts(windowId));
  }

  /** Returns the approximate heap size. */
  public long getMemoryBytes() {
    return (long) windows.size() * WINDOW_MEMORY_BYTES
        + idLength
        + receiptCount * RECEIPT_MEMORY_BYTES;
  }

  /** Returns the approximate size of a checkpoint. */
  long getSizeBytes() {
    return idLength + receiptCount * ENCODED_RECEIPT_BYTES;
  }

  void putSchema(StateUpdate.ReceiptSchema update) {
    contexts.putIfAbsent(
        update.index(), new ReceiptContext(update.schema(), OWN_ORIGIN, null, update.options()));
  }

  void putOrigin(StateUpdate.ReceiptOrigin update) {
    ReceiptContext old = getContext(update.schemaIndex());
    contexts.put(
        update.schemaIndex(),
        new ReceiptContext(old.schema(), update.originId(), old.formerLayout(), old.options()));
  }

  void putLayout(StateUpdate.ReceiptLayout update) {
    ReceiptContext old = getContext(update.schemaIndex());
    contexts.put(
        update.schemaIndex(),
        new ReceiptContext(old.schema(), old.originId(), update.layout(), old.options()));
  }

  void addReceipt(String windowId, Receipt receipt, long nowNanos) {
    addReceipt(useWindow(windowId, nowNanos), receipt);
  }

  void putWindow(StateUpdate.ProducerWindow update) {
    String windowId = update.producerId();
    Window window = useWindow(windowId, update.lastUseNanos());
    receiptCount -= window.receipts.getSize();
    window.receipts.clear();
    window.requestCount = 0;
    for (Receipt receipt : update.receipts()) {
      addReceipt(window, receipt);
    }
    if (update.receipts().isEmpty()) {
      windows.remove(windowId);
      countWindow(windowId, -1);
    }
  }

  void captureContexts(List<StateUpdate> updates) {
    contexts.forEach((index, context) -> captureContext(index, context, updates));
  }

  private Window useWindow(String windowId, long nowNanos) {
    Window window = windows.get(windowId);
    if (window == null) {
      window = new Window();
      windows.put(windowId, window);
      countWindow(windowId, 1);
    } else if (window.lastUseNanos != nowNanos) {
      windows.putLast(windowId, window);
    }
    window.lastUseNanos = nowNanos;
    latestUseNanos = Math.max(latestUseNanos, nowNanos);
    return window;
  }

  private void addReceipt(Window window, Receipt receipt) {
    ReceiptQueue receipts = window.receipts;
    if (receipts.getSize() == 0
        || !receipts.belongsTo(receipts.getSize() - 1, receipt.sequence(), receipt.contentHash())) {
      window.requestCount++;
    }
    receipts.addLast(receipt);
    receiptCount++;
    if (window.requestCount > Partitions.RECEIPT_WINDOW) {
      window.requestCount--;
      receiptCount -= receipts.removeFirstRequest();
    }
  }

  private void countWindow(String windowId, int delta) {
    idLength += (long) delta * windowId.length();
    if (getProducerId(windowId).length() < windowId.length()) {
      prefixedWindowCount += delta;
    }
  }

  private static void captureContext(int index, ReceiptContext context, List<StateUpdate> updates) {
    updates.add(new StateUpdate.ReceiptSchema(index, context.schema(), context.options()));
    if (context.originId() != OWN_ORIGIN) {
      updates.add(new StateUpdate.ReceiptOrigin(index, context.originId()));
    }
    if (context.formerLayout() != null) {
      updates.add(new StateUpdate.ReceiptLayout(index, context.formerLayout()));
    }
  }
}
