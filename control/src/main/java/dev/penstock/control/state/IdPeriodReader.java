package dev.penstock.control.state;

import com.google.common.collect.Sets;
import dev.penstock.control.api.IdPeriod;
import dev.penstock.graph.FlowSuffixes;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.IdSuffixes;
import dev.penstock.graph.PlanSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/** Collects the id periods of some nodes from the graph and the retained changes. Used once. */
public final class IdPeriodReader {
  /** The last change of a release before 0.4.0 that gave a node other inputs. */
  private record Rewiring(long revision, int maxEarlierInputCount) {}

  private final ControlState state;
  private final Set<Long> nodeKeys;
  private final long fromRevision;
  private final boolean findsSharedSinks;
  private final Map<String, String> scopesByDestination = new HashMap<>();

  /** Has the current and the former ids of the nodes. */
  private final Map<String, Long> keysByNodeId = new HashMap<>();

  private final Map<Long, Rewiring> rewiringsByNodeKey = new HashMap<>();

  /**
   * The nodes that have been inputs of those of {@link #nodeKeys}, or have had one of their ids.
   */
  private final Set<Long> relatedKeys = new HashSet<>();

  /** Newest first. */
  private final Map<FlowId, List<IdPeriod>> periodsByFlow = new TreeMap<>();

  private IdPeriodReader(
      ControlState state, Collection<Long> nodeKeys, long fromRevision, boolean findsSharedSinks) {
    this.findsSharedSinks = findsSharedSinks;
    this.state = state;
    this.nodeKeys = Set.copyOf(nodeKeys);
    this.fromRevision = fromRevision;
  }

  /** Returns the periods that end after {@code fromRevision}. */
  static List<IdPeriod> readPeriods(
      ControlState state, Collection<Long> nodeKeys, long fromRevision, boolean findsSharedSinks) {
    return new IdPeriodReader(state, nodeKeys, fromRevision, findsSharedSinks).collectPeriods();
  }

  /** Also returns the periods of the nodes that were upstream, or had one of these nodes' ids. */
  public static List<IdPeriod> readPathPeriods(
      ControlState state, Collection<Long> nodeKeys, long fromRevision) {
    List<IdPeriod> periods = new ArrayList<>();
    Set<Long> visitedKeys = new HashSet<>();
    Set<Long> nextKeys = Set.copyOf(nodeKeys);
    while (visitedKeys.addAll(nextKeys)) {
      IdPeriodReader reader = new IdPeriodReader(state, nextKeys, fromRevision, true);
      periods.addAll(reader.collectPeriods());
      nextKeys = Set.copyOf(Sets.difference(reader.relatedKeys, visitedKeys));
    }
    return periods;
  }

  private List<IdPeriod> collectPeriods() {
    nodeKeys.forEach(this::addCurrentPeriods);
    long firstRevision = addEndedPeriods();
    List<IdPeriod> result = new ArrayList<>();
    periodsByFlow.forEach((id, periods) -> {
      result.addAll(periods);
      result.addAll(listUnrecordedPeriods(id, periods.getLast(), firstRevision));
    });
    return result;
  }

  /**
   * Returns the periods before {@code oldest}, whose destination is certain from {@code
   * firstRevision}.
   */
  private List<IdPeriod> listUnrecordedPeriods(FlowId id, IdPeriod oldest, long firstRevision) {
    long unchangedRevision = getUnchangedRevision(id);
    Rewiring rewiring =
        rewiringsByNodeKey.getOrDefault(
            id.nodeKey(), new Rewiring(state.history.getOldestRevision(), 1));
    Collection<String> suffixes = oldest.suffixes().suffixesByInput().values();
    boolean lacksInputs =
        rewiring.maxEarlierInputCount > 1
            || (rewiring.maxEarlierInputCount == 1 && !suffixes.stream().allMatch(String::isEmpty));
    return List.of(
        oldest.createUnrecorded(
            Math.min(firstRevision, unchangedRevision),
            oldest.suffixes().withEmitterSuffix(""),
            false),
        oldest.createUnrecorded(
            Math.min(rewiring.revision, unchangedRevision), FlowSuffixes.NONE, lacksInputs));
  }

