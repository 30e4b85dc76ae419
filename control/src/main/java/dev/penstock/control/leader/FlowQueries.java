package dev.penstock.control.leader;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.JunctionReprocessor;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.RetainedParents;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.slice.EmitterRepair;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The read-only calls that return node versions, for previews and repairs. */
final class FlowQueries {
  private static final int MAX_UNMERGED_SEGMENT_COUNT = 1024;

  private final LeaderContext context;
  private final ControlState state;

  FlowQueries(LeaderContext context) {
    this.context = context;
    this.state = context.state;
  }

  Result getNodeFlows(String nodeId, List<NodeKind> preferredKinds, long holdId) {
    List<NodeRecord> preferredNodes =
        state.findNodes(nodeId).stream()
            .filter(node -> preferredKinds.contains(node.definition().kind()))
            .toList();
    List<NodeRecord> nodes = preferredNodes.isEmpty() ? state.findNodes(nodeId) : preferredNodes;
    NodeRecord newest = nodes.stream().min(Comparator.comparing(NodeRecord::removed)).orElse(null);
    if (newest == null) {
      return Queries.createNotFound("Unknown node: id=" + nodeId);
    }
    List<NodeFlows.Segment> segments = new ArrayList<>();
    Set<Long> inputLogIds = new TreeSet<>();
    List<FlowRecord> flows =
        nodes.stream()
            .flatMap(node -> state.getFlows().getIdsByNode(node.getKey()).stream())
            .map(state.getFlows()::get)
            .toList();
    boolean mergesSegments =
        flows.stream().mapToLong(flow -> flow.segments().size()).sum() > MAX_UNMERGED_SEGMENT_COUNT;
    for (FlowRecord flow : flows) {
      inputLogIds.addAll(state.getInputLogIds(flow));
      int start = 0;
      for (int end :
          mergesSegments
              ? findRangeEnds(flow)
              : IntStream.rangeClosed(1, flow.segments().size()).toArray()) {
        segments.add(mergeSegments(flow, flow.segments().subList(start, end)));
        start = end;
      }
    }
    // The warm-up of a replay through state does not read an ingestor's predecessors.
    boolean isStatelessEmitter =
        newest.definition().kind() == NodeKind.EMITTER
            && sortUpstream(List.copyOf(state.getGraph().getFlows(nodeId).values())).stream()
                .noneMatch(node -> node.kind() == NodeKind.JUNCTION && node.ownsLog());
    return new Result.Flows(
        new NodeFlows(
            state.getHistory().getRevision(),
            newest.definition(),
            newest.removed(),
            nodes.stream().anyMatch(node -> node.repair().paused()),
            segments,
            inputLogIds.stream().map(id -> state.getAssignments().get(id).getLocation()).toList(),
            state.getGraph().getFlows(nodeId).values().stream()
                .map(flow -> locateLogs(sortUpstream(List.of(flow)), isStatelessEmitter))
                .toList(),
            JunctionReprocessor.findHeldConsumers(state, newest),
            newest.definition().kind() == NodeKind.JUNCTION && !newest.definition().ownsLog()
                ? state.getFlows().findReaders(newest.getKey()).stream()
                    .map(flow -> flow.id().nodeKey())
                    .distinct()
                    .toList()
                : List.of()),
        holdId);
  }

  /** Returns the ascending end indexes of the ranges of segments that a repair treats alike. */
  private int[] findRangeEnds(FlowRecord flow) {
    EmitterRepair repair = state.getNode(flow.id().nodeKey()).repair();
    return Stream.concat(
            state.getFlows().getFormatEndRevisions(flow.id()).stream(),
            Stream.of(
                repair.discardedSegments().getOrDefault(flow.id().ingestorKey(), 0L) + 1,
                repair.pauseRevision() + 1,
                flow.segments().getLast().openRevision(),
                Long.MAX_VALUE))
        .mapToInt(flow::countSegmentsBefore)
        .filter(end -> end > 0)
        .distinct()
        .sorted()
        .toArray();
  }

