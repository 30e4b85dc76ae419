package dev.penstock.graph;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts the copies of every record that reach a node. Each diamond doubles them, unless a route or
 * a step can remove records from a branch.
 */
final class CopyCounts {
  /** The most rows that a junction outputs for one record. */
  private static final long MAX_COPY_COUNT = 1 << 17;

  private static final Set<String> ROW_PRESERVING_STEPS = Set.of("set", "drop", "state");

  private final Map<Flow, Long> outputCounts = new HashMap<>();

  private CopyCounts() {}

  /** Adds a problem for the first node where {@code transition} multiplies beyond the limit. */
  static void checkCopies(Graph before, Graph.Transition transition, List<NodeProblem> problems) {
    CopyCounts counts = new CopyCounts();
    for (FlowChange change : transition.flowChanges()) {
      Flow flow = transition.graph().getFlows(change.nodeId()).get(change.ingestorKey());
      if (flow == null
          || flow.getLinks().size() < 2
          || counts.countInputs(flow) <= MAX_COPY_COUNT) {
        continue;
      }
      // A stored graph may exceed the limit, and must remain editable.
      Flow old = before.getFlows(change.nodeId()).get(change.ingestorKey());
      if (old == null || counts.countInputs(old) <= MAX_COPY_COUNT) {
        problems.add(
            new NodeProblem(
                change.nodeId(),
                "inputs",
                "Every record of %s would arrive here on %d paths, above the limit of %d. Branches that merge again multiply records; separate them with routes or filters"
                    .formatted(change.ingestorId(), counts.countInputs(flow), MAX_COPY_COUNT)));
        return;
      }
    }
  }

  private long countInputs(Flow flow) {
    long count = flow.getLinks().isEmpty() ? 1 : 0;
    for (Flow.Link link : flow.getLinks()) {
      count += link.route() == null ? countOutputs(link.source()) : 0;
    }
    return count;
  }

  private long countOutputs(Flow flow) {
    Long count = outputCounts.get(flow);
    if (count == null) {
      count = preservesRows(flow.getNode()) ? Math.min(countInputs(flow), Integer.MAX_VALUE) : 0;
      outputCounts.put(flow, count);
    }
    return count;
  }

  private static boolean preservesRows(FlowNode node) {
    return node.kind() != NodeKind.JUNCTION
        || GraphJson.MAPPER
            .readTree(node.logicJson())
            .path("steps")
            .valueStream()
            .allMatch(step -> ROW_PRESERVING_STEPS.containsAll(step.propertyNames()));
  }
}
