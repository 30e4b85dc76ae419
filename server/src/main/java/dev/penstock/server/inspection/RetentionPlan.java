package dev.penstock.server.inspection;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.Retention;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds a change's effects on the retained records. Blocks. */
public final class RetentionPlan {
  private RetentionPlan() {}

  /** Adds {@code warnings} and {@code deletedHistories}. Most changes need no request for that. */
  public static void putEffects(
      ObjectNode document,
      ControlClient control,
      Inspector inspector,
      List<Operation> operations,
      List<PlanSummary.NodeDiff> diff,
      Collection<String> renamedIds) {
    Map<String, Long> nanosByNode = new TreeMap<>();
    for (Operation operation : operations) {
      if (operation instanceof Operation.Put put) {
        nanosByNode.put(put.nodeId(), Retention.findNanos(put.definitionJson()).orElse(-1));
      }
    }
    Map<String, Long> nanosByDeletedNode = findDeletedIngestors(diff);
    nanosByDeletedNode.keySet().removeAll(renamedIds);
    ArrayNode warnings = document.putArray("warnings");
    ArrayNode deletedHistories = document.putArray("deletedHistories");
    if (nanosByDeletedNode.isEmpty()
        && nanosByNode.values().stream().allMatch(nanos -> nanos < 0)) {
      return;
    }
    RetentionReport report =
        new RetentionReport(sampleDataServers(control, inspector), nanosByNode);
    report.listPlanWarnings().forEach(warnings::add);
    nanosByDeletedNode.forEach((nodeId, nanos) -> {
      report.describeDeletion(nodeId).ifPresent(warnings::add);
      if (nanos > 0) {
        deletedHistories.add(nodeId);
      }
    });
  }

  /** Asks every data server that is not down. */
  public static ClusterSample sampleDataServers(ControlClient control, Inspector inspector) {
    Stream<String> servers =
        awaitResult(control.getCluster()).servers().stream()
            .filter(server -> server.info().data() && server.state() != ClusterView.State.DOWN)
            .map(server -> server.info().name());
    return new ClusterSample(inspector, servers, List.of());
  }

  /**
   * Returns the {@code retention}, or -1, of each ingestor whose id the change leaves without one.
   */
  private static Map<String, Long> findDeletedIngestors(List<PlanSummary.NodeDiff> diff) {
    Map<String, Long> nanosByNode = new TreeMap<>();
    for (PlanSummary.NodeDiff node : diff) {
      String beforeJson = node.beforeJson();
      if (beforeJson != null
          && (node.afterJson() == null || !Retention.isIngestor(node.afterJson()))
          && Retention.isIngestor(beforeJson)) {
        nanosByNode.put(node.node(), Retention.findNanos(beforeJson).orElse(-1));
      }
    }
    return nanosByNode;
  }
}
