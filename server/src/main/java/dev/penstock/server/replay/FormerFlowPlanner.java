package dev.penstock.server.replay;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Field;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.NodeLogic;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.Planner;
import dev.penstock.graph.Restoration;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Plans former versions of a replay's flows, which read and write the tables of other versions. A
 * flow ends at the last stateful junction, or at the emitter if a junction holds rows. That of an
 * ingestor which did not reach the state has no nodes. Blocks; confined to one thread.
 */
final class FormerFlowPlanner {
  /** Compiles the planned nodes. */
  final Function<FlowNode, Junction> junctions;

  private final ReplayContext context;
  private final Map<String, FlowNode> targetsById = new HashMap<>();
  private final Function<FlowNode, Junction> targetJunctions;

  /** Whether the tables are named as after a reset, whatever the targets inherit. */
  private final boolean ignoresLineage;

  private final IdentityHashMap<PathDefinitions, Optional<Graph>> graphsByPath =
      new IdentityHashMap<>();

  private boolean reachesEmitter;
  private boolean allowsRemovedState;

  /** The flows use the tables of the current versions. */
  FormerFlowPlanner(ReplayContext context) {
    this(context, List.of(), context.junctions);
  }

  /** The flows use the tables of {@code targets}, which replace current nodes with their keys. */
  FormerFlowPlanner(
      ReplayContext context, List<FlowNode> targets, Function<FlowNode, Junction> targetJunctions) {
    this.context = context;
    this.targetJunctions = targetJunctions;
    ignoresLineage = targets.isEmpty() && context.raisesVersions();
    junctions = context.services.createJunctionCache();
    reachesEmitter = context.listNodes().stream().anyMatch(FlowNode::holdsRows);
    Map<Long, FlowNode> targetsByKey = Maps.uniqueIndex(targets, FlowNode::nodeKey);
    for (FlowNode node : context.listNodes()) {
      targetsById.put(node.nodeId(), targetsByKey.getOrDefault(node.nodeKey(), node));
    }
  }

  /**
   * Makes all flows end at the emitter, and accepts keyed state that has left the path. Call it
   * before {@link #planFlow}.
   */
  FormerFlowPlanner includeEmitter() {
    reachesEmitter = true;
    allowsRemovedState = true;
    return this;
  }

  /** Returns null if {@code path} is invalid, or has state whose history the replay lacks. */
  @Nullable FlowGraph planFlow(PathDefinitions path, String ingestorId) {
    Graph graph = graphsByPath.computeIfAbsent(path, this::planGraph).orElse(null);
    if (graph == null) {
      return null;
    }
    GraphNode ingestor = graph.findNode(ingestorId);
    List<FlowNode> nodes = new ArrayList<>();
    for (FlowNode node :
        ingestor == null ? List.<FlowNode>of() : graph.listFlowNodes(ingestor.nodeKey())) {
      FlowNode adapted = adaptNode(node);
      if (adapted == null) {
        return null;
      }
      nodes.add(adapted);
    }
    return new FlowGraph(nodes, List.of());
  }

  private Optional<Graph> planGraph(PathDefinitions path) {
    String emitterId = context.request.nodeId();
    List<String> lastIds = new ArrayList<>();
    context.listStatefulNodes().stream()
        .map(FlowNode::nodeId)
        .filter(path::isStateful)
        .forEach(lastIds::add);
    if (reachesEmitter) {
      lastIds.add(emitterId);
    }
    List<Operation> operations = new ArrayList<>();
    Map<String, Restoration> restorations = new HashMap<>();
    path.selectUpstream(lastIds)
        .nodes()
        .forEach((nodeId, definition) -> {
          ObjectNode planned = definition.asObject().deepCopy();
          if (nodeId.equals(emitterId)) {
            convertToRelay(planned);
          }
          JsonNode version = planned.remove(PathDefinitions.EXPRESSION_VERSION);
          if (version != null) {
            restorations.put(nodeId, new Restoration(version.asInt(), false));
          }
          operations.add(new Operation.Put(nodeId, planned.toString(), false));
        });
    if (operations.isEmpty()) {
      return Optional.of(Graph.EMPTY);
    }
    Planner planner =
        new Planner(context.services.compiler(), context.services.connectors())
            .withRestorations(restorations);
    return planner.plan(Graph.EMPTY, operations, 1) instanceof PlanResult.Plan plan
        ? Optional.of(plan.graph())
        : Optional.empty();
  }

