package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Object2IntCounterMap;
import org.agrona.collections.Object2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The flows, and the node versions and logs that their unretired segments use. */
public final class FlowTable {
  /** A wide change gives each of its flows two segments, and an index takes about 1 KiB. */
  static final int MAX_UNINDEXED_SEGMENT_COUNT = 2;

  private final UpdateRecorder recorder;
  private final Map<FlowId, FlowRecord> byId = new LinkedHashMap<>();
  private Object2ObjectHashMap<String, FlowNode> programs =
      new Object2ObjectHashMap<>(16, 0.6f, false);

  /** Not replicated. */
  private final Map<String, FlowNode> derivedPrograms = new HashMap<>();

  private final SetIndex<Long, FlowId> idsByNode = new SetIndex<>();
  private final SetIndex<Long, FlowId> idsByIngestor = new SetIndex<>();

  /** The flows that have a closed segment in each group. */
  private final SetIndex<OrderGroup, FlowId> closedIdsByGroup = new SetIndex<>();

  private final SetIndex<String, OrderGroup> closedGroupsByDomain = new SetIndex<>();

  /** Lets the groups of one destination share a string and its cached hash code. */
  private final Map<String, String> domainsByDestination = new WeakHashMap<>();

  /** The domains that have a closed segment, by {@link OrderGroup#listDomainKeys}. */
  private final SetIndex<String, String> closedDomainsByKey = new SetIndex<>();

  /** Has an entry for each flow with more than {@link #MAX_UNINDEXED_SEGMENT_COUNT} segments. */
  private final Map<FlowId, BacklogIndex> backlogIndexes = new HashMap<>();

  /** The index of the shorter flow that was read last. */
  private Map.@Nullable Entry<FlowId, BacklogIndex> cachedIndex;

  private final Object2IntCounterMap<String> programUseCounts = new Object2IntCounterMap<>(0);
  private final Map<Long, Integer> inputLogUseCounts = new HashMap<>();
  private final NavigableMap<Long, Integer> segmentCountsByCloseRevision = new TreeMap<>();

  private long backlogSegmentCount;

