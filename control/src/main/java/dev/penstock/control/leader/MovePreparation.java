package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds one round of planned moves back until their targets have compiled the tasks and connected
 * to the sinks. The previous primaries learn which emitters to hand over, but may be slow and are
 * not awaited. Nothing is stored: without a preparation, a move is a failover.
 */
final class MovePreparation {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A preparation outlasts its move, because a wide move reaches a slice in several updates. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_SEGMENT_COUNT = 2;

  /** What one server must prepare. */
  private static final class Work {
    final Set<Long> nodeKeys = new HashSet<>();
    final Set<String> signatures = new LinkedHashSet<>();
    final Set<String> programSignatures = new LinkedHashSet<>();
    final Set<String> peers = new TreeSet<>();
    final List<SliceItem.EmitterMove> moves = new ArrayList<>();
    boolean isTarget;
  }

  private record Round(List<Assignment> updates, Consumer<List<Assignment>> onReady) {}

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private final LogStatuses statuses;
  private final SlicePublisher slices;
  private final List<Long> preparationIds = new ArrayList<>();
  private final Set<Long> awaitedIds = new HashSet<>();
  private @Nullable Round heldRound;
  private long roundCount;

  /** The round after a cancelled one is not held, so that repeated faults starve no move. */
  private boolean wasCancelled;

  MovePreparation(
      LeaderContext context, ServerHealth health, LogStatuses statuses, SlicePublisher slices) {
    this.context = context;
    this.state = context.state;
    this.health = health;
    this.statuses = statuses;
    this.slices = slices;
  }

  /**
   * Passes the updates to propose to {@code onReady}, at once if any of them repairs a fault. Call
   * {@link #releaseRound} when they are applied, and before the next round.
   */
  void prepareUpdates(List<Assignment> updates, Consumer<List<Assignment>> onReady) {
    boolean mayWait = !wasCancelled;
    wasCancelled = false;
    if (health.getFailedIncarnations().isEmpty() && updates.stream().noneMatch(this::isFailover)) {
      divideWork(updates).forEach(this::sendRequest);
    }
    if (awaitedIds.isEmpty() || !mayWait) {
      onReady.accept(updates);
      return;
    }
    heldRound = new Round(updates, onReady);
    long roundNumber = ++roundCount;
    context.schedule(
        TIMEOUT_NANOS,
        () -> {
          if (roundCount == roundNumber) {
            finishRound();
          }
        });
  }

  /** A successor that cannot prepare reports the same error when it runs the task. */
  void handlePrepared(long preparationId) {
    if (awaitedIds.remove(preparationId) && awaitedIds.isEmpty()) {
      finishRound();
    }
  }

  /** Drops the held moves, which may now have the wrong target and must not delay a failover. */
  void cancelMoves() {
    Round round = heldRound;
    if (round != null) {
      heldRound = null;
      wasCancelled = true;
      preparationIds.forEach(id -> slices.setPreparation(id, null));
      round.onReady.accept(round.updates.stream().filter(u -> !startsGeneration(u)).toList());
    }
  }

  void releaseRound() {
    preparationIds.forEach(
        id -> context.schedule(RETENTION_NANOS, () -> slices.setPreparation(id, null)));
    preparationIds.clear();
    awaitedIds.clear();
  }

  private void finishRound() {
    Round round = heldRound;
    if (round != null) {
      heldRound = null;
      round.onReady.accept(round.updates);
    }
  }

  private boolean startsGeneration(Assignment update) {
    Assignment current = state.getAssignments().find(update.id());
    return current != null && current.generation() != update.generation();
  }

  private boolean isFailover(Assignment update) {
    if (!startsGeneration(update)) {
      return false;
    }
    Assignment current = state.getAssignments().get(update.id());
    return !health.isOperational(current.primary())
        || (current.isLog() && !statuses.isServing(current));
  }

  private Map<String, Work> divideWork(List<Assignment> updates) {
    Map<Long, String> nextPrimaries = new TreeMap<>();
    updates.forEach(update -> nextPrimaries.put(update.id(), update.primary()));
    Map<String, Work> workByServer = new TreeMap<>();
    Function<String, Work> getWork =
        server -> workByServer.computeIfAbsent(server, _ -> new Work());
    for (Assignment update : updates) {
      Assignment current = state.getAssignments().find(update.id());
      NodeRecord node = state.findNode(FlowNode.getNodeKey(update.id()));
      if (current == null
          || current.primary().equals(update.primary())
          || node == null
          || node.isIngestor()) {
        continue;
      }
      Work target = getWork.apply(update.primary());
      target.isTarget = true;
      addPrograms(target, node, nextPrimaries);
      if (!node.sinkJsonByDestination().isEmpty()) {
        SliceItem.EmitterMove move =
            new SliceItem.EmitterMove(
                update.id(),
                current.generation(),
                update.primary(),
                node.definition().nodeId(),
                List.copyOf(new TreeMap<>(node.sinkJsonByDestination()).values()));
        Work source = getWork.apply(current.primary());
        target.moves.add(move);
        source.moves.add(move);
        source.peers.add(update.primary());
      }
    }
    return workByServer;
  }

  private void addPrograms(Work work, NodeRecord node, Map<Long, String> nextPrimaries) {
    if (!work.nodeKeys.add(node.getKey())) {
      return;
    }
    for (FlowId id : state.getFlows().getIdsByNode(node.getKey())) {
      FlowRecord flow = state.getFlows().get(id);
      // A stalled flow can have thousands of segments, and its task starts with the oldest.
      for (FlowRecord.Segment segment :
          flow.segments().stream().limit(MAX_SEGMENT_COUNT).toList()) {
        work.signatures.add(segment.version().signature());
        work.programSignatures.addAll(segment.version().programSignatures());
      }
      for (long logId : state.getInputLogIds(flow)) {
        Assignment log = state.getAssignments().find(logId);
        if (log != null) {
          work.peers.add(Objects.requireNonNullElse(nextPrimaries.get(logId), log.primary()));
        }
      }
    }
  }

  private void sendRequest(String server, Work work) {
    long preparationId = context.generateId();
    SliceItem.Preparation item =
        new SliceItem.Preparation(
            preparationId,
            List.copyOf(work.signatures),
            List.of(),
            Map.of(),
            Map.of(),
            List.copyOf(work.peers),
            work.moves,
            Map.of(),
            0);
    List<FlowNode> programs =
        work.programSignatures.stream().map(state.getFlows()::getProgram).toList();
    slices.setPreparation(preparationId, new SliceRenderer.Overlay(server, item, programs));
    preparationIds.add(preparationId);
    if (work.isTarget) {
      awaitedIds.add(preparationId);
    }
  }
}
