package dev.penstock.control.state;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.IdSuffixes;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.SortInterruptions.Backlog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lists the unretired segments at a sink. Valid for as long as a {@link PredecessorFinder}. */
public final class SinkBacklogs {
  private final ControlState state;
  private final PredecessorFinder finder;

  /** The flows that the change cuts, by the id scope of their sink. */
  private final SetMultimap<String, FlowId> closingIdsByScope = HashMultimap.create();

  public SinkBacklogs(ControlState state, PlanResult.Plan plan) {
    for (FlowChange change :
        plan.summary().streams().isEmpty()
            ? List.<FlowChange>of()
            : plan.transition().streamChanges()) {
      String destination = change.oldNode() == null ? null : change.oldNode().destination();
      if (destination != null) {
        closingIdsByScope.put(
            IdSuffixes.getScope(destination), new FlowId(change.nodeKey(), change.ingestorKey()));
      }
    }
    this.state = state;
    finder = new PredecessorFinder(state);
  }

  /** Returns those at {@code destination} and its aliases. */
  public List<Backlog> listBacklogs(String destination) {
    List<OrderGroup> groups = finder.listClosedGroups(OrderGroup.getSinkDomain(destination));
    Set<Long> awaitedKeys = findAwaitedKeys(destination, groups);
    List<Backlog> backlogs = new ArrayList<>();
    for (OrderGroup group : groups) {
      for (FlowId id : state.flows.getClosedIds(group)) {
        backlogs.add(
            new Backlog(
                id.ingestorKey(),
                collectCurrentIds(id, group),
                awaitedKeys.contains(id.ingestorKey())));
      }
    }
    return backlogs;
  }

  /** Returns the current ids of the ingestors of the flow's closed segments in {@code group}. */
  private Set<String> collectCurrentIds(FlowId id, OrderGroup group) {
    FlowRecord flow = state.flows.get(id);
    Set<String> ids = new HashSet<>();
    for (long revision : state.flows.getClosedRevisions(id, group.findDestination())) {
      for (String ingestorId : flow.getIngestorIds(flow.getSegment(revision))) {
        ids.add(state.history.findCurrentId(ingestorId, revision));
      }
    }
    return ids;
  }

  /** Only a flow that has or gets a backlog can be awaited in turn, so only its waits count. */
  private Set<Long> findAwaitedKeys(String destination, List<OrderGroup> groups) {
    String domain = OrderGroup.getSinkDomain(destination);
    Set<FlowId> ids = new HashSet<>(closingIdsByScope.get(IdSuffixes.getScope(destination)));
    groups.forEach(group -> ids.addAll(state.flows.getClosedIds(group)));
    Set<Long> keys = new HashSet<>();
    for (FlowId id : ids) {
      FlowRecord flow = state.flows.find(id);
      for (FlowRecord.Segment segment :
          flow == null ? List.<FlowRecord.Segment>of() : flow.segments()) {
        for (SegmentId predecessor : segment.predecessors()) {
          long key = predecessor.flowId().ingestorKey();
          if (key != id.ingestorKey()
              && finder.hasPredecessors(
                  new OrderGroup(domain, key), segment.getWaitRevision(predecessor))) {
            keys.add(key);
          }
        }
      }
    }
    return keys;
  }
}
