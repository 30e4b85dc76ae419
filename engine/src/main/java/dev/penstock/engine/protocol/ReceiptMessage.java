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
   * Asks for the windows after {@code afterId} that a partition created by {@code revision} needs.
   */
  record Request(
      long deletedId,
      long successorId,
      PartitionLayout successorLayout,
      long revision,
      String afterId)
      implements ReceiptMessage {}

  /**
   * The answer to {@code request}.
   *
   * @param isReplacement whether the request's revision also deleted the ingestor
   * @param contexts by the schema indexes of the receipts, with each origin set
   * @param windows in the order of their ids; none after the last
   * @param successors a bit for the index of each new partition that gets any windows; null if the
   *     layouts are equivalent, and from release 0.2.0
   */
  record Page(
      Request request,
      PartitionLayout deletedLayout,
      boolean isReplacement,
      Map<Integer, ProducerTable.ReceiptContext> contexts,
      List<StateUpdate.ProducerWindow> windows,
      byte @Nullable [] successors)
      implements ReceiptMessage {}
}
