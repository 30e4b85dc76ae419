package dev.penstock.server.guard;

import com.google.common.collect.Maps;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Job;
import dev.penstock.engine.api.Inspector;
import dev.penstock.server.guard.LiveEstimate.Bound;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the counts that depend on temporary state against those of the live junctions. The samples
 * decide only if the {@link LiveEstimate}s give the same verdict at their least favorable bounds.
 *
 * @param executor the one to which the {@code comparisons} are confined
 */
record LiveDropCheck(
    ControlClient control,
    Inspector inspector,
    Executor executor,
    Job.WatchChange job,
    List<FlowComparison> comparisons) {
  private static final String UNCONFIRMED =
      "the samples ran on temporary state, and the counts of the live junctions do not confirm that";
  private static final String UNEXCLUDED =
      "that is only an upper bound from the counts of the live junctions, because the samples ran on temporary state";

  /**
   * Returns the findings for the sampled {@code dropsByNodeId}.
   *
   * @param hasFinalCounts whether the junctions have processed the duration's records. Until then,
   *     an unconfirmed drop has no finding, because later counts can confirm it
   */
  CompletableFuture<List<Finding>> confirmDrops(
      Map<String, Finding> dropsByNodeId, boolean hasFinalCounts) {
    return readCounts(dropsByNodeId.keySet())
        .thenApplyAsync(
            live -> {
              Set<String> certainIds = describeDrops(live, Bound.LOWER, job.isLast()).keySet();
              Set<String> possibleIds = describeDrops(live, Bound.UPPER, job.isLast()).keySet();
              List<Finding> findings = new ArrayList<>();
              dropsByNodeId.forEach((nodeId, drop) -> {
                if (certainIds.contains(nodeId)
                    || (possibleIds.contains(nodeId) && hasDropBeforeState(nodeId))) {
                  findings.add(drop);
                } else if (hasFinalCounts) {
                  findings.add(new Finding(drop.description(), UNCONFIRMED));
                }
              });
              return findings;
            },
            executor);
  }

  /** Returns a finding for each drop that the live state can have, except at {@code deletedIds}. */
  CompletableFuture<List<Finding>> findPossibleDrops(List<String> deletedIds) {
    return findSelectionDrops(deletedIds)
        .thenCombine(
            findLateDrops(),
            (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
  }

  private CompletableFuture<List<Finding>> findLateDrops() {
    List<RetimedWindow> windows =
        comparisons.stream().flatMap(FlowComparison::streamRetimedWindows).toList();
    return readCounts(windows.stream().map(RetimedWindow::nodeId).collect(Collectors.toSet()))
        .thenApply(live ->
            windows.stream()
                .flatMap(window -> window.findDrop(live, job.maxOutputDrop()).stream())
                .toList());
  }

  private CompletableFuture<List<Finding>> findSelectionDrops(List<String> deletedIds) {
    Set<String> nodeIds =
        comparisons.stream()
            .flatMap(FlowComparison::streamReselectedIds)
            .filter(nodeId -> !deletedIds.contains(nodeId))
            .collect(Collectors.toSet());
    return nodeIds.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : readCounts(nodeIds)
            .thenApplyAsync(
                live ->
                    describeDrops(live, Bound.UPPER, false).entrySet().stream()
                        .filter(drop -> nodeIds.contains(drop.getKey()))
                        .map(drop -> new Finding(drop.getValue(), UNEXCLUDED))
                        .toList(),
                executor);
  }

  private boolean hasDropBeforeState(String nodeId) {
    return comparisons.stream()
        .anyMatch(comparison -> comparison.hasDropBeforeState(nodeId, job.maxOutputDrop()));
  }

  private Map<String, String> describeDrops(LiveCounts live, Bound bound, boolean isExact) {
    Set<Long> watchedKeys =
        comparisons.stream().flatMap(FlowComparison::streamNodeKeys).collect(Collectors.toSet());
    OutputSums sums = new OutputSums();
    comparisons.forEach(comparison -> comparison.collectEstimates(sums, live, watchedKeys, bound));
    return sums.describeDrops(job.maxOutputDrop(), isExact);
  }

  private CompletableFuture<LiveCounts> readCounts(Set<String> nodeIds) {
    Map<String, CompletableFuture<List<Inspector.TaskStatus>>> answers = new TreeMap<>();
    comparisons.stream()
        .flatMap(comparison -> comparison.streamUpstreamIds(nodeIds))
        .forEach(nodeId ->
            answers.computeIfAbsent(
                nodeId, _ -> RejectionCheck.readTasks(control, inspector, nodeId)));
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            new LiveCounts(
                job.revision(), Map.copyOf(Maps.transformValues(answers, Future::resultNow))));
  }
}
