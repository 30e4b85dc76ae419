package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The flows of a replay's {@link ReplayJob#warmUpLogic}. Blocks; confined to one thread. */
final class FormerFlows {
  private record Span(long fromNanos, FlowGraph flow) {}

  /** Compiles the nodes of the flows. */
  final Function<FlowNode, Junction> junctions;

  /** By ingestor, the spans from each revision on, of which the first that has started applies. */
  private final Map<String, TreeMap<Long, List<Span>>> spansByIngestor = new HashMap<>();

  /** The revisions of the barriers, for each ingestor that shares state with another. */
  private final Map<String, TreeSet<Long>> barriersByIngestor = new HashMap<>();

  private final TreeSet<Long> startTimes = new TreeSet<>();

  FormerFlows(
      ReplayContext context,
      StateHistory states,
      List<ReplayJob.WarmUpLogic> logic,
      FormerFlowPlanner planner) {
    junctions = planner.junctions;
    if (logic.isEmpty()) {
      return;
    }
    PathHistory history = states.getPathHistory();
    for (FlowGraph flow : context.flows.flows()) {
      String ingestorId = flow.getIngestor().nodeId();
      if (context.sharesState(flow)) {
        barriersByIngestor.put(
            ingestorId,
            history.getPeriods().stream()
                .filter(period -> period.ingestorIds().contains(ingestorId))
                .map(PathHistory.Period::revision)
                .collect(Collectors.toCollection(TreeSet::new)));
      }
    }
    for (ReplayJob.WarmUpLogic span : logic) {
      TreeMap<Long, List<Span>> spans =
          spansByIngestor.computeIfAbsent(span.ingestorId(), _ -> new TreeMap<>());
      spans.put(span.fromRevision(), new ArrayList<>());
      spans.put(span.beforeRevision(), new ArrayList<>());
      startTimes.add(span.fromNanos());
    }
    Map<List<Object>, FlowGraph> flows = new HashMap<>();
    for (ReplayJob.WarmUpLogic span : logic) {
      PathHistory.Period period = history.findPeriod(span.logicRevision());
      FlowGraph flow =
          period == null || period.revision() == 0
              ? null
              : flows.computeIfAbsent(
                  List.of(period.revision(), span.ingestorId()),
                  _ -> planner.planFlow(period.path(), span.ingestorId()));
      if (flow == null) {
        throw new HttpProblem(
            409,
            "The steps of revision %d, which the warm-up needs, are no longer available"
                .formatted(span.logicRevision()));
      }
      Objects.requireNonNull(spansByIngestor.get(span.ingestorId()))
          .subMap(span.fromRevision(), span.beforeRevision())
          .values()
          .forEach(spans -> spans.add(new Span(span.fromNanos(), flow)));
    }
  }

  boolean isEmpty() {
    return spansByIngestor.isEmpty();
  }

  /** Returns the ingest times at which the flow can change without a change of the revision. */
  NavigableSet<Long> getStartTimes() {
    return startTimes.tailSet(0L, false);
  }

  /**
   * Returns the revision whose logic evaluates an ingestor's record. An ingestor keeps {@code
   * recordRevision} until its next barrier, so up to that, {@code passedRevision} decides: the
   * latest revision of any earlier record or boundary.
   */
  long resolveRevision(String ingestorId, long recordRevision, long passedRevision) {
    TreeSet<Long> barriers = barriersByIngestor.get(ingestorId);
    return barriers == null
        ? recordRevision
        : Math.clamp(
            passedRevision,
            recordRevision,
            Objects.requireNonNullElse(barriers.higher(recordRevision), Long.MAX_VALUE) - 1);
  }

  /** Returns null if the current flow applies at that revision and ingest time. */
  @Nullable FlowGraph findFlow(String ingestorId, long revision, long timeNanos) {
    TreeMap<Long, List<Span>> spans = spansByIngestor.get(ingestorId);
    Map.Entry<Long, List<Span>> entry = spans == null ? null : spans.floorEntry(revision);
    for (Span span : entry == null ? List.<Span>of() : entry.getValue()) {
      if (span.fromNanos <= timeNanos) {
        return span.flow;
      }
    }
    return null;
  }
}
