package dev.penstock.control.state;

import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.StreamChange;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem.RemovedSource;
import dev.penstock.slice.StateParent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits, activates and retires revisions on behalf of one command. */
final class RevisionEditor {
  private final ControlState state;
  private final StateDelta delta;
  private final AssignmentEditor assignments;

  RevisionEditor(ControlState state, StateDelta delta, AssignmentEditor assignments) {
    this.state = state;
    this.delta = delta;
    this.assignments = assignments;
  }

  void commitChange(
      Command.CommitChange commit, List<SourceEdit> sourceEdits, List<PlannedEdit> plannedEdits) {
    ChangeView view = commit.change().view();
    commit.activeNanosByRevision().forEach(this::activateRevision);
    long revision = view.revision();
    if (revision != state.history.getRevision() + 1
        || state.history.isIdTaken(view.id())
        || !commit.assignments().stream().allMatch(assignments::hasKnownServers)) {
      return;
    }
    if (commit.redirectBacklog()
        && commit.sharesSettings()
        && RedirectOrder.findConflict(state, commit.delta(), null) != null) {
      return;
    }
    PlannedEdit planned = PlannedEdit.findOrCompute(plannedEdits, state.graph, commit.delta());
    List<StreamChange> streams = Objects.requireNonNull(view.plan()).streams();
    GraphEdit edit = planned.edit().withStreams(planned.before(), planned.after(), streams);
    List<Long> holderKeys = state.receiptHolders.findPredecessorKeys(edit);
    List<Long> ingestorKeys =
        Stream.concat(edit.ingestorKeys().stream(), holderKeys.stream()).toList();
    if (ingestorKeys.stream().anyMatch(key -> state.getPendingRevision(key) != 0)) {
      return;
    }
    List<Long> participantKeys =
        ingestorKeys.stream().filter(key -> state.findNode(key) != null).toList();
    List<GraphNode> movedEmitters = commit.delta().findMovedEmitters(state.graph);
    BacklogSuffixes suffixes =
        BacklogSuffixes.selectForChange(
            state, commit.redirectBacklog() ? movedEmitters : List.of(), planned.after());
    if (suffixes.findConflict() != null && commit.change().endedIdPeriods() != null) {
      return;
    }
    if (new Installations(state).isAbandonedReset(view.id())) {
      return;
    }
    Guards.endAffectedGuards(state.history, view);
    state.history.add(commit.change());
    state.editGraph(planned);
    commit.assignments().stream()
        .filter(assignment -> state.assignments.find(assignment.id()) == null)
        .forEach(assignments::addAssignment);
    edit.nodes().forEach(node -> editNode(node, commit.sharesSettings()));
    for (GraphEdit.NodeEdit node : edit.listPlacedNodes()) {
      addTasks(node);
      updateAnchors(node);
    }
    edit.removedNodeKeys().forEach(key -> putNode(state.getNode(key).withRemoval()));
    RetainedParents.applyChange(
            state, edit.removedNodeKeys(), Objects.requireNonNull(view.plan()).renames(), revision)
        .forEach(this::putNode);
    edit.nodes().forEach(node -> retainParentState(node.node(), edit));
    if (commit.sharesSettings()) {
      Map<String, String> formerIds = Objects.requireNonNull(view.plan()).renames();
      SharedSettings.findEditedNodes(state, edit, formerIds).forEach(this::putNode);
      SharedSettings.renamePausedNodes(state, formerIds).forEach(this::putNode);
    }
    state.cutFlows(edit, revision);
    edit.flows().forEach(flow -> delta.flowIds().add(flow.id()));
    // Their tasks name the ingestors beyond their input streams.
    planned.after().listHoldingJunctions().stream()
        .filter(node ->
            !planned
                .before()
                .getFlows(node.nodeId())
                .keySet()
                .equals(planned.after().getFlows(node.nodeId()).keySet()))
        .forEach(node -> delta.nodeKeys().add(node.nodeKey()));
    BacklogRedirector backlogs =
        new BacklogRedirector(state, new BacklogEditor(state, delta, assignments, this, revision));
    movedEmitters.forEach(node -> backlogs.recordOvertakes(node.nodeId()));
    commit.delta().removedNodeIds().forEach(backlogs::recordOvertakes);
    if (commit.redirectBacklog()) {
      backlogs.redirectMovedEmitters(movedEmitters, view, suffixes);
    }
    BacklogRowWriters.findUpdatedNodes(state, edit).forEach(this::putNode);
    addPredecessors(
        edit.flows().stream()
            .filter(flow -> flow.version() != null)
            .map(GraphEdit.FlowEdit::id)
            .toList(),
        revision);
    editSources(sourceEdits, revision);
    // The pending change keeps their logs until the new ingestors have copied the receipts.
    holderKeys.forEach(key -> state.receiptHolders.remove(state.getNode(key)));
    Map<String, String> renames = state.history.findRenames(revision);
    state.receiptHolders.renameForced(renames);
    Map<String, String> ingestorRenames = new TreeMap<>(renames);
    ingestorRenames
        .keySet()
        .removeIf(nodeId -> {
          GraphNode node = state.graph.findNode(nodeId);
          return node == null || node.kind() != NodeKind.INGESTOR;
        });
    state.lineages.addRenames(
        ingestorRenames,
        revision,
        id -> planned.before().findNode(id) != null || state.history.hasEditedNode(id, revision));
    if (commit.keepsReceipts()) {
      edit.removedNodeKeys()
          .forEach(key ->
              state.receiptHolders.addIfNotReplaced(
                  state.getNode(key), state.graph, view.committedNanos()));
    }
    if (edit.ingestorKeys().isEmpty()) {
      state.history.markActive(revision, view.committedNanos());
    } else {
      BarrierFactory barriers = new BarrierFactory(state, revision, edit, streams);
      state.addPendingChange(
          new PendingRecord(
              revision,
              ingestorKeys.stream().map(barriers::createIngestorBarrier).toList(),
              participantKeys,
              edit.lockedNodeIds()));
      delta.pendingRevisions().add(revision);
    }
    edit.removedNodeKeys().forEach(this::releaseNode);
  }

