package dev.penstock.engine.owner;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.Cursor;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.LogRecovery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends to a log during one generation, and keeps its state in step with what is appended. */
public final class LogWriter {
  private record CommitWaiter(long endOffset, Runnable action) {}

  /** More entries than a replica can lack. Positions leave room for 2,000 such steps. */
  private static final long UNIQUE_OFFSETS_PER_LOSS = 1L << 32;

  private final ReplicatedLog log;
  private final @Nullable LogRecovery recovery;
  private final LogState state;
  private final IdleGaps idleGaps;
  private final long generation;
  private final Consumer<List<StateUpdate>> onAppend;
  private final ArrayDeque<CommitWaiter> commitWaiters = new ArrayDeque<>();
  private long lastWrittenOffset = -1;
  private long appendedBytes;

  LogWriter(
      ReplicatedLog log,
      LogState state,
      @Nullable LogRecovery recovery,
      Consumer<List<StateUpdate>> onAppend) {
    this.recovery = recovery;
    this.log = log;
    this.state = state;
    idleGaps = new IdleGaps(state.getCursors());
    this.generation = log.getGeneration();
    this.onAppend = onAppend;
  }

  public ReplicatedLog getLog() {
    return log;
  }

  public LogState getState() {
    return state;
  }

  public long getGeneration() {
    return generation;
  }

  /**
   * Returns the number by which other logs identify the next entry. It is the entry's offset,
   * raised after each declared loss above the numbers of all lost entries.
   */
  public long getUniqueEndOffset() {
    return log.getEndOffset()
        + (recovery == null ? 0 : recovery.lossCount() * UNIQUE_OFFSETS_PER_LOSS);
  }

  /**
   * Returns whether a task of {@code taskGeneration} may have read entries that the log has lost.
   */
  boolean precedesLoss(CursorKey key, long taskGeneration) {
    return recovery != null && taskGeneration < recovery.getMinGeneration(key);
  }

  /**
   * Removes the cursors whose removal was among the lost entries. No task would finish them again.
   */
  void finishRetiredCursors() {
    List<StateUpdate> updates =
        state.getCursors().getAll().stream()
            .map(Cursor::key)
            .filter(key -> recovery != null && recovery.isRetired(key))
            .<StateUpdate>map(StateUpdate.CursorFinished::new)
            .toList();
    if (!updates.isEmpty()) {
      appendUpdates(updates, false);
    }
  }

  /** Appends an entry that only changes state. */
  public void appendUpdates(List<StateUpdate> updates, boolean urgent) {
    append(EntryFormat.encode(generation, updates), updates, urgent);
  }

  /** Appends records to the stream of an ingestor. */
  public void appendRecords(
      Origin origin,
      long position,
      long nextRecordNumber,
      EntryBody body,
      List<StateUpdate> updates) {
    appendRecords(origin, position, nextRecordNumber, null, HeldTimes.NONE, body, updates);
  }

  /**
   * Appends the records that derive from the partition's entry at {@code position}, and ends the
   * cursors of the closed segments for which {@code revisions} leaves no further row.
   */
  public void appendRecords(
      Origin origin,
      long position,
      long nextRecordNumber,
      @Nullable RevisionRange revisions,
      HeldTimes heldTimes,
      EntryBody body,
      List<StateUpdate> ownerUpdates) {
    Mark head = state.getStream(origin.partitionId()).head();
    StreamHeader header =
        createHeader(origin, position, nextRecordNumber, revisions, heldTimes, body);
    if (nextRecordNumber > origin.firstRecordNumber()) {
      idleGaps.addRecords(origin, head);
    }
    List<StateUpdate> updates = ownerUpdates;
    if (revisions != null && head.holdsRowsBefore(revisions.oldestHeldRevision())) {
      updates = new ArrayList<>(ownerUpdates);
      collectEndedCursors(header, updates);
    }
    state.advanceStream(header);
    append(EntryFormat.encode(generation, header, null, body, updates), updates, false);
  }

  /** Appends a barrier to the stream of an ingestor. */
  public void appendBarrier(
      Origin origin, long position, Barrier barrier, List<StateUpdate> ownerUpdates) {
    appendBarrier(origin, position, null, HeldTimes.NONE, barrier, ownerUpdates);
  }

