package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Field;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.Planner;
import dev.penstock.graph.Restoration;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.Junction;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.expression.ExpressionVersion;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The versions that a replay's windows and resamples, and all nodes upstream of them, have had.
 * Each is planned against its predecessor, so it keeps the state that the live one kept. Blocks;
 * used once.
 */
final class FormerGraphs {
  private static final int PAGE_SIZE = 100;

  /** The properties that have no effect on an output. */
  private static final List<String> IGNORED_PROPERTIES =
      List.of("description", "server", "renamedFrom", "resetState", "maxBacklog", "partitions");

  /**
   * The nodes from {@code revision} on. Those on the replay's paths have their current keys.
   *
   * @param ingestorIds the current ids of the ingestors that have the change's barrier
   * @param flowsByIngestor by the ingestor's current id
   * @param releasedKeys the junctions that emit what they hold at the barrier, upstream first
   * @param installedKeys the junctions whose state a replay has replaced at the barrier
   */
  record Version(
      long revision,
      long timeNanos,
      Set<String> ingestorIds,
      Map<String, FlowGraph> flowsByIngestor,
      List<Long> releasedKeys,
      List<Long> installedKeys)
      implements PartitionMerger.Alignment {}

  private final ReplayContext context;
  private final boolean reachesEmitter;
  private final boolean wasRedirected;
  private final Planner planner;
  private final Function<FlowNode, Junction> junctions;
  private final ExpressionHistory expressions;
  private final Map<String, FlowNode> currentNodes;
  private final List<Version> versions = new ArrayList<>();

  /** The definitions of all nodes at the revision being read. */
  private final Map<String, String> definitions = new HashMap<>();

  /** The current id of each node that has another one at the revision being read. */
  private Map<String, String> currentIds = Map.of();

  private Graph graph = Graph.EMPTY;

  /** Why the latest version's ids are unknown, or null. */
  private @Nullable String obstacle;

  /**
   * Reads the changes after {@code firstRevision}. Reports a gap if a requested id is unknown.
   *
   * @param reachesEmitter whether the versions have the whole path, with the emitter wherever that
   *     had its current sink. An invalid one then makes the replay inexact, and refuses nothing
   * @param wasRedirected whether every former sink then counts as the current one
   */
  FormerGraphs(
      ReplayContext context, long firstRevision, boolean reachesEmitter, boolean wasRedirected) {
    this.wasRedirected = wasRedirected;
    this.context = context;
    this.reachesEmitter = reachesEmitter;
    planner = new Planner(context.services.compiler(), context.services.connectors());
    junctions = context.services.createJunctionCache();
    currentNodes = Maps.uniqueIndex(context.listNodes(), FlowNode::nodeId);
    List<ChangeView> changes = readChanges(firstRevision);
    expressions = new ExpressionHistory(context);
    changes.forEach(expressions::addChange);
    ArrayDeque<Map<String, String>> laterIds = new ArrayDeque<>();
    for (ChangeView change : changes.reversed()) {
      laterIds.addFirst(currentIds);
      Map<String, String> formerIds = new HashMap<>(currentIds);
      Map<String, String> renames = Objects.requireNonNull(change.plan()).renames();
      formerIds.keySet().removeAll(renames.keySet());
      renames.forEach((newId, oldId) -> formerIds.put(oldId, getCurrentId(newId)));
      currentIds = renames.isEmpty() ? currentIds : formerIds;
    }
    long revision =
        changes.isEmpty() ? context.request.revision() : changes.getFirst().revision() - 1;
    definitions.putAll(
        context
            .callWithRetries(() -> awaitResult(context.services.control().getGraph(revision)))
            .definitionJsonByNodeId());
    addVersion(revision, 0, new PlanSummary("", List.of(), List.of(), List.of()), List.of());
    for (ChangeView change : changes) {
      currentIds = laterIds.remove();
      readChange(change);
    }
    reportObstacle();
  }

  /** Returns them in the order of their revisions. The first has no barrier. */
  List<Version> getVersions() {
    return versions;
  }

  private List<ChangeView> readChanges(long firstRevision) {
    List<ChangeView> changes = new ArrayList<>();
    for (long revision = context.request.revision(); revision > firstRevision; ) {
      List<ChangeView> page = context.readHistory(revision, PAGE_SIZE);
      page.stream().filter(change -> change.revision() > firstRevision).forEach(changes::add);
      revision = page.isEmpty() ? 0 : page.getLast().revision() - 1;
    }
    return changes.reversed();
  }

