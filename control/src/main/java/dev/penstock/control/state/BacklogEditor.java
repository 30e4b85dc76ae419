package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.EmitterRepair;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commands that pause an emitter or a junction, or repair its backlog. A redirect and a
 * reprocess replace the node version of closed segments. Each repair starts a new generation of the
 * emitter's tasks, which abandons their pending deliveries and restarts them from the committed
 * cursors.
 */
final class BacklogEditor {
  /** Separates the signature of a redirected node version from its new destination. */
  static final String REDIRECT_SEPARATOR = ">";

  private final ControlState state;
  private final StateDelta delta;
  private final AssignmentEditor assignments;
  private final RevisionEditor revisions;

  /** The id of the command, or the revision of the change, that this instance applies. */
  private final long repairId;

  BacklogEditor(
      ControlState state,
      StateDelta delta,
      AssignmentEditor assignments,
      RevisionEditor revisions,
      long repairId) {
    this.state = state;
    this.delta = delta;
    this.assignments = assignments;
    this.revisions = revisions;
    this.repairId = repairId;
  }

  static AdminCommand.RepairLimits getLimits(AdminCommand.EmitterCommand command) {
    return Objects.requireNonNullElse(command.limits(), AdminCommand.RepairLimits.NONE);
  }

  static boolean isRedirected(FlowRecord.Segment segment) {
    return segment.version().signature().contains(REDIRECT_SEPARATOR);
  }

  /** Returns the text of the audit record. */
  String runCommand(AdminCommand.EmitterCommand command) {

    List<NodeRecord> emitters = findTargets(state, command);
    return switch (command) {
      case AdminCommand.PauseEmitter(String nodeId, boolean paused) -> {
        emitters.forEach(node -> setPaused(node, paused));
        yield (paused ? "pause " : "resume ") + nodeId;
      }
      case AdminCommand.RedirectBacklog redirect ->
          new BacklogRedirector(state, this).runCommand(emitters, redirect);
      case AdminCommand.ReprocessBacklog reprocess ->
          new BacklogReprocessor(state, this, reprocess).runCommand(emitters);
      case AdminCommand.DiscardBacklog discard ->
          new BacklogDiscarder(state, this).runCommand(emitters, discard);
    };
  }

  /** Stores the discard or reprocess of a backlog, which later replays must know. */
  void recordEvent(AdminCommand.EmitterCommand command, long epochNanos) {
    new EmitterEvents(state, command, epochNanos).recordEvents();
    long beforeRevision =
        switch (command) {
          case AdminCommand.DiscardBacklog discard ->
              discard.positions().isEmpty() ? discard.beforeRevision() : Long.MAX_VALUE;
          case AdminCommand.ReprocessBacklog reprocess -> reprocess.beforeRevision();
          case AdminCommand.PauseEmitter _, AdminCommand.RedirectBacklog _ -> 0;
        };
    if (beforeRevision == 0) {
      return;
    }
    long revision = state.history.getRevision();
    // Without start positions, the consumers of a stateless junction still get the records.
    List<NodeRecord> junctions =
        findTargets(state, command).stream()
            .filter(node -> node.definition().kind() == NodeKind.JUNCTION)
            .filter(node ->
                node.definition().ownsLog()
                    || !(command instanceof AdminCommand.DiscardBacklog discard)
                    || !discard.startPositions().isEmpty())
            .toList();
    OptionalLong firstRevision =
        junctions.stream()
            .flatMap(node ->
                Stream.concat(
                    getFlows(state, node).stream(),
                    node.definition().ownsLog()
                        ? Stream.empty()
                        : state.flows.findReaders(node.getKey()).stream()))
            .flatMap(flow -> flow.segments().stream())
            .filter(
                segment -> beforeRevision == Long.MAX_VALUE || isSelected(segment, beforeRevision))
            .mapToLong(FlowRecord.Segment::openRevision)
            .min();
    if (firstRevision.isPresent()) {
      state.history.addRepair(
          revision,
          new RepairEvent(
              command instanceof AdminCommand.DiscardBacklog
                  ? RepairEvent.Kind.DISCARD
                  : RepairEvent.Kind.REPROCESS,
              command.nodeId(),
              firstRevision.getAsLong(),
              0,
              Math.min(beforeRevision, revision + 1),
              epochNanos,
              false,
              false,
              command instanceof AdminCommand.DiscardBacklog discard && junctions.size() == 1
                  ? listDiscardedRanges(junctions.getFirst(), discard)
                  : null,
              List.of(),
              null));
    }
  }

