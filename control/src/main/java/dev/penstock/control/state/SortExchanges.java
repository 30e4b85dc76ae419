package dev.penstock.control.state;

import com.google.common.collect.Sets;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.PlanResult;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a sort that takes keys over from another path to its sink, while it may hold records of
 * keys that have left it for another path. The two waits can form one of the {@link WaitCycles}.
 */
public final class SortExchanges {
  private final ControlState state;
  private final Graph base;
  private final PlanResult.Plan plan;
  private final PredecessorFinder finder;

  private SortExchanges(ControlState state, Graph base, PlanResult.Plan plan) {
    this.state = state;
    this.base = base;
    this.plan = plan;
    finder = new PredecessorFinder(state);
  }

  /** Describes such a sort of {@code plan}, which edits {@code base}, or returns null. */
  public static @Nullable String findConflict(
      ControlState state, Graph base, PlanResult.Plan plan) {
    SortExchanges exchanges = new SortExchanges(state, base, plan);
    for (FlowChange change : plan.transition().streamChanges()) {
      GraphNode sort = plan.graph().findNodeByKey(change.ingestorKey());
      FlowNode emitter = change.newNode();
      if (sort != null
          && sort.getLogic().hasSort()
          && emitter != null
          && emitter.destination() != null
          && exchanges.exchangesKeys(
              change, Objects.requireNonNull(OrderGroup.find(emitter, sort.nodeKey())))) {
        return "The sort in %s would take keys over from another path while it can hold records of keys that have left it, so the sink of %s would get all held records before the later ones, whatever their event times. Move keys in one direction at a time, each after the previous change has retired, or submit the change with a new id and allowReorder=true (--force)"
            .formatted(sort.nodeId(), change.nodeId());
      }
    }
    return null;
  }

  private boolean exchangesKeys(FlowChange change, OrderGroup group) {
    Set<String> before = Set.copyOf(GraphEdit.listUpstreamIngestors(base, group.ingestorKey()));
    Set<String> after =
        Set.copyOf(GraphEdit.listUpstreamIngestors(plan.graph(), group.ingestorKey()));
    Set<String> lostIds = Sets.difference(before, after);
    Set<String> joinedIds = Sets.difference(after, before);
    Set<String> backlogIds = new HashSet<>();
    boolean isAwaited = false;
    for (OrderGroup closed : finder.listClosedGroups(group.domain())) {
      for (FlowId id : state.flows.getClosedIds(closed)) {
        FlowRecord flow = state.flows.get(id);
        Set<String> ids = flow.collectIngestorIds(closed.findDestination(), true);
        if (id.ingestorKey() == group.ingestorKey()) {
          lostIds = Sets.union(lostIds, Sets.difference(ids, before)).immutableCopy();
        } else {
          backlogIds.addAll(ids);
          isAwaited |= awaitsGroup(flow, group);
        }
      }
    }
    Set<String> sharedIds = Sets.intersection(backlogIds, before).immutableCopy();
    if ((joinedIds.isEmpty() && sharedIds.isEmpty()) || (lostIds.isEmpty() && !isAwaited)) {
      return false;
    }
    Set<String> oldIds = findOtherIngestors(base, group);
    Set<String> otherIds = Sets.union(oldIds, backlogIds);
    if (!Collections.disjoint(before, oldIds)
        || streamSinkFlows(base, group)
            .noneMatch(flow -> flow.getIngestorKey() == group.ingestorKey())) {
      // An earlier allowReorder has accepted paths around the sort, or the sink was not behind it.
      return false;
    }
    return (isAwaited
            || !Collections.disjoint(
                lostIds, Sets.union(otherIds, findOtherIngestors(plan.graph(), group))))
        && (!Collections.disjoint(joinedIds, otherIds)
            || (!sharedIds.isEmpty() && StreamMoves.mayWidenFlow(base, plan, change, sharedIds)));
  }

  private boolean awaitsGroup(FlowRecord flow, OrderGroup group) {
    return flow.segments().stream()
        .anyMatch(segment ->
            segment.predecessors().stream()
                .anyMatch(id ->
                    id.flowId().ingestorKey() == group.ingestorKey()
                        && finder.hasPredecessors(group, segment.getWaitRevision(id))));
  }

  /** Returns the ingestors that reach the sink of {@code group} through another stream. */
  private static Set<String> findOtherIngestors(Graph graph, OrderGroup group) {
    return streamSinkFlows(graph, group)
        .filter(flow -> flow.getIngestorKey() != group.ingestorKey())
        .flatMap(flow ->
            graph.startsStream(flow.getIngestorKey())
                ? GraphEdit.listUpstreamIngestors(graph, flow.getIngestorKey()).stream()
                : Stream.of(flow.getIngestorId()))
        .collect(Collectors.toSet());
  }

  /** Returns the flows of all streams to the sink of {@code group}. */
  private static Stream<Flow> streamSinkFlows(Graph graph, OrderGroup group) {
    return graph.getNodes().stream()
        .filter(node -> node.sink() != null)
        .flatMap(node -> graph.getStreamFlows(node.nodeId()).values().stream())
        .filter(flow ->
            !Collections.disjoint(
                Objects.requireNonNull(OrderGroup.find(flow.getNode(), flow.getIngestorKey()))
                    .listDomainKeys(),
                group.listDomainKeys()));
  }
}
