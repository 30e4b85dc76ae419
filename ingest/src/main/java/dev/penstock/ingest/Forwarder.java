package dev.penstock.ingest;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one attempt to append on a named server, this one included. Used on the event loop. */
final class Forwarder {
  /** Larger batches are encoded and decoded on a worker. */
  private static final int MAX_INLINE_BYTES = 32 << 10;

  /** The forwarding protocol. */
  sealed interface ForwardMessage {
    /** An append; {@code schema} and {@code rows} are null for a lookup. */
    record Request(
        long requestId,
        long partitionId,
        String producerId,
        long sequence,
        long previousSequence,
        long contentHash,
        List<EncodedShare> otherShares,
        @Nullable Schema schema,
        byte @Nullable [] rows,
        Map<String, String> options)
        implements ForwardMessage {}

    /** The answer to a request. */
    record Reply(long requestId, AppendOutcome outcome) implements ForwardMessage {}
  }

  private record Pending(String server, long partitionId, Consumer<AppendOutcome> callback) {}

  private final String localName;
  private final LocalAppender appender;
  private final Worker worker;
  private final Network.Endpoint<ForwardMessage> endpoint;
  private final Map<Long, Pending> pendingById = new LinkedHashMap<>();
  private long nextRequestId;

  Forwarder(EventLoop loop, Network network, LocalAppender appender) {
    this.localName = network.getLocalName();
    this.appender = appender;
    this.worker = loop.createWorker("ingest-forwarding");
    // A reply to an earlier incarnation of this server must not match a new request.
    this.nextRequestId = loop.getRandom().nextLong();
    this.endpoint = network.openEndpoint(ForwardMessage.class, this::handleMessage);
    network.addPeerListener(this::failRequests);
  }

  String getLocalName() {
    return localName;
  }

  /** Starts an attempt, and returns an action that abandons it. */
  Runnable forwardRequest(String server, AppendRequest request, Consumer<AppendOutcome> callback) {
    long requestId = nextRequestId++;
    pendingById.put(requestId, new Pending(server, request.partitionId(), callback));
    Batch batch = request.batch();
    if (server.equals(localName)) {
      appender.append(request, outcome -> completeRequest(requestId, outcome));
    } else {
      convert(
          batch == null ? 0 : batch.getSizeBytes(),
          () ->
              new ForwardMessage.Request(
                  requestId,
                  request.partitionId(),
                  request.producerId(),
                  request.sequence(),
                  request.previousSequence(),
                  request.contentHash(),
                  request.otherShares(),
                  batch == null ? null : batch.schema(),
                  batch == null || request.encodedRows() != null
                      ? request.encodedRows()
                      : BatchCodec.encode(batch),
                  request.options()),
          this::sendRequest,
          outcome -> completeRequest(requestId, outcome));
    }
    return () -> pendingById.remove(requestId);
  }

  private void sendRequest(ForwardMessage.Request request) {
    Pending pending = pendingById.get(request.requestId());
    if (pending != null) {
      // Native requests are pipelined, so they must all stay on one lane.
      long sizeBytes =
          request.producerId().startsWith(Partitions.NATIVE_PRODUCER_PREFIX)
                  || request.rows() == null
              ? 0
              : request.rows().length + EncodedShare.sumSizeBytes(request.otherShares());
      endpoint.send(pending.server(), Network.selectDataLane(sizeBytes), request);
    }
  }

  private void handleMessage(String sender, ForwardMessage message) {
    switch (message) {
      case ForwardMessage.Reply reply -> completeRequest(reply.requestId(), reply.outcome());

      case ForwardMessage.Request request -> {
        Consumer<AppendOutcome> reply =
            outcome ->
                endpoint.send(
                    sender,
                    Network.Lane.LIVE,
                    new ForwardMessage.Reply(request.requestId(), outcome));
        convert(
            request.rows() == null ? 0 : request.rows().length,
            () -> decodeRequest(request),
            decoded -> appender.append(decoded, reply),
            reply);
      }
    }
  }

  private static AppendRequest decodeRequest(ForwardMessage.Request request) {
    Batch batch =
        request.schema() == null || request.rows() == null
            ? null
            : BatchCodec.decode(request.schema(), ByteBuffer.wrap(request.rows()));
    return new AppendRequest(
            request.partitionId(),
            request.producerId(),
            request.sequence(),
            request.previousSequence(),
            request.contentHash(),
            batch,
            0,
            request.otherShares())
        .withOptions(request.options())
        .withEncodedRows(request.rows());
  }

  private <T> void convert(
      long sizeBytes,
      Supplier<T> conversion,
      Consumer<T> onSuccess,
      Consumer<AppendOutcome> onFailure) {
    if (sizeBytes <= MAX_INLINE_BYTES) {
      onSuccess.accept(conversion.get());
    } else {
      worker.submit(
          conversion::get,
          onSuccess,
          error ->
              onFailure.accept(
                  AppendOutcome.createRefusal(Reason.NOT_PRIMARY, "Forwarding failed: " + error)));
    }
  }

  private void completeRequest(long requestId, AppendOutcome outcome) {
    Pending pending = pendingById.remove(requestId);
    if (pending != null) {
      pending.callback.accept(outcome);
    }
  }

  /** Ends the attempts on servers that are no longer the primaries in {@code route}. */
  void interruptMovedRequests(IngestorRoute route) {
    interruptRequests(
        pending ->
            route.hasPartition(pending.partitionId)
                && !route.getPrimary(pending.partitionId).name().equals(pending.server),
        "The partition's primary has moved");
  }

  private void failRequests(String server, Network.ResetCause cause) {
    interruptRequests(
        pending -> pending.server.equals(server),
        "The primary is unreachable: server=%s, cause=%s".formatted(server, cause));
  }

  private void interruptRequests(Predicate<Pending> filter, String detail) {
    AppendOutcome outcome = AppendOutcome.createRefusal(Reason.INTERRUPTED, detail);
    pendingById.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(requestId -> completeRequest(requestId, outcome));
  }
}
