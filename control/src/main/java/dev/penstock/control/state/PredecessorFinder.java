package dev.penstock.control.state;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which segments must finish before another one starts, so that a key that moves from one
 * flow to another keeps its order. A segment waits only for segments that closed at or before its
 * opening revision, so waits form a cycle only through held rows ({@link WaitCycles}). An instance
 * caches what it has read, and is valid until a segment is added, removed or given another version.
 */
public final class PredecessorFinder {
  /**
   * A closed segment whose keys may have moved to another flow, because its own flow has left the
   * group or changed its selection.
   */
  private record Predecessor(FlowRecord flow, FlowRecord.Segment segment) {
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
   * The flows that have a backlog in one domain.
   *
   * @param fromIngestors the first closed segment of each flow from an ingestor
   * @param fromJunctions the same for the flows from the stream of a junction
   */
  private record Backlogs(
      IngestorDepartures.Index departures,
      List<Predecessor> fromIngestors,
      List<Predecessor> fromJunctions) {}

  private final ControlState state;
  private final FlowTable flows;
  private final Map<OrderGroup, List<Predecessor>> predecessorsByGroup = new HashMap<>();
  private final Map<OrderGroup, Table<String, SelectionChange, Predecessor>> changesByGroup =
      new HashMap<>();
  private final Map<String, Backlogs> backlogsByDomain = new HashMap<>();
  private final Map<String, Set<String>> aliasesByDomain = new HashMap<>();
  private final IngestorDepartures departures;
  private final StreamMoves streamMoves;
  private final WaitExemptions exemptions;

  public PredecessorFinder(ControlState state) {
    this.state = state;
    flows = state.flows;
    departures = new IngestorDepartures(state);
    streamMoves = new StreamMoves(state);
    exemptions = new WaitExemptions(state);
  }

  /** Returns the groups of all ingestors that have a closed segment in the domain or an alias. */
  List<OrderGroup> listClosedGroups(String domain) {
    return listAliases(new OrderGroup(domain, 0)).stream()
        .flatMap(alias -> flows.getClosedGroups(alias.domain()).stream())
        .toList();
  }

  /** Returns the groups of the same ingestor whose predecessors count as those of {@code group}. */
  public List<OrderGroup> listAliases(OrderGroup group) {
    return aliasesByDomain
        .computeIfAbsent(group.domain(), _ -> flows.findClosedAliases(group))
        .stream()
        .map(domain -> new OrderGroup(domain, group.ingestorKey()))
        .toList();
  }

  /**
   * Returns each flow's last predecessor in {@code group} that has closed by {@code revision}. A
   * segment that opens at {@code revision} waits for it, and for the earlier segments of its flow
   * in the group. A repair can give one destination to segments that were in different lanes, so a
   * later one may have finished first.
   */
  public List<SegmentId> listPredecessors(OrderGroup group, long revision) {
    List<SegmentId> ids = new ArrayList<>();
    String destination = group.findDestination();
    for (FlowId id : flows.getClosedIds(group)) {
      FlowRecord flow = flows.get(id);
      RevisionList revisions = flows.getClosedSegments(id, destination).getPredecessorRevisions();
      for (long openRevision : revisions.listBefore(revision).reversed()) {
        FlowRecord.Segment segment = flow.getSegment(openRevision);
        if (segment.closeRevision() <= revision && group.equals(flows.findGroup(flow, segment))) {
          ids.add(new SegmentId(id, openRevision));
          break;
        }
      }
    }
    return ids;
  }

  /**
   * Returns each flow's last closed segment in {@code group} that has opened by {@code revision}
   * and reads a junction's or relay's log. A segment that {@linkplain FlowRecord.Segment#mirrors
   * mirrors} one of them waits for all.
   */
  public List<SegmentId> listMirroredSegments(OrderGroup group, long revision) {
    List<SegmentId> ids = new ArrayList<>();
    for (FlowId id : flows.getClosedIds(group)) {
      FlowRecord flow = flows.get(id);
      flows
          .getClosedRevisions(id, group.findDestination())
          .listBefore(revision + 1)
          .reversed()
          .stream()
          .filter(openRevision ->
              !flow.getSegment(openRevision)
                  .version()
                  .inputLogKeys()
                  .equals(List.of(id.ingestorKey())))
          .findFirst()
          .ifPresent(openRevision -> ids.add(new SegmentId(id, openRevision)));
    }
    return ids;
  }

  /**
   * Returns {@code flow} with the predecessors that its segments from {@code startIndex} on need,
   * or null if they have all of them. A repair orders a flow from index 0, and exempts no ingestor,
   * because it can have brought any backlog to the destination.
   */
  public @Nullable FlowRecord addPredecessors(FlowRecord flow, int startIndex) {
    List<FlowRecord.Segment> segments = null;
    for (int index = startIndex; index < flow.segments().size(); index++) {
      FlowRecord.Segment previous =
          flow.isContinued(index - 1)
              ? Objects.requireNonNullElse(segments, flow.segments()).get(index - 1)
              : null;
      FlowRecord.Segment extended =
          extendPredecessors(flow, previous, flow.segments().get(index), startIndex > 0);
      if (extended != null) {
        segments = segments == null ? new ArrayList<>(flow.segments()) : segments;
        segments.set(index, extended);
      }
    }
    return segments == null ? null : flow.withSegments(segments);
  }

