package dev.penstock.engine.partition;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.api.SchemaFit;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.link.FailureOutbox;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.partition.PartitionWriter.Queued;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.LogResponse;
import dev.penstock.engine.state.PartitionState;
import dev.penstock.engine.state.ProducerTable;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.LogRecovery;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One ingestor partition on its primary. It decides whether a request is a duplicate, is refused,
 * waits for a barrier or a commit, or is appended, and when a barrier is appended. Used only on the
 * event loop.
 */
public final class Partition {
  private static final Logger LOGGER = LoggerFactory.getLogger(Partition.class);

  private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

  private static final String AWAITS_BARRIER = "The partition is waiting for a change";
  private static final String AWAITS_COMMIT =
      "The partition is waiting for a majority of its replicas";

  /** A barrier that waits until no partition of the ingestor has a share to forward. */
  private record Drain(Barrier barrier, Runnable onDrained, Runnable onDurable) {}

  private record Deferral(long preparationId, long revision) {}

  private final EventLoop loop;
  private final ServingLog log;
  private final LogWriter writer;
  private final PartitionState state;
  private final long partitionId;
  private final FailureOutbox failures;

  private final ShareOutbox outbox;
  private final PartitionReceipts receipts;
  private final PartitionWriter entries;
  private final ProducerExpiry expiry;
  private final ReceiptClock receiptClock;

  private final CommitMonitor commits;
  private final AvailabilityMonitor availability;
  private final OutageRecorder outages;
  private final HeldRequests requestsAwaitingBarrier;
  private final HeldRequests requestsAwaitingCommit;

  private final Set<Deferral> deferrals = new HashSet<>();
  private final long startNanos;

  private @Nullable Drain drain;
  private Runnable barrierListener = () -> {};
  private long durableRevision;
  private @Nullable IngestorSettings settings;

  Partition(
      EventLoop loop,
      ServingLog log,
      LogLinks links,
      ShareExchange exchange,
      ProducerBudget budget) {
    this.loop = loop;
    this.log = log;
    writer = log.getWriter();
    state = writer.getState().getPartition();
    partitionId = log.getLogId();
    failures = new FailureOutbox(links, log, () -> {});
    outbox = new ShareOutbox(loop, writer, exchange, id -> getExpiry().renewWindow(id));
    receiptClock = new ReceiptClock(links, state.getProducers());
    expiry = new ProducerExpiry(writer, loop, receiptClock, exchange, outbox, this::getSettings);
    outbox.addDeliveryListener(this::reportIfDrained);
    receipts = new PartitionReceipts(receiptClock, log, budget, expiry);
    requestsAwaitingBarrier =
        new HeldRequests(
            loop,
            BARRIER_TIMEOUT,
            new AppendResult.Refused(Reason.BACKPRESSURE, AWAITS_BARRIER, -1));
    requestsAwaitingCommit =
        new HeldRequests(
            loop, COMMIT_TIMEOUT, new AppendResult.Refused(Reason.INTERRUPTED, AWAITS_COMMIT, -1));
    availability = new AvailabilityMonitor(links, partitionId);
    commits = new CommitMonitor(loop, writer, this::resumeAfterStall);
    entries = new PartitionWriter(loop, log, failures, outbox, receipts, commits);
    outages = new OutageRecorder(loop, log, entries, this::readAvailableDuration);
    durableRevision = getRevision();
    startNanos = loop.getMonotonicNanos();
    logRestoredHead();
  }

  /** A cold backup has no archive from which to print where its partitions end. */
  private void logRestoredHead() {
    long nextNumber = writer.getState().getStream(partitionId).head().nextRecordNumber();
    if (getRevision() > 0
        && nextNumber < RestoreEpoch.fromGeneration(writer.getGeneration()).getMinRecordNumber()) {
      LOGGER.info(
          "Continuing a restored partition: ingestor={}, revision={}, nextId={}{}",
          log.getItem().nodeId(),
          getRevision(),
          Origin.getIdPrefix(partitionId),
          nextNumber);
    }
  }

  public ServingLog getLog() {
    return log;
  }

