package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.replay.PathHistory.Period;
import dev.penstock.server.replay.PathHistory.Repair;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Accounts for every period, repair and split of a replay's path, back to the start of its state.
 * Each must be one that the replay repeats, or one that can no longer affect the state at the start
 * of the range or an id in it. Any other is a gap, and so is unknown history. Blocks; used once.
 */
final class HistoryCheck {
  /** How the replay repeats the history. {@link ReplayJob} describes the components. */
  record Plan(
      List<ReplayJob.WarmUpLogic> warmUpLogic,
      List<String> omittedIngestorIds,
      List<ReplayJob.Split> splits) {
    static final Plan EMPTY = new Plan(List.of(), List.of(), List.of());
  }

  private final ReplayContext context;
  private final ReplayRequest request;
  private final StateHistory states;
  private final PathHistory history;
  private final WarmUpReach reach;
  private final List<Period> periods;
  private final Period current;
  private final List<FlowNode> statefulNodes;

  /** Whether corrections take the ids of the windows or intervals that the sink has. */
  private final boolean repeatsIds;

  private final WarmUpLogicPlanner warmUpLogic;
  private final SplitPositions positions;
  private final Set<String> omittedIngestorIds = new TreeSet<>();

  /**
   * Reads the history.
   *
   * @param startNanos the ingest time at which the range starts
   * @param stepCheck reports the steps of a former flow that the logs do not determine
   */
  HistoryCheck(
      ReplayContext context, StateHistory states, long startNanos, Consumer<FlowGraph> stepCheck) {
    this.context = context;
    this.states = states;
    request = context.request;
    history = states.getPathHistory();
    reach = new WarmUpReach(context, states, startNanos);
    warmUpLogic = new WarmUpLogicPlanner(context, states, reach, stepCheck);
    positions = new SplitPositions(context);
    periods = history.getPeriods();
    current = periods.getLast();
    statefulNodes = context.listStatefulNodes();
    repeatsIds = context.emitsIntervals() && !context.raisesVersions();
  }

  Plan checkHistory() {
    PathHistory.UnknownHistory unknown = history.getUnknownHistory();
    if (unknown != null) {
      checkUnknownHistory(unknown);
    }
    for (Period period : periods) {
      if (period.startsBefore(request)) {
        warmUpLogic.addPeriod(period);
      }
      if (context.emitsIntervals()
          && endsAfterStart(period.endRevision(), period.endNanos())
          && period.revision() < request.beforeRevision()) {
        checkIntervalSteps(period);
      }
    }
    statefulNodes.forEach(this::checkContinuity);
    for (Repair repair : history.getRepairs()) {
      switch (repair.event().kind()) {
        case DISCARD, REPROCESS -> checkBacklogRepair(repair);
        case REPLAY_STARTED -> checkReplayedIds(repair);
        case REPLAY_APPLIED, SPLIT, OUTPUTS_DISCARDED, OUTPUTS_REPROCESSED, OUTPUTS_REDIRECTED -> {}
      }
    }
    if (!context.raisesVersions()) {
      checkSplits();
    }
    return new Plan(
        warmUpLogic.getSpans(), List.copyOf(omittedIngestorIds), positions.listSplits());
  }

  private void checkUnknownHistory(PathHistory.UnknownHistory unknown) {
    Period last =
        Objects.requireNonNullElse(
            history.findPeriod(unknown.endRevision() - 1), periods.getFirst());
    List<FlowNode> nodes = selectNodes(node -> last.path().isStateful(node.nodeId()));
    boolean affectsIds =
        !context.raisesVersions()
            && nodes.stream()
                .anyMatch(node -> node.holdsRows() || FlowEvaluator.emitsIntervals(node))
            && endsAfterStart(unknown.endRevision(), unknown.endNanos());
    if (affectsIds || affectsWarmUp(nodes, 0, unknown.endRevision(), unknown.endNanos())) {
      context.reportGap(
          "The state of %s is older than its known history: %s"
              .formatted(nodes.getFirst().nodeId(), unknown.cause()));
    }
  }

  /** Only the current windows and resamples can give a correction the id that the sink has. */
  private void checkIntervalSteps(Period period) {
    for (String nodeId : period.path().nodes().keySet()) {
      for (String type : List.of("window", "resample")) {
        if (period.path().hasStep(nodeId, type) && !current.path().hasStep(nodeId, type)) {
          context.reportGap(
              "The records of revision %d passed the %s of %s, which is no longer upstream, so a correction can have another id"
                  .formatted(period.revision(), type, nodeId));
        }
      }
    }
  }

