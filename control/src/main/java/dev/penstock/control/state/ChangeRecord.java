package dev.penstock.control.state;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.graph.PlanSummary;
import java.util.List;
import java.util.Objects;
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

  /** Returns about how many bytes the change occupies. Of its progress, only the repairs count. */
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
    for (RepairEvent event : Objects.requireNonNullElse(view.repairs(), List.<RepairEvent>of())) {
      int elementCount =
          event.warmUpLogic().size()
              + (event.discardedRanges() == null ? 0 : event.discardedRanges().size())
              + (event.split() == null ? 0 : 1 + event.split().nextNumbers().size());
      size += (long) ELEMENT_SIZE * elementCount;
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

  ChangeRecord withView(ChangeView newView) {
    return new ChangeRecord(contentHash, newView, endedIdPeriods);
  }

  ChangeRecord withProgress(ChangeView.State state, long activeNanos, long maxPauseNanos) {
    return withView(view.withProgress(state, activeNanos, List.of(), maxPauseNanos));
  }
}
