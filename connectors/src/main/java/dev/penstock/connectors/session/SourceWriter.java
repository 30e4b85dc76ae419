package dev.penstock.connectors.session;

import dev.penstock.client.protocol.Share;
import dev.penstock.connectors.schemaregistry.SchemaCache;
import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.FormatException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Decodes a source's messages, and submits them within the engine's window. It outlives sessions,
 * and is confined to their thread.
 *
 * @param <M> the client library's message
 */
public final class SourceWriter<M> {
  /** A larger message becomes a dead letter with its first bytes. */
  public static final int MAX_MESSAGE_BYTES = 8 << 20;

  private static final int MAX_SUBMISSION_BYTES = 1 << 20;
  private static final int MAX_SUBMISSION_LETTER_LENGTH = 4 << 20;
  private static final int MAX_PENDING_BYTES = 12 << 20;
  private static final int MAX_ADMITTED_BYTES = 2 * MAX_MESSAGE_BYTES;
  private static final int MAX_JOINED_MESSAGE_BYTES = 4 << 10;

  /** What a shorter message counts towards a run, since a binary one grows when transcoded. */
  private static final int MIN_JOINED_MESSAGE_BYTES = 128;

  private static final int RUN_BYTES = 128 << 10;
  private static final int LETTER_OVERHEAD_BYTES = 256;

  /**
   * An error may list every field of the schema. Its start and end have the cause and the advice.
   */
  private static final int MAX_ERROR_LENGTH = 600;

  /** Consecutive messages that are decoded as one text. */
  private record Run<M>(
      List<M> messages,
      List<FramedDecoder.Message> prepared,
      CompletableFuture<@Nullable Batch> batch) {}

  /** A message whose decoded form needs a {@link DecodeReservation}. */
  private record Deferred<M>(
      M message, FramedDecoder.Message prepared, Map<String, String> fieldValues) {}

  private final SourceConnection.Context context;
  private final Function<M, byte[]> payloadGetter;
  private final Function<M, String> locationGetter;
  private final Function<M, PacketHeader> headerGetter;
  private final FramedDecoder decoder;
  private final @Nullable IdentityHasher hasher;
  private final MessageFilter recentMessages;
  private final Semaphore window = new Semaphore(SourceConnection.MAX_PENDING_SUBMISSION_COUNT);
  private final List<Batch> batches = new ArrayList<>();
  private int rowCount;

  /** Until the submission, they count the preceding rows of all partitions. */
  private final List<SourceConnection.Undecodable> undecodables = new ArrayList<>();

  private final List<Run<M>> runs = new ArrayList<>();
  private List<FramedDecoder.Message> joinedPayloads = new ArrayList<>();
  private int joinedBytes;
  private List<M> joinedMessages = new ArrayList<>();
  private final AtomicLong redeliveryCount = new AtomicLong();
  private long sizeBytes;

  /** The length of the joined messages' dead letters without payloads, if all of them fail. */
  private long maxLetterLength;

  /** The decoded size of the submissions that are not durable yet. */
  private final AtomicLong pendingBytes = new AtomicLong();

  /** While it is positive, submissions pass {@code maxBacklog}; see {@link #admitLargeInput}. */
  private final AtomicLong admittedBytes = new AtomicLong();

  private boolean hasExceededPendingBytes;

  /** What the next submission reports. */
  private @Nullable String warning;

  /** The error with which this connection's redeliveries become dead letters, or null. */
  private @Nullable String redeliveryError;

  /** The last added message, if it is decoded only when it is submitted. */
  private @Nullable Deferred<M> deferred;

  private DecodeReservation latestReservation = new DecodeReservation();

  /**
   * Creates a writer.
   *
   * @param identityFields the fields that identify a reading, or none if nothing is dropped as a
   *     repetition
   * @param locationGetter names where a message came from, for its dead letter
   */
  public SourceWriter(
      SourceConnection.Context context,
      List<String> identityFields,
      Function<M, byte[]> payloadGetter,
      Function<M, String> locationGetter,
      Function<M, PacketHeader> headerGetter) {
    this(context, identityFields, payloadGetter, locationGetter, headerGetter, 0, null);
  }