  /** A state that starts in or after the range must have no predecessor that lacks a warm-up. */
  private void checkContinuity(FlowNode node) {
    if (context.ignoresResets(node) && !node.equals(statefulNodes.getFirst())) {
      return;
    }
    for (String stateName : context.junctions.apply(node).getStateLayouts().keySet()) {
      Period predecessor = null;
      for (Period period : periods) {
        if (period.endRevision() < request.fromRevision()
            || period.endNanos() < request.fromNanos()) {
          continue;
        }
        Set<String> ownerIds = new HashSet<>(period.path().nodes().keySet());
        ownerIds.removeIf(nodeId ->
            !StateHistory.declaresState(
                Objects.requireNonNull(period.path().nodes().get(nodeId)), stateName));
        boolean hasState = ownerIds.contains(node.nodeId());
        if (predecessor == null
            && (hasState
                || hasReplacedState(period, stateName)
                || ownerIds.stream().anyMatch(nodeId -> !current.path().isStateful(nodeId)))) {
          predecessor = period;
        }
        // StateHistory follows keyed state across a deletion in the range.
        if (hasState && containsStart(period) && states.followsPredecessors()) {
          break;
        }
        if (!hasState && predecessor != null && (node.holdsRows() || hasEarlierRecords())) {
          context.reportGap(
              "The state '%s' of %s started at revision %d, and the replay cannot rebuild the one that the records of revision %d had"
                  .formatted(
                      stateName, node.nodeId(), period.endRevision(), predecessor.revision()));
          break;
        }
      }
    }
  }

  /** Returns whether the period has state of the same step type that the current path lacks. */
  private boolean hasReplacedState(Period period, String stateName) {
    return period.path().nodes().entrySet().stream()
        .anyMatch(node -> {
          JsonNode definition = current.path().nodes().get(node.getKey());
          return StateRenames.listKeyedState(node.getValue()).keySet().stream()
              .anyMatch(name ->
                  StateRenames.getStepType(name).equals(StateRenames.getStepType(stateName))
                      && (definition == null || !StateHistory.declaresState(definition, name)));
        });
  }

  private boolean hasEarlierRecords() {
    return context.flows.flows().stream()
        .anyMatch(flow -> reach.hasRecords(flow, _ -> true, request::hasStarted));
  }

  /** No log stores which records a junction has evaluated under later steps. */
  private void checkBacklogRepair(Repair repair) {
    RepairEvent event = repair.event();
    List<Repair> laterRepairs =
        history.getRepairs().subList(0, history.getRepairs().indexOf(repair));
    List<FlowNode> nodes =
        selectNodes(node ->
            periods.stream()
                .filter(period ->
                    period.endRevision() > event.fromRevision()
                        && period.revision() <= repair.revision())
                .anyMatch(period ->
                    period.path().isStateful(node.nodeId())
                        && isUpstream(period, repair.nodeId(), node)));
    List<FlowNode> unreplayedNodes =
        nodes.stream()
            .filter(node ->
                laterRepairs.stream()
                    .noneMatch(later ->
                        later.isAppliedTo(node, request.nodeId())
                            && later.event().fromRevision() <= event.fromRevision()
                            && later.event().fromNanos() == 0
                            && later.getEndRevision() >= event.beforeRevision()))
            .toList();
    String action =
        "The backlog of %s was %s under revision %d"
            .formatted(
                repair.nodeId(),
                event.kind() == RepairEvent.Kind.DISCARD ? "discarded" : "reprocessed",
                repair.revision());
    if (repeatsIds
        && nodes.stream().anyMatch(FlowEvaluator::emitsIntervals)
        && endsAfterStart(event.beforeRevision(), event.epochNanos())
        && event.fromRevision() <= request.beforeRevision()) {
      context.reportGap(action + ", so the ids of the delivered windows or intervals are unknown");
    } else if (!isRepeatable(repair, laterRepairs, nodes)
        && affectsWarmUp(
            unreplayedNodes, event.fromRevision(), event.beforeRevision(), event.epochNanos())) {
      context.reportGap(
          "%s, and the warm-up would undo that in the state of %s. Start at revision %d to give those records the current steps"
              .formatted(action, unreplayedNodes.getFirst().nodeId(), event.fromRevision()));
    }
  }

  /** Returns whether {@link DiscardedRecords} knows which records {@code nodes} lack. */
  private boolean isRepeatable(Repair discard, List<Repair> laterRepairs, List<FlowNode> nodes) {
    return discard.event().discardedRanges() != null
        && context.listNodes().stream()
            .filter(junction -> junction.nodeId().equals(discard.nodeId()))
            .anyMatch(junction ->
                laterRepairs.stream()
                    .filter(later ->
                        later.event().fromRevision() < discard.event().beforeRevision()
                            && later.event().fromNanos() < discard.event().epochNanos())
                    .allMatch(later ->
                        nodes.stream()
                            .allMatch(node ->
                                later.isAppliedTo(node, request.nodeId())
                                    == later.isAppliedTo(junction, request.nodeId()))));
  }

