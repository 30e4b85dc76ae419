package dev.penstock.server.repair;

import static dev.penstock.server.response.Futures.awaitResult;

import com.google.common.collect.Maps;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Claim;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.InputCursors;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The tasks that a repair restarts: those of its node and, for a stateless junction, those of the
 * nodes that evaluate it. Blocks; confined to one thread.
 */
public final class RepairedTasks {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterServices services;
  private final NodeFlows flows;
  private final Map<Long, NodePlacement> nodesByKey = new HashMap<>();

  public RepairedTasks(ClusterServices services, NodeFlows flows) {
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
   * Makes the input logs refuse the tasks' earlier generations, whether or not the new tasks have
   * started. Until then, a task that is cut off from the leader can still finish the backlog with
   * its earlier logic. Returns false if a log has not confirmed that within {@link #TIMEOUT}.
   */
  public boolean commitFences() {
    return pollUntil(this::tryCommitFences, TIMEOUT);
  }

  private boolean tryCommitFences() {
    InputCursors cursors = new InputCursors(services.inspector(), flows);
    Map<SliceItem.Location, Set<Claim>> claimsByLog = new HashMap<>();
    for (InputCursors.Cursor cursor : cursors.listCursors(nodesByKey.keySet())) {
      // A server of release 0.2.0 reports no range, and has no durable fence.
      if (cursor.backlog().range() != null) {
        claimsByLog
            .computeIfAbsent(cursor.log(), _ -> new HashSet<>())
            .add(createClaim(cursor.getKey()));
      }
    }
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    claimsByLog.forEach((log, claims) ->
        outcomes.add(
            services
                .inspector()
                .fenceCursors(log.primary(), log.logId(), List.copyOf(claims))
                .handle((_, failure) -> failure == null)));
    return outcomes.stream().allMatch(CompletableFuture::join) && cursors.isComplete();
  }

  Set<Long> getLogOwnerKeys() {
    return Maps.filterValues(nodesByKey, NodePlacement::ownsLog).keySet();
  }

  List<Inspector.LaneProgress> readHeldLanes() {
    ClusterSample sample =
        new ClusterSample(services.inspector(), List.copyOf(nodesByKey.values()), List.of());
    List<Inspector.LaneProgress> lanes = new ArrayList<>();
    for (NodePlacement node : nodesByKey.values()) {
      for (int index = 0; index < node.instances().size(); index++) {
        Inspector.TaskStatus task =
            sample.findTask(node.instances().get(index).primary(), node.nodeKey() + index);
        if (task != null) {
          lanes.addAll(task.heldLanes());
        }
      }
    }
    return lanes;
  }

  private Claim createClaim(CursorKey cursor) {
    long partitionId = cursor.partitionId();
    List<NodePlacement.Instance> instances =
        Objects.requireNonNull(nodesByKey.get(cursor.nodeKey())).instances();
    int index = (int) (partitionId - FlowNode.getNodeKey(partitionId)) % instances.size();
    return new Claim(
        new CursorKey(cursor.nodeKey(), partitionId, 0), instances.get(index).generation());
  }

  /** Returns whether {@code condition} has become true within {@code timeout}. */
  static boolean pollUntil(BooleanSupplier condition, Duration timeout) {
    BlockingRuntime runtime = BlockingRuntime.getCurrent();
    long deadlineNanos = runtime.getMonotonicNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (runtime.getMonotonicNanos() - deadlineNanos > 0) {
        return false;
      }
      Futures.awaitDelay(POLL_INTERVAL);
    }
    return true;
  }
}