  /** Creates a writer that expects redeliveries only from the broker session {@code sessionId}. */
  public SourceWriter(
      SourceConnection.Context context,
      List<String> identityFields,
      Function<M, byte[]> payloadGetter,
      Function<M, String> locationGetter,
      Function<M, PacketHeader> headerGetter,
      long sessionId,
      @Nullable SchemaCache schemas) {
    this.context = context;
    this.payloadGetter = payloadGetter;
    this.locationGetter = locationGetter;
    this.headerGetter = headerGetter;
    String format = context.ingestor().path("format").asString("json");
    MessageDecoders decoders = new MessageDecoders(context.ingestor(), format, context.schema());
    decoder = new FramedDecoder(decoders, schemas);
    hasher =
        identityFields.isEmpty()
            ? null
            : new IdentityHasher(context.schema(), identityFields, decoders.findAmbiguousZone());
    recentMessages = new MessageFilter(context.messageHashes(), sessionId);
  }

  /** Discards the messages of the previous connection, and expects them to be redelivered. */
  public void startConnection() {
    discardMessages();
    endLargeInput();
    recentMessages.startConnection();
    redeliveryError = null;
  }

  /** Makes dead letters of this connection's apparent redeliveries, instead of dropping them. */
  public void rejectRedeliveries(String error) {
    redeliveryError = error;
  }

  public MessageFilter getMessageFilter() {
    return recentMessages;
  }

  /** Makes the next submission record that the broker can redeliver no earlier message. */
  public void forgetMessages() {
    recentMessages.endSession();
  }

  /** Returns the number of messages that were dropped as redeliveries. Thread-safe. */
  public long getRedeliveryCount() {
    return redeliveryCount.get();
  }

  public void addMessage(M message) {
    addMessage(message, Map.of());
  }

  /** Adds a message whose records take {@code fieldValues} for the fields that they lack. */
  public void addMessage(M message, Map<String, String> fieldValues) {
    addMessage(message, fieldValues, "", null);
  }

  /**
   * Adds a message whose {@code key} fills the source's {@code keyField}. Its {@code topic} selects
   * the subject in a schema registry.
   *
   * @throws SchemaCache.UnavailableException if the message must be added again
   */
  public void addMessage(
      M message, Map<String, String> fieldValues, String topic, byte @Nullable [] key) {
    decodeDeferredMessage();
    byte[] payload = payloadGetter.apply(message);
    if (hasher != null
        && !recentMessages.addMessage(
            locationGetter.apply(message), payload, headerGetter.apply(message))) {
      if (redeliveryError == null) {
        redeliveryCount.incrementAndGet();
      } else {
        decodeJoinedMessages();
        addDeadLetter(message, key, redeliveryError);
      }
      return;
    }
    if (payload.length == 0) {
      return;
    }
    FramedDecoder.Message prepared = decoder.prepareMessage(topic, payload, key);
    warning = warning == null ? decoder.findDiscardedField(prepared) : warning;
    long maxRowCount =
        fieldValues.isEmpty() && payload.length <= MAX_JOINED_MESSAGE_BYTES
            ? decoder.countRowsInRun(prepared)
            : 0;
    if (maxRowCount > 0) {
      joinedMessages.add(message);
      // Only an MQTT topic can be longer than the overhead.
      int locationLength = hasher == null ? 0 : locationGetter.apply(message).length();
      maxLetterLength += LETTER_OVERHEAD_BYTES + MAX_ERROR_LENGTH + locationLength;
      joinedPayloads.add(prepared);
      joinedBytes += Math.max(payload.length, MIN_JOINED_MESSAGE_BYTES);
      int rowBytes = Long.BYTES * context.schema().size() + (key == null ? 0 : key.length);
      sizeBytes += Math.max(payload.length, maxRowCount * rowBytes);
      if (joinedBytes >= RUN_BYTES) {
        startRun(ForkJoinPool.commonPool());
      }
    } else {
      decodeJoinedMessages();
      decodeMessage(message, prepared, fieldValues, !SourceMemory.hasRoomForAnyMessage());
    }
  }

  /** Adds a dead letter that tells of messages that the external system has lost or may have. */
  public void addGap(String error, String location) {
    String data = JsonMapper.shared().createObjectNode().put("location", location).toString();
    undecodables.add(new SourceConnection.Undecodable(error, data, rowCount));
  }

  /** Returns whether the added messages should be submitted before another is added. */
  public boolean isFull() {
    return deferred != null
        || sizeBytes >= MAX_SUBMISSION_BYTES
        || maxLetterLength >= MAX_SUBMISSION_LETTER_LENGTH;
  }

  /**
   * Submits the added messages, or discards them if it throws. It blocks while the window is full.
   *
   * @param onDurable must not block
   */
  public void submitMessages(Session session, Map<String, Long> positions, Runnable onDurable)
      throws InterruptedException {
    submitMessages(session, positions, false, onDurable);
  }

