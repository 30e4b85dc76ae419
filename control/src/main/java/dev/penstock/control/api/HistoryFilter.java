package dev.penstock.control.api;

import dev.penstock.graph.NodeIds;
import dev.penstock.graph.PlanSummary;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Selects committed changes by all of its components that are not empty.
 *
 * @param pipelines the change edited or gated a node in one of them
 * @param nodeIds the change edited one of them
 * @param text each of its words occurs, in any case, in the change's id, author or message, or in
 *     the id of a node that it edited
 */
public record HistoryFilter(List<String> pipelines, List<String> nodeIds, String text) {
  public static final HistoryFilter ALL = new HistoryFilter(List.of(), List.of(), "");

  public boolean matchesChange(ChangeView change) {
    PlanSummary plan = Objects.requireNonNull(change.plan());
    List<String> editedIds = plan.diff().stream().map(PlanSummary.NodeDiff::node).toList();
    if (!nodeIds.isEmpty() && editedIds.stream().noneMatch(nodeIds::contains)) {
      return false;
    }
    if (!pipelines.isEmpty()
        && Stream.concat(plan.pipelines().stream(), editedIds.stream().map(NodeIds::getPipeline))
            .noneMatch(pipelines::contains)) {
      return false;
    }
    if (text.isBlank()) {
      return true;
    }
    String content =
        String.join(
                " ", change.id(), change.author(), change.message(), String.join(" ", editedIds))
            .toLowerCase(Locale.ROOT);
    return Stream.of(text.toLowerCase(Locale.ROOT).strip().split("\\s+"))
        .allMatch(content::contains);
  }
}
