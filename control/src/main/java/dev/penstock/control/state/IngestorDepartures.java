package dev.penstock.control.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ingestors that have left a flow with a backlog, and the rule for which ingestor can take over
 * their keys. The rule is the same whether a flow starts at the ingestor, or at a junction or relay
 * whose stream it joins or leaves. Valid for as long as its {@link PredecessorFinder}.
 */
final class IngestorDepartures {
  /** {@code segment} is the last of {@code flow} in its group before the ingestor left. */
  record Departure(FlowRecord flow, FlowRecord.Segment segment, String ingestorId) {
    private Exit getExit() {
      return new Exit(ingestorId, segment.closeRevision());
    }
  }

  /** The departures from one order domain. */
  final class Index {
    private final List<Departure> all = new ArrayList<>();

    /** By the ingestor's id, and by each id that a rename has given it since. */
    private final ListMultimap<String, Departure> byIngestorId = ArrayListMultimap.create();

    /** Those whose ingestor does not continue under its id. */
    private final List<Departure> discontinued = new ArrayList<>();

    void addDeparture(Departure departure) {
      all.add(departure);
      Set<String> ids = getLaterIds(departure.getExit());
      ids.forEach(id -> byIngestorId.put(id, departure));
      GraphNode current = state.graph.findNode(departure.ingestorId);
      if (isDeleted(departure.getExit())
          || (current != null && current.nodeKey() == departure.flow.id().ingestorKey())) {
        discontinued.add(departure);
      }
    }

    /** Adds the ingestors that have left the closed segments of a junction's or relay's stream. */
    void addStreamDepartures(FlowRecord flow, @Nullable String destination) {
      for (int index = 0; index < flow.segments().size(); index++) {
        FlowRecord.Segment segment = flow.segments().get(index);
        List<String> remainingIds =
            flow.isContinued(index)
                ? flow.getIngestorIds(flow.segments().get(index + 1))
                : List.of();
        if (segment.isClosed() && Objects.equals(segment.version().destination(), destination)) {
          subtractIds(flow.getIngestorIds(segment), remainingIds)
              .forEach(id -> addDeparture(new Departure(flow, segment, id)));
        }
      }
    }

    /**
     * Returns the departures from other streams whose keys {@code segment} can get.
     *
     * @param previous the segment that {@code segment} continues, if any
     */
    Stream<Departure> findReplaced(
        FlowRecord flow, FlowRecord.@Nullable Segment previous, FlowRecord.Segment segment) {
      if (previous != null && !flow.readsJunctionStream()) {
        // A repair can have brought the backlog here after the flow has started.
        return byIngestorId.get(flow.ingestorId()).stream()
            .filter(other -> isEarlier(other, flow, segment));
      }
      List<String> joinedIds =
          subtractIds(
              flow.getIngestorIds(segment),
              previous == null ? List.of() : flow.getIngestorIds(previous));
      return joinedIds.stream().flatMap(id -> findReplaced(flow, segment, id));
    }

    private Stream<Departure> findReplaced(
        FlowRecord flow, FlowRecord.Segment segment, String ingestorId) {
      List<Departure> continued =
          byIngestorId.get(ingestorId).stream()
              .filter(other -> isEarlier(other, flow, segment))
              .toList();
      // Ingestors that each continue an earlier one, as after an edit of partitions, exchange no
      // keys.
      return Stream.concat(
          continued.stream(),
          (continued.isEmpty() ? all : discontinued)
              .stream()
                  .filter(other ->
                      isEarlier(other, flow, segment)
                          && canReplace(flow, segment, ingestorId, other)));
    }
  }

  /** The revision at which an ingestor has left a flow. */
  private record Exit(String ingestorId, long revision) {}

  private final ControlState state;
  private final Map<Exit, Set<String>> laterIdsByExit = new HashMap<>();
  private final Map<Exit, Set<String>> successorIdsByExit = new HashMap<>();

  IngestorDepartures(ControlState state) {
    this.state = state;
  }

  Index createIndex() {
    return new Index();
  }

  private static boolean isEarlier(Departure other, FlowRecord flow, FlowRecord.Segment segment) {
    return other.flow.id().ingestorKey() != flow.id().ingestorKey()
        && other.segment.closeRevision() <= segment.openRevision();
  }

  private static List<String> subtractIds(List<String> ids, List<String> otherIds) {
    if (ids.equals(otherIds)) {
      return List.of();
    }
    Set<String> excludedIds = new HashSet<>(otherIds);
    return ids.stream().filter(id -> !excludedIds.contains(id)).toList();
  }

  /**
   * Returns whether an ingestor that joins {@code flow} with {@code segment} can replace another.
   */
  private boolean canReplace(
      FlowRecord flow, FlowRecord.Segment segment, String ingestorId, Departure other) {
    Exit exit = other.getExit();
    boolean isSameNode = other.flow.id().nodeKey() == flow.id().nodeKey();
    boolean isSameChange = endsAt(other, segment.openRevision());
    if (other.flow.readsJunctionStream()
        ? !isDeleted(exit)
        : state.graph.findNodeByKey(other.flow.id().ingestorKey()) != null) {
      return isSameChange && isSameNode;
    }
    return isSameChange
        || isSameNode
        || !hasHistory(exit)
        || getLaterIds(exit).stream()
            .map(NodeIds::getPipeline)
            .anyMatch(NodeIds.getPipeline(ingestorId)::equals)
        || successorIdsByExit.computeIfAbsent(exit, this::findLaterIngestors).contains(ingestorId);
  }

  /** Returns whether the ingestor's id is free, or may have passed to another one by a rename. */
  private boolean isDeleted(Exit exit) {
    return state.graph.findNode(exit.ingestorId) == null
        || getLaterIds(exit).size() > 1
        || !hasHistory(exit);
  }

  private boolean hasHistory(Exit exit) {
    return exit.revision > state.history.getOldestRevision();
  }

  private Set<String> getLaterIds(Exit exit) {
    return laterIdsByExit.computeIfAbsent(
        exit, _ -> state.history.followRenames(Set.of(exit.ingestorId), exit.revision));
  }

  /** Returns whether the ingestor leaves at {@code revision}, perhaps for a second time. */
  private boolean endsAt(Departure other, long revision) {
    int lastIndex = other.flow.countSegmentsBefore(revision) - 1;
    FlowRecord.Segment last = other.flow.segments().get(Math.max(0, lastIndex));
    return other.segment.closeRevision() == revision
        || (!other.flow.readsJunctionStream()
            && last.closeRevision() == revision
            && !other.flow.isContinued(lastIndex)
            && Objects.equals(
                state.flows.findGroup(other.flow, last),
                state.flows.findGroup(other.flow, other.segment)));
  }

  /** Returns the ingestors whose flows have since started at a node that the deleted one fed. */
  private Set<String> findLaterIngestors(Exit exit) {
    return state.history.findFormerNodes(exit.ingestorId, exit.revision).stream()
        .flatMap(nodeId -> Stream.ofNullable(state.graph.findNode(nodeId)))
        .flatMap(node -> state.flows.getIdsByNode(node.nodeKey()).stream())
        .map(state.flows::get)
        .filter(flow -> flow.segments().getFirst().openRevision() >= exit.revision)
        .flatMap(flow -> flow.getIngestorIds(flow.segments().getLast()).stream())
        .collect(Collectors.toSet());
  }
}
