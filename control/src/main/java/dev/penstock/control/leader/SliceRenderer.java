package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.PendingRecord;
import dev.penstock.control.state.RetainedParents;
import dev.penstock.core.data.UnrelatedHolders;
import dev.penstock.graph.EventTimeTracer;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.SourceChanges;
import dev.penstock.log.LogAssignment;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StateParent;
import dev.penstock.slice.StreamConversion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines the slices. A source (a log, task, flow, set of predecessors, pending change or
 * preparation) says which servers need which items, and each item's value is a function of the
 * state.
 */
final class SliceRenderer {
  private static final long MAX_DEAD_LETTER_BYTES = 1L << 30;
  private static final long MAX_BARRIER_COPY_COUNT = 50_000;
  private static final long MAX_FLOW_COPY_COUNT = 200_000;

  /** One server's need for one item. */
  record Need(String server, SliceKey key) {}

  /** A preparation for one server, with the node versions that it names. */
  record Overlay(String server, SliceItem.Preparation item, List<FlowNode> programs) {}

  private final ControlState state;
  private final ProgressTracker progress;
  private final FlowRenderer flows;
  private final Map<Long, Overlay> overlays = new HashMap<>();
  private final HeldFlows heldFlows;
  private final SilenceWatches silenceWatches = new SilenceWatches();
  private final EventTimeTracer eventTimes = new EventTimeTracer();
  private final Map<Long, BarrierHolds.Recipients> recipientsByRevision = new HashMap<>();

  SliceRenderer(ControlState state, ProgressTracker progress, SegmentWindows windows) {
    this.state = state;
    this.progress = progress;
    this.heldFlows = new HeldFlows(state);
    this.flows = new FlowRenderer(state, progress, windows, heldFlows);
  }

  void setHeld(String nodeId, boolean isHeld) {
    heldFlows.setHeld(nodeId, isHeld);
  }

  void setBarrierRecipients(long revision, BarrierHolds.Recipients recipients) {
    recipientsByRevision.compute(
        revision, (_, _) -> recipients == BarrierHolds.Recipients.ALL ? null : recipients);
  }

  /**
   * Returns the only server that gets all barriers, or null if sending them to every server in
   * scope costs little.
   */
  @Nullable String findCoordinator(PendingRecord change) {
    long ingestorCount = change.participantKeys().size();
    long serverCount = Math.min(ingestorCount, state.getServers().size());
    return ingestorCount * serverCount > MAX_BARRIER_COPY_COUNT
            || change.countFlows() * serverCount > MAX_FLOW_COPY_COUNT
        ? getPrimary(change.participantKeys().getFirst())
        : null;
  }

  /** Returns whether no server may append the barriers of {@code revision} yet. */
  boolean withholdsBarriers(long revision) {
    return isPrefetching(revision)
        || recipientsByRevision.get(revision) == BarrierHolds.Recipients.NONE;
  }

  private boolean isPrefetching(long revision) {
    return recipientsByRevision.get(revision) == BarrierHolds.Recipients.PREFETCHING;
  }

  Set<FlowId> updateSharedSinks(long ingestorKey) {
    return flows.updateSharedSinks(ingestorKey);
  }

  void setOverlay(long preparationId, @Nullable Overlay overlay) {
    overlays.compute(preparationId, (_, _) -> overlay);
  }

  /**
   * Returns what {@code source} requires, which is nothing if it no longer exists.
   *
   * @param holders the servers on which other sources require {@code source} itself
   */
  List<Need> computeNeeds(SliceKey source, Collection<String> holders) {
    List<Need> needs = new ArrayList<>();
    switch (source) {
      case SliceKey.Log(long logId) -> {
        Assignment log = state.getAssignments().find(logId);
        if (log != null) {
          log.members().getServers().forEach(server -> needs.add(new Need(server, source)));
          addPartitionNeeds(logId, needs);
        }
      }
      case SliceKey.Task task -> addTaskNeeds(task, needs);
      case SliceKey.Flow flow -> addFlowNeeds(flow, needs);
      case SliceKey.Predecessors key -> {
        for (SliceKey needed : flows.findRequiredKeys(key)) {
          holders.forEach(server -> needs.add(new Need(server, needed)));
        }
      }
      case SliceKey.Change change -> addChangeNeeds(change, needs);
      case SliceKey.Preparation(long preparationId) -> {
        Overlay overlay = overlays.get(preparationId);
        if (overlay != null) {
          for (FlowNode program : overlay.programs()) {
            needs.add(new Need(overlay.server(), new SliceKey.Program(program)));
          }
          needs.add(new Need(overlay.server(), source));
        }
      }
      case SliceKey.Location _, SliceKey.Program _, SliceKey.Source _ -> {}
    }
    return needs;
  }

