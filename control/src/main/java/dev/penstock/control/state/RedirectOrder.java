package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.Flow;
import dev.penstock.graph.GraphDelta;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.Planner;
import dev.penstock.slice.EmitterRepair;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Decides from the replicated state whether an emitter's backlog would reach a destination after
 * later records of its keys. It leaves out the unretired segments that the emitter itself has for
 * that destination, because only their cursors can tell whether they hold any record.
 */
public final class RedirectOrder {
  private final ControlState state;
  private final String destination;
  private final SinkAddress address;

  /** Null inside a commit. */
  private final @Nullable Planner planner;

  /** The flows that have delivered to the destination, or may do so now, by ingestor key. */
  private final Map<Long, List<SinkUse>> usesByIngestor;

  private final IdentityHashMap<PlanSummary.NodeDiff, Boolean> destinationMatchesByDiff =
      new IdentityHashMap<>();

  private RedirectOrder(ControlState state, String destination, @Nullable Planner planner) {
    this.state = state;
    this.planner = planner;
    this.destination = destination;
    address = SinkAddress.parseDestination(destination);
    usesByIngestor = SinkUse.collectUses(state, this::isSameSink);
  }

  private boolean isSameSink(String other) {
    return address.isSameSink(SinkAddress.parseDestination(other));
  }

  /** Returns why {@code delta} cannot take the backlogs of its moved emitters along, or null. */
  public static @Nullable String findConflict(
      ControlState state, GraphDelta delta, @Nullable Planner planner) {
    Map<String, RedirectOrder> checks = new TreeMap<>();
    for (GraphNode moved : delta.findMovedEmitters(state.graph)) {
      GraphNode sameNode = state.graph.findNodeByKey(moved.nodeKey());
      GraphNode old =
          Objects.requireNonNull(
              sameNode != null ? sameNode : state.graph.findNode(moved.nodeId()));
      String destination = Objects.requireNonNull(moved.sink()).destination();
      RedirectOrder check =
          checks.computeIfAbsent(destination, _ -> new RedirectOrder(state, destination, planner));
      for (FlowId id : state.flows.getIdsByNode(old.nodeKey())) {
        FlowRecord flow = state.flows.get(id);
        // The change leaves the segments that the emitter itself has overtaken where they are.
        String laterNodeId =
            check
                .streamMovableSegments(flow)
                .filter(segment -> !segment.overtakenAt().contains(destination))
                .findFirst()
                .map(segment -> check.findOvertakingEmitter(flow, segment))
                .orElse(null);
        if (laterNodeId != null) {
          return describeConflict(old.nodeId(), destination, laterNodeId)
              + "apply the change without redirectBacklog, and then redirect the backlog with allowReorder=true (--allow-reorder)";
        }
      }
    }
    return null;
  }

  /** Returns why {@code command} would deliver a backlog out of order, or null. */
  public static @Nullable String findConflict(
      ControlState state, AdminCommand.EmitterCommand command, @Nullable Planner planner) {
    if (command instanceof AdminCommand.RedirectBacklog redirect) {
      return new RedirectOrder(state, redirect.destination(), planner)
          .findConflict(command.nodeId(), redirect.beforeRevision(), true);
    }
    GraphNode current = state.graph.findNode(command.nodeId());
    if (!(command instanceof AdminCommand.ReprocessBacklog reprocess) || current == null) {
      return null;
    }
    GraphNode.Sink sink = current.sink();
    if (sink != null) {
      return new RedirectOrder(state, sink.destination(), planner)
          .findConflict(command.nodeId(), reprocess.beforeRevision(), false);
    }
    return null;
  }

  private @Nullable String findConflict(
      String nodeId, long beforeRevision, boolean includesEndedFlows) {
    for (NodeRecord node : state.findNodes(nodeId)) {
      for (FlowId id : state.flows.getIdsByNode(node.getKey())) {
        FlowRecord flow = state.flows.get(id);

        List<FlowRecord.Segment> moved =
            streamMovableSegments(flow)
                .filter(segment -> segment.isClosed() && segment.closeRevision() <= beforeRevision)
                .toList();
        if (moved.isEmpty() || (!includesEndedFlows && flow.segments().getLast().isClosed())) {
          continue;
        }
        String laterNodeId =
            moved.stream().anyMatch(segment -> segment.overtakenAt().contains(destination))
                ? nodeId
                : findOvertakingEmitter(flow, moved.getFirst());
        if (laterNodeId != null) {
          return describeCommandConflict(nodeId, destination, laterNodeId);
        }
      }
    }
    return null;
  }

  /** Returns the text with which a redirect or a reprocess is refused. */
  public static String describeCommandConflict(
      String nodeId, String destination, String laterNodeId) {
    return describeConflict(nodeId, destination, laterNodeId)
        + "pass allowReorder=true (--allow-reorder)";
  }

  private static String describeConflict(String nodeId, String destination, String laterNodeId) {
    return "The backlog of %s would reach %s out of order, because %s may have delivered later records there. To accept that, "
        .formatted(nodeId, destination, laterNodeId);
  }

