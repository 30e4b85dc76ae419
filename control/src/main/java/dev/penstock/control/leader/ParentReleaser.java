package dev.penstock.control.leader;

import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.RetainedParents;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.Retention;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Releases the logs of {@link RetainedParents} once no replay may need them. */
final class ParentReleaser {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  // Each log has a cost, so these bound the parents of an ingestor without a retention.
  private static final long BEST_EFFORT_NANOS = TimeUnit.DAYS.toNanos(7);
  private static final int BEST_EFFORT_COUNT = 4;

  private final LeaderContext context;
  private final ControlState state;
  private final HolderAges ages;

  ParentReleaser(LeaderContext context, HolderAges ages) {
    this.context = context;
    this.ages = ages;
    state = context.state;
  }

  void scheduleCheck() {
    context.schedule(CHECK_INTERVAL_NANOS, this::releaseParents);
  }

  private void releaseParents() {
    List<Long> keys =
        state.getNodes().stream()
            .filter(
                node -> node.removed() && node.isIngestor() && state.isUnused(node) && isDue(node))
            .map(NodeRecord::getKey)
            .toList();
    if (keys.isEmpty()) {
      scheduleCheck();
    } else {
      context.propose(new Command.ReleaseParents(keys), this::scheduleCheck);
    }
  }

  /** A parent's age counts from when this process first saw it unused, after its last record. */
  private boolean isDue(NodeRecord parent) {
    GraphNode current = RetainedParents.findDescendant(state, parent);
    return (current == null && parent.succession() == null)
        || ages.getUnusedNanos(parent.getKey())
            >= Retention.findNanos(RetainedParents.getDefinitionJson(state, parent))
                .orElse(
                    current != null && countLaterLayouts(parent, current) < BEST_EFFORT_COUNT
                        ? BEST_EFFORT_NANOS
                        : 0);
  }

  /**
   * Counts the former layouts of {@code current} and its predecessors that follow {@code parent}.
   */
  private int countLaterLayouts(NodeRecord parent, GraphNode current) {
    return parent.succession() == null
        ? current.formerKeys().indexOf(parent.getKey())
        : current.formerKeys().size()
            + RetainedParents.listPredecessors(state, current.nodeId()).reversed().indexOf(parent);
  }
}
