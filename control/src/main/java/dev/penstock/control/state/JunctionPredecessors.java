package dev.penstock.control.state;

import com.google.common.collect.Sets;
import dev.penstock.control.state.HoldingSteps.Step;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders a sink's segments across ingestors. A {@code window} or {@code sort} emits a key in the
 * partition of any of its ingestors, so a key can change its partition when a sink enters or leaves
 * such a junction. The new segment then waits for the sink's predecessors of all those ingestors.
 * It names only the junction, so that n flows that wait for each other take O(n) space. An instance
 * is valid for as long as its {@link PredecessorFinder}.
 */
public final class JunctionPredecessors {
  private record WaitKey(String domain, long junctionKey, long revision) {}

  private record HistoryKey(String nodeId, long revision) {}

  private final ControlState state;
  private final FlowTable flows;
  private final PredecessorFinder finder;
  private final HoldingSteps holdingSteps;

  /**
   * By domain and steps, each ingestor's first closing revision of a segment behind those steps.
   */
  private final Map<String, Map<Set<Step>, Map<Long, Long>>> backlogsByDomain = new HashMap<>();

  private final Map<WaitKey, Boolean> unfinishedWaits = new HashMap<>();
  private final Map<HistoryKey, Set<String>> formerIngestorIds = new HashMap<>();
  private final Map<Long, Set<Long>> ingestorKeysByJunction = new HashMap<>();

  JunctionPredecessors(ControlState state, PredecessorFinder finder) {
    this.state = state;
    this.finder = finder;
    flows = state.flows;
    holdingSteps = new HoldingSteps(flows);
  }

  /** Returns {@link PredecessorFinder#listPredecessors} for each ingestor of the junction. */
  public Stream<SegmentId> streamPredecessors(String domain, long junctionKey, long revision) {
    return finder.listClosedGroups(domain).stream()
        .flatMap(group -> finder.listPredecessors(group, revision).stream())
        .filter(id -> mayFeedJunction(flows.get(id.flowId()), junctionKey));
  }

  /** Returns the {@link FlowRecord.Segment#awaitedJunctionKeys} of an emitter's segment. */
  List<Long> findAwaitedKeys(
      FlowRecord flow,
      FlowRecord.@Nullable Segment previous,
      FlowRecord.Segment segment,
      String domain) {
    Set<Long> keys = new TreeSet<>(segment.awaitedJunctionKeys());
    if (previous != null) {
      // A discarded segment finishes without passing its gate, so the next one inherits its waits.
      previous.awaitedJunctionKeys().stream()
          .filter(key -> isUnfinished(new WaitKey(domain, key, previous.openRevision())))
          .forEach(keys::add);
    }
    Set<Step> steps = holdingSteps.findSteps(flow, segment);
    if (previous == null || !steps.equals(holdingSteps.findSteps(flow, previous))) {
      backlogsByDomain
          .computeIfAbsent(domain, this::collectBacklogs)
          .forEach((backlogSteps, closeRevisions) -> {
            if (backlogSteps.equals(steps)) {
              return;
            }
            for (Step step : Sets.union(backlogSteps, steps)) {
              // A window is a new record, which has no order relative to the ingestor's records.
              Set<Step> otherSteps = steps.contains(step) ? backlogSteps : steps;
              if (step.isInJunction()
                  && (step.isSort() || otherSteps.stream().anyMatch(Step::isInJunction))
                  && sharesJunction(flow, segment, step, backlogSteps, closeRevisions)) {
                keys.add(step.nodeKey());
              }
            }
          });
    }
    return List.copyOf(keys);
  }

  /** Returns whether the flow's ingestor and another one with an earlier backlog feed the step. */
  private boolean sharesJunction(
      FlowRecord flow,
      FlowRecord.Segment segment,
      Step step,
      Set<Step> backlogSteps,
      Map<Long, Long> closeRevisions) {
    return closeRevisions.entrySet().stream()
        .filter(backlog ->
            backlog.getKey() != flow.id().ingestorKey()
                && backlog.getValue() <= segment.openRevision()
                && (backlogSteps.contains(step) || hasFlow(step.nodeKey(), backlog.getKey())))
        .findFirst()
        .filter(backlog ->
            hasFlow(step.nodeKey(), flow.id().ingestorKey())
                || findFormerIngestors(step, backlog.getValue()).contains(flow.ingestorId()))
        .isPresent();
  }

  private boolean hasFlow(long nodeKey, long ingestorKey) {
    return flows.find(new FlowId(nodeKey, ingestorKey)) != null;
  }

  /** An ingestor's segments can retire while another one's backlog has its records. */
  private Set<String> findFormerIngestors(Step step, long revision) {
    return formerIngestorIds.computeIfAbsent(
        new HistoryKey(holdingSteps.getNodeId(step), revision),
        key -> state.history.findFormerIngestors(key.nodeId, key.revision));
  }

  private boolean mayFeedJunction(FlowRecord flow, long junctionKey) {
    return hasFlow(junctionKey, flow.id().ingestorKey())
        || flow.segments().stream()
            .flatMap(segment -> holdingSteps.findSteps(flow, segment).stream())
            .anyMatch(step ->
                step.nodeKey() == junctionKey
                    || (step.equals(HoldingSteps.UNKNOWN)
                        && ingestorKeysByJunction
                            .computeIfAbsent(junctionKey, state.history::findWindowIngestorKeys)
                            .contains(flow.id().ingestorKey())));
  }

  private boolean isUnfinished(WaitKey key) {
    return unfinishedWaits.computeIfAbsent(
        key,
        _ -> streamPredecessors(key.domain, key.junctionKey, key.revision).findAny().isPresent());
  }

  private Map<Set<Step>, Map<Long, Long>> collectBacklogs(String domain) {
    Map<Set<Step>, Map<Long, Long>> backlogs = new LinkedHashMap<>();
    for (OrderGroup group : finder.listClosedGroups(domain)) {
      String destination = group.findDestination();
      for (FlowId id : flows.getClosedIds(group)) {
        FlowRecord flow = flows.get(id);
        for (FlowRecord.Segment segment : flow.segments()) {
          if (segment.isClosed() && Objects.equals(segment.version().destination(), destination)) {
            backlogs
                .computeIfAbsent(holdingSteps.findSteps(flow, segment), _ -> new TreeMap<>())
                .merge(id.ingestorKey(), segment.closeRevision(), Math::min);
          }
        }
      }
    }
    return backlogs;
  }
}
