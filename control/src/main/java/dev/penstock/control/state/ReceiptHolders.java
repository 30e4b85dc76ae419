package dev.penstock.control.state;

import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The deleted ingestors whose logs are kept for their receipts. The next ingestor of the same name
 * copies those, so that a retry is not appended again after a deletion is reverted.
 */
public final class ReceiptHolders {
  /**
   * An ingestor that was deleted at {@code deletedNanos}, in epoch nanoseconds.
   *
   * @param forced whether an operator has forced its last barrier. No change waits for such a
   *     holder, and the ingestor named {@code nodeId} copies the receipts whenever its logs answer
   */
  public record ReceiptHolder(String nodeId, long ingestorKey, long deletedNanos, boolean forced) {}

  private final UpdateRecorder recorder;
  private final Map<Long, ReceiptHolder> holdersByKey = new LinkedHashMap<>();
  private final SetIndex<String, Long> forcedKeysById = new SetIndex<>();

  /** The holders that are not forced. */
  private final Map<String, ReceiptHolder> holdersById = new LinkedHashMap<>();

  ReceiptHolders(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  /** Returns the holders, oldest first. */
  public Collection<ReceiptHolder> getAll() {
    return Collections.unmodifiableCollection(holdersByKey.values());
  }

  public boolean contains(NodeRecord node) {
    return holdersByKey.containsKey(node.getKey());
  }

  /** Returns the forced holders whose receipts belong to the ingestor {@code nodeId}. */
  public Set<Long> getForcedKeys(String nodeId) {
    return forcedKeysById.get(nodeId);
  }

  @Nullable GraphNode findForcedSuccessor(long ingestorKey, Graph graph) {
    ReceiptHolder holder = holdersByKey.get(ingestorKey);
    return holder != null && holder.forced() ? graph.findNode(holder.nodeId()) : null;
  }

  /** Returns the holders that have the name of an ingestor which {@code edit} creates. */
  List<Long> findPredecessorKeys(GraphEdit edit) {
    return edit.nodes().stream()
        .filter(node -> node.node().kind() == NodeKind.INGESTOR)
        .map(node -> holdersById.get(node.node().nodeId()))
        .filter(Objects::nonNull)
        .map(ReceiptHolder::ingestorKey)
        .toList();
  }

  /**
   * Adds a node that has just been removed, if it is an ingestor without a successor in {@code
   * graph}.
   */
  void addIfNotReplaced(NodeRecord node, Graph graph, long deletedNanos) {
    GraphNode successor = graph.findNode(node.definition().nodeId());
    if (node.isIngestor() && (successor == null || successor.kind() != NodeKind.INGESTOR)) {
      add(new ReceiptHolder(node.definition().nodeId(), node.getKey(), deletedNanos, false));
    }
  }

  /** Adds a deleted ingestor under the name that {@code formerIdsById} gives its successor. */
  void addForced(NodeRecord node, Map<String, String> formerIdsById, long deletedNanos) {
    String formerId = node.definition().nodeId();
    String nodeId =
        formerIdsById.entrySet().stream()
            .filter(rename -> rename.getValue().equals(formerId))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(formerId);
    add(new ReceiptHolder(nodeId, node.getKey(), deletedNanos, true));
  }

  /** Makes the forced holders follow their renamed successors. */
  void renameForced(Map<String, String> formerIdsById) {
    List<ReceiptHolder> renamed = new ArrayList<>();
    formerIdsById.forEach((nodeId, formerId) -> {
      for (long key : List.copyOf(forcedKeysById.get(formerId))) {

        long deletedNanos = Objects.requireNonNull(holdersByKey.get(key)).deletedNanos();
        renamed.add(new ReceiptHolder(nodeId, key, deletedNanos, true));
      }
    });
    renamed.forEach(this::add);
  }

  void add(ReceiptHolder holder) {
    recorder.recordUpdate(() -> new TableUpdate.SetReceiptHolder(holder.ingestorKey(), holder));
    ReceiptHolder replaced = holdersByKey.get(holder.ingestorKey());
    if (replaced != null) {
      forcedKeysById.update(replaced.nodeId(), replaced.ingestorKey(), false);
    }
    if (holder.forced()) {
      forcedKeysById.update(holder.nodeId(), holder.ingestorKey(), true);
    } else {
      ReceiptHolder previous = holdersById.put(holder.nodeId(), holder);
      if (previous != null) {
        holdersByKey.remove(previous.ingestorKey());
      }
    }
    holdersByKey.put(holder.ingestorKey(), holder);
  }

  void remove(NodeRecord node) {
    ReceiptHolder holder = holdersByKey.remove(node.getKey());
    if (holder != null) {
      recorder.recordUpdate(() -> new TableUpdate.SetReceiptHolder(node.getKey(), null));
      holdersById.remove(holder.nodeId(), holder);
      forcedKeysById.update(holder.nodeId(), holder.ingestorKey(), false);
    }
  }
}
