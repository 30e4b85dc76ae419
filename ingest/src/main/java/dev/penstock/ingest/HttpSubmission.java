package dev.penstock.ingest;

import dev.penstock.client.protocol.Share;
import dev.penstock.core.ShardSlots;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.core.format.FormatException;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.PartitionLayout;
import dev.penstock.graph.FlowNode;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import dev.penstock.ingest.ProducerPool.RequestId;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the records of one HTTP request. Its steps run one after another, on the caller's thread,
 * on workers if they decode, and otherwise on the event loop.
 *
 * <p>The request has one verdict. It is committed, with all the records, in the partition that the
 * producer id selects, which then forwards the other partitions' shares. Every retry, on any
 * server, therefore finds the verdict and the schema under which it was reached.
 */
final class HttpSubmission {
  private static final int MAX_RETRY_COUNT = 8;

  /**
   * What the requests of one server share.
   *
   * @param workers decode and answer large requests
   */
  record Context(
      EventLoop loop,
      RouteCache routes,
      List<NativeRouter.Context> shards,
      ProducerPool producers,
      GatewayMeter meter,
      RejectionLog rejections,
      PipelineWorkers workers) {}

  /** An accepted request: {@code results[i]} is the partition's answer to {@code shares[i]}. */
  record Appended(List<Share> shares, List<AppendResult.Accepted> results) {}

  private final Context context;
  private final String ingestorId;
  private final HttpBody body;
  private final long contentHash;
  private final Executor workers;
  private final LongConsumer decodedSizeListener;

  private RequestId id;
  private int retryCount;

  HttpSubmission(
      Context context,
      String ingestorId,
      RequestId id,
      HttpBody body,
      Executor workers,
      LongConsumer decodedSizeListener) {
    this.workers = workers;
    this.decodedSizeListener = decodedSizeListener;
    this.context = context;
    this.ingestorId = ingestorId;
    this.id = id;
    this.body = body;
    this.contentHash = body.hashContent();
  }

  /**
   * Completes when every record is durable, or fails with an {@link HttpFailure}.
   *
   * @param isInline whether the caller's thread must not decode a large batch
   */
  CompletableFuture<Appended> submitRecords(boolean isInline) {
    context.meter.addRequest(body.getLength());
    IngestorRoute cached = context.routes.findRoute(ingestorId);
    return cached == null ? retryUnder(refreshRoute()) : requestVerdict(cached, isInline);
  }

  private CompletableFuture<Appended> retryUnder(CompletableFuture<IngestorRoute> route) {
    if (++retryCount > MAX_RETRY_COUNT) {
      throw new HttpFailure(503, "Ingestor %s is being changed".formatted(ingestorId));
    }
    return route.thenComposeAsync(found -> requestVerdict(found, false), workers);
  }

  private CompletableFuture<Appended> requestVerdict(IngestorRoute route, boolean isInline) {
    body.checkKnownRestore(route);
    int verdictIndex = getVerdictIndex(route);
    long partitionId = route.firstPartitionId() + verdictIndex;
    Batch decoded;
    try {
      decoded = isInline ? body.tryDecodeInline(route) : body.decodeBatch(route);
    } catch (FormatException e) {
      String detail = String.valueOf(e.getMessage());
      return rejectRequest(
          route,
          partitionId,
          new HttpFailure(400, detail, body.requiresExactSchema() ? route : null));
    }
    if (decoded == null) {
      decodedSizeListener.accept(HttpBody.MAX_INLINE_BYTES);
      return CompletableFuture.completedFuture(route)
          .thenComposeAsync(same -> requestVerdict(same, false), workers);
    }
    decodedSizeListener.accept(decoded.getSizeBytes());
    String violation = body.findBindingViolation(decoded);
    if (violation != null) {
      return rejectRequest(route, partitionId, new HttpFailure(403, violation));
    }
    List<Share> shares = splitBatch(decoded, getLayout(route));
    Batch batch = null;
    List<EncodedShare> otherShares = new ArrayList<>(0);
    for (Share share : shares) {
      if (share.partitionIndex() == verdictIndex) {
        batch = share.batch();
      } else {
        otherShares.add(
            new EncodedShare(
                route.firstPartitionId() + share.partitionIndex(),
                BatchCodec.encode(share.batch())));
      }
    }
    batch = batch == null ? Batch.fromRows(route.schema(), List.of()) : batch;
    return append(route, createRequest(partitionId, id, batch, otherShares).encodeIfLarge())
        .thenCompose(verdict -> followVerdict(route, shares, verdict));
  }

