package dev.penstock.control.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.PlanSummary;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unedited flows that a change can delay. The stream of a junction or a keyed relay mixes
 * its ingestors, so all of them wait if the {@link PredecessorFinder} makes one wait.
 */
public final class WaitScope {
  /** {@code hasDeparture} is whether any of the ingestors has left the stream or the domain. */
  private record Backlog(long streamKey, Set<String> ingestorIds, boolean hasDeparture) {}

  private final ControlState state;
  private final Graph oldGraph;
  private final PlanResult.Plan plan;
  private final Map<String, List<String>> editedIdsByNode = new HashMap<>();

  /** The segments that the change closes, by {@link OrderGroup#listDomainKeys}. */
  private final ListMultimap<String, FlowChange> changesByDomainKey = ArrayListMultimap.create();

  private WaitScope(ControlState state, Graph oldGraph, PlanResult.Plan plan) {
    this.state = state;
    this.oldGraph = oldGraph;
    this.plan = plan;
    plan.summary().gates().forEach(gate -> editedIdsByNode.put(gate.node(), gate.ingestors()));
    for (FlowChange change : plan.transition().streamChanges()) {
      OrderGroup group = findGroup(change, change.oldNode());
      if (group != null) {
        group.listDomainKeys().forEach(key -> changesByDomainKey.put(key, change));
      }
    }
  }

  /** Returns the {@link PlanSummary#waits} of {@code plan}, which edits {@code oldGraph}. */
  public static List<PlanSummary.Gate> findWaits(
      ControlState state, Graph oldGraph, PlanResult.Plan plan) {
    return plan.summary().streams().isEmpty()
        ? List.of()
        : new WaitScope(state, oldGraph, plan).listWaits();
  }

  private List<PlanSummary.Gate> listWaits() {
    Graph graph = plan.graph();
    Map<String, Set<String>> idsByNode = new TreeMap<>();
    for (FlowChange change : plan.transition().streamChanges()) {
      if (change.oldNode() != null && graph.startsStream(change.ingestorKey()) && mayWait(change)) {
        Set<String> ids = findIngestorIds(graph, change);
        for (String nodeId :
            Traverser.<String>forGraph(graph::getConsumerIds).breadthFirst(change.nodeId())) {
          idsByNode
              .computeIfAbsent(nodeId, _ -> new TreeSet<>())
              .addAll(Sets.difference(ids, getEditedIds(nodeId)));
        }
      }
    }
    return idsByNode.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .map(entry -> new PlanSummary.Gate(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }

  /** Returns whether another stream can have earlier records of an edited ingestor's keys. */
  private boolean mayWait(FlowChange change) {
    OrderGroup group = findGroup(change, change.newNode());
    if (group == null) {
      return false;
    }
    Set<String> ids = findIngestorIds(plan.graph(), change);
    Set<String> editedIds = Sets.intersection(ids, getEditedIds(change.nodeId())).immutableCopy();
    boolean gainsIngestor = !findIngestorIds(oldGraph, change).containsAll(ids);
    return editedIds.size() < ids.size()
        && streamBacklogs(group)
            .filter(other -> other.streamKey != change.ingestorKey())
            .anyMatch(other ->
                (gainsIngestor && other.hasDeparture)
                    || !Collections.disjoint(editedIds, other.ingestorIds));
  }

  private Stream<Backlog> streamBacklogs(OrderGroup group) {
    return Stream.concat(
        group.listDomainKeys().stream()
            .flatMap(key -> changesByDomainKey.get(key).stream())
            .map(this::describeBacklog),
        new PredecessorFinder(state)
            .listClosedGroups(group.domain()).stream()
                .flatMap(closed ->
                    state.flows.getClosedIds(closed).stream()
                        .map(
                            id -> describeBacklog(state.flows.get(id), closed.findDestination()))));
  }

  private Backlog describeBacklog(FlowChange change) {
    Set<String> ids = findIngestorIds(oldGraph, change);
    return new Backlog(
        change.ingestorKey(),
        ids,
        !Objects.equals(findGroup(change, change.oldNode()), findGroup(change, change.newNode()))
            || !findIngestorIds(plan.graph(), change).containsAll(ids));
  }

  private static Backlog describeBacklog(FlowRecord flow, @Nullable String destination) {
    Set<String> ids = flow.collectIngestorIds(destination, true);
    return new Backlog(
        flow.id().ingestorKey(),
        ids,
        !flow.collectIngestorIds(destination, false).containsAll(ids));
  }

  private Set<String> getEditedIds(String nodeId) {
    return Set.copyOf(editedIdsByNode.getOrDefault(nodeId, List.of()));
  }

  private static Set<String> findIngestorIds(Graph graph, FlowChange change) {
    return graph.startsStream(change.ingestorKey())
        ? Set.copyOf(GraphEdit.listUpstreamIngestors(graph, change.ingestorKey()))
        : Set.of(change.ingestorId());
  }

  private static @Nullable OrderGroup findGroup(FlowChange change, @Nullable FlowNode node) {
    return node == null || change.nodeKey() == change.ingestorKey()
        ? null
        : OrderGroup.find(node, change.ingestorKey());
  }
}