  public PartitionWriter getWriter() {
    return entries;
  }

  public ShareOutbox getOutbox() {
    return outbox;
  }

  /** Returns the revision of the last barrier appended; 0 before the first. */
  public long getRevision() {
    return entries.getRevision();
  }

  /** Returns whether the log has started again without entries, after a declared loss. */
  boolean isLost() {
    if (getRevision() > 0 || log.getItem().activeRevision() == 0) {
      return false;
    }
    // A new partition is empty too if its first barrier was forced.
    List<Barrier> forced = log.getItem().forcedBarriers();
    return forced.isEmpty()
        || streamRecoveryBarriers()
            .anyMatch(barrier -> barrier.revision() < forced.getFirst().revision());
  }

  /**
   * Returns whether a barrier that kept the ingestor has closed the partition because it was lost.
   */
  boolean isClosedAfterLoss() {
    return streamRecoveryBarriers()
        .anyMatch(barrier ->
            barrier.revision() == state.getDeletedRevision() && barrier.ingestor() != null);
  }

  private Stream<Barrier> streamRecoveryBarriers() {
    LogRecovery recovery = log.getItem().recovery();
    return recovery == null ? Stream.empty() : recovery.barriers().stream();
  }

  IngestorSettings getSettings() {
    String definitionJson = log.getItem().definitionJson();
    if (settings == null || !settings.definitionJson().equals(definitionJson)) {
      settings = IngestorSettings.parseDefinition(definitionJson);
    }
    return settings;
  }

  /**
   * Returns whether the partition is closed, and has no receipt that a later ingestor could use.
   */
  boolean isDispensable() {
    return isLost()
        || (state.getDeletedRevision() > 0
            && durableRevision >= state.getDeletedRevision()
            && !state.getProducers().hasWindow(ProducerTable::outlivesIngestor));
  }

  /** Removes some of the expired producers, and returns whether more may have expired. */
  boolean removeExpiredProducers() {
    return state.getLogic() != null && expiry.removeExpired();
  }

  ReceiptClock getReceiptClock() {
    return receiptClock;
  }

  ProducerExpiry getExpiry() {
    return expiry;
  }

  /** Returns the revision of the last barrier committed. */
  public long getDurableRevision() {
    return durableRevision;
  }

  /** Returns the revision of the barrier that waits for shares, or 0. */
  long getDrainingRevision() {
    return drain == null ? 0 : drain.barrier.revision();
  }

  /** Returns whether {@code barrier} changes the schema or the source, so no share may cross it. */
  boolean needsDrain(Barrier barrier) {
    Barrier.IngestorLogic logic = state.getLogic();
    return barrier.revision() > getRevision()
        && logic != null
        && (barrier.ingestor() == null || !barrier.ingestor().equals(logic));
  }

  /**
   * Accepts no request with other shares until {@link #finishDrain} appends {@code barrier}, and
   * stores that, so that no successor does either. Runs {@code onDrained} once that is committed
   * and every share is delivered.
   */
  void startDrain(Barrier barrier, Runnable onDrained, Runnable onDurable) {
    if (barrier.revision() <= getDrainingRevision()) {
      return;
    }
    finishDrain();
    entries.appendQueued();
    drain = new Drain(barrier, onDrained, onDurable);
    writer.appendUpdates(List.of(new StateUpdate.Draining(barrier.revision())), true);
    reportIfDrained();
  }

  /** Runs the drain's {@code onDrained}, possibly again, if every share is delivered. */
  void reportIfDrained() {
    if (drain != null && outbox.isEmpty()) {
      Runnable onDrained = drain.onDrained();
      writer.runAfterCommit(() -> loop.execute(onDrained));
    }
  }

  private boolean isDraining() {
    return state.getDrainingRevision() > getRevision();
  }

  /** Returns whether the partition has had no record in the last {@code durationNanos}. */
  public boolean isIdleFor(long durationNanos) {
    entries.appendQueued();
    long lastNanos = writer.getState().getLastRecordNanos();
    // A sort does not count the time between a backup and its restore.
    boolean isRestoreRecent =
        RestoreEpoch.fromGeneration(writer.getGeneration()).isRestored()
            && loop.getMonotonicNanos() - startNanos <= durationNanos;
    return outbox.isEmpty()
        && log.getItem().recovery() == null
        && (lastNanos == 0
            || (entries.getIngestTimeNanos() - lastNanos > durationNanos && !isRestoreRecent));
  }

