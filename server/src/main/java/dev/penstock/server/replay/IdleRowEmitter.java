package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.LogReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Emits idle rows when the live junction did, wherever later state depends on that time. Otherwise
 * they would leave with their key's next record. Confined to one thread.
 */
final class IdleRowEmitter {
  /** A running junction emits an idle row within this many heartbeat intervals. */
  private static final int IDLE_HEARTBEAT_COUNT = 2;

  /** Bounds the sweeps in the shortest {@code expireAfter} or {@code within}. */
  private static final int MAX_SWEEP_COUNT_PER_EXPIRY = 1024;

  private final ReplayContext context;
  private final ScratchJunctions scratch;
  private final BooleanSupplier hasReachedRange;
  private final List<FlowNode> holders;

  /** The junctions that hold rows before state that expires, upstream first. */
  private final List<FlowNode> sweptHolders;

  private final long sweepIntervalNanos;

  /** The earlier replays of the path, which can have added rows that caused no heartbeats. */
  private final List<PathHistory.Repair> replays;

  private boolean hasReplayedEntries;

  /** The ingest time of the latest entry with records, or heartbeat. */
  private long entryNanos;

  /** The same for each partition. */
  private final Map<Long, Long> entryNanosByPartition = new HashMap<>();

  private long sweptNanos;

  IdleRowEmitter(
      ReplayContext context,
      ScratchJunctions scratch,
      StateHistory history,
      BooleanSupplier hasReachedRange) {
    this.context = context;
    this.scratch = scratch;
    this.hasReachedRange = hasReachedRange;
    holders = context.listNodes().stream().filter(FlowNode::holdsRows).toList();
    List<FlowNode> expiringNodes =
        context.listNodes().stream()
            .filter(node -> streamExpiryNanos(node).findAny().isPresent())
            .filter(node -> !listHoldersBefore(node).isEmpty())
            .toList();
    sweptHolders =
        expiringNodes.stream()
            .flatMap(node -> listHoldersBefore(node).stream())
            .distinct()
            .toList();
    sweepIntervalNanos =
        Math.max(
            sweptHolders.stream().mapToLong(this::getHeartbeatNanos).min().orElse(0),
            expiringNodes.stream()
                    .flatMap(IdleRowEmitter::streamExpiryNanos)
                    .mapToLong(Long::longValue)
                    .min()
                    .orElse(0)
                / MAX_SWEEP_COUNT_PER_EXPIRY);
    replays =
        holders.isEmpty()
            ? List.of()
            : history.getPathHistory().getRepairs().stream()
                .filter(repair ->
                    holders.stream()
                        .anyMatch(holder -> repair.isAppliedTo(holder, context.request.nodeId())))
                .toList();
  }

  private static Stream<Long> streamExpiryNanos(FlowNode node) {
    return Stream.of("expireAfter", "within")
        .flatMap(property -> ExpiryCheck.listDurationNanos(node, property).stream());
  }

  /** Returns the junctions whose held rows reach the state of {@code node}, upstream first. */
  List<FlowNode> listHoldersBefore(FlowNode node) {
    Map<Long, FlowNode> holdersByKey = new LinkedHashMap<>();
    for (FlowGraph flow : context.flows.flows()) {
      Set<String> signatures = new HashSet<>();
      for (FlowNode other : flow.nodes().reversed()) {
        boolean isNode = other.nodeKey() == node.nodeKey();
        if (isNode || signatures.contains(other.signature())) {
          other.inputs().forEach(input -> signatures.add(input.signature()));
          if (other.holdsRows() && (!isNode || other.getLogic().hasLaterState())) {
            holdersByKey.putIfAbsent(other.nodeKey(), other);
          }
        }
      }
    }
    return List.copyOf(holdersByKey.values()).reversed();
  }

  /** Returns how far the ingest time of a row can be from its live one at {@code node}. */
  long getToleranceNanos(FlowNode node) {
    return listHoldersBefore(node).stream()
        .mapToLong(holder -> Math.max(getDelayNanos(holder), sweepIntervalNanos))
        .sum();
  }

  /** Call it for each entry, after {@link #advanceTime}. */
  void passEntry(LogReader.Entry entry) {
    hasReplayedEntries =
        hasReplayedEntries
            || replays.stream().anyMatch(replay -> replay.containsRecord(entry.getOrigin()));
    if (!holders.isEmpty()
        && (entry.getRecordCount() > 0 || EntryFormat.readBarrier(entry.payload()) == null)) {
      entryNanos = Math.max(entryNanos, entry.getOrigin().ingestTimeNanos());
      entryNanosByPartition.put(
          entry.getOrigin().partitionId(), entry.getOrigin().ingestTimeNanos());
    }
  }