  /** Returns null if {@code segment} needs no further predecessor. */
  private FlowRecord.@Nullable Segment extendPredecessors(
      FlowRecord flow,
      FlowRecord.@Nullable Segment previous,
      FlowRecord.Segment segment,
      boolean isCommit) {
    OrderGroup group = flows.findGroup(flow, segment);
    if (group == null) {
      return null;
    }
    Map<Long, SegmentId> idsByIngestor = new TreeMap<>();
    segment.predecessors().forEach(id -> idsByIngestor.put(id.flowId().ingestorKey(), id));
    int storedCount = idsByIngestor.size();
    Map<Long, Long> inheritedRevisions = new TreeMap<>(segment.inheritedRevisions());
    if (previous != null) {
      // A discarded segment finishes without passing its gate, so the next one inherits its waits.
      for (SegmentId id : previous.predecessors()) {
        long streamKey = id.flowId().ingestorKey();
        long revision = previous.getWaitRevision(id);
        if (hasPredecessors(new OrderGroup(group.domain(), streamKey), revision)) {
          if (idsByIngestor.putIfAbsent(streamKey, id) == null) {
            inheritedRevisions.put(streamKey, revision);
          } else {
            inheritedRevisions.computeIfPresent(
                streamKey, (_, stored) -> Math.max(stored, revision));
          }
        }
      }
    }
    boolean inheritsWaits = !idsByIngestor.isEmpty();
    List<SegmentId> addedIds = findPredecessorIds(flow, previous, segment, group);
    for (SegmentId id : addedIds) {
      long streamKey = id.flowId().ingestorKey();
      idsByIngestor.putIfAbsent(streamKey, id);
      inheritedRevisions.remove(streamKey);
    }
    List<Long> exemptKeys =
        isCommit
                && previous != null
                && storedCount == 0
                && !idsByIngestor.isEmpty()
                && flow.readsJunctionStream()
            ? exemptions.findExemptKeys(flow, previous, segment, addedIds, inheritsWaits)
            : List.of();
    return idsByIngestor.size() == storedCount
            && exemptKeys.equals(segment.exemptIngestorKeys())
            && inheritedRevisions.equals(segment.inheritedRevisions())
        ? null
        : segment.withPredecessors(
            List.copyOf(idsByIngestor.values()),
            inheritedRevisions.isEmpty() ? Map.of() : inheritedRevisions,
            exemptKeys);
  }

  /** Returns whether a predecessor in {@code group} or an alias has closed by {@code revision}. */
  boolean hasPredecessors(OrderGroup group, long revision) {
    return listAliases(group).stream()
        .flatMap(alias -> listPredecessors(alias).stream())
        .anyMatch(other -> other.segment.closeRevision() <= revision);
  }

  private List<SegmentId> findPredecessorIds(
      FlowRecord flow,
      FlowRecord.@Nullable Segment previous,
      FlowRecord.Segment segment,
      OrderGroup group) {
    List<SegmentId> ids = new ArrayList<>();
    Predecessor sibling = findSibling(flow, previous, segment, group);
    if (sibling != null) {
      ids.add(sibling.getId());
    }
    Backlogs backlogs = backlogsByDomain.computeIfAbsent(group.domain(), _ -> findBacklogs(group));
    List<Predecessor> replaced = new ArrayList<>();
    if (previous == null) {
      replaced.addAll(findOwnBacklogsAtAliases(flow, segment, group));
    }
    backlogs
        .departures
        .findReplaced(flow, previous, segment)
        .forEach(other -> replaced.add(new Predecessor(other.flow(), other.segment())));
    Stream.concat(
            backlogs.fromJunctions.stream(),
            flow.readsJunctionStream() ? backlogs.fromIngestors.stream() : Stream.empty())
        .filter(
            other -> streamMoves.canMoveKeys(other.flow, other.segment, flow, previous, segment))
        .forEach(replaced::add);
    replaced.stream()
        .filter(other -> other.segment.closeRevision() <= segment.openRevision())
        .forEach(other -> ids.add(other.getId()));
    return ids;
  }

  /**
   * Returns what the flow has left at other addresses of the sink, unless a shared sink orders it
   * by key.
   */
  private List<Predecessor> findOwnBacklogsAtAliases(
      FlowRecord flow, FlowRecord.Segment segment, OrderGroup group) {
    return listAliases(group).stream()
        .filter(alias -> !alias.equals(group) && flows.getClosedIds(alias).contains(flow.id()))
        .flatMap(alias -> Stream.ofNullable(findFirstDeparture(flow, alias)))
        .filter(own -> !Stream.of(segment, own.segment).allMatch(state.sharedSinks::canOrderRows))
        .toList();
  }