  private NodeFlows.Segment mergeSegments(FlowRecord flow, List<FlowRecord.Segment> range) {
    EmitterRepair repair = state.getNode(flow.id().nodeKey()).repair();
    FlowRecord.Segment first = range.getFirst();
    return new NodeFlows.Segment(
        flow.ingestorId(),
        flow.id().ingestorKey(),
        first.openRevision(),
        range.getLast().closeRevision(),
        state.getFlows().getProgram(first.version().signature()),
        repair.isSegmentDiscarded(flow.id().ingestorKey(), first.openRevision()),
        first.overtakenAt(),
        repair.isPausedBefore(first.openRevision()),
        range.size() == 1 ? 0 : first.closeRevision(),
        findOrigin(flow, first.openRevision()));
  }

  /** A junction without a segment of {@code revision} has its current step, or has been drained. */
  private NodeFlows.StreamOrigin findOrigin(FlowRecord flow, long revision) {
    if (!flow.readsJunctionStream()) {
      return NodeFlows.StreamOrigin.INGESTOR;
    }
    long junctionKey = flow.id().ingestorKey();
    NodeRecord junction = state.findNode(junctionKey);
    boolean keepsRevisions =
        state.getFlows().getIdsByNode(junctionKey).stream()
            .map(state.getFlows()::get)
            .flatMap(input ->
                input
                    .segments()
                    .subList(0, input.countSegmentsBefore(revision + 1))
                    .reversed()
                    .stream()
                    .limit(1))
            .filter(segment -> segment.closeRevision() > revision)
            .findFirst()
            .map(segment ->
                state
                    .getFlows()
                    .getProgram(segment.version().signature())
                    .getLogic()
                    .reordersRecords())
            .orElse(junction != null && junction.definition().getLogic().reordersRecords());
    return keepsRevisions ? NodeFlows.StreamOrigin.SORT : NodeFlows.StreamOrigin.WINDOW;
  }

  Result getDownstreamFlows(String nodeId, long ingestorKey) {
    Graph graph = state.getGraph();
    List<Flow> flows = new ArrayList<>();
    Set<String> visitedIds = new HashSet<>();
    ArrayDeque<String> unvisitedIds = new ArrayDeque<>(List.of(nodeId));
    while (!unvisitedIds.isEmpty()) {
      String id = unvisitedIds.remove();
      Flow flow = graph.getFlows(id).get(ingestorKey);
      if (flow != null && visitedIds.add(id)) {
        flows.add(flow);
        unvisitedIds.addAll(graph.getConsumerIds(id));
      }
    }
    return new Result.Versions(sortUpstream(flows));
  }

  /** Plans on a worker of its own, so that a preview never delays a change. */
  void planFlows(List<Operation> operations, Consumer<Result> callback) {
    Graph graph = state.getGraph();
    long revision = state.getHistory().getRevision();
    Planner planner =
        context
            .environment
            .planner()
            .withRestorations(state.getHistory().findRestorations(operations));
    long seed = context.environment.loop().getRandom().nextLong();
    context.runOnWorker(
        context.environment.previewWorker(),
        () ->
            switch (planner.plan(graph, operations, seed)) {
              case PlanResult.Invalid invalid ->
                  new CandidateFlows(revision, invalid.problems(), 0, List.of(), Map.of());
              case PlanResult.Plan plan -> collectFlows(revision, graph, plan);
            },
        candidate -> callback.accept(new Result.Candidate(locateLogs(candidate))),
        failure ->
            callback.accept(
                new Result.Failure(
                    ControlException.Code.UNAVAILABLE, "Planning failed: " + failure)));
  }

  private static CandidateFlows collectFlows(long revision, Graph graph, PlanResult.Plan plan) {
    Map<String, List<FlowChange>> changesByIngestor = new TreeMap<>();
    Map<String, Integer> flowCounts = new TreeMap<>();
    for (FlowChange change : plan.flowChanges()) {
      changesByIngestor.computeIfAbsent(change.ingestorId(), _ -> new ArrayList<>()).add(change);
      GraphNode node = plan.graph().findNode(change.nodeId());
      if (node != null && node.kind() == NodeKind.EMITTER) {
        flowCounts.put(node.nodeId(), plan.graph().getFlows(node.nodeId()).size());
      }
    }
    List<CandidateFlows.Ingestor> ingestors =
        changesByIngestor.values().stream()
            .sorted(Comparator.comparing(FlowQueries::isNewIngestor))
            .limit(CandidateFlows.MAX_INGESTOR_COUNT)
            .map(changes -> compareFlows(graph, plan.graph(), changes))
            .toList();
    int existingCount =
        (int)
            changesByIngestor.values().stream().filter(changes -> !isNewIngestor(changes)).count();
    return new CandidateFlows(
        revision, List.of(), Math.max(existingCount, ingestors.size()), ingestors, flowCounts);
  }

