package dev.penstock.graph;

import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Validates changes and computes their scope. Thread-safe. It compiles, so it may block. */
public final class Planner {
  /** At most about two minutes, in the unit of {@link WorkMeter}. */
  private static final long MAX_COST = 120_000_000_000L;

  private final JunctionCompiler compiler;
  private final Connectors connectors;
  private final int maxExpressionVersion;
  private final Map<String, Restoration> restorations;
  private final boolean sharesSlots;
  private final boolean requiresOrder;

  public Planner(JunctionCompiler compiler, Connectors connectors) {
    this(compiler, connectors, Integer.MAX_VALUE, Map.of(), false, true);
  }

  private Planner(
      JunctionCompiler compiler,
      Connectors connectors,
      int maxExpressionVersion,
      Map<String, Restoration> restorations,
      boolean sharesSlots,
      boolean requiresOrder) {
    this.requiresOrder = requiresOrder;
    this.sharesSlots = sharesSlots;
    this.restorations = restorations;
    this.compiler = compiler;
    this.connectors = connectors;
    this.maxExpressionVersion = maxExpressionVersion;
  }

  /** Returns a planner that creates no later {@link GraphNode#expressionVersion}. */
  public Planner withMaxExpressionVersion(int version) {
    return new Planner(compiler, connectors, version, restorations, sharesSlots, requiresOrder);
  }

  /** Returns a planner for a change that restores the definitions of these node ids. */
  public Planner withRestorations(Map<String, Restoration> newRestorations) {
    return new Planner(
        compiler, connectors, maxExpressionVersion, newRestorations, sharesSlots, requiresOrder);
  }

  /** Returns a planner that, if {@code isEnabled}, keeps a pipeline's new nodes on one shard. */
  public Planner withSharedSlots(boolean isEnabled) {
    return new Planner(
        compiler, connectors, maxExpressionVersion, restorations, isEnabled, requiresOrder);
  }

  /** Returns a planner that, unless {@code isRequired}, drains a sort before a window in scope. */
  public Planner withRequiredOrder(boolean isRequired) {
    return new Planner(
        compiler, connectors, maxExpressionVersion, restorations, sharesSlots, isRequired);
  }

  /**
   * Plans {@code operations} against {@code graph}. Its cost follows the edited nodes and what is
   * downstream of them.
   *
   * @param identitySeed determines new node keys and state ids; no two committed changes may share
   *     one
   */
  public PlanResult plan(Graph graph, List<Operation> operations, long identitySeed) {
    PlanResult result = planWithin(MAX_COST, graph, operations, identitySeed);
    return result != null
        ? result
        : new PlanResult.Invalid(
            List.of(
                new NodeProblem(
                    "",
                    "",
                    "The change's steps, expressions and tables exceed the planning budget; divide it into several changes, or drop unused fields in an earlier junction")));
  }

  /**
   * Like {@link #plan}, but returns null once its {@link WorkMeter} cost exceeds {@code maxCost}.
   */
  public @Nullable PlanResult planWithin(
      long maxCost, Graph graph, List<Operation> operations, long identitySeed) {
    try {
      return new WorkMeter(cost -> cost > maxCost)
          .runMetered(() -> planOperations(graph, operations, identitySeed, null));
    } catch (WorkMeter.StoppedException _) {
      return null;
    } catch (StackOverflowError _) {
      return new PlanResult.Invalid(
          List.of(
              new NodeProblem(
                  "", "", "An expression or a regular expression is nested too deeply")));
    }
  }

  /**
   * Has the result of {@link #plan}, but derives no flow again if the nodes resolve as in {@code
   * earlier}.
   *
   * @param laterDeltas turn the graph of which {@code earlier} is a plan into {@code graph}. None
   *     may have a node or an ingestor in common with its edits or its scope
   */
  public PlanResult rebasePlan(
      Graph graph,
      List<Operation> operations,
      long identitySeed,
      PlanResult.Plan earlier,
      List<GraphDelta> laterDeltas) {
    Graph result = earlier.graph();
    for (GraphDelta delta : laterDeltas) {
      result = result.apply(delta).graph();
    }
    return planOperations(
        graph,
        operations,
        identitySeed,
        result.getNodeCount() > GraphLimits.MAX_NODE_COUNT
                || result.flowCount > GraphLimits.MAX_FLOW_COUNT
            ? null
            : new PlanResult.Plan(
                earlier.delta(),
                earlier.summary(),
                new Graph.Transition(
                    result, earlier.flowChanges(), earlier.transition().streamChanges())));
  }

