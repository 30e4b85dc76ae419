package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.replay.PathHistory.Period;
import dev.penstock.server.replay.PathHistory.Repair;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for every period, repair and split of a replay's path, back to the start of its state.
 * Each must be one that the replay repeats, or one that can no longer affect the state at the start
 * of the range or an id in it. Any other is a gap, and so is unknown history. Blocks; used once.
 */
final class HistoryCheck {
  /** How the replay repeats the history. {@link ReplayJob} describes the components. */
  record Plan(List<ReplayJob.WarmUpLogic> warmUpLogic, List<String> omittedIngestorIds) {
    static final Plan EMPTY = new Plan(List.of(), List.of());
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

  private final List<ReplayJob.WarmUpLogic> warmUpLogic = new ArrayList<>();
  private final Set<String> omittedIngestorIds = new TreeSet<>();

  /** {@code startNanos} is the ingest time at which the range starts. */
  HistoryCheck(ReplayContext context, StateHistory states, long startNanos) {
    this.context = context;
    this.states = states;
    request = context.request;
    history =
        new PathHistory(
            context,
            period -> period.revision() <= states.getOldestRevision() && startsBeforeRange(period));
    reach = new WarmUpReach(context, states, startNanos);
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
      if (startsBeforeRange(period)) {
        checkWarmUp(period);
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
        case REPLAY_APPLIED -> {}
      }
    }
    if (!context.raisesVersions()) {
      checkSplits();
    }
    return new Plan(warmUpLogic, List.copyOf(omittedIngestorIds));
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

  /** The warm-up must do to the state what the live graph, or a later replay, did in the period. */
  private void checkWarmUp(Period period) {
    Set<String> ingestorIds = period.path().listIngestorIds();
    ingestorIds.addAll(current.path().listIngestorIds());
    for (String ingestorId : ingestorIds) {
      List<FlowNode> presentNodes = selectNodes(node -> period.path().isStateful(node.nodeId()));
      List<FlowNode> differingNodes =
          presentNodes.stream()
              .filter(node ->
                  !hasSameLogic(findLogic(period, node, ingestorId), current, node, ingestorId))
              .toList();
      if (!reach.reachesRange(differingNodes, period.endRevision(), period.endNanos())) {
        continue;
      }
      FlowGraph flow = findFlow(ingestorId);
      if (flow == null) {
        if (period.revision() >= states.getOldestRevision()) {
          context.reportGap(
              "A change has removed, renamed or disconnected the ingestor %s, whose records of revision %d are in the state of %s, and the warm-up does not read them"
                  .formatted(ingestorId, period.revision(), differingNodes.getFirst().nodeId()));
        }
      } else if (reach.hasWarmUpRecords(
          flow, findBarrier(period, ingestorId), period.endRevision())) {
        selectLogic(period, presentNodes, differingNodes.getFirst(), ingestorId);
      }
    }
  }

  private void selectLogic(
      Period period, List<FlowNode> nodes, FlowNode differing, String ingestorId) {
    Period logic = findLogic(period, differing, ingestorId);
    // Such an ingestor has records of this period whose outputs the replay delivers.
    boolean lacksFirstBarrier =
        request.fromNanos() == 0
            && !states.getFirstBarrierIds().contains(ingestorId)
            && context.sharesState(Objects.requireNonNull(findFlow(ingestorId)))
            && period.endRevision() > request.fromRevision();
    // The ids of resampled intervals after an installation are known only for uniform steps.
    boolean resamples = repeatsIds && nodes.stream().anyMatch(node -> node.hasStep("resample"));
    if (logic == null
        || logic.revision() == 0
        || lacksFirstBarrier
        || resamples
        || !nodes.stream()
            .allMatch(
                node -> hasSameLogic(findLogic(period, node, ingestorId), logic, node, ingestorId))
        || FormerFlows.planFlow(context, logic.path(), ingestorId) == null) {
      context.reportGap(
          "The state of %s has records of revision %d that passed other steps than the current ones, which the warm-up cannot repeat. Start at that revision to give them the current steps"
              .formatted(differing.nodeId(), period.revision()));
    } else {
      warmUpLogic.add(
          new ReplayJob.WarmUpLogic(
              ingestorId, period.revision(), period.endRevision(), logic.revision()));
    }
  }

