package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.PendingRecord;
import dev.penstock.control.state.StateDelta;
import dev.penstock.graph.SourceLogic;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Report;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Withholds the barriers of a committed change until the servers that cannot pass them without
 * their slices have those. The leader may fail at any moment after that, and no flow then waits for
 * it. If it fails earlier, the previous revision keeps running.
 */
final class BarrierHolds {
  /** A server that has not answered by then is about to be replaced. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What remains after this time is copied between the barriers, while records wait. */
  private static final long PREFETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  /** The servers in scope that receive a change's barriers, in the order of the phases. */
  enum Recipients {
    NONE,
    /** All servers, which append nothing. New partitions copy their predecessors' receipts. */
    PREFETCHING,
    COORDINATOR,
    ALL
  }

  /** The servers that have yet to show that they have applied their slices. */
  private record Round(Set<Long> preparationIds, Runnable onAnswered) {}

  /** The new logs that have yet to report {@link Report.SuccessorReady}. */
  private record Prefetch(long revision, Set<Long> logIds) {}

  private final LeaderContext context;
  private final ControlState state;
  private final SliceRenderer renderer;
  private final SlicePublisher slices;

  private final Map<Long, Round> roundsByPreparationId = new HashMap<>();
  private final Map<Long, Prefetch> prefetchesByLogId = new HashMap<>();

  BarrierHolds(LeaderContext context, SliceRenderer renderer, SlicePublisher slices) {
    this.context = context;
    this.state = context.state;
    this.renderer = renderer;
    this.slices = slices;
  }

  void handleDelta(StateDelta delta) {
    for (long revision : delta.pendingRevisions()) {
      PendingRecord change = state.findPendingChange(revision);
      if (change != null && !editsSource(change, delta)) {
        startHold(change);
      }
    }
  }

  void handlePrepared(long preparationId) {
    Round round = roundsByPreparationId.remove(preparationId);
    if (round != null) {
      slices.setPreparation(preparationId, null);
      round.preparationIds.remove(preparationId);
      if (round.preparationIds.isEmpty()) {
        round.onAnswered.run();
      }
    }
  }

  /** A source stops between its new definition and the barrier, so those must arrive together. */
  private boolean editsSource(PendingRecord change, StateDelta delta) {
    return change.participantKeys().stream()
        .filter(delta.nodeKeys()::contains)
        .map(state::getNode)
        .anyMatch(node -> !node.removed() && SourceLogic.describeSource(node.definition()) != null);
  }

  private void startHold(PendingRecord change) {

    Set<Long> nodeKeys = new HashSet<>();
    for (Barrier barrier : change.listStreamBarriers()) {
      nodeKeys.addAll(barrier.sharingNodeKeys());
      for (Barrier.FlowChange flow : barrier.flows()) {
        if (needsSlice(barrier, flow)) {
          nodeKeys.add(flow.nodeKey());
        }
      }
    }
    if (!nodeKeys.isEmpty()
        || !listSuccessorIds(change).isEmpty()
        || renderer.findCoordinator(change) != null) {
      slices.setBarrierRecipients(change.revision(), Recipients.NONE);
      slices.runAfterNodes(
          nodeKeys,
          () ->
              awaitSlices(
                  findAwaitedServers(change, nodeKeys), () -> startPrefetch(change.revision())));
    }
  }

  void handleReadySuccessor(long logId) {
    Prefetch prefetch = prefetchesByLogId.remove(logId);
    if (prefetch != null && prefetch.logIds.remove(logId) && prefetch.logIds.isEmpty()) {
      releaseBarriers(prefetch.revision);
    }
  }

  /** The closing partitions accept records until their successors can take over without a pause. */
  private void startPrefetch(long revision) {
    PendingRecord change = state.findPendingChange(revision);
    List<Long> logIds = change == null ? List.of() : listSuccessorIds(change);
    if (logIds.isEmpty()) {
      releaseBarriers(revision);
      return;
    }
    Prefetch prefetch = new Prefetch(revision, new HashSet<>(logIds));
    logIds.forEach(id -> prefetchesByLogId.put(id, prefetch));
    slices.setBarrierRecipients(revision, Recipients.PREFETCHING);
    context.schedule(PREFETCH_TIMEOUT_NANOS, () -> logIds.forEach(this::handleReadySuccessor));
  }

