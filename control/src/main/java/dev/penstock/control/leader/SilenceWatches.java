package dev.penstock.control.leader;

import dev.penstock.core.Durations;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeLogic;
import dev.penstock.operator.Junction;
import dev.penstock.slice.SliceItem.SilenceWatch;
import java.util.HashMap;
import java.util.Map;

/** Finds the ingestors that have a {@code silence} downstream, once for each graph. */
final class SilenceWatches {
  private final Map<Long, Long> intervalsByIngestorKey = new HashMap<>();
  private Graph scannedGraph = Graph.EMPTY;

  @SuppressWarnings("ReferenceEquality") // A graph is immutable.
  SilenceWatch findWatch(Graph graph, GraphNode ingestor) {
    if (graph != scannedGraph) {
      scannedGraph = graph;
      intervalsByIngestorKey.clear();
      graph.listHoldingJunctions().forEach(this::addJunction);
    }
    // A removed silence still reads the outages of its backlog.
    return new SilenceWatch(
        intervalsByIngestorKey.getOrDefault(ingestor.nodeKey(), 0L), ingestor.partitionCount());
  }

  private void addJunction(GraphNode junction) {
    NodeLogic.HoldingStep step = junction.getLogic().holdingStep();
    if (step != null && junction.getLogic().hasSilence()) {
      long intervalNanos =
          Junction.getHeartbeatIntervalNanos(
              Durations.parseNanos(step.properties().path("after").asString()).orElseThrow());
      for (long ingestorKey : scannedGraph.getFlows(junction.nodeId()).keySet()) {
        intervalsByIngestorKey.merge(ingestorKey, intervalNanos, Math::min);
      }
    }
  }
}