  /**
   * Returns the period whose steps count for the records of {@code period}: that of the latest
   * replay of them through {@code node}, or their own. Null if only a part got other steps.
   */
  private @Nullable Period findLogic(Period period, FlowNode node, String ingestorId) {
    List<Period> partialLogic = new ArrayList<>();
    Period logic = period;
    for (Repair replay : history.getRepairs()) {
      RepairEvent event = replay.event();
      if (isAppliedTo(replay, node)
          && replay.revision() >= period.endRevision()
          && event.fromRevision() < period.endRevision()
          && event.fromNanos() < period.endNanos()
          && event.beforeRevision() > period.revision()) {
        Period replayed = Objects.requireNonNull(history.findPeriod(replay.revision()));
        if (event.fromRevision() <= period.revision()
            && event.fromNanos() <= period.timeNanos()
            && event.beforeRevision() >= period.endRevision()) {
          logic = replayed;
          break;
        }
        partialLogic.add(replayed);
      }
    }
    for (Period partial : partialLogic) {
      if (!hasSameLogic(partial, logic, node, ingestorId)) {
        return null;
      }
    }
    return logic;
  }

  /** A replay to another emitter has altered neither this sink nor, uninstalled, the state. */
  private boolean isAppliedTo(Repair repair, FlowNode node) {
    return repair.event().kind() == RepairEvent.Kind.REPLAY_APPLIED
        && (repair.event().installsState() || repair.nodeId().equals(request.nodeId()))
        && repair.upstreamIds().contains(node.nodeId());
  }

  private static boolean hasSameLogic(
      @Nullable Period first, Period second, FlowNode node, String ingestorId) {
    return first != null
        && Objects.equals(
            first.path().hashStateLogic(node.nodeId(), ingestorId),
            second.path().hashStateLogic(node.nodeId(), ingestorId));
  }

  /** Returns a lower bound of the revisions that the ingestor's records have in {@code period}. */
  private long findBarrier(Period period, String ingestorId) {
    return periods.stream()
        .filter(earlier ->
            earlier.revision() <= period.revision() && earlier.ingestorIds().contains(ingestorId))
        .mapToLong(Period::revision)
        .max()
        .orElse(0);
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

  private boolean hasEarlierRecords() {
    return context.flows.flows().stream()
        .anyMatch(flow -> reach.hasRecords(flow, _ -> true, request::hasStarted));
  }

  /** No log stores which records a junction has skipped, or evaluated under later steps. */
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
                        isAppliedTo(later, node)
                            && later.event().fromRevision() <= event.fromRevision()
                            && later.event().fromNanos() == 0
                            && later.event().beforeRevision() >= event.beforeRevision()))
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
    } else if (affectsWarmUp(
        unreplayedNodes, event.fromRevision(), event.beforeRevision(), event.epochNanos())) {
      context.reportGap(
          "%s, and the warm-up would undo that in the state of %s. Start at revision %d to give those records the current steps"
              .formatted(action, unreplayedNodes.getFirst().nodeId(), event.fromRevision()));
    }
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
                        .allMatch(ingestorId -> hasSameLogic(logic, current, node, ingestorId)));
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

  /** Only a barrier stores between which records of an ingestor a split fell. */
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
      for (FlowGraph flow : context.flows.flows()) {
        String ingestorId = flow.getIngestor().nodeId();
        if (!split.ingestorIds().contains(ingestorId)
            && before.path().hashStateLogic(window.nodeId(), ingestorId) != null
            && reach.reachesRange(
                selectNodes(node -> isUpstream(current, window.nodeId(), node)),
                split.revision() + 1,
                split.timeNanos())
            && reach.hasRecords(flow, _ -> true, _ -> false)) {
          if (isOutsideRange(flow)) {
            omittedIngestorIds.add(ingestorId);
            continue;
          }
          context.reportGap(
              "Revision %d split the windows of %s without a barrier in %s, so no log stores which part has which of its records"
                  .formatted(split.revision(), window.nodeId(), ingestorId));
        }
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

  private boolean startsBeforeRange(Period period) {
    return period.revision() < request.fromRevision() || period.timeNanos() < request.fromNanos();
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

  private @Nullable FlowGraph findFlow(String ingestorId) {
    return context.flows.flows().stream()
        .filter(flow -> flow.getIngestor().nodeId().equals(ingestorId))
        .findFirst()
        .orElse(null);
  }
}
