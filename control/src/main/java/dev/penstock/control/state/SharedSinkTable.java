package dev.penstock.control.state;

import dev.penstock.control.protocol.Hashes;
import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SharedSink;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives each stream's {@link SharedSink}s from the flows, with an index of the emitters by
 * resource.
 */
public final class SharedSinkTable {
  /** An output of a node, in any revision. A null {@code route} stands for all. */
  private record Output(long nodeKey, @Nullable String route) {}

  private record Candidate(FlowId flowId, String destination, List<FlowRecord.Segment> segments) {}

  private final ControlState state;
  private final SetIndex<String, Long> nodeKeysByResource = new SetIndex<>();

  /** The resources of each emitter, each with its destinations. */
  private final Map<Long, Map<String, Set<String>>> destinationsByNodeKey = new HashMap<>();

  /** The emitters that have a resource in common with another one, or at two addresses. */
  private final Set<Long> sharingNodeKeys = new TreeSet<>();

  SharedSinkTable(ControlState state) {
    this.state = state;
  }

  /** Sets the retained destinations of a node. */
  void setDestinations(long nodeKey, Set<String> destinations) {
    Map<String, Set<String>> byResource = new TreeMap<>();
    for (String destination : destinations) {
      SinkAddress address = SinkAddress.parseDestination(destination);
      if (!address.hasStreamPerEmitter()) {
        byResource.computeIfAbsent(address.resource(), _ -> new TreeSet<>()).add(destination);
      }
    }
    Set<String> resources = new HashSet<>(getDestinations(nodeKey).keySet());
    resources.addAll(byResource.keySet());
    destinationsByNodeKey.compute(nodeKey, (_, _) -> byResource.isEmpty() ? null : byResource);
    Set<Long> affectedKeys = new HashSet<>(Set.of(nodeKey));
    for (String resource : resources) {
      nodeKeysByResource.update(resource, nodeKey, byResource.containsKey(resource));
      if (nodeKeysByResource.get(resource).size() <= 2) {
        affectedKeys.addAll(nodeKeysByResource.get(resource));
      }
    }
    affectedKeys.forEach(sharingNodeKeys::remove);
    affectedKeys.stream().filter(this::isSharing).forEach(sharingNodeKeys::add);
  }

  public List<SharedSink> findSinks(long ingestorKey) {
    if (state.findNode(ingestorKey) == null) {
      return List.of();
    }
    Set<FlowId> flowIds = state.flows.getIdsByIngestor(ingestorKey);
    Map<String, Map<String, List<Candidate>>> candidatesByResource = new TreeMap<>();
    for (long nodeKey :
        sharingNodeKeys.size() < flowIds.size()
            ? sharingNodeKeys
            : flowIds.stream().map(FlowId::nodeKey).filter(sharingNodeKeys::contains).toList()) {
      FlowRecord flow = state.flows.find(new FlowId(nodeKey, ingestorKey));
      if (flow != null) {
        getDestinations(nodeKey)
            .forEach((resource, destinations) ->
                addCandidates(
                    flow,
                    destinations,
                    candidatesByResource.computeIfAbsent(resource, _ -> new TreeMap<>())));
      }
    }
    return candidatesByResource.values().stream()
        .flatMap(byDestination -> groupBySink(byDestination).stream())
        .filter(group -> group.size() > 1)
        .map(this::createSink)
        .filter(SharedSinkTable::hasWaitingMember)
        .toList();
  }

  /** Returns the revision of the ingestor's last committed barrier. */
  public long getBarrierRevision(long ingestorKey) {
    NodeRecord ingestor = state.findNode(ingestorKey);
    return ingestor == null
        ? Long.MAX_VALUE
        : Math.max(ingestor.activeRevision(), state.getPendingRevision(ingestorKey));
  }

  /** Returns the keys of the emitters in {@link #findSinks}. */
  List<Long> findMemberKeys(long ingestorKey) {
    return findSinks(ingestorKey).stream()
        .flatMap(sink -> sink.members().stream())
        .map(SharedSink.Member::nodeKey)
        .distinct()
        .toList();
  }

  /** Returns whether an emitter's segment can be a member of a shared sink. */
  boolean canOrderRows(FlowRecord.Segment segment) {
    String destination = Objects.requireNonNull(segment.version().destination());
    return !SinkAddress.parseDestination(destination).hasStreamPerEmitter()
        && !isBehindWindow(segment.version().signature(), new HashSet<>());
  }

