package dev.penstock.ingest;

import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.slice.Barrier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends to this server's partitions, but only batches that were decoded under the partition's
 * current schema: an older one may have ignored or refused a new field. Used on the event loop.
 */
final class LocalAppender {
  private final @Nullable Partitions partitions;

  LocalAppender(@Nullable Partitions partitions) {
    this.partitions = partitions;
  }

  /** Returns a request that only asks whether {@code request} has been appended. */
  static AppendRequest createLookup(AppendRequest request) {
    return new AppendRequest(
        request.partitionId(),
        request.producerId(),
        request.sequence(),
        -1,
        request.contentHash(),
        null);
  }

  boolean isAssignedPrimary(long partitionId) {
    return partitions != null && partitions.isAssignedPrimary(partitionId);
  }

  void append(AppendRequest request, Consumer<AppendOutcome> callback) {
    Partitions target = partitions;
    if (target == null) {
      callback.accept(
          AppendOutcome.createRefusal(Reason.NOT_PRIMARY, "The server has no data role"));
      return;
    }
    target.runAfterRecovery(
        request.partitionId(), () -> appendIfCurrent(target, request, callback));
  }

  private static void appendIfCurrent(
      Partitions target, AppendRequest request, Consumer<AppendOutcome> callback) {
    Batch batch = request.batch();
    Barrier.IngestorLogic logic = target.getLogic(request.partitionId());
    if (batch == null || (logic != null && logic.schema().equals(batch.schema()))) {

      target.append(
          request,
          result ->
              callback.accept(convertResult(target, request, result, Reason.SCHEMA_MISMATCH)));
    } else {
      // The lookup deduplicates first.
      target.append(
          createLookup(request),
          result -> callback.accept(convertResult(target, request, result, Reason.NOT_FOUND)));
    }
  }

  private static AppendOutcome convertResult(
      Partitions target, AppendRequest request, AppendResult result, Reason staleReason) {
    AppendOutcome outcome = new AppendOutcome.Answered(result);
    if (!outcome.isRefusal(staleReason)) {
      return outcome;
    }
    Barrier.IngestorLogic logic = target.getLogic(request.partitionId());
    return logic == null
        ? AppendOutcome.createRefusal(
            Reason.NOT_PRIMARY, "The partition does not accept records here")
        : new AppendOutcome.StaleSchema(logic.schema(), logic.options());
  }
}