  /**
   * Appends no record before a barrier of at least {@code revision}, and returns the action that
   * cancels this. It has no timeout, because only a leader knows whether the change has committed.
   */
  public Runnable deferRecords(long preparationId, long revision) {
    Deferral deferral = new Deferral(preparationId, revision);
    deferrals.add(deferral);
    // The update that removes the preparation can also have the committed change.
    return () ->
        loop.execute(() -> {
          if (deferrals.remove(deferral)) {
            retryRequests(requestsAwaitingBarrier);
          }
        });
  }

  private boolean defersRecords() {
    return log.getItem().deferralRevision() > getRevision()
        || (!deferrals.isEmpty()
            && deferrals.stream().anyMatch(deferral -> deferral.revision > getRevision()));
  }

  /** Sets what runs after each barrier has been appended. */
  public void setBarrierListener(Runnable listener) {
    barrierListener = listener;
  }

  /** Appends the active barriers that a declared loss or a forced activation has left out. */
  void appendMissingBarriers() {
    if (getRevision() > 0) {
      restoreBarriers(log.getItem().activeRevision());
    }
    log.getItem().forcedBarriers().forEach(barrier -> appendBarrier(barrier, () -> {}));
  }

  private void restoreBarriers(long maxRevision) {
    streamRecoveryBarriers()
        .filter(barrier -> barrier.revision() > getRevision() && barrier.revision() <= maxRevision)
        .forEach(barrier -> appendBarrier(barrier, () -> {}));
  }

  /** Appends the barrier that waits for shares, if there is one. */
  void finishDrain() {
    Drain finished = drain;
    if (finished != null) {
      drain = null;

      appendBarrier(finished.barrier, finished.onDurable);
    }
  }

  /** Appends {@code barrier} after the queued requests, unless the partition already has it. */
  void appendBarrier(Barrier barrier, Runnable onDurable) {
    if (barrier.revision() >= getDrainingRevision()) {
      finishDrain();
    }
    if (barrier.revision() <= getRevision()) {
      return;
    }
    if (isLost()) {
      // The logs downstream get this barrier only through the cursors of the earlier ones.
      restoreBarriers(barrier.revision() - 1);
    }
    // A lost log has no receipts, so it would store every retry again.
    boolean isClosed = isLost() || (getRevision() > 0 && state.getLogic() == null);
    entries.appendBarrier(barrier, isClosed ? null : barrier.ingestor());
    writer.runAfterCommit(() -> {
      durableRevision = barrier.revision();
      onDurable.run();
    });
    retryRequests(requestsAwaitingBarrier);
    barrierListener.run();
  }

  void append(AppendRequest request, Consumer<AppendResult> callback) {
    // An earlier attempt of a rejected request may have been valid.
    AppendRequest subject =
        isRejection(request)
            ? new AppendRequest(
                partitionId,
                ProducerTable.getProducerId(request.producerId()),
                request.sequence(),
                -1,
                request.contentHash(),
                null)
            : request;
    // The order of shares and the skipped sequences follow from the producer's stored receipts.
    if ((request.verdictOffset() > 0
            || (request.producerId().startsWith(Partitions.HTTP_PRODUCER_PREFIX)
                && receipts.isRestoreRecent()))
        && entries.hasQueuedRequest(request.producerId())) {
      entries.appendQueued();
    }
    long lastSequence = entries.getLastSequence(subject.producerId());
    if (receipts.isDuplicate(subject, lastSequence)) {
      answerDuplicate(subject, callback, lastSequence);
      return;
    }
    AppendResult finalResult = receipts.findFinalResult(subject);
    Batch batch = request.batch();
    if (finalResult != null) {
      respondAfterCommit(request, callback, finalResult);
    } else if (batch == null) {
      entries.appendQueued();
      respondAfterCommit(
          request,
          callback,
          new AppendResult.Refused(
              Reason.NOT_FOUND, "The request has not been appended", lastSequence));
    } else if (!requestsAwaitingCommit.isEmpty() || (commits.isStalled() && !isFull(request))) {
      requestsAwaitingCommit.addRequest(new Queued(request, batch, callback));
    } else {
      appendNew(new Queued(request, convertIfValid(request, batch), callback), lastSequence);
    }
  }

