package dev.penstock.engine.state;

import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.operator.state.OverdueWindow;
import dev.penstock.operator.state.PagedStateStore;
import dev.penstock.operator.state.StateStore;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replay of a log's entries. A follower's holds committed entries only; a primary's also holds
 * those that it has appended and not yet committed.
 */
public final class LogState {
  private static final int ESTIMATED_ITEM_BYTES = 48;

  private static final int CHECKPOINT_STEP_ITEM_COUNT = 128;

  private final Map<Long, StreamState> streams = new HashMap<>();
  private final CursorTable cursors = new CursorTable();
  private final PartitionState partition = new PartitionState();
  private final TreeMap<Long, StateUpdate> unsentFailures = new TreeMap<>();
  private final DeadLetterTable deadLetters = new DeadLetterTable();
  private final ShuffleState shuffle = new ShuffleState();
  private final CutTable cuts = new CutTable();
  private final StoreTasks storeTasks = new StoreTasks();
  private @Nullable StateStore store;
  private boolean ignoresStoreDeltas;

  /** The replayed deltas of a spilled store, until {@link #submitDeltas}. */
  private final List<byte[]> pendingDeltas = new ArrayList<>();

  private List<StateUpdate.Run> pendingRuns = List.of();
  private long ingestTimeNanos;
  private long lastRecordNanos;
  private long observedIngestTimeNanos = -1;
  private long observationNanos;
  private final ClockStepDetector ownClockSteps = new ClockStepDetector();
  private final InputClockSteps inputClockSteps = new InputClockSteps();

  /** Applies an entry that was read from the log. */
  public void replay(byte[] payload, StoreWorker storeWorker) {
    if (EntryFormat.readPartitionId(payload) != 0) {
      advanceStream(EntryFormat.readHeader(payload));
    }
    for (StateUpdate update : EntryFormat.readUpdates(payload)) {
      if (update instanceof StateUpdate.StoreDelta(byte[] delta)) {
        replayDelta(delta, storeWorker);
      } else {
        apply(update);
      }
    }
  }

  /** Moves a stream's head to an entry. */
  public void advanceStream(StreamHeader header) {
    long partitionId = header.origin().partitionId();
    observeHead(
        partitionId,
        header.mark(),
        header.mark().nextRecordNumber() > header.origin().firstRecordNumber());
    streams.put(partitionId, getStream(partitionId).withHead(header.mark()));
    ingestTimeNanos = header.mark().ingestTimeNanos();
  }

  /** Records can precede the first known head: in released entries, or in a replaced ingestor. */
  private void observeHead(long partitionId, Mark head, boolean hasRecords) {
    if (hasRecords || (head.nextRecordNumber() > 0 && !streams.containsKey(partitionId))) {
      lastRecordNanos = head.ingestTimeNanos();
    }
  }

  /** Returns an ingest time that no record of a partition exceeds, or 0 if it has had none. */
  public long getLastRecordNanos() {
    return lastRecordNanos;
  }

  /** Call it after each append, and whenever a standby has applied entries. */
  public void observeClocks(EventLoop loop) {
    observeIngestTime(loop.getMonotonicNanos());
    ownClockSteps.observeEntry(loop, ingestTimeNanos);
  }

  public ClockStepDetector getOwnClockSteps() {
    return ownClockSteps;
  }

  public InputClockSteps getInputClockSteps() {
    return inputClockSteps;
  }

  /**
   * Returns for how long the latest ingest time has been the same, since the first call that found
   * it. {@code nowNanos} is monotonic.
   */
  public long observeIngestTime(long nowNanos) {
    if (observedIngestTimeNanos != ingestTimeNanos) {
      observedIngestTimeNanos = ingestTimeNanos;
      observationNanos = nowNanos;
    }
    return nowNanos - observationNanos;
  }

  /** Applies an update that the primary appends. Its store already holds each store delta. */
  public void apply(StateUpdate update) {
    switch (update) {
      case StreamState stream -> {
        observeHead(stream.partitionId(), stream.head(), false);
        streams.put(stream.partitionId(), stream);
      }
      case StateUpdate.Cursor cursor -> cursors.put(cursor);
      case StateUpdate.CursorFinished finished -> cursors.remove(finished.key());
      case StateUpdate.InputProgress(long partitionId, Mark head) ->
          streams.put(partitionId, getStream(partitionId).withHead(head));
      case StateUpdate.ShuffleProgress progress -> shuffle.apply(progress);
      case StateUpdate.StoredCuts stored -> cuts.apply(stored);
      case StateUpdate.PendingRuns pending -> pendingRuns = pending.runs();
      case StateUpdate.UnsentFailures unsent ->
          unsentFailures.compute(
              unsent.offset(), (_, _) -> unsent.failures().isEmpty() ? null : unsent);
      case StateUpdate.UnsentRows unsent -> unsentFailures.put(unsent.offset(), unsent);
      case StateUpdate.StoreDelta _,
          StateUpdate.Letters _,
          StateUpdate.WindowCuts _,
          StateUpdate.WindowEpoch _ -> {}
      default -> {
        if (!partition.tryApply(update, ingestTimeNanos) && !deadLetters.tryApply(update)) {
          throw new IllegalArgumentException("Unknown update: type=" + update.getClass());
        }
      }
    }
  }

