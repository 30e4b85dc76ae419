package dev.penstock.server.guard;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Guard.SinkCounts;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ServerInfo;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the share of records that an emitter's sink rejects before and after a change. Only the
 * records before the next change with the emitter in scope are evidence against it.
 */
record RejectionCheck(ControlClient control, Inspector inspector, Job.WatchChange job) {
  private static final int MIN_REJECTION_COUNT = 5;

  /**
   * With 95% confidence, a sample without any rejection has missed at most this many on average.
   */
  private static final int UNSEEN_REJECTION_COUNT = 3;

  /** {@code baseline} has the records before the change that the emitter's tasks have counted. */
  record Result(SinkCounts baseline, @Nullable Finding finding) {}

  /**
   * Checks one emitter.
   *
   * @param predecessorIds the emitters that deliver to its sink without the change
   * @param searchesServers whether to ask every server for their tasks if the emitter's own have
   *     counted no record from before the change
   */
  CompletableFuture<Result> checkEmitter(
      FlowNode emitter, List<String> predecessorIds, boolean searchesServers) {
    return readTasks(control, inspector, emitter.nodeId())
        .thenCompose(tasks ->
            (searchesServers && sumCounts(tasks, 0, job.revision()).recordCount() == 0
                    ? searchTasks(predecessorIds)
                    : CompletableFuture.completedFuture(tasks))
                .thenApply(earlier ->
                    compareCounts(
                        emitter, predecessorIds, sumCounts(earlier, 0, job.revision()), tasks)));
  }

  static CompletableFuture<List<Inspector.TaskStatus>> readTasks(
      ControlClient control, Inspector inspector, String nodeId) {
    return control
        .getNode(nodeId)
        .thenCompose(node ->
            collectTasks(
                node.instances().stream()
                    .map(NodePlacement.Instance::primary)
                    .distinct()
                    .map(server ->
                        inspector
                            .getStatus(server, nodeId)
                            .thenApply(Inspector.ServerStatus::tasks))
                    .toList()));
  }

  /** Returns the running and the recently removed tasks, of the servers that answer. */
  private CompletableFuture<List<Inspector.TaskStatus>> searchTasks(List<String> nodeIds) {
    return collectTasks(
        control.listServers().stream()
            .filter(ServerInfo::data)
            .flatMap(server -> nodeIds.stream().map(id -> inspector.getStatus(server.name(), id)))
            .map(answer ->
                answer
                    .thenApply(status ->
                        Stream.concat(status.tasks().stream(), status.removedTasks().stream())
                            .toList())
                    .exceptionally(_ -> List.of()))
            .toList());
  }

  private static CompletableFuture<List<Inspector.TaskStatus>> collectTasks(
      List<CompletableFuture<List<Inspector.TaskStatus>>> answers) {
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().flatMap(answer -> answer.resultNow().stream()).toList());
  }

  private Result compareCounts(
      FlowNode emitter,
      List<String> predecessorIds,
      SinkCounts observed,
      List<Inspector.TaskStatus> tasks) {
    long endRevision = Objects.requireNonNull(job.scope().endRevisions().get(emitter.nodeId()));
    SinkCounts stored = job.baselines().getOrDefault(emitter.nodeKey(), SinkCounts.NONE);
    SinkCounts baseline = observed.recordCount() > stored.recordCount() ? observed : stored;
    SinkCounts own = sumCounts(tasks, job.revision(), endRevision);
    SinkCounts total = sumCounts(tasks, job.revision(), Long.MAX_VALUE);

    double divisor = (double) Math.max(1, baseline.recordCount());
    long rejectedCount = baseline.rejectedCount();
    double maxShare =
        Math.min(
            2 * (rejectedCount + UNSEEN_REJECTION_COUNT) / divisor,
            rejectedCount / divisor + job.maxOutputDrop());
    // The highest share before the change that agrees with the baseline.
    double upperBound =
        predecessorIds.isEmpty()
            ? 0
            : (rejectedCount + 2 * Math.sqrt((double) rejectedCount) + UNSEEN_REJECTION_COUNT)
                / divisor;
    // A revert cannot raise the share of a sink that accepts nothing, so that needs no baseline.
    boolean isTotalRejection =
        !predecessorIds.contains(emitter.nodeId())
            && baseline.recordCount() == 0
            && own.rejectedCount() == own.recordCount();
    Finding finding = null;
    if (exceedsShare(own, maxShare)) {
      finding =
          new Finding(
              describeCounts(emitter, own, baseline),
              isTotalRejection || exceedsShare(own, upperBound)
                  ? null
                  : "too few records from before the change are known");
    } else if (exceedsShare(total, maxShare)) {
      finding =
          new Finding(
              describeCounts(emitter, total, baseline),
              "revision %d can be the cause".formatted(endRevision));
    }
    return new Result(observed, finding);
  }

  /**
   * Sums the records of the revisions {@code [fromRevision, endRevision)} that the tasks still
   * list.
   */
  private static SinkCounts sumCounts(
      List<Inspector.TaskStatus> tasks, long fromRevision, long endRevision) {
    return tasks.stream()
        .map(task -> countBefore(task, endRevision).subtract(countBefore(task, fromRevision)))
        .reduce(SinkCounts.NONE, SinkCounts::add);
  }

  private static SinkCounts countBefore(Inspector.TaskStatus task, long revision) {
    Inspector.RevisionStart start =
        task.revisionStarts().stream()
            .filter(candidate -> candidate.revision() >= revision)
            .findFirst()
            .orElse(
                new Inspector.RevisionStart(
                    revision, task.outputCount(), task.failureCount(), null));
    return new SinkCounts(start.outputCount() + start.failureCount(), start.failureCount());
  }

  private static boolean exceedsShare(SinkCounts counts, double share) {
    return counts.rejectedCount() >= MIN_REJECTION_COUNT + share * counts.recordCount();
  }

  private static String describeCounts(FlowNode emitter, SinkCounts counts, SinkCounts baseline) {
    return "The sink of %s rejected %d of %d record(s), and %d of %d before the change"
        .formatted(
            emitter.nodeId(),
            counts.rejectedCount(),
            counts.recordCount(),
            baseline.rejectedCount(),
            baseline.recordCount());
  }
}