  void close() {
    outages.close();
    availability.close();
    entries.close(
        Stream.of(requestsAwaitingBarrier, requestsAwaitingCommit)
            .flatMap(held -> held.takeRequests().stream())
            .toList());
  }

  private void answerDuplicate(
      AppendRequest request, Consumer<AppendResult> callback, long lastSequence) {
    if (lastSequence > state.getProducers().getLastSequence(request.producerId())) {
      entries.appendQueued();
    }
    expiry.renewWindow(request.producerId());
    AppendResult result = receipts.findResult(request, lastSequence);
    if (outbox.tryRespondAfterDelivery(
        request.producerId(), request.sequence(), result, callback)) {
      return;
    }
    // Only a late share has dead letters. A drain waits for the others, so a full dead-letter log
    // must not delay them.
    Batch batch = request.batch();
    if (request.isDecided()
        && batch != null
        && result instanceof AppendResult.Accepted accepted
        && !accepted.schema().equals(batch.schema())) {
      entries.respondAfterDeadLetters(callback, result);
    } else {
      respondAfterCommit(request, callback, result);
    }
  }

  /** The receipts of a deleted ingestor say nothing about its name, which may have a successor. */
  private void respondAfterCommit(
      AppendRequest request, Consumer<AppendResult> callback, AppendResult result) {
    boolean isObsolete =
        state.getLogic() == null
            && result instanceof AppendResult.Refused refused
            && refused.reason() != Reason.NOT_FOUND;
    entries.respondAfterCommit(
        request,
        callback,
        isObsolete
            ? new AppendResult.Refused(
                Reason.INGESTOR_DELETED, "Ingestor " + log.getItem().nodeId() + " is deleted", -1)
            : result);
  }

  /** A request that is complete in this partition may have any schema that its records fit. */
  private Batch convertIfValid(AppendRequest request, Batch batch) {
    Barrier.IngestorLogic logic = state.getLogic();
    if (logic == null
        || isRejection(request)
        || request.isDecided()
        || request.hasOtherShares()
        || logic.schema().equals(batch.schema())) {
      return batch;
    }
    SchemaFit fit = SchemaFit.splitBatch(batch, logic.schema());
    return fit.errors().isEmpty() ? fit.batch() : batch;
  }

  private void appendNew(Queued queued, long lastSequence) {
    AppendRequest request = queued.request();
    Barrier.IngestorLogic logic = state.getLogic();
    Schema schema = logic == null ? SchemaFit.DELETED : logic.schema();
    boolean hasCurrentSchema = schema.equals(queued.batch().schema());
    String memoryLimit =
        request.isDecided() && isDraining() ? null : receipts.findMemoryLimit(request);
    if (request.previousSequence() > lastSequence) {
      String detail = "Sequence " + request.previousSequence() + " has not been appended";
      queued
          .callback()
          .accept(new AppendResult.Refused(Reason.MISSING_PREDECESSOR, detail, lastSequence));
    } else if (!request.isDecided()
        && (!hasCurrentSchema || (logic != null && !logic.options().equals(request.options())))) {
      String detail = "The schema of " + log.getItem().nodeId() + " has changed";
      respondAfterCommit(
          request,
          queued.callback(),
          new AppendResult.Refused(Reason.SCHEMA_MISMATCH, detail, lastSequence));
    } else if (defersRecords()
        || (isDraining() && request.hasOtherShares())
        || ((!hasCurrentSchema || isDraining()) && request.verdictRevision() > getRevision())) {
      requestsAwaitingBarrier.addRequest(queued);
    } else if (logic != null && isFull(request)) {
      queued
          .callback()
          .accept(
              new AppendResult.Refused(Reason.BACKPRESSURE, describeBackpressure(), lastSequence));
    } else if (request.hasOtherShares() && !outbox.hasCapacity(request.otherShares())) {
      String detail =
          Objects.requireNonNullElse(outbox.getRefusal(), "Another partition is behind");
      queued.callback().accept(new AppendResult.Refused(Reason.BACKPRESSURE, detail, lastSequence));
    } else if (memoryLimit != null) {
      queued
          .callback()
          .accept(new AppendResult.Refused(Reason.BACKPRESSURE, memoryLimit, lastSequence));
    } else if (isRejection(request)) {
      respondAfterCommit(request, queued.callback(), receipts.appendRejection(request, schema));
    } else if (hasCurrentSchema) {
      entries.enqueue(queued);
    } else {
      entries.appendLateShare(queued, schema, lastSequence);
    }
  }