  void activateRevision(long revision, long epochNanos) {
    activateRevision(revision, epochNanos, false);
  }

  void forceActivation(long revision, long epochNanos, boolean keepsReceipts) {
    PendingRecord change = state.findPendingChange(revision);
    for (Barrier barrier : change == null ? List.<Barrier>of() : change.barriers()) {
      NodeRecord node = state.getNode(barrier.ingestorKey());
      // An unreachable log must not hold up the next ingestor of this name too.
      state.receiptHolders.remove(node);
      if (keepsReceipts && node.removed()) {
        state.receiptHolders.addForced(node, state.history.findRenames(revision), epochNanos);
      }
    }
    activateRevision(revision, epochNanos, true);
  }

  private void activateRevision(long revision, long epochNanos, boolean isForced) {
    PendingRecord change = state.findPendingChange(revision);
    if (change == null) {
      return;
    }
    if (state.getQueuedRevision() != 0) {
      delta.pendingRevisions().add(state.getQueuedRevision());
    }
    state.removePendingChange(change);
    state.history.markActive(revision, epochNanos);
    delta.pendingRevisions().add(revision);
    for (Barrier barrier : change.listStreamBarriers()) {
      long streamKey = barrier.ingestorKey();
      NodeRecord node = state.getNode(streamKey);
      if (isForced || !node.forcedBarriers().isEmpty()) {
        // The slice item of each flow has the ingestor's forced revision.
        delta.flowIds().addAll(state.flows.getIdsByIngestor(streamKey));
      }
      // A junction appends its barrier without waiting for a forced input.
      putNode(node.withActiveBarrier(barrier, isForced && node.isIngestor()));
      barrier.flows().forEach(flow -> delta.flowIds().add(new FlowId(flow.nodeKey(), streamKey)));
      releaseNode(streamKey);
    }
  }