  private void addCurrentPeriods(long nodeKey) {
    GraphNode node = state.graph.findNodeByKey(nodeKey);
    if (node == null) {
      return;
    }
    keysByNodeId.put(node.nodeId(), nodeKey);
    Set<Long> keys = new TreeSet<>(state.graph.getFlows(node.nodeId()).keySet());
    keys.addAll(state.graph.getStreamFlows(node.nodeId()).keySet());
    List<SinkUse> otherUses = listOtherUses(node);
    for (long key : keys) {
      FlowId id = new FlowId(nodeKey, key);
      IdPeriod period = EndedIdPeriods.describeFlow(state.graph, id, Long.MAX_VALUE);
      List<String> ingestorIds = new ArrayList<>(GraphEdit.listUpstreamIngestors(state.graph, key));
      ingestorIds.add(state.getNode(key).definition().nodeId());
      boolean sharesSink =
          otherUses.stream()
              .anyMatch(use ->
                  use.flowId().ingestorKey() == key || use.carriesRecordsOf(state, ingestorIds));
      addPeriod(sharesSink ? period.withSharedSink() : period);
    }
  }

  private List<SinkUse> listOtherUses(GraphNode node) {
    if (!findsSharedSinks || node.sink() == null) {
      return List.of();
    }
    String scope = IdSuffixes.getScope(node.sink().destination());
    return SinkUse.collectUses(
            state,
            other -> scopesByDestination.computeIfAbsent(other, IdSuffixes::getScope).equals(scope))
        .values()
        .stream()
        .flatMap(List::stream)
        .filter(use -> use.flowId().nodeKey() != node.nodeKey())
        .toList();
  }

  /** Returns the revision from which the periods are complete. */
  private long addEndedPeriods() {
    long firstRevision = Math.max(fromRevision, state.history.getOldestRevision());
    for (ChangeRecord change : state.history.copyCommittedAfter(fromRevision).reversed()) {
      PlanSummary plan = Objects.requireNonNull(change.view().plan());
      long revision = change.view().revision();
      plan.renames()
          .forEach((newId, oldId) -> {
            Long nodeKey = keysByNodeId.get(newId);
            if (nodeKey != null) {
              keysByNodeId.putIfAbsent(oldId, nodeKey);
            }
          });
      EndedIdPeriods ended = change.endedIdPeriods();
      if (ended != null) {
        ended.periods().forEach(this::addEndedPeriod);
        continue;
      }
      for (PlanSummary.NodeDiff diff : plan.diff()) {
        Long nodeKey = keysByNodeId.get(diff.node());
        if (nodeKey != null && addRewiring(nodeKey, diff, revision)) {
          firstRevision = Math.max(firstRevision, revision);
        }
      }
    }
    return firstRevision;
  }

  private void addEndedPeriod(IdPeriod period) {
    if (nodeKeys.contains(period.nodeKey())) {
      addPeriod(period);
      period
          .suffixes()
          .suffixesByInput()
          .keySet()
          .forEach(input -> relatedKeys.add(FlowSuffixes.parseSourceKey(input)));
      if (period.nodeId() != null) {
        keysByNodeId.putIfAbsent(period.nodeId(), period.nodeKey());
      }
    } else if (keysByNodeId.containsKey(period.nodeId())) {
      relatedKeys.add(period.nodeKey());
    }
  }

  /** Returns whether {@code diff} changes the node's identity, inputs or sink. */
  private boolean addRewiring(long nodeKey, PlanSummary.NodeDiff diff, long revision) {
    JsonNode before =
        GraphJson.MAPPER.readTree(Objects.requireNonNullElse(diff.beforeJson(), "{}"));
    JsonNode after = GraphJson.MAPPER.readTree(Objects.requireNonNullElse(diff.afterJson(), "{}"));
    if (before.path("inputs").equals(after.path("inputs"))) {
      return diff.action() != PlanSummary.Action.EDIT
          || !before.path("sink").equals(after.path("sink"));
    }
    rewiringsByNodeKey.merge(
        nodeKey,
        new Rewiring(revision, before.path("inputs").size()),
        (later, earlier) ->
            new Rewiring(
                later.revision,
                Math.max(later.maxEarlierInputCount, earlier.maxEarlierInputCount)));
    return true;
  }

  /** Returns the revision since which no change has had the flow in scope. */
  private long getUnchangedRevision(FlowId id) {
    FlowRecord flow = state.flows.find(id);
    return flow == null ? Long.MAX_VALUE : flow.getLastRevision();
  }

  private void addPeriod(IdPeriod period) {
    periodsByFlow
        .computeIfAbsent(new FlowId(period.nodeKey(), period.ingestorKey()), _ -> new ArrayList<>())
        .add(period);
  }
}