  /** Returns the value of an item that {@code server} needs; null for a log not yet created. */
  @Nullable SliceItem renderItem(String server, SliceKey key) {
    return switch (key) {
      case SliceKey.Log(long logId) -> renderLog(state.getAssignments().get(logId));
      case SliceKey.Location(long logId) -> {
        Assignment log = state.getAssignments().find(logId);
        yield log == null ? null : log.getLocation();
      }
      case SliceKey.Task(long taskId) -> {
        NodeRecord node = state.getNode(FlowNode.getNodeKey(taskId));
        yield new SliceItem.Task(
            taskId,
            node.instanceCount(),
            node.definition().nodeId(),
            state.getAssignments().get(taskId).generation(),
            node.sinkJsonByDestination(),
            heldFlows.holdsAllFlows(node.definition().nodeId())
                ? node.repair().withPaused(true, 0)
                : node.repair(),
            state.findStateParent(node),
            node.importingKey() != 0);
      }
      case SliceKey.Flow(FlowId id) -> flows.renderFlow(state.getFlows().get(id));
      case SliceKey.Predecessors predecessors -> flows.renderPredecessors(predecessors);
      case SliceKey.Program(FlowNode node) -> new SliceItem.Program(node);
      case SliceKey.Source source -> source.item();
      case SliceKey.Preparation(long id) -> Objects.requireNonNull(overlays.get(id)).item();
      case SliceKey.Change(long revision) ->
          renderChange(server, Objects.requireNonNull(state.findPendingChange(revision)));
    };
  }

  /**
   * A partition writes dead letters, forwards shares to its siblings, and copies the receipts of
   * forced holders. Partition 0 lists the last two needs for all of them.
   */
  private void addPartitionNeeds(long logId, List<Need> needs) {
    NodeRecord node = state.findNode(FlowNode.getNodeKey(logId));
    if (node == null || !node.isIngestor()) {
      return;
    }
    String server = getPrimary(logId);
    long deadLetterLogId = SliceItem.getDeadLetterLogId(node.definition().nodeId());
    needs.add(new Need(server, new SliceKey.Location(deadLetterLogId)));
    for (SliceItem.RemovedSource source : state.getRemovedSources().getByIngestor(logId)) {
      needs.add(new Need(server, new SliceKey.Source(source)));
      needs.add(new Need(server, new SliceKey.Location(source.ingestorKey())));
    }
    if (logId == node.getKey()) {
      List<Long> partitionIds =
          new ArrayList<>(node.instanceCount() > 1 ? node.getInstanceIds() : List.of());
      listForcedHolders(node).forEach(holder -> partitionIds.addAll(holder.getInstanceIds()));
      node.getInstanceIds().stream()
          .map(this::getPrimary)
          .distinct()
          .forEach(primary ->
              partitionIds.forEach(id -> needs.add(new Need(primary, new SliceKey.Location(id)))));
    }
  }

  private void addTaskNeeds(SliceKey.Task key, List<Need> needs) {
    NodeRecord node = state.findNode(FlowNode.getNodeKey(key.taskId()));
    if (node != null && !node.isIngestor() && key.taskId() - node.getKey() < node.instanceCount()) {
      String server = getPrimary(key.taskId());
      long deadLetterLogId = SliceItem.getDeadLetterLogId(node.definition().nodeId());
      needs.add(new Need(server, new SliceKey.Location(deadLetterLogId)));
      if (node.definition().isKeyedRelay()) {
        node.getInstanceIds().forEach(id -> needs.add(new Need(server, new SliceKey.Location(id))));
      }
      StateParent parent = state.findStateParent(node);
      if (parent != null) {
        parent
            .listLogIds(key.taskId())
            .forEach(id -> needs.add(new Need(server, new SliceKey.Location(id))));
      }
      if (!node.repair().reprocessedRevisions().isEmpty()) {
        // A reprocessing emitter writes the dead letters of the junctions upstream.
        for (long logId = 1; logId <= SliceItem.DEAD_LETTER_LOG_COUNT; logId++) {
          needs.add(new Need(server, new SliceKey.Location(logId)));
        }
      }
      needs.add(new Need(server, key));
    }
  }

