package dev.penstock.control.leader;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.StateParent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows the junctions that copy the state of their former logs, and then releases those. */
final class StateImports {
  /** The share of a whole state, of which every count of logs up to 16 gives a whole number. */
  private static final long WHOLE_SHARE = 720_720;

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private final SetMultimap<Long, Long> finishedLogIdsByChild = LinkedHashMultimap.create();
  private boolean isProposing;

  StateImports(LeaderContext context, ServerHealth health) {
    this.context = context;
    this.health = health;
    state = context.state;
  }

  void handleImport(long logId) {
    finishedLogIdsByChild.put(FlowNode.getNodeKey(logId), logId);
  }

  /** Proposes every release that is due, in one entry. */
  void releaseParents() {
    finishedLogIdsByChild.keySet().removeIf(key -> findParent(key) == null);
    List<Long> parentKeys =
        finishedLogIdsByChild.keySet().stream()
            .map(state::getNode)
            .filter(
                child -> finishedLogIdsByChild.get(child.getKey()).size() == child.instanceCount())
            .map(child -> child.definition().getParentKey())
            .toList();
    if (!parentKeys.isEmpty()) {
      proposeCommand(new Command.ReleaseState(parentKeys));
    }
  }

  /**
   * Moves a log that has no memory to finish its copy, because its server also holds the parent or
   * other logs of the junction. Each move lowers the larger share of the junction's state on the
   * two servers, so the moves end.
   */
  void moveStalledLog(long logId) {
    Assignment log = state.getAssignments().find(logId);
    if (log == null || state.isPinned(logId) || !getTarget(log).equals(log.primary())) {
      return;
    }
    long nodeKey = FlowNode.getNodeKey(logId);
    Map<String, Long> shares = new HashMap<>();
    addShares(nodeKey, shares);
    long remainingShare =
        shares.getOrDefault(log.primary(), 0L)
            - WHOLE_SHARE / state.getNode(nodeKey).instanceCount();
    state
        .streamRing(log.primary())
        .filter(server ->
            health.isAvailable(server) && shares.getOrDefault(server, 0L) < remainingShare)
        .min(
            Comparator.<String>comparingLong(server -> shares.getOrDefault(server, 0L))
                .thenComparing(server -> !log.members().replicas().contains(server)))
        .ifPresent(server ->
            proposeCommand(new Command.Reassign(Map.of(), List.of(log.withPreferred(server)))));
  }

  /** Adds how much each server has, or is about to have, of the state and of its earlier copies. */
  private void addShares(long nodeKey, Map<String, Long> shares) {
    List<Assignment> logs = state.getInstances(nodeKey);
    logs.forEach(log -> shares.merge(getTarget(log), WHOLE_SHARE / logs.size(), Long::sum));
    StateParent parent = findParent(nodeKey);
    if (parent != null) {
      addShares(parent.nodeKey(), shares);
    }
  }

  private @Nullable StateParent findParent(long childKey) {
    NodeRecord child = state.findNode(childKey);
    return child == null ? null : state.findStateParent(child);
  }

  private String getTarget(Assignment log) {
    String preferred = log.preferred();
    return preferred != null && health.isAvailable(preferred) ? preferred : log.primary();
  }

  private void proposeCommand(Command command) {
    if (!isProposing) {
      isProposing = true;
      context.propose(command, () -> isProposing = false);
    }
  }
}
