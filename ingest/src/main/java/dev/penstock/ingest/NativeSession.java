package dev.penstock.ingest;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Frame.Status;
import dev.penstock.client.protocol.FrameHandler;
import dev.penstock.client.protocol.Transport;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.FieldBinding;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.ingest.AppendDecoder.Decoded;
import dev.penstock.ingest.ClusterDirectory.Authorization;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's end of a producer's connection. Confined to the channel's I/O thread, which also
 * decodes all but the largest requests; only appends and lookups run on the event loop.
 */
final class NativeSession extends FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeSession.class);
  private static final int BATCH_INTERVAL_MICROS = 2_000;
  private static final int MAX_RECEIPT_HOLD_MILLIS = 20;
  private static final int MAX_INLINE_PAYLOAD_BYTES = 256 << 10;
  private static final int LARGE_FRAME_BYTES = 16 << 10;
  private static final String BUFFERS_FULL = "The server's receive buffers are full";
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;
  private static final int LARGE_FRAME_TIMEOUT_SECONDS = 120;
  private static final int MIN_BYTES_PER_SECOND = 1 << 10;
  private static final long AUTHORIZATION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What the sessions of one shard share. */
  record Context(
      String clusterId,
      Function<EventExecutor, LoopHandOff> handOffs,
      ClusterDirectory directory,
      RouteCache routes,
      NativeRouter.Context routing,
      PipelineAccounts accounts,
      RejectionLog rejections,
      PipelineWorkers workers,
      SessionMover mover) {}

  /** What a session has once its producer is authorized. */
  private record Producer(
      String ingestorId,
      PipelineAccounts.Account account,
      RequestQueue queue,
      AppendDecoder decoder,
      LoopHandOff handOff) {}

  private Context context;
  private Frame.@Nullable Hello hello;
  private String producerId = "";
  private @Nullable FieldBinding binding;
  private @Nullable IngestorRoute route;
  private @Nullable Producer producer;
  private @Nullable Future<?> timeout;
  private long authorizedNanos;
  private int frameReservationBytes;
  private @Nullable ReceiveTicket receiveTicket;
  private boolean locating;
  private boolean isDenied;
  private final List<Frame.Accepted> heldReceipts = new ArrayList<>(0);
  private @Nullable Future<?> holdTimeout;
  private final Map<Long, NativeRouter> routersByPartitionId = new HashMap<>(2);
  private int unansweredCount;
  private long lastPartitionId;
  private boolean isGateway;

  NativeSession(Context context) {
    this.context = context;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext handlerContext) {
    super.handlerAdded(handlerContext);
    startTimeout(HANDSHAKE_TIMEOUT_SECONDS);
  }

  @Override
  protected boolean mayReadFrame(int length) {
    if (length <= LARGE_FRAME_BYTES) {
      return true;
    }
    receiveTicket =
        new ReceiveTicket(
            getProducer().account.receiveWindow(),
            length,
            getChannel().eventLoop(),
            this::resumeReading);
    return receiveTicket.tryAcquire();
  }

  @Override
  protected boolean admitFrame(int length) {
    if (length <= Frame.MAX_HANDSHAKE_BYTES) {
      return true;
    }
    if (!getProducer().account.memory().tryReserve(length)) {
      return false;
    }
    frameReservationBytes = length;
    if (length > LARGE_FRAME_BYTES) {
      startTimeout(LARGE_FRAME_TIMEOUT_SECONDS);
    }
    return true;
  }

  @Override
  protected void handleFrame(Frame frame, boolean admitted) {
    releaseFrame();
    if (isDenied) {
      return;
    }
    if (hello == null && frame instanceof Frame.Hello received) {
      handleHello(received);
    } else if (hello == null || route == null) {
      failConnection(Status.PROTOCOL_ERROR, "A frame arrived before the handshake had finished");
    } else if (frame instanceof Frame.Locate) {
      locateIngestor(hello.nodeId());
    } else if (!(frame instanceof Frame.Append append)) {
      failConnection(
          Status.PROTOCOL_ERROR, "Unexpected frame: " + frame.getClass().getSimpleName());
    } else if (append.sequence() < 0
        || append.previousSequence() < -1
        || append.previousSequence() >= append.sequence()) {
      failConnection(
          Status.PROTOCOL_ERROR,
          "Invalid append: sequence=%d, previousSequence=%d"
              .formatted(append.sequence(), append.previousSequence()));
    } else if (!admitted) {
      refuseAppend(append, Status.BACKPRESSURE, BUFFERS_FULL);
    } else if (System.nanoTime() - authorizedNanos < AUTHORIZATION_LIFETIME_NANOS
        || authorize(hello)) {
      ReceiveTicket ticket = receiveTicket;
      receiveTicket = null;
      queueAppend(append, ticket);
    }
    releaseReceiveTicket();
  }

  @Override
  protected void handleClose(String cause) {
    LOGGER.debug("Producer disconnected: producerId={}, cause={}", producerId, cause);
    releaseFrame();
    releaseReceiveTicket();
    if (producer != null) {
      producer.queue.close();
    }
  }

  private Producer getProducer() {
    return Objects.requireNonNull(producer);
  }

  /** Closes the connection after {@code seconds}, unless a large frame is making progress. */
  private void startTimeout(int seconds) {
    int startBytes = getReceivedBytes();
    timeout =
        getChannel()
            .eventLoop()
            .schedule(
                () -> {
                  if (getReceivedBytes() - startBytes >= seconds * MIN_BYTES_PER_SECOND) {
                    startTimeout(seconds);
                  } else {
                    closeConnection("Timed out while receiving a frame");
                  }
                },
                seconds,
                TimeUnit.SECONDS);
  }

  private void releaseReceiveTicket() {
    if (receiveTicket != null) {
      receiveTicket.release();
      receiveTicket = null;
    }
  }

  private void releaseFrame() {
    if (receiveTicket != null) {
      receiveTicket.markReceived();
    }
    if (frameReservationBytes > 0) {
      getProducer().account.memory().release(frameReservationBytes);
      frameReservationBytes = 0;
    }
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  private void handleHello(Frame.Hello received) {
    if (received.producerId().isEmpty()
        || received.producerId().length() > Payloads.MAX_PRODUCER_ID_LENGTH) {
      failConnection(
          Status.PROTOCOL_ERROR,
          "producerId must have 1 to %d characters".formatted(Payloads.MAX_PRODUCER_ID_LENGTH));
    } else if (authorize(received)) {
      hello = received;
      producerId =
          Partitions.NATIVE_PRODUCER_PREFIX
              + Payloads.qualifyProducerId(received.producerId(), binding);
      context.mover.moveChannel(getChannel(), received, moved -> startProducer(moved, received));
    }
  }

  private void startProducer(Context shardContext, Frame.Hello received) {
    context = shardContext;
    PipelineAccounts.Account account = context.accounts.getAccount(received.nodeId());
    producer =
        new Producer(
            received.nodeId(),
            account,
            new RequestQueue(getChannel(), account, this::decodeRequest),
            new AppendDecoder(producerId, binding),
            context.handOffs.apply(getChannel().eventLoop()));
    setMaxFrameBytes(Frame.MAX_PAYLOAD_BYTES + Frame.MAX_HANDSHAKE_BYTES);
    locateIngestor(received.nodeId());
  }

  /** Checks the token, which may have been revoked since the handshake. */
  private boolean authorize(Frame.Hello credentials) {
    Authorization authorization =
        context.directory.authorizeProducer(credentials.token(), credentials.nodeId());
    switch (authorization.kind()) {
      case GRANTED -> {
        authorizedNanos = System.nanoTime();
        binding = authorization.binding();
      }
      case DENIED -> confirmDenial(credentials);
      case UNAVAILABLE ->
          failConnection(
              Status.UNAVAILABLE,
              "The server does not know the token, and is starting or has no control leader");
    }
    return authorization.kind() == Authorization.Kind.GRANTED;
  }

  /**
   * A denial ends the producer. If the token turns out to be valid, the producer connects again.
   */
  private void confirmDenial(Frame.Hello credentials) {
    isDenied = true;
    var _ =
        context
            .directory
            .confirmDenial(credentials.token(), credentials.nodeId())
            .thenAcceptAsync(
                confirmed -> {
                  if (confirmed.kind() == Authorization.Kind.DENIED) {
                    failConnection(
                        Status.UNAUTHORIZED,
                        "The token is unknown, expired or revoked, or may not send to ingestor "
                            + credentials.nodeId());
                  } else {
                    failConnection(
                        Status.UNAVAILABLE, "The server's tokens may have been outdated");
                  }
                },
                this::runOnChannel);
  }

  private void locateIngestor(String ingestorId) {
    if (!locating) {
      locating = true;
      getProducer()
          .handOff
          .addRequest(() ->
              context.routes.refreshRoute(ingestorId, lookup -> confirmLookup(ingestorId, lookup)));
    }
  }

  /**
   * Sends the layout. Without the control leader, a partition confirms the schema, and a second
   * layout says that the primaries are unconfirmed. Runs on the event loop.
   */
  private void confirmLookup(String ingestorId, Lookup lookup) {
    if (!(lookup instanceof Lookup.Found(var cached, var current)) || current) {
      runOnChannel(() -> sendLayout(ingestorId, lookup));
      return;
    }
    new SchemaProbe(schema ->
        runOnChannel(() -> {
          if (schema == null) {
            sendLayout(ingestorId, lookup);
          } else {
            context.routes.updateSchema(ingestorId, cached.firstPartitionId(), schema);
            sendLayout(ingestorId, new Lookup.Found(cached.withSchema(schema), true));
            sendLayout(ingestorId, new Lookup.Found(cached.withSchema(schema), false));
          }
        }))
        .queryPrimaries(context.routing.loop(), context.routing.forwarder(), cached);
  }

  private void sendLayout(String ingestorId, Lookup lookup) {
    locating = false;
    switch (lookup) {
      case Lookup.Found(var found, var current) -> {
        route = found;
        sendFrame(
            new Frame.Layout(
                current,
                BATCH_INTERVAL_MICROS,
                found.schema(),
                found.keyField(),
                found.firstPartitionId(),
                found.primaries().stream().map(IngestorRoute.Server::nativeAddress).toList(),
                found.replicas().stream().map(IngestorRoute.Server::nativeAddress).toList(),
                context.clusterId,
                found.options(),
                found.formerKeys()));
      }
      case Lookup.NotFound _ ->
          failConnection(Status.INGESTOR_NOT_FOUND, "No such ingestor: " + ingestorId);
      case Lookup.Unavailable _ ->
          failConnection(Status.UNAVAILABLE, "Cannot locate ingestor " + ingestorId);
    }
  }

  private void queueAppend(Frame.Append append, @Nullable ReceiveTicket ticket) {
    if (!getProducer().queue.tryAdd(append, ticket)) {
      refuseAppend(append, Status.BACKPRESSURE, BUFFERS_FULL);
    }
  }

  private void decodeRequest(RequestQueue.Request queued) {
    IngestorRoute known = Objects.requireNonNull(route);
    long partitionId = queued.append.partitionId();
    if (known.hasPartition(partitionId)
        || known.hasFormerPartition(partitionId)
        || followRepartitioning()) {
      decodeUnderRoute(queued);
      return;
    }
    // Another server may have told the producer of a new partition count.
    String ingestorId = getProducer().ingestorId;
    getProducer()
        .handOff
        .addRequest(() ->
            context.routes.refreshRoute(
                ingestorId,
                _ ->
                    runOnChannel(() -> {
                      var _ = followRepartitioning();
                      decodeUnderRoute(queued);
                    })));
  }

  /** Sends the layout and returns true if this server knows of a later partition count. */
  private boolean followRepartitioning() {
    IngestorRoute latest = context.routes.findRoute(getProducer().ingestorId);
    if (latest == null
        || !latest.hasFormerPartition(Objects.requireNonNull(route).firstPartitionId())) {
      return false;
    }
    sendLayout(getProducer().ingestorId, new Lookup.Found(latest, true));
    return true;
  }

  private void decodeUnderRoute(RequestQueue.Request queued) {
    Frame.Append append = queued.append;
    IngestorRoute target = Objects.requireNonNull(route);
    if (target.hasFormerPartition(append.partitionId())) {
      submitRequest(queued, getProducer().decoder.createFormerLookup(append, target));
      getProducer().queue.advance();
    } else if (!target.hasPartition(append.partitionId())) {
      queued.finish(false);
      getProducer().queue.advance();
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
    context.workers.execute(
        getProducer().account.pipeline(), () -> decodeAndSubmit(queued, target, false));
  }

  /** Runs on the channel's thread if {@code isInline}, and otherwise continues on it. */
  private void decodeAndSubmit(
      RequestQueue.Request queued, IngestorRoute target, boolean isInline) {
    Executor channelThread = isInline ? Runnable::run : this::runOnChannel;
    Decoded decoded;
    try {
      decoded = getProducer().decoder.decodeAppend(queued.append, target, isInline);
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot decode a request: producerId={}", producerId, e);
      channelThread.execute(() -> {
        closeConnection(e.toString());
        queued.finish(false);
        getProducer().queue.advance();
      });
      return;
    }
    if (decoded == null) {
      queued.recordDecodedSize(AppendDecoder.MAX_INLINE_BYTES);
      decodeOnWorker(queued, target);
      return;
    }
    if (decoded.error() == null) {
      queued.recordDecodedSize(Objects.requireNonNull(decoded.request().batch()).getSizeBytes());
    }
    channelThread.execute(() -> {
      submitRequest(queued, decoded);
      getProducer().queue.advance();
    });
  }

  private void submitRequest(RequestQueue.Request queued, Decoded decoded) {
    AppendRequest request = decoded.request();
    Batch batch = request.batch();
    if (batch != null && !queued.tryReserve(batch.getSizeBytes())) {
      queued.finish(false);
      refuseAppend(queued.append, Status.BACKPRESSURE, BUFFERS_FULL);
      return;
    }
    NativeRouter router =
        routersByPartitionId.computeIfAbsent(
            request.partitionId(),
            id -> new NativeRouter(context.routing, getProducer().ingestorId, id));
    IngestorRoute known = Objects.requireNonNull(route);
    isGateway |= known.hasDistinctPrimaries(lastPartitionId, request.partitionId());
    lastPartitionId = request.partitionId();
    unansweredCount++;
    LoopHandOff handOff = getProducer().handOff;
    handOff.addRequest(() ->
        router.routeRequest(
            request, outcome -> handOff.addAnswer(() -> handleOutcome(queued, decoded, outcome))));
  }

  /** Sends a new layout if a primary has moved. Until the producer follows, it is forwarded. */
  private void checkLayout() {
    String ingestorId = getProducer().ingestorId;
    IngestorRoute latest = context.routes.findRoute(ingestorId);
    if (latest != null && latest.hasMovedSince(Objects.requireNonNull(route))) {
      locateIngestor(ingestorId);
    }
  }

  /** The receipts of one batch's shares come from several servers, and leave in one packet. */
  private void sendAccepted(Frame.Accepted accepted) {
    if (!isGateway) {
      sendFrame(accepted);
      return;
    }
    heldReceipts.add(accepted);
    if (unansweredCount == 0) {
      sendHeldReceipts();
    } else if (holdTimeout == null) {
      holdTimeout =
          getChannel()
              .eventLoop()
              .schedule(this::sendHeldReceipts, MAX_RECEIPT_HOLD_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendHeldReceipts() {
    if (holdTimeout != null) {
      holdTimeout.cancel(false);
      holdTimeout = null;
    }
    heldReceipts.forEach(this::sendFrame);
    heldReceipts.clear();
  }

  private void handleOutcome(RequestQueue.Request queued, Decoded decoded, AppendOutcome outcome) {
    unansweredCount--;
    AppendRequest request = decoded.request();
    String error = decoded.error();
    boolean isFormer = request.partitionId() != queued.append.partitionId();
    if (outcome.isRefusal(Reason.CONTENT_CONFLICT)
        && (isFormer ? error == null : request.batch() != null)) {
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
              error == null ? AppendDecoder.OTHER_SCHEMA : null));
      return;
    }
    queued.finish(outcome instanceof AppendOutcome.Answered(AppendResult.Accepted _));
    if (isClosed()) {
      return;
    }
    Frame.Append append = queued.append;
    switch (outcome) {
      case AppendOutcome.StaleSchema current -> {
        IngestorRoute known = Objects.requireNonNull(route);
        route = known.hasPartition(append.partitionId()) ? known.withSchema(current) : known;
        queueAppend(append, null);
        if (!current.schema().equals(known.schema())) {
          locateIngestor(getProducer().ingestorId);
        }
      }
      case AppendOutcome.Answered(AppendResult.Accepted accepted) -> {
        checkLayout();
        if (error == null) {
          context.rejections.recordAcceptance(getProducer().ingestorId);
          sendAccepted(
              new Frame.Accepted(
                  append.partitionId(),
                  append.sequence(),
                  accepted.firstRecordNumber(),
                  accepted.rowCount(),
                  accepted.revision()));
        } else if (append.schemaHash() != 0 && error.equals(AppendDecoder.OTHER_SCHEMA)) {
          sendFrame(
              new Frame.SchemaMismatch(append.partitionId(), append.sequence(), accepted.schema()));
        } else {
          context.rejections.recordRejection(getProducer().ingestorId, error);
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
    var _ = followRepartitioning();
    if (isFormer && refused.reason() == Reason.NOT_FOUND) {
      refuseAppend(append, Status.PARTITION_CLOSED, "The ingestor has another partition count");
    } else if (!isFormer
        && Objects.requireNonNull(route).hasFormerPartition(append.partitionId())) {
      queueAppend(append, null);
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
      case CONTENT_CONFLICT, SEQUENCE_TOO_OLD, RECEIPTS_LOST, REJECTED -> Status.SEQUENCE_CONFLICT;
    };
  }

  private void refuseAppend(Frame.Append append, Status status, String detail) {
    sendFrame(
        new Frame.Refused(
            append.partitionId(), append.sequence(), append.attempt(), status, detail));
  }

  private void runOnChannel(Runnable task) {
    Transport.tryExecute(getChannel().eventLoop(), task);
  }
}