  private PlanResult planOperations(
      Graph graph,
      List<Operation> operations,
      long identitySeed,
      PlanResult.@Nullable Plan rebased) {
    if (operations.size() > GraphLimits.MAX_OPERATION_COUNT) {
      return refuseSize("The change has", GraphLimits.MAX_OPERATION_COUNT, "operations");
    }
    List<NodeProblem> problems = new ArrayList<>();
    Edits edits = new Edits(graph, operations, problems);
    Renames renames = new Renames(graph);
    StateRemovals removals = new StateRemovals(graph, edits, renames, restorations);
    StateResolver states = new StateResolver(compiler, edits, removals, identitySeed, problems);
    NodeResolver nodes =
        new NodeResolver(
            compiler,
            connectors,
            graph,
            states,
            identitySeed,
            maxExpressionVersion,
            restorations,
            sharesSlots,
            problems);

    GraphDelta submitted =
        new GraphResolver(graph, edits, renames, nodes, problems).resolveChange();
    checkRenamedSources(submitted, renames, problems);
    if (!problems.isEmpty()) {
      problems.sort(Comparator.comparing(NodeProblem::node));
      return new PlanResult.Invalid(List.copyOf(problems));
    }
    if (rebased != null && rebased.delta().equals(submitted)) {
      return rebased;
    }
    Repartitioning repartitioning = new Repartitioning(graph, renames, nodes::allocateNodeKey);
    GraphDelta resolved = repartitioning.deferCounts(submitted);
    try {
      Graph.Transition transition =
          new GraphUpdate(graph, GraphLimits.MAX_FLOW_COUNT).apply(resolved);
      if (transition.graph().getNodeCount() > GraphLimits.MAX_NODE_COUNT) {
        return refuseSize("The graph would have", GraphLimits.MAX_NODE_COUNT, "nodes");
      }
      removals.checkRemovedParts(resolved, problems);
      states.checkRenamedNodes(graph, resolved, transition.graph());
      if (!isRestoration(graph, resolved)) {
        for (GraphNode node : resolved.upserts()) {
          GraphNode renamed = renames.findOldNode(node.nodeId());
          GraphNode old = renamed == null ? graph.findNode(node.nodeId()) : renamed;
          PointTags.checkEmitter(transition.graph(), node, graph, old, problems);
          RemovedColumns.checkEmitter(node, old, problems);
        }
      }
      CopyCounts.checkCopies(graph, transition, problems);
      List<GraphNode> suffixedNodes =
          new SuffixAssigner(graph, transition.graph(), renames, problems)
              .assignSuffixes(transition.flowChanges());
      if (!problems.isEmpty()) {
        return new PlanResult.Invalid(List.copyOf(problems));
      }
      GraphDelta delta = resolved.withUpserts(suffixedNodes);
      if (!delta.equals(resolved)) {
        transition = graph.apply(delta);
      }
      List<GraphNode> redirected =
          edits.redirectsBacklog() ? delta.redirectOldEmitters(graph) : List.of();
      Graph redirectedGraph =
          redirected.isEmpty()
              ? graph
              : graph.apply(new GraphDelta(List.of(), List.of()).withUpserts(redirected)).graph();
      StateEffects effects = new StateEffects(graph, transition.graph(), renames);
      WindowSplits splits =
          new WindowSplits(
              graph, redirectedGraph, transition, states::keepsWindows, effects::isOnlyRenamed);
      boolean restores = isRestoration(graph, resolved);
      problems.addAll(SilenceCheck.findProblems(delta, transition));
      problems.addAll(
          CorrectionCheck.findProblems(
              compiler,
              graph,
              delta,
              transition,
              restores,
              splits::isSplit,
              removals::allowsReset));
      if (!problems.isEmpty()) {
        return new PlanResult.Invalid(List.copyOf(problems));
      }
      if (!splits.getAmendedNodes().isEmpty()) {
        delta = delta.withUpserts(splits.getAmendedNodes());
        transition = graph.apply(delta);
      }
      List<PlanSummary.Discard> discards = effects.findDiscards(delta);
      List<PlanSummary.KeyMove> keyMoves =
          new KeyMoves(graph, transition.graph()).findMoves(transition.flowChanges());
      Set<Long> receivingKeys =
          new RecordMoves(graph, transition.graph(), renames)
              .findReceivingKeys(transition.flowChanges());
      Collection<GraphNode> repartitioned = repartitioning.applyCounts(transition);
      Set<Long> editedKeys =
          transition.streamChanges().stream()
              .filter(change -> change.nodeKey() != change.ingestorKey())
              .map(change -> repartitioning.getNewKey(change.nodeKey()))
              .collect(Collectors.toSet());
      if (!repartitioned.isEmpty()) {
        delta = delta.withUpserts(repartitioned);
        transition = graph.apply(delta);
      }
      List<GraphNode> sharingEmitters = SharedRows.updateEmitters(transition, delta);
      if (!sharingEmitters.isEmpty()) {
        delta = delta.withUpserts(sharingEmitters);
        transition = graph.apply(delta);
      }
      StreamEffects streams =
          new StreamEffects(
              graph,
              transition,
              splits,
              renames,
              receivingKeys.stream().map(repartitioning::getNewKey).collect(Collectors.toSet()),
              key -> !repartitioned.isEmpty() && !editedKeys.contains(key),
              requiresOrder);
      return new PlanResult.Plan(
          delta,
          summarize(
              graph, delta, discards, streams, keyMoves, repartitioning.listInstances(), renames),
          transition);
    } catch (GraphUpdate.FlowLimitException _) {
      return refuseSize("The graph would have", GraphLimits.MAX_FLOW_COUNT, "flows");
    }
  }

