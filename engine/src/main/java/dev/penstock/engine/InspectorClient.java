package dev.penstock.engine;

import dev.penstock.engine.api.Claim;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.protocol.InspectionMessage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.slice.SliceItem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends inspection queries from any server, and answers them on a data server. */
public final class InspectorClient implements Inspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record Call(
      String server, CompletableFuture<InspectionMessage> answer, EventLoop.Timer timeout) {}

  private final EventLoop loop;
  private final @Nullable DataPlane dataPlane;
  private final Supplier<List<Rejections>> rejections;
  private final Network.Endpoint<InspectionMessage> peers;
  private final Map<Long, Call> calls = new TreeMap<>();
  private long nextRequestId;

  public InspectorClient(EventLoop loop, Network network, @Nullable DataPlane dataPlane) {
    this(loop, network, dataPlane, List::of);
  }

  /** Also reports the {@code rejections} of this server's entry points. */
  public InspectorClient(
      EventLoop loop,
      Network network,
      @Nullable DataPlane dataPlane,
      Supplier<List<Rejections>> rejections) {
    this.rejections = rejections;
    this.loop = loop;
    this.dataPlane = dataPlane;
    nextRequestId = loop.getRandom().nextLong() >>> 24;
    peers = network.openEndpoint(InspectionMessage.class, this::onMessage);
    network.addPeerListener((server, _) -> failCalls(server));
  }

  @Override
  public CompletableFuture<ServerStatus> getStatus(String server, @Nullable String nodeId) {
    return requestStatus(
        server, id -> new InspectionMessage.StatusQuery(id, nodeId, false, List.of()));
  }

  @Override
  public CompletableFuture<ServerStatus> getStatus(
      String server, @Nullable String nodeId, List<Long> splitRevisions) {
    return requestStatus(
        server, id -> new InspectionMessage.StatusQuery(id, nodeId, true, splitRevisions));
  }

  @Override
  public CompletableFuture<Void> fenceCursors(String server, long logId, List<Claim> claims) {
    return call(server, id -> new InspectionMessage.FenceRequest(id, logId, claims))
        .thenRun(() -> {});
  }

  private CompletableFuture<ServerStatus> requestStatus(
      String server, LongFunction<InspectionMessage> createQuery) {
    return call(server, createQuery)
        .thenApply(answer -> ((InspectionMessage.StatusAnswer) answer).status());
  }

  @Override
  public CompletableFuture<DeadLetterPage> readDeadLetters(
      String server, String nodeId, long offset) {
    return call(server, id -> new InspectionMessage.LettersQuery(id, nodeId, offset))
        .thenApply(answer -> ((InspectionMessage.LettersAnswer) answer).page());
  }

  @Override
  public CompletableFuture<Void> purgeDeadLetters(String server, String nodeId, long endOffset) {
    return call(server, id -> new InspectionMessage.PurgeRequest(id, nodeId, endOffset))
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Void> addState(String server, long logId, long revision, byte[] delta) {
    return call(server, id -> new InspectionMessage.StateRequest(id, logId, revision, delta))
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<EntryPage> readEntries(
      String server, long logId, long offset, int maxBytes) {
    return requestEntries(
        server, id -> new InspectionMessage.EntriesQuery(id, logId, offset, maxBytes, false));
  }

  @Override
  public CompletableFuture<EntryPage> readReplica(
      String server, long logId, long offset, int maxBytes) {
    return requestEntries(
        server, id -> new InspectionMessage.EntriesQuery(id, logId, offset, maxBytes, true));
  }

  private CompletableFuture<EntryPage> requestEntries(
      String server, LongFunction<InspectionMessage> createQuery) {
    return call(server, createQuery)
        .thenApply(answer -> ((InspectionMessage.EntriesAnswer) answer).page());
  }

  @Override
  public CompletableFuture<DeliveryResult> deliverRecords(String server, DeliveryRequest request) {
    return call(
            server,
            TIMEOUT.plus(DELIVERY_TIMEOUT),
            id -> new InspectionMessage.DeliveryQuery(id, request))
        .thenApply(answer -> ((InspectionMessage.DeliveryAnswer) answer).result());
  }

  private CompletableFuture<InspectionMessage> call(
      String server, LongFunction<InspectionMessage> createQuery) {
    return call(server, TIMEOUT, createQuery);
  }

  private CompletableFuture<InspectionMessage> call(
      String server, Duration timeout, LongFunction<InspectionMessage> createQuery) {
    CompletableFuture<InspectionMessage> answer = new CompletableFuture<>();
    loop.execute(() -> {
      long id = nextRequestId++;
      EventLoop.Timer timer =
          loop.schedule(
              timeout.toNanos(),
              () ->
                  complete(
                      new InspectionMessage.Failure(
                          id, "no answer within " + timeout.toSeconds() + " s")));
      calls.put(id, new Call(server, answer, timer));
      send(server, createQuery.apply(id));
    });
    return answer;
  }

  private void onMessage(String server, InspectionMessage message) {
    long id = message.requestId();
    switch (message) {
      case InspectionMessage.StatusQuery query -> {
        ServerStatus status =
            dataPlane == null
                ? new ServerStatus(List.of(), List.of())
                : dataPlane.getStatus(
                    query.nodeId(),
                    query.mergesCursors() ? new TreeSet<>(query.splitRevisions()) : null);
        send(
            server,
            new InspectionMessage.StatusAnswer(id, status.withRejections(rejections.get())));
      }
      case InspectionMessage.FenceRequest request ->
          useLog(
              server,
              id,
              request.logId(),
              log ->
                  log.fenceCursors(
                      request.claims(), () -> send(server, new InspectionMessage.Done(id))));
      case InspectionMessage.StateRequest request ->
          useLog(
              server,
              id,
              request.logId(),
              log ->
                  RebuiltState.addEntries(
                      log,
                      Objects.requireNonNull(dataPlane).getTasks(),
                      request,
                      answer -> send(server, answer)));
      case InspectionMessage.LettersQuery query ->
          useLog(
              server,
              id,
              SliceItem.getDeadLetterLogId(query.nodeId()),
              log ->
                  log.getDeadLetters()
                      .readLetters(
                          query.nodeId(),
                          query.offset(),
                          page -> send(server, new InspectionMessage.LettersAnswer(id, page))));
      case InspectionMessage.PurgeRequest request ->
          useLog(
              server,
              id,
              SliceItem.getDeadLetterLogId(request.nodeId()),
              log ->
                  log.getDeadLetters()
                      .purgeLetters(
                          request.nodeId(),
                          request.endOffset(),
                          () -> send(server, new InspectionMessage.Done(id))));
      case InspectionMessage.EntriesQuery query when query.allowsFollower() -> {
        if (dataPlane == null
            || !dataPlane
                .getLogs()
                .readReplica(
                    query.logId(),
                    query.offset(),
                    query.maxBytes(),
                    page -> send(server, new InspectionMessage.EntriesAnswer(id, page)))) {
          send(
              server,
              new InspectionMessage.Failure(id, "it has no replica of logId=" + query.logId()));
        }
      }
      case InspectionMessage.EntriesQuery query ->
          useLog(
              server,
              id,
              query.logId(),
              log ->
                  log.readEntries(
                      query.offset(),
                      query.maxBytes(),
                      page -> send(server, new InspectionMessage.EntriesAnswer(id, page))));
      case InspectionMessage.DeliveryQuery query -> {
        if (dataPlane == null) {
          send(server, new InspectionMessage.Failure(id, "it is not a data server"));
        } else {
          dataPlane
              .getTasks()
              .deliverRecords(
                  query.request(),
                  result -> send(server, new InspectionMessage.DeliveryAnswer(id, result)));
        }
      }
      case InspectionMessage.StatusAnswer _,
          InspectionMessage.LettersAnswer _,
          InspectionMessage.Done _,
          InspectionMessage.EntriesAnswer _,
          InspectionMessage.DeliveryAnswer _,
          InspectionMessage.Failure _ ->
          complete(message);
    }
  }

  /** Runs {@code action} if the log serves here, and otherwise fails the request. */
  private void useLog(String server, long requestId, long logId, Consumer<ServingLog> action) {
    ServingLog log = dataPlane == null ? null : dataPlane.findServingLog(logId);
    if (log == null) {
      send(server, new InspectionMessage.Failure(requestId, "it does not serve logId=" + logId));
    } else {
      action.accept(log);
    }
  }

  private void complete(InspectionMessage answer) {
    Call call = calls.remove(answer.requestId());
    if (call == null) {
      return;
    }
    call.timeout().cancel();
    if (answer instanceof InspectionMessage.Failure failure) {
      call.answer()
          .completeExceptionally(
              new IOException("Cannot inspect server " + call.server() + ": " + failure.detail()));
    } else {
      call.answer().complete(answer);
    }
  }

  private void failCalls(String server) {
    new TreeMap<>(calls)
        .forEach((id, call) -> {
          if (call.server().equals(server)) {
            complete(new InspectionMessage.Failure(id, "the connection was lost"));
          }
        });
  }

  private void send(String server, InspectionMessage message) {
    peers.send(server, Network.Lane.CATCH_UP, message);
  }
}
