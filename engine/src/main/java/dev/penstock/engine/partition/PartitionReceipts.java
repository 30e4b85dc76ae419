package dev.penstock.engine.partition;

import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.PartitionLayout;
import dev.penstock.engine.entry.Receipt;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.ProducerBudget.Pressure;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.slice.Barrier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Records one partition's receipts, answers requests from them, and removes the expired ones. Used
 * only on the event loop.
 */
final class PartitionReceipts {
  /**
   * Further rejections of one sequence under one schema are not stored: that schema repeats them.
   */
  private static final int MAX_REJECTIONS_PER_SCHEMA = 8;

  private final ReceiptClock clock;
  private final ServingLog log;
  private final ProducerTable producers;
  private final ProducerBudget budget;
  private final String pipeline;
  private final SkippedSequences skippedSequences;
  private final ProducerExpiry expiry;

  PartitionReceipts(
      ReceiptClock clock, ServingLog log, ProducerBudget budget, ProducerExpiry expiry) {
    this.expiry = expiry;
    this.clock = clock;
    this.log = log;
    this.budget = budget;
    producers = log.getWriter().getState().getPartition().getProducers();
    pipeline = NodeIds.getPipeline(log.getItem().nodeId());
    skippedSequences = new SkippedSequences(producers);
  }

  /** Returns whether sources may still send what a restore has lost. */
  boolean isRestoreRecent() {
    List<RestoreGap> gaps = log.getItem().restoreGaps();
    return !gaps.isEmpty() && !expiry.hasExpired(gaps.getLast().restoreNanos());
  }

  /**
   * Returns whether the request has been appended, or is older than one that has. A producer that
   * the partition of its verdicts has forgotten may restart its sequence, so the order of its
   * shares is that of their verdicts.
   */
  boolean isDuplicate(AppendRequest request, long lastSequence) {
    Receipt last =
        request.verdictOffset() == 0 ? null : producers.findLastReceipt(request.producerId());
    return (last == null || last.verdictOffset() == request.verdictOffset())
        ? request.sequence() <= lastSequence
        : request.verdictOffset() < last.verdictOffset();
  }

  /** Answers a request for which {@link #isDuplicate} holds. */
  AppendResult findResult(AppendRequest request, long lastSequence) {
    String producerId = request.producerId();
    AppendResult result = findAccepted(producerId, request);
    result = result == null ? findFinalResult(request) : result;
    if (result != null) {
      return result;
    }
    return createSequenceConflict(producerId, request, lastSequence);
  }

  private AppendResult createSequenceConflict(
      String windowId, AppendRequest request, long lastSequence) {
    OptionalLong rangeEnd = skippedSequences.findRangeEnd(request.producerId(), request.sequence());
    if (rangeEnd.isPresent()) {
      expiry.renewWindow(ProducerTable.SKIPPED_PREFIX + request.producerId());
      return new AppendResult.Refused(
          Reason.SEQUENCE_SKIPPED,
          "The sequence was skipped after a restore",
          rangeEnd.getAsLong());
    }
    String subject =
        "Sequence " + request.sequence() + " of producer " + getClientProducerId(request);
    List<Receipt> receipts = producers.listReceipts(windowId);
    if (receipts.stream().anyMatch(receipt -> receipt.sequence() == request.sequence())) {
      return new AppendResult.Refused(
          Reason.CONTENT_CONFLICT, subject + " was used for other content", lastSequence);
    }
    if (skippedSequences.mayBeInDroppedRange(
        request.producerId(), request.sequence(), getMinRecordNumber())) {
      return new AppendResult.Refused(
          Reason.SEQUENCE_UNKNOWN,
          subject + " has no receipt, and may be in a range that was skipped after a restore",
          lastSequence);
    }
    return new AppendResult.Refused(
        Reason.SEQUENCE_TOO_OLD,
        subject + " is below its latest sequence " + lastSequence + " and has no receipt",
        lastSequence);
  }