  /** With {@code ignoresBacklog}, every added message must have been submitted before. */
  public void submitMessages(
      Session session, Map<String, Long> positions, boolean ignoresBacklog, Runnable onDurable)
      throws InterruptedException {
    if (warning != null) {
      session.reportWarning(shortenError(warning), Duration.ofDays(1));
      warning = null;
    }
    DecodeReservation reservation = new DecodeReservation();
    latestReservation = reservation;
    long retainedBytes = 0;
    try {
      if (deferred != null) {
        // A source that is held back must not hold memory for which others wait.
        waitForIngestor(session);
        reservation.acquireMemory(session);
        hasExceededPendingBytes = true;
        decodeDeferredMessage();
      }
      submitDecoded(
          session,
          positions,
          ignoresBacklog,
          () -> {
            reservation.releaseMemory(0);
            onDurable.run();
          });
      retainedBytes = sizeBytes;
    } finally {
      reservation.releaseMemory(retainedBytes);
      discardMessages();
    }
  }

  private void submitDecoded(
      Session session, Map<String, Long> positions, boolean ignoresBacklog, Runnable onDurable)
      throws InterruptedException {
    decodeJoinedMessages();
    List<SourceConnection.Part> parts = new ArrayList<>();
    long submissionBytes =
        Math.max(sizeBytes, batches.stream().mapToLong(Batch::getSizeBytes).sum());
    List<Share> shares =
        batches.isEmpty()
            ? List.of()
            : Share.splitBatch(
                Batch.concatenate(batches), context.keyField(), context.partitionCount());
    for (Share share : shares) {
      long[] identities = hasher == null ? null : hasher.hashRows(share.batch());
      parts.add(new SourceConnection.Part(share.partitionIndex(), share.batch(), identities));
    }
    int[] ownRows =
        shares.isEmpty() || shares.getFirst().partitionIndex() != 0
            ? new int[0]
            : shares.getFirst().sourceRows();
    SourceConnection.Submission submission =
        new SourceConnection.Submission(
            parts,
            undecodables.stream().map(letter -> letter.selectRows(ownRows)).toList(),
            new TreeMap<>(positions),
            recentMessages.copyPendingHashes(),
            // Dead letters must still wait for their log.
            (admittedBytes.getAndAdd(-submissionBytes) > 0 && undecodables.isEmpty())
                || ignoresBacklog,
            () -> {
              pendingBytes.addAndGet(-submissionBytes);
              window.release();
              onDurable.run();
            });
    batches.clear();
    acquireWindow(session);
    hasExceededPendingBytes |=
        pendingBytes.addAndGet(submissionBytes) > SourceMemory.scaleLimit(MAX_PENDING_BYTES);
    context.output().accept(submission);
    recentMessages.retainHashes(submission.messageHashes());
  }

  /**
   * Must be called between a submission and the next message. If the pending submissions have
   * exceeded their limit, it waits until they are durable and the ingestor accepts more, which an
   * empty submission shows. So a source that is held back decodes no further large message.
   */
  public void waitForCapacity(Session session) throws InterruptedException {
    if (hasExceededPendingBytes) {
      try {
        waitForIngestor(session);
      } finally {
        // The submission of a closed source never becomes durable.
        latestReservation.releaseMemory(0);
      }
      hasExceededPendingBytes = false;
    }
  }

  /**
   * Blocks until the ingestor accepts records, and then admits the input for which the caller
   * reserves shared memory as a whole, up to 16 MiB. So the source does not wait at {@code
   * maxBacklog} while other sources wait for that memory. Thread-safe.
   */
  public void admitLargeInput(Session session) throws InterruptedException {
    if (admittedBytes.get() <= 0) {
      waitForIngestor(session);
      admittedBytes.set(MAX_ADMITTED_BYTES);
    }
  }

  /** Makes later submissions wait at {@code maxBacklog} again. Thread-safe. */
  public void endLargeInput() {
    admittedBytes.set(0);
  }

