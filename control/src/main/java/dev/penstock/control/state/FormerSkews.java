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
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes {@link StreamChange#excessSkewNanos} from a change and the retained ones before it. */
public final class FormerSkews {
  private final Graph graph;
  private final PlanSummary plan;
  private final long committedNanos;

  /** The earlier changes that are recent enough to matter to one of the plan's windows. */
  private final List<ChangeView> recentChanges;

  /** {@code graph} is the result of {@code plan}. */
  public FormerSkews(ControlState state, Graph graph, PlanSummary plan, long committedNanos) {
    this.graph = graph;
    this.plan = plan;
    this.committedNanos = committedNanos;
    recentChanges = listRecentChanges(state.history);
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
    long formerNanos =
        recentChanges.stream()
            .mapToLong(view ->
                findSkewNanos(node, Objects.requireNonNull(view.plan()), stream.gainsRecords())
                    - getAgeNanos(view))
            .reduce(findSkewNanos(node, plan, stream.gainsRecords()), Math::max);
    return Math.max(0, formerNanos - ownNanos);
  }

  /**
   * Returns the largest skew among the windows of {@code change} that can have lost keys to {@code
   * node}, or 0.
   *
   * @param gainsRecords whether that includes the windows which still share an ingestor with it
   */
  private long findSkewNanos(GraphNode node, PlanSummary change, boolean gainsRecords) {
    long skewNanos = 0;
    for (PlanSummary.Windows windows : change.windows()) {
      GraphNode current = graph.findNodeByKey(windows.nodeKey());
      current = current == null ? graph.findNode(windows.node()) : current;
      boolean isSibling =
          current != null
              && current.getLogic().hasWindow()
              && !Collections.disjoint(
                  graph.getFlows(current.nodeId()).keySet(),
                  graph.getFlows(node.nodeId()).keySet());
      if (isSibling ? gainsRecords : hasLostIngestor(windows, current, node)) {
        skewNanos = Math.max(skewNanos, readSkewNanos(findDefinition(change, windows, current)));
      }
    }
    return skewNanos;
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

  /** Returns the {@code maxClockSkew} of a junction's {@code window}, or 0 if it has none. */
  private static long readSkewNanos(@Nullable String json) {
    NodeLogic logic = json == null || !json.contains("\"window\"") ? null : NodeLogic.of(json);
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