  private static boolean isRejection(AppendRequest request) {
    return request.producerId().startsWith(Partitions.REJECTION_PREFIX);
  }

  /** The shares for which a barrier waits may exceed the limits, since no more follow. */
  private boolean isFull(AppendRequest request) {
    return isOutOfCapacity() && !(request.isDecided() && isDraining());
  }

  /** Returns the refusal of a share by a full log, or null if its rows might get another answer. */
  @Nullable AppendResult findSpaceRefusal(String producerId, long sequence) {
    long lastSequence = entries.getLastSequence(producerId);
    return sequence > lastSequence && state.getLogic() != null && !isDraining() && isOutOfCapacity()
        ? new AppendResult.Refused(Reason.BACKPRESSURE, describeBackpressure(), lastSequence)
        : null;
  }

  /** Answers {@code request}, unless the partition is closed first. */
  public void readAvailability(
      LogRequest.ReadAvailability request, Consumer<LogResponse> callback) {
    readAvailableDuration(
        request.partitionCount(),
        durationNanos ->
            callback.accept(
                new LogResponse.Availability(partitionId, request.requestId(), durationNanos)));
  }

  public LogResponse readOutages(LogRequest.ReadOutages request) {
    return outages.readOutages(request);
  }

  OutageRecorder getOutageRecorder() {
    return outages;
  }

  private void readAvailableDuration(int partitionCount, LongConsumer callback) {
    if (isOutOfCapacity() || commits.isStalled() || failures.isFull()) {
      availability.markUnavailable();
    }
    availability.readDuration(partitionCount, callback);
  }

  /** Returns whether the log takes no records, and notes that for {@link #readAvailability}. */
  private boolean isOutOfCapacity() {
    boolean isFull = log.isLogFull() || log.isBacklogFull(partitionId);
    if (isFull) {
      availability.markUnavailable();
    }
    return isFull;
  }

  private void resumeAfterStall() {
    availability.markUnavailable();
    if (!requestsAwaitingCommit.isEmpty()) {
      loop.execute(() -> retryRequests(requestsAwaitingCommit));
    }
  }

  private void retryRequests(HeldRequests requests) {
    requests.takeRequests().forEach(held -> append(held.request(), held.callback()));
  }

  /** Returns the limit that keeps the ingestor's source from appending, or null. */
  public @Nullable String findSourceLimit() {
    if (isOutOfCapacity()) {
      return describeBackpressure();
    }
    if (isDraining() || defersRecords()) {
      return AWAITS_BARRIER;
    }
    if (commits.isStalled()) {
      return AWAITS_COMMIT;
    }
    return failures.isFull()
        ? Objects.requireNonNullElse(failures.getError(), "The dead-letter log is behind")
        : null;
  }

  /** Returns whether the source may append an entry without records. */
  public boolean canStoreSourceState() {
    return !log.isLogFull() && !isDraining();
  }

  private String describeBackpressure() {
    return log.isBacklogFull(partitionId)
        ? "The backlog of %s has reached maxBacklog=%d bytes"
            .formatted(log.getItem().nodeId(), log.getItem().maxBacklogBytes())
        : "The log of " + log.getItem().nodeId() + " is at its replication or disk limit";
  }
}
