package dev.penstock.server.guard;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Job;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.NodeKind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that the samples represent the junctions whose edited filters read state: the live
 * junction must not pass a much smaller share of its inputs than it does on temporary state.
 */
record LiveDropCheck(ControlClient control, Inspector inspector, Job.WatchChange job) {
  private static final String AMBIGUITY =
      "the samples ran on temporary state, so its outputs without the change are unknown";

  record Counts(long inputCount, long outputCount) {
    Counts add(Counts other) {
      return new Counts(inputCount + other.inputCount, outputCount + other.outputCount);
    }
  }

  CompletableFuture<List<Finding>> checkJunctions(Map<String, Counts> sampledCountsByNodeId) {
    OutputSums sums = new OutputSums();
    CompletableFuture<?> checks = CompletableFuture.allOf();
    for (Map.Entry<String, Counts> entry : sampledCountsByNodeId.entrySet()) {
      Counts sampled = entry.getValue();
      checks =
          checks.thenCombine(
              RejectionCheck.readTasks(control, inspector, entry.getKey()),
              (_, tasks) -> {
                Counts live = sumCounts(tasks, entry.getKey());
                // Samples without an output show nothing, so the live share before the change
                // counts.
                Counts reference =
                    sampled.outputCount() > 0 ? sampled : sumEarlierCounts(tasks, entry.getKey());
                double share =
                    (double) reference.outputCount() / Math.max(1, reference.inputCount());
                sums.addCounts(
                    NodeKind.EMITTER,
                    entry.getKey(),
                    (long) (share * live.inputCount()),
                    live.outputCount());
                return sums;
              });
    }
    return checks.thenApply(_ ->
        sums.describeDrops(job.maxOutputDrop(), false).values().stream()
            .map(drop -> new Finding(drop, AMBIGUITY))
            .toList());
  }

  private Counts sumEarlierCounts(List<Inspector.TaskStatus> tasks, String nodeId) {
    Counts later = sumCounts(tasks, nodeId);
    return tasks.stream()
        .filter(task -> task.nodeId().equals(nodeId))
        .map(task -> new Counts(task.inputCount(), task.outputCount()))
        .reduce(new Counts(-later.inputCount(), -later.outputCount()), Counts::add);
  }

  /** Sums the records of the guarded revision and of later ones. */
  private Counts sumCounts(List<Inspector.TaskStatus> tasks, String nodeId) {
    return tasks.stream()
        .filter(task -> task.nodeId().equals(nodeId))
        .flatMap(task ->
            task.revisionStarts().stream()
                .filter(start -> start.revision() >= job.revision())
                .limit(1)
                .map(start ->
                    new Counts(
                        task.inputCount() - start.inputCount(),
                        task.outputCount() - start.outputCount())))
        .reduce(new Counts(0, 0), Counts::add);
  }
}
