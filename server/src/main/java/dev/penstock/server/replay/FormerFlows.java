package dev.penstock.server.replay;

import com.google.common.collect.Maps;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The flows under which a warm-up evaluates the records that the live state got under other logic.
 * Each ends at the last stateful junction, and writes to the tables of the current versions. That
 * of an ingestor which did not reach the state has no nodes. Blocks; confined to one thread.
 */
final class FormerFlows {
  private record Span(long beforeRevision, FlowGraph flow) {}

  private final Map<String, TreeMap<Long, Span>> spansByIngestor = new HashMap<>();

  /** The revisions of the barriers, for each ingestor that shares state with another. */
  private final Map<String, TreeSet<Long>> barriersByIngestor = new HashMap<>();

  FormerFlows(ReplayContext context, List<ReplayJob.WarmUpLogic> logic) {
    if (logic.isEmpty()) {
      return;
    }
    long firstRevision =
        logic.stream()
            .mapToLong(span -> Math.min(span.fromRevision(), span.logicRevision()))
            .min()
            .orElseThrow();
    PathHistory history = new PathHistory(context, period -> period.revision() <= firstRevision);
    for (FlowGraph flow : context.flows.flows()) {
      String ingestorId = flow.getIngestor().nodeId();
      if (context.sharesState(flow)) {
        barriersByIngestor.put(
            ingestorId,
            history.getPeriods().stream()
                .filter(period -> period.ingestorIds().contains(ingestorId))
                .map(PathHistory.Period::revision)
                .collect(Collectors.toCollection(TreeSet::new)));
      }
    }
    for (ReplayJob.WarmUpLogic span : logic) {
      PathHistory.Period period = history.findPeriod(span.logicRevision());
      FlowGraph flow =
          period == null || period.revision() != span.logicRevision()
              ? null
              : planFlow(context, period.path(), span.ingestorId());
      if (flow == null) {
        throw new HttpProblem(
            409,
            "The steps of revision %d, which the warm-up needs, are no longer available"
                .formatted(span.logicRevision()));
      }
      spansByIngestor
          .computeIfAbsent(span.ingestorId(), _ -> new TreeMap<>())
          .put(span.fromRevision(), new Span(span.beforeRevision(), flow));
    }
  }

  /**
   * Returns null if the current flow evaluates the ingestor's records of {@code recordRevision}. An
   * ingestor keeps its revision until its next barrier, so up to that, {@code passedRevision}
   * decides on the period: the latest revision of any earlier record or boundary.
   */
  @Nullable FlowGraph findFlow(String ingestorId, long recordRevision, long passedRevision) {
    TreeSet<Long> barriers = barriersByIngestor.get(ingestorId);
    long revision =
        barriers == null
            ? recordRevision
            : Math.clamp(
                passedRevision,
                recordRevision,
                Objects.requireNonNullElse(barriers.higher(recordRevision), Long.MAX_VALUE) - 1);
    TreeMap<Long, Span> spans = spansByIngestor.get(ingestorId);
    Map.Entry<Long, Span> span = spans == null ? null : spans.floorEntry(revision);
    return span == null || revision >= span.getValue().beforeRevision ? null : span.getValue().flow;
  }