  /** Returns a segment of the same ingestor from which a key can have moved to {@code segment}. */
  private @Nullable Predecessor findSibling(
      FlowRecord flow,
      FlowRecord.@Nullable Segment previous,
      FlowRecord.Segment segment,
      OrderGroup group) {
    Set<FlowId> closedIds = flows.getClosedIds(group);
    if (closedIds.isEmpty() || (closedIds.size() == 1 && closedIds.contains(flow.id()))) {
      return null;
    }
    if (flow.readsJunctionStream()
        && segment.version().destination() != null
        && state.sharedSinks.canOrderRows(segment)) {
      // Closed segments still get held rows, which the shared sink orders by key.
      return null;
    }
    // A redirected segment may have delivered its records to its former destination instead.
    Set<String> before =
        previous == null || BacklogEditor.isRedirected(previous)
            ? Set.of()
            : flows.getSelection(previous);
    Set<String> now = flows.getSelection(segment);
    return before.equals(now)
        ? null
        : changesByGroup
            .computeIfAbsent(group, this::findSelectionChanges)
            .row(getSinkStream(group, segment))
            .entrySet()
            .stream()
            .filter(change ->
                change.getKey().canMoveKey(before, now)
                    && change.getValue().segment.closeRevision() <= segment.openRevision())
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns the emitter's id if the group orders each emitter separately, or else an empty text.
   */
  private String getSinkStream(OrderGroup group, FlowRecord.Segment segment) {
    return group.hasStreamPerEmitter() ? flows.getNodeId(segment) : "";
  }

  /**
   * Returns each distinct change by {@link #getSinkStream}, with the predecessor that closed first.
   */
  private Table<String, SelectionChange, Predecessor> findSelectionChanges(OrderGroup group) {
    Table<String, SelectionChange, Predecessor> changes = HashBasedTable.create();
    for (Predecessor predecessor : listPredecessors(group)) {
      List<FlowRecord.Segment> segments = predecessor.flow.segments();
      FlowRecord.Segment last = segments.getLast();
      boolean isPresent = !last.isClosed() && group.equals(flows.findGroup(predecessor.flow, last));
      changes
          .row(getSinkStream(group, last))
          .merge(
              new SelectionChange(
                  flows.getSelection(predecessor.segment),
                  flows.getSelection(last.isClosed() ? last : segments.get(segments.size() - 2)),
                  isPresent ? flows.getSelection(last) : Set.of()),
              predecessor,
              (a, b) -> a.segment.closeRevision() <= b.segment.closeRevision() ? a : b);
    }
    return changes;
  }

  private Backlogs findBacklogs(OrderGroup successor) {
    Backlogs backlogs =
        new Backlogs(departures.createIndex(), new ArrayList<>(), new ArrayList<>());
    for (OrderGroup group : listClosedGroups(successor.domain())) {
      for (FlowId id : flows.getClosedIds(group)) {
        FlowRecord flow = flows.get(id);
        long firstRevision = flows.getClosedRevisions(id, group.findDestination()).getFirst();
        Predecessor first = new Predecessor(flow, flow.getSegment(firstRevision));
        if (flow.readsJunctionStream()) {
          backlogs.fromJunctions.add(first);
          backlogs.departures.addStreamDepartures(flow, group.findDestination());
          continue;
        }
        backlogs.fromIngestors.add(first);
        Predecessor last = findFirstDeparture(flow, group);
        if (last != null) {
          backlogs.departures.addDeparture(
              new IngestorDepartures.Departure(flow, last.segment, flow.ingestorId()));
        }
      }
    }
    return backlogs;
  }

  private List<Predecessor> listPredecessors(OrderGroup group) {
    return predecessorsByGroup.computeIfAbsent(group, this::collectPredecessors);
  }

  private @Nullable Predecessor findFirstDeparture(FlowRecord flow, OrderGroup group) {
    RevisionList revisions = flows.getDepartureRevisions(flow, group.findDestination());
    if (revisions.isEmpty()) {
      return null;
    }
    return revisions.stream()
        .map(flow::getSegment)
        .filter(segment -> group.equals(flows.findGroup(flow, segment)))
        .findFirst()
        .map(segment -> new Predecessor(flow, segment))
        .orElse(null);
  }

  /**
   * Returns each flow's first predecessor, and its first one with another selection. If any
   * predecessor has closed by some revision and differs from some selection, one of these two does.
   */
  private List<Predecessor> collectPredecessors(OrderGroup group) {
    List<Predecessor> predecessors = new ArrayList<>();
    for (FlowId id : flows.getClosedIds(group)) {
      FlowRecord flow = flows.get(id);
      Set<Set<String>> selections = new HashSet<>();
      Iterator<Long> revisions =
          flows.getClosedSegments(id, group.findDestination()).getPredecessorRevisions().iterator();
      while (selections.size() < 2 && revisions.hasNext()) {
        int index = flow.countSegmentsBefore(revisions.next());
        FlowRecord.Segment segment = flow.segments().get(index);

        if (group.equals(flows.findGroup(flow, segment))
            && selections.add(flows.getSelection(segment))) {
          predecessors.add(new Predecessor(flow, segment));
        }
      }
    }
    return predecessors;
  }
}
