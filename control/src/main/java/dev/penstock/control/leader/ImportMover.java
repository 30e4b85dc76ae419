package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.graph.FlowNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Moves a junction's log that cannot finish copying its parent's state, because its server also
 * holds the parent or other logs of the junction. Each move lowers the largest share of the
 * junction's state on the two servers, so the moves end.
 */
final class ImportMover {
  /** The share of a whole state, of which every count of logs up to 16 gives a whole number. */
  private static final long WHOLE_SHARE = 720_720;

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private boolean isProposing;

  ImportMover(LeaderContext context, ServerHealth health) {
    this.context = context;
    this.health = health;
    state = context.state;
  }

  void moveLog(long logId) {
    Assignment log = state.getAssignments().find(logId);
    if (isProposing
        || log == null
        || state.isPinned(logId)
        || !getTarget(log).equals(log.primary())) {
      return;
    }
    NodeRecord node = state.getNode(FlowNode.getNodeKey(logId));
    Map<String, Long> shares = sumShares(node.definition().getRootKey());
    long remainingShare =
        shares.getOrDefault(log.primary(), 0L) - WHOLE_SHARE / node.instanceCount();
    state
        .streamRing(log.primary())
        .filter(server ->
            health.isAvailable(server) && shares.getOrDefault(server, 0L) < remainingShare)
        .min(
            Comparator.<String>comparingLong(server -> shares.getOrDefault(server, 0L))
                .thenComparing(server -> !log.members().replicas().contains(server)))
        .ifPresent(server -> {
          isProposing = true;
          context.propose(
              new Command.Reassign(Map.of(), List.of(log.withPreferred(server))),
              () -> isProposing = false);
        });
  }

  /** Returns how much each server has, or is about to have, of the state that is being copied. */
  private Map<String, Long> sumShares(long rootKey) {
    Map<String, Long> shares = new HashMap<>();
    state.getParents().getByRoot(rootKey).stream()
        .filter(parent -> parent.state() != null)
        .flatMap(parent -> Stream.of(parent.nodeKey(), parent.childKey()))
        .distinct()
        .map(state::getInstances)
        .forEach(logs ->
            logs.forEach(
                log -> shares.merge(getTarget(log), WHOLE_SHARE / logs.size(), Long::sum)));
    return shares;
  }

  private String getTarget(Assignment log) {
    String preferred = log.preferred();
    return preferred != null && health.isAvailable(preferred) ? preferred : log.primary();
  }
}