  /** Returns the logs of the new nodes that continue one which the change closes. */
  private List<Long> listSuccessorIds(PendingRecord change) {
    Set<Long> keys = new TreeSet<>(renderer.findReplacedKeys(change).keySet());
    List<Barrier.FlowChange> flows =
        change.listStreamBarriers().stream().flatMap(barrier -> barrier.flows().stream()).toList();
    Set<Long> endedKeys =
        flows.stream()
            .filter(flow -> flow.signature() == null)
            .map(Barrier.FlowChange::nodeKey)
            .collect(Collectors.toSet());
    if (!endedKeys.isEmpty()) {
      flows.stream()
          .filter(flow -> flow.signature() != null)
          .map(Barrier.FlowChange::nodeKey)
          .filter(key -> endedKeys.contains(state.getNode(key).definition().getParentKey()))
          .forEach(keys::add);
    }
    return keys.stream().flatMap(key -> state.getNode(key).getInstanceIds().stream()).toList();
  }

  /** A lane continues from the barrier alone if it keeps its destination and its input logs. */
  private boolean needsSlice(Barrier barrier, Barrier.FlowChange change) {
    if (change.signature() == null) {
      return false;
    }
    List<FlowRecord.Segment> segments =
        state.getFlows().get(new FlowId(change.nodeKey(), barrier.ingestorKey())).segments();
    FlowRecord.Segment previous = segments.get(Math.max(0, segments.size() - 2));
    return change.hasPredecessors()
        || previous.closeRevision() != barrier.revision()
        || !Objects.equals(
            previous.version().destination(), segments.getLast().version().destination())
        || !previous.version().inputLogKeys().equals(change.inputLogKeys());
  }

  /** The coordinator can complete the change without the leader, so it gets the barriers first. */
  private void releaseBarriers(long revision) {
    PendingRecord change = state.findPendingChange(revision);
    String coordinator = change == null ? null : renderer.findCoordinator(change);
    slices.setBarrierRecipients(revision, Recipients.COORDINATOR);
    awaitSlices(
        coordinator == null ? Set.of() : Set.of(coordinator),
        () -> slices.setBarrierRecipients(revision, Recipients.ALL));
  }

  private void awaitSlices(Set<String> servers, Runnable onAnswered) {
    if (servers.isEmpty()) {
      onAnswered.run();
      return;
    }
    Round round = new Round(new TreeSet<>(), onAnswered);
    servers.forEach(server -> round.preparationIds.add(slices.requestAnswer(server)));
    round.preparationIds.forEach(id -> roundsByPreparationId.put(id, round));
    scheduleTimeout(round);
  }

  /** Returns none if one server has everything, since its update is atomic. */
  private Set<String> findAwaitedServers(PendingRecord change, Set<Long> nodeKeys) {
    Set<String> servers = findPrimaries(nodeKeys);

    return servers.size() == 1
            && servers.equals(
                findPrimaries(change.barriers().stream().map(Barrier::ingestorKey).toList()))
        ? Set.of()
        : servers;
  }

  private Set<String> findPrimaries(Collection<Long> nodeKeys) {
    return nodeKeys.stream()
        .flatMap(key -> state.getInstances(key).stream())
        .map(Assignment::primary)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Only a leader with a majority can replace the silent servers. */
  private void scheduleTimeout(Round round) {
    context.schedule(
        TIMEOUT_NANOS,
        () -> {
          if (!round.preparationIds.isEmpty()) {
            context.confirmLeadership(leads -> handleTimeout(round, leads));
          }
        });
  }

  private void handleTimeout(Round round, boolean hasMajority) {
    if (hasMajority) {
      List.copyOf(round.preparationIds).forEach(this::handlePrepared);
    } else {
      scheduleTimeout(round);
    }
  }
}