  /** Returns whether every edit restores an earlier definition, as in a revert or a rollback. */
  private boolean isRestoration(Graph graph, GraphDelta delta) {
    return delta.upserts().stream()
        .allMatch(node -> {
          GraphNode old = graph.findNode(node.nodeId());
          return restorations.containsKey(node.nodeId())
              || (old != null && old.definitionJson().equals(node.definitionJson()));
        });
  }

  /** Returns the subscription of the node's source, or null if there is no node or no source. */
  public @Nullable String findSubscription(@Nullable GraphNode node) {
    if (node == null || node.kind() != NodeKind.INGESTOR) {
      return null;
    }
    JsonNode source = GraphJson.MAPPER.readTree(node.definitionJson()).path("source");
    return source.isObject() ? connectors.getSubscription(node.nodeId(), source) : null;
  }

  /** Returns the destination of a committed definition, or null unless it is an emitter's. */
  public @Nullable String findDestination(String definitionJson) {
    JsonNode sink = GraphJson.MAPPER.readTree(definitionJson).path("sink");
    return sink.isObject() ? connectors.getDestination(sink) : null;
  }

  /** Returns why {@code sinkJson} cannot take the outputs of an emitter's version, or null. */
  public @Nullable String findSinkProblem(FlowNode emitter, String sinkJson) {
    JsonNode sink = GraphJson.MAPPER.readTree(sinkJson);
    if (sink.isObject()) {
      sink.asObject().remove(SinkConnection.Headers.FORMER_PROPERTY);
      sink.asObject().remove(SinkConnection.FORMER_FIELDS_PROPERTY);
      sink.asObject().remove(SinkConnection.FORMER_KEYS_PROPERTY);
      sink.asObject().remove(SinkConnection.FORMER_RESETS_PROPERTY);
      sink.asObject().remove(SinkConnection.UNSHARED_FIELDS_PROPERTY);
      sink.asObject().remove(SinkConnection.FORMER_UNSHARED_PROPERTY);
      sink.asObject().remove(SinkConnection.ROW_WRITERS_PROPERTY);
      sink.asObject().remove(SinkConnection.FORMER_UNIT_PROPERTY);
    }
    JsonNode definition =
        GraphJson.MAPPER.readTree(emitter.logicJson()).asObject().set("sink", sink);
    List<String> problems =
        connectors.validateEmitter(definition, emitter.outputSchema()).stream()
            .map(problem -> problem.property() + ": " + problem.message())
            .toList();
    return problems.isEmpty() ? null : String.join("; ", problems);
  }

