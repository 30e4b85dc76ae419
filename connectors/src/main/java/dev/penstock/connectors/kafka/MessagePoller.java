package dev.penstock.connectors.kafka;

import dev.penstock.connectors.session.SessionThread;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** Polls one session's consumer. Called on the session thread. */
final class MessagePoller {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(SessionThread.POLL_MILLIS);
  private static final int MIN_OVERLAP_MESSAGE_COUNT = 256;

  /** Runs on the session thread. */
  interface Handler {
    void handleMessages(ConsumerRecords<byte[], byte[]> polled) throws Exception;
  }

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final FetchMemory memory;
  private final PollSizeLimit pollLimit;
  private final Executor helper;
  private final ReceptionMonitor receptions;

  MessagePoller(
      KafkaConsumer<byte[], byte[]> consumer,
      FetchMemory memory,
      PollSizeLimit pollLimit,
      Executor helper)
      throws ReflectiveOperationException {
    receptions = new ReceptionMonitor(consumer);
    this.consumer = consumer;
    this.memory = memory;
    this.pollLimit = pollLimit;
    this.helper = helper;
  }

  /** Under load, the helper thread has the consumer, and stays two polls ahead of the decoding. */
  void readMessages(Handler handler) throws Exception {
    ConsumerRecords<byte[], byte[]> polled = pollMessages();
    if (polled.count() >= MIN_OVERLAP_MESSAGE_COUNT) {
      long startNanos = System.nanoTime();
      var next = CompletableFuture.supplyAsync(this::prefetchMessages, helper);
      while (polled.count() >= MIN_OVERLAP_MESSAGE_COUNT
          && System.nanoTime() - startNanos < POLL_TIMEOUT.toNanos()) {
        var afterNext = next.thenApplyAsync(_ -> prefetchMessages(), helper);
        handler.handleMessages(polled);
        polled = waitForPoll(next);
        next = afterNext;
      }
      handler.handleMessages(polled);
      polled = waitForPoll(next);
    }
    handler.handleMessages(polled);
  }

  /** See {@link ReceptionMonitor#hasSlowReception}. */
  boolean hasSlowReception() {
    return receptions.hasSlowReception();
  }

  /** A poll could idle while other sources wait for the reservation, so it is skipped then. */
  private ConsumerRecords<byte[], byte[]> prefetchMessages() {
    return memory.hasReservation() ? ConsumerRecords.empty() : pollMessages();
  }

  private ConsumerRecords<byte[], byte[]> pollMessages() {
    memory.allowSeveralResponses(false);
    pollLimit.startPoll();
    ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL_TIMEOUT);
    receptions.recordProgress();
    memory.recordProgress();
    return polled;
  }

  private static ConsumerRecords<byte[], byte[]> waitForPoll(
      CompletableFuture<ConsumerRecords<byte[], byte[]>> poll) {
    try {
      return poll.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