  /** Returns whether {@code segment} reads all of the outputs from which {@code other} selects. */
  boolean hasAllRecords(FlowRecord.Segment segment, FlowRecord.Segment other) {
    return isCovered(
        state.flows.getProgram(other.version().signature()),
        collectSelection(
            state.flows, state.flows.getProgram(segment.version().signature()), new HashSet<>()),
        new HashSet<>());
  }

  private Map<String, Set<String>> getDestinations(long nodeKey) {
    return destinationsByNodeKey.getOrDefault(nodeKey, Map.of());
  }

  private boolean isSharing(long nodeKey) {
    return getDestinations(nodeKey).entrySet().stream()
        .anyMatch(entry ->
            entry.getValue().size() > 1 || nodeKeysByResource.get(entry.getKey()).size() > 1);
  }

  /**
   * Returns whether a {@code window} or a {@code sort} has written the version's input at its
   * ingestor's positions, which do not give the order of those rows. Releases before 0.4.0 did
   * that.
   */
  private boolean isBehindWindow(String signature, Set<String> visitedSignatures) {
    FlowNode node = state.flows.findProgram(signature);
    return node != null
        && visitedSignatures.add(signature)
        && ((node.ownsLog() && node.holdsRows() && !node.isStreamRoot())
            || node.inputs().stream()
                .anyMatch(input -> isBehindWindow(input.signature(), visitedSignatures)));
  }

  private void addCandidates(
      FlowRecord flow, Set<String> destinations, Map<String, List<Candidate>> byDestination) {
    for (String destination : destinations) {
      List<FlowRecord.Segment> segments =
          flow.segments().stream()
              .filter(segment ->
                  destination.equals(segment.version().destination())
                      && !isBehindWindow(segment.version().signature(), new HashSet<>()))
              .toList();
      if (!segments.isEmpty()) {
        byDestination
            .computeIfAbsent(destination, _ -> new ArrayList<>())
            .add(new Candidate(flow.id(), destination, segments));
      }
    }
  }

  /** Joins the destinations that lead to one sink, directly or through a third. */
  private static List<List<Candidate>> groupBySink(Map<String, List<Candidate>> byDestination) {
    TreeMap<String, SinkAddress> ungrouped = new TreeMap<>();
    byDestination.keySet().forEach(text -> ungrouped.put(text, SinkAddress.parseDestination(text)));
    List<List<Candidate>> groups = new ArrayList<>();
    while (!ungrouped.isEmpty()) {
      List<Map.Entry<String, SinkAddress>> group =
          new ArrayList<>(List.of(ungrouped.pollFirstEntry()));
      for (int index = 0; index < group.size(); index++) {
        SinkAddress address = group.get(index).getValue();
        ungrouped
            .entrySet()
            .removeIf(other ->
                address.isSameSink(other.getValue()) && group.add(Map.Entry.copyOf(other)));
      }
      groups.add(
          group.stream()
              .flatMap(entry -> Objects.requireNonNull(byDestination.get(entry.getKey())).stream())
              .toList());
    }
    return groups;
  }

  private SharedSink createSink(List<Candidate> group) {
    boolean hasOneAddress = group.stream().map(Candidate::destination).distinct().count() == 1;
    // A member may have sent its copies of another one's redirected backlog to the former sink.
    List<FlowId> redirectedIds =
        group.stream()
            .filter(other -> other.segments().stream().anyMatch(BacklogEditor::isRedirected))
            .map(Candidate::flowId)
            .toList();
    List<FlowNode> versions =
        group.stream().flatMap(candidate -> listVersions(candidate).stream()).toList();
    long firstRevision =
        group.stream()
            .mapToLong(candidate -> candidate.segments().getFirst().openRevision())
            .min()
            .orElseThrow();
    Map<Set<Output>, Boolean> coverageBySelection = new HashMap<>();
    List<SharedSink.Member> members = new ArrayList<>();
    for (Candidate candidate : group) {
      boolean hasAllRecords =
          hasOneAddress
              && redirectedIds.stream().allMatch(candidate.flowId()::equals)
              && listVersions(candidate).stream()
                  .allMatch(own ->
                      coverageBySelection.computeIfAbsent(
                          collectSelection(state.flows, own, new HashSet<>()),
                          selection ->
                              versions.stream()
                                  .allMatch(
                                      other -> isCovered(other, selection, new HashSet<>()))));
      List<SharedSink.Range> ranges = mergeRanges(candidate.segments());
      long copyRevision = hasAllRecords && ranges.size() == 1 ? getStartRevision(candidate) : 0;
      if ((copyRevision > firstRevision || candidate.segments().getLast().isClosed())
          && state.flows.get(candidate.flowId()).readsJunctionStream()) {
        // Rows of other revisions, of which it gets no copy, can lie between its own.
        copyRevision = 0;
      }
      members.add(
          new SharedSink.Member(
              candidate.flowId().nodeKey(), candidate.destination(), copyRevision, ranges));
    }
    return new SharedSink(members, getBarrierRevision(group.getFirst().flowId().ingestorKey()));
  }