  public StreamState getStream(long partitionId) {
    StreamState stream = streams.get(partitionId);
    return stream == null ? new StreamState(partitionId, Mark.START, 0, 0, 0, 0, null) : stream;
  }

  public Collection<StreamState> getStreams() {
    return streams.values();
  }

  public CursorTable getCursors() {
    return cursors;
  }

  public PartitionState getPartition() {
    return partition;
  }

  public ShuffleState getShuffle() {
    return shuffle;
  }

  public CutTable getCuts() {
    return cuts;
  }

  public StoreTasks getStoreTasks() {
    return storeTasks;
  }

  /** Finishes the store's tasks, and returns it for use in this task of the event loop. */
  public StateStore getStore() {
    storeTasks.finishAll();
    if (store == null) {
      store = new PagedStateStore(true);
    }
    return store;
  }

  /** Unlike {@link #getStore}, it neither revokes a loan of the store nor waits for its tasks. */
  public @Nullable OverdueWindow getOverdueWindow() {
    return store == null ? null : store.getOverdueWindow();
  }

  public boolean isSpilled() {
    return store != null && store.isSpilled();
  }

  /** Runs {@code task} on a worker. Call it only while the store is not lent. */
  public void submitStoreTask(StoreWorker storeWorker, StoreTasks.Task task) {
    if (isSpilled()) {
      storeTasks.submitBlockingTask(storeWorker.readers().get(), task);
    } else {
      storeTasks.submitTask(storeWorker.worker(), task);
    }
  }

  /**
   * Passes the result of {@code call} to {@code onResult}, before anything else changes the store.
   * That is at once, unless the store has spilled. Call it only while the store is not lent.
   */
  public <T> void callStore(
      StoreWorker storeWorker,
      Function<StateStore, T> call,
      Consumer<T> onResult,
      Runnable onUndone) {
    if (isSpilled()) {
      submitStoreTask(storeWorker, new StoreCall<>(getStore(), call, onResult, onUndone));
    } else {
      onResult.accept(call.apply(getStore()));
    }
  }

  /** Starts to apply the deltas that {@link #replay} has left, because they may read the disk. */
  public void submitDeltas(StoreWorker storeWorker) {
    if (!pendingDeltas.isEmpty()) {
      List<byte[]> deltas = List.copyOf(pendingDeltas);
      pendingDeltas.clear();
      StateStore target = getStore();
      submitStoreTask(storeWorker, () -> deltas.forEach(target::applyDelta));
    }
  }

  /** Returns the size of the keyed state if it has spilled, and otherwise 0. */
  public long getSpilledBytes() {
    return store != null && store.isSpilled() ? store.getSizeBytes() : 0;
  }

  public long getStoreMemoryBytes() {
    return store == null ? 0 : store.getMemoryBytes();
  }

  public long getStoreReusableBytes() {
    return store == null ? 0 : store.getReusableBytes();
  }

  public boolean needsCompaction() {
    return store != null && store.needsCompaction();
  }

  /** Makes {@link #replay} skip the keyed state, which no record will ever need. */
  public void ignoreStoreDeltas() {
    ignoresStoreDeltas = true;
  }

  public List<StateStore.TableUsage> getTableUsages() {
    return store == null ? List.of() : store.getTableUsages();
  }

  public List<StateUpdate.Run> getPendingRuns() {
    return pendingRuns;
  }

  /** Returns each {@code UnsentFailures} and {@code UnsentRows}, by offset. */
  public Collection<StateUpdate> getUnsentFailures() {
    return unsentFailures.values();
  }

  public DeadLetterTable getDeadLetters() {
    return deadLetters;
  }

  /** Returns the bytes of one stream that any cursor must still read. */
  public long getUnreadBytes(long partitionId) {
    return cursors.countUnreadBytes(partitionId, getStream(partitionId).head());
  }

