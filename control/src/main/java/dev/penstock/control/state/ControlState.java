package dev.penstock.control.state;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.core.data.RestoreGap;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.operator.state.KeyPartitioning;
import dev.penstock.protocol.Release;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.LogRecovery;
import dev.penstock.slice.StateParent;
import dev.penstock.slice.StreamConversion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state. Only {@link DecisionApplier} and {@link Snapshot} change it, on the event
 * loop. Commands edit a {@link SpeculativeState}, so each write must record a {@link TableUpdate}.
 * Its records are immutable, so other threads may hold them.
 */
public final class ControlState {

  final UpdateRecorder recorder = new UpdateRecorder();
  final AssignmentTable assignments = new AssignmentTable(recorder);
  final FlowTable flows = new FlowTable(recorder);
  final RemovedSourceTable removedSources = new RemovedSourceTable(recorder);
  final SinkUseTable sinkUses = new SinkUseTable(recorder, flows);
  final ReceiptHolders receiptHolders = new ReceiptHolders(recorder);
  final LineageTable lineages = new LineageTable(recorder);
  final ChangeHistory history = new ChangeHistory(recorder);
  final AccessTable access = new AccessTable(recorder);
  final ReplayTable replays = new ReplayTable(recorder);
  private final List<PlainIdClaim> plainIdClaims = new ArrayList<>();
  private final Map<Long, StreamConversion> streamConversions = new TreeMap<>();
  final AppliedEntries appliedEntries = new AppliedEntries();
  Graph graph = Graph.EMPTY;
  int featureLevel = Release.FIRST_FEATURE_LEVEL;
  long historyId;

  /** The sequence of the last {@link Decision} that had an effect, or 0. */
  long decisionSequence;

  final Map<Long, LogRecovery> recoveries = new TreeMap<>();

  /** One for each restore in this cluster's ancestry, oldest first. */
  List<RestoreGap> restoreGaps = List.of();

  /** The ingestors that had a source in the latest restored backup. */
  List<Long> restoredSourceKeys = List.of();

  private final NavigableMap<String, ServerRecord> servers = new TreeMap<>();

  private final NavigableSet<String> ring = new TreeSet<>(ServerInfo.RING_ORDER);

  private final Map<Long, NodeRecord> nodes = new LinkedHashMap<>();
  private final SetIndex<String, Long> nodeKeysById = new SetIndex<>();
  final SharedSinkTable sharedSinks = new SharedSinkTable(this);
  private final NavigableMap<Long, PendingRecord> pendingChanges = new TreeMap<>();
  private final Map<Long, Long> pendingRevisionsByStream = new HashMap<>();

  private @Nullable PendingRecord queuedChange;

  private long restoreId;

  public LineageTable getLineages() {
    return lineages;
  }

  public List<RestoreGap> getRestoreGaps() {
    return restoreGaps;
  }

  public boolean hasRestoreOf(long cutNanos) {
    return restoreGaps.stream().anyMatch(gap -> gap.cutNanos() == cutNanos);
  }

  void setRestores(List<RestoreGap> gaps, List<Long> sourceKeys) {
    recorder.recordUpdate(() -> new TableUpdate.SetRestores(gaps, sourceKeys));
    restoreGaps = gaps;
    restoredSourceKeys = sourceKeys;
  }

  /** Returns whether the ingestor had a source at the latest cut, under any partition count. */
  public boolean hasRestoredSource(GraphNode ingestor) {
    return restoredSourceKeys.contains(ingestor.nodeKey())
        || ingestor.formerKeys().stream().anyMatch(restoredSourceKeys::contains);
  }

  /** Returns the restore for which the cluster is reserved, or 0. */
  public long getRestoreId() {
    return restoreId;
  }

