package dev.penstock.engine.task;

import com.google.common.collect.Sets;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.transfer.StateHandover;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.InputLineage;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RestoreContext;
import dev.penstock.operator.state.ClockLag;
import dev.penstock.operator.state.StateStore;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** Gives a stateful junction's calls their context, and maintains its store across changes. */
final class JunctionState {
  /** The clocks of healthy servers differ by less. */
  private static final long MIN_CLOCK_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Programs programs;
  private final ServingLog log;
  private final LogState state;
  private final InputWatermark watermark;
  private final StateHandover handover;
  private final Runnable onProgramReady;
  private RestoreContext restores;

  /** Usable only in a store task, or while there is none. */
  private final StateStore store;

  private Collection<SliceItem.Flow> flows = List.of();
  private boolean isClosed;

  JunctionState(
      TaskContext context, ServingLog log, InputWatermark watermark, StateHandover handover) {
    this.handover = handover;
    this.log = log;
    this.watermark = watermark;
    loop = context.loop();
    programs = context.programs();
    state = log.getWriter().getState();
    store = state.getStore();
    restores =
        new RestoreContext(
            RestoreEpoch.fromGeneration(log.getWriter().getGeneration()),
            log.getItem().restoreGaps(),
            false);
    onProgramReady = () -> context.loop().execute(this::dropUnusedTables);
  }

  /** Returns the contexts of a call for the entry {@code header}. */
  JunctionRunner.ContextFactory createContexts(Program program, StreamHeader header) {
    return createContexts(program, header, header.origin().ingestTimeNanos());
  }

  /**
   * As above, for rows up to the ingest time {@code rowNanos}. In the stream of a node, that can be
   * long after the entry's time, and after the connection of another input.
   */
  JunctionRunner.ContextFactory createContexts(
      Program program, StreamHeader header, long rowNanos) {
    Origin input = header.origin();
    Origin latestRow =
        new Origin(
            input.partitionId(),
            input.firstRecordNumber(),
            input.revision(),
            Math.max(input.ingestTimeNanos(), rowNanos));
    if (restores.epoch().isRestored()
        && !restores.hasInterleavedIngestors()
        && watermark.hasConcurrentIngestor(input)) {
      restores = new RestoreContext(restores.epoch(), restores.gaps(), true);
    }
    return isSnapshot ->
        new Junction.StateContext(
            store,
            program.getNode().stateId(),
            state.getStream(log.getLogId()).barrierRevision(),
            watermark.getOldestPendingNanos(input),
            createEndTest(isSnapshot),
            watermark.getInputPartitionIds(),
            watermark.getOtherIngestorsNanos(latestRow),
            log.getLogId(),
            watermark.getLineage(),
            watermark.getAvailability(program, input),
            restores,
            watermark.getHeldTimes().listHeldInputs(header),
            watermark.getClockSkew(input));
  }

  /** Returns the context of a call that no entry causes, and in which no time passes. */
  Junction.StateContext createContext(Program program, long streamRevision) {
    return createContext(program, streamRevision, 0);
  }

  private Junction.StateContext createContext(
      Program program, long streamRevision, long oldestPendingNanos) {
    return new Junction.StateContext(
        store,
        program.getNode().stateId(),
        streamRevision,
        oldestPendingNanos,
        createEndTest(true),
        watermark.listInputPartitionIds(),
        Long.MAX_VALUE,
        log.getLogId(),
        InputLineage.NONE,
        InputAvailability.NONE,
        restores,
        List.of());
  }

  /** Stores what the end of a segment of {@code program} at {@code barrier} means for the state. */
  void closeSegment(Program program, FeedEntry barrier, Barrier.FlowChange change) {
    Origin origin = barrier.getHeader().origin();
    long revision = Objects.requireNonNull(barrier.getBarrier()).revision();
    StreamState own = state.getStream(origin.partitionId());
    Objects.requireNonNull(program.getJunction())
        .finalizeExpiry(
            createContext(program, 0, getSlowestInputNanos()),
            own.openRevision(),
            findExpiryNanos(barrier.getHeader(), revision));
    List<StateUpdate> updates = drainUpdates();
    for (StreamState stream : state.getStreams()) {
      if (stream.partitionId() == own.partitionId()) {
        updates.add(
            own.withRequiredRevision(Math.max(own.requiredRevision(), revision))
                .withLogic(
                    change.signature() == null
                        ? null
                        : BarrierAlignment.resolveLogic(own, program, own.openRevision())));
      } else if (change.ingestorKeysInScope().contains(FlowNode.getNodeKey(stream.partitionId()))
          && stream.openRevision() > 0
          && Math.max(stream.openRevision(), stream.requiredRevision()) < revision) {
        updates.add(stream.withRequiredRevision(revision));
      }
    }
    log.getWriter().appendUpdates(updates, false);
  }