  private void readChange(ChangeView change) {
    PlanSummary plan = Objects.requireNonNull(change.plan());
    plan.diff().forEach(diff -> definitions.compute(diff.node(), (_, _) -> diff.afterJson()));
    boolean isAffected =
        Stream.of(
                plan.gates().stream().map(PlanSummary.Gate::node),
                plan.streams().stream().map(StreamChange::node),
                plan.diff().stream().map(PlanSummary.NodeDiff::node))
            .flatMap(ids -> ids)
            .anyMatch(nodeId -> graph.findNode(nodeId) != null || isTarget(nodeId));
    if (isAffected) {
      long timeNanos = Math.max(change.committedNanos(), change.activeNanos());
      if (change.revision() > context.request.fromRevision()
          && timeNanos > context.request.fromNanos()) {
        reportObstacle();
      }
      addVersion(change.revision(), timeNanos, plan, StateInstaller.listInstalledIds(change));
    }
  }

  private void reportObstacle() {
    if (obstacle == null
        || versions.isEmpty()
        || versions.getLast().revision() >= context.request.beforeRevision()) {
      return;
    }
    if (reachesEmitter) {
      SurplusOutputs.reportUncounted(
          context, "In revision %d, %s".formatted(versions.getLast().revision(), obstacle));
    } else {
      context.reportGap(
          "The ids of the windows or intervals of revision %d are unknown, so a correction can have another id: %s"
              .formatted(versions.getLast().revision(), obstacle));
    }
  }

  private void addVersion(
      long revision, long timeNanos, PlanSummary plan, List<String> installedIds) {
    Map<String, String> newIds = plan.invertRenames();
    List<Long> releasedKeys = new ArrayList<>();
    for (StreamChange stream : plan.streams()) {
      GraphNode node = graph.findNode(stream.node());
      if (node != null && ScratchJunctions.releasesRows(stream)) {
        releasedKeys.add(getKey(newIds.getOrDefault(stream.node(), stream.node()), node.nodeKey()));
      }
    }
    obstacle = null;
    graph = planGraph(revision, plan);
    Map<String, FlowGraph> flows = new TreeMap<>();
    for (GraphNode node : graph.getNodes()) {
      String currentId = getCurrentId(node.nodeId());
      if (node.kind() == NodeKind.INGESTOR) {
        List<FlowNode> nodes =
            graph.listFlowNodes(node.nodeKey()).stream().map(this::adaptNode).toList();
        flows.put(currentId, new FlowGraph(nodes, List.of()));
        if (!reachesEmitter
            && !currentNodes.containsKey(currentId)
            && context.findIngestor(currentId) == null) {
          obstacle = "their ingestor " + currentId + " has been deleted";
        }
      }
    }
    Set<String> ingestorIds =
        plan.gates().stream()
            .flatMap(gate -> gate.ingestors().stream())
            .map(this::getCurrentId)
            .collect(Collectors.toSet());
    List<Long> installedKeys =
        graph.getNodes().stream()
            .filter(node -> installedIds.contains(node.nodeId()))
            .map(node -> getKey(node.nodeId(), node.nodeKey()))
            .toList();
    versions.add(new Version(revision, timeNanos, ingestorIds, flows, releasedKeys, installedKeys));
  }

  /** Gives {@code node} its current key, and replaces the relay that stands for the emitter. */
  private FlowNode adaptNode(FlowNode node) {
    FlowNode keyed = node.withNodeKey(getKey(node.nodeId(), node.nodeKey()));
    if (reachesEmitter && keyed.getLogic().hasSort()) {
      return replaceSortHash(keyed);
    }
    FlowNode emitter = context.getEmitter();
    return keyed.nodeKey() == emitter.nodeKey() && isEmitterTarget(node.nodeId())
        ? FormerFlowPlanner.adaptNode(node, emitter, emitter.logicJson())
        : keyed;
  }

  /**
   * Lets {@code sort} release the rows of each version with the same fields. The default hash
   * covers the whole junction, and temporary state stores no earlier logic that could decode them.
   */
  private FlowNode replaceSortHash(FlowNode sort) {
    List<Field> fields =
        Objects.requireNonNull(junctions.apply(sort).getWindowFormat()).recordFields();
    long hash = Hashing.sha256().hashString(fields.toString(), StandardCharsets.UTF_8).asLong();
    StateLineage planned = StateLineage.readFromLogic(GraphJson.MAPPER.readTree(sort.logicJson()));
    StateLineage lineage =
        new StateLineage(
            planned.tableIds(),
            new StateLineage.WindowEncoding(hash, fields),
            planned.inheritsWindowTable(),
            planned.followsFormerWindow());
    return sort.deriveVersion(
        sort.signature(),
        sort.nodeId(),
        lineage.addToLogic(sort.logicJson()),
        sort.inputs(),
        sort.destination());
  }