  /**
   * Drops each segment that is its flow's oldest with its destination, and then whatever only those
   * used.
   */
  void retireSegments(List<SegmentId> ids) {
    Set<Long> nodeKeys = new TreeSet<>();
    for (SegmentId id : ids) {
      FlowRecord flow = state.flows.find(id.flowId());
      FlowRecord.Segment segment = flow == null ? null : flow.findSegment(id.openRevision());
      if (flow == null || segment == null || !isOldest(flow, segment)) {
        continue;
      }
      FlowRecord.Version version = segment.version();

      List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
      segments.remove(flow.countSegmentsBefore(id.openRevision()));
      if (segments.isEmpty()
          && state.getNode(flow.id().nodeKey()).definition().kind() == NodeKind.JUNCTION) {
        // A pause or a hold may end with the junction, and the slices of its readers have it too.
        delta.flowIds().addAll(state.flows.getIdsByIngestor(flow.id().ingestorKey()));
      }
      putFlow(flow.withSegments(segments));
      state.sinkUses.addRetiredSegment(flow, segment);
      UnreadNodes.markConsumedSegments(state, flow, segment);
      state.flows.removeUnusedPrograms(version.programSignatures());
      nodeKeys.add(flow.id().nodeKey());
      nodeKeys.add(flow.id().ingestorKey());
      nodeKeys.addAll(version.inputLogKeys());
    }
    state.sinkUses.pruneUses();

    nodeKeys.forEach(this::removeIdleTasks);
    nodeKeys.forEach(this::releaseNode);
  }

  private void addTasks(GraphEdit.NodeEdit edit) {
    NodeRecord node = state.getNode(edit.node().nodeKey());
    if (edit.instanceCount() > node.instanceCount()) {
      putNode(new TaskScaler(state, assignments).addTasks(node, edit.instanceCount()));
    }
  }

  private void removeIdleTasks(long nodeKey) {
    NodeRecord node = state.findNode(nodeKey);
    if (node != null) {
      NodeRecord scaled = new TaskScaler(state, assignments).removeIdleTasks(node);
      if (scaled.instanceCount() < node.instanceCount()) {
        putNode(scaled);
      }
    }
  }

  private boolean isOldest(FlowRecord flow, FlowRecord.Segment segment) {
    return state
        .flows
        .getClosedRevisions(flow.id(), segment.version().destination())
        .listBefore(segment.openRevision())
        .isEmpty();
  }

  void releaseReceipts(long ingestorKey) {
    NodeRecord node = state.findNode(ingestorKey);
    if (node != null) {
      GraphNode successor = state.receiptHolders.findForcedSuccessor(ingestorKey, state.graph);
      if (successor != null) {
        delta.nodeKeys().add(successor.nodeKey());
      }
      state.receiptHolders.remove(node);
      releaseNode(ingestorKey);
    }
  }

  void releaseState(long parentKey) {
    NodeRecord parent = state.findNode(parentKey);
    if (parent != null && parent.importingKey() != 0) {
      delta.nodeKeys().add(parent.importingKey());
      putNode(parent.withImportingKey(0));
      releaseNode(parentKey);
    }
  }

  /** Keeps the former logs of a junction to which {@code edit} gives another number of them. */
  private void retainParentState(GraphNode child, GraphEdit edit) {
    if (child.state() != null
        && child.getParentKey() != 0
        && edit.removedNodeKeys().contains(child.getParentKey())) {
      NodeRecord parent = state.getNode(child.getParentKey());
      if (Objects.requireNonNull(parent.definition().state()).stateId()
          == child.state().stateId()) {
        putNode(parent.withImportingKey(child.nodeKey()));
      }
    }
  }

  /** After a reset or a deletion, only the junction's backlog and its own child need its parent. */
  private void releaseUnusedParent(NodeRecord child) {
    StateParent parent = state.findStateParent(child);
    if (parent != null
        && child.importingKey() == 0
        && state.flows.getIdsByNode(child.getKey()).stream()
            .flatMap(id -> state.flows.get(id).segments().stream())
            .noneMatch(segment ->
                state.flows.getProgram(segment.version().signature()).stateId()
                    == parent.stateId())) {
      releaseState(parent.nodeKey());
    }
  }

  void releaseSource(RemovedSource source) {
    updateSource(source, false);
    releaseNode(source.ingestorKey());
  }