  /**
   * Returns the time at which the barrier {@code header} ends the former expiry. A stream without a
   * clock stands still while nothing asks for its time, so its barrier counts from the commit.
   */
  private long findExpiryNanos(StreamHeader header, long revision) {
    long timeNanos = header.origin().ingestTimeNanos();
    if (header.mark().revisions() == null) {
      return timeNanos;
    }
    boolean precedesSlice =
        flows.stream()
            .flatMap(flow -> flow.segments().stream())
            .allMatch(
                segment -> segment.openRevision() < revision && segment.closeRevision() < revision);
    // The leader's clock can be ahead, which would prolong the former expiry.
    return Math.max(
        timeNanos,
        Math.min(
            loop.getEpochNanos(),
            findCommitNanos(revision).orElse(precedesSlice ? Long.MAX_VALUE : 0)));
  }

  /** Returns the leader's time of the commit, if a segment of the slice opens at the revision. */
  OptionalLong findCommitNanos(long revision) {
    return flows.stream()
        .flatMap(flow -> flow.segments().stream())
        .filter(segment -> segment.openRevision() == revision)
        .mapToLong(SliceItem.Segment::committedNanos)
        .max();
  }

  /** Stores the {@link ClockLag}, if any, of the partition that {@code barrier} connects. */
  void recordClockLag(Program program, FeedEntry barrier) {
    StreamHeader header = barrier.getHeader();
    if (!program.getNode().hasStep("deduplicate") || header.mark().revisions() != null) {
      return;
    }
    Origin origin = header.origin();
    long revision = Objects.requireNonNull(barrier.getBarrier()).revision();
    long committedNanos = findCommitNanos(revision).orElse(0);
    // The leader's clock may be the wrong one, and no state is evicted beyond the inputs' times.
    long untilNanos =
        Math.min(
            committedNanos,
            state.getStreams().stream()
                .mapToLong(stream -> stream.head().ingestTimeNanos())
                .max()
                .orElse(0));
    if (untilNanos - origin.ingestTimeNanos() >= MIN_CLOCK_LAG_NANOS) {
      new ClockLag(untilNanos, committedNanos - origin.ingestTimeNanos())
          .write(state.getStore(), origin.partitionId());
      appendUpdates();
    }
  }

  /** Returns the changes that the event loop has made to the store. */
  List<StateUpdate> drainUpdates() {
    byte[] delta = store.drainDelta();
    return new ArrayList<>(
        delta.length == 0 ? List.of() : List.of(new StateUpdate.StoreDelta(delta)));
  }

  /** Appends {@link #drainUpdates}. */
  void appendUpdates() {
    List<StateUpdate> updates = drainUpdates();
    if (!updates.isEmpty()) {
      log.getWriter().appendUpdates(updates, false);
      log.getStateAccount().updateUsage();
    }
  }

  long getEarliestDueNanos() {
    return store.getEarliestDueNanos();
  }

  void setFlows(Collection<SliceItem.Flow> newFlows) {
    flows = newFlows;
    dropUnusedTables();
  }

  /** Drops the state of steps that no unretired segment has, unless it may hold older rows. */
  void dropUnusedTables() {
    if (isClosed
        || handover.isExporting()
        || handover.hasParent()
        || state.getStream(log.getLogId()).holdsOlderRows()
        || state.getStoreTasks().waitIfLent(onProgramReady)) {
      return;
    }
    Set<String> tableNames = new TreeSet<>();
    Map<Long, Long> latestRevisions = new HashMap<>();
    for (SliceItem.Flow flow : flows) {
      for (SliceItem.Segment segment : flow.segments()) {
        Program program = programs.find(segment.signature(), onProgramReady);
        if (program == null || program.getJunction() == null || segment.omittedRevision() != 0) {
          return;
        }
        tableNames.addAll(program.getJunction().getStateTableNames(program.getNode().stateId()));
        latestRevisions.put(flow.ingestorKey(), segment.openRevision());
      }
    }
    for (StreamState stream : state.getStreams()) {
      if (stream.openRevision()
          > latestRevisions.getOrDefault(FlowNode.getNodeKey(stream.partitionId()), 0L)) {
        // The log is ahead of the slice, so it may hold tables of a segment that is unknown here.
        return;
      }
    }
    state.getStore().retainTables(tableNames);
    appendUpdates();
  }

  void close() {
    isClosed = true;
  }

  private long getSlowestInputNanos() {
    return watermark.listInputPartitionIds().stream()
        .mapToLong(partitionId -> state.getStream(partitionId).head().ingestTimeNanos())
        .min()
        .orElse(0);
  }

  /** Copied windows can name a partition whose first barrier has yet to arrive. */
  private boolean awaitsConnection(long partitionId) {
    return state.getStream(partitionId).barrierRevision() == 0
        && watermark.getInputPartitionIds().contains(partitionId);
  }

  private LongPredicate createEndTest(boolean isSnapshot) {
    if (!isSnapshot) {
      return partitionId ->
          state.getStream(partitionId).openRevision() == 0 && !awaitsConnection(partitionId);
    }
    Set<Long> connectedIds =
        new HashSet<>(Sets.filter(watermark.getInputPartitionIds(), this::awaitsConnection));
    for (StreamState stream : state.getStreams()) {
      if (stream.openRevision() > 0) {
        connectedIds.add(stream.partitionId());
      }
    }
    return partitionId -> !connectedIds.contains(partitionId);
  }
}