  /** Returns the offsets that a cursor or a dead-letter query may read. */
  public OffsetRanges getNeededOffsets() {
    List<OffsetRanges.Range> ranges = new ArrayList<>();
    for (StateUpdate.Cursor cursor : cursors.getAll()) {
      if (cursor.mark().position() < getStream(cursor.key().partitionId()).head().position()) {
        ranges.add(CursorTable.getUnreadRange(cursor, Mark::nextOffset));
      }
    }
    StateUpdate.LetterExtent letters = deadLetters.findOldestExtent();
    if (letters != null) {
      ranges.add(new OffsetRanges.Range(letters.getStartOffset(), Long.MAX_VALUE));
    }
    return OffsetRanges.of(ranges);
  }

  /** Returns the approximate size of a checkpoint. */
  public long getSizeBytes() {
    long itemCount = (long) streams.size() + cursors.getAll().size() + cuts.getCutCount();
    return itemCount * ESTIMATED_ITEM_BYTES
        + partition.getSizeBytes()
        + deadLetters.getSizeBytes()
        + (store == null ? 0 : store.getSizeBytes());
  }

  /**
   * Starts a checkpoint of all but the keyed state. Each call of the result returns the current
   * values of further state, to be appended at once, or an empty list at the end.
   */
  public Supplier<List<StateUpdate>> startCheckpoint() {
    storeTasks.finishAll();
    ArrayDeque<List<StateUpdate>> firstStep = new ArrayDeque<>(List.of(captureSmallState()));
    Iterator<Long> unsentOffsets = List.copyOf(unsentFailures.keySet()).iterator();
    Iterator<StateUpdate.UnsentRequest> requests = partition.getUnsentRequests().captureRequests();
    Iterator<StateUpdate> identitySteps = partition.getSource().captureRings();
    Iterator<StateUpdate.LetterExtent> extents = deadLetters.copyExtents().iterator();
    Iterator<String> producerIds = partition.getProducers().listWindowIds().iterator();

    return () -> {
      // A step must not copy values whose entry is not in the log yet.
      storeTasks.finishAll();
      if (!firstStep.isEmpty()) {
        return firstStep.remove();
      }
      while (unsentOffsets.hasNext()) {
        StateUpdate unsent = unsentFailures.get(unsentOffsets.next());
        if (unsent != null) {
          return List.of(unsent);
        }
      }
      if (requests.hasNext()) {
        return List.of(requests.next());
      }
      if (identitySteps.hasNext()) {
        return List.of(identitySteps.next());
      }
      List<StateUpdate> updates = new ArrayList<>();
      while (producerIds.hasNext() && updates.size() < CHECKPOINT_STEP_ITEM_COUNT) {
        updates.add(partition.getProducers().captureWindow(producerIds.next()));
      }
      while (extents.hasNext() && updates.size() < CHECKPOINT_STEP_ITEM_COUNT) {
        StateUpdate.LetterExtent extent = extents.next();
        // An extent that has changed since the start is in a later entry.
        if (deadLetters.isCurrent(extent)) {
          updates.add(extent);
        }
      }
      return updates;
    };
  }

  /** Starts a {@link StateStore#startCheckpoint pass} over the keyed state. */
  public StateStore.@Nullable CheckpointPass startStoreCheckpoint(boolean isIncremental) {
    return store == null ? null : getStore().startCheckpoint(isIncremental);
  }

  public void close() {
    if (store != null) {
      storeTasks.undoAll();
      store.close();
    }
  }

  private void replayDelta(byte[] delta, StoreWorker storeWorker) {
    if (ignoresStoreDeltas) {
      return;
    }
    StateStore target = store;
    if (isSpilled()) {
      pendingDeltas.add(delta);
    } else if (target == null || (storeTasks.isEmpty() && delta.length < storeWorker.minBytes())) {
      getStore().applyDelta(delta);
    } else {
      storeTasks.submitTask(storeWorker.worker(), () -> target.applyDelta(delta));
    }
  }

  private List<StateUpdate> captureSmallState() {
    List<StateUpdate> updates = new ArrayList<>(streams.values());
    updates.addAll(cursors.getAll());

    deadLetters.captureWriters(updates);
    partition.captureSmallState(updates);
    shuffle.captureProgress(updates);
    if (cuts.getCutCount() > 0) {
      updates.add(cuts.captureCuts());
    }
    if (!pendingRuns.isEmpty()) {
      updates.add(new StateUpdate.PendingRuns(pendingRuns));
    }
    return updates;
  }
}
