package dev.penstock.control.state;

import dev.penstock.control.api.IdPeriod;
import dev.penstock.graph.FlowSuffixes;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.IdSuffixes;
import dev.penstock.graph.PlanSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Collects the id periods of some nodes from the graph and the retained changes. Used once. */
public final class IdPeriodReader {
  private final ControlState state;
  private final Set<Long> nodeKeys;
  private final Set<String> nodeIds = new HashSet<>();

  /** Newest first. */
  private final Map<FlowId, List<IdPeriod>> periodsByFlow = new TreeMap<>();

  private IdPeriodReader(ControlState state, Collection<Long> nodeKeys) {
    this.state = state;
    this.nodeKeys = Set.copyOf(nodeKeys);
  }

  /** Returns the periods that end after {@code fromRevision}. */
  public static List<IdPeriod> readPeriods(
      ControlState state, Collection<Long> nodeKeys, long fromRevision) {
    IdPeriodReader reader = new IdPeriodReader(state, nodeKeys);
    reader.nodeKeys.forEach(reader::addCurrentPeriods);
    long firstRevision = reader.addEndedPeriods(fromRevision);
    List<IdPeriod> result = new ArrayList<>();
    reader.periodsByFlow.forEach((id, periods) -> {
      result.addAll(reader.markRewiredPeriods(id, reader.markAmbiguousPeriods(id, periods)));
      result.add(
          new IdPeriod(
              id.nodeKey(),
              id.ingestorKey(),
              Math.min(firstRevision, reader.getUnchangedRevision(id)),
              null,
              FlowSuffixes.NONE));
    });
    return result;
  }

  private void addCurrentPeriods(long nodeKey) {
    GraphNode node = state.graph.findNodeByKey(nodeKey);
    if (node != null) {
      nodeIds.add(node.nodeId());
      Set<Long> keys = new TreeSet<>(state.graph.getFlows(node.nodeId()).keySet());
      keys.addAll(state.graph.getStreamFlows(node.nodeId()).keySet());
      keys.forEach(key ->
          addPeriod(
              EndedIdPeriods.describeFlow(state.graph, new FlowId(nodeKey, key), Long.MAX_VALUE)));
    }
  }

  /** Returns the revision from which the periods are complete. */
  private long addEndedPeriods(long fromRevision) {
    for (ChangeRecord change : state.history.copyCommittedAfter(fromRevision).reversed()) {
      PlanSummary plan = Objects.requireNonNull(change.view().plan());
      EndedIdPeriods ended = change.endedIdPeriods();
      if (ended != null) {
        ended.periods().stream()
            .filter(period -> nodeKeys.contains(period.nodeKey()))
            .forEach(this::addPeriod);
      } else if (plan.diff().stream()
          .anyMatch(diff -> nodeIds.contains(diff.node()) && isRewired(diff))) {
        return change.view().revision();
      }
      plan.renames()
          .forEach((newId, oldId) -> {
            if (nodeIds.contains(newId)) {
              nodeIds.add(oldId);
            }
          });
    }
    return Math.max(fromRevision, state.history.getOldestRevision());
  }

  private static boolean isRewired(PlanSummary.NodeDiff diff) {
    return diff.action() != PlanSummary.Action.EDIT
        || !GraphJson.MAPPER
            .readTree(diff.beforeJson())
            .asObject()
            .retain("inputs", "sink")
            .equals(
                GraphJson.MAPPER.readTree(diff.afterJson()).asObject().retain("inputs", "sink"));
  }

  /** Returns the revision since which no change has had the flow in scope. */
  private long getUnchangedRevision(FlowId id) {
    FlowRecord flow = state.flows.find(id);
    return flow == null ? Long.MAX_VALUE : flow.getLastRevision();
  }

  /**
   * An emitter that has been assigned a suffix because of other edges now receives records that
   * another emitter delivered. Its former ids could overwrite those, so a repair must state them.
   */
  private List<IdPeriod> markAmbiguousPeriods(FlowId id, List<IdPeriod> periods) {
    GraphNode node = state.graph.findNodeByKey(id.nodeKey());
    FlowSuffixes current = periods.getFirst().suffixes();
    if (node == null || current.emitterSuffix().isEmpty()) {
      return periods;
    }
    List<IdPeriod> marked = new ArrayList<>();
    IdPeriod next = periods.getFirst();
    boolean hasGainedOverlap = false;
    for (IdPeriod period : periods) {
      boolean isPlain = period.suffixes().emitterSuffix().isEmpty();
      hasGainedOverlap |=
          isPlain
              && node.findDeclaredSuffix() == null
              && !next.suffixes().emitterSuffix().isEmpty()
              && Objects.equals(period.destination(), next.destination());
      boolean hasOtherInputs =
          !period
              .suffixes()
              .suffixesByInput()
              .keySet()
              .containsAll(current.suffixesByInput().keySet());
      marked.add(
          isPlain && (hasGainedOverlap || hasOtherInputs)
              ? markIfPlain(period, period.beforeRevision())
              : period);
      next = period;
    }
    return marked;
  }

  /**
   * An edge that a record's revision lacked can carry records that another emitter delivered to the
   * sink, so a repair must state the suffix of the revisions with plain ids before the latest such
   * edge.
   */
  private List<IdPeriod> markRewiredPeriods(FlowId id, List<IdPeriod> periods) {
    String destination = periods.getFirst().destination();
    if (destination == null) {
      return periods;
    }
    long edgeRevision = getLatestEdgeRevision(id.ingestorKey());
    List<IdPeriod> marked = new ArrayList<>(periods);
    marked.removeIf(period -> period.beforeRevision() <= edgeRevision);
    if (edgeRevision == 0 || marked.isEmpty() || !hasOtherEmitter(id, destination)) {
      return periods;
    }
    if (periods.stream().noneMatch(period -> period.beforeRevision() == edgeRevision)) {
      marked.add(markIfPlain(marked.getLast(), edgeRevision));
    }
    periods.stream()
        .filter(period -> period.beforeRevision() <= edgeRevision)
        .forEach(period -> marked.add(markIfPlain(period, period.beforeRevision())));
    return marked;
  }

  /** Returns the last revision that added a current input of one of the nodes, or 0. */
  private long getLatestEdgeRevision(long ingestorKey) {
    long revision = 0;
    for (List<IdPeriod> periods : periodsByFlow.values()) {
      Set<String> currentInputs = periods.getFirst().suffixes().suffixesByInput().keySet();
      for (IdPeriod period : periods) {
        if (period.ingestorKey() == ingestorKey
            && !period.suffixes().suffixesByInput().keySet().containsAll(currentInputs)) {
          revision = Math.max(revision, period.beforeRevision());
        }
      }
    }
    return revision;
  }

  private boolean hasOtherEmitter(FlowId id, String destination) {
    String scope = IdSuffixes.getScope(destination);
    return SinkUse.collectUses(state, other -> IdSuffixes.getScope(other).equals(scope))
        .getOrDefault(id.ingestorKey(), List.of())
        .stream()
        .anyMatch(use -> use.flowId().nodeKey() != id.nodeKey());
  }

  private static IdPeriod markIfPlain(IdPeriod period, long beforeRevision) {
    return new IdPeriod(
        period.nodeKey(),
        period.ingestorKey(),
        beforeRevision,
        period.suffixes().emitterSuffix().isEmpty() ? null : period.destination(),
        period.suffixes());
  }

  private void addPeriod(IdPeriod period) {
    periodsByFlow
        .computeIfAbsent(new FlowId(period.nodeKey(), period.ingestorKey()), _ -> new ArrayList<>())
        .add(period);
  }
}
