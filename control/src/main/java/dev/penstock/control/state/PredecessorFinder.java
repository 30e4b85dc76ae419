package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which segments must finish before another one starts, so that a key that moves from one
 * flow to another keeps its order. A segment waits only for segments that closed at or before its
 * opening revision, so waits cannot form a cycle. An instance caches what it has read, and is valid
 * until a segment is added, removed or given another version.
 */
public final class PredecessorFinder {
  /**
   * A closed segment whose keys may have moved to another flow.
   *
   * @param hasLeft whether the next revision's flow, if any, is outside the segment's group
   */
  public record Predecessor(FlowRecord flow, FlowRecord.Segment segment, boolean hasLeft) {
    SegmentId getId() {
      return new SegmentId(flow.id(), segment.openRevision());
    }
  }

  /**
   * The selections of a flow with a backlog.
   *
   * @param backlog that of a predecessor
   * @param before that of the flow's last closed segment
   * @param now empty if the flow has left the group
   */
  private record SelectionChange(Set<String> backlog, Set<String> before, Set<String> now) {
    /**
     * Returns whether a key can have moved from the backlog to another flow. It cannot if that flow
     * has received the backlog's records too, or is a copy of this one.
     */
    boolean canMoveKey(Set<String> otherBefore, Set<String> otherNow) {
      boolean isCopy =
          now.equals(otherNow) && (otherBefore.isEmpty() || before.equals(otherBefore));
      return !isCopy && !backlog.equals(otherBefore);
    }
  }

  /**
   * The flows that have left one domain with a backlog.
   *
   * @param unreplaced those whose ingestor's id does not belong to a newer ingestor
   */
  private record Departures(
      Map<String, List<Predecessor>> byIngestorId,
      List<Predecessor> all,
      List<Predecessor> unreplaced) {}

  private final ControlState state;
  private final FlowTable flows;
  private final Map<OrderGroup, List<Predecessor>> predecessorsByGroup = new HashMap<>();
  private final Map<OrderGroup, Map<SelectionChange, Predecessor>> changesByGroup = new HashMap<>();
  private final Map<String, Departures> departuresByDomain = new HashMap<>();

  public PredecessorFinder(ControlState state) {
    this.state = state;
    flows = state.flows;
  }

  /**
   * Returns the segments of {@code group} for which one that opens at {@code revision} waits: each
   * predecessor, and the earlier segments of its flow in the group. A repair can give one
   * destination to segments that were in different lanes, so a later one may have finished first.
   */
  public List<Predecessor> listPredecessors(OrderGroup group, long revision) {
    Map<SegmentId, Predecessor> awaited = new LinkedHashMap<>();
    for (Predecessor predecessor : listPredecessors(group)) {
      if (predecessor.segment.closeRevision() <= revision) {
        for (FlowRecord.Segment segment : predecessor.flow.segments()) {
          if (segment.openRevision() < predecessor.segment.openRevision()
              && group.equals(flows.findGroup(predecessor.flow, segment))) {
            Predecessor earlier = new Predecessor(predecessor.flow, segment, false);
            awaited.putIfAbsent(earlier.getId(), earlier);
          }
        }
        awaited.put(predecessor.getId(), predecessor);
      }
    }
    return List.copyOf(awaited.values());
  }

  /** Returns {@code flow} with the predecessors that its segment at {@code index} needs. */
  FlowRecord addPredecessors(FlowRecord flow, int index) {
    FlowRecord.Segment segment = flow.segments().get(index);
    OrderGroup group = flows.findGroup(flow, segment);
    if (group == null) {
      return flow;
    }
    Map<Long, SegmentId> idsByIngestor = new TreeMap<>();
    segment.predecessors().forEach(id -> idsByIngestor.put(id.flowId().ingestorKey(), id));
    int storedCount = idsByIngestor.size();
    for (SegmentId id : findPredecessorIds(flow, index, group)) {
      idsByIngestor.putIfAbsent(id.flowId().ingestorKey(), id);
    }
    if (idsByIngestor.size() == storedCount) {
      return flow;
    }
    List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
    segments.set(index, segment.withPredecessors(List.copyOf(idsByIngestor.values())));
    return flow.withSegments(segments);
  }