  /** A relay stands for the emitter, whose former sink need not be valid any more. */
  static void convertToRelay(ObjectNode emitterDefinition) {
    emitterDefinition.retain("inputs").put("kind", "relay");
  }

  private @Nullable FlowNode adaptNode(FlowNode node) {
    FlowNode target = targetsById.get(node.nodeId());
    boolean needsNoHistory =
        !FlowEvaluator.isStateful(node)
            || (allowsRemovedState && !node.holdsRows() && !FlowEvaluator.emitsIntervals(node));
    if (target == null) {
      return needsNoHistory ? node : null;
    }
    String logicJson = target.kind() == NodeKind.EMITTER ? target.logicJson() : node.logicJson();
    if (!needsNoHistory || (FlowEvaluator.isStateful(node) && FlowEvaluator.isStateful(target))) {
      StateLineage lineage = FlowEvaluator.isStateful(target) ? selectLineage(node, target) : null;
      if (lineage == null) {
        return null;
      }
      logicJson = lineage.addToLogic(logicJson);
    }
    return adaptNode(node, target, logicJson);
  }

  /** Returns the planned {@code node} with the key, the state and the sink of {@code target}. */
  static FlowNode adaptNode(FlowNode node, FlowNode target, String logicJson) {
    return new FlowNode(
        node.signature(),
        target.nodeKey(),
        node.nodeId(),
        target.kind() == NodeKind.EMITTER ? NodeKind.EMITTER : node.kind(),
        logicJson,
        node.inputSchema(),
        node.outputSchema(),
        node.routeNames(),
        node.inputs(),
        node.ownsLog(),
        target.stateId(),
        target.destination(),
        target.keyFields(),
        node.logCount());
  }

  /** Returns null if {@code node} holds rows whose releases the history of the target lacks. */
  private @Nullable StateLineage selectLineage(FlowNode node, FlowNode target) {
    StateLineage inherited =
        ignoresLineage
            ? StateLineage.NONE
            : StateLineage.readFromLogic(GraphJson.MAPPER.readTree(target.logicJson()));
    NodeLogic.HoldingStep step = node.getLogic().holdingStep();
    NodeLogic.HoldingStep targetStep = target.getLogic().holdingStep();
    StateLineage.WindowEncoding encoding = null;
    if (step != null) {
      if (targetStep == null || step.isSort() != targetStep.isSort()) {
        return null;
      }
      Junction.WindowFormat format =
          Objects.requireNonNull(junctions.apply(node).getWindowFormat());
      Junction.WindowFormat targetFormat =
          Objects.requireNonNull(targetJunctions.apply(target).getWindowFormat());
      List<Field> storedFields =
          inherited.windowEncoding() == null
              ? targetFormat.recordFields()
              : inherited.windowEncoding().storedFields();
      if ((step.isSort()
              ? step.timeField().equals(targetStep.timeField())
              : step.equals(targetStep))
          && format.aggregateFields().equals(targetFormat.aggregateFields())
          && storedFields.containsAll(format.recordFields())
          && storedFields.stream()
              .allMatch(field -> field.optional() || format.recordFields().contains(field))) {
        encoding = new StateLineage.WindowEncoding(targetFormat.logicHash(), storedFields);
      } else if (node.getLogic().correctsWindows() || target.getLogic().correctsWindows()) {
        return null;
      } else {
        // The default hash covers the whole junction, so an edit of another step would alter it.
        String layout = step.properties().toString() + format.recordFields();
        encoding =
            new StateLineage.WindowEncoding(
                Hashing.sha256().hashString(layout, StandardCharsets.UTF_8).asLong(),
                format.recordFields());
      }
    }
    return new StateLineage(
        inherited.tableIds(),
        encoding,
        inherited.inheritsWindowTable(),
        inherited.followsFormerWindow());
  }
}
