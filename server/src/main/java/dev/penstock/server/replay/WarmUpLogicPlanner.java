package dev.penstock.server.replay;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.replay.PathHistory.Period;
import dev.penstock.server.replay.PathHistory.Repair;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Selects the version of the path for each record before a replay's range: that of the latest
 * replay of it, or else its own. It reports a gap if the warm-up cannot run a version that can
 * affect the range. Blocks; used once.
 */
final class WarmUpLogicPlanner {
  /** The records within these bounds got the steps of {@code period}. */
  private record Logic(long fromRevision, long beforeRevision, long fromNanos, Period period) {
    List<Long> getBounds() {
      return List.of(fromRevision, beforeRevision, fromNanos);
    }
  }

  private final ReplayContext context;
  private final ReplayRequest request;
  private final StateHistory states;
  private final PathHistory history;
  private final WarmUpReach reach;
  private final Period current;
  private final FormerFlowPlanner planner;
  private final Consumer<FlowGraph> stepCheck;
  private final List<ReplayJob.WarmUpLogic> spans = new ArrayList<>();

  /** {@code stepCheck} reports the steps of a flow that the logs do not determine. */
  WarmUpLogicPlanner(
      ReplayContext context,
      StateHistory states,
      WarmUpReach reach,
      Consumer<FlowGraph> stepCheck) {
    this.context = context;
    this.states = states;
    this.reach = reach;
    this.stepCheck = stepCheck;
    request = context.request;
    history = states.getPathHistory();
    current = history.getPeriods().getLast();
    planner = new FormerFlowPlanner(context);
  }

  List<ReplayJob.WarmUpLogic> getSpans() {
    return spans;
  }

  /** Adds the spans of a period that starts before the range. */
  void addPeriod(Period period) {
    List<FlowNode> nodes =
        context.listStatefulNodes().stream()
            .filter(node -> period.path().isStateful(node.nodeId()))
            .toList();
    Set<String> ingestorIds = period.path().listIngestorIds();
    ingestorIds.addAll(current.path().listIngestorIds());
    ingestorIds.forEach(ingestorId -> addIngestor(period, nodes, ingestorId));
  }

  private void addIngestor(Period period, List<FlowNode> nodes, String ingestorId) {
    List<FlowNode> differingNodes =
        nodes.stream()
            .filter(node ->
                listLogic(period, node).stream()
                    .anyMatch(logic -> !hasSameLogic(logic.period, current, node, ingestorId)))
            .toList();
    if (differingNodes.isEmpty()) {
      return;
    }
    boolean reachesRange =
        reach.reachesRange(differingNodes, period.endRevision(), period.endNanos());
    FlowGraph flow =
        context.flows.flows().stream()
            .filter(candidate -> candidate.getIngestor().nodeId().equals(ingestorId))
            .findFirst()
            .orElse(null);
    if (flow == null) {
      if (reachesRange && period.revision() >= states.getOldestRevision()) {
        context.reportGap(
            "A change has removed, renamed or disconnected the ingestor %s, whose records of revision %d are in the state of %s, and the warm-up does not read them"
                .formatted(ingestorId, period.revision(), differingNodes.getFirst().nodeId()));
      }
      return;
    }
    // State also expires, and windows also leave, in a period without records.
    if (!reach.hasWarmUpRecords(flow, 0, period.endRevision())) {
      return;
    }
    boolean isNeeded =
        reachesRange
            && (precedesState(differingNodes)
                || reach.hasWarmUpRecords(
                    flow, findBarrier(period, ingestorId), period.endRevision()));
    List<Logic> logic = listLogic(period, differingNodes.getLast());
    if (!lacksFirstBarrier(period, flow)
        && nodes.stream().allMatch(node -> agrees(listLogic(period, node), logic, node, ingestorId))
        && logic.stream().allMatch(part -> checkFlow(period, part.period, ingestorId, isNeeded))) {
      logic.forEach(part ->
          spans.add(
              new ReplayJob.WarmUpLogic(
                  ingestorId,
                  part.fromRevision,
                  part.beforeRevision,
                  part.period.revision(),
                  part.fromNanos)));
    } else if (isNeeded) {
      context.reportGap(
          "The state of %s has records of revision %d that passed other steps than the current ones, which the warm-up cannot repeat. Start at that revision to give them the current steps"
              .formatted(differingNodes.getFirst().nodeId(), period.revision()));
    }
  }

