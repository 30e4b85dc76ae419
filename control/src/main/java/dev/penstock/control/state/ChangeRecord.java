package dev.penstock.control.state;

import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.PlanSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed or refused change.
 *
 * @param contentHash the hash of the operations, which detects the reuse of an id
 * @param view the change without its gate times, and never in state {@code RETIRED}
 * @param endedIdPeriods null if the change was refused, or committed by release 0.3.0 or an earlier
 *     one
 */
public record ChangeRecord(
    String contentHash, ChangeView view, @Nullable EndedIdPeriods endedIdPeriods) {
  /** What a list element costs beside its text. */
  private static final int ELEMENT_SIZE = 64;

  public ChangeRecord(String contentHash, ChangeView view) {
    this(contentHash, view, null);
  }

  /** Returns about how many bytes the change occupies. Its progress does not alter the result. */
  long estimateSize() {
    long size = view.message().length();
    PlanSummary plan = view.plan();
    if (plan != null) {
      for (PlanSummary.NodeDiff diff : plan.diff()) {
        size += ELEMENT_SIZE + getLength(diff.beforeJson()) + getLength(diff.afterJson());
      }
      for (PlanSummary.Gate gate : plan.listScope()) {
        size += ELEMENT_SIZE * (1L + gate.ingestors().size());
      }
      for (PlanSummary.Windows windows : plan.windows()) {
        size += ELEMENT_SIZE * (1L + windows.ingestorKeys().size() + windows.emitters().size());
      }
    }
    ChangeView.Refusal refusal = view.refusal();
    return refusal == null
        ? size
        : size
            + refusal.problems().stream()
                .mapToLong(problem -> ELEMENT_SIZE + problem.formatLine().length())
                .sum();
  }

  private static long getLength(@Nullable String text) {
    return text == null ? 0 : text.length();
  }

  ChangeRecord withProgress(ChangeView.State state, long activeNanos, long maxPauseNanos) {
    return new ChangeRecord(
        contentHash,
        view.withProgress(state, activeNanos, List.of(), maxPauseNanos),
        endedIdPeriods);
  }
}