  private void addFlowNeeds(SliceKey.Flow key, List<Need> needs) {
    FlowRecord flow = state.getFlows().find(key.id());
    if (flow == null) {
      return;
    }
    Set<SliceKey> keys = flows.findRequiredKeys(flow);
    keys.add(key);
    state.getNode(key.id().nodeKey()).getInstanceIds().stream()
        .map(this::getPrimary)
        .distinct()
        .forEach(server -> keys.forEach(needed -> needs.add(new Need(server, needed))));
  }

  private void addChangeNeeds(SliceKey.Change key, List<Need> needs) {
    PendingRecord change = state.findPendingChange(key.revision());
    BarrierHolds.Recipients recipients =
        recipientsByRevision.getOrDefault(key.revision(), BarrierHolds.Recipients.ALL);
    if (change == null
        || progress.isActive(key.revision())
        || key.revision() == state.getQueuedRevision()
        || recipients == BarrierHolds.Recipients.NONE) {
      return;
    }
    String coordinator = findCoordinator(change);
    Set<String> servers = new HashSet<>();
    for (Barrier barrier : change.barriers()) {
      for (long partitionId : state.getNode(barrier.ingestorKey()).getInstanceIds()) {
        String server = getPrimary(partitionId);
        boolean partial = coordinator != null && !server.equals(coordinator);
        if (partial && recipients == BarrierHolds.Recipients.COORDINATOR) {
          continue;
        }
        needs.add(new Need(server, new SliceKey.Location(partitionId)));
        if (servers.add(server)) {
          needs.add(new Need(server, key));
          locateParticipants(selectParticipantKeys(server, change, partial))
              .forEach(p -> needs.add(new Need(server, new SliceKey.Location(p.logId()))));
        }
      }
    }
  }

  private SliceItem renderLog(Assignment log) {
    Assignment.Members members = log.members();
    LogAssignment assignment =
        new LogAssignment(
            log.id(),
            log.generation(),
            log.primary(),
            members.replicas(),
            members.nextReplicas(),
            members.learners(),
            members.founders(),
            members.getServers().stream().filter(name -> state.getServer(name).lost()).toList(),
            members.servedGeneration());
    NodeRecord node = state.findNode(FlowNode.getNodeKey(log.id()));
    if (node == null) {
      return new SliceItem.Log(
          assignment,
          SliceItem.LogKind.DEAD_LETTERS,
          "",
          "{}",
          MAX_DEAD_LETTER_BYTES,
          0,
          List.of(),
          null,
          List.of(),
          List.of(),
          StreamConversion.NONE,
          SliceItem.SilenceWatch.NONE,
          List.of(),
          false,
          UnrelatedHolders.NONE,
          List.of(),
          0);
    }

    return new SliceItem.Log(
        assignment,
        node.isIngestor() ? SliceItem.LogKind.PARTITION : SliceItem.LogKind.NODE,
        node.definition().nodeId(),
        RetainedParents.getDefinitionJson(state, node),
        node.definition().getBacklogLimitBytes(),
        node.isIngestor() ? getActiveRevision(node) : 0,
        listForcedBarriers(node),
        state.findRecovery(node.getKey()),
        flows.getSharedSinks(node.getKey()),
        listForcedHolders(node).stream()
            .map(holder ->
                new SliceItem.ForcedDeletion(
                    holder.getKey(), holder.instanceCount(), holder.activeRevision()))
            .toList(),
        state.getStreamConversions().getOrDefault(node.getKey(), StreamConversion.NONE),
        silenceWatches.findWatch(state.getGraph(), node.definition()),
        state.getRestoreGaps(),
        state.hasRestoredSource(node.definition()),
        eventTimes.findUnrelatedHolders(state.getGraph(), node.definition().nodeId()),
        SourceChanges.listRekeyedRepartitionings(state.getGraph(), node.definition().nodeId()),
        getDeferralRevision(node));
  }

  private long getDeferralRevision(NodeRecord node) {
    PendingRecord change = state.findPendingChange(state.getPendingRevision(node.getKey()));
    return change != null && change.idleKeys().contains(node.getKey()) ? change.revision() : 0;
  }

  private long getActiveRevision(NodeRecord ingestor) {
    long pendingRevision = state.getPendingRevision(ingestor.getKey());
    return pendingRevision != 0 && progress.isActive(pendingRevision)
        ? pendingRevision
        : ingestor.activeRevision();
  }

