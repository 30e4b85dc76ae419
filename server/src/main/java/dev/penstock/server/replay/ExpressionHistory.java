package dev.penstock.server.replay;

import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.PlanSummary;
import dev.penstock.operator.expression.ExpressionVersion;
import dev.penstock.server.response.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The {@link ExpressionVersion} that each junction has had, which no definition shows. Blocks;
 * confined to one thread.
 */
final class ExpressionHistory {
  private final ReplayContext context;

  /** By node id and the revision of a change, the version before that change. */
  private final Map<String, TreeMap<Long, Integer>> formerVersions = new HashMap<>();

  private final Map<String, Integer> currentVersions = new HashMap<>();

  ExpressionHistory(ReplayContext context) {
    this.context = context;
    for (FlowNode node : context.listNodes()) {
      currentVersions.put(
          node.nodeId(),
          ExpressionVersion.readFromLogic(GraphJson.MAPPER.readTree(node.logicJson())));
    }
  }

  void addChange(ChangeView change) {
    for (PlanSummary.NodeDiff diff : Objects.requireNonNull(change.plan()).diff()) {
      if (diff.beforeJson() != null) {
        formerVersions
            .computeIfAbsent(diff.node(), _ -> new TreeMap<>())
            .put(change.revision(), diff.beforeExpressionVersion());
      }
    }
  }

  /**
   * Returns the version of the junction that had {@code nodeId} at {@code revision}. All later
   * changes up to the replay's revision must have been added.
   */
  int findVersion(String nodeId, long revision) {
    TreeMap<Long, Integer> versions = formerVersions.get(nodeId);
    Map.Entry<Long, Integer> former = versions == null ? null : versions.higherEntry(revision);
    return former != null
        ? former.getValue()
        : currentVersions.computeIfAbsent(nodeId, this::readCurrentVersion);
  }

  private int readCurrentVersion(String nodeId) {
    return context
        .callWithRetries(() ->
            Futures.awaitIfFound(
                context.services.control().getNodeFlows(nodeId, NodeKind.JUNCTION)))
        .map(flows -> flows.node().expressionVersion())
        .orElse(ExpressionVersion.CURRENT);
  }
}