  /** Records the removed sources, and makes each new source the successor of those it continues. */
  private void editSources(List<SourceEdit> edits, long revision) {
    Map<String, Long> successorKeys = new HashMap<>();
    List<SourceEndpoint> added = new ArrayList<>();
    Map<Long, List<RemovedSource>> inheritedByKey = new HashMap<>();
    for (SourceEdit edit : edits) {
      long key = edit.ingestorKey();
      if (edit.oldSubscription() != null) {
        List<RemovedSource> inherited = new ArrayList<>();
        for (RemovedSource source : List.copyOf(state.removedSources.getByIngestor(key))) {
          if (source.finisherKey() == key && source.hasSuccessor()) {
            setFinisher(source, source.ingestorKey());
            inherited.add(source);
          }
        }
        NodeRecord node = state.getNode(key);
        RemovedSource own =
            new RemovedSource(
                key,
                revision,
                node.definition().nodeId(),
                node.removed(),
                edit.oldDefinitionJson(),
                edit.oldSubscription(),
                key);
        updateSource(own, true);
        inherited.add(own);
        inheritedByKey.put(key, inherited);
      }
      if (edit.newSubscription() != null) {
        successorKeys.put(edit.newSubscription(), key);
        var node = state.getNode(key).definition();
        added.add(
            SourceEndpoint.parseDefinition(
                key, node.nodeId(), edit.newSubscription(), node.definitionJson()));
      }
    }
    List<RemovedSource> sources =
        state.removedSources.copyAll().stream()
            .filter(source ->
                !source.hasSuccessor() && successorKeys.containsKey(source.subscription()))
            .toList();
    List<SourceEndpoint> removed =
        sources.stream()
            .map(source ->
                SourceEndpoint.parseDefinition(
                    source.ingestorKey(),
                    source.nodeId(),
                    source.subscription(),
                    source.definitionJson()))
            .toList();
    for (int i = 0; i < sources.size(); i++) {
      RemovedSource source = sources.get(i);
      Long key = removed.get(i).findSuccessorKey(added, removed);
      if (key == null) {
        continue;
      }
      if (key == source.ingestorKey()) {
        releaseSource(source);
      } else {
        setFinisher(source, key);
        inheritProgress(key, findReplacementKeys(source, key, edits), inheritedByKey);
      }
    }
    for (SourceEndpoint source : added) {
      long key = source.ingestorKey();
      inheritProgress(
          key, List.of(key, state.getNode(key).definition().getParentKey()), inheritedByKey);
    }
  }

  /**
   * If {@code successorKey} restores the deleted ingestor of {@code source}, returns the ingestors
   * that {@code edits} delete and that have continued its last source. For the restored one, such a
   * rollback is an edit of the subscription.
   */
  private List<Long> findReplacementKeys(
      RemovedSource source, long successorKey, List<SourceEdit> edits) {
    NodeRecord former = state.getNode(source.ingestorKey());
    String nodeId = state.getNode(successorKey).definition().nodeId();
    if (!former.removed() || !former.definition().nodeId().equals(nodeId)) {
      return List.of();
    }
    return edits.stream()
        .filter(edit ->
            edit.oldSubscription() != null
                && !edit.oldSubscription().equals(source.subscription())
                && state.getNode(edit.ingestorKey()).removed()
                && SourceEndpoint.namesSameSession(
                    former.definition().definitionJson(), edit.oldDefinitionJson()))
        .map(SourceEdit::ingestorKey)
        .toList();
  }

  /**
   * An ingestor keeps its offsets and identities under another subscription. So it still copies
   * those that are in other logs: of its {@code formerKeys}, and those that they were waiting for.
   * Their sources also finish at their brokers.
   */
  private void inheritProgress(
      long key, List<Long> formerKeys, Map<Long, List<RemovedSource>> inheritedByKey) {
    formerKeys.stream()
        .flatMap(formerKey -> inheritedByKey.getOrDefault(formerKey, List.of()).stream())
        .map(source -> source.withFinisher(key))
        .filter(source -> source.hasSuccessor() && !state.removedSources.contains(source))
        .forEach(source -> updateSource(source, true));
  }

  private void setFinisher(RemovedSource source, long finisherKey) {
    updateSource(source, false);
    updateSource(source.withFinisher(finisherKey), true);
  }

  private void updateSource(RemovedSource source, boolean present) {
    state.removedSources.update(source, present);
    delta.nodeKeys().addAll(List.of(source.ingestorKey(), source.finisherKey()));
  }

