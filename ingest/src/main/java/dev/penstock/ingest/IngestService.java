package dev.penstock.ingest;

import dev.penstock.client.protocol.Transport;
import dev.penstock.engine.api.Partitions;
import dev.penstock.ingest.ProducerPool.RequestId;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One server's entry points for records: the native listener and the HTTP call. */
public final class IngestService implements AutoCloseable {
  private static final long MEMORY_BUDGET_BYTES = 128L << 20;

  /** Each further thread adds wake-ups; see {@code journal/ingest-protocol.md}. */
  private static final int MAX_THREAD_COUNT = 2;

  private final MemoryBudget memory = new MemoryBudget(MEMORY_BUDGET_BYTES);
  private final NativeSession.Context nativeContext;
  private final HttpSubmission.Context httpContext;
  private final EventLoopGroup threads =
      new IngestThreads(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT));

  /**
   * Registers the protocols between servers. Called on the event loop.
   *
   * @param partitions null on a server without the data role
   */
  public IngestService(
      EventLoop loop,
      Network network,
      @Nullable Partitions partitions,
      ClusterDirectory directory) {
    LocalAppender appender = new LocalAppender(partitions);
    RouteCache routes = new RouteCache(loop, network, partitions, directory);
    Forwarder forwarder = new Forwarder(loop, network, appender);
    nativeContext =
        new NativeSession.Context(
            new LoopHandOff(loop), directory, routes, appender, forwarder, memory);
    httpContext = new HttpSubmission.Context(loop, routes, forwarder, new ProducerPool());
  }

  /** Starts the native listener and returns its address; blocks while binding. */
  public InetSocketAddress listen(InetSocketAddress address, @Nullable SslContext tls) {
    return Transport.listen(threads, address, tls, () -> new NativeSession(nativeContext));
  }

  /**
   * Caches the route of an ingestor that has a replica here, so that other servers can find it
   * while every control server is down. Called on the event loop.
   */
  public void prefetchRoute(String ingestorId) {
    httpContext.routes().refreshRoute(ingestorId, _ -> {});
  }

  /** Returns the bytes that requests in progress occupy. Thread-safe. */
  public long getBufferedBytes() {
    return memory.getUsedBytes();
  }

  /** Handles {@code POST /v1/ingestors/{id}/records}; blocks the calling thread. Thread-safe. */
  public IngestResponse postRecords(IngestRequest request) throws IOException {
    try (HttpBody body = new HttpBody(request, memory)) {
      RequestId id = parseRequestId(request);
      String includeReceipts = request.parameters().getOrDefault("receipts", "false");
      if (!includeReceipts.equals("true") && !includeReceipts.equals("false")) {
        throw new HttpFailure(400, "Expected true or false: receipts=" + includeReceipts);
      }
      body.read(request);
      Function<RequestId, HttpSubmission.Result> submit =
          requestId ->
              new HttpSubmission(httpContext, request.ingestorId(), requestId, body)
                  .submitRecords();
      HttpSubmission.Result result =
          id == null ? httpContext.producers().useRequestId(submit) : submit.apply(id);
      return IngestResponse.createSuccess(result, includeReceipts.equals("true"));
    } catch (HttpFailure failure) {
      return IngestResponse.createProblem(failure);
    }
  }

  @Override
  public void close() {
    Transport.stopThreads(threads);
  }

  private static @Nullable RequestId parseRequestId(IngestRequest request) {
    String producerId = request.headers().apply("Penstock-Producer-Id");
    String sequence = request.headers().apply("Penstock-Sequence");
    if (producerId == null && sequence == null) {
      return null;
    }
    if (producerId == null || sequence == null) {
      throw new HttpFailure(
          400, "Penstock-Producer-Id and Penstock-Sequence must be sent together");
    }
    if (producerId.isEmpty() || producerId.length() > Payloads.MAX_PRODUCER_ID_LENGTH) {
      throw new HttpFailure(
          400,
          "Penstock-Producer-Id must have 1 to %d characters"
              .formatted(Payloads.MAX_PRODUCER_ID_LENGTH));
    }
    long number;
    try {
      number = Long.parseLong(sequence.strip());
    } catch (NumberFormatException _) {
      number = -1;
    }
    if (number < 0) {
      throw new HttpFailure(
          400,
          "Penstock-Sequence must be a non-negative 64-bit integer, found '%s'"
              .formatted(sequence));
    }
    return new RequestId("h:" + producerId, number);
  }
}
