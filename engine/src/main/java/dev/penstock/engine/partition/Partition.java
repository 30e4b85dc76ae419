package dev.penstock.engine.partition;

import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.JsonText;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.api.SchemaFit;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.link.FailureOutbox;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.DeadLetterStore;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One ingestor partition on its primary. It deduplicates requests, merges those that arrive between
 * two flushes into one entry, and assigns each record its id and revision.
 */
public final class Partition {
  private static final long MAX_MERGED_BYTES = 128 << 10;
  private static final long MIN_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long HOLD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final long MAX_FAILURE_LENGTH = 16 << 20;

  private record Queued(AppendRequest request, Batch batch, Consumer<AppendResult> callback) {}

  /** A barrier that waits until no partition of the ingestor has a share to forward. */
  private record Drain(Barrier barrier, Runnable onDrained, Runnable onDurable) {}

  private final EventLoop loop;
  private final ServingLog log;
  private final LogWriter writer;
  private final LogState state;
  private final long partitionId;
  private final FailureOutbox failures;
  private final Map<String, Long> queuedSequences = new HashMap<>();
  private final ArrayDeque<List<Consumer<AppendResult>>> uncommittedCallbacks = new ArrayDeque<>();
  private final List<Consumer<AppendResult>> callbacksAwaitingLetters = new ArrayList<>();
  private final ShareOutbox outbox;
  private final PartitionReceipts receipts;

  /** Requests that wait for the next barrier. The entry points bound their bytes. */
  private final List<Queued> heldRequests = new ArrayList<>();

  private EventLoop.Timer holdTimeout = () -> {};
  private @Nullable Drain drain;
  private Runnable barrierListener = () -> {};
  private List<Queued> queue = new ArrayList<>();
  private long queuedBytes;

  private byte[] bodyPrefix = EntryFormat.NO_BYTES;
  private long durableRevision;

  Partition(EventLoop loop, ServingLog log, LogLinks links, ShareExchange exchange) {
    this.loop = loop;
    this.log = log;
    writer = log.getWriter();
    state = writer.getState();
    partitionId = log.getLogId();
    failures = new FailureOutbox(links, log, () -> {});
    outbox = new ShareOutbox(loop, writer, exchange::sendShare);
    outbox.addDeliveryListener(this::reportIfDrained);
    receipts = new PartitionReceipts(log);
    durableRevision = getRevision();
  }

  public ServingLog getLog() {
    return log;
  }

  public ShareOutbox getOutbox() {
    return outbox;
  }

  /** Returns the revision of the last barrier appended; 0 before the first. */
  public long getRevision() {
    return state.getStream(partitionId).barrierRevision();
  }

  /** Returns whether the log has started again without entries, after a declared loss. */
  boolean isLost() {
    return getRevision() == 0
        && log.getItem().activeRevision() > 0
        && log.getItem().forcedBarriers().isEmpty();
  }

  /** Returns the revision of the last barrier committed. */
  public long getDurableRevision() {
    return durableRevision;
  }

  /** Returns the revision of the barrier that waits for shares, or 0. */
  long getDrainingRevision() {
    return drain == null ? 0 : drain.barrier.revision();
  }

