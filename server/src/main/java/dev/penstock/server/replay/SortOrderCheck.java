package dev.penstock.server.replay;

import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds a record that is too old for a {@code sort} with several inputs or behind a keyed relay.
 * The live sort accepted it if its release still waited for another partition.
 */
final class SortOrderCheck {
  private static final String TOO_OLD_ERROR = "the sort has already released";

  private final ReplayContext context;
  private final List<FlowNode> waitingSorts;

  /** Whether a record from before the range can affect an output in it. */
  private final boolean hasLaterState;

  /** The records from this revision on affect no output of the replay. */
  private final long endRevision;

  SortOrderCheck(ReplayContext context) {
    this.context = context;
    Set<Long> waitingKeys = ScratchJunctions.findWaitingKeys(context.flows.flows());
    waitingSorts =
        context.listNodes().stream()
            .filter(node -> node.getLogic().hasSort() && waitingKeys.contains(node.nodeKey()))
            .toList();
    hasLaterState =
        context.listStatefulNodes().stream()
            .dropWhile(node -> !waitingSorts.contains(node))
            .anyMatch(node -> node.getLogic().hasLaterState() || !waitingSorts.contains(node));
    endRevision =
        hasLaterState || LaterCorrections.isNeeded(context)
            ? Long.MAX_VALUE
            : context.request.beforeRevision();
  }

  void checkOutputs(Map<Long, Junction.Output> outputs, boolean hasReachedRange) {
    for (FlowNode sort : waitingSorts) {
      Junction.Output output = outputs.get(sort.nodeKey());
      if (output != null
          && (hasReachedRange || hasLaterState)
          && output.failures().stream()
              .anyMatch(failure ->
                  failure.error().contains(TOO_OLD_ERROR) && failure.revision() < endRevision)) {
        context.reportGap(
            "A record is too old for the sort of %s in the replay. The live junction accepted it if another input or partition was behind, which no log stores"
                .formatted(sort.nodeId()));
      }
    }
  }
}