  /**
   * Returns the ingest time that the live junctions had reached at {@code timeNanos}. Only entries
   * advance it, and a paused junction requests no heartbeats. The log lacks the heartbeats for rows
   * that only a replay has.
   */
  long getProgressNanos(long timeNanos) {
    return hasLoggedHeartbeats() ? Math.min(timeNanos, entryNanos) : timeNanos;
  }

  private boolean hasLoggedHeartbeats() {
    return !hasReplayedEntries && !hasReachedRange.getAsBoolean();
  }

  /**
   * Returns the ingest time up to which all partitions of {@code holder} have entries. A pause can
   * have started right after it, so no entry proves that a later idle row has left.
   */
  private long findHeartbeatEndNanos(FlowNode holder) {
    long endNanos = Long.MAX_VALUE;
    for (FlowGraph flow : context.flows.flows()) {
      boolean readsAllPartitions = holder.logCount() == 1;
      for (FlowNode node : flow.nodes()) {
        readsAllPartitions |= node.getLogic().relayKey() != null;
        if (readsAllPartitions && node.nodeKey() == holder.nodeKey()) {
          for (FlowGraph.Partition partition : flow.layouts().getLast().partitions()) {
            Long latestNanos = entryNanosByPartition.get(partition.log().logId());
            if (latestNanos != null) {
              endNanos = Math.min(endNanos, latestNanos);
            }
          }
        }
      }
    }
    return endNanos;
  }

  /** Returns the earliest among the times of the latest entries of the partitions. */
  long getSlowestEntryNanos() {
    return context.flows.flows().stream()
        .flatMap(flow -> flow.layouts().getLast().partitions().stream())
        .flatMap(partition -> Stream.ofNullable(entryNanosByPartition.get(partition.log().logId())))
        .reduce(entryNanos, Math::min);
  }

  /** Emits the rows before state that expires, up to the next entry or boundary. */
  void advanceTime(long timeNanos) {
    if (sweptHolders.isEmpty()) {
      return;
    }
    long untilNanos = Math.min(getProgressNanos(timeNanos), scratch.getPendingNanos());
    while (sweptNanos < untilNanos && timeNanos - sweptNanos > sweepIntervalNanos) {
      if (sweptHolders.stream().allMatch(holder -> scratch.countHeldRows(holder) == 0)) {
        sweptNanos = timeNanos;
        return;
      }
      sweptNanos = Math.min(untilNanos, Math.max(entryNanos, sweptNanos + sweepIntervalNanos));
      sweptHolders.forEach(holder -> scratch.emitIdleRows(holder, sweptNanos));
    }
  }

  /** Emits the idle rows that {@code holder} had certainly emitted at {@code timeNanos}. */
  void emitCertainRows(FlowNode holder, long timeNanos) {
    long untilNanos = getProgressNanos(timeNanos - getDelayNanos(holder));
    scratch.emitIdleRows(
        holder,
        hasLoggedHeartbeats() ? Math.min(untilNanos, findHeartbeatEndNanos(holder)) : untilNanos);
  }

  /**
   * Returns the ingest time up to which every instance of {@code holder} had emitted its idle rows
   * at {@code timeNanos}.
   */
  long findSweptNanos(FlowNode holder, long timeNanos) {
    return Math.min(timeNanos - getDelayNanos(holder), getSlowestEntryNanos());
  }

  /** Emits those that it may have emitted, and returns whether there were any. */
  boolean emitUncertainRows(FlowNode holder, long timeNanos) {
    long rowCount = scratch.countHeldRows(holder);
    // A barrier also advances the time of a relay or of another input.
    scratch.emitIdleRows(
        holder, scratch.mergesPartitions() ? timeNanos : getProgressNanos(timeNanos));
    return scratch.countHeldRows(holder) < rowCount;
  }

  private long getDelayNanos(FlowNode holder) {
    return IDLE_HEARTBEAT_COUNT * getHeartbeatNanos(holder);
  }

  private long getHeartbeatNanos(FlowNode holder) {
    return Junction.getHeartbeatIntervalNanos(context.junctions.apply(holder).getTimeoutNanos());
  }
}
