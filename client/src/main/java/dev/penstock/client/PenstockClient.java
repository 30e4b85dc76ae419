package dev.penstock.client;

import dev.penstock.client.protocol.Transport;
import io.netty.channel.EventLoopGroup;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The I/O threads and cluster addresses that producers share. Thread-safe. */
public final class PenstockClient implements AutoCloseable {
  private final ClientOptions options;
  private final EventLoopGroup threads;
  private final Set<ProducerSession> sessions = ConcurrentHashMap.newKeySet();

  public PenstockClient(ClientOptions options) {
    this.options = options;
    this.threads = Transport.createThreads("penstock-client", options.threadCount());
  }

  /**
   * Opens a producer with its own identity and connections. The future fails if the token is
   * refused, the ingestor does not exist, or no server answers within 30 s.
   */
  public CompletableFuture<Producer> openProducer(
      String ingestorId, ProducerOptions producerOptions) {
    return openProducer(ingestorId, producerOptions, options.token());
  }

  /** Opens a producer that presents {@code token} instead of the client's. */
  public CompletableFuture<Producer> openProducer(
      String ingestorId, ProducerOptions producerOptions, String token) {
    ProducerSession session =
        new ProducerSession(
            threads.next(),
            new ClientOptions(options.servers(), token, options.tls(), options.threadCount()),
            ingestorId);
    sessions.add(session);
    session.addEndListener(() -> sessions.remove(session));
    return session.refreshLayout().thenApply(_ -> new BatchingProducer(session, producerOptions));
  }

  /** Closes every producer and stops the threads. */
  @Override
  public void close() {
    sessions.forEach(ProducerSession::close);
    Transport.stopThreads(threads);
  }
}
