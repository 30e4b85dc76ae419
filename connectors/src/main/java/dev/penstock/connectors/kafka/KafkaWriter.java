package dev.penstock.connectors.kafka;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.data.Records;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one message per record with an idempotent producer.
 *
 * <p>The producer continues with later batches after one has failed, which would reorder a key. So
 * batches never expire, one request per broker is in flight, and a failure closes the producer
 * before its next request. So does the end of a lease, after which a batch could follow a
 * successor's newer records.
 */
final class KafkaWriter implements SessionSink.Writer {
  private static final int MAX_BLOCK_MILLIS = 1000;

  /** A pool may exceed a share that has shrunk, so that other sinks rarely cause a reconnection. */
  private static final int MAX_POOL_FACTOR = 3;

  private final Session session;
  private final String topic;
  private final ExecutorService helper;
  private final Properties config;
  private KafkaProducer<byte[], byte[]> producer;
  private final KafkaSinkType.Settings settings;
  private final TopicMonitor topicMonitor;
  private int partitionCount;
  private ProducerMemory memory = ProducerMemory.INITIAL;

  /** An estimate of the most that {@link #producer} has had in flight, which its pool retains. */
  private long peakBytes;

  /** The chunk whose messages {@link #producer} has, or null. */
  private volatile @Nullable Chunk pendingChunk;

  private volatile boolean isFenced;

  private KafkaWriter(Session session) {
    this.session = session;
    settings = KafkaSinkType.Settings.read(session.getProperties());
    topicMonitor = new TopicMonitor(settings, session);
    helper = session.createHelper();
    topic = settings.topic();
    config = settings.cluster().createClientConfig(session);
    config.put("acks", "all");
    config.put("enable.idempotence", true);
    config.put("max.in.flight.requests.per.connection", 1);
    config.put("delivery.timeout.ms", Integer.MAX_VALUE);
    config.put("max.block.ms", MAX_BLOCK_MILLIS);
    config.put("linger.ms", 1);
    config.put("max.request.size", settings.maxMessageBytes());
    config.put("compression.type", settings.compression());
    producer = createProducer();
    ProducerMemory.addProducers(1);
  }

  static SessionSink.Writer open(Session session) {
    return new KafkaWriter(session);
  }

  @Override
  public void writeChunk(Chunk chunk) throws Exception {
    waitForMetadata();
    updateMemory();
    if (!settings.allowsUnsafeTopic()) {
      topicMonitor.checkTopic();
    }
    pendingChunk = chunk;
    try {
      sendChunk(chunk);
      pendingChunk = null; // After a failure, the producer may still have messages.
    } catch (ExecutionException e) {
      throw isFenced ? new IOException("The emitter's lease has ended before a request", e) : e;
    }
    topicMonitor.checkWrite();
  }

  private boolean checkPermit() {
    Chunk chunk = pendingChunk;
    if (chunk != null && !chunk.isPermitted()) {
      isFenced = true;
    }
    return !isFenced;
  }

  private void sendChunk(Chunk chunk) throws Exception {
    KafkaProducer<byte[], byte[]> target = producer;
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    AtomicInteger pendingCount = new AtomicInteger(chunk.getRowCount());
    boolean closesOnFailure = chunk.getRowCount() > 1;
    Callback callback =
        (_, failure) -> {
          if (failure == null) {
            if (pendingCount.decrementAndGet() == 0) {
              outcome.complete(true);
            }
          } else if (outcome.completeExceptionally(failure) && closesOnFailure) {
            target.close(Duration.ZERO);
          }
        };
    try {
      sendMessages(chunk, callback);
    } catch (ExecutionException | KafkaException | IllegalStateException e) {
      outcome.completeExceptionally(e);
    }
    try {
      session.waitFor(outcome, this::checkPendingWrite);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RecordTooLargeException
          || e.getCause() instanceof InvalidRecordException) {
        if (closesOnFailure) {
          producer.close(Duration.ZERO);
          producer = createProducer();
        }
        throw new SessionSink.RejectedException(chunk, e.getCause());
      }
      throw e;
    }
  }

  @Override
  public void close() {
    ProducerMemory.addProducers(-1);
    helper.shutdownNow();
    topicMonitor.close();
    producer.close(Duration.ZERO);
  }

  private void sendMessages(Chunk chunk, Callback callback) throws Exception {
    var runs = chunk.encodeMessages(helper, this::createMessage);
    long chunkBytes = memory.estimateBytes(chunk.getEstimatedBytes(), chunk.getRowCount());
    peakBytes = Math.max(peakBytes, Math.min(chunkBytes, memory.shareBytes()));
    if (chunkBytes <= memory.shareBytes()) {
      for (var run : runs) {
        for (ProducerRecord<byte[], byte[]> message : run.join()) {
          var _ = producer.send(message, callback);
        }
      }
      return;
    }
    for (var group :
        memory.splitMessages(runs.stream().flatMap(run -> run.join().stream()).toList())) {
      for (var answer : group.stream().map(message -> producer.send(message, callback)).toList()) {
        session.waitFor(answer, this::checkPendingWrite);
      }
    }
  }

  /** Only a new producer has another batch size, and an empty pool. */
  private void updateMemory() {
    int previousBatchBytes = memory.batchBytes();
    memory = memory.updateShare(partitionCount);
    boolean hasExcess =
        peakBytes > MAX_POOL_FACTOR * memory.shareBytes() || memory.hasOversizedBatches();
    if (hasExcess || peakBytes == 0) {
      memory = memory.resizeBatches();
    }
    if (hasExcess || memory.batchBytes() != previousBatchBytes) {
      peakBytes = 0;
      producer.close(Duration.ZERO);
      producer = createProducer();
      waitForMetadata();
    }
  }

  private ProducerRecord<byte[], byte[]> createMessage(Records records, int row, byte[] payload) {
    ProducerRecord<byte[], byte[]> message =
        new ProducerRecord<>(topic, Chunk.encodeKey(records, row), payload);
    message.headers().add("_id", records.getId(row).getBytes(StandardCharsets.UTF_8));
    return message;
  }

  /**
   * Ends the session if the lease has ended, because a request may wait in the socket of a server
   * that is cut off, or if a batch would wait forever for a partition that no longer exists.
   */
  private void checkPendingWrite() {
    if (!checkPermit()) {
      throw new IllegalStateException("The emitter's lease has ended during a request");
    }
    int count;
    try {
      count = producer.partitionsFor(topic).size();
    } catch (KafkaException _) {
      return; // The topic is missing for now, or the batch's own failure has closed the producer.
    }
    if (count < partitionCount) {
      throw new IllegalStateException(
          "Topic '%s' was created again with %d instead of %d partitions"
              .formatted(topic, count, partitionCount));
    }
  }

  /** Waits in short steps, so that new settings and passwords take effect meanwhile. */
  private void waitForMetadata() {
    while (true) {
      try {
        int count = producer.partitionsFor(topic).size();
        if (partitionCount != 0 && count != partitionCount) {
          session.reportWarning(
              "Topic '%s' has changed from %d to %d partitions, so a consumer may read a key's newer records before its older ones"
                  .formatted(topic, partitionCount, count),
              Duration.ofHours(1));
        }
        partitionCount = count;
        return;
      } catch (TimeoutException e) {
        session.reportFailure(e);
        session.checkCurrent();
      }
    }
  }

  private KafkaProducer<byte[], byte[]> createProducer() {
    config.put("batch.size", Math.min(memory.batchBytes(), settings.maxMessageBytes()));
    var created = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    SendFence.installFence(created, this::checkPermit);
    return created;
  }
}
