package dev.penstock.server.guard;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the current node that continues each node of one ingestor's flows without a change. */
final class NodePairs {
  private final List<FlowNode> earlierNodes;
  private final List<FlowNode> currentNodes;
  private final Map<Long, FlowNode> successorsByNodeKey = new HashMap<>();

  /** Both lists have each node after its inputs. */
  NodePairs(List<FlowNode> earlierNodes, List<FlowNode> currentNodes) {
    this.earlierNodes = earlierNodes;
    this.currentNodes = currentNodes;
    pairNodes((node, earlier) -> node.nodeKey() == earlier.nodeKey());
    // An edit of partitions gives the owner of a log another key, and a rename another id.
    pairNodes((node, earlier) -> node.stateId() != 0 && node.stateId() == earlier.stateId());
    pairNodes(
        (node, earlier) -> node.kind() == earlier.kind() && node.nodeId().equals(earlier.nodeId()));
    pairNodes(NodePairs::continuesEmitter);
    List<FlowNode> addedWindows =
        listUnpairedNodes().stream().filter(node -> node.getLogic().hasWindow()).toList();
    for (FlowNode earlier : earlierNodes) {
      if (earlier.getLogic().hasWindow() && findWindowSuccessor(earlier) == null) {
        List<FlowNode> emitters = listContinuedEmitters(earlier);
        List<FlowNode> candidates =
            addedWindows.stream()
                .filter(node ->
                    listDownstream(currentNodes, node::equals).stream()
                        .anyMatch(emitters::contains))
                .toList();
        if (candidates.size() == 1) {
          successorsByNodeKey.put(earlier.nodeKey(), candidates.getFirst());
        }
      }
    }
  }

  /** Returns whether {@code node} is the emitter {@code earlier}, or delivers to its sink. */
  static boolean continuesEmitter(FlowNode node, FlowNode earlier) {
    return node.kind() == NodeKind.EMITTER
        && earlier.kind() == NodeKind.EMITTER
        && (node.nodeKey() == earlier.nodeKey()
            || node.nodeId().equals(earlier.nodeId())
            || Objects.equals(node.destination(), earlier.destination()));
  }

  /** Returns the {@code nodes} for which {@code isRoot} holds, and those downstream of them. */
  static List<FlowNode> listDownstream(List<FlowNode> nodes, Predicate<FlowNode> isRoot) {
    Set<String> signatures = new HashSet<>();
    List<FlowNode> downstream = new ArrayList<>();
    for (FlowNode node : nodes) {
      if (isRoot.test(node)
          || node.inputs().stream().anyMatch(input -> signatures.contains(input.signature()))) {
        signatures.add(node.signature());
        downstream.add(node);
      }
    }
    return downstream;
  }

  static Set<String> collectDownstreamIds(List<FlowNode> nodes, Predicate<FlowNode> isRoot) {
    return listDownstream(nodes, isRoot).stream().map(FlowNode::nodeId).collect(Collectors.toSet());
  }

  /** Returns the {@code nodes} for which {@code isLeaf} holds, and those upstream, last first. */
  static List<FlowNode> listUpstream(List<FlowNode> nodes, Predicate<FlowNode> isLeaf) {
    Set<String> signatures = new HashSet<>();
    List<FlowNode> upstream = new ArrayList<>();
    for (FlowNode node : nodes.reversed()) {
      if (isLeaf.test(node) || signatures.contains(node.signature())) {
        node.inputs().forEach(input -> signatures.add(input.signature()));
        upstream.add(node);
      }
    }
    return upstream;
  }

  static FlowNode getNode(List<FlowNode> nodes, String nodeId) {
    return nodes.stream().filter(node -> node.nodeId().equals(nodeId)).findFirst().orElseThrow();
  }

  @Nullable FlowNode findSuccessor(FlowNode earlier) {
    return successorsByNodeKey.get(earlier.nodeKey());
  }

  /** Returns the successor of {@code earlier} if both have a window. */
  @Nullable FlowNode findWindowSuccessor(FlowNode earlier) {
    FlowNode node = findSuccessor(earlier);
    return node != null && node.getLogic().hasWindow() && earlier.getLogic().hasWindow()
        ? node
        : null;
  }

  /** Returns the successors of the emitters downstream of {@code earlier}. */
  List<FlowNode> listContinuedEmitters(FlowNode earlier) {
    return listDownstream(earlierNodes, earlier::equals).stream()
        .filter(node -> node.kind() == NodeKind.EMITTER)
        .map(this::findSuccessor)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Several nodes can have one successor, as if a change merges the emitters of one sink. */
  private void pairNodes(BiPredicate<FlowNode, FlowNode> isSuccessor) {
    List<FlowNode> candidates = listUnpairedNodes();
    for (FlowNode earlier : earlierNodes) {
      successorsByNodeKey.computeIfAbsent(
          earlier.nodeKey(),
          _ ->
              candidates.stream()
                  .filter(node -> isSuccessor.test(node, earlier))
                  .findFirst()
                  .orElse(null));
    }
  }

  private List<FlowNode> listUnpairedNodes() {
    Set<FlowNode> pairedNodes = new HashSet<>(successorsByNodeKey.values());
    return currentNodes.stream().filter(node -> !pairedNodes.contains(node)).toList();
  }
}
