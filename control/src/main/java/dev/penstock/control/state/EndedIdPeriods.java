package dev.penstock.control.state;

import com.google.common.collect.Iterables;
import dev.penstock.control.api.IdPeriod;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowSuffixes;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The id suffixes that one change replaces. */
public record EndedIdPeriods(List<IdPeriod> periods) {
  /** Compares the flows in scope, by ingestor and by stream, for the change to {@code revision}. */
  public static EndedIdPeriods compareFlows(
      Graph before, Graph.Transition transition, long revision) {
    List<IdPeriod> periods = new ArrayList<>();
    Graph after = transition.graph();
    Set<FlowId> visitedIds = new HashSet<>();
    for (FlowChange change :
        Iterables.concat(transition.flowChanges(), transition.streamChanges())) {
      FlowId id = new FlowId(change.nodeKey(), change.ingestorKey());
      if (!visitedIds.add(id)) {
        continue;
      }
      IdPeriod old = describeFlow(before, id, revision);
      IdPeriod next = describeFlow(after, id, revision);
      if (!Objects.equals(old.destination(), next.destination())
          || !old.suffixes().equals(next.suffixes())) {
        periods.add(old);
      }
    }
    return new EndedIdPeriods(List.copyOf(periods));
  }

  /** Returns the same periods for a change that is rebased to {@code revision}. */
  public EndedIdPeriods withRevision(long revision) {
    return new EndedIdPeriods(periods.stream().map(old -> old.withEnd(revision)).toList());
  }

  static IdPeriod describeFlow(Graph graph, FlowId id, long beforeRevision) {
    GraphNode node = graph.findNodeByKey(id.nodeKey());
    Flow flow = node == null ? null : findFlow(graph, node, id);
    return new IdPeriod(
        id.nodeKey(),
        id.ingestorKey(),
        beforeRevision,
        flow == null ? null : flow.getNode().destination(),
        flow == null ? FlowSuffixes.NONE : FlowSuffixes.of(flow),
        node == null ? null : node.nodeId(),
        false,
        false);
  }

  private static @Nullable Flow findFlow(Graph graph, GraphNode node, FlowId id) {
    Flow flow = graph.getFlows(node.nodeId()).get(id.ingestorKey());
    return flow != null ? flow : graph.getStreamFlows(node.nodeId()).get(id.ingestorKey());
  }
}