  private List<Barrier> listForcedBarriers(NodeRecord node) {
    if (node.isIngestor() || node.activeRevision() == 0) {
      return node.forcedBarriers();
    }
    return state.getFlows().getIdsByNode(node.getKey()).stream()
        .flatMap(id -> Stream.ofNullable(state.findNode(id.ingestorKey())))
        .flatMap(input -> input.forcedBarriers().stream())
        .filter(barrier -> barrier.findStream(node.getKey()) != null)
        .toList();
  }

  private List<NodeRecord> listForcedHolders(NodeRecord successor) {
    return successor.isIngestor() && !successor.removed()
        ? state.getReceiptHolders().getForcedKeys(successor.definition().nodeId()).stream()
            .map(state::getNode)
            .toList()
        : List.of();
  }

  private SliceItem renderChange(String server, PendingRecord change) {
    String coordinator = findCoordinator(change);
    boolean partial = coordinator != null && !server.equals(coordinator);
    List<Long> participantKeys = selectParticipantKeys(server, change, partial);
    Set<Long> ingestorKeys = new HashSet<>(participantKeys);
    ingestorKeys.addAll(findLocalKeys(server, change));
    boolean omitsPredecessors = ingestorKeys.size() == participantKeys.size() && partial;
    Map<String, String> renames = state.getHistory().findRenames(change.revision());
    return new SliceItem.PendingChange(
        change.revision(),
        locateParticipants(participantKeys),
        change.barriers().stream().filter(b -> ingestorKeys.contains(b.ingestorKey())).toList(),
        omitsPredecessors ? Map.of() : findReplacedKeys(change),
        omitsPredecessors || renames.isEmpty()
            ? Map.of()
            : findDeletedKeys(change, id -> renames.containsKey(id) ? id : ""),
        partial,
        server.equals(coordinator),
        isPrefetching(change.revision()));
  }

  /** Returns {@link SliceItem.PendingChange#replacedKeys}. */
  Map<Long, Long> findReplacedKeys(PendingRecord change) {
    Map<String, String> renames = state.getHistory().findRenames(change.revision());
    return findDeletedKeys(change, id -> renames.getOrDefault(id, id));
  }

  /** Returns the keys of the ingestors in scope that have a partition on {@code server}. */
  private Set<Long> findLocalKeys(String server, PendingRecord change) {
    return state.getAssignments().getIdsByPrimary(server).stream()
        .map(FlowNode::getNodeKey)
        .filter(key ->
            state.getPendingRevision(key) == change.revision() && state.getNode(key).isIngestor())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the participating ingestors that {@code server} learns of. Of a partial change, those
   * are its own, and the deleted ones if it has a new ingestor, which may continue from them.
   */
  private List<Long> selectParticipantKeys(String server, PendingRecord change, boolean partial) {
    if (!partial) {
      return change.participantKeys();
    }
    Set<Long> localKeys = findLocalKeys(server, change);
    List<Long> keys = change.participantKeys().stream().filter(localKeys::contains).toList();
    return keys.size() == localKeys.size()
        ? keys
        : change.participantKeys().stream()
            .filter(key -> localKeys.contains(key) || state.getNode(key).removed())
            .toList();
  }

  /**
   * Maps each new ingestor to the deleted one with the id that {@code idMapper} returns, if any.
   */
  private Map<Long, Long> findDeletedKeys(PendingRecord change, UnaryOperator<String> idMapper) {
    Map<String, Long> deletedKeys = new HashMap<>();
    for (Barrier barrier : change.barriers()) {
      if (barrier.ingestor() == null) {
        deletedKeys.put(
            state.getNode(barrier.ingestorKey()).definition().nodeId(), barrier.ingestorKey());
      }
    }
    Map<Long, Long> replacedKeys = new TreeMap<>();
    for (Barrier barrier : deletedKeys.isEmpty() ? List.<Barrier>of() : change.barriers()) {
      String nodeId = state.getNode(barrier.ingestorKey()).definition().nodeId();
      Long deletedKey = deletedKeys.get(idMapper.apply(nodeId));
      if (barrier.ingestor() != null && deletedKey != null) {
        replacedKeys.put(barrier.ingestorKey(), deletedKey);
      }
    }
    return replacedKeys;
  }

  private List<SliceItem.Location> locateParticipants(List<Long> ingestorKeys) {
    return ingestorKeys.stream()
        .flatMap(key -> state.getNode(key).getInstanceIds().stream())
        .map(id -> state.getAssignments().get(id).getLocation())
        .toList();
  }

  private String getPrimary(long id) {
    return state.getAssignments().get(id).primary();
  }
}