  /** Returns whether a window on the path can pass rows to keyed state of {@code nodes}. */
  private boolean precedesState(List<FlowNode> nodes) {
    return context.listStatefulNodes().stream()
        .dropWhile(node -> !node.getLogic().hasWindow())
        .anyMatch(node -> nodes.contains(node) && node.getLogic().hasLaterState());
  }

  /** Such an ingestor has records of {@code period} whose outputs the replay delivers. */
  private boolean lacksFirstBarrier(Period period, FlowGraph flow) {
    return request.fromNanos() == 0
        && !states.getFirstBarrierIds().contains(flow.getIngestor().nodeId())
        && context.sharesState(flow)
        && period.endRevision() > request.fromRevision();
  }

  /** Returns whether the records of {@code period} can pass the flow of {@code logic}. */
  private boolean checkFlow(Period period, Period logic, String ingestorId, boolean isNeeded) {
    FlowGraph flow = logic.revision() == 0 ? null : planner.planFlow(logic.path(), ingestorId);
    if (flow == null
        || flow.nodes().stream()
            .anyMatch(node -> FlowEvaluator.isStateful(node) && hasOtherLayout(node, period))) {
      return false;
    }
    if (isNeeded) {
      stepCheck.accept(flow);
    }
    return true;
  }

  /** Returns whether the range continues state that {@code former} stores in another layout. */
  private boolean hasOtherLayout(FlowNode former, Period period) {
    Map<String, String> layouts = planner.junctions.apply(former).getStateLayouts();
    return context.listStatefulNodes().stream()
        .filter(node -> node.nodeKey() == former.nodeKey())
        .anyMatch(node ->
            !Maps.difference(layouts, context.junctions.apply(node).getStateLayouts())
                    .entriesDiffering()
                    .isEmpty()
                && reach.reachesRange(List.of(node), period.endRevision(), period.endNanos()));
  }

  /**
   * Returns the versions of {@code node} that the records of {@code period} got, latest first. The
   * last one covers all of them.
   */
  private List<Logic> listLogic(Period period, FlowNode node) {
    List<Logic> logic = new ArrayList<>();
    Logic own = new Logic(period.revision(), period.endRevision(), 0, period);
    for (Repair replay : history.getRepairs()) {
      RepairEvent event = replay.event();
      if (replay.isAppliedTo(node, request.nodeId())
          && replay.revision() >= period.endRevision()
          && event.fromRevision() < period.endRevision()
          && event.fromNanos() < period.endNanos()
          && replay.getEndRevision() > period.revision()) {
        logic.add(
            new Logic(
                Math.max(event.fromRevision(), period.revision()),
                Math.min(replay.getEndRevision(), period.endRevision()),
                event.fromNanos() <= period.timeNanos() ? 0 : event.fromNanos(),
                Objects.requireNonNull(history.findPeriod(replay.revision()))));
        if (logic.getLast().getBounds().equals(own.getBounds())) {
          return logic;
        }
      }
    }
    logic.add(own);
    return logic;
  }

  /** Returns whether both give each record the same version of {@code node}. */
  private boolean agrees(List<Logic> first, List<Logic> second, FlowNode node, String ingestorId) {
    return (Lists.transform(first, Logic::getBounds)
                .equals(Lists.transform(second, Logic::getBounds))
            && Streams.zip(
                    first.stream(),
                    second.stream(),
                    (one, other) -> hasSameLogic(one.period, other.period, node, ingestorId))
                .allMatch(isSame -> isSame))
        || Stream.concat(first.stream(), second.stream())
            .allMatch(
                logic -> hasSameLogic(logic.period, first.getLast().period, node, ingestorId));
  }

  /** A held row can leave in the range, so all steps up to the emitter count for its junction. */
  private boolean hasSameLogic(Period first, Period second, FlowNode node, String ingestorId) {
    return Objects.equals(
            first.path().hashStateLogic(node.nodeId(), ingestorId),
            second.path().hashStateLogic(node.nodeId(), ingestorId))
        && (!node.holdsRows()
            || Objects.equals(
                first.path().hashInputLogic(request.nodeId(), ingestorId),
                second.path().hashInputLogic(request.nodeId(), ingestorId)));
  }

  /** Returns a lower bound of the revisions that the ingestor's records have in {@code period}. */
  private long findBarrier(Period period, String ingestorId) {
    return history.getPeriods().stream()
        .filter(earlier ->
            earlier.revision() <= period.revision() && earlier.ingestorIds().contains(ingestorId))
        .mapToLong(Period::revision)
        .max()
        .orElse(0);
  }
}
