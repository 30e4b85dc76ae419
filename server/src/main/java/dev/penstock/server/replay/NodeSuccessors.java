package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.graph.PlanSummary;
import dev.penstock.server.response.HttpProblem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Follows nodes through the changes after a revision. It blocks, and is confined to one thread. */
final class NodeSuccessors {
  private static final int PAGE_SIZE = 100;

  private final ControlClient control;
  private final long oldestRevision;
  private final Map<Long, String> idsByKey = new HashMap<>();
  private final Map<String, NavigableMap<Long, PlanSummary>> plansByNodeId = new HashMap<>();

  /** Creates an instance for revisions from {@code oldestRevision} on. */
  NodeSuccessors(ControlClient control, long oldestRevision) {
    this.control = control;
    this.oldestRevision = oldestRevision;
    awaitResult(control.listNodes()).stream()
        .filter(node -> !node.removed())
        .forEach(node -> idsByKey.put(node.nodeKey(), node.nodeId()));
  }

  /**
   * Returns the id of the node with {@code nodeKey}. If the graph has none, it follows {@code
   * nodeId}.
   */
  String findCurrentId(long nodeKey, String nodeId, long revision) {
    return Objects.requireNonNullElseGet(
        idsByKey.get(nodeKey), () -> findCurrentId(nodeId, revision));
  }

  /** Returns the last id of the node that had {@code nodeId} at {@code revision}. */
  private String findCurrentId(String nodeId, long revision) {
    boolean hadHolder = false;
    for (Map.Entry<Long, PlanSummary> change : readPlans(nodeId, revision).entrySet()) {
      String newId = change.getValue().invertRenames().get(nodeId);
      if (newId != null) {
        return findCurrentId(newId, change.getKey());
      }
      hadHolder |=
          change.getValue().diff().stream()
              .anyMatch(diff -> diff.node().equals(nodeId) && diff.beforeJson() != null);
      if (hadHolder && change.getValue().renames().containsKey(nodeId)) {
        throw new HttpProblem(
            409,
            "Cannot replay: the node that wrote these dead letters is removed, and revision %d has given the name %s to another one"
                .formatted(change.getKey(), nodeId));
      }
    }
    return nodeId;
  }

  /** Returns whether a change after {@code revision} has added or replaced the node. */
  boolean isCreatedAfter(String nodeId, long revision) {
    return readPlans(nodeId, revision).values().stream()
        .flatMap(plan -> plan.diff().stream())
        .anyMatch(diff -> diff.node().equals(nodeId) && diff.action() != PlanSummary.Action.EDIT);
  }

  private NavigableMap<Long, PlanSummary> readPlans(String nodeId, long revision) {
    return plansByNodeId.computeIfAbsent(nodeId, this::searchPlans).tailMap(revision, false);
  }

  private NavigableMap<Long, PlanSummary> searchPlans(String nodeId) {
    NavigableMap<Long, PlanSummary> plans = new TreeMap<>();
    HistoryFilter filter = new HistoryFilter(List.of(), List.of(nodeId), "");
    long before = Long.MAX_VALUE;
    while (before > oldestRevision) {
      List<ChangeView> page = awaitResult(control.searchHistory(before, PAGE_SIZE, filter));
      page.forEach(change -> plans.put(change.revision(), Objects.requireNonNull(change.plan())));
      before = page.isEmpty() ? 0 : page.getLast().revision();
    }
    return plans;
  }
}