  private void editNode(GraphEdit.NodeEdit edit, boolean retainsHeaders) {
    // Parents have the retention of their descendant.
    if (edit.node().kind() == NodeKind.INGESTOR) {
      RetainedParents.listPredecessors(state, edit.node().nodeId())
          .forEach(predecessor -> delta.nodeKeys().add(predecessor.getKey()));
    }
    edit.node().formerKeys().stream()
        .filter(key -> state.findNode(key) != null)
        .forEach(delta.nodeKeys()::add);
    NodeRecord node = state.findNode(edit.node().nodeKey());
    if (node == null) {
      node = NodeRecord.create(edit.node(), edit.instanceCount());
    } else if (!Objects.equals(node.definition().server(), edit.node().server())) {
      for (long id : node.getInstanceIds()) {
        assignments.updateAssignment(state.assignments.get(id).withPreferred(edit.node().server()));
      }
    }
    if (!node.definition().nodeId().equals(edit.node().nodeId())) {
      // A task takes its name when it starts, for its dead letters and its sink.
      for (Assignment task : state.getInstances(node.getKey())) {
        assignments.updateAssignment(task.withPrimary(task.primary()));
      }
    }
    NodeRecord edited = node.withDefinition(edit.node());
    putNode(retainsHeaders ? SharedSettings.retainHeaders(node, edited) : edited);
  }

  /** Makes a rewired node follow its new first input from the next move on. */
  private void updateAnchors(GraphEdit.NodeEdit edit) {
    NodeRecord input = state.findNode(edit.firstInputKey());
    if (input == null) {
      return;
    }
    for (long id : state.getNode(edit.node().nodeKey()).getInstanceIds()) {
      Assignment assignment = state.assignments.get(id);
      long anchorId =
          NodeRecord.getAnchorId(input.getKey(), input.instanceCount(), id - edit.node().nodeKey());
      if (assignment.anchorId() != anchorId) {
        assignments.updateAssignment(assignment.withAnchorId(anchorId));
      }
    }
  }

  /** Orders the segments of {@code ids} that open at or after {@code minOpenRevision}. */
  void addPredecessors(List<FlowId> ids, long minOpenRevision) {
    PredecessorFinder finder = new PredecessorFinder(state);
    for (FlowId id : ids) {
      FlowRecord stored = state.flows.get(id);
      FlowRecord flow = finder.addPredecessors(stored, stored.countSegmentsBefore(minOpenRevision));
      if (flow != null) {
        putFlow(flow);
      }
    }
  }

  /** Drops a removed node that nothing uses, or else the sink settings that no segment uses. */
  void releaseNode(long nodeKey) {
    releaseNode(nodeKey, false);
  }

  /** With {@code endsRetention}, also drops one of the {@link RetainedParents}. */
  void releaseNode(long nodeKey, boolean endsRetention) {
    NodeRecord node = state.findNode(nodeKey);
    if (node == null) {
      return;
    }
    releaseUnusedParent(node);
    if (state.isUnused(node) && (endsRetention || !RetainedParents.isRetained(state, node))) {
      if (node.repair().paused()) {
        delta.flowIds().addAll(state.findFlowsUsingNode(nodeKey));
      }
      state.removeNode(node);
      delta.nodeKeys().add(nodeKey);
      node.getInstanceIds().forEach(assignments::removeAssignment);
    } else if (node.sinkJsonByDestination().size() > 1) {
      Set<@Nullable String> destinations = new HashSet<>();
      destinations.add(Objects.requireNonNull(node.definition().sink()).destination());
      for (FlowId id : state.flows.getIdsByNode(nodeKey)) {
        destinations.addAll(state.flows.getDestinations(state.flows.get(id)));
      }
      Map<String, String> sinks = new TreeMap<>(node.sinkJsonByDestination());
      sinks.keySet().retainAll(destinations);
      putNode(node.withSinks(sinks));
    }
  }

  private void putNode(NodeRecord node) {
    state.putNode(node);
    delta.nodeKeys().add(node.getKey());
  }

  private void putFlow(FlowRecord flow) {
    state.flows.put(flow);
    delta.flowIds().add(flow.id());
  }
}