  /** {@code shares} is null if the body is invalid under the route's schema. */
  private CompletableFuture<Appended> followVerdict(
      IngestorRoute route, @Nullable List<Share> shares, AppendOutcome verdict) {
    if (verdict instanceof AppendOutcome.StaleSchema schema) {
      context.routes.updateSchema(ingestorId, route.firstPartitionId(), schema);
      return retryUnder(CompletableFuture.completedFuture(route.withSchema(schema)));
    }
    if (verdict.isRefusal(Reason.INGESTOR_DELETED)) {
      return retryUnder(refreshRoute());
    }
    if (verdict instanceof AppendOutcome.Answered(AppendResult.Refused refused)
        && refused.reason() == Reason.SEQUENCE_SKIPPED) {
      // Each further range ends at a lower sequence, so this needs no limit.
      id =
          new RequestId(
              Partitions.getSkippedProducerId(id.producerId(), refused.lastSequence()),
              id.sequence());
      return CompletableFuture.completedFuture(route)
          .thenComposeAsync(same -> requestVerdict(same, false), workers);
    }
    if (verdict instanceof AppendOutcome.Answered(AppendResult.AcceptedShares former)
        && former.formerLayout() != null) {
      PartitionLayout layout = former.formerLayout();
      return CompletableFuture.supplyAsync(() -> matchFormerShares(former, layout), workers);
    }
    AppendResult.Accepted accepted = requireAccepted(verdict);
    return shares != null
            && accepted.schema().equals(route.schema())
            && accepted.options().equals(route.options())
        ? collectReceipts(route, shares, verdict)
        : CompletableFuture.supplyAsync(
                () -> decodeAcceptedShares(getLayout(route), accepted), workers)
            .thenCompose(decoded -> collectReceipts(route, decoded, verdict));
  }

  private int getVerdictIndex(IngestorRoute route) {
    return Partitions.selectVerdictIndex(id.producerId(), route.primaries().size());
  }

  private static PartitionLayout getLayout(IngestorRoute route) {
    return new PartitionLayout(route.keyField(), route.primaries().size());
  }

  private static List<Share> splitBatch(Batch batch, PartitionLayout layout) {
    return Share.splitBatch(batch, layout.keyField(), layout.partitionCount());
  }

  private List<Share> decodeAcceptedShares(PartitionLayout layout, AppendResult.Accepted accepted) {
    try {
      return splitBatch(body.decodeAcceptedBatch(accepted.schema(), accepted.options()), layout);
    } catch (FormatException _) {
      throw createConflict();
    }
  }

  /**
   * Handles a body that is invalid or forbidden under the route's schema. The partition checks that
   * the schema is current, and returns the verdict of an earlier attempt or else stores the
   * rejection, so that a delayed attempt cannot be accepted under a later schema. The sequence
   * stays unused, so the source may send corrected records under it.
   */
  private CompletableFuture<Appended> rejectRequest(
      IngestorRoute route, long partitionId, HttpFailure failure) {
    RequestId rejectionId =
        new RequestId(Partitions.REJECTION_PREFIX + id.producerId(), id.sequence());
    Batch empty = Batch.fromRows(route.schema(), List.of());
    return append(route, createRequest(partitionId, rejectionId, empty, List.of()))
        .thenCompose(outcome -> {
          if (!outcome.isRefusal(Reason.REJECTED)) {
            return followVerdict(route, null, outcome);
          }
          if (failure.getRoute() == null) {
            context.rejections.recordRejection(ingestorId, String.valueOf(failure.getMessage()));
          }
          throw failure;
        });
  }

  /**
   * Answers the retry of a request that an ingestor with another key or partition count accepted.
   */
  private Appended matchFormerShares(AppendResult.AcceptedShares accepted, PartitionLayout layout) {
    Map<Long, AppendResult.Accepted> resultsByIndex = new HashMap<>();
    accepted
        .others()
        .forEach(result ->
            resultsByIndex.put(result.partitionId() % FlowNode.MAX_PARTITION_COUNT, result));
    List<Share> shares = decodeAcceptedShares(layout, accepted.verdict());
    List<AppendResult.Accepted> results = new ArrayList<>(shares.size());
    for (Share share : shares) {
      AppendResult.Accepted result = resultsByIndex.get((long) share.partitionIndex());
      if (result == null || result.rowCount() != share.batch().rowCount()) {
        throw createReceiptsExpired();
      }
      results.add(result);
    }
    return new Appended(shares, results);
  }