  /**
   * Returns the outcome of a request that was rejected, or whose sequence the producer has reached
   * at a deleted ingestor of this name; null for any other.
   */
  @Nullable AppendResult findFinalResult(AppendRequest request) {
    if (request.isDecided() || !producers.hasPrefixedWindows()) {
      return null;
    }
    String inheritedId = ProducerTable.INHERITED_PREFIX + request.producerId();
    long inheritedSequence = producers.getMaxSequence(inheritedId);
    if (request.sequence() <= inheritedSequence) {
      AppendResult inherited = findAccepted(inheritedId, request);
      return inherited == null
          ? createSequenceConflict(inheritedId, request, inheritedSequence)
          : inherited;
    }
    List<Receipt> rejections =
        producers.listReceipts(Partitions.REJECTION_PREFIX + request.producerId());
    if (rejections.stream().anyMatch(receipt -> isReceiptOf(receipt, request))) {
      return createRejection(request);
    }
    if (rejections.size() == Partitions.RECEIPT_WINDOW
        && request.sequence() <= rejections.getFirst().sequence()) {
      // The request may be a rejected one that has left the window.
      return new AppendResult.Refused(
          Reason.SEQUENCE_TOO_OLD,
          "Sequence %d of producer %s precedes its last %d rejected requests"
              .formatted(request.sequence(), getClientProducerId(request), rejections.size()),
          rejections.getLast().sequence());
    }
    Barrier.IngestorLogic logic = log.getWriter().getState().getPartition().getLogic();
    for (Receipt rejection : rejections) {
      ProducerTable.ReceiptContext context = producers.getContext(rejection.schemaIndex());
      if ((logic == null || !hasContext(rejection, logic.schema(), logic.options()))
          && hasMaxRejections(
              rejections, request.sequence(), context.schema(), context.options())) {
        return new AppendResult.Refused(
            Reason.SEQUENCE_TOO_OLD,
            "Sequence %d of producer %s was rejected at least %d times under an earlier schema"
                .formatted(
                    request.sequence(), getClientProducerId(request), MAX_REJECTIONS_PER_SCHEMA),
            request.sequence());
      }
    }
    return null;
  }

  private boolean hasMaxRejections(
      List<Receipt> rejections, long sequence, Schema schema, Map<String, String> options) {
    return rejections.stream()
            .filter(
                receipt -> receipt.sequence() == sequence && hasContext(receipt, schema, options))
            .count()
        >= MAX_REJECTIONS_PER_SCHEMA;
  }

  private boolean hasContext(Receipt receipt, Schema schema, Map<String, String> options) {
    ProducerTable.ReceiptContext context = producers.getContext(receipt.schemaIndex());
    return context.schema().equals(schema) && context.options().equals(options);
  }

  /** Returns why the server has no memory for the receipt of a new request, or null. */
  @Nullable String findMemoryLimit(AppendRequest request) {
    if (request.hasOtherShares() && !budget.hasShareCapacity(pipeline)) {
      return "Pipeline %s has used its share of this server's memory for records that wait for another partition"
          .formatted(pipeline);
    }
    Pressure pressure = budget.getPressure(pipeline);
    if (pressure == Pressure.NONE) {
      return null;
    }
    String producerId = ProducerTable.getProducerId(request.producerId());
    int requestCount = producers.getRequestCount(request.producerId());
    boolean growsMemory =
        requestCount == 0
            || (requestCount < Partitions.RECEIPT_WINDOW && !isHttpProducer(request.producerId()));
    boolean isNewProducer =
        producers.getRequestCount(producerId) == 0
            && !request.isDecided()
            && !producerId.startsWith(Partitions.POOLED_PRODUCER_PREFIX);
    return isNewProducer || (growsMemory && pressure == Pressure.NO_GROWTH)
        ? budget.describeRefusal(pipeline)
        : null;
  }

  /** Adds the receipt of a new request to {@code updates}, and returns its answer. */
  AppendResult addReceipt(
      AppendRequest request,
      int rowCount,
      long firstRecordNumber,
      Schema schema,
      List<StateUpdate> updates) {
    String producerId = request.producerId();
    Receipt receipt = createReceipt(request, rowCount, firstRecordNumber, schema, updates);
    boolean hasRestarted =
        request.verdictOffset() > 0 && request.sequence() <= producers.getLastSequence(producerId);
    if (!request.isDecided() && isRestoreRecent()) {
      skippedSequences.addRange(
          producerId, receipt, getMinRecordNumber(), clock.getNowNanos(), updates);
    }
    // An HTTP producer has one request in flight, so only its latest receipt is indispensable.
    updates.add(
        hasRestarted
                || (isHttpProducer(producerId) && budget.getPressure(pipeline) != Pressure.NONE)
            ? new StateUpdate.ProducerWindow(producerId, clock.getNowNanos(), List.of(receipt))
            : new StateUpdate.Appended(producerId, receipt, clock.getNowNanos()));
    return toAccepted(receipt);
  }

