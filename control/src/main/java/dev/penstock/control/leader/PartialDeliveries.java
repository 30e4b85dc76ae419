package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.StateDelta;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Report.PartlyDelivered;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers for one term how far sinks have acknowledged records beyond the cursors, which the
 * successor of a task cannot know.
 */
final class PartialDeliveries {
  private final ControlState state;

  /** The highest report of each partition and destination. */
  private final Map<FlowId, List<PartlyDelivered>> reportsByFlow = new HashMap<>();

  PartialDeliveries(ControlState state) {
    this.state = state;
  }

  void addReport(PartlyDelivered report) {
    FlowId id = new FlowId(report.nodeKey(), FlowNode.getNodeKey(report.partitionId()));
    if (state.getFlows().find(id) == null) {
      return;
    }
    List<PartlyDelivered> reports = reportsByFlow.computeIfAbsent(id, _ -> new ArrayList<>());
    reports.removeIf(
        old -> isSameLane(old, report) && old.overtakenNumber() < report.overtakenNumber());
    if (reports.stream().noneMatch(old -> isSameLane(old, report))) {
      reports.add(report);
    }
  }

  List<PartlyDelivered> getReports(FlowId id) {
    return reportsByFlow.getOrDefault(id, List.of());
  }

  void handleDelta(StateDelta delta) {
    if (!reportsByFlow.isEmpty()) {
      delta.flowIds().stream()
          .filter(id -> state.getFlows().find(id) == null)
          .forEach(reportsByFlow::remove);
    }
  }

  private static boolean isSameLane(PartlyDelivered first, PartlyDelivered second) {
    return first.partitionId() == second.partitionId()
        && first.destination().equals(second.destination());
  }
}