  /**
   * Appends a barrier, and atomically closes and opens the cursors of the flows that it changes. A
   * new cursor starts before the barrier, so its task reads it. A barrier that a log upstream has
   * repeated after a declared loss changes no cursor again.
   */
  public void appendBarrier(
      Origin origin,
      long position,
      @Nullable RevisionRange revisions,
      HeldTimes heldTimes,
      Barrier barrier,
      List<StateUpdate> ownerUpdates) {
    long partitionId = origin.partitionId();
    long ownerKey = FlowNode.getNodeKey(log.getLogId());
    StreamState stream = state.getStream(partitionId);
    StreamHeader header =
        createHeader(
            origin, position, origin.firstRecordNumber(), revisions, heldTimes, EntryBody.EMPTY);
    Mark start =
        new Mark(
            stream.head().position(),
            log.getEndOffset(),
            origin.firstRecordNumber(),
            stream.head().byteCount(),
            origin.ingestTimeNanos(),
            header.mark().skippedNumberCount(),
            stream.head().revisions(),
            heldTimes);
    List<StateUpdate> updates = new ArrayList<>(ownerUpdates);
    if (stream.head().revisions() != null) {
      collectEndedCursors(header, updates);
    }
    long openRevision = stream.openRevision();
    boolean isRepeated = barrier.revision() <= stream.barrierRevision();
    for (Barrier.FlowChange change : isRepeated ? List.<Barrier.FlowChange>of() : barrier.flows()) {
      Cursor open = state.getCursors().findOpen(change.nodeKey(), partitionId);
      if (open != null) {
        updates.add(open.closeAt(barrier.revision(), header.mark()));
      }
      if (change.signature() != null && change.inputLogKeys().contains(ownerKey)) {
        CursorKey key = new CursorKey(change.nodeKey(), partitionId, barrier.revision());
        updates.add(new Cursor(key, start, null, open == null ? 0 : open.generation(), 0));
      }
      if (change.nodeKey() == ownerKey) {
        openRevision = change.signature() == null ? 0 : barrier.revision();
      }
    }
    updates.add(
        new StreamState(
            partitionId,
            header.mark(),
            Math.max(barrier.revision(), stream.barrierRevision()),
            openRevision,
            stream.requiredRevision(),
            stream.openRevision() == 0 ? origin.ingestTimeNanos() : stream.connectedNanos(),
            stream.logic()));
    state.advanceStream(header);
    append(
        EntryFormat.encode(generation, header, barrier, EntryBody.EMPTY, updates), updates, true);
  }

  /** Runs {@code action} once everything appended so far has committed; never if deposed first. */
  public void runAfterCommit(Runnable action) {
    if (commitWaiters.isEmpty() && log.getCommitOffset() >= log.getEndOffset()) {
      action.run();
    } else {
      commitWaiters.add(new CommitWaiter(log.getEndOffset(), action));
    }
  }

  IdleGaps getIdleGaps() {
    return idleGaps;
  }

  void onCommit() {
    while (!commitWaiters.isEmpty()
        && commitWaiters.getFirst().endOffset() <= log.getCommitOffset()) {
      commitWaiters.removeFirst().action().run();
    }
  }

  /** Returns the offset of this generation's last entry, or -1. */
  long getLastWrittenOffset() {
    return lastWrittenOffset;
  }

  public long getAppendedBytes() {
    return appendedBytes;
  }

  private void collectEndedCursors(StreamHeader header, List<StateUpdate> updates) {
    for (Cursor cursor : state.getCursors().listPartitionCursors(header.origin().partitionId())) {
      if (cursor.end() == null
          && !cursor.isOpen()
          && !header.mark().holdsRowsBefore(cursor.closeRevision())) {
        updates.add(cursor.closeAt(cursor.closeRevision(), header.mark()));
      }
    }
  }

  private StreamHeader createHeader(
      Origin origin,
      long position,
      long nextRecordNumber,
      @Nullable RevisionRange revisions,
      HeldTimes heldTimes,
      EntryBody body) {
    Mark head = state.getStream(origin.partitionId()).head();
    if (position <= head.position()) {
      throw new IllegalStateException(
          "Position does not advance: logId=%d, position=%d, headPosition=%d"
              .formatted(log.getLogId(), position, head.position()));
    }
    long byteCount = head.byteCount() + EntryFormat.HEADER_BYTES + body.getSizeBytes();
    Mark mark =
        new Mark(
            position,
            log.getEndOffset() + 1,
            nextRecordNumber,
            byteCount,
            origin.ingestTimeNanos(),
            head.countSkippedNumbers(origin.firstRecordNumber()),
            revisions,
            heldTimes);
    return new StreamHeader(addClockStep(origin, head, revisions == null), head.position(), mark);
  }

  /** Only the log in which a stream starts detects its steps. The others copy them. */
  private Origin addClockStep(Origin origin, Mark head, boolean hasClock) {
    if (origin.partitionId() != log.getLogId()) {
      return origin;
    }
    long timeNanos = origin.ingestTimeNanos();
    return origin.withClockStep(
        hasClock
            ? state.getOwnClockSteps().computeStepNanos(timeNanos)
            : state.getInputClockSteps().computeStepNanos(head.ingestTimeNanos(), timeNanos));
  }

  private void append(byte[] payload, List<StateUpdate> updates, boolean urgent) {
    updates.forEach(state::apply);
    lastWrittenOffset = log.append(payload, urgent);
    appendedBytes += payload.length;
    onAppend.accept(updates);
  }
}
