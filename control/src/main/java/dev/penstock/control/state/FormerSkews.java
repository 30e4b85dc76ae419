package dev.penstock.control.state;

import dev.penstock.control.api.ChangeView;
import dev.penstock.core.Durations;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeLogic;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.Holder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes {@link StreamChange#excessSkewNanos} from a change and the retained ones before it. */
public final class FormerSkews {
  /**
   * A window in the scope of a change.
   *
   * @param remainingNanos its {@code maxClockSkew}, less the age of that change
   * @param canMoveKeys false if that is an earlier change, which has kept its selection of records
   */
  private record FormerWindow(
      PlanSummary.Windows windows,
      @Nullable GraphNode current,
      long remainingNanos,
      boolean canMoveKeys) {}

  private final Graph graph;
  private final PlanSummary plan;
  private final long committedNanos;

  private final Map<String, Long> skewNanosByJson = new HashMap<>();

  /** Those of the plan and of the recent changes, by descending {@code remainingNanos}. */
  private final List<FormerWindow> formerWindows = new ArrayList<>();

  /** {@code graph} is the result of {@code plan}. */
  public FormerSkews(ControlState state, Graph graph, PlanSummary plan, long committedNanos) {
    this.graph = graph;
    this.plan = plan;
    this.committedNanos = committedNanos;
    addFormerWindows(plan, 0, true);
    for (ChangeView view : listRecentChanges(state.history)) {
      addFormerWindows(Objects.requireNonNull(view.plan()), getAgeNanos(view), false);
    }
    formerWindows.sort(Comparator.comparingLong(FormerWindow::remainingNanos).reversed());
  }

  private List<ChangeView> listRecentChanges(ChangeHistory history) {
    OptionalLong minSkewNanos =
        plan.streams().stream().mapToLong(this::readOwnSkewNanos).filter(nanos -> nanos > 0).min();
    if (minSkewNanos.isEmpty()) {
      return List.of();
    }
    long maxSkewNanos =
        graph.listHoldingJunctions().stream()
            .mapToLong(node -> readSkewNanos(node.logicJson()))
            .reduce(0, Math::max);
    return history
        .streamCommittedBefore(Long.MAX_VALUE)
        .map(ChangeRecord::view)
        .filter(view -> view.plan() != null && !view.plan().windows().isEmpty())
        .filter(view ->
            Objects.requireNonNull(view.plan()).diff().stream()
                        .mapToLong(diff -> readSkewNanos(diff.beforeJson()))
                        .reduce(maxSkewNanos, Math::max)
                    - getAgeNanos(view)
                > minSkewNanos.getAsLong())
        .toList();
  }

  private long getAgeNanos(ChangeView view) {
    return Math.max(0, committedNanos - view.committedNanos());
  }

  private long readOwnSkewNanos(StreamChange stream) {
    GraphNode node = graph.findNodeByKey(stream.nodeKey());
    return node == null ? 0 : readSkewNanos(node.logicJson());
  }

  public PlanSummary amendPlan() {
    return plan.withStreams(
        plan.streams().stream()
            .map(stream -> stream.withExcessSkew(computeExcessNanos(stream)))
            .toList());
  }

  private long computeExcessNanos(StreamChange stream) {
    long ownNanos = readOwnSkewNanos(stream);
    if (ownNanos == 0) {
      return 0;
    }
    GraphNode node = Objects.requireNonNull(graph.findNodeByKey(stream.nodeKey()));
    for (FormerWindow former : formerWindows) {
      if (former.remainingNanos <= ownNanos) {
        break;
      }
      if (canHaveLostKeys(former, node, stream.gainsRecords())) {
        return former.remainingNanos - ownNanos;
      }
    }
    return 0;
  }

  private void addFormerWindows(PlanSummary change, long ageNanos, boolean isCurrent) {
    Set<Long> reselectedKeys =
        change.streams().stream()
            .filter(StreamChange::gainsRecords)
            .map(StreamChange::nodeKey)
            .collect(Collectors.toSet());
    for (PlanSummary.Windows windows : change.windows()) {
      GraphNode current = graph.findNodeByKey(windows.nodeKey());
      current = current == null ? graph.findNode(windows.node()) : current;
      long skewNanos = readSkewNanos(findDefinition(change, windows, current));
      formerWindows.add(
          new FormerWindow(
              windows,
              current,
              skewNanos - ageNanos,
              isCurrent || reselectedKeys.contains(windows.nodeKey())));
    }
  }

  /** {@code gainsRecords} includes the windows that still share an ingestor with {@code node}. */
  private boolean canHaveLostKeys(FormerWindow former, GraphNode node, boolean gainsRecords) {
    GraphNode current = former.current;
    boolean isSibling =
        current != null
            && current.getLogic().hasWindow()
            && !Collections.disjoint(
                graph.getFlows(current.nodeId()).keySet(), graph.getFlows(node.nodeId()).keySet());
    return isSibling
        ? gainsRecords && former.canMoveKeys
        : hasLostIngestor(former.windows, current, node);
  }

  /** A deleted window of the same pipeline can have read an ingestor that has been replaced. */
  private boolean hasLostIngestor(
      PlanSummary.Windows windows, @Nullable GraphNode current, GraphNode node) {
    return !Collections.disjoint(windows.ingestorKeys(), graph.getFlows(node.nodeId()).keySet())
        || (current == null
            && NodeIds.getPipeline(windows.node()).equals(NodeIds.getPipeline(node.nodeId())));
  }

  private static @Nullable String findDefinition(
      PlanSummary change, PlanSummary.Windows windows, @Nullable GraphNode current) {
    return change.diff().stream()
        .filter(diff -> diff.node().equals(windows.node()))
        .flatMap(diff -> Stream.ofNullable(diff.beforeJson()))
        .findFirst()
        .orElse(current == null ? null : current.logicJson());
  }

  private long readSkewNanos(@Nullable String json) {
    return json == null ? 0 : skewNanosByJson.computeIfAbsent(json, FormerSkews::parseSkewNanos);
  }

  /** Returns the {@code maxClockSkew} of a junction's {@code window}, or 0 if it has none. */
  private static long parseSkewNanos(String json) {
    NodeLogic logic = json.contains("\"window\"") ? NodeLogic.of(json) : null;
    if (logic == null || !logic.hasWindow() || logic.hasSilence()) {
      return 0;
    }
    return Durations.parseNanos(
            Objects.requireNonNull(logic.holdingStep())
                .properties()
                .path("maxClockSkew")
                .asString(""))
        .orElse(Holder.DEFAULT_MAX_CLOCK_SKEW_NANOS);
  }
}