  /** Looks up each receipt that {@code verdict} does not include. */
  private CompletableFuture<Appended> collectReceipts(
      IngestorRoute route, List<Share> shares, AppendOutcome verdict) {
    Map<Long, AppendResult> knownResults = new HashMap<>();
    knownResults.put(route.firstPartitionId() + getVerdictIndex(route), requireAccepted(verdict));
    if (verdict instanceof AppendOutcome.Answered(AppendResult.AcceptedShares accepted)) {
      accepted.others().forEach(other -> knownResults.put(other.partitionId(), other));
    }
    List<CompletableFuture<AppendOutcome>> outcomes = new ArrayList<>(shares.size());
    for (Share share : shares) {
      long partitionId = route.firstPartitionId() + share.partitionIndex();
      AppendResult known = knownResults.get(partitionId);
      outcomes.add(
          known != null
              ? CompletableFuture.completedFuture(new AppendOutcome.Answered(known))
              : append(route, createRequest(partitionId, id, null, List.of())));
    }
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          List<AppendResult.Accepted> results = new ArrayList<>(shares.size());
          for (int i = 0; i < shares.size(); i++) {
            results.add(requireAccepted(outcomes.get(i).join()));
            if (results.get(i).rowCount() != shares.get(i).batch().rowCount()) {
              throw createConflict();
            }
          }
          return new Appended(shares, results);
        });
  }

  private AppendRequest createRequest(
      long partitionId,
      RequestId requestId,
      @Nullable Batch batch,
      List<EncodedShare> otherShares) {
    return new AppendRequest(
        partitionId,
        requestId.producerId(),
        requestId.sequence(),
        -1,
        contentHash,
        batch,
        0,
        otherShares);
  }

  private CompletableFuture<AppendOutcome> append(IngestorRoute route, AppendRequest request) {
    CompletableFuture<AppendOutcome> outcome = new CompletableFuture<>();
    NativeRouter.Context shard =
        context.shards.get(ShardSlots.selectShard(request.partitionId(), context.shards.size()));
    RoutedAppend append =
        new RoutedAppend(
            shard.loop(),
            shard.routes(),
            shard.forwarder(),
            ingestorId,
            route.getPrimary(request.partitionId()).name(),
            request.withOptions(route.options()),
            outcome::complete);

    shard.loop().execute(append::start);
    return outcome;
  }

  private CompletableFuture<IngestorRoute> refreshRoute() {
    CompletableFuture<Lookup> lookup = new CompletableFuture<>();
    context.loop.execute(() -> context.routes.refreshRoute(ingestorId, lookup::complete));
    return lookup.thenApply(this::requireRoute);
  }

  private IngestorRoute requireRoute(Lookup lookup) {
    return switch (lookup) {
      case Lookup.Found found -> found.route();
      case Lookup.NotFound _ -> throw new HttpFailure(404, "No such ingestor: " + ingestorId);
      case Lookup.Unavailable _ ->
          throw new HttpFailure(503, "No server can locate ingestor " + ingestorId);
    };
  }

  private AppendResult.Accepted requireAccepted(AppendOutcome outcome) {
    return switch (outcome) {
      case AppendOutcome.Answered(AppendResult.Accepted accepted) -> accepted;
      case AppendOutcome.Answered(AppendResult.AcceptedShares accepted) -> accepted.verdict();
      case AppendOutcome.StaleSchema _ ->
          throw new HttpFailure(503, "The ingestor's schema is being changed");
      case AppendOutcome.Answered(AppendResult.Refused refused) ->
          throw switch (refused.reason()) {
            case BACKPRESSURE -> new HttpFailure(429, refused.detail());
            case REJECTED -> new HttpFailure(400, refused.detail());
            case NOT_FOUND -> createReceiptsExpired();
            case RECEIPTS_LOST -> new HttpFailure(409, refused.detail());
            case CONTENT_CONFLICT -> createConflict();
            case SEQUENCE_UNKNOWN ->
                new HttpFailure(
                    410,
                    refused.detail()
                        + "; unless it has had status 200 since the restore, send it under a new Penstock-Producer-Id");
            case SEQUENCE_TOO_OLD ->
                new HttpFailure(
                    409,
                    refused.detail()
                        + "; use a higher Penstock-Sequence, or a new Penstock-Producer-Id if the producer has restarted");
            default -> new HttpFailure(503, refused.detail());
          };
    };
  }

  private HttpFailure createReceiptsExpired() {
    return new HttpFailure(
        409,
        "Penstock-Sequence %d was accepted, but some of its receipts have expired"
            .formatted(id.sequence()));
  }

  private HttpFailure createConflict() {
    return new HttpFailure(
        409, "Penstock-Sequence %d was used for other content".formatted(id.sequence()));
  }
}