  /** Blocks until the ingestor has accepted an empty submission. Thread-safe. */
  public void waitForIngestor(Session session) throws InterruptedException {
    CountDownLatch durable = new CountDownLatch(1);
    acquireWindow(session);
    context
        .output()
        .accept(
            new SourceConnection.Submission(
                List.of(),
                List.of(),
                Map.of(),
                new long[0],
                admittedBytes.get() > 0,
                () -> {
                  window.release();
                  durable.countDown();
                }));
    while (!durable.await(SessionThread.POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      session.checkCurrent();
    }
  }

  private void acquireWindow(Session session) throws InterruptedException {
    while (!window.tryAcquire(SessionThread.POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      session.checkCurrent();
    }
  }

  /**
   * Stores {@code positions} and waits for the commit, which proves that this is the primary. A
   * full backlog does not delay it, so all added messages must have been submitted.
   */
  public void commitPositions(Session session, Map<String, Long> positions) throws Exception {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    submitMessages(session, positions, true, () -> durable.complete(true));
    session.waitFor(durable);
  }

  private void discardMessages() {
    recentMessages.discardPendingHashes();
    batches.clear();
    rowCount = 0;
    undecodables.clear();
    runs.clear();
    deferred = null;
    joinedMessages.clear();
    joinedPayloads.clear();
    joinedBytes = 0;
    sizeBytes = 0;
    maxLetterLength = 0;
  }

  private void startRun(Executor executor) {
    List<FramedDecoder.Message> prepared = joinedPayloads;
    runs.add(
        new Run<>(
            joinedMessages,
            prepared,
            CompletableFuture.<@Nullable Batch>supplyAsync(
                () -> decoder.decodeRun(prepared), executor)));
    joinedMessages = new ArrayList<>();
    joinedPayloads = new ArrayList<>();
    joinedBytes = 0;
  }

  /** A run that fails is decoded again message by message, to find those that are invalid. */
  private void decodeJoinedMessages() {
    if (!joinedMessages.isEmpty()) {
      startRun(Runnable::run);
    }
    for (Run<M> run : runs) {
      Batch batch = run.batch.exceptionally(_ -> null).join();
      if (batch != null) {
        addBatch(batch);
        continue;
      }
      for (int index = 0; index < run.messages.size(); index++) {
        decodeMessage(run.messages.get(index), run.prepared.get(index), Map.of(), false);
      }
    }
    runs.clear();
  }

  private void decodeDeferredMessage() {
    if (deferred != null) {
      decodeMessage(deferred.message, deferred.prepared, deferred.fieldValues, false);
      deferred = null;
    }
  }

  private void decodeMessage(
      M message,
      FramedDecoder.Message prepared,
      Map<String, String> fieldValues,
      boolean mayDefer) {
    byte[] payload = payloadGetter.apply(message);
    int messageBytes = payload.length + headerGetter.apply(message).omittedBytes();
    try {
      checkSize(messageBytes);
      Batch batch =
          mayDefer
              ? decoder.tryDecodeMessage(prepared, fieldValues, MAX_SUBMISSION_BYTES)
              : decoder.decodeMessage(prepared, fieldValues);
      if (batch == null) {
        deferred = new Deferred<>(message, prepared, fieldValues);
        return;
      }
      addBatch(batch);
      sizeBytes += Math.max(payload.length, batch.getSizeBytes());
    } catch (FormatException e) {
      addDeadLetter(message, prepared.key(), String.valueOf(e.getMessage()));
    }
  }

  private void addBatch(Batch batch) {
    batches.add(batch);
    rowCount += batch.rowCount();
  }

  private void addDeadLetter(M message, byte @Nullable [] key, String error) {
    byte[] payload = payloadGetter.apply(message);
    int messageBytes = payload.length + headerGetter.apply(message).omittedBytes();
    String location = locationGetter.apply(message);
    byte[] kept = Arrays.copyOf(payload, Math.min(payload.length, MAX_MESSAGE_BYTES));
    ObjectNode data =
        JsonMapper.shared()
            .createObjectNode()
            .put("location", location)
            .put("sizeBytes", messageBytes)
            .put("base64", Base64.getEncoder().encodeToString(kept));
    if (key != null) {
      data.put("keyBase64", Base64.getEncoder().encodeToString(key));
      sizeBytes += 2L * key.length;
    }
    undecodables.add(
        new SourceConnection.Undecodable(shortenError(error), data.toString(), rowCount));
    sizeBytes += 2L * kept.length + location.length() + MAX_ERROR_LENGTH + LETTER_OVERHEAD_BYTES;
  }

  private static String shortenError(String error) {
    return error.codePointCount(0, error.length()) <= MAX_ERROR_LENGTH
        ? error
        : error.substring(0, error.offsetByCodePoints(0, MAX_ERROR_LENGTH / 2))
            + " ... "
            + error.substring(error.offsetByCodePoints(error.length(), -MAX_ERROR_LENGTH / 3));
  }

  private static void checkSize(int messageBytes) {
    if (messageBytes > MAX_MESSAGE_BYTES) {
      throw new FormatException(
          "The message is too large: sizeBytes=%d, maxBytes=%d"
              .formatted(messageBytes, MAX_MESSAGE_BYTES));
    }
  }
}
