package dev.penstock.graph;

import java.util.List;

/** The outcome of planning. */
public sealed interface PlanResult {
  /**
   * A valid change. Only {@code delta} and {@code summary} need to be replicated: {@link
   * Graph#apply} derives {@code transition} again.
   */
  record Plan(GraphDelta delta, PlanSummary summary, Graph.Transition transition)
      implements PlanResult {
    public Graph graph() {
      return transition.graph();
    }

    public List<FlowChange> flowChanges() {
      return transition.flowChanges();
    }
  }

  /** An invalid change, with every problem found. */
  record Invalid(List<NodeProblem> problems) implements PlanResult {}
}
