package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The tasks that a repair restarts: those of its node and, for a stateless junction, those of the
 * nodes that evaluate it. Blocks; confined to one thread.
 */
final class RepairedTasks {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final RepairServices services;
  private final NodeFlows flows;
  private final Map<Long, NodePlacement> nodesByKey = new HashMap<>();

  RepairedTasks(RepairServices services, NodeFlows flows) {
    this.services = services;
    this.flows = flows;
    Set<Long> nodeKeys = new HashSet<>(flows.getNodeKeys());
    nodeKeys.addAll(flows.readerKeys());
    awaitResult(services.control().listNodes()).stream()
        .filter(node -> nodeKeys.contains(node.nodeKey()))
        .forEach(node -> nodesByKey.put(node.nodeKey(), node));
  }

  /** Returns a lower bound of the revisions of the records that the tasks have not finished. */
  long findFirstRevision() {
    return new InputCursors(services.inspector(), flows).findFirstRevision(nodesByKey.keySet());
  }

  /**
   * Waits until the input logs refuse the tasks' earlier generations, or for {@link #TIMEOUT}.
   * Until then, a task that is cut off from the leader can still finish the backlog with its
   * earlier logic.
   */
  void awaitFences() {
    pollUntil(() ->
        new InputCursors(services.inspector(), flows)
            .listCursors(nodesByKey.keySet()).stream().allMatch(this::isFenced));
  }

  private boolean isFenced(InputCursors.Cursor cursor) {
    long partitionId = cursor.getKey().partitionId();
    List<NodePlacement.Instance> instances =
        Objects.requireNonNull(nodesByKey.get(cursor.getKey().nodeKey())).instances();
    int index = (int) (partitionId - FlowNode.getNodeKey(partitionId)) % instances.size();
    Inspector.CursorRange range = cursor.backlog().range();
    // The first generation sets no fence.
    return range == null || Math.max(range.generation(), 1) >= instances.get(index).generation();
  }

  /** Returns whether {@code condition} has become true within {@link #TIMEOUT}. */
  private static boolean pollUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Futures.awaitDelay(POLL_INTERVAL);
    }
    return true;
  }
}