  /** Returns null if the steps of {@code path} are invalid, or keep state in another layout. */
  static @Nullable FlowGraph planFlow(
      ReplayContext context, PathDefinitions path, String ingestorId) {
    PathDefinitions upstream =
        path.selectUpstream(
            context.listStatefulNodes().stream()
                .map(FlowNode::nodeId)
                .filter(path::isStateful)
                .toList());
    if (!upstream.nodes().containsKey(ingestorId)) {
      return new FlowGraph(List.of(), List.of());
    }
    List<Operation> operations = new ArrayList<>();
    upstream
        .nodes()
        .forEach((nodeId, definition) ->
            operations.add(new Operation.Put(nodeId, definition.toString(), false)));
    Planner planner = new Planner(context.services.compiler(), context.services.connectors());
    if (!(planner.plan(Graph.EMPTY, operations, 1) instanceof PlanResult.Plan plan)) {
      return null;
    }
    GraphNode ingestor = Objects.requireNonNull(plan.graph().findNode(ingestorId));
    Map<String, FlowNode> currentNodes = Maps.uniqueIndex(context.listNodes(), FlowNode::nodeId);
    Function<FlowNode, Junction> junctions = context.services.createJunctionCache();
    List<FlowNode> nodes = new ArrayList<>();
    List<FlowNode> formerNodes = plan.graph().listFlowNodes(ingestor.nodeKey());
    List<FlowNode> currentFlow =
        context.flows.flows().stream()
            .filter(flow -> flow.getIngestor().nodeId().equals(ingestorId))
            .flatMap(flow -> flow.nodes().stream())
            .toList();
    for (FlowNode node : formerNodes) {
      FlowNode current = currentNodes.get(node.nodeId());
      // A boundary releases the windows through the current steps, so those must be the same.
      if (current != null
          && node.getLogic().hasWindow()
          && current.getLogic().hasWindow()
          && hasSameLaterSteps(node, formerNodes, currentFlow)) {
        node = copyWindowHash(node, junctions.apply(node), context.junctions.apply(current));
      }
      if (FlowEvaluator.isStateful(node)
          && (current == null
              || !FlowEvaluator.isStateful(current)
              || !Objects.equals(node.getLogic().holdingStep(), current.getLogic().holdingStep())
              || !hasSameLayout(junctions.apply(node), context.junctions.apply(current)))) {
        return null;
      }
      nodes.add(current == null ? node : node.withIdentity(current.nodeKey(), current.stateId()));
    }
    return new FlowGraph(nodes, List.of());
  }

  /**
   * Returns whether the rows of {@code holder} pass the same steps up to the last stateful junction
   * of both flows.
   */
  static boolean hasSameLaterSteps(FlowNode holder, List<FlowNode> former, List<FlowNode> current) {
    return listLaterSteps(holder, former).equals(listLaterSteps(holder, current));
  }

  private static List<JsonNode> listLaterSteps(FlowNode holder, List<FlowNode> nodes) {
    return nodes.reversed().stream()
        .dropWhile(node -> !FlowEvaluator.isStateful(node))
        .toList()
        .reversed()
        .stream()
        .dropWhile(node -> !node.nodeId().equals(holder.nodeId()))
        .map(node -> GraphJson.MAPPER.readTree(node.logicJson()))
        .flatMap(logic ->
            Stream.concat(
                logic.path("steps").valueStream(),
                Stream.of(logic.path("routes"), logic.path("key"))))
        .filter(step -> !step.isMissingNode())
        .dropWhile(step -> !step.has("window") && !step.has("sort") && !step.has("silence"))
        .toList();
  }

  /** A window's hash covers its whole junction, so an edit of an earlier step alters it too. */
  private static FlowNode copyWindowHash(FlowNode node, Junction former, Junction current) {
    StateLineage.WindowEncoding encoding =
        new StateLineage.WindowEncoding(
            Objects.requireNonNull(current.getWindowFormat()).logicHash(),
            Objects.requireNonNull(former.getWindowFormat()).recordFields());
    return new FlowNode(
        node.signature(),
        node.nodeKey(),
        node.nodeId(),
        node.kind(),
        new StateLineage(Map.of(), encoding, false, false).addToLogic(node.logicJson()),
        node.inputSchema(),
        node.outputSchema(),
        node.routeNames(),
        node.inputs(),
        node.ownsLog(),
        node.stateId(),
        node.destination(),
        node.keyFields(),
        node.logCount());
  }

  private static boolean hasSameLayout(Junction former, Junction current) {
    return current.getStateLayouts().entrySet().containsAll(former.getStateLayouts().entrySet())
        && current.getStateTableNames(0).containsAll(former.getStateTableNames(0))
        && Objects.equals(former.getWindowFormat(), current.getWindowFormat());
  }
}
