package dev.penstock.engine.state;

import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The latest receipts of each producer of one partition. */
public final class ProducerTable {
  /** The origin of a receipt that this partition has given. */
  public static final long OWN_ORIGIN = 0;

  /** The origin of a replaced ingestor's verdict whose record ids are unknown. */
  public static final long LOST_ORIGIN = -1;

  /** A producer that has appended nothing for this long, in ingest time, is forgotten. */
  private static final long EXPIRY_NANOS = TimeUnit.DAYS.toNanos(7);

  /**
   * Above this many producers, as from a source with a new id for each request, they expire early.
   */
  private static final int MAX_RETAINED_PRODUCER_COUNT = 100_000;

  private static final long EARLY_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final int ESTIMATED_RECEIPT_BYTES = 24;

  private static final class Window {
    final ArrayDeque<Receipt> receipts = new ArrayDeque<>(2);
    long lastUseNanos;
  }

  private final Map<String, Window> windows = new HashMap<>();
  private final TreeMap<Integer, Schema> schemas = new TreeMap<>();
  private final TreeMap<Integer, Long> originIds = new TreeMap<>();
  private long receiptCount;

  /** Returns the producer's latest sequence, or -1. */
  public long getLastSequence(String producerId) {
    Window window = windows.get(producerId);
    return window == null ? -1 : window.receipts.getLast().sequence();
  }

  public @Nullable Receipt findReceipt(String producerId, long sequence) {
    Window window = windows.get(producerId);
    return window == null
        ? null
        : window.receipts.stream()
            .filter(receipt -> receipt.sequence() == sequence)
            .findAny()
            .orElse(null);
  }

  public Schema getSchema(int index) {
    return Objects.requireNonNull(schemas.get(index));
  }

  /** Returns the partition to which the record numbers of receipts with this index belong. */
  public long getOriginId(int schemaIndex) {
    return originIds.getOrDefault(schemaIndex, OWN_ORIGIN);
  }

  /**
   * Returns the index of a schema and origin. A new one is applied, and added to {@code updates}.
   */
  public int registerSchema(Schema schema, long originId, List<StateUpdate> updates) {
    for (Map.Entry<Integer, Schema> entry : schemas.descendingMap().entrySet()) {
      if (entry.getValue().equals(schema) && getOriginId(entry.getKey()) == originId) {
        return entry.getKey();
      }
    }
    int index = schemas.size();
    schemas.put(index, schema);
    updates.add(new StateUpdate.ReceiptSchema(index, schema));
    if (originId != OWN_ORIGIN) {
      originIds.put(index, originId);
      updates.add(new StateUpdate.ReceiptOrigin(index, originId));
    }
    return index;
  }

  void putOrigin(StateUpdate.ReceiptOrigin update) {
    originIds.put(update.schemaIndex(), update.originId());
  }

  void putSchema(StateUpdate.ReceiptSchema update) {
    schemas.put(update.index(), update.schema());
  }

  void addReceipt(String producerId, Receipt receipt, long nowNanos) {
    Window window = windows.computeIfAbsent(producerId, _ -> new Window());
    window.lastUseNanos = nowNanos;
    window.receipts.addLast(receipt);
    if (window.receipts.size() > Partitions.RECEIPT_WINDOW) {
      window.receipts.removeFirst();
    } else {
      receiptCount++;
    }
  }

  void putWindow(StateUpdate.ProducerWindow update) {
    Window previous = windows.remove(update.producerId());
    receiptCount -= previous == null ? 0 : previous.receipts.size();
    update
        .receipts()
        .forEach(receipt -> addReceipt(update.producerId(), receipt, update.lastUseNanos()));
  }

  long getSizeBytes() {
    return receiptCount * ESTIMATED_RECEIPT_BYTES;
  }

  public List<String> listProducerIds() {
    return new ArrayList<>(windows.keySet());
  }

  void captureSchemas(List<StateUpdate> updates) {
    schemas.forEach((index, schema) -> updates.add(new StateUpdate.ReceiptSchema(index, schema)));
    originIds.forEach((index, id) -> updates.add(new StateUpdate.ReceiptOrigin(index, id)));
  }

  /** Returns the update that restores the producer, or that removes it if it has expired. */
  public StateUpdate.ProducerWindow captureWindow(String producerId, long nowNanos) {
    Window window = windows.get(producerId);
    long expiryNanos =
        windows.size() > MAX_RETAINED_PRODUCER_COUNT ? EARLY_EXPIRY_NANOS : EXPIRY_NANOS;
    return window == null || nowNanos - window.lastUseNanos > expiryNanos
        ? new StateUpdate.ProducerWindow(producerId, 0, List.of())
        : new StateUpdate.ProducerWindow(
            producerId, window.lastUseNanos, List.copyOf(window.receipts));
  }
}