  void setRestoreId(long id) {
    recorder.recordUpdate(() -> new TableUpdate.SetRestoreId(id));
    restoreId = id;
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  /**
   * Returns the random number that distinguishes this state from that of another bootstrap. It is 0
   * in a cluster that release 0.2.0 or an earlier one created.
   */
  public long getHistoryId() {
    return historyId;
  }

  /** Returns null unless a declared loss may have shortened a log of the node. */
  public @Nullable LogRecovery findRecovery(long nodeKey) {
    return recoveries.get(nodeKey);
  }

  /** Returns a mutable list, which is empty once the state is converted. */
  public List<PlainIdClaim> getPlainIdClaims() {
    return plainIdClaims;
  }

  /** Returns them by junction key. Only the conversion of an earlier release's state adds any. */
  public Map<Long, StreamConversion> getStreamConversions() {
    return streamConversions;
  }

  public AppliedEntries getAppliedEntries() {
    return appliedEntries;
  }

  public Graph getGraph() {
    return graph;
  }

  public AssignmentTable getAssignments() {
    return assignments;
  }

  public FlowTable getFlows() {
    return flows;
  }

  public SharedSinkTable getSharedSinks() {
    return sharedSinks;
  }

  public RemovedSourceTable getRemovedSources() {
    return removedSources;
  }

  public ReceiptHolders getReceiptHolders() {
    return receiptHolders;
  }

  public ChangeHistory getHistory() {
    return history;
  }

  public ReplayTable getReplays() {
    return replays;
  }

  public AccessTable getAccess() {
    return access;
  }

  /** Returns the servers, sorted by name. */
  public Collection<ServerRecord> getServers() {
    return Collections.unmodifiableCollection(servers.values());
  }

  public @Nullable ServerRecord findServer(String name) {
    return servers.get(name);
  }

  public ServerRecord getServer(String name) {
    return Objects.requireNonNull(servers.get(name), () -> "No server: name=" + name);
  }

  /** Returns the data servers in a fixed cyclic order, beginning at {@code start}. */
  public Stream<String> streamRing(String start) {
    return Stream.concat(
        streamLazily(ring.tailSet(start, true)), streamLazily(ring.headSet(start, false)));
  }

  /** Returns a node's assignments by instance index; none if the node is unknown. */
  public List<Assignment> getInstances(long nodeKey) {
    NodeRecord node = nodes.get(nodeKey);
    return node == null ? List.of() : node.getInstanceIds().stream().map(assignments::get).toList();
  }

  /** Returns whether the node that owns a log id or task id has a {@code server} property. */
  public boolean isPinned(long id) {
    NodeRecord node = nodes.get(FlowNode.getNodeKey(id));
    return node != null && node.definition().server() != null;
  }

  public Collection<NodeRecord> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public @Nullable NodeRecord findNode(long nodeKey) {
    return nodes.get(nodeKey);
  }

  /** Returns the node that the graph has under {@code nodeId}, else a removed one, else null. */
  public @Nullable NodeRecord findNode(String nodeId) {
    return findNodes(nodeId).stream().min(Comparator.comparing(NodeRecord::removed)).orElse(null);
  }

  /** Returns every node that has {@code nodeId}, removed ones included until they are drained. */
  public List<NodeRecord> findNodes(String nodeId) {
    return nodeKeysById.get(nodeId).stream()
        .map(this::getNode)
        // A rename leaves the instances of a former partition count under the old id.
        .flatMap(node ->
            Stream.concat(
                node.definition().formerKeys().reversed().stream(), Stream.of(node.getKey())))
        .distinct()
        .flatMap(key -> Stream.ofNullable(nodes.get(key)))
        .filter(node -> !isDrained(node))
        .toList();
  }

  /** Returns whether a node is removed, and nothing uses it but perhaps for its receipts. */
  public boolean isDrained(NodeRecord node) {
    return node.removed()
        && !flows.isNodeUsed(node.getKey())
        && node.importingKey() == 0
        && removedSources.getByIngestor(node.getKey()).isEmpty()
        && getPendingRevision(node.getKey()) == 0;
  }

  /** Returns whether a node is drained, and is needed at most for replays. */
  public boolean isUnused(NodeRecord node) {
    // A deleted ingestor's partitions still order the backlog that the logs downstream hold.
    return isDrained(node)
        && !receiptHolders.contains(node)
        && sharedSinks.findSinks(node.getKey()).isEmpty();
  }

  /**
   * Scans all flows, so unlike {@link FlowTable#findReaders} it includes the ingestors for which
   * the node's own flow has retired.
   */
  public List<FlowId> findFlowsUsingNode(long nodeKey) {
    return flows.getAll().stream()
        .filter(flow -> flows.getUsedNodeKeys(flow).contains(nodeKey))
        .map(FlowRecord::id)
        .toList();
  }

  /** Returns the ids of the logs that the flow's segments read. */
  public Set<Long> getInputLogIds(FlowRecord flow) {
    Set<Long> logIds = new LinkedHashSet<>();
    flows.getInputLogKeys(flow).forEach(key -> logIds.addAll(getNode(key).getInstanceIds()));
    return logIds;
  }

  /** Returns the logs whose state the junction {@code child} has yet to copy, or null. */
  public @Nullable StateParent findStateParent(NodeRecord child) {
    NodeRecord parent = nodes.get(child.definition().getParentKey());
    return parent == null || parent.importingKey() != child.getKey()
        ? null
        : new StateParent(
            parent.getKey(),
            Objects.requireNonNull(parent.definition().state()).stateId(),
            getPartitioning(parent),
            getPartitioning(child));
  }

  private static KeyPartitioning getPartitioning(NodeRecord junction) {
    return new KeyPartitioning(
        junction.instanceCount(), junction.definition().keyFields().getFirst());
  }

  public NodeRecord getNode(long nodeKey) {
    return Objects.requireNonNull(nodes.get(nodeKey), () -> "No node: nodeKey=" + nodeKey);
  }

  public Collection<PendingRecord> getPendingChanges() {
    return Collections.unmodifiableCollection(pendingChanges.values());
  }

  public @Nullable PendingRecord findPendingChange(long revision) {
    return pendingChanges.get(revision);
  }

  /** Returns the pending revision whose barriers wait for an earlier pending one, or 0. */
  public long getQueuedRevision() {
    return queuedChange == null ? 0 : queuedChange.revision();
  }

  /** Returns the pending revision that has a barrier for the stream, or 0. */
  public long getPendingRevision(long ingestorKey) {
    return pendingRevisionsByStream.getOrDefault(ingestorKey, 0L);
  }

  void setIdentity(int newFeatureLevel, long newHistoryId) {
    recorder.recordUpdate(() -> new TableUpdate.SetIdentity(newFeatureLevel, newHistoryId));
    featureLevel = newFeatureLevel;
    historyId = newHistoryId;
  }

  void editGraph(PlannedEdit planned) {
    recorder.recordUpdate(() -> new TableUpdate.EditGraph(planned.delta()));
    graph = planned.after();
  }

  /**
   * Closes and opens the segments of {@code edit}, which belongs to the last {@link #editGraph}.
   */
  public void cutFlows(GraphEdit edit, long revision) {
    recorder.recordUpdate(() -> new TableUpdate.CutFlows(revision));
    recorder.runUnrecorded(() -> {
      flows.addPrograms(edit.programs().values());
      edit.flows().forEach(flow -> cutFlow(flow, revision));
    });
  }

  void cutFlow(GraphEdit.FlowEdit edit, long revision) {
    FlowRecord flow = flows.find(edit.id());
    if (flow == null || edit.version() != null) {
      // A junction keeps its key and its flows when it is renamed.
      NodeRecord stream = getNode(edit.id().ingestorKey());
      flow =
          new FlowRecord(
              edit.id(),
              stream.definition().nodeId(),
              stream.instanceCount(),
              flow == null ? List.of() : flow.segments());
    }
    List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
    if (!segments.isEmpty() && !segments.getLast().isClosed()) {
      segments.add(segments.removeLast().withClose(revision));
    }
    if (edit.version() != null) {
      segments.add(new FlowRecord.Segment(revision, 0, edit.version(), List.of(), List.of()));
    }
    flows.put(flow.withSegments(segments));
  }

  void putRecovery(long nodeKey, LogRecovery recovery) {
    recorder.recordUpdate(() -> new TableUpdate.SetRecovery(nodeKey, recovery));
    recoveries.put(nodeKey, recovery);
  }

  void putServer(ServerRecord server) {
    recorder.recordUpdate(() -> new TableUpdate.SetServer(server.getName(), server));
    ring.remove(server.getName());
    servers.put(server.getName(), server);
    if (server.info().data()) {
      ring.add(server.getName());
    }
  }

  void removeServer(String name) {
    recorder.recordUpdate(() -> new TableUpdate.SetServer(name, null));
    servers.remove(name);
    ring.remove(name);
  }

  void putNode(NodeRecord node) {
    recorder.recordUpdate(() -> new TableUpdate.SetNode(node.getKey(), node));
    NodeRecord previous = nodes.put(node.getKey(), node);
    if (previous != null && !previous.definition().nodeId().equals(node.definition().nodeId())) {
      nodeKeysById.update(previous.definition().nodeId(), node.getKey(), false);
    }
    nodeKeysById.update(node.definition().nodeId(), node.getKey(), true);
    if (previous == null
        || !previous
            .sinkJsonByDestination()
            .keySet()
            .equals(node.sinkJsonByDestination().keySet())) {
      sharedSinks.setDestinations(node.getKey(), node.sinkJsonByDestination().keySet());
    }
  }

  void removeNode(NodeRecord node) {
    recorder.recordUpdate(() -> new TableUpdate.SetNode(node.getKey(), null));
    nodes.remove(node.getKey());
    sharedSinks.setDestinations(node.getKey(), Set.of());
    recoveries.remove(node.getKey());
    streamConversions.remove(node.getKey());
    nodeKeysById.update(node.definition().nodeId(), node.getKey(), false);
  }

  String getOpenSignature(FlowId id) {
    return flows.get(id).segments().getLast().version().signature();
  }

  void addPendingChange(PendingRecord change) {
    recorder.recordUpdate(() ->
        new TableUpdate.SetPendingChange(
            change.revision(),
            change.replaceSignatures(
                (id, signature) -> signature.equals(getOpenSignature(id)) ? "" : signature)));
    pendingChanges.put(change.revision(), change);
    indexPendingChange(change);
  }

  /** The change of an upgrade can share a stream with an earlier one, and then follows it. */
  private void indexPendingChange(PendingRecord change) {
    for (Barrier barrier : change.listStreamBarriers()) {
      Long earlier = pendingRevisionsByStream.putIfAbsent(barrier.ingestorKey(), change.revision());
      if (earlier != null && earlier < change.revision()) {
        queuedChange = change;
      }
    }
  }

  void removePendingChange(PendingRecord change) {
    recorder.recordUpdate(() -> new TableUpdate.SetPendingChange(change.revision(), null));
    pendingChanges.remove(change.revision());
    change
        .listStreamBarriers()
        .forEach(
            barrier -> pendingRevisionsByStream.remove(barrier.ingestorKey(), change.revision()));
    PendingRecord queued = queuedChange;
    queuedChange = null;
    if (queued != null && queued.revision() != change.revision()) {
      indexPendingChange(queued);
    }
  }

  /** Avoids the size of a range view, which takes linear time. */
  private static Stream<String> streamLazily(Set<String> range) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(range.iterator(), Spliterator.ORDERED), false);
  }
}