  FlowTable(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  public @Nullable FlowRecord find(FlowId id) {
    return byId.get(id);
  }

  public FlowRecord get(FlowId id) {
    return Objects.requireNonNull(byId.get(id), () -> "No flow: id=" + id);
  }

  public Collection<FlowRecord> getAll() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public Set<FlowId> getIdsByNode(long nodeKey) {
    return idsByNode.get(nodeKey);
  }

  public Set<FlowId> getIdsByIngestor(long ingestorKey) {
    return idsByIngestor.get(ingestorKey);
  }

  /** Returns the flows of a node, and those that evaluate it or read its log. */
  public List<FlowRecord> findReaders(long nodeKey) {
    return Stream.concat(
            getIdsByNode(nodeKey).stream().map(FlowId::ingestorKey), Stream.of(nodeKey))
        .flatMap(streamKey -> getIdsByIngestor(streamKey).stream())
        .map(this::get)
        .filter(flow -> getUsedNodeKeys(flow).contains(nodeKey))
        .toList();
  }

  /** Returns an element of a selection. A null {@code route} stands for all outputs of the node. */
  private static String formatOutput(String signature, @Nullable String route) {
    return signature + ":" + Objects.requireNonNullElse(route, "");
  }

  @Nullable FlowNode findProgram(String signature) {
    return programs.get(signature);
  }

  public FlowNode getProgram(String signature) {
    FlowNode stored = programs.get(signature);
    return stored != null
        ? stored
        : Objects.requireNonNull(
            derivedPrograms.get(signature), () -> "No program: signature=" + signature);
  }

  /** Returns the id that the flow's node had when {@code segment} opened. */
  public String getNodeId(FlowRecord.Segment segment) {
    return getProgram(segment.version().signature()).nodeId();
  }

  /** Returns whether every segment that {@code revision} closed has retired. */
  public boolean isRetired(long revision) {
    return !segmentCountsByCloseRevision.containsKey(revision);
  }

  /** Returns the number of flows with more than {@link #MAX_UNINDEXED_SEGMENT_COUNT} segments. */
  public int countLongBacklogs() {
    return backlogIndexes.size();
  }

  /** Returns the number of segments in the flows of {@link #countLongBacklogs}. */
  long countBacklogSegments() {
    return backlogSegmentCount;
  }

  /** Returns the lowest closing revision of an unretired segment, or {@link Long#MAX_VALUE}. */
  long getFirstCloseRevision() {
    return segmentCountsByCloseRevision.isEmpty()
        ? Long.MAX_VALUE
        : segmentCountsByCloseRevision.firstKey();
  }

  /** Returns whether the closed segment at {@code index} passes all its keys to the next one. */
  boolean keepsKeys(FlowRecord flow, int index) {
    return flow.isContinued(index)
        && getSelection(flow.segments().get(index))
            .equals(getSelection(flow.segments().get(index + 1)));
  }

  /** Returns the group of {@code segment}, or null if its node observes no order. */
  public @Nullable OrderGroup findGroup(FlowRecord flow, FlowRecord.Segment segment) {
    FlowNode node = getProgram(segment.version().signature());
    String destination = node.destination();
    String domain = destination == null ? null : domainsByDestination.get(destination);
    if (domain != null) {
      return new OrderGroup(domain, flow.id().ingestorKey());
    }
    OrderGroup group = OrderGroup.find(node, flow.id().ingestorKey());
    if (group != null && destination != null) {
      domainsByDestination.put(destination, group.domain());
    }
    return group;
  }

  /** Returns the opening revisions of the flow's closed segments that have {@code destination}. */
  public RevisionList getClosedRevisions(FlowId id, @Nullable String destination) {
    FlowRecord flow = byId.get(id);
    return flow == null || isIndexed(flow)
        ? getClosedSegments(id, destination).getRevisions()
        : scanClosedRevisions(flow, destination, _ -> true);
  }

  /**
   * Returns the opening revisions of the segments after which the flow has left {@code
   * destination}.
   */
  RevisionList getDepartureRevisions(FlowRecord flow, @Nullable String destination) {
    return isIndexed(flow)
        ? getClosedSegments(flow.id(), destination).getDepartureRevisions()
        : scanClosedRevisions(flow, destination, index -> !flow.isContinued(index));
  }

  private static RevisionList scanClosedRevisions(
      FlowRecord flow, @Nullable String destination, IntPredicate isSelected) {
    RevisionList revisions = new RevisionList();
    for (int index = 0; index < flow.segments().size(); index++) {
      FlowRecord.Segment segment = flow.segments().get(index);
      if (segment.isClosed()
          && Objects.equals(segment.version().destination(), destination)
          && isSelected.test(index)) {
        revisions.addRevision(segment.openRevision());
      }
    }
    return revisions;
  }

  private static boolean isIndexed(@Nullable FlowRecord flow) {
    return flow != null && flow.segments().size() > MAX_UNINDEXED_SEGMENT_COUNT;
  }

  /**
   * Returns whether the flow is not indexed, and all its segments have the same {@code property}.
   */
  private static boolean isUniform(
      FlowRecord flow, Function<FlowRecord.Version, @Nullable Object> property) {
    return !isIndexed(flow)
        && Objects.equals(
            property.apply(flow.segments().getFirst().version()),
            property.apply(flow.segments().getLast().version()));
  }

  /** Returns the flow's closed segments that have {@code destination}. */
  ClosedSegments getClosedSegments(FlowId id, @Nullable String destination) {
    BacklogIndex backlog = findBacklog(id);
    ClosedSegments segments =
        backlog == null
            ? null
            : backlog.byDestination.get(
                Objects.requireNonNullElse(destination, BacklogIndex.NO_DESTINATION));
    return segments == null ? new ClosedSegments() : segments;
  }

  /** Returns the destinations of the flow's segments; only null unless the node is an emitter. */
  public Set<@Nullable String> getDestinations(FlowRecord flow) {
    Set<@Nullable String> destinations = new LinkedHashSet<>();
    BacklogIndex backlog =
        isUniform(flow, FlowRecord.Version::destination) ? null : findBacklog(flow.id());
    if (backlog != null) {
      for (ClosedSegments closed : backlog.byDestination.values()) {
        destinations.add(flow.getSegment(closed.getRevisions().getFirst()).version().destination());
      }
    }
    destinations.add(flow.segments().getLast().version().destination());
    return destinations;
  }

  /**
   * Returns the revisions at which the flow has ended or, if it is an emitter's, has changed its
   * destination, format, schema or {@code overtakenAt}.
   */
  public Set<Long> getFormatEndRevisions(FlowId id) {
    BacklogIndex backlog = findBacklog(id);
    return backlog == null ? Set.of() : Collections.unmodifiableSet(backlog.formatEndRevisions);
  }

  /** Returns the keys of the nodes that the flow's segments evaluate, or whose logs they read. */
  Set<Long> getUsedNodeKeys(FlowRecord flow) {
    Set<Long> nodeKeys = new TreeSet<>();
    flow.segments()
        .getLast()
        .version()
        .programSignatures()
        .forEach(key -> nodeKeys.add(getProgram(key).nodeKey()));
    BacklogIndex backlog = findBacklog(flow.id());
    if (backlog != null) {
      nodeKeys.addAll(backlog.countsByNodeKey.keySet());
    }
    return nodeKeys;
  }

  /** Returns the keys of the nodes whose logs the flow's segments read. */
  Set<Long> getInputLogKeys(FlowRecord flow) {
    Set<Long> logKeys = new LinkedHashSet<>(flow.segments().getLast().version().inputLogKeys());
    BacklogIndex backlog =
        isUniform(flow, FlowRecord.Version::inputLogKeys) ? null : findBacklog(flow.id());
    if (backlog != null) {
      logKeys.addAll(backlog.countsByInputLogKey.keySet());
    }
    return logKeys;
  }

  /**
   * Returns the outputs of the nearest junctions and log owners upstream. Segments with equal
   * selections receive the same records.
   */
  Set<String> getSelection(FlowRecord.Segment segment) {
    Set<String> selection = new HashSet<>();
    Set<String> visitedRelays = new HashSet<>();
    ArrayDeque<FlowNode.Input> inputs =
        new ArrayDeque<>(getProgram(segment.version().signature()).inputs());
    while (!inputs.isEmpty()) {
      FlowNode.Input input = inputs.remove();
      FlowNode source = getProgram(input.signature());
      if (source.ownsLog() || source.kind() == NodeKind.JUNCTION) {
        selection.add(formatOutput(input.signature(), input.route()));
      } else if (visitedRelays.add(input.signature())) {
        inputs.addAll(source.inputs());
      }
    }
    return selection;
  }

  /** Returns the flows that have a closed segment in {@code group}. */
  Set<FlowId> getClosedIds(OrderGroup group) {
    return closedIdsByGroup.get(group);
  }

  /** Returns the groups of {@code domain} that have a closed segment. */
  Set<OrderGroup> getClosedGroups(String domain) {
    return closedGroupsByDomain.get(domain);
  }

  /** Returns those of the group's domain and its known aliases that have a closed segment. */
  Set<String> findClosedAliases(OrderGroup group) {
    Set<String> domains = new TreeSet<>();
    group.listDomainKeys().forEach(key -> domains.addAll(closedDomainsByKey.get(key)));
    return domains;
  }

  /** Returns whether a segment runs in the node or reads its log. */
  boolean isNodeUsed(long nodeKey) {
    return inputLogUseCounts.containsKey(nodeKey) || !idsByNode.get(nodeKey).isEmpty();
  }

  /** Returns whether {@code segment} runs in the node, evaluates it or reads its log. */
  boolean usesNode(FlowRecord.Segment segment, long nodeKey) {
    return segment.version().programSignatures().stream()
        .anyMatch(signature -> getProgram(signature).nodeKey() == nodeKey);
  }

  public List<FlowNode> copyPrograms() {
    return List.copyOf(programs.values());
  }

  /** Fills this empty table with the flows of {@code other}. */
  void copyFrom(FlowTable other) {
    // Inserting them in the order of their hashes would take quadratic time.
    programs = new Object2ObjectHashMap<>(other.programs);
    other.getAll().forEach(this::put);
  }

  /**
   * Lets {@link #getProgram} find versions that follow from the graph and that no segment runs yet.
   */
  void cacheDerivedPrograms(Map<String, FlowNode> nodesBySignature) {
    derivedPrograms.putAll(nodesBySignature);
  }

  /** Adds node versions, each of which a segment is about to use. */
  void addPrograms(Collection<FlowNode> nodes) {
    for (FlowNode node : nodes) {
      if (!programs.containsKey(node.signature())) {
        setProgram(node.signature(), node);
      }
    }
  }

  /** Stores {@code node}, or removes {@code signature} for null. */
  void setProgram(String signature, @Nullable FlowNode node) {
    recorder.recordUpdate(() -> new TableUpdate.SetProgram(signature, node));
    if (node == null) {
      programs.remove(signature);
    } else {
      programs.put(signature, node);
    }
  }

  /** Stores {@code flow}, or removes it if it has no segment. Indexes only the changed segments. */
  @SuppressWarnings("ReferenceEquality")
  void put(FlowRecord flow) {
    BacklogIndex backlog =
        isIndexed(flow) || isIndexed(byId.get(flow.id()))
            ? Objects.requireNonNullElseGet(findBacklog(flow.id()), BacklogIndex::new)
            : null;
    cachedIndex = null;
    boolean present = !flow.segments().isEmpty();
    FlowRecord previous = present ? byId.put(flow.id(), flow) : byId.remove(flow.id());
    if (present != (previous != null)) {
      idsByNode.update(flow.id().nodeKey(), flow.id(), present);
      idsByIngestor.update(flow.id().ingestorKey(), flow.id(), present);
    }
    List<FlowRecord.Segment> oldSegments = previous == null ? List.of() : previous.segments();
    List<FlowRecord.Segment> newSegments = flow.segments();
    recorder.recordUpdate(() -> TableUpdate.SpliceFlow.compute(oldSegments, flow));
    backlogSegmentCount +=
        (isIndexed(flow) ? newSegments.size() : 0) - (isIndexed(previous) ? oldSegments.size() : 0);
    int start = 0;
    int oldEnd = oldSegments.size();
    int newEnd = newSegments.size();
    while (backlog != null
        && start < Math.min(oldEnd, newEnd)
        && oldSegments.get(start) == newSegments.get(start)) {
      start++;
    }
    while (backlog != null
        && start < Math.min(oldEnd, newEnd)
        && oldSegments.get(oldEnd - 1) == newSegments.get(newEnd - 1)) {
      oldEnd--;
      newEnd--;
    }
    // The index entries of a segment depend on the next segment too.
    start = Math.max(0, start - 1);
    for (int index = start; previous != null && index < oldEnd; index++) {
      updateIndexes(backlog, previous, index, -1);
      updateUseCounts(oldSegments, newSegments.subList(0, newEnd), index, -1);
    }
    for (int index = start; index < newEnd; index++) {
      updateIndexes(backlog, flow, index, 1);
      updateUseCounts(newSegments, oldSegments.subList(0, oldEnd), index, 1);
    }
    if (backlog != null) {
      backlogIndexes.compute(flow.id(), (_, _) -> isIndexed(flow) ? backlog : null);
    }
  }

  /** Stores {@code flow}, and drops the node versions that only its former segments used. */
  @SuppressWarnings("ReferenceEquality")
  void replaceVersions(FlowRecord flow) {
    List<FlowRecord.Segment> oldSegments = get(flow.id()).segments();
    put(flow);
    for (int index = 0; index < oldSegments.size(); index++) {
      FlowRecord.Version old = oldSegments.get(index).version();
      if (old != flow.segments().get(index).version()) {
        removeUnusedPrograms(old.programSignatures());
      }
    }
  }

  /** Drops those of {@code signatures} that no segment uses. */
  void removeUnusedPrograms(List<String> signatures) {
    for (String signature : signatures) {
      if (!programUseCounts.containsKey(signature) && programs.containsKey(signature)) {
        setProgram(signature, null);
      }
    }
  }

  /**
   * Adds the segment at {@code index} if {@code delta} is 1, and removes it if that is -1. Without
   * a {@code backlog}, the caller must remove all old segments and then add all new ones.
   */
  private void updateIndexes(
      @Nullable BacklogIndex backlog, FlowRecord flow, int index, int delta) {
    FlowRecord.Segment segment = flow.segments().get(index);

    if (!segment.isClosed()) {
      return;
    }
    BacklogIndex.addCount(segmentCountsByCloseRevision, segment.closeRevision(), delta);
    if (backlog != null) {
      backlog.updateSegment(this, flow, index, delta);
    }
    OrderGroup group = findGroup(flow, segment);
    if (group != null) {
      closedIdsByGroup.update(
          group, flow.id(), backlog == null ? delta > 0 : backlog.countsByGroup.containsKey(group));
      String domain = group.domain();
      boolean wasEmpty = getClosedGroups(domain).isEmpty();
      closedGroupsByDomain.update(domain, group, delta > 0 || !getClosedIds(group).isEmpty());
      if (wasEmpty != getClosedGroups(domain).isEmpty()) {
        group.listDomainKeys().forEach(key -> closedDomainsByKey.update(key, domain, wasEmpty));
      }
    }
  }

  /** Counts the version at {@code index}, unless that of {@code opposite} would cancel it out. */
  private void updateUseCounts(
      List<FlowRecord.Segment> segments, List<FlowRecord.Segment> opposite, int index, int delta) {
    FlowRecord.Version version = segments.get(index).version();
    if (index >= opposite.size() || !Objects.equals(version, opposite.get(index).version())) {
      version.programSignatures().forEach(key -> programUseCounts.addAndGet(key, delta));
      version.inputLogKeys().forEach(key -> BacklogIndex.addCount(inputLogUseCounts, key, delta));
    }
  }

  /** Returns null unless the flow has a closed segment. */
  private @Nullable BacklogIndex findBacklog(FlowId id) {
    FlowRecord flow = byId.get(id);
    if (flow == null || !flow.segments().getFirst().isClosed()) {
      return null;
    }
    if (flow.segments().size() > MAX_UNINDEXED_SEGMENT_COUNT) {
      return backlogIndexes.get(id);
    }
    if (cachedIndex == null || !cachedIndex.getKey().equals(id)) {
      BacklogIndex backlog = new BacklogIndex();
      for (int index = 0; index < flow.segments().size(); index++) {
        if (flow.segments().get(index).isClosed()) {
          backlog.updateSegment(this, flow, index, 1);
        }
      }
      cachedIndex = Map.entry(id, backlog);
    }
    return cachedIndex.getValue();
  }
}
