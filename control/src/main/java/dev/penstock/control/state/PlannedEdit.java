package dev.penstock.control.state;

import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import java.util.List;

/**
 * The result of applying {@code delta} to {@code before}. The leader has computed it on a worker,
 * and so need not compute it again on the event loop when it applies the commit.
 */
public record PlannedEdit(Graph before, GraphDelta delta, Graph after, GraphEdit edit) {
  /** Returns the element of {@code candidates} that has these arguments, or else computes it. */
  static PlannedEdit findOrCompute(List<PlannedEdit> candidates, Graph before, GraphDelta delta) {
    for (PlannedEdit candidate : candidates) {
      if (candidate.before.equals(before) && candidate.delta.equals(delta)) {
        return candidate;
      }
    }
    Graph.Transition transition = before.apply(delta);
    return new PlannedEdit(
        before, delta, transition.graph(), GraphEdit.derive(before, delta, transition));
  }
}
