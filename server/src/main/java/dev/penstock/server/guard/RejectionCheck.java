package dev.penstock.server.guard;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Compares the share of records that an emitter's sink rejects before and after a change. */
record RejectionCheck(ControlClient control, Inspector inspector, Job.WatchChange job) {
  private static final int MIN_REJECTION_COUNT = 5;

  /**
   * With 95% confidence, a sample without any rejection has missed at most this many on average.
   */
  private static final int UNSEEN_REJECTION_COUNT = 3;

  /** Describes the increase, if there is one. */
  CompletableFuture<Optional<String>> findIncrease(String emitterId) {
    return control
        .getNode(emitterId)
        .thenCompose(node -> {
          List<CompletableFuture<Inspector.ServerStatus>> statuses =
              node.instances().stream()
                  .map(NodePlacement.Instance::primary)
                  .distinct()
                  .map(server -> inspector.getStatus(server, emitterId))
                  .toList();
          return CompletableFuture.allOf(statuses.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ ->
                  compareCounts(
                      emitterId,
                      statuses.stream()
                          .flatMap(status -> status.resultNow().tasks().stream())
                          .toList()));
        });
  }

  private Optional<String> compareCounts(String emitterId, List<Inspector.TaskStatus> tasks) {
    long earlierCount = 0;
    long earlierRejectedCount = 0;
    long count = 0;
    long rejectedCount = 0;
    for (Inspector.TaskStatus task : tasks) {
      Inspector.RevisionStart start =
          task.revisionStarts().stream()
              .filter(candidate -> candidate.revision() >= job.revision())
              .findFirst()
              .orElse(
                  new Inspector.RevisionStart(
                      job.revision(), task.outputCount(), task.failureCount()));
      earlierCount += start.outputCount() + start.failureCount();
      earlierRejectedCount += start.failureCount();
      rejectedCount += task.failureCount() - start.failureCount();
      count +=
          task.outputCount() - start.outputCount() + task.failureCount() - start.failureCount();
    }
    double divisor = (double) Math.max(1, earlierCount);
    double maxShare =
        Math.min(
            2 * (earlierRejectedCount + UNSEEN_REJECTION_COUNT) / divisor,
            earlierRejectedCount / divisor + job.maxOutputDrop());
    return rejectedCount >= MIN_REJECTION_COUNT + maxShare * count
        ? Optional.of(
            "The sink of %s rejected %d of %d record(s), and %d of %d before the change"
                .formatted(emitterId, rejectedCount, count, earlierRejectedCount, earlierCount))
        : Optional.empty();
  }
}
