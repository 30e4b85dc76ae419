package dev.penstock.server.guard;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for every dead letter that the live flows in a change's scope write: both versions
 * evaluate the letter, a sample has had that failure, or both evaluate its record from the log.
 * Confined to its executor.
 */
final class LiveFailureCheck {
  /** The failures of one page for each of {@code nodeIds}. */
  record Pages(List<String> nodeIds, List<FailedRecord> failures) {}

  private final ClusterServices services;
  private final Executor executor;
  private final ChangeWatcher.Budget budget;
  private final long revision;
  private final Map<String, LetterScan> scansByNodeId = new HashMap<>();
  private final JunctionProgress progress;

  /** The first violation, or else the first failure whose cause is unknown. */
  private @Nullable Finding finding;

  LiveFailureCheck(
      ClusterServices services, Executor executor, ChangeWatcher.Budget budget, long revision) {
    this.services = services;
    this.executor = executor;
    this.budget = budget;
    this.revision = revision;
    progress = new JunctionProgress(services.inspector(), executor);
  }

  /** Must precede the sample, so that the sample can contain each of these failures. */
  CompletableFuture<Pages> readPages(List<String> nodeIds) {
    boolean isLastRead = progress.hasPassedEnd();
    List<CompletableFuture<List<FailedRecord>>> pages =
        nodeIds.stream().map(nodeId -> getScan(nodeId).readFailures(isLastRead)).toList();
    return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            new Pages(nodeIds, pages.stream().flatMap(page -> page.resultNow().stream()).toList()));
  }

  /** Ignores the records of ingestors without a comparison, whose flows the change has kept. */
  CompletableFuture<?> explainFailures(
      Pages pages,
      Map<Long, FlowComparison> comparisonsByIngestorKey,
      List<SliceItem.Location> logs) {
    Map<Long, List<FailedRecord>> failuresByPartitionId =
        pages.failures().stream()
            .collect(
                Collectors.groupingBy(
                    FailedRecord::getPartitionId, TreeMap::new, Collectors.toList()));
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (SliceItem.Location log : logs) {
      FlowComparison comparison = comparisonsByIngestorKey.get(FlowNode.getNodeKey(log.logId()));
      List<FailedRecord> failures = failuresByPartitionId.get(log.logId());
      if (comparison != null && failures != null) {
        List<FailedRecord> unexplained = new ArrayList<>();
        budget.runEvaluation(
            () -> unexplained.addAll(comparison.explainLetters(failures, this::addFinding)));
        checks.add(explainPartition(log, comparison, unexplained));
      }
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(() -> pages.nodeIds().forEach(id -> getScan(id).finishPage()), executor);
  }

  /** Call it for each sample after the guard's duration. */
  CompletableFuture<?> checkProgress(List<FlowGraph> flows) {
    return progress.checkCursors(flows);
  }

  /** Returns whether {@link #checkProgress} has found the junctions past the duration's records. */
  boolean hasPassedEnd() {
    return progress.hasPassedEnd();
  }

  @Nullable Finding getFinding() {
    return finding;
  }

  /** Returns whether each of the nodes' letters from the guard's duration has been checked. */
  boolean isComplete(Collection<String> nodeIds) {
    return nodeIds.stream().allMatch(nodeId -> getScan(nodeId).isComplete());
  }

  private CompletableFuture<?> explainPartition(
      SliceItem.Location log, FlowComparison comparison, List<FailedRecord> failures) {
    if (failures.isEmpty()) {
      return CompletableFuture.completedFuture(failures);
    }
    return new RecordFinder(services.inspector(), executor, log)
        .findRecords(
            failures.stream()
                .map(FailedRecord::getRecordNumber)
                .collect(Collectors.toCollection(TreeSet::new)))
        .thenAcceptAsync(sources -> evaluateSources(comparison, failures, sources), executor);
  }

  private void evaluateSources(
      FlowComparison comparison, List<FailedRecord> failures, List<Records> sources) {
    budget.runEvaluation(
        () -> comparison.explainFailures(failures, sources).forEach(this::addFinding));
  }

  private void addFinding(Finding next) {
    finding = next.selectStronger(finding);
  }

  private LetterScan getScan(String nodeId) {
    return scansByNodeId.computeIfAbsent(
        nodeId, _ -> new LetterScan(services, executor, nodeId, revision));
  }
}
