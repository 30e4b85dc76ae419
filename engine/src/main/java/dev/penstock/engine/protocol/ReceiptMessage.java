package dev.penstock.engine.protocol;

import dev.penstock.core.data.Schema;
import dev.penstock.engine.entry.Receipt;
import java.util.List;

/** The protocol by which a partition passes its receipts to the ingestor that replaces it. */
public sealed interface ReceiptMessage {
  /** Asks a partition that {@code revision} deletes for the producers after {@code afterId}. */
  record Request(long deletedId, long successorId, long revision, String afterId)
      implements ReceiptMessage {}

  /**
   * The answer to {@code request}.
   *
   * @param keyField the key of the deleted ingestor
   * @param receipts in the order of their producer ids; none after the last
   */
  record Page(Request request, String keyField, List<LatestReceipt> receipts)
      implements ReceiptMessage {}

  /** A producer's latest receipt, and the partition that its record numbers belong to. */
  record LatestReceipt(
      String producerId, long lastUseNanos, Receipt receipt, Schema schema, long originId) {}
}
