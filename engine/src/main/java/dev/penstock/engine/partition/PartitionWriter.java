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
import dev.penstock.engine.owner.DeadLetterStore;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.LogRecovery;
import dev.penstock.slice.SliceItem.SilenceWatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the entries of one partition on its primary. It merges the requests that arrive between
 * two flushes into one entry, assigns each record its id and revision, and answers after the
 * commit. Used only on the event loop.
 */
public final class PartitionWriter {
  private static final long MAX_MERGED_BYTES = 128 << 10;
  private static final long MIN_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_FAILURE_LENGTH = 16 << 20;

  /** An ingest time that is ahead of the clock runs slower by this fraction, until they agree. */
  private static final int SLEW_DIVISOR = 100;

  /** A new request, with the records to append. */
  record Queued(AppendRequest request, Batch batch, Consumer<AppendResult> callback) {}

  private final EventLoop loop;
  private final ServingLog log;
  private final LogWriter writer;
  private final LogState state;
  private final long partitionId;
  private final long firstRecordNumber;
  private final FailureOutbox failures;
  private final ShareOutbox outbox;
  private final PartitionReceipts receipts;
  private final CommitMonitor commits;
  private final PendingAnswers answers;
  private final EntryPacer pacer;
  private final Map<String, Long> queuedSequences = new HashMap<>();
  private final ArrayDeque<List<Consumer<AppendResult>>> uncommittedCallbacks = new ArrayDeque<>();
  private final List<Consumer<AppendResult>> callbacksAwaitingLetters = new ArrayList<>();
  private List<Queued> queue = new ArrayList<>();
  private long queuedBytes;
  private byte[] bodyPrefix = EntryFormat.NO_BYTES;
  private boolean isReplacement;

  PartitionWriter(
      EventLoop loop,
      ServingLog log,
      FailureOutbox failures,
      ShareOutbox outbox,
      PartitionReceipts receipts,
      CommitMonitor commits) {
    this.commits = commits;
    this.loop = loop;
    this.log = log;
    this.failures = failures;
    this.outbox = outbox;
    this.receipts = receipts;
    writer = log.getWriter();
    state = writer.getState();
    partitionId = log.getLogId();
    answers = new PendingAnswers(loop, writer);
    pacer = new EntryPacer(loop);
    firstRecordNumber =
        RecordNumbers.selectFirstNumber(
            writer.getGeneration(),
            state.getStream(partitionId).head().nextRecordNumber(),
            loop.getEpochNanos(),
            loop.getRandom());
  }

  long getRevision() {
    return state.getStream(partitionId).barrierRevision();
  }

  /** Returns the producer's latest sequence that is queued or appended, or -1. */
  long getLastSequence(String producerId) {
    Long queuedSequence = queuedSequences.get(producerId);
    return queuedSequence != null
        ? queuedSequence
        : state.getPartition().getProducers().getLastSequence(producerId);
  }

  boolean hasQueuedRequest(String producerId) {
    return queuedSequences.containsKey(producerId);
  }

  /** Merges the small requests of {@code intervalNanos} into each of the next entries. */
  public void paceEntries(long intervalNanos) {
    pacer.requestInterval(intervalNanos);
  }

  void enqueue(Queued queued) {
    if (queued.batch().getSizeBytes() > AppendRequest.MAX_INLINE_BYTES) {
      appendQueued(); // Merging would copy and encode the large batch.
    }
    queue.add(queued);
    if (queue.size() == 1) {
      scheduleAppend();
    }
    queuedSequences.put(queued.request().producerId(), queued.request().sequence());
    queuedBytes +=
        queued.batch().getSizeBytes()
            + EncodedShare.sumSizeBytes(queued.request().otherShares())
            + EntryFormat.HEADER_BYTES;
    if (queuedBytes >= MAX_MERGED_BYTES) {
      appendQueued();
    }
  }