  private List<SegmentId> findPredecessorIds(FlowRecord flow, int index, OrderGroup group) {
    FlowRecord.Segment segment = flow.segments().get(index);
    FlowRecord.Segment previous =
        isContinued(flow, index - 1) ? flow.segments().get(index - 1) : null;
    List<SegmentId> ids = new ArrayList<>();
    if (previous != null) {
      // A discarded segment finishes without passing its gate, so the next one inherits its waits.
      for (SegmentId id : previous.predecessors()) {
        if (listPredecessors(new OrderGroup(group.domain(), id.flowId().ingestorKey())).stream()
            .anyMatch(other -> other.segment.closeRevision() <= previous.openRevision())) {
          ids.add(id);
        }
      }
    }
    Predecessor sibling = findSibling(flow, previous, segment, group);
    if (sibling != null) {
      ids.add(sibling.getId());
    }
    Departures departures =
        departuresByDomain.computeIfAbsent(group.domain(), this::findDepartures);
    List<Predecessor> replaced = new ArrayList<>();
    for (Predecessor other : departures.byIngestorId.getOrDefault(flow.ingestorId(), List.of())) {
      if (other.flow.id().ingestorKey() != group.ingestorKey()) {
        replaced.add(other);
      }
    }
    if (previous == null) {
      (replaced.isEmpty() ? departures.all : departures.unreplaced)
          .stream().filter(other -> canReplace(flow, segment, other)).forEach(replaced::add);
    }
    replaced.stream()
        .filter(other -> other.segment.closeRevision() <= segment.openRevision())
        .forEach(other -> ids.add(other.getId()));
    return ids;
  }

