package dev.penstock.server.replay;

import com.google.common.collect.Maps;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.operator.Junction;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The flows under which a warm-up evaluates the records that the live state got under other logic.
 * Each ends at the last stateful junction, and writes to the tables of the current versions. That
 * of an ingestor which did not reach the state has no nodes. Blocks; confined to one thread.
 */
final class FormerFlows {
  private record Span(long beforeRevision, FlowGraph flow) {}

  private final Map<String, TreeMap<Long, Span>> spansByIngestor = new HashMap<>();

  FormerFlows(ReplayContext context, List<ReplayJob.WarmUpLogic> logic) {
    if (logic.isEmpty()) {
      return;
    }
    long firstRevision =
        logic.stream().mapToLong(ReplayJob.WarmUpLogic::logicRevision).min().orElseThrow();
    PathHistory history = new PathHistory(context, period -> period.revision() <= firstRevision);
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

  /** Returns null if the current flow evaluates the ingestor's records of {@code revision}. */
  @Nullable FlowGraph findFlow(String ingestorId, long revision) {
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
    for (FlowNode node : plan.graph().listFlowNodes(ingestor.nodeKey())) {
      FlowNode current = currentNodes.get(node.nodeId());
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

  private static boolean hasSameLayout(Junction former, Junction current) {
    return current.getStateLayouts().entrySet().containsAll(former.getStateLayouts().entrySet())
        && current.getStateTableNames(0).containsAll(former.getStateTableNames(0))
        && Objects.equals(former.getWindowFormat(), current.getWindowFormat());
  }
}