  private void scheduleAppend() {
    if (queue.isEmpty()) {
      return;
    }
    long delayNanos = pacer.getDelayNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::scheduleAppend);
    } else {
      writer.getLog().runBeforeFlush(this::appendQueued);
    }
  }

  void appendQueued() {
    if (queue.isEmpty()) {
      return;
    }
    pacer.recordEntry();
    List<Queued> merged = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    Barrier.IngestorLogic logic = Objects.requireNonNull(state.getPartition().getLogic());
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
    appendRecords(
        origin,
        recordNumber,
        encodeBody(merged.getFirst().request(), Batch.concatenate(batches)),
        updates);
    commits.observeAppend();
    forwardShares(updates);
    respondToMerged(merged, results);
  }

  /**
   * Appends {@code barrier} after the queued requests. {@code logic} is null if it closes the
   * partition.
   */
  void appendBarrier(Barrier barrier, Barrier.@Nullable IngestorLogic logic) {
    appendQueued();
    List<StateUpdate> updates = new ArrayList<>(List.of(new StateUpdate.Logic(logic)));
    if (logic == null && state.getPartition().getDeletedRevision() == 0) {
      updates.add(new StateUpdate.Deleted(barrier.revision()));
    }
    // A log downstream may hold a lost barrier, and records after it.
    LogRecovery recovery = log.getItem().recovery();
    long position =
        recovery != null && barrier.revision() <= recovery.revision()
            ? state.getStream(partitionId).head().getNextEntryPosition()
            : getNextPosition();
    Origin origin = createOrigin();
    if (origin.revision() == 0) {
      // A record number above 0 tells the windows downstream that records may precede the barrier.
      origin = new Origin(partitionId, isReplacement ? 1 : 0, 0, origin.ingestTimeNanos());
    }
    writer.appendBarrier(origin, position, barrier, updates);
    bodyPrefix = EntryFormat.NO_BYTES;
  }

  /**
   * Notes, before the first barrier, that the ingestor continues one that the same change deletes.
   */
  void markAsReplacement() {
    isReplacement = true;
  }

  /**
   * Appends, in one entry, what the ingestor's source has read.
   *
   * @param batch has the current schema
   * @param otherShares have the same schema; their sequence is the entry's unique offset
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
              writer.getUniqueEndOffset(),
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

  /** Returns the ingest time that a new entry would have. */
  public long getIngestTimeNanos() {
    return createOrigin().ingestTimeNanos();
  }

  /**
   * Appends an entry without records. Later records have at least its ingest time.
   *
   * @param releasesHeldRows overrides {@code maxBacklog}, because the backlog can wait for those
   *     rows. Such entries hide the gap from a {@code silence}, so a single partition stores the
   *     period as an outage. Several do that in any case
   */
  public void appendHeartbeat(boolean releasesHeldRows) {
    Origin origin = createOrigin();
    long headNanos = state.getStream(partitionId).head().ingestTimeNanos();
    boolean isFull = log.isBacklogFull(partitionId);
    if (origin.ingestTimeNanos() - headNanos < MIN_HEARTBEAT_INTERVAL_NANOS
        || state.getPartition().getLogic() == null
        || (isFull && !releasesHeldRows)
        || log.isLogFull()
        || commits.isStalled()) {
      return;
    }
    if (isFull) {
      SilenceWatch watch = log.getItem().silenceWatch();
      boolean startsOutage =
          watch.intervalNanos() > 0
              && watch.partitionCount() == 1
              && state.getPartition().getAvailability().fullSinceNanos() == 0;
      appendEntry(
          origin,
          origin.firstRecordNumber(),
          EntryBody.EMPTY,
          startsOutage
              ? List.of(new StateUpdate.Availability(0, List.of(), headNanos))
              : List.of());
    } else {
      appendRecords(origin, origin.firstRecordNumber(), EntryBody.EMPTY, List.of());
    }
    commits.observeAppend();
  }

  /**
   * Accepts a share that a forced activation or a declared loss has left behind its barrier. Its
   * invalid records become dead letters.
   */
  void appendLateShare(Queued share, Schema schema, long lastSequence) {
    appendQueued();
    SchemaFit fit = SchemaFit.splitBatch(share.batch(), schema);
    Origin origin = createOrigin();
    List<RecordFailure> letters = new ArrayList<>();
    long totalLength = 0;
    for (String error : fit.errors()) {
      String id = origin.getRecordId(fit.batch().rowCount() + letters.size());
      String data = JsonText.formatRow(share.batch(), fit.getInvalidRow(letters.size()));
      letters.add(
          new RecordFailure(id, origin.revision(), error, data, null, origin.ingestTimeNanos()));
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
    appendWithLetters(
        origin, fit.batch().rowCount() == 0 ? null : fit.batch(), letters, new BitSet(), updates);
    respondAfterDeadLetters(share.callback(), result);
  }

  /**
   * A deleted ingestor's log can be removed at any time, with the failures that it has not sent.
   */
  void respondAfterDeadLetters(Consumer<AppendResult> callback, AppendResult result) {
    callbacksAwaitingLetters.add(callback);
    writer.runAfterCommit(() ->
        failures.runWhenEmpty(() -> {
          if (callbacksAwaitingLetters.remove(callback)) {
            callback.accept(result);
          }
        }));
  }

  /** Answers a request that adds no records. */
  void respondAfterCommit(
      AppendRequest request, Consumer<AppendResult> callback, AppendResult result) {
    answers.respondAfterCommit(request, callback, result);
  }

  /** Fails every unanswered request. Its outcome is unknown, so its producer retries. */
  void close(List<Queued> heldRequests) {
    failures.close();
    outbox.close();
    queue.addAll(heldRequests);
    uncommittedCallbacks.add(List.copyOf(callbacksAwaitingLetters));
    callbacksAwaitingLetters.clear();
    uncommittedCallbacks.add(answers.takeCallbacks());
    uncommittedCallbacks.add(queue.stream().map(Queued::callback).toList());
    queue = new ArrayList<>();
    AppendResult result =
        new AppendResult.Refused(Reason.INTERRUPTED, "The partition's primary has changed", -1);
    uncommittedCallbacks.stream()
        .flatMap(List::stream)
        .forEach(callback -> loop.execute(() -> callback.accept(result)));
  }

  @SuppressWarnings("ReferenceEquality") // A merged or converted batch is another object.
  private EntryBody encodeBody(AppendRequest firstRequest, Batch batch) {
    byte[] rows = firstRequest.encodedRows();
    return rows != null && batch == firstRequest.batch() && batch.rowCount() > 0
        ? new EntryBody(bodyPrefix, rows)
        : EntryBody.encode(bodyPrefix, batch);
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

  private StateUpdate createUnsentRequest(
      String producerId, long sequence, long contentHash, List<EncodedShare> shares) {
    Schema schema = Objects.requireNonNull(state.getPartition().getLogic()).schema();
    return new StateUpdate.UnsentRequest(
        producerId,
        sequence,
        contentHash,
        getRevision(),
        schema,
        shares,
        writer.getUniqueEndOffset());
  }

  private void forwardShares(List<StateUpdate> appendedUpdates) {
    for (StateUpdate update : appendedUpdates) {
      if (update instanceof StateUpdate.UnsentRequest request) {
        outbox.addRequest(request);
      }
    }
  }

  /** Numbers records and letters in the order of their messages, which an upsert relies on. */
  private void appendWithUndecodables(
      @Nullable Batch batch,
      List<SourceConnection.Undecodable> undecodables,
      List<StateUpdate> updates) {
    Origin origin = createOrigin();
    List<RecordFailure> letters = new ArrayList<>();
    BitSet letterIndexes = new BitSet();
    for (SourceConnection.Undecodable message : undecodables) {
      int index = message.precedingRowCount() + letters.size();
      letterIndexes.set(index);
      String id = origin.getRecordId(index);
      letters.add(
          new RecordFailure(
              id,
              origin.revision(),
              message.error(),
              message.dataJson(),
              null,
              origin.ingestTimeNanos()));
    }
    appendWithLetters(origin, batch, letters, letterIndexes, updates);
  }

  /**
   * Appends one entry, whose records skip the numbers at {@code letterIndexes}. Any other {@code
   * letters} have the numbers after them.
   */
  private void appendWithLetters(
      Origin origin,
      @Nullable Batch batch,
      List<RecordFailure> letters,
      BitSet letterIndexes,
      List<StateUpdate> updates) {
    int rowCount = batch == null ? 0 : batch.rowCount();
    long nextRecordNumber = origin.firstRecordNumber() + rowCount + letters.size();
    EntryBody body =
        batch == null
            ? EntryBody.EMPTY
            : EntryBody.encode(
                Objects.requireNonNull(state.getPartition().getLogic()),
                origin,
                batch,
                letterIndexes);
    failures.appendWithFailures(
        letters, updates, () -> appendRecords(origin, nextRecordNumber, body, updates));
    commits.observeAppend();
  }

  /** Appends an entry that shows that the partition accepts records. */
  private void appendRecords(
      Origin origin, long nextRecordNumber, EntryBody body, List<StateUpdate> updates) {
    StateUpdate.Availability availability = state.getPartition().getAvailability();
    List<StateUpdate> allUpdates = updates;
    if (availability.fullSinceNanos() > 0) {
      allUpdates = new ArrayList<>(updates);
      allUpdates.add(OutageRecorder.endFullPeriod(availability, origin.ingestTimeNanos()));
    }
    appendEntry(origin, nextRecordNumber, body, allUpdates);
  }

  private void appendEntry(
      Origin origin, long nextRecordNumber, EntryBody body, List<StateUpdate> updates) {
    writer.appendRecords(
        origin, getNextPosition(), nextRecordNumber, null, outbox.getHeldTimes(), body, updates);
  }

  private Origin createOrigin() {
    Mark head = state.getStream(partitionId).head();
    // While the clock is behind the log, time must still pass between records.
    long elapsedNanos = state.observeIngestTime(loop.getMonotonicNanos());
    long minTimeNanos = head.ingestTimeNanos() + elapsedNanos - elapsedNanos / SLEW_DIVISOR;
    return new Origin(
        partitionId,
        Math.max(head.nextRecordNumber(), firstRecordNumber),
        getRevision(),
        Math.max(minTimeNanos, loop.getEpochNanos()));
  }

  private long getNextPosition() {
    return Mark.getPosition(writer.getUniqueEndOffset());
  }
}