  /** Returns the graph after a change that had {@code plan}. */
  private Graph planGraph(long revision, PlanSummary plan) {
    List<Operation> operations = listOperations(plan);
    if (operations.isEmpty()) {
      return graph;
    }
    operations.add(new Operation.AllowStateReset());
    // The windows that the change has split are released before it, so all others may be kept.
    operations.add(new Operation.KeepWindows());
    Planner restoring = planner.withRestorations(findRestorations(operations, revision));
    PlanResult result = restoring.plan(graph, operations, revision);
    if (result instanceof PlanResult.Invalid) {
      operations.removeLast();
      result = restoring.plan(graph, operations, revision);
    }
    return switch (result) {
      case PlanResult.Plan valid -> valid.graph();
      case PlanResult.Invalid(List<NodeProblem> problems) -> {
        obstacle = problems.getFirst().node() + " is invalid: " + problems.getFirst().message();
        yield Graph.EMPTY;
      }
    };
  }

  /** Returns the junctions that had an earlier {@link ExpressionVersion} at {@code revision}. */
  private Map<String, Restoration> findRestorations(List<Operation> operations, long revision) {
    Map<String, Restoration> restorations = new HashMap<>();
    for (Operation operation : operations) {
      if (operation instanceof Operation.Put put
          && PathDefinitions.isJunction(GraphJson.MAPPER.readTree(put.definitionJson()))) {
        int version = expressions.findVersion(put.nodeId(), revision);
        if (version != ExpressionVersion.CURRENT) {
          restorations.put(put.nodeId(), new Restoration(version, false));
        }
      }
    }
    return restorations;
  }

  private List<Operation> listOperations(PlanSummary plan) {
    Map<String, String> upstream = collectUpstream();
    Set<String> replacedIds =
        plan.diff().stream()
            .filter(diff -> diff.action() == PlanSummary.Action.REPLACE)
            .map(PlanSummary.NodeDiff::node)
            .collect(Collectors.toSet());
    Set<String> resetIds =
        plan.discards().stream()
            .filter(discard -> discard.reason() == PlanSummary.Discard.Reason.RESET)
            .map(PlanSummary.Discard::node)
            .collect(Collectors.toSet());
    List<Operation> operations = new ArrayList<>();
    graph.getNodes().stream()
        .map(GraphNode::nodeId)
        .filter(nodeId -> !upstream.containsKey(nodeId) || replacedIds.contains(nodeId))
        .forEach(nodeId -> operations.add(Operation.delete(nodeId)));
    upstream.forEach((nodeId, definition) -> {
      String formerId = plan.renames().getOrDefault(nodeId, "");
      operations.add(
          new Operation.Put(
              nodeId,
              definition,
              resetIds.contains(nodeId) && graph.findNode(nodeId) != null,
              graph.findNode(formerId) == null ? "" : formerId));
    });
    return operations;
  }

  /** Returns the definitions of the targets, and of all nodes upstream. */
  private Map<String, String> collectUpstream() {
    Map<String, String> upstream = new TreeMap<>();
    ArrayDeque<String> pendingIds =
        new ArrayDeque<>(definitions.keySet().stream().filter(this::isTarget).toList());
    while (!pendingIds.isEmpty()) {
      String nodeId = pendingIds.remove();
      if (!upstream.containsKey(nodeId)) {
        ObjectNode definition =
            GraphJson.MAPPER.readTree(Objects.requireNonNull(definitions.get(nodeId))).asObject();
        if (definition.has("sink")) {
          FormerFlowPlanner.convertToRelay(definition);
        }
        upstream.put(nodeId, retainLogic(definition).toString());
        for (JsonNode input : definition.path("inputs")) {
          pendingIds.add(GraphNode.Edge.parseReference(input.asString(), nodeId).nodeId());
        }
      }
    }
    return upstream;
  }

  /** Removes the properties of {@code definition} that have no effect on an output. */
  static ObjectNode retainLogic(ObjectNode definition) {
    if (definition.has("schema")) {
      definition.retain("kind", "key", "schema");
    }
    return definition.remove(IGNORED_PROPERTIES);
  }

  private boolean isTarget(String nodeId) {
    FlowNode current = currentNodes.get(getCurrentId(nodeId));
    return current != null
        && (reachesEmitter
            ? FlowEvaluator.isStateful(current) || isEmitterTarget(nodeId)
            : FlowEvaluator.emitsIntervals(current));
  }

  private boolean isEmitterTarget(String nodeId) {
    String definition = definitions.get(nodeId);
    return reachesEmitter
        && definition != null
        && getCurrentId(nodeId).equals(context.request.nodeId())
        && (wasRedirected
            || Objects.equals(
                context.findDestination(GraphJson.MAPPER.readTree(definition)),
                context.getEmitter().destination()));
  }

  private String getCurrentId(String nodeId) {
    return currentIds.getOrDefault(nodeId, nodeId);
  }

  private long getKey(String nodeId, long plannedKey) {
    FlowNode current = currentNodes.get(getCurrentId(nodeId));
    return current == null ? plannedKey : current.nodeKey();
  }
}