  /** Returns null unless all state behind {@code junction} lacks the same known records. */
  private @Nullable List<RepairEvent.DiscardedRange> listDiscardedRanges(
      NodeRecord junction, AdminCommand.DiscardBacklog discard) {
    if (!junction.definition().ownsLog()
        && !state.flows.findReaders(junction.getKey()).stream()
            .map(flow -> state.getNode(flow.id().nodeKey()).definition())
            .allMatch(
                reader -> !reader.ownsLog() || getLimits(discard).isInScope(reader.nodeId()))) {
      return null;
    }
    List<RepairEvent.DiscardedRange> ranges = new ArrayList<>();
    for (FlowRecord flow : getFlows(state, junction)) {
      List<FlowRecord.Segment> selected = selectSegments(flow, discard.beforeRevision());
      long beforeRevision = selected.isEmpty() ? 0 : selected.getLast().closeRevision();
      for (int index = 0; index < flow.partitionCount(); index++) {
        long partitionId = flow.id().ingestorKey() + index;
        long endPosition = discard.positions().getOrDefault(partitionId, -1L);
        Long firstNumber = discard.startNumbers().get(partitionId);
        if (firstNumber != null) {
          ranges.add(
              new RepairEvent.DiscardedRange(
                  partitionId, firstNumber, beforeRevision, endPosition));
        } else if (beforeRevision != 0 || endPosition >= 0) {
          return null;
        }
      }
    }
    return ranges;
  }

  /** Resuming a node that is not paused restarts its tasks, which retries a suspended flow. */
  private void setPaused(NodeRecord node, boolean paused) {
    boolean restarts = !paused && !node.repair().paused();
    EmitterRepair repair = node.repair().withPaused(paused, state.history.getRevision());
    if (paused && !node.repair().paused() && JunctionReprocessor.appliesTo(state, node)) {
      repair = repair.withHeldBarriers(JunctionReprocessor.findBarrierRevisions(state, node));
    }
    putNode(node.withRepair(repair));
    Set<Long> nodeKeys = new TreeSet<>(List.of(node.getKey()));
    if (node.definition().kind() == NodeKind.JUNCTION) {
      // The consumers of a stateless junction evaluate it themselves.
      delta.flowIds().addAll(state.findFlowsUsingNode(node.getKey()));
      if (!node.definition().ownsLog()) {
        state.flows.findReaders(node.getKey()).forEach(flow -> nodeKeys.add(flow.id().nodeKey()));
      }
    }
    if (restarts) {
      nodeKeys.stream().map(state::findNode).filter(Objects::nonNull).forEach(this::restartTasks);
    }
  }

  boolean deliversRecords(FlowRecord flow) {
    return UnreadNodes.deliversRecords(state.getNode(flow.id().nodeKey()));
  }

  static List<FlowRecord.Segment> selectSegments(FlowRecord flow, long beforeRevision) {
    return flow.segments().stream().filter(segment -> isSelected(segment, beforeRevision)).toList();
  }

  /** Gives the emitters' segments the predecessors that they have at their new destinations. */
  void orderSegments(List<NodeRecord> emitters) {
    // The moved segments can close one of the WaitCycles at a flow that the repair leaves alone.
    state.flows.getAll().stream()
        .filter(FlowRecord::readsJunctionStream)
        .filter(flow -> flow.segments().stream().anyMatch(FlowRecord.Segment::hasPredecessors))
        .forEach(flow -> delta.flowIds().add(flow.id()));
    revisions.addPredecessors(
        emitters.stream()
            .flatMap(node -> state.flows.getIdsByNode(node.getKey()).stream())
            .toList(),
        0);
  }

  /** A discard up to a position reaches into the open segment. */
  void recordDiscard(FlowRecord flow, AdminCommand.DiscardBacklog discard) {
    List<FlowRecord.Segment> selected = selectSegments(flow, discard.beforeRevision());
    if (!discard.positions().isEmpty()) {
      recordRepairedRecords(flow.id(), state.history.getRevision() + 1);
    } else if (!selected.isEmpty()) {
      recordRepairedRecords(flow.id(), selected.getLast().closeRevision());
    }
  }

