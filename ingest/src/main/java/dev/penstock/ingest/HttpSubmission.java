package dev.penstock.ingest;

import dev.penstock.client.BatchReceipts;
import dev.penstock.client.Receipts;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Share;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.api.SchemaFit;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import dev.penstock.ingest.ProducerPool.RequestId;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Appends the records of one HTTP request, blocking the calling thread.
 *
 * <p>The request has one verdict. It is committed first, with that partition's share, in the
 * partition that the producer id selects; the other shares follow as decided. Every retry, on any
 * server, therefore finds the verdict and the schema under which it was reached.
 */
final class HttpSubmission {
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int LOOP_TIMEOUT_SECONDS = 15;

  /** What the requests of one server share. */
  record Context(EventLoop loop, RouteCache routes, Forwarder forwarder, ProducerPool producers) {}

  /**
   * A record that a change made invalid after the verdict; {@code row} is its index in the body.
   */
  record DeadLetter(int row, String error) {}

  /** The outcome of an accepted request. */
  record Result(Receipts receipts, List<DeadLetter> deadLetters) {}

  private final Context context;
  private final String ingestorId;
  private final RequestId id;
  private final HttpBody body;
  private final long contentHash;
  private final List<RoutedAppend> openVerdicts = new ArrayList<>(1);

  HttpSubmission(Context context, String ingestorId, RequestId id, HttpBody body) {
    this.context = context;
    this.ingestorId = ingestorId;
    this.id = id;
    this.body = body;
    this.contentHash = body.hashContent();
  }

  /** Returns the receipts, or throws {@link HttpFailure}. */
  Result submitRecords() {
    try {
      return submitUntilDecided();
    } finally {
      if (!openVerdicts.isEmpty()) {
        context.loop.execute(() -> openVerdicts.forEach(RoutedAppend::closeVerdict));
      }
    }
  }

