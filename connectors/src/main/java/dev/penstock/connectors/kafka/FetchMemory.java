package dev.penstock.connectors.kafka;

import static dev.penstock.connectors.kafka.DecompressionLimit.findField;

import dev.penstock.connectors.session.DecodeReservation;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.connectors.session.SourceWriter;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.ConsumerNetworkClient;
import org.apache.kafka.clients.consumer.internals.FetchBuffer;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/**
 * Lets one consumer hold a response or a decompressed message above its source's share only under a
 * {@link DecodeReservation}. A broker returns the first batch whole, whatever the fetch's limits
 * are. Used by the thread that has the consumer.
 */
@SuppressWarnings("ByteBufferBackingArray") // Only the identity of an array is used.
final class FetchMemory implements MemoryPool, AutoCloseable {
  /** A reservation expires, so the session then ends, and the next one fetches the data again. */
  private static final Duration MAX_HOLD_DURATION = Duration.ofSeconds(10);

  private static final long SLOW_RECEPTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Every reservation covers decompressed messages of this size, which is Kafka's default limit.
   */
  private static final int MIN_RESERVED_BYTES = 1 << 20;

  private static final Field QUEUED_FETCHES = findField(FetchBuffer.class, "completedFetches");
  private static final Field CURRENT_FETCH = findField(FetchBuffer.class, "nextInLineFetch");
  private static final Field PARTITION_DATA = findField(CompletedFetch.class, "partitionData");
  private static final Field LAST_RECORD = findField(CompletedFetch.class, "lastRecord");

  private final Session session;
  private final SourceWriter<?> writer;
  private final Selector selector;
  private final Object fetchBuffer;
  private final Set<byte[]> largeResponses = Collections.newSetFromMap(new IdentityHashMap<>());
  private volatile @Nullable Runnable receptionRelease;
  private volatile @Nullable Runnable decompressionRelease;
  private boolean allowsSeveralResponses;
  private int reservedBytes;
  private long reservationNanos;
  private long receivedBytes;
  private boolean isReceptionSlow;

  private FetchMemory(
      Session session, SourceWriter<?> writer, Selector selector, Object fetchBuffer) {
    this.session = session;
    this.writer = writer;
    this.selector = selector;
    this.fetchBuffer = fetchBuffer;
  }

  /** Must precede the first request of {@code consumer}. */
  static FetchMemory installPool(
      KafkaConsumer<?, ?> consumer, Session session, SourceWriter<?> writer)
      throws IllegalAccessException {
    Selector selector = getSelector(consumer);
    FetchMemory memory =
        new FetchMemory(session, writer, selector, DecompressionLimit.getFetchBuffer(consumer));
    findField(Selector.class, "memoryPool").set(selector, memory);
    return memory;
  }

  static Object getNetworkClient(KafkaConsumer<?, ?> consumer) throws IllegalAccessException {
    return findField(ConsumerNetworkClient.class, "client")
        .get(DecompressionLimit.readConsumerField(consumer, "client"));
  }

  static Selector getSelector(KafkaConsumer<?, ?> consumer) throws IllegalAccessException {
    return (Selector) findField(NetworkClient.class, "selector").get(getNetworkClient(consumer));
  }

  boolean hasReservation() {
    return receptionRelease != null || decompressionRelease != null;
  }

  /** A blocking request needs {@code true}, since its answer may follow an unread response. */
  void allowSeveralResponses(boolean isAllowed) {
    allowsSeveralResponses = isAllowed;
  }

  /** Blocks until the consumer may decompress a message of {@code sizeBytes}. */
  void reserveMessage(int sizeBytes) {
    reserveMemory(sizeBytes, sizeBytes > MIN_RESERVED_BYTES);
  }

