package dev.penstock.ingest;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Frame.Status;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.ingest.AppendDecoder.Decoded;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queues, decodes, routes and answers the appends of a {@link NativeSession}. Confined to the
 * channel's I/O thread, which also decodes all but the largest requests.
 */
final class SessionAppends {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionAppends.class);
  private static final int MAX_RECEIPT_HOLD_MILLIS = 20;
  private static final int MAX_INLINE_PAYLOAD_BYTES = 256 << 10;
  private static final String BUFFERS_FULL = "The server's receive buffers are full";

  private final NativeSession session;
  private final Channel channel;
  private final NativeSession.Context context;
  private final String ingestorId;
  private final String producerId;
  private final PipelineAccounts.Account account;
  private final RequestQueue queue;
  private final AppendDecoder decoder;
  private final LoopHandOff handOff;
  private final SessionLayout layout;
  private final List<Frame.Accepted> heldReceipts = new ArrayList<>(0);
  private @Nullable Future<?> holdTimeout;
  private final Map<Long, NativeRouter> routersByPartitionId = new HashMap<>(2);
  private int unansweredCount;
  private long lastPartitionId;
  private boolean isGateway;

  SessionAppends(
      NativeSession session,
      Channel channel,
      NativeSession.Context context,
      String ingestorId,
      String producerId,
      @Nullable FieldBinding binding) {
    this.session = session;
    this.channel = channel;
    this.context = context;
    this.ingestorId = ingestorId;
    this.producerId = producerId;
    account = context.accounts().getAccount(ingestorId);
    queue = new RequestQueue(channel, account, this::decodeRequest);
    decoder = new AppendDecoder(producerId, binding);
    handOff = context.handOffs().apply(channel.eventLoop());
    layout = new SessionLayout(session, context, ingestorId, handOff);
  }

  PipelineAccounts.Account getAccount() {
    return account;
  }

  SessionLayout getLayout() {
    return layout;
  }

  void close() {
    queue.close();
  }

  void refuseForMemory(Frame.Append append) {
    refuseAppend(append, Status.BACKPRESSURE, BUFFERS_FULL);
  }

  void queueAppend(Frame.Append append, @Nullable ReceiveTicket ticket) {
    if (!queue.tryAdd(append, ticket)) {
      refuseForMemory(append);
    }
  }

  private void decodeRequest(RequestQueue.Request queued) {
    IngestorRoute known = layout.getRoute();
    long partitionId = queued.append.partitionId();
    if (known.hasPartition(partitionId)
        || known.hasFormerPartition(partitionId)
        || layout.followRepartitioning()) {
      decodeUnderRoute(queued);
      return;
    }
    // Another server may have told the producer of a new partition count.
    handOff.addRequest(() ->
        context
            .routes()
            .refreshRoute(
                ingestorId,
                _ ->
                    session.runOnChannel(() -> {
                      var _ = layout.followRepartitioning();
                      decodeUnderRoute(queued);
                    })));
  }

  private void decodeUnderRoute(RequestQueue.Request queued) {
    Frame.Append append = queued.append;
    IngestorRoute target = layout.getRoute();
    if (target.hasFormerPartition(append.partitionId())) {
      submitRequest(queued, decoder.createFormerLookup(append, target));
      queue.advance();
    } else if (!target.hasPartition(append.partitionId())) {
      queued.finish(false);
      queue.advance();
      refuseAppend(
          append,
          Status.NOT_PRIMARY,
          "Not a partition of the ingestor: partitionId=" + append.partitionId());
    } else if (append.payload().remaining() <= MAX_INLINE_PAYLOAD_BYTES) {
      decodeAndSubmit(queued, target, true);
    } else {
      decodeOnWorker(queued, target);
    }
  }

  private void decodeOnWorker(RequestQueue.Request queued, IngestorRoute target) {
    context.workers().execute(account.pipeline(), () -> decodeAndSubmit(queued, target, false));
  }

  /** Runs on the channel's thread if {@code isInline}, and otherwise continues on it. */
  private void decodeAndSubmit(
      RequestQueue.Request queued, IngestorRoute target, boolean isInline) {
    Executor channelThread = isInline ? Runnable::run : session::runOnChannel;
    Decoded decoded;
    try {
      decoded = decoder.decodeAppend(queued.append, target, isInline);
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot decode a request: producerId={}", producerId, e);
      channelThread.execute(() -> {
        session.closeConnection(e.toString());
        queued.finish(false);
        queue.advance();
      });
      return;
    }
    if (decoded == null) {
      queued.recordDecodedSize(AppendDecoder.MAX_INLINE_BYTES);
      decodeOnWorker(queued, target);
      return;
    }
    Batch batch = decoded.request().batch();
    if (decoded.error() == null && batch != null) {
      queued.recordDecodedSize(batch.getSizeBytes());
    }
    channelThread.execute(() -> {
      submitRequest(queued, decoded);
      queue.advance();
    });
  }

  private void submitRequest(RequestQueue.Request queued, Decoded decoded) {
    AppendRequest request = decoded.request();
    Batch batch = request.batch();
    if (batch != null && !queued.tryReserve(batch.getSizeBytes())) {
      queued.finish(false);
      refuseForMemory(queued.append);
      return;
    }
    NativeRouter router =
        routersByPartitionId.computeIfAbsent(
            request.partitionId(), id -> new NativeRouter(context.routing(), ingestorId, id));
    IngestorRoute known = layout.getRoute();
    isGateway |= known.hasDistinctPrimaries(lastPartitionId, request.partitionId());
    lastPartitionId = request.partitionId();
    unansweredCount++;
    handOff.addRequest(() ->
        router.routeRequest(
            request, outcome -> handOff.addAnswer(() -> handleOutcome(queued, decoded, outcome))));
  }

  /** The receipts of one batch's shares come from several servers, and leave in one packet. */
  private void sendAccepted(Frame.Accepted accepted) {
    if (!isGateway) {
      session.sendFrame(accepted);
      return;
    }
    heldReceipts.add(accepted);
    if (unansweredCount == 0) {
      sendHeldReceipts();
    } else if (holdTimeout == null) {
      holdTimeout =
          channel
              .eventLoop()
              .schedule(this::sendHeldReceipts, MAX_RECEIPT_HOLD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendHeldReceipts() {
    if (holdTimeout != null) {
      holdTimeout.cancel(false);
      holdTimeout = null;
    }
    heldReceipts.forEach(session::sendFrame);
    heldReceipts.clear();
  }

  private void handleOutcome(RequestQueue.Request queued, Decoded decoded, AppendOutcome outcome) {
    unansweredCount--;
    AppendRequest request = decoded.request();
    String error = decoded.error();
    boolean isFormer = request.partitionId() != queued.append.partitionId();
    if (outcome.isRefusal(Reason.CONTENT_CONFLICT) && !decoded.hasOppositeVerdict()) {
      // An earlier attempt may have had the opposite verdict, under another schema.
      submitRequest(
          queued,
          new Decoded(
              new AppendRequest(
                  request.partitionId(),
                  request.producerId(),
                  request.sequence(),
                  -1,
                  ~request.contentHash(),
                  null),
              error == null ? AppendDecoder.OTHER_SCHEMA : null,
              Status.INVALID_RECORDS,
              true));
      return;
    }
    queued.finish(outcome instanceof AppendOutcome.Answered(AppendResult.Accepted _));
    if (session.isClosed()) {
      return;
    }
    Frame.Append append = queued.append;
    switch (outcome) {
      case AppendOutcome.StaleSchema current -> {
        IngestorRoute known = layout.getRoute();
        layout.updateSchema(append.partitionId(), current);
        queueAppend(append, null);
        if (!current.schema().equals(known.schema())
            || !current.options().equals(known.options())) {
          layout.locateIngestor();
        }
      }
      case AppendOutcome.Answered(AppendResult.Accepted accepted) -> {
        layout.checkLayout();
        if (error == null) {
          context.rejections().recordAcceptance(ingestorId);
          sendAccepted(
              new Frame.Accepted(
                  append.partitionId(),
                  append.sequence(),
                  accepted.firstRecordNumber(),
                  accepted.rowCount(),
                  accepted.revision()));
        } else if (append.schemaHash() != 0 && error.equals(AppendDecoder.OTHER_SCHEMA)) {
          session.sendFrame(
              new Frame.SchemaMismatch(append.partitionId(), append.sequence(), accepted.schema()));
        } else {
          context.rejections().recordRejection(ingestorId, error);
          refuseAppend(append, decoded.errorStatus(), error);
        }
      }
      case AppendOutcome.Answered(AppendResult.AcceptedShares _) ->
          throw new IllegalStateException("A native request has no other shares");
      case AppendOutcome.Answered(AppendResult.Refused refused) ->
          handleRefusal(append, refused, isFormer);
    }
  }

  private void handleRefusal(Frame.Append append, AppendResult.Refused refused, boolean isFormer) {
    var _ = layout.followRepartitioning();
    if (isFormer && refused.reason() == Reason.NOT_FOUND) {
      refuseAppend(append, Status.PARTITION_CLOSED, "The ingestor has another partition count");
    } else if (!isFormer && layout.getRoute().hasFormerPartition(append.partitionId())) {
      queueAppend(append, null);
    } else if (append.layoutHash() != 0 && refused.reason() == Reason.NOT_FOUND) {
      layout.locateIngestor();
      refuseAppend(append, Status.UNAVAILABLE, "The ingestor has another schema or other options");
    } else {
      refuseAppend(append, convertReason(refused.reason()), refused.detail());
    }
  }

  private static Status convertReason(Reason reason) {
    return switch (reason) {
      case NOT_PRIMARY, INTERRUPTED, INGESTOR_DELETED -> Status.NOT_PRIMARY;
      case BACKPRESSURE -> Status.BACKPRESSURE;
      case MISSING_PREDECESSOR -> Status.MISSING_PREDECESSOR;
      case SCHEMA_MISMATCH, NOT_FOUND -> Status.UNAVAILABLE;
      case CONTENT_CONFLICT,
          SEQUENCE_TOO_OLD,
          RECEIPTS_LOST,
          REJECTED,
          SEQUENCE_SKIPPED,
          SEQUENCE_UNKNOWN ->
          Status.SEQUENCE_CONFLICT;
    };
  }

  private void refuseAppend(Frame.Append append, Status status, String detail) {
    session.sendFrame(
        new Frame.Refused(
            append.partitionId(), append.sequence(), append.attempt(), status, detail));
  }
}