  /** Returns whether {@code barrier} can make a record invalid that is valid now. */
  boolean changesSchema(Barrier barrier) {
    Barrier.IngestorLogic logic = state.getLogic();
    return barrier.revision() > getRevision()
        && logic != null
        && (barrier.ingestor() == null || !barrier.ingestor().schema().equals(logic.schema()));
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
    appendQueued();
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

  /** Sets what runs after each barrier has been appended. */
  public void setBarrierListener(Runnable listener) {
    barrierListener = listener;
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
    appendQueued();
    // A lost log would reuse record ids, and has no cursors for the flows outside this barrier.
    boolean isClosed = isLost() || (getRevision() > 0 && state.getLogic() == null);
    writer.appendBarrier(
        createOrigin(),
        getNextPosition(),
        barrier,
        List.of(new StateUpdate.Logic(isClosed ? null : barrier.ingestor())));
    bodyPrefix = EntryFormat.NO_BYTES;
    writer.runAfterCommit(() -> {
      durableRevision = barrier.revision();
      onDurable.run();
    });
    takeHeldRequests().forEach(held -> append(held.request(), held.callback()));
    barrierListener.run();
  }

  void append(AppendRequest request, Consumer<AppendResult> callback) {
    Long queuedSequence = queuedSequences.get(request.producerId());
    if (queuedSequence != null && request.sequence() <= queuedSequence) {
      appendQueued();
    }
    long lastSequence =
        queuedSequence != null
            ? queuedSequence
            : state.getProducers().getLastSequence(request.producerId());
    if (request.sequence() <= lastSequence) {
      AppendResult result = receipts.findResult(request, lastSequence);
      if (outbox.tryRespondAfterDelivery(
          request.producerId(), request.sequence(), result, callback)) {
        return;
      }
      if (request.isDecided()) {
        respondAfterDeadLetters(callback, result);
      } else {
        respondAfterCommit(List.of(callback), List.of(result));
      }
      return;
    }
    Batch batch = request.batch();
    if (batch == null) {
      AppendResult result =
          new AppendResult.Refused(
              Reason.NOT_FOUND, "The request has not been appended", lastSequence);
      appendQueued();
      respondAfterCommit(List.of(callback), List.of(result));
      return;
    }
    appendNew(new Queued(request, convertIfValid(request, batch), callback), lastSequence);
  }

  /** A request that is complete in this partition may have any schema that its records fit. */
  private Batch convertIfValid(AppendRequest request, Batch batch) {
    Barrier.IngestorLogic logic = state.getLogic();
    if (logic == null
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
    if (request.previousSequence() > lastSequence) {
      String detail = "Sequence " + request.previousSequence() + " has not been appended";
      queued
          .callback()
          .accept(new AppendResult.Refused(Reason.MISSING_PREDECESSOR, detail, lastSequence));
    } else if (!hasCurrentSchema && !request.isDecided()) {
      String nodeId = log.getItem().nodeId();
      AppendResult refusal =
          logic == null
              ? new AppendResult.Refused(
                  Reason.INGESTOR_DELETED, "Ingestor " + nodeId + " is deleted", lastSequence)
              : new AppendResult.Refused(
                  Reason.SCHEMA_MISMATCH, "The schema of " + nodeId + " has changed", lastSequence);
      respondAfterCommit(List.of(queued.callback()), List.of(refusal));
    } else if ((isDraining() && request.hasOtherShares())
        || (!hasCurrentSchema && request.verdictRevision() > getRevision())) {
      holdRequest(queued);
    } else if (logic != null && isFull(request)) {
      queued
          .callback()
          .accept(
              new AppendResult.Refused(Reason.BACKPRESSURE, describeBackpressure(), lastSequence));
    } else if (request.hasOtherShares() && outbox.isFull()) {
      String detail =
          Objects.requireNonNullElse(outbox.getRefusal(), "Another partition is behind");
      queued.callback().accept(new AppendResult.Refused(Reason.BACKPRESSURE, detail, lastSequence));
    } else if (hasCurrentSchema) {
      enqueue(queued);
    } else {
      appendLateShare(queued, schema, lastSequence);
    }
  }

  /** The shares for which a barrier waits may exceed the limits, since no more follow. */
  private boolean isFull(AppendRequest request) {
    return (log.isLogFull() || log.isBacklogFull(partitionId))
        && !(request.isDecided() && isDraining());
  }

  private void holdRequest(Queued queued) {
    if (heldRequests.isEmpty()) {
      AppendResult refusal =
          new AppendResult.Refused(
              Reason.BACKPRESSURE, "The partition is waiting for a change", -1);
      holdTimeout =
          loop.schedule(
              HOLD_TIMEOUT_NANOS,
              () -> takeHeldRequests().forEach(held -> held.callback().accept(refusal)));
    }
    heldRequests.add(queued);
  }

  private List<Queued> takeHeldRequests() {
    holdTimeout.cancel();
    List<Queued> taken = List.copyOf(heldRequests);
    heldRequests.clear();
    return taken;
  }

  /** Returns the limit that keeps the ingestor's source from appending, or null. */
  public @Nullable String findSourceLimit() {
    if (log.isBacklogFull(partitionId) || log.isLogFull()) {
      return describeBackpressure();
    }
    if (isDraining()) {
      return "The partition is waiting for a change";
    }
    return failures.isFull()
        ? Objects.requireNonNullElse(failures.getError(), "The dead-letter log is behind")
        : null;
  }

  /**
   * Appends, in one entry, what the ingestor's source has read.
   *
   * @param batch has the current schema
   * @param otherShares have the same schema; their sequence is the entry's offset
   */
  public void appendFromSource(
      @Nullable Batch batch,
      List<EncodedShare> otherShares,
      List<SourceConnection.Undecodable> undecodables,
      List<StateUpdate> sourceUpdates) {
    appendQueued();
    List<StateUpdate> updates = new ArrayList<>(sourceUpdates);
    if (!otherShares.isEmpty()) {
      updates.add(
          createUnsentRequest(
              StateUpdate.UnsentRequest.SOURCE_PRODUCER_ID,
              writer.getLog().getEndOffset(),
              0,
              otherShares));
    }
    if (batch == null && undecodables.isEmpty()) {
      writer.appendUpdates(updates, true);
    } else {
      appendWithUndecodables(batch, undecodables, updates);
    }
    forwardShares(updates);
  }

  private StateUpdate createUnsentRequest(
      String producerId, long sequence, long contentHash, List<EncodedShare> shares) {
    Schema schema = Objects.requireNonNull(state.getLogic()).schema();
    return new StateUpdate.UnsentRequest(
        producerId, sequence, contentHash, getRevision(), schema, shares);
  }

  private void forwardShares(List<StateUpdate> appendedUpdates) {
    for (StateUpdate update : appendedUpdates) {
      if (update instanceof StateUpdate.UnsentRequest request) {
        outbox.addRequest(request);
      }
    }
  }

  private void appendWithUndecodables(
      @Nullable Batch batch,
      List<SourceConnection.Undecodable> undecodables,
      List<StateUpdate> updates) {
    Origin origin = createOrigin();
    int rowCount = batch == null ? 0 : batch.rowCount();
    List<RecordFailure> letters = new ArrayList<>();
    for (SourceConnection.Undecodable message : undecodables) {
      String id = origin.getRecordId(rowCount + letters.size());
      letters.add(new RecordFailure(id, origin.revision(), message.error(), message.dataJson()));
    }
    appendWithLetters(origin, batch, letters, updates);
  }

  /** Appends an entry without records. Later records have at least its ingest time. */
  public void appendHeartbeat() {
    Origin origin = createOrigin();
    long idleNanos =
        origin.ingestTimeNanos() - state.getStream(partitionId).head().ingestTimeNanos();
    if (idleNanos >= MIN_HEARTBEAT_INTERVAL_NANOS
        && state.getLogic() != null
        && !log.isBacklogFull(partitionId)
        && !log.isLogFull()) {
      writer.appendRecords(
          origin, getNextPosition(), origin.firstRecordNumber(), EntryBody.EMPTY, List.of());
    }
  }

  /** Fails every unanswered request. Its outcome is unknown, so its producer retries. */
  void close() {
    failures.close();
    outbox.close();
    queue.addAll(takeHeldRequests());
    uncommittedCallbacks.add(List.copyOf(callbacksAwaitingLetters));
    callbacksAwaitingLetters.clear();
    uncommittedCallbacks.add(queue.stream().map(Queued::callback).toList());
    queue = new ArrayList<>();
    AppendResult result =
        new AppendResult.Refused(Reason.INTERRUPTED, "The partition's primary has changed", -1);
    uncommittedCallbacks.stream()
        .flatMap(List::stream)
        .forEach(callback -> loop.execute(() -> callback.accept(result)));
  }

  private String describeBackpressure() {
    return log.isBacklogFull(partitionId)
        ? "The backlog of %s has reached maxBacklog=%d bytes"
            .formatted(log.getItem().nodeId(), log.getItem().maxBacklogBytes())
        : "The log of " + log.getItem().nodeId() + " is at its replication or disk limit";
  }

  private void enqueue(Queued queued) {
    if (queue.isEmpty()) {
      writer.getLog().runBeforeFlush(this::appendQueued);
    }
    queue.add(queued);
    queuedSequences.put(queued.request().producerId(), queued.request().sequence());
    queuedBytes +=
        queued.batch().getSizeBytes()
            + EncodedShare.sumSizeBytes(queued.request().otherShares())
            + EntryFormat.HEADER_BYTES;
    if (queuedBytes >= MAX_MERGED_BYTES) {
      appendQueued();
    }
  }

  private void appendQueued() {
    if (queue.isEmpty()) {
      return;
    }
    List<Queued> merged = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    Barrier.IngestorLogic logic = Objects.requireNonNull(state.getLogic());
    if (bodyPrefix.length == 0) {
      bodyPrefix = EntryBody.encodePartitionPrefix(logic);
    }
    List<Batch> batches = new ArrayList<>(merged.size());

    List<AppendResult> results = new ArrayList<>(merged.size());
    List<StateUpdate> updates = new ArrayList<>(merged.size());
    Origin origin = createOrigin();
    long recordNumber = origin.firstRecordNumber();
    for (Queued queued : merged) {
      AppendRequest request = queued.request();
      queuedSequences.remove(request.producerId());
      batches.add(queued.batch());
      if (request.hasOtherShares()) {
        updates.add(
            createUnsentRequest(
                request.producerId(),
                request.sequence(),
                request.contentHash(),
                request.otherShares()));
      }
      results.add(
          receipts.addReceipt(
              request, queued.batch().rowCount(), recordNumber, logic.schema(), updates));
      recordNumber += queued.batch().rowCount();
    }
    writer.appendRecords(
        origin,
        getNextPosition(),
        recordNumber,
        EntryBody.encode(bodyPrefix, Batch.concatenate(batches)),
        updates);
    forwardShares(updates);
    respondToMerged(merged, results);
  }

  private void respondToMerged(List<Queued> merged, List<AppendResult> results) {
    List<Consumer<AppendResult>> callbacks = new ArrayList<>(merged.size());
    for (int i = 0; i < merged.size(); i++) {
      Queued queued = merged.get(i);
      AppendRequest request = queued.request();
      boolean awaitsShares =
          request.hasOtherShares()
              && outbox.tryRespondAfterDelivery(
                  request.producerId(), request.sequence(), results.get(i), queued.callback());
      callbacks.add(awaitsShares ? _ -> {} : queued.callback());
    }
    respondAfterCommit(callbacks, results);
  }

  /**
   * Accepts a share that a forced activation or a declared loss has left behind its barrier. Its
   * invalid records become dead letters.
   */
  private void appendLateShare(Queued share, Schema schema, long lastSequence) {
    appendQueued();
    SchemaFit fit = SchemaFit.splitBatch(share.batch(), schema);
    Origin origin = createOrigin();
    List<RecordFailure> letters = new ArrayList<>();
    long totalLength = 0;
    for (String error : fit.errors()) {
      String id = origin.getRecordId(fit.batch().rowCount() + letters.size());
      String data = JsonText.formatRow(share.batch(), fit.getInvalidRow(letters.size()));
      letters.add(new RecordFailure(id, origin.revision(), error, data));
      totalLength += DeadLetterStore.estimateSizeBytes(List.of(letters.getLast()));
      if (totalLength > MAX_FAILURE_LENGTH) {
        // They would not fit in one entry, so the request is never acknowledged.
        share
            .callback()
            .accept(new AppendResult.Refused(Reason.SCHEMA_MISMATCH, error, lastSequence));
        return;
      }
    }
    List<StateUpdate> updates = new ArrayList<>();
    AppendResult result =
        receipts.addReceipt(
            share.request(), share.batch().rowCount(), origin.firstRecordNumber(), schema, updates);
    appendWithLetters(origin, fit.batch().rowCount() == 0 ? null : fit.batch(), letters, updates);
    respondAfterDeadLetters(share.callback(), result);
  }

  /** Appends one entry, in which {@code letters} have the record numbers after {@code batch}. */
  private void appendWithLetters(
      Origin origin,
      @Nullable Batch batch,
      List<RecordFailure> letters,
      List<StateUpdate> updates) {
    int rowCount = batch == null ? 0 : batch.rowCount();
    long nextRecordNumber = origin.firstRecordNumber() + rowCount + letters.size();
    EntryBody body =
        batch == null
            ? EntryBody.EMPTY
            : EntryBody.encode(
                EntryBody.encodePartitionPrefix(Objects.requireNonNull(state.getLogic())), batch);
    failures.appendWithFailures(
        letters,
        updates,
        () -> writer.appendRecords(origin, getNextPosition(), nextRecordNumber, body, updates));
  }

  /**
   * A deleted ingestor's log can be removed at any time, with the failures that it has not sent.
   */
  private void respondAfterDeadLetters(Consumer<AppendResult> callback, AppendResult result) {
    callbacksAwaitingLetters.add(callback);
    writer.runAfterCommit(() ->
        failures.runWhenEmpty(() -> {
          if (callbacksAwaitingLetters.remove(callback)) {
            callback.accept(result);
          }
        }));
  }

  private void respondAfterCommit(
      List<Consumer<AppendResult>> callbacks, List<AppendResult> results) {
    uncommittedCallbacks.add(callbacks);
    writer.runAfterCommit(() -> {
      uncommittedCallbacks.removeFirst();
      for (int i = 0; i < callbacks.size(); i++) {
        callbacks.get(i).accept(results.get(i));
      }
    });
  }

  private Origin createOrigin() {
    Mark head = state.getStream(partitionId).head();
    return new Origin(
        partitionId,
        head.nextRecordNumber(),
        getRevision(),
        Math.max(head.ingestTimeNanos(), loop.getEpochNanos()));
  }

  private long getNextPosition() {
    return Mark.getPosition(writer.getLog().getEndOffset());
  }
}
