package dev.penstock.control.state;

import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current version for each closed segment of one flow. That is the open segment's, except
 * for the rows that a window or a sort wrote into its ingestor's stream before release 0.4.0.
 */
final class ReprocessTargets {
  private final ControlState state;
  private final FlowRecord.Segment last;

  /** Has the ingestor's current paths to the node, those through windows and sorts included. */
  private final FlowRecord.@Nullable Segment allPaths;

  ReprocessTargets(ControlState state, FlowRecord flow) {
    this.state = state;
    last = flow.segments().getLast();
    GraphNode node = state.graph.findNodeByKey(flow.id().nodeKey());
    Flow paths =
        node == null || state.getStreamConversions().isEmpty()
            ? null
            : state.graph.getFlows(node.nodeId()).get(flow.id().ingestorKey());
    Map<String, FlowNode> programs = new HashMap<>();
    allPaths =
        paths == null
            ? null
            : new FlowRecord.Segment(
                state.history.getRevision(),
                0,
                GraphEdit.createVersion(paths, List.of(), programs),
                List.of(),
                List.of());
    state.flows.cacheDerivedPrograms(
        allPaths == null || isLastVersion(allPaths.version()) ? Map.of() : programs);
  }

  /** Returns a closed segment if the current revision has no flow for {@code segment}. */
  FlowRecord.Segment getCurrent(FlowRecord.Segment segment) {
    return allPaths != null && !canProcess(last, segment) && canProcess(allPaths, segment)
        ? allPaths
        : last;
  }

  List<FlowRecord.Segment> selectReprocessable(List<FlowRecord.Segment> segments) {
    return segments.stream().filter(segment -> !getCurrent(segment).isClosed()).toList();
  }

  private boolean isLastVersion(FlowRecord.Version version) {
    return version.signature().equals(last.version().signature());
  }

  private boolean canProcess(FlowRecord.Segment current, FlowRecord.Segment segment) {
    return !current.isClosed()
        && RepairValidator.findObstacle(state, segment.version(), current.version()) == null;
  }
}