  private Stream<FlowRecord.Segment> streamMovableSegments(FlowRecord flow) {
    EmitterRepair repair = state.getNode(flow.id().nodeKey()).repair();
    return flow.segments().stream()
        .filter(segment ->
            segment.version().destination() != null
                && !destination.equals(segment.version().destination())
                && !repair.isSegmentDiscarded(flow.id().ingestorKey(), segment.openRevision()));
  }

  /** What has overtaken a later segment of {@code flow} has also overtaken {@code first}. */
  private @Nullable String findOvertakingEmitter(FlowRecord flow, FlowRecord.Segment first) {
    if (isSameSink(Objects.requireNonNull(first.version().destination()))
        && state.graph.findNodeByKey(flow.id().ingestorKey()) != null) {
      return null; // The members of the shared sink have been waiting for it.
    }
    Set<String> selection = state.flows.getSelection(first);
    long closeRevision = first.isClosed() ? first.closeRevision() : Long.MAX_VALUE;
    long selectionEnd = findSelectionEnd(flow, first, selection);
    Set<Long> ownKeys = new HashSet<>();
    String nodeId = state.getNode(flow.id().nodeKey()).definition().nodeId();
    state.findNodes(nodeId).forEach(node -> ownKeys.add(node.getKey()));
    Stream<SinkUse> siblings =
        streamUsesOfSameRecords(flow)
            .filter(use ->
                ownKeys.contains(use.flowId().nodeKey())
                    ? use.isEnded() && use.lastOpenRevision() >= closeRevision
                    : use.startRevision() >= closeRevision
                        || use.selectionRevision() >= selectionEnd
                        || (use.selectionRevision() > first.openRevision()
                            && !use.readsOtherRoutes(state.flows, selection))
                        || hasOtherPartOfKey(use, first)
                        || hasOmittedCopies(use, first));
    return Stream.concat(
            siblings,
            streamSuccessors(flow, closeRevision, ownKeys)
                .filter(use -> !continuesSibling(use, flow)))
        .filter(use -> !hasLeftTogether(flow, first, use))
        .map(SinkUse::nodeId)
        .findFirst()
        .or(() -> planner == null ? Optional.empty() : findUnrecordedEmitter(flow, first, planner))
        .orElse(null);
  }

  /** Returns whether a key's records can have alternated between {@code use} and the backlog. */
  private boolean hasOtherPartOfKey(SinkUse use, FlowRecord.Segment first) {
    FlowRecord.Segment other = use.findLastSegment(state.flows);
    return (use.closeRevision() == 0 || use.closeRevision() > first.openRevision())
        && !selectsWholeKeys(use)
        && !usesByIngestor.values().stream()
            .flatMap(List::stream)
            .anyMatch(next -> isContinuation(use, next))
        && (other == null || !state.sharedSinks.hasAllRecords(other, first));
  }

  /**
   * Returns whether {@code use} receives the backlog's records too, but a repair has left some out.
   */
  private boolean hasOmittedCopies(SinkUse use, FlowRecord.Segment first) {
    FlowRecord.Segment other = use.findLastSegment(state.flows);
    FlowId id = use.flowId();
    return other != null
        && state.getNode(id.nodeKey()).repair().getUnrepairedRevision(id.ingestorKey())
            > first.openRevision()
        && state.sharedSinks.hasAllRecords(other, first);
  }

  private boolean selectsWholeKeys(SinkUse use) {
    long streamKey = use.flowId().ingestorKey();
    Map<Long, Flow> flows = state.graph.getFlows(use.nodeId());
    Flow flow = flows.get(streamKey);
    return use.closeRevision() == 0
        && (flow != null
            ? flow.selectsWholeKeys()
            : state.graph.startsStream(streamKey)
                && flows.values().stream().allMatch(Flow::selectsWholeKeys));
  }

  /**
   * Returns whether {@code use} has the keys that its emitter had from the ingestor of {@code
   * flow}.
   */
  private boolean continuesSibling(SinkUse use, FlowRecord flow) {
    return use.flowId().nodeKey() != flow.id().nodeKey()
        && usesByIngestor.getOrDefault(flow.id().ingestorKey(), List.of()).stream()
            .anyMatch(sibling -> isContinuation(sibling, use));
  }

  /**
   * Returns whether an emitter selects the same whole keys after a change that edited only
   * ingestors.
   */
  private boolean isContinuation(SinkUse previous, SinkUse next) {
    return previous.flowId().nodeKey() == next.flowId().nodeKey()
        && previous.closeRevision() == next.selectionRevision()
        && selectsWholeKeys(next)
        && state
            .history
            .streamCommittedBefore(previous.closeRevision() + 1)
            .limit(1)
            .anyMatch(change ->
                Objects.requireNonNull(change.view().plan()).diff().stream()
                    .allMatch(RedirectOrder::keepsIngestorKey));
  }

  private static boolean keepsIngestorKey(PlanSummary.NodeDiff diff) {
    List<JsonNode> keys =
        Stream.of(diff.beforeJson(), diff.afterJson())
            .map(json ->
                JsonMapper.shared().readTree(Objects.requireNonNullElse(json, "{}")).path("key"))
            .toList();
    return keys.getFirst().isString() && keys.getFirst().equals(keys.getLast());
  }