  private static boolean isNewIngestor(List<FlowChange> changes) {
    return changes.stream().allMatch(change -> change.oldNode() == null)
        && changes.stream().anyMatch(change -> change.nodeKey() == change.ingestorKey());
  }

  /**
   * Both sides get the nodes upstream in either graph, so that a new branch has records and its
   * inputs' failures are not taken for new ones.
   */
  private static CandidateFlows.Ingestor compareFlows(
      Graph before, Graph after, List<FlowChange> changes) {
    Set<Long> ingestorKeys = new TreeSet<>(changes.stream().map(FlowChange::ingestorKey).toList());
    Set<String> nodeIds = new TreeSet<>(changes.stream().map(FlowChange::nodeId).toList());
    // A renamed node has another id before the change.
    changes.stream()
        .map(FlowChange::oldNode)
        .filter(Objects::nonNull)
        .forEach(node -> nodeIds.add(node.nodeId()));
    for (Graph graph : List.of(before, after)) {
      sortUpstream(findFlows(graph, nodeIds, ingestorKeys))
          .forEach(node -> nodeIds.add(node.nodeId()));
    }
    return new CandidateFlows.Ingestor(
        changes.getFirst().ingestorId(),
        toFlowGraph(findFlows(before, nodeIds, ingestorKeys)),
        toFlowGraph(findFlows(after, nodeIds, ingestorKeys)));
  }

  /** {@code ingestorKeys} has two elements only if the change gives the ingestor a new identity. */
  private static List<Flow> findFlows(Graph graph, Set<String> nodeIds, Set<Long> ingestorKeys) {
    return nodeIds.stream()
        .map(graph::getFlows)
        .flatMap(flows -> ingestorKeys.stream().map(flows::get))
        .filter(Objects::nonNull)
        .toList();
  }

  private static @Nullable FlowGraph toFlowGraph(List<Flow> flows) {
    return flows.isEmpty() ? null : new FlowGraph(sortUpstream(flows), List.of());
  }

  private CandidateFlows locateLogs(CandidateFlows candidate) {
    List<CandidateFlows.Ingestor> located = new ArrayList<>();
    for (CandidateFlows.Ingestor ingestor : candidate.ingestors()) {
      FlowGraph before = ingestor.before();
      located.add(
          new CandidateFlows.Ingestor(
              ingestor.nodeId(),
              before == null ? null : locateLogs(before.nodes(), false),
              ingestor.after()));
    }
    return new CandidateFlows(
        candidate.revision(),
        candidate.problems(),
        candidate.ingestorCount(),
        located,
        candidate.flowCountsByEmitter());
  }

  private FlowGraph locateLogs(List<FlowNode> nodes, boolean includesPredecessors) {
    return new FlowGraph(
        nodes,
        nodes.stream()
            .filter(FlowNode::ownsLog)
            .flatMap(node -> state.getInstances(node.nodeKey()).stream())
            .map(Assignment::getLocation)
            .toList(),
        RetainedParents.listLayouts(state, nodes.getFirst().nodeKey(), includesPredecessors));
  }

  /** Returns the nodes of {@code flows} and everything upstream, each after its inputs. */
  private static List<FlowNode> sortUpstream(List<Flow> flows) {
    Map<Long, FlowNode> sorted = new LinkedHashMap<>();
    flows.forEach(flow -> addUpstream(flow, sorted));
    return List.copyOf(sorted.values());
  }

  private static void addUpstream(Flow flow, Map<Long, FlowNode> sorted) {
    if (!sorted.containsKey(flow.getNode().nodeKey())) {
      flow.getInputs().forEach(input -> addUpstream(input, sorted));
      sorted.put(flow.getNode().nodeKey(), flow.getNode());
    }
  }
}
