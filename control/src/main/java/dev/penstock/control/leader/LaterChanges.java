package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.state.ChangeHistory;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.PlanSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes that were committed after a request's author read the graph. It checks the request's
 * preconditions against them, on any thread, and names the changes that caused a conflict.
 */
final class LaterChanges {
  /** How many changes are searched for the cause of a stale plan that has no base revision. */
  private static final int RECENT_CHANGE_COUNT = 100;

  private static final int MAX_LISTED_CHANGE_COUNT = 3;
  private static final int MAX_LISTED_NODE_COUNT = 5;
  private static final int MAX_MESSAGE_LENGTH = 100;

  private final ChangeRequest request;
  private final long revision;
  private final List<ChangeRecord> changes;
  private final @Nullable ChangeView revertedChange;

  LaterChanges(ChangeRequest request, ChangeHistory history) {
    this.request = request;
    revision = history.getRevision();
    revertedChange = GuardReverts.findRevertedChange(history, request);
    long recentRevision = request.planHash() == null ? revision : revision - RECENT_CHANGE_COUNT;
    changes =
        history.copyCommittedAfter(
            Objects.requireNonNullElse(request.baseRevision(), recentRevision));
  }

  boolean isGuardRevert() {
    return revertedChange != null;
  }

  /** Returns why the request's base revision does not permit it on {@code plannedRevision}. */
  @Nullable String findBaseConflict(long plannedRevision) {
    Long baseRevision = request.baseRevision();
    if (baseRevision == null || baseRevision == plannedRevision) {
      return null;
    }
    Set<String> names = new HashSet<>(request.dependsOn());
    String edits =
        describeEdits(nodeId ->
            names.isEmpty()
                || names.contains(nodeId)
                || names.contains(NodeIds.getPipeline(nodeId)));
    // The history lacks the changes that have expired, and those that are only proposed.
    boolean isComplete = plannedRevision == revision && baseRevision + changes.size() == revision;
    return isComplete && edits.isEmpty() && !names.isEmpty()
        ? null
        : "The graph has changed: baseRevision=%d, currentRevision=%d.%s"
            .formatted(baseRevision, plannedRevision, edits);
  }

  /** Returns why the request's plan hash, or its guard, does not permit {@code plan}. */
  @Nullable String findPlanConflict(PlanSummary plan) {
    if (revertedChange != null) {
      return GuardReverts.findForeignDiscard(revertedChange, plan);
    }
    if (request.planHash() == null || request.planHash().equals(plan.planHash())) {
      return null;
    }
    Set<String> pipelines = new HashSet<>(plan.pipelines());
    plan.diff().forEach(diff -> pipelines.add(NodeIds.getPipeline(diff.node())));
    plan.gates()
        .forEach(gate -> gate.ingestors().forEach(id -> pipelines.add(NodeIds.getPipeline(id))));
    String edits = describeEdits(nodeId -> pipelines.contains(NodeIds.getPipeline(nodeId)));
    return "The change's diff or scope differs from its plan, so plan it again."
        + (edits.isEmpty() ? describeEdits(_ -> true) : edits);
  }

  /** Returns a sentence for each of the newest changes that edited a relevant node. */
  private String describeEdits(Predicate<String> isRelevant) {
    List<String> sentences = new ArrayList<>();
    for (ChangeRecord change : changes.reversed()) {
      List<String> nodeIds =
          Objects.requireNonNull(change.view().plan()).diff().stream()
              .map(PlanSummary.NodeDiff::node)
              .filter(isRelevant)
              .toList();
      if (nodeIds.isEmpty()) {
        continue;
      }
      if (sentences.size() == MAX_LISTED_CHANGE_COUNT) {
        sentences.add(" The history has more such changes.");
        break;
      }
      sentences.add(describeEdit(change.view(), nodeIds));
    }
    return String.join("", sentences);
  }

  private static String describeEdit(ChangeView change, List<String> nodeIds) {
    int omittedCount = nodeIds.size() - MAX_LISTED_NODE_COUNT;
    String message = change.message();
    return " In revision %d, %s changed %s%s%s."
        .formatted(
            change.revision(),
            change.author(),
            String.join(", ", nodeIds.subList(0, Math.min(nodeIds.size(), MAX_LISTED_NODE_COUNT))),
            omittedCount > 0 ? " and " + omittedCount + " more nodes" : "",
            message.isEmpty() || message.length() > MAX_MESSAGE_LENGTH
                ? ""
                : " (\"" + message + "\")");
  }
}