  /**
   * Returns another emitter of the ingestor that has left the destination since {@code first}
   * opened, and before the cluster recorded that. Only the leader can tell, and no later command
   * adds such an emitter .
   */
  private Optional<String> findUnrecordedEmitter(
      FlowRecord flow, FlowRecord.Segment first, Planner leaderPlanner) {
    Set<String> pipelines = state.history.findPipelines(flow.ingestorId(), first.openRevision());
    Set<String> knownIds = new HashSet<>();
    usesByIngestor.values().stream()
        .flatMap(List::stream)
        .forEach(use -> knownIds.add(use.nodeId()));
    knownIds.add(state.getNode(flow.id().nodeKey()).definition().nodeId());
    for (ChangeRecord change : state.history.copyCommittedAfter(first.openRevision()).reversed()) {
      PlanSummary plan = Objects.requireNonNull(change.view().plan());
      plan.renames()
          .forEach((newId, oldId) -> {
            if (knownIds.contains(newId)) {
              knownIds.add(oldId);
            }
          });
      for (PlanSummary.NodeDiff diff : plan.diff()) {
        if (!knownIds.contains(diff.node())
            && hadDestination(diff, leaderPlanner)
            && plan.gates().stream()
                .anyMatch(gate ->
                    gate.node().equals(diff.node())
                        && gate.ingestors().stream()
                            .map(NodeIds::getPipeline)
                            .anyMatch(pipelines::contains))) {
          return Optional.of(diff.node());
        }
      }
    }
    return Optional.empty();
  }

  /** Each flow of the backlog asks about the same changes. */
  private boolean hadDestination(PlanSummary.NodeDiff diff, Planner leaderPlanner) {
    String json = diff.beforeJson();
    return json != null
        && destinationMatchesByDiff.computeIfAbsent(
            diff, _ -> destination.equals(leaderPlanner.findDestination(json)));
  }

  /** Returns the first revision at which the flow can have lost a key of {@code first}. */
  private long findSelectionEnd(FlowRecord flow, FlowRecord.Segment first, Set<String> selection) {
    FlowRecord.Segment last = first;
    while (last.isClosed()) {
      FlowRecord.Segment next = flow.findSegment(last.closeRevision());
      if (next == null || !selection.equals(state.flows.getSelection(next))) {
        return last.closeRevision();
      }
      last = next;
    }
    return Long.MAX_VALUE;
  }

  /** Returns the uses by other ingestors that can have taken the keys of a flow that has ended. */
  private Stream<SinkUse> streamSuccessors(FlowRecord flow, long closeRevision, Set<Long> ownKeys) {
    long endRevision = flow.segments().getLast().closeRevision();
    if (endRevision == 0) {
      return Stream.empty();
    }
    boolean isDeleted = state.graph.findNodeByKey(flow.id().ingestorKey()) == null;
    Set<String> pipelines =
        isDeleted ? state.history.findPipelines(flow.ingestorId(), closeRevision) : Set.of();
    Map<FlowId, SinkUse> formerUses = state.sinkUses.getUses(destination);
    return usesByIngestor.values().stream()
        .flatMap(List::stream)
        .filter(use -> use.flowId().ingestorKey() != flow.id().ingestorKey())
        .flatMap(use ->
            Stream.ofNullable(
                ownKeys.contains(use.flowId().nodeKey()) ? formerUses.get(use.flowId()) : use))
        .filter(use -> use.startRevision() >= closeRevision)
        .filter(use ->
            ownKeys.contains(use.flowId().nodeKey())
                || (isDeleted && use.startRevision() == endRevision)
                || pipelines.contains(NodeIds.getPipeline(use.ingestorId()))
                || sharesIngestor(flow, use));
  }

  /** Returns the uses by the flow's stream, and by other streams that its ingestors have fed. */
  private Stream<SinkUse> streamUsesOfSameRecords(FlowRecord flow) {
    return usesByIngestor.values().stream()
        .flatMap(List::stream)
        .filter(use ->
            use.flowId().ingestorKey() == flow.id().ingestorKey()
                || ((flow.readsJunctionStream() || !use.upstreamIngestorIds().isEmpty())
                    && sharesIngestor(flow, use)));
  }

  private boolean sharesIngestor(FlowRecord flow, SinkUse use) {
    Set<String> ids = new HashSet<>();
    flow.segments().forEach(segment -> ids.addAll(flow.getIngestorIds(segment)));
    return use.carriesRecordsOf(state, ids);
  }

  /**
   * Returns whether one repair took both {@code segment} and {@code other} from the destination.
   * Until then the gates kept their order there.
   */
  private boolean hasLeftTogether(FlowRecord flow, FlowRecord.Segment segment, SinkUse other) {
    SinkUse own = state.sinkUses.getUses(destination).get(flow.id());
    return own != null
        && own.repairId() != 0
        && own.repairId() == other.repairId()
        && own.startRevision() <= segment.openRevision();
  }
}