  private void reserveMemory(int sizeBytes, boolean needsDecompressionPool) {
    if ((needsDecompressionPool ? decompressionRelease != null : hasReservation())
        || !isLarge(sizeBytes)) {
      return;
    }
    session.endWait(); // The brokers do not cause this wait.
    try {
      writer.admitLargeInput(session);
      if (needsDecompressionPool) {
        decompressionRelease = DecodeReservation.reserveDecompression(session);
      } else {
        reservedBytes = Math.clamp(sizeBytes, MIN_RESERVED_BYTES, SourceWriter.MAX_MESSAGE_BYTES);
        receptionRelease = DecodeReservation.reservePayload(reservedBytes);
        reservationNanos = System.nanoTime();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted before allocating sizeBytes=" + sizeBytes, e);
    }
    if (hasReservation()) {
      session.setDeadline(MAX_HOLD_DURATION);
    }
  }

  /**
   * Postpones the session's deadline while a large response keeps arriving, under a reservation
   * that does not expire. Must follow each poll.
   */
  void recordProgress() {
    long previousBytes = receivedBytes;
    Runnable release = receptionRelease;
    receivedBytes =
        release == null ? 0 : streamLargeReceives().mapToLong(NetworkReceive::bytesRead).sum();
    if (release == null || receivedBytes <= previousBytes) {
      return;
    }
    if (!isReceptionSlow && System.nanoTime() - reservationNanos > SLOW_RECEPTION_NANOS) {
      Runnable slowRelease = DecodeReservation.tryReserveSlowPayload(reservedBytes);
      if (slowRelease != null) {
        isReceptionSlow = true;
        receptionRelease = slowRelease;
        release.run();
      }
    }
    if (isReceptionSlow) {
      session.setDeadline(MAX_HOLD_DURATION);
    }
  }

  /** Must be called only while every polled message has been submitted. */
  void releaseUnusedMemory() throws IllegalAccessException {
    // The consumer would retain its last response for as long as its partitions are idle.
    if (CURRENT_FETCH.get(fetchBuffer) instanceof CompletedFetch fetch && fetch.isConsumed()) {
      CURRENT_FETCH.set(fetchBuffer, null);
    }
    if (hasReservation() && streamLargeReceives().findAny().isEmpty() && !hasLargeFetch()) {
      selector.clearCompletedReceives();
      close();
    }
  }

  /** Null makes the selector mute the connection until {@link #isOutOfMemory} is false. */
  @Override
  public @Nullable ByteBuffer tryAllocate(int sizeBytes) {
    if (!isLarge(sizeBytes)) {
      return MemoryPool.NONE.tryAllocate(sizeBytes);
    }
    if (isOutOfMemory()) {
      return null;
    }
    reserveMemory(sizeBytes, false);
    ByteBuffer response = MemoryPool.NONE.tryAllocate(sizeBytes);
    if (hasReservation()) {
      largeResponses.add(response.array());
    }
    return response;
  }

  @Override
  public void release(ByteBuffer buffer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  /** A low value makes the selector read its connections in random order, so none starves. */
  @Override
  public long availableMemory() {
    return 0;
  }

  @Override
  public boolean isOutOfMemory() {
    return hasReservation() && !allowsSeveralResponses;
  }

  /** Releases the current reservations. */
  @Override
  public void close() {
    if (receptionRelease != null) {
      receptionRelease.run();
      receptionRelease = null;
    }
    if (decompressionRelease != null) {
      decompressionRelease.run();
      decompressionRelease = null;
    }
    largeResponses.clear();
    isReceptionSlow = false;
    receivedBytes = 0;
    writer.endLargeInput();
    session.setDeadline(null);
  }

  private static boolean isLarge(int sizeBytes) {
    return sizeBytes <= ResponseSizeLimit.MAX_RESPONSE_BYTES
        && DecodeReservation.needsReservation(Math.min(sizeBytes, SourceWriter.MAX_MESSAGE_BYTES));
  }

  private Stream<NetworkReceive> streamLargeReceives() {
    return selector.channels().stream()
        .map(KafkaChannel::currentReceive)
        .filter(receive -> receive != null && isInLargeResponse(receive.payload()));
  }

  private boolean hasLargeFetch() throws IllegalAccessException {
    List<Object> fetches = new ArrayList<>((Collection<?>) QUEUED_FETCHES.get(fetchBuffer));
    if (CURRENT_FETCH.get(fetchBuffer) instanceof CompletedFetch current) {
      fetches.add(current);
    }
    for (Object fetch : fetches) {
      if ((((PartitionData) PARTITION_DATA.get(fetch)).records() instanceof MemoryRecords records
              && isInLargeResponse(records.buffer()))
          || (LAST_RECORD.get(fetch) instanceof Record last && isLarge(last.sizeInBytes()))) {
        return true;
      }
    }
    return false;
  }

  private boolean isInLargeResponse(@Nullable ByteBuffer buffer) {
    return buffer != null && buffer.hasArray() && largeResponses.contains(buffer.array());
  }
}