  /** Appends the rejection that {@code report} describes, and returns its answer. */
  AppendResult appendRejection(AppendRequest report, Schema schema) {
    List<StateUpdate> updates = new ArrayList<>();
    List<Receipt> receipts = new ArrayList<>(producers.listReceipts(report.producerId()));
    if (hasMaxRejections(receipts, report.sequence(), schema, report.options())) {
      return createRejection(report);
    }
    receipts.add(createReceipt(report, 0, 0, schema, updates));
    updates.add(new StateUpdate.ProducerWindow(report.producerId(), clock.getNowNanos(), receipts));
    log.getWriter().appendUpdates(updates, false);
    return createRejection(report);
  }

  private Receipt createReceipt(
      AppendRequest request,
      int rowCount,
      long firstRecordNumber,
      Schema schema,
      List<StateUpdate> updates) {
    return new Receipt(
        request.sequence(),
        request.contentHash(),
        firstRecordNumber,
        rowCount,
        log.getWriter().getState().getStream(log.getLogId()).barrierRevision(),
        producers.registerContext(
            new ProducerTable.ReceiptContext(
                schema, ProducerTable.OWN_ORIGIN, null, request.options()),
            updates),
        request.verdictOffset());
  }

  private @Nullable AppendResult findAccepted(String windowId, AppendRequest request) {
    List<Receipt> receipts =
        producers.listReceipts(windowId).stream()
            .filter(receipt -> isReceiptOf(receipt, request))
            .toList();
    if (receipts.isEmpty()) {
      return null;
    }
    ProducerTable.ReceiptContext context = producers.getContext(receipts.getFirst().schemaIndex());
    PartitionLayout layout = context.formerLayout();
    if (context.originId() == ProducerTable.LOST_ORIGIN) {
      return createReceiptsLost(request);
    }
    if (layout == null || windowId.startsWith(Partitions.FORMER_PARTITION_PREFIX)) {
      return toAccepted(receipts.getFirst());
    }
    List<AppendResult.Accepted> shares = receipts.stream().map(this::toAccepted).toList();
    int verdictIndex = Partitions.selectVerdictIndex(request.producerId(), layout.partitionCount());
    return shares.stream()
        .filter(share -> share.partitionId() % FlowNode.MAX_PARTITION_COUNT == verdictIndex)
        .findAny()
        .<AppendResult>map(verdict -> new AppendResult.AcceptedShares(verdict, shares, layout))
        .orElseGet(() -> createReceiptsLost(request));
  }

  private AppendResult.Accepted toAccepted(Receipt receipt) {
    ProducerTable.ReceiptContext context = producers.getContext(receipt.schemaIndex());
    return new AppendResult.Accepted(
        context.originId() == ProducerTable.OWN_ORIGIN ? log.getLogId() : context.originId(),
        receipt.firstRecordNumber(),
        receipt.rowCount(),
        receipt.revision(),
        context.schema(),
        context.options());
  }

  private AppendResult createReceiptsLost(AppendRequest request) {
    return new AppendResult.Refused(
        Reason.RECEIPTS_LOST,
        "Sequence %d was accepted before %s was replaced, and its receipts are lost"
            .formatted(request.sequence(), log.getItem().nodeId()),
        request.sequence());
  }

  private static AppendResult createRejection(AppendRequest request) {
    return new AppendResult.Refused(
        Reason.REJECTED,
        "An earlier attempt of sequence %d with this content was invalid; send it under a higher sequence"
            .formatted(request.sequence()),
        -1);
  }

  private static boolean isReceiptOf(Receipt receipt, AppendRequest request) {
    return receipt.belongsTo(request.sequence(), request.contentHash());
  }

  /** Returns the producer id without the prefix that separates the protocols. */
  private static String getClientProducerId(AppendRequest request) {
    String id = Partitions.getOriginalProducerId(request.producerId());
    return isHttpProducer(id) ? id.substring(Partitions.HTTP_PRODUCER_PREFIX.length()) : id;
  }

  private static boolean isHttpProducer(String producerId) {
    return producerId.startsWith(Partitions.HTTP_PRODUCER_PREFIX);
  }

  private long getMinRecordNumber() {
    return RestoreEpoch.fromGeneration(log.getWriter().getGeneration()).getMinRecordNumber();
  }
}