  /** A source's default subscription contains the node's id, and another one has other offsets. */
  private void checkRenamedSources(GraphDelta delta, Renames renames, List<NodeProblem> problems) {
    for (GraphNode node : problems.isEmpty() ? delta.upserts() : List.<GraphNode>of()) {
      String before = findSubscription(renames.findOldNode(node.nodeId()));
      String after = before == null ? null : findSubscription(node);
      if (after != null && !after.equals(before)) {
        problems.add(
            new NodeProblem(
                node.nodeId(),
                "source",
                "The renamed ingestor would read the subscription '%s' instead of '%s'; write the old 'group' or 'clientId' in its source"
                    .formatted(after, before)));
      }
    }
  }

  private static PlanResult refuseSize(String subject, int limit, String unit) {
    return new PlanResult.Invalid(
        List.of(new NodeProblem("", "", subject + " more than " + limit + " " + unit)));
  }

  private static PlanSummary summarize(
      Graph graph,
      GraphDelta delta,
      List<PlanSummary.Discard> discards,
      StreamEffects streams,
      List<PlanSummary.KeyMove> keyMoves,
      List<PlanSummary.Instances> instances,
      Renames renames) {
    List<PlanSummary.NodeDiff> diff =
        computeDiff(
            graph,
            delta,
            discards.stream().map(PlanSummary.Discard::node).collect(Collectors.toSet()));
    List<PlanSummary.Windows> windows = streams.listWindowEffects();
    Hasher hasher = new Hasher().add(diff.size());
    for (PlanSummary.NodeDiff node : diff) {
      hasher.add(node.node()).add(node.action().name()).add(node.resetState() ? 1 : 0);
      hasher.add(node.beforeJson()).add(node.afterJson());
    }
    List<PlanSummary.Gate> gates = new ArrayList<>();
    Set<String> pipelines = new TreeSet<>();
    streams
        .getGates()
        .forEach((nodeId, ingestors) -> {
          gates.add(new PlanSummary.Gate(nodeId, List.copyOf(ingestors)));
          pipelines.add(NodeIds.getPipeline(nodeId));
          hasher.add(nodeId).add(ingestors.size());
          ingestors.forEach(hasher::add);
        });
    for (PlanSummary.Windows entry : windows) {
      hasher.add(entry.node()).add(entry.effect().name());
      entry.emitters().forEach(hasher::add);
    }
    return new PlanSummary(
        hasher.finishText(),
        diff,
        List.copyOf(gates),
        List.copyOf(pipelines),
        discards,
        windows,
        Collections.unmodifiableMap(renames.getOldIds()),
        streams.listStreamChanges(),
        keyMoves,
        instances,
        List.of(),
        List.of());
  }

  private static List<PlanSummary.NodeDiff> computeDiff(
      Graph graph, GraphDelta delta, Set<String> discardingIds) {
    List<PlanSummary.NodeDiff> diff = new ArrayList<>();
    for (String nodeId : delta.removedNodeIds()) {
      GraphNode old = Objects.requireNonNull(graph.findNode(nodeId));
      diff.add(
          new PlanSummary.NodeDiff(
              nodeId,
              PlanSummary.Action.REMOVE,
              old.definitionJson(),
              null,
              discardingIds.contains(nodeId),
              old.expressionVersion()));
    }
    for (GraphNode node : delta.upserts()) {
      GraphNode old = graph.findNode(node.nodeId());
      if (old == null) {
        diff.add(
            new PlanSummary.NodeDiff(
                node.nodeId(), PlanSummary.Action.ADD, null, node.definitionJson(), false));
        continue;
      }
      boolean replaced = old.getIdentityKey() != node.getIdentityKey();
      boolean resetState = discardingIds.contains(node.nodeId());
      if (replaced || resetState || !old.definitionJson().equals(node.definitionJson())) {
        diff.add(
            new PlanSummary.NodeDiff(
                node.nodeId(),
                replaced ? PlanSummary.Action.REPLACE : PlanSummary.Action.EDIT,
                old.definitionJson(),
                node.definitionJson(),
                resetState,
                old.expressionVersion()));
      }
    }
    diff.sort(Comparator.comparing(PlanSummary.NodeDiff::node));
    return List.copyOf(diff);
  }
}
