package dev.penstock.control.state;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.Retention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that stay for replays: those that an ingestor had before an edit of their count,
 * and those of a deleted ingestor, which its rename or the next ingestor with its id continues.
 */
public final class RetainedParents {
  private RetainedParents() {}

  /** Returns the ingestor in the graph that descends from {@code node}, or null. */
  public static @Nullable GraphNode findDescendant(ControlState state, NodeRecord node) {
    if (!node.removed() || !node.isIngestor()) {
      return null;
    }
    GraphNode current = state.graph.findNode(getOwnerId(node));
    return current != null
            && current.kind() == NodeKind.INGESTOR
            && (node.succession() != null || current.formerKeys().contains(node.getKey()))
        ? current
        : null;
  }

  /** Returns whether only the end of its retention releases {@code node}. */
  static boolean isRetained(ControlState state, NodeRecord node) {
    return findDescendant(state, node) != null
        || (node.succession() != null
            && Retention.findNanos(getDefinitionJson(state, node)).orElse(0) > 0);
  }

  /**
   * Returns the node's definition, for a parent with its descendant's {@code retention}. A deleted
   * ingestor keeps its own unless a descendant states one.
   */
  public static String getDefinitionJson(ControlState state, NodeRecord node) {
    GraphNode current = findDescendant(state, node);
    String ownJson = node.definition().definitionJson();
    NodeRecord.Succession succession = node.succession();
    if (succession != null
        && (current == null || Retention.findNanos(current.definitionJson()).isEmpty())) {
      return Retention.copySetting(succession.retentionJson(), ownJson);
    }
    return current == null ? ownJson : Retention.copySetting(current.definitionJson(), ownJson);
  }

  /**
   * Returns the records of the deleted ingestors that {@code ingestorId} continues, oldest first.
   */
  public static List<NodeRecord> listPredecessors(ControlState state, String ingestorId) {
    return state.getNodes().stream()
        .filter(node -> node.succession() != null && getOwnerId(node).equals(ingestorId))
        .sorted(
            Comparator.comparingLong(
                    (NodeRecord node) -> Objects.requireNonNull(node.succession()).revision())
                .thenComparingLong(NodeRecord::getKey))
        .toList();
  }

  /**
   * Returns the records whose succession the committed change {@code revision} alters.
   *
   * @param formerIds the former id of each node that it renames
   */
  static List<NodeRecord> applyChange(
      ControlState state, List<Long> removedKeys, Map<String, String> formerIds, long revision) {
    Map<String, GraphNode> deletedById = new HashMap<>();
    for (long key : removedKeys) {
      NodeRecord node = state.getNode(key);
      if (node.isIngestor() && findDescendant(state, node) == null) {
        deletedById.put(node.definition().nodeId(), node.definition());
      }
    }
    if (deletedById.isEmpty()) {
      return List.of();
    }
    // A node that a rename gives this id has other records than the id's earlier ingestors.
    Map<String, String> successorIds = new HashMap<>();
    formerIds.keySet().forEach(newId -> successorIds.put(newId, ""));
    formerIds.forEach((newId, formerId) -> successorIds.put(formerId, newId));
    List<NodeRecord> changed = new ArrayList<>();
    for (NodeRecord node : state.getNodes()) {
      String ownerId = getOwnerId(node);
      String successorId = successorIds.getOrDefault(ownerId, ownerId);
      GraphNode deleted = deletedById.get(ownerId);
      NodeRecord.Succession earlier = node.succession();
      if (earlier != null && !successorId.equals(ownerId)) {
        changed.add(
            node.withSuccession(
                new NodeRecord.Succession(
                    successorId, earlier.revision(), earlier.retentionJson())));
      } else if (earlier == null
          && deleted != null
          && (deleted.nodeKey() == node.getKey() || deleted.formerKeys().contains(node.getKey()))) {
        changed.add(
            node.withSuccession(
                new NodeRecord.Succession(
                    successorId, revision, Retention.copySetting(deleted.definitionJson(), "{}"))));
      }
    }
    return changed;
  }

  /** Returns the layouts of an ingestor that still have logs, oldest first. */
  public static List<FlowGraph.Layout> listLayouts(
      ControlState state, long ingestorKey, boolean includesPredecessors) {
    GraphNode ingestor = state.getNode(ingestorKey).definition();
    return Stream.concat(
            includesPredecessors
                ? listPredecessors(state, ingestor.nodeId()).stream()
                : Stream.empty(),
            Stream.concat(ingestor.formerKeys().reversed().stream(), Stream.of(ingestorKey))
                .flatMap(key -> Stream.ofNullable(state.findNode(key))))
        .map(node -> createLayout(state, node))
        .toList();
  }

  private static String getOwnerId(NodeRecord node) {
    NodeRecord.Succession succession = node.succession();
    return succession == null ? node.definition().nodeId() : succession.successorId();
  }

  private static FlowGraph.Layout createLayout(ControlState state, NodeRecord node) {
    long parentKey = node.definition().getParentKey();
    NodeRecord.Succession succession = node.succession();
    return new FlowGraph.Layout(
        state.getInstances(node.getKey()).stream()
            .map(log -> new FlowGraph.Partition(log.getLocation(), log.members().replicas()))
            .toList(),
        parentKey != 0 && state.findNode(parentKey) == null,
        succession == null ? null : node.definition().nodeId(),
        succession == null ? 0 : succession.revision());
  }
}
