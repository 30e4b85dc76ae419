package dev.penstock.engine.partition;

import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.ProducerTable;
import java.util.List;

/**
 * Records one partition's receipts, and answers requests from them. Used only on the event loop.
 */
final class PartitionReceipts {
  private final ServingLog log;
  private final LogState state;

  PartitionReceipts(ServingLog log) {
    this.log = log;
    state = log.getWriter().getState();
  }

  /** Answers a request whose sequence is at most the producer's {@code lastSequence}. */
  AppendResult findResult(AppendRequest request, long lastSequence) {
    Receipt receipt = state.getProducers().findReceipt(request.producerId(), request.sequence());
    if (receipt != null && receipt.contentHash() == request.contentHash()) {
      return toAccepted(receipt);
    }
    String subject = "Sequence " + request.sequence() + " of producer " + request.producerId();
    return receipt == null
        ? new AppendResult.Refused(
            Reason.SEQUENCE_TOO_OLD,
            subject + " is below its latest sequence " + lastSequence + " and has no receipt",
            lastSequence)
        : new AppendResult.Refused(
            Reason.CONTENT_CONFLICT, subject + " was used for other content", lastSequence);
  }

  /** Adds the receipt of a new request to {@code updates}, and returns its answer. */
  AppendResult addReceipt(
      AppendRequest request,
      int rowCount,
      long firstRecordNumber,
      Schema schema,
      List<StateUpdate> updates) {
    int schemaIndex =
        state.getProducers().registerSchema(schema, ProducerTable.OWN_ORIGIN, updates);
    Receipt receipt =
        new Receipt(
            request.sequence(),
            request.contentHash(),
            firstRecordNumber,
            rowCount,
            state.getStream(log.getLogId()).barrierRevision(),
            schemaIndex);
    updates.add(new StateUpdate.Appended(request.producerId(), receipt));
    return toAccepted(receipt);
  }

  private AppendResult toAccepted(Receipt receipt) {
    Schema schema = state.getProducers().getSchema(receipt.schemaIndex());
    long originId = state.getProducers().getOriginId(receipt.schemaIndex());
    if (originId == ProducerTable.LOST_ORIGIN) {
      String detail =
          "Sequence %d was accepted, wholly or in part, before %s was replaced with another key or partition count; its receipts are lost"
              .formatted(receipt.sequence(), log.getItem().nodeId());
      return new AppendResult.Refused(Reason.RECEIPTS_LOST, detail, receipt.sequence());
    }
    return new AppendResult.Accepted(
        originId == ProducerTable.OWN_ORIGIN ? log.getLogId() : originId,
        receipt.firstRecordNumber(),
        receipt.rowCount(),
        receipt.revision(),
        schema);
  }
}
