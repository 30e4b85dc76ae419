package dev.penstock.repair;

import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Selects from the node versions of one ingestor, each of which follows its inputs. */
final class FlowPaths {
  private FlowPaths() {}

  /** Returns the node {@code nodeKey} and those that it reaches, in order. */
  static List<FlowNode> listDownstream(List<FlowNode> nodes, long nodeKey) {
    Set<String> signatures = new HashSet<>();
    List<FlowNode> downstream = new ArrayList<>();
    for (FlowNode node : nodes) {
      if (node.nodeKey() == nodeKey
          || node.inputs().stream().anyMatch(input -> signatures.contains(input.signature()))) {
        signatures.add(node.signature());
        downstream.add(node);
      }
    }
    return downstream;
  }

  /** Returns the log owners that evaluate the first of {@code downstream} themselves. */
  static List<FlowNode> listEvaluatingNodes(List<FlowNode> downstream) {
    Set<String> signatures = new HashSet<>(Set.of(downstream.getFirst().signature()));
    List<FlowNode> owners = new ArrayList<>();
    for (FlowNode node : downstream) {
      if (node.inputs().stream().anyMatch(input -> signatures.contains(input.signature()))) {
        if (node.ownsLog()) {
          owners.add(node);
        } else {
          signatures.add(node.signature());
        }
      }
    }
    return owners;
  }

  /** Returns {@code last} and the nodes that reach it, in order. */
  static List<FlowNode> listUpstream(List<FlowNode> nodes, FlowNode last) {
    Set<String> signatures = new HashSet<>(Set.of(last.signature()));
    for (FlowNode node : nodes.reversed()) {
      if (signatures.contains(node.signature())) {
        node.inputs().forEach(input -> signatures.add(input.signature()));
      }
    }
    return nodes.stream().filter(node -> signatures.contains(node.signature())).toList();
  }
}