  /** Notes that the flow's sink may not get all of its records from before {@code revision}. */
  private void recordRepairedRecords(FlowId id, long revision) {
    NodeRecord node = state.getNode(id.nodeKey());
    if (node.definition().kind() == NodeKind.EMITTER) {
      Map<Long, Long> revisions = new TreeMap<>(node.repair().unrepairedRevisions());
      revisions.keySet().removeIf(ingestorKey -> state.findNode(ingestorKey) == null);
      revisions.merge(id.ingestorKey(), revision, Math::max);
      putNode(node.withRepair(node.repair().withUnrepairedRevisions(revisions)));
    }
  }

  void replaceVersions(
      FlowRecord flow,
      List<FlowRecord.Segment> selected,
      Function<FlowRecord.Segment, FlowRecord.Version> replace) {
    List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
    for (FlowRecord.Segment segment : selected) {
      segments.set(
          flow.countSegmentsBefore(segment.openRevision()),
          segment.withVersion(replace.apply(segment)));
    }
    recordRepair(flow, storeVersions(flow.withSegments(segments)));
  }

  void redirectSegments(TableUpdate.RedirectSegments redirect) {
    FlowRecord flow = state.flows.get(redirect.flowId());
    List<SinkUse> formerUses = new ArrayList<>();
    state.recorder.recordSummary(
        redirect,
        () ->
            formerUses.addAll(storeVersions(RedirectedVersions.deriveFlow(state.flows, redirect))));
    recordRepair(flow, formerUses);
  }

  /** Returns the uses of the destinations that segments of the flow leave. */
  private Collection<SinkUse> storeVersions(FlowRecord repaired) {
    Collection<SinkUse> formerUses = state.sinkUses.summarizeDepartures(repaired);
    state.flows.replaceVersions(repaired);
    return formerUses;
  }

  /** Stores the consequences of the versions that have replaced those of {@code old}. */
  private void recordRepair(FlowRecord old, Collection<SinkUse> formerUses) {
    List<FlowRecord.Segment> segments = state.flows.get(old.id()).segments();
    for (int index = segments.size() - 1; index >= 0; index--) {
      FlowRecord.Segment segment = old.segments().get(index);
      if (canOmitRecords(old, segment, segments.get(index).version())) {
        recordRepairedRecords(old.id(), segment.closeRevision());
        break;
      }
    }
    Overtakes.recordRepair(state, old);
    formerUses.forEach(use -> state.sinkUses.addFormerUse(use, repairId));
    delta.flowIds().add(old.id());
  }

  /** Returns whether the task can have passed records that {@code version} would have delivered. */
  private boolean canOmitRecords(
      FlowRecord flow, FlowRecord.Segment segment, FlowRecord.Version version) {
    return !getLogicSignature(version).equals(getLogicSignature(segment.version()))
        || (!version.equals(segment.version())
            && !state.getNode(flow.id().nodeKey()).repair().isPausedBefore(segment.openRevision()));
  }

  static String getLogicSignature(FlowRecord.Version version) {
    int end = version.signature().indexOf(REDIRECT_SEPARATOR);
    return end < 0 ? version.signature() : version.signature().substring(0, end);
  }

  void restartTasks(NodeRecord node) {
    for (Assignment task : state.getInstances(node.getKey())) {
      assignments.updateAssignment(task.withPrimary(task.primary()));
    }
    revisions.releaseNode(node.getKey());
  }

  void putNode(NodeRecord node) {
    state.putNode(node);
    delta.nodeKeys().add(node.getKey());
  }

  static boolean isSelected(FlowRecord.Segment segment, long beforeRevision) {
    return segment.isClosed() && segment.closeRevision() <= beforeRevision;
  }

  static List<NodeRecord> findTargets(ControlState state, AdminCommand.EmitterCommand command) {
    boolean acceptsJunction = !(command instanceof AdminCommand.RedirectBacklog);
    return state.findNodes(command.nodeId()).stream()
        .filter(node ->
            node.definition().kind() == NodeKind.EMITTER
                || (acceptsJunction && node.definition().kind() == NodeKind.JUNCTION))
        .toList();
  }

  static List<NodeRecord> findEmitters(ControlState state, String nodeId) {
    return state.findNodes(nodeId).stream()
        .filter(node -> node.definition().kind() == NodeKind.EMITTER)
        .toList();
  }

  static List<FlowRecord> getFlows(ControlState state, NodeRecord node) {
    return state.flows.getIdsByNode(node.getKey()).stream().map(state.flows::get).toList();
  }
}
