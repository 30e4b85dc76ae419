package dev.penstock.engine.program;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.LogCounts;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.NodeLogic;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.step.StatefulSteps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A compiled node version, linked to the stateless nodes upstream of it as far as its input logs.
 */
public final class Program {

  /**
   * An input of the node.
   *
   * @param source the compiled {@code node}; null if that owns a log
   * @param routeIndex the selected route, or -1 for all
   * @param routeKey the key of the selected route among the outputs of an evaluation
   */
  record Edge(
      FlowNode node, @Nullable Program source, int routeIndex, String routeKey, String idSuffix) {
    static Edge create(FlowNode.Input input, FlowNode node, @Nullable Program source) {
      int routeIndex = input.route() == null ? -1 : node.routeNames().indexOf(input.route());
      return new Edge(
          node, source, routeIndex, input.signature() + ":" + routeIndex, input.idSuffix());
    }
  }

  private final FlowNode node;
  private final JsonNode logic;
  private final @Nullable Junction junction;
  private final List<Edge> edges;
  private final List<Long> inputLogKeys;
  private final Map<Long, FlowNode> inputLogOwnersByKey = new TreeMap<>();

  /** The junctions with lookup tables among this node and the stateless ones upstream. */
  private final Set<Junction> lookupJunctions = new HashSet<>();

  private final Map<Set<Long>, Optional<Program>> variantsByOmittedKeys = new HashMap<>();

  private final Supplier<String> stateLogic;

  private final Supplier<Optional<String>> deduplicatedKey;
  private final boolean hasSort;
  private boolean isCostly;

  Program(FlowNode node, JsonNode logic, @Nullable Junction junction, List<Edge> edges) {
    this.node = node;
    this.logic = logic;
    this.junction = junction;
    this.edges = edges;
    NodeLogic.HoldingStep holdingStep =
        junction != null && junction.hasWindow() ? node.getLogic().holdingStep() : null;
    hasSort = holdingStep != null && holdingStep.isSort();
    stateLogic =
        Suppliers.memoize(() -> node.stateId() + " " + StatefulSteps.selectLogic(node.logicJson()));
    deduplicatedKey =
        Suppliers.memoize(() ->
            Optional.ofNullable(LogCounts.findDeduplicatedKey(node, findUpstreamNodes().values())));
    edges.forEach(edge ->
        inputLogOwnersByKey.putAll(
            edge.source() == null
                ? Map.of(edge.node().nodeKey(), edge.node())
                : edge.source().inputLogOwnersByKey));
    inputLogKeys = List.copyOf(inputLogOwnersByKey.keySet());
    edges.stream()
        .map(Edge::source)
        .filter(Objects::nonNull)
        .forEach(source -> lookupJunctions.addAll(source.lookupJunctions));
    if (junction != null && Programs.hasLookup(node)) {
      lookupJunctions.add(junction);
    }
    isCostly = junction != null && !node.ownsLog() && junction.isInterpreted();
  }

  public FlowNode getNode() {
    return node;
  }

  public JsonNode getLogic() {
    return logic;
  }

  public boolean hasSort() {
    return hasSort;
  }

  /** Returns null unless the node has a window or a sort. */
  public @Nullable Holder getHolder() {
    return junction == null ? null : junction.getHolder();
  }

  public @Nullable Junction getJunction() {
    return junction;
  }

  /**
   * Returns whether the node's cost is not known to be small, so that it runs on a worker. Used
   * only on the event loop.
   */
  public boolean isCostly() {
    return isCostly;
  }

  public void setCostly(boolean hasHighCost) {
    isCostly = hasHighCost;
  }

  /** Returns the program without the paths through {@code nodeKeys}, or null if it has no other. */
  public @Nullable Program omitNodes(Set<Long> nodeKeys) {
    return nodeKeys.isEmpty()
        ? this
        : variantsByOmittedKeys.computeIfAbsent(nodeKeys, this::createVariant).orElse(null);
  }