  /** Returns a segment of the same ingestor from which a key can have moved to {@code segment}. */
  private @Nullable Predecessor findSibling(
      FlowRecord flow,
      FlowRecord.@Nullable Segment previous,
      FlowRecord.Segment segment,
      OrderGroup group) {
    Set<FlowId> closedIds = flows.getClosedIds(group);
    if (closedIds.isEmpty() || closedIds.equals(Set.of(flow.id()))) {
      return null;
    }
    // A redirected segment may have delivered its records to its former destination instead.
    Set<String> before =
        previous == null || BacklogEditor.isRedirected(previous)
            ? Set.of()
            : getSelection(previous);
    Set<String> now = getSelection(segment);
    return before.equals(now)
        ? null
        : changesByGroup.computeIfAbsent(group, this::findSelectionChanges).entrySet().stream()
            .filter(change ->
                change.getKey().canMoveKey(before, now)
                    && change.getValue().segment.closeRevision() <= segment.openRevision())
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns whether a flow that starts with {@code segment} can take over another ingestor's keys.
   */
  private boolean canReplace(FlowRecord flow, FlowRecord.Segment segment, Predecessor other) {
    long otherKey = other.flow.id().ingestorKey();
    boolean isSameNode = other.flow.id().nodeKey() == flow.id().nodeKey();
    boolean isSameChange = other.segment.closeRevision() == segment.openRevision();
    if (otherKey == flow.id().ingestorKey()) {
      return false;
    }
    if (state.graph.findNodeByKey(otherKey) != null) {
      return isSameChange && isSameNode;
    }
    return isSameChange
        || isSameNode
        || NodeIds.getPipeline(other.flow.ingestorId())
            .equals(NodeIds.getPipeline(flow.ingestorId()));
  }

  /** Returns each distinct change with the predecessor that closed first. */
  private Map<SelectionChange, Predecessor> findSelectionChanges(OrderGroup group) {
    Map<SelectionChange, Predecessor> changes = new LinkedHashMap<>();
    for (Predecessor predecessor : listPredecessors(group)) {
      List<FlowRecord.Segment> segments = predecessor.flow.segments();
      FlowRecord.Segment last = segments.getLast();
      boolean isPresent = !last.isClosed() && group.equals(flows.findGroup(predecessor.flow, last));
      changes.merge(
          new SelectionChange(
              getSelection(predecessor.segment),
              getSelection(last.isClosed() ? last : segments.get(segments.size() - 2)),
              isPresent ? getSelection(last) : Set.of()),
          predecessor,
          (a, b) -> a.segment.closeRevision() <= b.segment.closeRevision() ? a : b);
    }
    return changes;
  }

  private Departures findDepartures(String domain) {
    Departures departures = new Departures(new HashMap<>(), new ArrayList<>(), new ArrayList<>());
    for (OrderGroup group : flows.getClosedGroups(domain)) {
      for (Predecessor predecessor : listPredecessors(group)) {
        if (predecessor.hasLeft) {
          String ingestorId = predecessor.flow.ingestorId();
          GraphNode current = state.graph.findNode(ingestorId);
          departures
              .byIngestorId
              .computeIfAbsent(ingestorId, _ -> new ArrayList<>())
              .add(predecessor);
          departures.all.add(predecessor);
          if (current == null || current.nodeKey() == group.ingestorKey()) {
            departures.unreplaced.add(predecessor);
          }
        }
      }
    }
    return departures;
  }

  private List<Predecessor> listPredecessors(OrderGroup group) {
    return predecessorsByGroup.computeIfAbsent(group, this::collectPredecessors);
  }

  /** Omits a segment whose flow keeps its selection, because its keys stay in its lane. */
  private List<Predecessor> collectPredecessors(OrderGroup group) {
    List<Predecessor> predecessors = new ArrayList<>();
    for (FlowId id : flows.getClosedIds(group)) {
      FlowRecord flow = flows.get(id);
      for (int index = 0; index < flow.segments().size(); index++) {
        FlowRecord.Segment segment = flow.segments().get(index);
        if (segment.isClosed() && group.equals(flows.findGroup(flow, segment))) {
          boolean hasLeft = !isContinued(flow, index);
          if (hasLeft
              || !getSelection(segment).equals(getSelection(flow.segments().get(index + 1)))) {
            predecessors.add(new Predecessor(flow, segment, hasLeft));
          }
        }
      }
    }
    return predecessors;
  }

  /** Returns whether one barrier closes the segment at {@code index} and opens one in its group. */
  private boolean isContinued(FlowRecord flow, int index) {
    if (index < 0 || index + 1 >= flow.segments().size()) {
      return false;
    }
    FlowRecord.Segment segment = flow.segments().get(index);
    FlowRecord.Segment next = flow.segments().get(index + 1);
    return segment.closeRevision() == next.openRevision()
        && Objects.equals(segment.version().destination(), next.version().destination());
  }

  /**
   * Returns the outputs of the nearest junctions and log owners upstream. Segments with equal
   * selections receive the same records.
   */
  private Set<String> getSelection(FlowRecord.Segment segment) {
    Set<String> selection = new HashSet<>();
    Set<String> visitedRelays = new HashSet<>();
    ArrayDeque<FlowNode.Input> inputs =
        new ArrayDeque<>(flows.getProgram(segment.version().signature()).inputs());
    while (!inputs.isEmpty()) {
      FlowNode.Input input = inputs.remove();
      FlowNode source = flows.getProgram(input.signature());
      if (source.ownsLog() || source.kind() == NodeKind.JUNCTION) {
        selection.add(input.signature() + ":" + Objects.requireNonNullElse(input.route(), ""));
      } else if (visitedRelays.add(input.signature())) {
        inputs.addAll(source.inputs());
      }
    }
    return selection;
  }
}
