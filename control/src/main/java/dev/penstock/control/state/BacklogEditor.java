package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Result;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.LiteralHeaders;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.EmitterRepair;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Applies the commands that pause an emitter or a junction, or repair its backlog. A redirect and a
 * reprocess replace the node version of closed segments. Each repair starts a new generation of the
 * emitter's tasks, which abandons their pending deliveries and restarts them from the committed
 * cursors.
 */
final class BacklogEditor {
  /** Separates the signature of a redirected node version from its new destination. */
  private static final String REDIRECT_SEPARATOR = ">";

  /** Separates the signature of a reprocessed node version from the emitter's former id. */
  private static final String FORMER_ID_SEPARATOR = "@";

  private final ControlState state;
  private final StateDelta delta;
  private final AssignmentEditor assignments;
  private final RevisionEditor revisions;

  /** The id of the command, or the revision of the change, that this instance applies. */
  private final long repairId;

  /** Node versions from which others were derived, and which no segment may use. */
  private final List<String> intermediateSignatures = new ArrayList<>();

  /** False for a command that release 0.2.0 may have written. Its repairs have no limits. */
  private boolean storesSuffixedRanges;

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
    storesSuffixedRanges = true;
  }

  /** Returns why {@code command} cannot run in {@code state}, or null if it can. */
  static Result.@Nullable Failure findFailure(
      ControlState state, AdminCommand.EmitterCommand command) {
    List<NodeRecord> emitters = findTargets(state, command);
    if (emitters.isEmpty()) {
      return new Result.Failure(
          ControlException.Code.NOT_FOUND,
          (command instanceof AdminCommand.RedirectBacklog
                  ? "Unknown emitter: id="
                  : "Unknown emitter or junction: id=")
              + command.nodeId());
    }
    long changedRevision =
        emitters.stream()
            .flatMap(node -> getFlows(state, node).stream())
            .mapToLong(FlowRecord::getLastRevision)
            .max()
            .orElse(0);
    String conflict = getLimits(state, command).findConflict(command.nodeId(), changedRevision);
    if (conflict == null && getLimits(state, command).holdId() != 0) {
      conflict = RedirectOrder.findConflict(state, command, null);
    }
    if (conflict != null) {
      return new Result.Failure(ControlException.Code.CONFLICT, conflict);
    }
    if (!(command instanceof AdminCommand.ReprocessBacklog reprocess)) {
      return null;
    }
    String prefix = "Cannot reprocess the backlog of " + reprocess.nodeId() + ": ";
    boolean hasSegment = false;
    for (NodeRecord emitter : emitters) {
      for (FlowRecord flow : getFlows(state, emitter)) {
        FlowRecord.Segment current = flow.segments().getLast();
        for (FlowRecord.Segment segment : flow.segments()) {
          if (!current.isClosed() && isSelected(segment, reprocess.beforeRevision())) {
            hasSegment = true;
            String obstacle = findObstacle(state, segment.version(), current.version());
            if (obstacle != null) {
              return new Result.Failure(ControlException.Code.CONFLICT, prefix + obstacle);
            }
          }
        }
      }
    }
    return hasSegment
        ? null
        : new Result.Failure(
            ControlException.Code.CONFLICT,
            prefix
                + "it has none from a flow that the current revision still has; redirect or discard it");
  }

  private static AdminCommand.RepairLimits getLimits(
      ControlState state, AdminCommand.EmitterCommand command) {
    AdminCommand.RepairLimits limits = command.limits();
    return limits != null ? limits : AdminCommand.RepairLimits.NONE;
  }

  static boolean isRedirected(FlowRecord.Segment segment) {
    return segment.version().signature().contains(REDIRECT_SEPARATOR);
  }

  /** Returns the text of the audit record. */
  String runCommand(AdminCommand.EmitterCommand command) {
    storesSuffixedRanges |= command.limits() != null;
    List<NodeRecord> emitters = findTargets(state, command);
    return switch (command) {
      case AdminCommand.PauseEmitter(String nodeId, boolean paused) -> {
        emitters.forEach(node -> setPaused(node, paused));
        yield (paused ? "pause " : "resume ") + nodeId;
      }
      case AdminCommand.RedirectBacklog redirect -> {
        for (NodeRecord node : emitters) {
          redirectBacklog(node, redirect, flow -> selectSegments(flow, redirect.beforeRevision()));
        }
        orderSegments(emitters);
        yield describeRedirect(redirect);
      }
      case AdminCommand.ReprocessBacklog reprocess -> {
        JunctionReprocessor junctions =
            new JunctionReprocessor(state, this, reprocess, getLimits(state, reprocess));
        for (NodeRecord node : emitters) {
          if (JunctionReprocessor.appliesTo(state, node)) {
            junctions.reprocessConsumers(node);
          } else {
            reprocessBacklog(node, reprocess);
          }
        }
        orderSegments(emitters);
        yield "reprocess the backlog of %s from before revision %s under revision %s%s"
            .formatted(
                reprocess.nodeId(),
                reprocess.beforeRevision(),
                state.history.getRevision(),
                junctions.describeConsumers());
      }
      case AdminCommand.DiscardBacklog discard -> {
        Set<String> exemptIds = new TreeSet<>();
        for (NodeRecord node : emitters) {
          exemptIds.addAll(
              JunctionDiscards.discardForReaders(
                  state, this, node, discard, getLimits(state, discard)));
        }
        String exemption =
            exemptIds.isEmpty() ? "" : "; the records remain for " + String.join(", ", exemptIds);
        // The junction still writes the dead letters of the records that remain for a consumer.
        emitters.stream()
            .filter(node -> exemptIds.isEmpty() || !JunctionReprocessor.appliesTo(state, node))
            .forEach(node -> discardBacklog(node, discard));
        if (!discard.all()) {
          yield "discard the backlog of %s from before revision %s%s"
              .formatted(discard.nodeId(), discard.beforeRevision(), exemption);
        }
        Set<String> ownerIds = new TreeSet<>();
        emitters.forEach(node -> discardUnreadLogs(node, getLimits(state, discard), ownerIds));
        yield "discard the whole backlog of "
            + discard.nodeId()
            + (ownerIds.isEmpty() ? "" : " and of the removed " + String.join(", ", ownerIds))
            + exemption;
      }
    };
  }

  /** Updates {@code overtakenAt} after a change has moved or removed the emitter {@code nodeId}. */
  void recordOvertakes(String nodeId) {
    GraphNode current = state.graph.findNode(nodeId);
    List<FlowRecord> flows =
        findEmitters(state, nodeId).stream()
            .flatMap(node -> getFlows(state, node).stream())
            .toList();
    Overtakes.addOvertakes(
            flows, current == null || current.sink() == null ? null : current.sink().destination())
        .forEach(state.flows::put);
  }

  /** Redirects the backlogs of the emitters that {@code change} has just moved, and audits that. */
  void redirectMovedEmitters(List<GraphNode> moved, ChangeView change, boolean storesRanges) {
    storesSuffixedRanges |= storesRanges;
    List<NodeRecord> emitters = new ArrayList<>();
    for (GraphNode node : moved) {
      GraphNode.Sink sink = Objects.requireNonNull(node.sink());
      AdminCommand.RedirectBacklog redirect =
          new AdminCommand.RedirectBacklog(
              node.nodeId(), change.revision(), sink.destination(), sink.sinkJson());
      for (NodeRecord emitter : findEmitters(state, node.nodeId())) {
        // An emitter that an earlier change removed is not moved, although it has the same id.
        if (!emitter.removed()
            || getFlows(state, emitter).stream()
                .anyMatch(flow -> flow.segments().getLast().closeRevision() == change.revision())) {
          emitters.add(emitter);
          redirectBacklog(
              emitter, redirect, flow -> selectOrderedSegments(flow, sink.destination()));
        }
      }
      // The node key is random, so this id is as unique as that of any command.
      state.access.addAuditRecord(
          node.nodeKey() ^ change.revision(),
          new AuditRecord(change.committedNanos(), change.author(), describeRedirect(redirect)));
    }
    orderSegments(emitters);
  }

  /** Resuming a node that is not paused restarts its tasks, which retries a suspended flow. */
  private void setPaused(NodeRecord node, boolean paused) {
    boolean restarts = state.restartsOnResume && !paused && !node.repair().paused();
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

  private boolean usesNode(FlowRecord.Segment segment, NodeRecord node) {
    return state.flows.usesNode(segment, node.getKey());
  }

  /**
   * Discards the backlog of each removed node upstream whose outputs no one needs, and adds its id
   * to {@code ownerIds}. The discarded records produce no dead letters, so only a discard of the
   * whole backlog does this.
   */
  private void discardUnreadLogs(
      NodeRecord reader, AdminCommand.RepairLimits limits, Set<String> ownerIds) {
    Set<Long> ownerKeys = new TreeSet<>();
    for (FlowRecord flow : getFlows(state, reader)) {
      ownerKeys.addAll(state.flows.getInputLogKeys(flow));
    }
    for (long key : ownerKeys) {
      NodeRecord owner = state.findNode(key);
      if (owner != null
          && owner.removed()
          && !owner.isIngestor()
          && limits.isInScope(owner.definition().nodeId())
          && !getFlows(state, owner).stream().allMatch(flow -> isDiscarded(flow, owner))
          && state.flows.findReaders(owner.getKey()).stream()
              .noneMatch(flow ->
                  flow.id().nodeKey() != key
                      && !isDiscarded(flow, owner)
                      && needsRecords(flow, limits))) {
        discardRemovedNode(owner, ownerIds);
        discardUnreadLogs(owner, limits, ownerIds);
      }
    }
    UnreadNodes.findStatelessUpstream(state, getFlows(state, reader)).stream()
        .filter(node -> limits.isInScope(node.definition().nodeId()))
        .forEach(node -> discardRemovedNode(node, ownerIds));
  }

  private void discardRemovedNode(NodeRecord node, Set<String> discardedIds) {
    String nodeId = node.definition().nodeId();
    discardBacklog(node, new AdminCommand.DiscardBacklog(nodeId, Long.MAX_VALUE, Map.of()));
    discardedIds.add(nodeId);
  }

  /** Returns whether every segment of {@code flow} that uses {@code owner} is discarded. */
  private boolean isDiscarded(FlowRecord flow, NodeRecord owner) {
    NodeRecord node = state.getNode(flow.id().nodeKey());
    return flow.segments().stream()
        .filter(segment -> usesNode(segment, owner))
        .allMatch(segment ->
            node.repair().isSegmentDiscarded(flow.id().ingestorKey(), segment.openRevision()));
  }

  /**
   * Dead letters are the only result of a stateless junction that leads to no sink and no log, and
   * those of a junction outside the scopes of {@code limits} must not be discarded.
   */
  private boolean needsRecords(FlowRecord flow, AdminCommand.RepairLimits limits) {
    NodeRecord node = state.getNode(flow.id().nodeKey());
    return deliversRecords(flow)
        || (node.definition().kind() == NodeKind.JUNCTION
            && (!limits.isInScope(node.definition().nodeId())
                || state.flows.findReaders(node.getKey()).stream()
                    .noneMatch(this::deliversRecords)));
  }

  boolean deliversRecords(FlowRecord flow) {
    return UnreadNodes.deliversRecords(state.getNode(flow.id().nodeKey()));
  }

  private static String describeRedirect(AdminCommand.RedirectBacklog redirect) {
    return "redirect the backlog of %s from before revision %s to %s"
        .formatted(redirect.nodeId(), redirect.beforeRevision(), redirect.destination());
  }

  /** Returns the closed segments that can still arrive at {@code destination} in order. */
  private static List<FlowRecord.Segment> selectOrderedSegments(
      FlowRecord flow, String destination) {
    return flow.segments().stream()
        .filter(segment -> segment.isClosed() && !segment.overtakenAt().contains(destination))
        .toList();
  }

  static List<FlowRecord.Segment> selectSegments(FlowRecord flow, long beforeRevision) {
    return flow.segments().stream().filter(segment -> isSelected(segment, beforeRevision)).toList();
  }

  /** Gives the emitters' segments the predecessors that they have at their new destinations. */
  void orderSegments(List<NodeRecord> emitters) {
    revisions.addPredecessors(
        emitters.stream()
            .flatMap(node -> state.flows.getIdsByNode(node.getKey()).stream())
            .toList(),
        0);
  }

  private void redirectBacklog(
      NodeRecord node,
      AdminCommand.RedirectBacklog redirect,
      Function<FlowRecord, List<FlowRecord.Segment>> select) {
    String destination = redirect.destination();
    Map<String, String> sinks = new TreeMap<>(node.sinkJsonByDestination());
    // The graph, and no command, defines the settings of a live emitter's destination.
    if (node.removed()
        || !destination.equals(Objects.requireNonNull(node.definition().sink()).destination())) {
      sinks.put(destination, redirect.sinkJson());
    }
    putNode(node.withSinks(sinks));

    boolean replacesHeaders = hasOwnHeaders(redirect);
    for (FlowRecord flow : getFlows(state, node)) {
      replaceVersions(
          flow,
          select.apply(flow),
          version ->
              destination.equals(version.destination())
                      && !replacesHeaders
                      && !version.signature().contains(REDIRECT_SEPARATOR)
                  ? version
                  : redirectVersion(version, redirect));
    }
    restartTasks(node);
  }

  /**
   * Returns whether the URL or literal headers differ from the emitter's. A redirect to the
   * emitter's own sink leaves the segments that are already there with the headers of their
   * revisions, unless an earlier redirect has replaced those.
   */
  private boolean hasOwnHeaders(AdminCommand.RedirectBacklog redirect) {
    NodeRecord emitter =
        findEmitters(state, redirect.nodeId()).stream()
            .min(Comparator.comparing(NodeRecord::removed))
            .orElseThrow();
    return LiteralHeaders.computeHash(redirect.sinkJson())
        != LiteralHeaders.computeHash(
            Objects.requireNonNull(emitter.definition().sink()).sinkJson());
  }

  private FlowRecord.Version redirectVersion(
      FlowRecord.Version version, AdminCommand.RedirectBacklog redirect) {
    FlowNode node = state.flows.getProgram(version.signature());
    String signature = getLogicSignature(version) + REDIRECT_SEPARATOR + redirect.destination();

    signature += REDIRECT_SEPARATOR + LiteralHeaders.computeHash(redirect.sinkJson());
    String logicJson = LiteralHeaders.replaceInLogic(node.logicJson(), redirect.sinkJson());
    return state.flows.addDerivedVersion(
        version,
        node.deriveVersion(
            signature, node.nodeId(), logicJson, node.inputs(), redirect.destination()));
  }

  void reprocessBacklog(NodeRecord node, AdminCommand.ReprocessBacklog command) {
    long beforeRevision = command.beforeRevision();
    Map<Long, Long> revisionsByIngestor = new TreeMap<>(node.repair().reprocessedRevisions());
    for (FlowRecord flow : getFlows(state, node)) {
      FlowRecord.Segment current = flow.segments().getLast();
      if (!current.isClosed()) {
        replaceVersions(
            flow,
            selectSegments(flow, beforeRevision),
            old -> keepIdSuffixes(flow.ingestorId(), old, current.version(), command));
        putNode(
            UnchangedRanges.recordReprocess(state, flow, selectSegments(flow, beforeRevision), 0));
        flow.segments().stream()
            .filter(segment -> isSelected(segment, beforeRevision))
            .forEach(segment ->
                revisionsByIngestor.merge(
                    flow.id().ingestorKey(), segment.closeRevision(), Math::max));
      }
    }
    NodeRecord repaired = state.getNode(node.getKey());
    putNode(repaired.withRepair(repaired.repair().withReprocessed(revisionsByIngestor, Map.of())));
    restartTasks(node);
  }

  /** Returns {@code current} with the id suffixes of {@code old}. */
  FlowRecord.Version keepIdSuffixes(
      String ingestorId,
      FlowRecord.Version old,
      FlowRecord.Version current,
      AdminCommand.ReprocessBacklog command) {

    FlowRecord.Version restored =
        true ? InputNames.restoreNames(state, ingestorId, old, current) : current;
    intermediateSignatures.add(restored.signature());
    return true
            || Stream.of(old, restored)
                .allMatch(version -> state.flows.getProgram(version.signature()).hasOwnSuffix())
        ? keepEmitterSuffix(old, restored)
        : restored;
  }

  /**
   * Returns whether the emitter is renamed, and has its id as a suffix or may get one at its new
   * destination.
   */
  static boolean hasRenamedSuffix(FlowNode old, FlowNode current) {
    return current.destination() != null
        && !old.nodeId().equals(current.nodeId())
        && (current.hasOwnSuffix() || !Objects.equals(old.destination(), current.destination()));
  }

  /**
   * A version without the suffix gets the former id too, because {@link PlainIdTable} may add it.
   */
  private FlowRecord.Version keepEmitterSuffix(FlowRecord.Version old, FlowRecord.Version current) {
    FlowNode oldNode = state.flows.getProgram(old.signature());
    FlowNode node = state.flows.getProgram(current.signature());
    String destination = current.destination();
    boolean hasLostSuffix =
        oldNode.hasOwnSuffix()
            && !node.hasOwnSuffix()
            && Objects.equals(destination, old.destination());
    if (destination == null || (oldNode.nodeId().equals(node.nodeId()) && !hasLostSuffix)) {
      return current;
    }
    List<FlowNode.Input> inputs =
        node.replaceOwnSuffix(hasLostSuffix || node.hasOwnSuffix() ? "/" + oldNode.nodeId() : "");
    String signature =
        node.signature() + FORMER_ID_SEPARATOR + (hasLostSuffix ? "/" : "") + oldNode.nodeId();
    return state.flows.addDerivedVersion(
        current,
        node.deriveVersion(signature, oldNode.nodeId(), node.logicJson(), inputs, destination));
  }

  private void discardBacklog(NodeRecord node, AdminCommand.DiscardBacklog discard) {
    Map<Long, Long> segments = new TreeMap<>();
    Map<Long, Long> positions = new TreeMap<>();
    for (FlowRecord flow : getFlows(state, node)) {
      long ingestorKey = flow.id().ingestorKey();
      for (FlowRecord.Segment segment : flow.segments()) {
        if (isSelected(segment, discard.beforeRevision())
            || node.repair().isSegmentDiscarded(ingestorKey, segment.openRevision())) {
          segments.put(ingestorKey, segment.openRevision());
        }
      }
      for (long id = ingestorKey; id < ingestorKey + flow.partitionCount(); id++) {
        long position =
            Math.max(
                discard.positions().getOrDefault(id, -1L),
                node.repair().discardedPositions().getOrDefault(id, -1L));
        if (position >= 0) {
          positions.put(id, position);
        }
      }
    }
    putNode(node.withRepair(node.repair().withDiscarded(segments, positions)));
    getFlows(state, node).forEach(flow -> recordDiscard(flow, discard));
    restartTasks(node);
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
      UnaryOperator<FlowRecord.Version> replace) {
    List<FlowRecord.Segment> segments = new ArrayList<>(flow.segments());
    long repairedRevision = 0;
    for (FlowRecord.Segment segment : selected) {
      FlowRecord.Version version = replace.apply(segment.version());
      segments.set(flow.countSegmentsBefore(segment.openRevision()), segment.withVersion(version));
      if (canOmitRecords(flow, segment, version)) {
        repairedRevision = segment.closeRevision();
      }
    }
    if (repairedRevision != 0) {
      recordRepairedRecords(flow.id(), repairedRevision);
    }
    state.flows.put(flow.withSegments(segments));
    Overtakes.recordRepair(state, flow, repairId);
    state.plainIds.assignIds(flow);
    state.flows.removeUnusedPrograms(intermediateSignatures);
    intermediateSignatures.clear();
    if (storesSuffixedRanges) {
      putNode(SuffixedRanges.addSegments(state, flow.id(), selected));
    }
    delta.flowIds().add(flow.id());
    flow.segments()
        .forEach(old -> state.flows.removeUnusedPrograms(old.version().programSignatures()));
  }

  /** Returns whether the task can have passed records that {@code version} would have delivered. */
  private boolean canOmitRecords(
      FlowRecord flow, FlowRecord.Segment segment, FlowRecord.Version version) {
    return !getLogicSignature(version).equals(getLogicSignature(segment.version()))
        || (!version.equals(segment.version())
            && !state.getNode(flow.id().nodeKey()).repair().isPausedBefore(segment.openRevision()));
  }

  private static String getLogicSignature(FlowRecord.Version version) {
    return version.signature().split(REDIRECT_SEPARATOR, 2)[0];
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

  /** Returns why {@code current} cannot process what {@code old} reads from its logs, or null. */
  static @Nullable String findObstacle(
      ControlState state, FlowRecord.Version old, FlowRecord.Version current) {
    FlowNode oldNode = state.flows.getProgram(old.signature());
    FlowNode currentNode = state.flows.getProgram(current.signature());
    if (oldNode.ownsLog() || currentNode.ownsLog()) {
      String obstacle = findStateObstacle(oldNode, currentNode);
      if (obstacle != null) {
        return obstacle;
      }
    }
    Map<Long, FlowNode> oldOwners = getLogOwners(state, old);
    Map<Long, FlowNode> currentOwners = getLogOwners(state, current);
    if (!oldOwners.keySet().equals(currentOwners.keySet())) {
      return "the current revision reads other logs than the backlog is in";
    }
    for (FlowNode owner : oldOwners.values()) {
      FlowNode currentOwner = Objects.requireNonNull(currentOwners.get(owner.nodeKey()));
      if (owner.kind() == NodeKind.INGESTOR) {
        String mismatch = owner.outputSchema().findMismatch(currentOwner.outputSchema());
        if (mismatch != null) {
          return "it does not fit the current schema of " + owner.nodeId() + ": " + mismatch;
        }
      } else if (!owner.signature().equals(currentOwner.signature())) {
        return "it is in the log of "
            + owner.nodeId()
            + ", a stateful junction or replicated relay whose output has changed since";
      }
    }
    return null;
  }

  /** The consumers of a stateful junction read its log with the logic of the backlog's revision. */
  private static @Nullable String findStateObstacle(FlowNode old, FlowNode current) {
    if (old.ownsLog() != current.ownsLog() || old.stateId() != current.stateId()) {
      return "the junction's state has been reset since";
    }
    if (!old.outputSchema().equals(current.outputSchema())
        || !old.routeNames().equals(current.routeNames())) {
      return "the junction now has other fields or routes than its consumers expect of the backlog";
    }
    boolean isSameLogic =
        old.logicJson().equals(current.logicJson())
            && old.inputSchema().equals(current.inputSchema());
    return !isSameLogic && (hasWindow(old) || hasWindow(current))
        ? "only the earlier steps can emit the windows that they have opened"
        : null;
  }

  private static boolean hasWindow(FlowNode node) {
    return JsonMapper.shared()
        .readTree(node.logicJson())
        .path("steps")
        .valueStream()
        .anyMatch(step -> step.has("window") || step.has("sort"));
  }

  /** Returns the owners of the logs that {@code version} reads. */
  private static Map<Long, FlowNode> getLogOwners(ControlState state, FlowRecord.Version version) {
    Map<Long, FlowNode> owners = new TreeMap<>();
    version.programSignatures().stream()
        .filter(signature -> !signature.equals(version.signature()))
        .map(state.flows::getProgram)
        .filter(FlowNode::ownsLog)
        .forEach(node -> owners.put(node.nodeKey(), node));
    return owners;
  }

  private static boolean isSelected(FlowRecord.Segment segment, long beforeRevision) {
    return segment.isClosed() && segment.closeRevision() <= beforeRevision;
  }

  private static List<NodeRecord> findTargets(
      ControlState state, AdminCommand.EmitterCommand command) {
    boolean acceptsJunction = !(command instanceof AdminCommand.RedirectBacklog);
    return state.findNodes(command.nodeId()).stream()
        .filter(node ->
            node.definition().kind() == NodeKind.EMITTER
                || (acceptsJunction && node.definition().kind() == NodeKind.JUNCTION))
        .toList();
  }

  private static List<NodeRecord> findEmitters(ControlState state, String nodeId) {
    return state.findNodes(nodeId).stream()
        .filter(node -> node.definition().kind() == NodeKind.EMITTER)
        .toList();
  }

  static List<FlowRecord> getFlows(ControlState state, NodeRecord node) {
    return state.flows.getIdsByNode(node.getKey()).stream().map(state.flows::get).toList();
  }
}