  private Optional<Program> createVariant(Set<Long> omittedKeys) {
    List<Edge> keptEdges = new ArrayList<>();
    for (Edge edge : edges) {
      Program source = edge.source() == null ? null : edge.source().omitNodes(omittedKeys);
      if (edge.source() == null) {
        keptEdges.add(edge);
      } else if (source != null) {
        keptEdges.add(
            new Edge(
                source.node,
                source,
                edge.routeIndex(),
                edge.routeKey() + omittedKeys,
                edge.idSuffix()));
      }
    }
    // Lanes share the outputs of stateless nodes by signature.
    FlowNode variant =
        node.ownsLog()
            ? node
            : node.deriveVersion(node.signature() + omittedKeys, node.inputs(), node.destination());
    return keptEdges.isEmpty() || omittedKeys.contains(node.nodeKey())
        ? Optional.empty()
        : Optional.of(new Program(variant, logic, junction, keptEdges));
  }

  /**
   * Returns the field through which each {@code deduplicate} compares the records' key. It is empty
   * without such a step, and null if records of different keys may share state.
   */
  public @Nullable String findStateKeyField() {
    return node.hasStep("deduplicate") ? deduplicatedKey.get().orElse(null) : "";
  }

  /** Returns whether state that expires under this program may last longer under {@code later}. */
  public boolean mayExpireStateBefore(@Nullable Program later) {
    return junction != null
        && junction.getTimeoutNanos() != Long.MAX_VALUE
        && (later == null || !stateLogic.get().equals(later.stateLogic.get()));
  }

  /** Returns a hash of everything that determines what the flow writes to the node's state. */
  public long getStateLogicHash() {
    return Hashing.sha256().hashUnencodedChars(stateLogic.get() + node.inputs()).asLong();
  }

  /**
   * Returns whether the two flows may reach the node's state through different logic of one node.
   * What lies upstream of a log owner is unknown.
   *
   * @param hasSameWiring whether both flows have had their present input logs in one revision. They
   *     then share no node upstream of a log owner that only one of them reads.
   */
  public boolean mayConflictWith(Program other, boolean hasSameWiring) {
    Map<String, FlowNode> ownNodes = findUpstreamNodes();
    Map<String, FlowNode> otherNodes = other.findUpstreamNodes();
    for (FlowNode own : ownNodes.values()) {
      FlowNode version = otherNodes.getOrDefault(own.nodeId(), own);
      if (!own.logicJson().equals(version.logicJson()) || own.stateId() != version.stateId()) {
        return true;
      }
    }
    return !node.nodeId().equals(other.node.nodeId())
        || !stateLogic.get().equals(other.stateLogic.get())
        || Stream.concat(ownNodes.values().stream(), otherNodes.values().stream())
            .filter(input -> input.ownsLog() && input.kind() != NodeKind.INGESTOR)
            .map(FlowNode::nodeKey)
            .anyMatch(key ->
                !hasSameWiring || (inputLogKeys.contains(key) && other.inputLogKeys.contains(key)));
  }

  /**
   * Returns whether {@code other} passes a node that this flow has only in its version {@code
   * latest}. It may be one of this version's nodes under another name.
   */
  public boolean lacksSharedNode(Program latest, Program other) {
    return !findUpstreamNodes()
        .keySet()
        .containsAll(
            Sets.intersection(
                latest.findUpstreamNodes().keySet(), other.findUpstreamNodes().keySet()));
  }

  private Map<String, FlowNode> findUpstreamNodes() {
    Map<String, FlowNode> nodesById = new HashMap<>();
    collectNodes(nodesById);
    nodesById.remove(node.nodeId());
    return nodesById;
  }

  private void collectNodes(Map<String, FlowNode> nodesById) {
    if (nodesById.putIfAbsent(node.nodeId(), node) == null) {
      for (Edge edge : edges) {
        if (edge.source() == null) {
          nodesById.put(edge.node().nodeId(), edge.node());
        } else {
          edge.source().collectNodes(nodesById);
        }
      }
    }
  }

  List<Junction> getLookupJunctions() {
    return List.copyOf(lookupJunctions);
  }

  List<Edge> getEdges() {
    return edges;
  }

  /** Returns the node keys of the nearest log owners upstream, in ascending order. */
  public List<Long> getInputLogKeys() {
    return inputLogKeys;
  }

  /**
   * Returns the id of the log that has {@code partitionId}, for each of {@link #getInputLogKeys}.
   */
  public List<Long> listInputLogIds(long partitionId) {
    return inputLogOwnersByKey.values().stream().map(owner -> owner.getLogId(partitionId)).toList();
  }
}
