package dev.penstock.engine.protocol;

import dev.penstock.engine.entry.PartitionLayout;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.state.ProducerTable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The protocol by which a deleted partition passes its receipts to the next ingestor of its name.
 */
public sealed interface ReceiptMessage {
  /**
   * A point in a partition's history. Each later update of a window is a use from {@code useNanos}
   * on, and each later request has records from {@code recordNumber} on.
   */
  record TableVersion(long useNanos, long recordNumber) {
    public static final TableVersion INITIAL = new TableVersion(0, 0);
  }

  /**
   * Asks for the windows after {@code afterId} that a partition created by {@code revision} needs.
   *
   * @param isPrefetch whether a partition that is still open may answer
   * @param copiedVersion the successor has the receipts up to here
   */
  record Request(
      long deletedId,
      long successorId,
      PartitionLayout successorLayout,
      long revision,
      String afterId,
      boolean isPrefetch,
      TableVersion copiedVersion)
      implements ReceiptMessage {}

  /**
   * The answer to {@code request}.
   *
   * @param isReplacement whether the request's revision also deleted the ingestor
   * @param contexts by the schema indexes of the receipts, with each origin set
   * @param windows in the order of their ids
   * @param successors a bit for the index of each new partition that gets any windows; null if the
   *     layouts are equivalent
   * @param version this page and the later ones have the receipts up to here
   * @param lastId the {@code afterId} of the next page; null if there is none
   */
  record Page(
      Request request,
      PartitionLayout deletedLayout,
      boolean isReplacement,
      Map<Integer, ProducerTable.ReceiptContext> contexts,
      List<StateUpdate.ProducerWindow> windows,
      byte @Nullable [] successors,
      TableVersion version,
      @Nullable String lastId)
      implements ReceiptMessage {}
}