  /** A window that the live graph has not emitted has the id of a replay's first record for it. */
  private void checkReplayedIds(Repair replay) {
    RepairEvent event = replay.event();
    if (!repeatsIds) {
      return;
    }
    Period logic =
        Objects.requireNonNullElse(history.findPeriod(replay.revision()), periods.getFirst());
    boolean hasSameIds =
        event.isExact()
            && selectNodes(FlowEvaluator::emitsIntervals).stream()
                .allMatch(node ->
                    current.path().listIngestorIds().stream()
                        .allMatch(ingestorId ->
                            Objects.equals(
                                logic.path().hashStepsToState(node.nodeId(), ingestorId),
                                current.path().hashStepsToState(node.nodeId(), ingestorId))));
    boolean hasDelivered =
        replay.nodeId().equals(request.nodeId())
            && endsAfterStart(replay.revision(), event.epochNanos())
            && event.fromRevision() < request.beforeRevision();
    boolean hasInstalled =
        event.installsState()
            && !event.isExact()
            && statefulNodes.stream()
                .anyMatch(node ->
                    node.hasStep("resample") && replay.upstreamIds().contains(node.nodeId()));
    if ((hasDelivered && !hasSameIds) || hasInstalled) {
      context.reportGap(
          "An earlier replay of %s under revision %d %s, so the ids of the delivered windows or intervals are unknown"
              .formatted(
                  replay.nodeId(),
                  replay.revision(),
                  event.isExact() ? "had other steps" : "was inexact"));
    }
  }

  /**
   * Only a barrier, or the report of the junction, tells between which records of an ingestor a
   * split fell.
   */
  private void checkSplits() {
    Set<Long> releasedKeys = new HashSet<>();
    for (StateHistory.Boundary split : states.getBoundaries()) {
      FlowNode window = split.node();
      Period before = history.findPeriod(split.revision() - 1);
      if (before == null
          || !window.getLogic().hasWindow()
          || !ScratchJunctions.releasesRows(split.stream())
          || releasedKeys.contains(window.nodeKey())) {
        continue;
      }
      if (split.revision() >= request.beforeRevision()) {
        releasedKeys.add(window.nodeKey());
      }
      checkSortDrains(split, before);
      for (FlowGraph flow : context.flows.flows()) {
        String ingestorId = flow.getIngestor().nodeId();
        if (!split.ingestorIds().contains(ingestorId)
            && before.path().hashStateLogic(window.nodeId(), ingestorId) != null
            && reach.reachesRange(
                selectNodes(node -> isUpstream(current, window.nodeId(), node)),
                split.revision() + 1,
                split.timeNanos())
            && reach.hasRecords(flow, _ -> true, _ -> false)
            && !positions.addPositions(split, flow)) {
          if (isOutsideRange(flow)) {
            omittedIngestorIds.add(ingestorId);
            continue;
          }
          context.reportGap(
              "Revision %d split the windows of %s without a barrier in %s, and the history lacks which part has which of its records"
                  .formatted(split.revision(), window.nodeId(), ingestorId));
        }
      }
    }
  }

  /** A record that a sort holds across a split forms a part whose id depends on timing. */
  private void checkSortDrains(StateHistory.Boundary split, Period before) {
    FlowNode window = split.node();
    for (FlowNode sort : selectNodes(node -> node.getLogic().hasSort())) {
      if (isUpstream(before, sort.nodeId(), window)
          && before.path().hasStep(sort.nodeId(), "sort")
          && states.getBoundaries().stream()
              .noneMatch(drain ->
                  drain.revision() == split.revision()
                      && drain.node().nodeKey() == sort.nodeKey()
                      && ScratchJunctions.releasesRows(drain.stream()))
          && reach.reachesRange(List.of(window), split.revision() + 1, split.timeNanos())) {
        context.reportGap(
            "Revision %d split the windows of %s without draining %s, so no log stores which parts its held records formed"
                .formatted(split.revision(), window.nodeId(), sort.nodeId()));
      }
    }
  }

  /** Returns whether only a shared key can let the range affect the outputs of {@code flow}. */
  private boolean isOutsideRange(FlowGraph flow) {
    String ingestorId = flow.getIngestor().nodeId();
    String currentHash = current.path().hashOutputLogic(request.nodeId(), ingestorId);
    return context.listNodes().stream().allMatch(node -> node.getLogic().relayKey() == null)
        && periods.stream()
            .filter(period -> endsAfterStart(period.endRevision(), period.endNanos()))
            .allMatch(period ->
                Objects.equals(
                    currentHash, period.path().hashOutputLogic(request.nodeId(), ingestorId)))
        && !reach.hasRecords(flow, request::hasStarted, request::hasEnded);
  }

  private boolean affectsWarmUp(
      List<FlowNode> nodes, long fromRevision, long endRevision, long endNanos) {
    return reach.reachesRange(nodes, endRevision, endNanos)
        && context.flows.flows().stream()
            .anyMatch(flow -> reach.hasWarmUpRecords(flow, fromRevision, endRevision));
  }

  private static boolean isUpstream(Period period, String nodeId, FlowNode consumer) {
    return period.path().selectUpstream(List.of(consumer.nodeId())).nodes().containsKey(nodeId);
  }

  private boolean containsStart(Period period) {
    return endsAfterStart(period.endRevision(), period.endNanos())
        && (period.revision() <= request.fromRevision()
            || period.timeNanos() <= request.fromNanos());
  }

  private boolean endsAfterStart(long endRevision, long endNanos) {
    return endRevision > request.fromRevision() && endNanos > request.fromNanos();
  }

  private List<FlowNode> selectNodes(Predicate<FlowNode> predicate) {
    return statefulNodes.stream().filter(predicate).toList();
  }
}
