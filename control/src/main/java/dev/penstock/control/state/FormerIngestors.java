package dev.penstock.control.state;

import dev.penstock.graph.Flow;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the ingestors that have left a junction's stream, in its unretired segments. */
public final class FormerIngestors {
  private FormerIngestors() {}

  /**
   * Returns whether a segment of the stream of {@code sort} has an ingestor that a later segment or
   * {@code graph} lacks. One that has its id again can be another ingestor.
   */
  public static boolean hasUnretiredRecords(ControlState state, Graph graph, GraphNode sort) {
    Set<String> connectedIds =
        graph.getFlows(sort.nodeId()).values().stream()
            .map(Flow::getIngestorId)
            .collect(Collectors.toSet());
    return state.flows.getIdsByIngestor(sort.nodeKey()).stream()
        .anyMatch(id -> losesIngestor(state, state.flows.get(id), connectedIds));
  }

  private static boolean losesIngestor(
      ControlState state, FlowRecord flow, Set<String> connectedIds) {
    Set<String> laterIds = connectedIds;
    for (FlowRecord.Segment segment : flow.segments().reversed()) {
      if (segment.isClosed()) {
        Set<String> ids =
            segment.version().upstreamIngestorIds().stream()
                .map(id -> state.history.findCurrentId(id, segment.openRevision()))
                .collect(Collectors.toSet());
        if (!laterIds.containsAll(ids)) {
          return true;
        }
        laterIds = ids;
      }
    }
    return false;
  }
}
