package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.OrderGroup;
import dev.penstock.control.state.PredecessorFinder;
import dev.penstock.control.state.RevisionList;
import dev.penstock.control.state.SegmentId;
import dev.penstock.control.state.WaitCycles;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SharedSink;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines the slice items of flows and of their predecessors, within the {@link SegmentWindows}.
 */
final class FlowRenderer {
  private final ControlState state;
  private final ProgressTracker progress;
  private final SegmentWindows windows;
  private final Map<Long, List<SharedSink>> sharedSinksByIngestor = new HashMap<>();
  private final HeldFlows heldFlows;

  FlowRenderer(
      ControlState state, ProgressTracker progress, SegmentWindows windows, HeldFlows heldFlows) {
    this.heldFlows = heldFlows;
    this.state = state;
    this.progress = progress;
    this.windows = windows;
  }

  /**
   * Derives the ingestor's shared sinks again, and returns the members' flows if they have changed.
   */
  Set<FlowId> updateSharedSinks(long ingestorKey) {
    List<SharedSink> previous = getSharedSinks(ingestorKey);
    List<SharedSink> sinks = state.getSharedSinks().findSinks(ingestorKey);
    if (sinks.equals(previous)) {
      return Set.of();
    }
    sharedSinksByIngestor.compute(ingestorKey, (_, _) -> sinks.isEmpty() ? null : sinks);
    return Stream.concat(previous.stream(), sinks.stream())
        .flatMap(sink -> sink.members().stream())
        .map(member -> new FlowId(member.nodeKey(), ingestorKey))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  List<SharedSink> getSharedSinks(long ingestorKey) {
    return sharedSinksByIngestor.getOrDefault(ingestorKey, List.of());
  }

  /** Returns the other items that a server needs to run {@code flow}. */
  Set<SliceKey> findRequiredKeys(FlowRecord flow) {
    Set<SliceKey> keys = new LinkedHashSet<>();
    state.getInputLogIds(flow).forEach(id -> keys.add(new SliceKey.Location(id)));
    // A shared sink reports its rows to the partitions, and a stateful junction or a keyed relay
    // reads their clocks.
    if (!listSharedDestinations(flow.id()).isEmpty()
        || hasStatefulVersion(flow)
        || state.getNode(flow.id().nodeKey()).definition().isKeyedRelay()) {
      for (int index = 0; index < flow.partitionCount(); index++) {
        keys.add(new SliceKey.Location(flow.id().ingestorKey() + index));
      }
    }
    for (String destination : state.getFlows().getDestinations(flow)) {
      for (FlowRecord.Segment segment : windows.listSliceSegments(flow, destination)) {
        for (String signature : segment.version().programSignatures()) {
          keys.add(new SliceKey.Program(state.getFlows().getProgram(signature)));
        }
        keys.addAll(getPredecessorKeys(flow, segment));
      }
    }
    return keys;
  }

  private boolean hasStatefulVersion(FlowRecord flow) {
    String signature = flow.segments().getLast().version().signature();
    return state.getFlows().getProgram(signature).stateId() != 0;
  }

  /** Returns the locations of the logs in which a server watches the predecessors. */
  Set<SliceKey> findRequiredKeys(SliceKey.Predecessors key) {
    SliceItem.Predecessors item = renderPredecessors(key);
    Set<SliceKey> keys = new LinkedHashSet<>();
    for (SliceItem.Predecessor predecessor : item.segments()) {
      long logKey = predecessor.logKey();
      if (keys.add(new SliceKey.Location(logKey))) {
        for (int index = 1; index < predecessor.logCount(); index++) {
          keys.add(new SliceKey.Location(logKey + index));
        }
      }
    }
    return keys;
  }

  SliceItem renderFlow(FlowRecord flow) {
    List<SliceItem.Segment> segments = new ArrayList<>();
    for (String destination : state.getFlows().getDestinations(flow)) {
      RevisionList closedRevisions = state.getFlows().getClosedRevisions(flow.id(), destination);
      long renderedRevision = 0;
      for (FlowRecord.Segment segment : windows.listSliceSegments(flow, destination)) {
        List<Long> earlierRevisions = closedRevisions.listBefore(segment.openRevision());
        long previousRevision = earlierRevisions.isEmpty() ? 0 : earlierRevisions.getLast();
        segments.add(
            renderSegment(
                flow, segment, previousRevision == renderedRevision ? 0 : previousRevision));
        renderedRevision = segment.openRevision();
      }
    }
    segments.sort(Comparator.comparingLong(SliceItem.Segment::openRevision));
    NodeRecord root = state.findNode(flow.id().ingestorKey());
    return new SliceItem.Flow(
        flow.id().nodeKey(),
        flow.id().ingestorKey(),
        flow.partitionCount(),
        List.copyOf(segments),
        listSharedDestinations(flow.id()),
        state.getSharedSinks().getBarrierRevision(flow.id().ingestorKey()),
        getForcedRevision(flow),
        root == null ? List.of() : root.definition().formerKeys());
  }

  private List<String> listSharedDestinations(FlowId id) {
    return getSharedSinks(id.ingestorKey()).stream()
        .flatMap(sink -> sink.members().stream())
        .filter(member -> member.nodeKey() == id.nodeKey())
        .map(SharedSink.Member::destination)
        .toList();
  }

  private SliceItem.Segment renderSegment(
      FlowRecord flow, FlowRecord.Segment segment, long omittedRevision) {
    return new SliceItem.Segment(
        segment.openRevision(),
        segment.version().signature(),
        segment.version().destination(),
        progress.isActive(segment.openRevision()),
        segment.closeRevision(),
        getPredecessorKeys(flow, segment).stream()
            .map(key ->
                SliceItem.Predecessors.createKey(
                    key.formatDomain(), key.group().ingestorKey(), key.revision()))
            .toList(),
        isHeldSeparately(flow) || hasPausedJunction(flow, segment),
        omittedRevision,
        isForced(flow, segment) ? 0 : segment.closeRevision(),
        state.getFlows().getProgram(segment.version().signature()).stateId() == 0
            ? 0
            : state.getHistory().getCommittedNanos(segment.openRevision()),
        segment.hasPredecessors()
            && segment.version().destination() != null
            && flow.readsJunctionStream()
            && new WaitCycles(state).closesCycle(flow, segment),
        segment.exemptIngestorKeys());
  }

  /**
   * Returns whether an operator has gone on without a partition that has yet to end the segment.
   */
  private boolean isForced(FlowRecord flow, FlowRecord.Segment segment) {
    return getForcedRevision(flow) >= segment.closeRevision();
  }

  private long getForcedRevision(FlowRecord flow) {
    NodeRecord ingestor = state.findNode(flow.id().ingestorKey());
    return ingestor == null || ingestor.forcedBarriers().isEmpty()
        ? 0
        : ingestor.forcedBarriers().getLast().revision();
  }

  SliceItem.Predecessors renderPredecessors(SliceKey.Predecessors key) {
    OrderGroup group = key.group();
    List<SliceItem.Predecessor> predecessors = new ArrayList<>();
    Set<Long> incompletePartitionIds = new TreeSet<>();
    int partitionCount = 0;
    for (SegmentId last : listLastPredecessors(key)) {
      FlowRecord flow = state.getFlows().get(last.flowId());
      partitionCount = flow.partitionCount();
      OrderGroup alias =
          Objects.requireNonNull(
              state.getFlows().findGroup(flow, flow.getSegment(last.openRevision())));
      SegmentWindows.Window window = windows.selectWindow(flow, alias.findDestination());
      for (FlowRecord.Segment segment : window.segments()) {
        if (segment.openRevision() <= last.openRevision()
            && alias.equals(state.getFlows().findGroup(flow, segment))) {
          // A task finishes a cursor only after the whole segment, so any input log proves that.
          long logKey = segment.version().inputLogKeys().getFirst();
          predecessors.add(
              new SliceItem.Predecessor(
                  flow.id().nodeKey(),
                  segment.openRevision(),
                  logKey,
                  flow.id().ingestorKey(),
                  flow.partitionCount(),
                  state.getNode(logKey).instanceCount()));
        }
      }
      window
          .omittedRevisionsByPartitionId()
          .forEach((partitionId, revision) -> {
            if (revision <= last.openRevision()) {
              incompletePartitionIds.add(partitionId);
            }
          });
    }
    return new SliceItem.Predecessors(
        key.formatDomain(),
        group.ingestorKey(),
        key.revision(),
        partitionCount,
        predecessors,
        List.copyOf(incompletePartitionIds));
  }

  private List<SegmentId> listLastPredecessors(SliceKey.Predecessors key) {
    OrderGroup group = key.group();
    PredecessorFinder finder = new PredecessorFinder(state);

    return finder.listAliases(group).stream()
        .flatMap(alias ->
            (key.mirrored()
                    ? finder.listMirroredSegments(alias, key.revision())
                    : finder.listPredecessors(alias, key.revision()))
                .stream())
        .filter(id -> key.emitter() == null || hasSameStream(id, key.emitter()))
        .toList();
  }

  /** An emitter's stream continues through a rename, and through a replacement under its id. */
  private boolean hasSameStream(SegmentId id, SliceKey.Predecessors.Emitter emitter) {
    FlowRecord.Segment segment = state.getFlows().get(id.flowId()).getSegment(id.openRevision());
    return id.flowId().nodeKey() == emitter.nodeKey()
        || state.getFlows().getNodeId(segment).equals(emitter.nodeId());
  }

  /** Returns whether a hold pauses the flow without pausing its whole task. */
  private boolean isHeldSeparately(FlowRecord flow) {
    String nodeId = state.getNode(flow.id().nodeKey()).definition().nodeId();
    return heldFlows.holdsFlow(nodeId, flow) && !heldFlows.holdsAllFlows(nodeId);
  }

  /** Returns whether the segment's task evaluates a junction that an operator has paused. */
  private boolean hasPausedJunction(FlowRecord flow, FlowRecord.Segment segment) {
    for (String signature : segment.version().programSignatures()) {
      FlowNode program = state.getFlows().getProgram(signature);
      NodeRecord node =
          program.kind() == NodeKind.JUNCTION
                  && (!program.ownsLog() || program.nodeKey() == flow.id().nodeKey())
              ? findJunction(flow, program)
              : null;
      if (node != null
          && (node.repair().paused() || heldFlows.holdsFlow(node.definition().nodeId(), flow))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the junction or, once that has retired, the one that an edit has put in its place. */
  private @Nullable NodeRecord findJunction(FlowRecord flow, FlowNode program) {
    NodeRecord node = state.findNode(program.nodeKey());
    return node != null
        ? node
        : flow.segments().getLast().version().programSignatures().stream()
            .map(state.getFlows()::getProgram)
            .filter(current ->
                current.kind() == NodeKind.JUNCTION && current.nodeId().equals(program.nodeId()))
            .findFirst()
            .map(current -> state.findNode(current.nodeKey()))
            .orElse(null);
  }

  private List<SliceKey.Predecessors> getPredecessorKeys(
      FlowRecord flow, FlowRecord.Segment segment) {
    OrderGroup group = segment.hasPredecessors() ? state.getFlows().findGroup(flow, segment) : null;
    if (group == null) {
      return List.of();
    }
    SliceKey.Predecessors.Emitter emitter =
        group.hasStreamPerEmitter()
            ? new SliceKey.Predecessors.Emitter(
                flow.id().nodeKey(), state.getFlows().getNodeId(segment))
            : null;
    Set<SliceKey.Predecessors> keys = new LinkedHashSet<>();
    for (SegmentId id : segment.predecessors()) {
      OrderGroup awaited = new OrderGroup(group.domain(), id.flowId().ingestorKey());
      keys.add(new SliceKey.Predecessors(awaited, emitter, segment.getWaitRevision(id), false));
      if (segment.mirrors(id)) {
        keys.add(new SliceKey.Predecessors(awaited, emitter, segment.openRevision(), true));
      }
    }
    return List.copyOf(keys);
  }
}