  private Result submitUntilDecided() {
    IngestorRoute cached = context.routes.findRoute(ingestorId);
    IngestorRoute route = cached == null ? refreshRoute() : cached;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int verdictIndex = Math.floorMod(id.producerId().hashCode(), route.primaries().size());
      long verdictPartitionId = route.firstPartitionId() + verdictIndex;
      List<Share> shares = List.of();
      AppendOutcome verdict;
      boolean decoded = false;
      try {
        shares = decodeShares(route, route.schema());
        decoded = true;
        Batch batch = Batch.fromRows(route.schema(), List.of());
        for (Share share : shares) {
          batch = share.partitionIndex() == verdictIndex ? share.batch() : batch;
        }
        boolean hasOtherShares =
            shares.stream().anyMatch(share -> share.partitionIndex() != verdictIndex);
        verdict =
            waitFor(append(route, createRequest(verdictPartitionId, id, batch, 0, hasOtherShares)));
      } catch (FormatException e) {
        verdict = findEarlierVerdict(route, verdictPartitionId, e);
      }
      if (verdict instanceof AppendOutcome.StaleSchema(var schema)) {
        context.routes.updateSchema(ingestorId, verdictPartitionId, schema);
        route = route.withSchema(schema);
      } else if (verdict.isRefusal(Reason.INGESTOR_DELETED)) {
        route = refreshRoute();
      } else {
        AppendResult.Accepted accepted = requireAccepted(verdict);
        boolean reusable = decoded && accepted.schema().equals(route.schema());
        return appendShares(
            route,
            reusable ? shares : decodeAcceptedShares(route, accepted),
            verdictIndex,
            accepted);
      }
    }
    throw new HttpFailure(503, "Ingestor %s is being changed".formatted(ingestorId));
  }

  private List<Share> decodeShares(IngestorRoute route, Schema schema) {
    return Share.splitBatch(body.decodeBatch(schema), route.keyField(), route.primaries().size());
  }

  private List<Share> decodeAcceptedShares(IngestorRoute route, AppendResult.Accepted accepted) {
    try {
      return decodeShares(route, accepted.schema());
    } catch (FormatException _) {
      throw createConflict();
    }
  }

  /**
   * Handles a body that is invalid under the route's schema. An empty append under an internal id
   * first proves that the schema is current and that its source is still the primary. The request's
   * own sequence stays unused, so the source may send corrected records under it.
   */
  private AppendOutcome findEarlierVerdict(
      IngestorRoute route, long partitionId, FormatException error) {
    Batch empty = Batch.fromRows(route.schema(), List.of());
    AppendOutcome proof =
        context.producers.useRequestId(probeId ->
            waitFor(append(route, createRequest(partitionId, probeId, empty, 0, false))));
    // A primary under backpressure has passed the schema check as well.
    if (!(proof instanceof AppendOutcome.Answered(AppendResult.Accepted _))
        && !proof.isRefusal(Reason.BACKPRESSURE)) {
      return proof;
    }
    AppendOutcome earlier = waitFor(append(route, createRequest(partitionId, id, null, 0, false)));
    if (!earlier.isRefusal(Reason.NOT_FOUND)) {
      return earlier;
    }
    requireAccepted(proof);
    throw new HttpFailure(400, String.valueOf(error.getMessage()));
  }

  private Result appendShares(
      IngestorRoute route, List<Share> shares, int verdictIndex, AppendResult.Accepted verdict) {
    List<CompletableFuture<AppendOutcome>> outcomes = new ArrayList<>();
    for (Share share : shares) {
      long partitionId = route.firstPartitionId() + share.partitionIndex();
      outcomes.add(
          share.partitionIndex() == verdictIndex
              ? CompletableFuture.completedFuture(new AppendOutcome.Answered(verdict))
              : append(
                  route, createRequest(partitionId, id, share.batch(), verdict.revision(), false)));
    }
    waitFor(
        CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> outcomes));
    List<Frame.Accepted> parts = new ArrayList<>();
    List<int[]> sourceRows = new ArrayList<>();
    List<DeadLetter> deadLetters = new ArrayList<>();
    for (int i = 0; i < shares.size(); i++) {
      Share share = shares.get(i);
      AppendResult.Accepted accepted = requireAccepted(outcomes.get(i).join());
      if (accepted.rowCount() != share.batch().rowCount()) {
        throw createConflict();
      }
      parts.add(
          new Frame.Accepted(
              route.firstPartitionId() + share.partitionIndex(),
              id.sequence(),
              accepted.firstRecordNumber(),
              accepted.rowCount(),
              accepted.revision()));
      sourceRows.add(listAppendedRows(share, accepted.schema(), deadLetters));
    }
    deadLetters.sort(Comparator.comparingInt(DeadLetter::row));
    return new Result(new BatchReceipts(parts, sourceRows), deadLetters);
  }

  /** Returns the share's rows in the order of their ids, and adds the invalid ones to a list. */
  private static int[] listAppendedRows(Share share, Schema schema, List<DeadLetter> deadLetters) {
    if (schema.equals(share.batch().schema())) {
      return share.sourceRows();
    }
    SchemaFit fit = SchemaFit.splitBatch(share.batch(), schema);
    for (int i = 0; i < fit.errors().size(); i++) {
      deadLetters.add(
          new DeadLetter(share.sourceRows()[fit.getInvalidRow(i)], fit.errors().get(i)));
    }
    return Arrays.stream(fit.sourceRows()).map(row -> share.sourceRows()[row]).toArray();
  }

  /** {@code verdictRevision} is 0 unless another partition has given the verdict. */
  private AppendRequest createRequest(
      long partitionId,
      RequestId requestId,
      @Nullable Batch batch,
      long verdictRevision,
      boolean hasOtherShares) {
    return new AppendRequest(
        partitionId,
        requestId.producerId(),
        requestId.sequence(),
        -1,
        contentHash,
        batch,
        verdictRevision > 0,
        verdictRevision,
        hasOtherShares);
  }

  private CompletableFuture<AppendOutcome> append(IngestorRoute route, AppendRequest request) {
    CompletableFuture<AppendOutcome> outcome = new CompletableFuture<>();
    RoutedAppend append =
        new RoutedAppend(
            context.loop,
            context.routes,
            context.forwarder,
            ingestorId,
            route.getPrimary(request.partitionId()).name(),
            request,
            outcome::complete);
    if (request.hasOtherShares()) {
      openVerdicts.add(append);
    }
    context.loop.execute(append::start);
    return outcome;
  }

  private IngestorRoute refreshRoute() {
    CompletableFuture<Lookup> lookup = new CompletableFuture<>();
    context.loop.execute(() -> context.routes.refreshRoute(ingestorId, lookup::complete));
    return switch (waitFor(lookup)) {
      case Lookup.Found found -> found.route();
      case Lookup.NotFound _ -> throw new HttpFailure(404, "No such ingestor: " + ingestorId);
      case Lookup.Unavailable _ ->
          throw new HttpFailure(503, "No server can locate ingestor " + ingestorId);
    };
  }

  private AppendResult.Accepted requireAccepted(AppendOutcome outcome) {
    return switch (outcome) {
      case AppendOutcome.Answered(AppendResult.Accepted accepted) -> accepted;
      case AppendOutcome.StaleSchema _ ->
          throw new HttpFailure(503, "The ingestor's schema is being changed");
      case AppendOutcome.Answered(AppendResult.Refused refused) ->
          throw switch (refused.reason()) {
            case BACKPRESSURE -> new HttpFailure(429, refused.detail());
            case CONTENT_CONFLICT -> createConflict();
            case SEQUENCE_TOO_OLD ->
                new HttpFailure(
                    409,
                    "Penstock-Sequence %d is below the producer's latest, %d, and has no receipt"
                        .formatted(id.sequence(), refused.lastSequence()));
            default -> new HttpFailure(503, refused.detail());
          };
    };
  }

  private HttpFailure createConflict() {
    return new HttpFailure(
        409, "Penstock-Sequence %d was used for other content".formatted(id.sequence()));
  }

  private static <T> T waitFor(CompletableFuture<T> future) {
    try {
      return future.get(LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new HttpFailure(503, "The server is stopping");
    } catch (ExecutionException | TimeoutException _) {
      throw new HttpFailure(503, "The server did not finish the request in time");
    }
  }
}
