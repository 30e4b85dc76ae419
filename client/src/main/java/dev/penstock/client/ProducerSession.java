package dev.penstock.client;

import dev.penstock.client.PartitionSenders.Submission;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Transport;
import dev.penstock.core.Backoff;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One producer's identity, connections and discovery. Confined to one I/O thread, except where a
 * method is marked thread-safe.
 *
 * <p>A killed primary closes its connection, which starts a retry at once. A silent one is found by
 * a periodic check that runs only while requests are outstanding: it asks another server for the
 * layout until the stalled partition has a new primary or answers.
 */
final class ProducerSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerSession.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * No failover of a silent server is faster. Asking earlier or more often adds handshakes to a
   * cluster that is merely overloaded.
   */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** When many sites connect at once, handshakes are slow, and asking would add more of them. */
  private static final long HANDSHAKE_STALL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Most failovers are over by then. A longer stall is more likely overload, so asking slows. */
  private static final long FAILOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  private static final long MAX_LOCATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Backoff SILENCE_BACKOFF = Backoff.ofMillis(15_000, 120_000);
  private static final long OPEN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Backoff LOCATE_BACKOFF = Backoff.ofMillis(500, 8_000);

  /** During a stall, older connections for layout requests close once there are more than this. */
  private static final int MAX_LOCATOR_COUNT = 4;

  private static final long LOCATOR_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final ClientOptions options;
  private final Frame.Hello hello;
  private final Map<InetSocketAddress, ServerConnection> connections = new HashMap<>(4);
  private final Gateways gateways = new Gateways(connections);
  private final PartitionSenders senders = new PartitionSenders(this);
  private final List<CompletableFuture<Frame.Layout>> layoutWaiters = new ArrayList<>();
  private final AtomicLong retryCount = new AtomicLong();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final long startNanos = System.nanoTime();
  private volatile Frame.@Nullable Layout layout;
  private volatile @Nullable PenstockException failure;
  private @Nullable ServerConnection locator;
  private long locateStartNanos = System.nanoTime();
  private long locateTimeoutNanos = LOCATE_BACKOFF.minNanos();
  private long silenceTimeoutNanos = SILENCE_BACKOFF.minNanos();
  private int locatorIndex = ThreadLocalRandom.current().nextInt(1 << 20);
  private boolean checkScheduled;
  private boolean hasStaleLayout;
  private String lastError = "no answer";

  ProducerSession(EventLoop loop, ClientOptions options, String ingestorId) {
    this.loop = loop;
    this.options = options;
    this.hello =
        new Frame.Hello(Frame.VERSION, options.token(), ingestorId, UUID.randomUUID().toString());
  }

  /** Completes with the first layout that is received after this call. Thread-safe. */
  CompletableFuture<Frame.Layout> refreshLayout() {
    CompletableFuture<Frame.Layout> received = new CompletableFuture<>();
    executeOrFail(
        received::completeExceptionally,
        () -> {
          layoutWaiters.add(received);
          requestLayout(null);
          scheduleCheck();
        });
    return received;
  }

  /** Queues a request behind those of earlier calls. The result completes normally. Thread-safe. */
  CompletableFuture<List<EncodedRequest.Answer>> submitRequest(EncodedRequest request) {
    Submission submission = new Submission(request, new CompletableFuture<>());
    executeOrFail(
        cause -> submission.complete(null, cause),
        () -> {
          senders.addSubmission(submission);
          scheduleCheck();
        });
    return submission.outcome();
  }

  /** Thread-safe. */
  void close() {
    Transport.tryExecute(loop, () -> fail(createClosedException()));
  }

  /** Thread-safe. */
  Frame.Layout getLayout() {
    return Objects.requireNonNull(layout);
  }

  /** Thread-safe. */
  long getRetryCount() {
    return retryCount.get();
  }

  /** Returns whether the caller is one of the client's I/O threads. Thread-safe. */
  boolean isOnIoThread() {
    for (var thread : loop.parent()) {
      if (thread.inEventLoop()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Runs {@code task} after the delay; returns false if the I/O thread has stopped. Thread-safe.
   */
  boolean schedule(long delayNanos, Runnable task) {
    return Transport.tryExecute(
        timed -> {
          var _ = loop.schedule(timed, delayNanos, TimeUnit.NANOSECONDS);
        },
        task);
  }

  /** Runs {@code task} when the session has ended. Thread-safe. */
  void addEndListener(Runnable task) {
    var _ = ended.thenRun(task);
  }

  /**
   * Returns the server that takes this producer's small requests for all partitions, so that the
   * shares of one batch travel in one packet.
   */
  InetSocketAddress getGateway() {
    return gateways.selectGateway();
  }

  void countRetry() {
    retryCount.incrementAndGet();
  }

  ServerConnection getConnection(InetSocketAddress address) {
    return connections.computeIfAbsent(
        address,
        _ -> {
          ServerConnection connection = new ServerConnection(this, address, hello);
          Transport.connect(loop, address, options.tls(), connection::closeConnection, connection);
          return connection;
        });
  }

  /** Asks a server other than {@code suspect} for the layout, unless an answer is already due. */
  void requestLayout(@Nullable InetSocketAddress suspect) {
    long nowNanos = System.nanoTime();
    boolean open = locator != null && !locator.isClosed();
    if (open && Objects.requireNonNull(locator).isLocating()) {
      if (nowNanos - locateStartNanos < locateTimeoutNanos) {
        return;
      }
      locateTimeoutNanos = LOCATE_BACKOFF.getNextDelayNanos(locateTimeoutNanos);
    }
    if (locator == null || !open || locator.isLocating() || locator.getAddress().equals(suspect)) {
      // An open connection needs no handshake, but its server may be silent or cut off too.
      InetSocketAddress connected =
          hasStaleLayout || locateTimeoutNanos > LOCATE_BACKOFF.minNanos()
              ? null
              : gateways.findConnectedServer(suspect);
      locator = getConnection(connected == null ? selectLocator(suspect) : connected);
    }
    locateStartNanos = nowNanos;
    locator.requestLayout();
  }

  void handleFrame(ServerConnection connection, Frame frame) {
    switch (frame) {
      case Frame.Accepted accepted ->
          handleAnswer(accepted.partitionId(), sender -> sender.handleAccepted(accepted));
      case Frame.Refused refused ->
          handleAnswer(refused.partitionId(), sender -> sender.handleRefused(refused));
      case Frame.SchemaMismatch mismatch ->
          handleAnswer(mismatch.partitionId(), sender -> sender.handleMismatch(mismatch));
      case Frame.Layout received -> applyLayout(connection.getAddress(), received);
      case Frame.Failure(var status, var detail) when status == Frame.Status.UNAVAILABLE ->
          connection.closeConnection(detail);
      case Frame.Failure(var status, var detail) -> fail(status, detail);
      default ->
          throw new IllegalArgumentException(
              "Unexpected frame: " + frame.getClass().getSimpleName());
    }
  }

  void handleDisconnect(ServerConnection connection, String cause) {
    if (!connections.remove(connection.getAddress(), connection)) {
      return;
    }
    lastError = connection.getAddress() + ": " + cause;
    LOGGER.debug("Connection ended: ingestorId={}, cause={}", hello.nodeId(), lastError);
    for (PartitionSender sender : senders.getAll()) {
      if (sender.getTarget().equals(connection.getAddress())) {
        sender.retryLater(true, cause);
      }
    }
  }

  void fail(Frame.Status status, String detail) {
    PenstockException.Code code =
        switch (status) {
          case UNAUTHORIZED -> PenstockException.Code.UNAUTHORIZED;
          case INGESTOR_NOT_FOUND -> PenstockException.Code.INGESTOR_NOT_FOUND;
          default -> PenstockException.Code.PROTOCOL_ERROR;
        };
    fail(new PenstockException(code, detail));
  }

  private void fail(PenstockException cause) {
    if (failure != null) {
      return;
    }
    failure = cause;
    senders.failRequests(cause);
    layoutWaiters.forEach(waiter -> waiter.completeExceptionally(cause));
    layoutWaiters.clear();
    List.copyOf(connections.values()).forEach(connection -> connection.closeConnection("Closed"));
    ended.complete(null);
  }

  private void executeOrFail(Consumer<Throwable> onFailure, Runnable task) {
    boolean queued =
        Transport.tryExecute(
            loop,
            () -> {
              if (failure == null) {
                task.run();
              } else {
                onFailure.accept(failure);
              }
            });
    if (!queued) {
      onFailure.accept(createClosedException());
    }
  }

  private static PenstockException createClosedException() {
    return new PenstockException(PenstockException.Code.CLOSED, "The producer is closed");
  }

  private void handleAnswer(long partitionId, Consumer<PartitionSender> handler) {
    senders.findSender(partitionId).ifPresent(handler);
    if (failure == null) {
      senders.followLayout();
    }
  }

  private InetSocketAddress selectLocator(@Nullable InetSocketAddress suspect) {
    Set<InetSocketAddress> candidates = new LinkedHashSet<>();
    for (InetSocketAddress server : options.servers()) {
      candidates.add(InetSocketAddress.createUnresolved(server.getHostString(), server.getPort()));
    }
    senders.getAll().forEach(sender -> candidates.add(sender.getPrimary()));
    if (candidates.size() > 1) {
      candidates.remove(suspect);
    }
    return List.copyOf(candidates).get(Math.floorMod(locatorIndex++, candidates.size()));
  }

  private void applyLayout(InetSocketAddress source, Frame.Layout received) {
    List<InetSocketAddress> primaries =
        received.primaries().stream().map(Transport::parseAddress).toList();
    List<InetSocketAddress> replicas =
        received.replicas().stream().map(Transport::parseAddress).toList();
    if (primaries.isEmpty() || received.schema().indexOf(received.keyField()) < 0) {
      throw new IllegalArgumentException("Invalid layout: " + received);
    }
    locateTimeoutNanos = LOCATE_BACKOFF.minNanos();
    hasStaleLayout = !received.current();
    if (hasStaleLayout) {
      // This server may be cut off from the control plane; the next request goes to another.
      locator = null;
    }
    Frame.Layout known = layout;
    if (known == null) {
      layout = received;
      gateways.setServers(source, primaries, replicas);
      // The first request then waits for no handshake.
      var _ = getConnection(getGateway());
    } else if (received.firstPartitionId() == known.firstPartitionId()
        || received.formerPartitionIds().contains(known.firstPartitionId())) {
      layout =
          received.current() || received.firstPartitionId() != known.firstPartitionId()
              ? received
              : known;
      gateways.setServers(source, primaries, replicas);
      // The leader omits a slow server from the replicas, so that its sources leave it.
      boolean isSourceUsable =
          !received.current()
              || replicas.isEmpty()
              || replicas.contains(source)
              || primaries.contains(source);
      // Any server answers for a closed partition.
      for (int i = 0; i < senders.getAll().size(); i++) {
        senders
            .getAll()
            .get(i)
            .applyLayout(
                isSourceUsable ? source : null, primaries.get(i % primaries.size()), primaries);
      }
    } else if (received.current()
        && !known.formerPartitionIds().contains(received.firstPartitionId())) {
      fail(
          Frame.Status.INGESTOR_NOT_FOUND,
          "Ingestor %s was deleted and created again; open a new producer"
              .formatted(hello.nodeId()));
      return;
    }
    senders.followLayout();
    senders.getAll().forEach(PartitionSender::sendRequests);
    List<CompletableFuture<Frame.Layout>> waiters = List.copyOf(layoutWaiters);
    layoutWaiters.clear();
    waiters.forEach(waiter -> waiter.complete(received));
  }

  private boolean isLocateDue(PartitionSender sender, long nowNanos) {
    long stallNanos = sender.getStallNanos();
    ServerConnection target = connections.get(sender.getTarget());
    boolean isHandshaking =
        target != null && !target.isReady() && gateways.findConnectedServer(null) == null;
    return stallNanos > (isHandshaking ? HANDSHAKE_STALL_NANOS : STALL_NANOS)
        && !sender.isBackingOff()
        && nowNanos - locateStartNanos
            > Math.min((stallNanos - FAILOVER_NANOS) / 2, MAX_LOCATE_INTERVAL_NANOS);
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
    }
  }

  private void checkProgress() {
    checkScheduled = false;
    long nowNanos = System.nanoTime();
    if (layout == null && nowNanos - startNanos > OPEN_TIMEOUT_NANOS) {
      fail(
          new PenstockException(
              PenstockException.Code.UNAVAILABLE, "No server answered within 30 s: " + lastError));
    }
    if (failure != null) {
      return;
    }
    boolean stalled = !layoutWaiters.isEmpty();
    if (stalled) {
      requestLayout(null);
    }
    for (PartitionSender sender : senders.getAll()) {
      if (sender.getSilenceNanos() > silenceTimeoutNanos
          && getConnection(sender.getTarget()).measureWriteIdleNanos(nowNanos)
              > silenceTimeoutNanos) {
        // On a slow link, the socket's buffer may take longer than this to drain.
        silenceTimeoutNanos = SILENCE_BACKOFF.getNextDelayNanos(silenceTimeoutNanos);
        getConnection(sender.getTarget()).closeConnection("Request timed out");
      } else if (isLocateDue(sender, nowNanos)) {
        requestLayout(sender.getTarget());
      }
      stalled |= sender.getStallNanos() > CHECK_INTERVAL_NANOS;
    }
    InetSocketAddress due = gateways.pollDueConnection(nowNanos);
    if (due != null) {
      var _ = getConnection(due);
    }
    InetSocketAddress standby = gateways.findStandby();
    for (ServerConnection connection : List.copyOf(connections.values())) {
      if (connection.measureWriteIdleNanos(nowNanos) > silenceTimeoutNanos
          && connection.isLocating()
          && nowNanos - connection.getLastAnswerNanos() > silenceTimeoutNanos) {
        connection.closeConnection("Request for the layout timed out");
      } else if ((!stalled
              || (connections.size() > senders.getAll().size() + MAX_LOCATOR_COUNT
                  && !connection.equals(locator)
                  && nowNanos - connection.getLastAnswerNanos() > LOCATOR_LIFETIME_NANOS))
          && !connection.getAddress().equals(standby)
          && senders.getAll().stream()
              .noneMatch(sender ->
                  sender.getPrimary().equals(connection.getAddress())
                      || sender.getTarget().equals(connection.getAddress()))) {
        connection.closeConnection("The server is not a primary");
      }
    }
    if (!layoutWaiters.isEmpty() || !senders.getAll().stream().allMatch(PartitionSender::isIdle)) {
      scheduleCheck();
    } else {
      silenceTimeoutNanos = SILENCE_BACKOFF.minNanos();
    }
  }
}