  /** Identifies the outputs that {@code segment} reads, whatever their logic. */
  static long hashInputs(FlowTable flows, FlowRecord.Segment segment) {
    return collectSelection(flows, flows.getProgram(segment.version().signature()), new HashSet<>())
        .stream()
        .mapToLong(output ->
            Hashes.computeFingerprint(
                (output.nodeKey() + ":" + output.route()).getBytes(StandardCharsets.UTF_8)))
        .sum();
  }

  /**
   * Returns the revision since which the flow has had its destination and its inputs, and no repair
   * has left out a record.
   */
  private long getStartRevision(Candidate candidate) {
    SinkUse retired = state.sinkUses.getUses(candidate.destination()).get(candidate.flowId());
    FlowRecord.Segment first = candidate.segments().getFirst();
    FlowId id = candidate.flowId();
    return Math.max(
        state.getNode(id.nodeKey()).repair().getUnrepairedRevision(id.ingestorKey()),
        Math.min(
            first.openRevision(),
            SinkUse.addSegment(retired, state.flows, state.flows.get(id), first).inputsRevision()));
  }

  private static boolean hasWaitingMember(SharedSink sink) {
    long firstRevision =
        sink.members().stream()
            .mapToLong(member -> member.ranges().getFirst().firstOpenRevision())
            .min()
            .orElseThrow();
    return sink.members().stream()
        .anyMatch(member -> member.copyRevision() == 0 || member.copyRevision() > firstRevision);
  }

  private List<FlowNode> listVersions(Candidate candidate) {
    return candidate.segments().stream()
        .map(segment -> state.flows.getProgram(segment.version().signature()))
        .toList();
  }

  /** Adds the outputs of which {@code node} receives every record. */
  private static Set<Output> collectSelection(
      FlowTable flows, FlowNode node, Set<Output> selection) {
    for (FlowNode.Input input : node.inputs()) {
      FlowNode source = flows.findProgram(input.signature());
      if (source != null
          && selection.add(new Output(source.nodeKey(), input.route()))
          && source.kind() == NodeKind.RELAY) {
        collectSelection(flows, source, selection);
      }
    }
    return selection;
  }

  /** Returns whether every record of {@code node} has passed an output of {@code selection}. */
  private boolean isCovered(FlowNode node, Set<Output> selection, Set<String> visitedSignatures) {
    for (FlowNode.Input input : node.inputs()) {
      FlowNode source = state.flows.findProgram(input.signature());
      if (source == null
          || (!selection.contains(new Output(source.nodeKey(), null))
              && !selection.contains(new Output(source.nodeKey(), input.route()))
              && visitedSignatures.add(input.signature())
              && !isCovered(source, selection, visitedSignatures))) {
        return false;
      }
    }
    return !node.inputs().isEmpty();
  }

  private static List<SharedSink.Range> mergeRanges(List<FlowRecord.Segment> segments) {
    List<SharedSink.Range> ranges = new ArrayList<>();
    long closeRevision = 0;
    for (FlowRecord.Segment segment : segments) {
      long revision = segment.openRevision();
      ranges.add(
          new SharedSink.Range(
              revision == closeRevision ? ranges.removeLast().firstOpenRevision() : revision,
              revision,
              segment.closeRevision()));
      closeRevision = segment.closeRevision();
    }
    return ranges;
  }
}
