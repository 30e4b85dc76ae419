package dev.penstock.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.PenstockException;
import dev.penstock.client.PenstockException.Code;
import dev.penstock.client.Producer;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.Receipt;
import dev.penstock.client.Receipts;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameCodec;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future.State;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against the native listener. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NativeIngestTest {
  private static final Field METER = TestCluster.SCHEMA.getField(0);
  private static final Field VALUE = TestCluster.SCHEMA.getField(1);

  private final TestCluster cluster = new TestCluster();
  private final PenstockClient client = new PenstockClient(cluster.getClientOptions());
  private final List<CompletableFuture<Receipts>> outcomes = new ArrayList<>();
  private long nextValue;

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void windowFitsTheReceiptsThatPartitionsKeep() {
    assertThat(Frame.APPEND_WINDOW).isLessThanOrEqualTo(Partitions.RECEIPT_WINDOW);
  }

  @Test
  void appendsOnceAndInOrderThroughBackpressureAndLostAnswers() {
    cluster.runOnLoop(() -> cluster.faultProbability = 0.05);
    Producer producer = openProducer(new ProducerOptions("json", 64 << 10));
    sendBatches(producer, 500);
    assertAppendedOnceInOrder();
    assertThat(producer.getRetryCount()).isPositive();
    producer.flush().join();
    assertThat(producer.getBufferedBytes()).isZero();
    await().until(() -> cluster.getService(0).getBufferedBytes() == 0);
  }

  @Test
  void followsAFailoverAfterSilenceAndAfterAKill() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    sendBatches(producer, 50);
    cluster.failOver(0);
    sendBatches(producer, 100);
    assertAppendedOnceInOrder();
    sendBatches(producer, 100);
    cluster.getService(1).close();
    cluster.failOver(1);
    sendBatches(producer, 100);
    assertAppendedOnceInOrder();
  }

  @Test
  void followsPlannedMovesWithoutARetry() {
    cluster.runOnLoop(() -> cluster.usesVirtualClock = true);
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    for (int moveIndex = 0; moveIndex < 30; moveIndex++) {
      int primary = moveIndex % 3;
      sendBatches(producer, 5);
      cluster.runOnLoop(() -> Arrays.fill(cluster.primaries, primary));
      sendBatches(producer, 5);
      producer.flush().join();
    }
    assertAppendedOnceInOrder();
    assertThat(producer.getRetryCount()).isZero();
  }

  @Test
  void waitsOnARecoveringPrimaryInsteadOfForwardingToItsSilentPredecessor() {
    // The layout comes from server 2, so the connection to server 1 keeps its first route.
    ClientOptions options =
        ClientOptions.of(List.of(cluster.getClientOptions().servers().get(2)), TestCluster.TOKEN);
    try (PenstockClient other = new PenstockClient(options)) {
      sendThroughRecovery(other.openProducer(TestCluster.INGESTOR, ProducerOptions.DEFAULT).join());
    }
  }

  private void sendThroughRecovery(Producer producer) {
    // Large requests open a connection to every primary, with the route before the failover.
    List<List<Object>> rows = new ArrayList<>();
    for (; nextValue < 17; nextValue++) {
      rows.add(List.of(nextValue + "m".repeat(16 << 10), nextValue));
    }
    outcomes.add(producer.sendBatch(Batch.fromRows(TestCluster.SCHEMA, rows)));
    producer.flush().join();
    cluster.runOnLoop(() -> cluster.recoveringPartitionIds.add(100L));
    cluster.silenceServer(0);
    cluster.runOnLoop(() -> cluster.primaries[0] = 1);
    sendBatches(producer, 5);
    await().until(() -> cluster.getOnLoop(() -> !cluster.waitingRequests.isEmpty()));
    cluster.runOnLoop(() -> {
      cluster.recoveringPartitionIds.clear();
      cluster.waitingRequests.forEach(Runnable::run);
    });
    assertAppendedOnceInOrder();
  }

  @Test
  void keepsTheOrderOfPipelinedRequestsThatAreDecodedAgain() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    for (int i = 0; i < 20; i++) {
      sendBatches(producer, 20);
      cluster.changeSchema(METER, VALUE, new Field("extra" + i, FieldType.INT, true));
    }
    assertAppendedOnceInOrder();
  }

  @Test
  void failsOnlyTheInvalidRequestOfAPipeline() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    sendBatches(producer, 5);
    CompletableFuture<Receipts> invalid =
        producer.sendEncoded(0, "json", "{\"meter\":\"m\"}".getBytes(StandardCharsets.UTF_8));
    sendBatches(producer, 5);
    assertFailure(invalid, Code.INVALID_RECORDS, "value");
    assertAppendedOnceInOrder();
    assertThat(producer.getRetryCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "binary"})
  void mergesTheSmallBatchesOfABusyPartition(String format) {
    Producer producer = openProducer(new ProducerOptions(format, 32 << 20));
    setPartitionsFull(true);
    sendBatches(producer, 300);
    setPartitionsFull(false);

    assertAppendedOnceInOrder();
    assertThat(cluster.acceptedRequestCount.get()).isLessThan(60);
  }

  @Test
  void failsOnlyTheInvalidBatchOfAMergedRequest() {
    Schema optional = new Schema(List.of(METER, new Field("value", FieldType.INT, true)));
    Producer producer = openProducer(new ProducerOptions("json", 32 << 20));
    CompletableFuture<Receipts> invalid = CompletableFuture.completedFuture(null);
    setPartitionsFull(true);
    for (; nextValue < 100; nextValue++) {
      outcomes.add(producer.sendBatch(Batch.fromRows(optional, List.of(List.of("m", nextValue)))));
      if (nextValue == 50) {
        invalid = producer.sendBatch(Batch.fromRows(optional, List.of(Arrays.asList("m", null))));
      }
    }
    setPartitionsFull(false);

    assertFailure(invalid, Code.INVALID_RECORDS, "value");
    assertAppendedOnceInOrder();
  }

  private void setPartitionsFull(boolean isFull) {
    cluster.runOnLoop(() -> {
      cluster.fullPartitionIds.clear();
      cluster.fullPartitionIds.addAll(isFull ? List.of(100L, 101L, 102L) : List.of());
    });
  }

  @Test
  void refusesAKeyOfAnotherPartition() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    Batch batch = Batch.fromRows(TestCluster.SCHEMA, List.of(List.of("m", 1L)));
    int index = Keys.selectPartition(batch.columns().getFirst(), 0, TestCluster.PARTITION_COUNT);
    byte[] csv = "meter,value\nm,1\n".getBytes(StandardCharsets.UTF_8);
    assertFailure(
        producer.sendEncoded((index + 1) % 3, "csv", csv),
        Code.INVALID_RECORDS,
        "belongs to partition");
    assertThat(producer.sendEncoded(index, "csv", csv).join().getId(0))
        .isEqualTo(cluster.getRecords().getFirst().id());
  }

  @Test
  void keepsTheReceiptsOfRequestsThatAChangeMadeInvalidBeforeTheirRetry() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    sendBatches(producer, 1);
    producer.flush().join();
    cluster.runOnLoop(() -> Arrays.fill(cluster.primaries, 0));
    sendBatches(producer, 1);
    producer.flush().join();
    cluster.silenceServer(0);
    sendBatches(producer, 3);
    await().until(() -> cluster.getRecords().size() == nextValue);
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, false));
    cluster.failOver(0);
    assertAppendedOnceInOrder();
  }

  @Test
  void usesAFieldThatALiveChangeAdds() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    producer.send(Map.of("meter", "m", "value", 1)).join();
    assertFailure(
        producer.send(Map.of("meter", "m", "value", 2, "site", "east")),
        Code.INVALID_RECORDS,
        "site");
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, true));
    CompletableFuture<Receipt> withoutField = producer.send(Map.of("meter", "m", "value", 3));
    CompletableFuture<Receipt> withField =
        producer.send(Map.of("meter", "m", "value", 4, "site", "east"));
    assertThat(List.of(withoutField.join().revision(), withField.join().revision()))
        .containsOnly(2L);
    assertThat(cluster.getRecords())
        .extracting(stored -> stored.values().get("value"))
        .containsExactly(1L, 3L, 4L);
    assertThat(cluster.getRecords().getLast().values()).containsEntry("site", "east");
  }

  @ParameterizedTest
  @ValueSource(strings = {"binary", "json"})
  void acceptsValidRecordsThatWereEncodedUnderAnotherSchema(String format) {
    cluster.changeSchema(
        new Field("alarm", FieldType.BOOL, true),
        METER,
        VALUE,
        new Field("site", FieldType.STRING, true));
    Producer producer = openProducer(new ProducerOptions(format, 1 << 20));
    Field widened = new Field("value", FieldType.DOUBLE, false);
    cluster.changeSchema(METER, widened);
    producer.send(Map.of("meter", "m", "value", 1)).join();
    await().until(() -> producer.getLayout().schema().equals(Schema.of(METER, widened)));
    cluster.changeSchema(METER, VALUE);
    producer.send(Map.of("meter", "m", "value", 2)).join();
    assertThat(cluster.getRecords())
        .extracting(stored -> stored.values().get("value"))
        .containsExactly(1.0, 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "binary, INT, 1772472600",
    "json, INT, 1772472600",
    "binary, DOUBLE, 1772472600",
    "json, DOUBLE, 1772472600000000001"
  })
  void readsALongAsNanosAfterANumericFieldHasBecomeATimestamp(
      String format, FieldType formerType, long value) {
    cluster.changeSchema(METER, new Field("value", formerType, false));
    Producer producer = openProducer(new ProducerOptions(format, 1 << 20));
    cluster.changeSchema(METER, new Field("value", FieldType.TIMESTAMP, false));

    producer.send(Map.of("meter", "m", "value", value)).join();

    assertThat(cluster.getRecords())
        .extracting(stored -> stored.values().get("value"))
        .containsExactly(value);
  }

  @Test
  void acceptsEpochNanosAfterAnIntFieldHasBecomeATimestamp() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.changeSchema(METER, new Field("value", FieldType.TIMESTAMP, false));
    producer.send(Map.of("meter", "m", "value", 1_772_472_600_000_000_001L)).join();
    assertThat(cluster.getRecords().getLast().values())
        .containsEntry("value", 1_772_472_600_000_000_001L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"binary", "json"})
  void acceptsALongButNoInstantAfterATimestampFieldHasBecomeAnInt(String format) {
    cluster.changeSchema(METER, new Field("value", FieldType.TIMESTAMP, false));
    Producer single = openProducer(new ProducerOptions(format, 1 << 20));
    Producer batching = openProducer(new ProducerOptions(format, 1 << 20));
    cluster.changeSchema(METER, VALUE);
    single.send(Map.of("meter", "m", "value", 1L)).join();
    List<CompletableFuture<Receipt>> receipts =
        sendTogether(
            batching,
            List.of(
                Map.of("meter", "m", "value", Instant.EPOCH), Map.of("meter", "m", "value", 2L)));
    assertFailure(receipts.getFirst(), Code.INVALID_RECORDS, "value");
    receipts.getLast().join();
    assertThat(cluster.getRecords())
        .extracting(stored -> stored.values().get("value"))
        .containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TIMESTAMP"})
  void keepsEveryDigitOfALongAfterADoubleFieldHasChangedItsType(FieldType type) {
    cluster.changeSchema(METER, new Field("value", FieldType.DOUBLE, false));
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.changeSchema(METER, new Field("value", type, false));
    producer.send(Map.of("meter", "m", "value", 1772472600123456789L)).join();
    assertThat(cluster.getRecords())
        .extracting(stored -> stored.values().get("value"))
        .containsExactly(1772472600123456789L);
  }

  @Test
  void acceptsRecordsThatWereBatchedWithOneThatAChangeMadeInvalid() {
    cluster.changeSchema(METER, new Field("value", FieldType.INT, true));
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.changeSchema(METER, VALUE);
    List<CompletableFuture<Receipt>> receipts =
        sendTogether(
            producer,
            List.of(
                Map.of("meter", "m", "value", 1),
                Map.of("meter", "m"),
                Map.of("meter", "m", "value", 2)));
    producer.flush().join();
    assertThat(receipts)
        .extracting(CompletableFuture::state)
        .containsExactly(State.SUCCESS, State.FAILED, State.SUCCESS);
    assertThat(cluster.getRecords())
        .extracting(stored -> stored.values().get("value"))
        .containsExactly(1L, 2L);
  }

  @Test
  void resendsARefusedRecordBeforeTheLaterOnesOfItsKey() {
    cluster.changeSchema(METER, new Field("value", FieldType.INT, true));
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.changeSchema(METER, VALUE);
    CompletableFuture<Receipt> first;
    synchronized (producer) {
      first =
          sendTogether(producer, List.of(Map.of("meter", "m", "value", 1), Map.of("meter", "m")))
              .getFirst();
      var _ = producer.flush();
      var _ = producer.send(Map.of("meter", "m", "value", 2));
      var _ = producer.flush();
      var _ =
          producer.sendBatch(Batch.fromRows(Schema.of(METER, VALUE), List.of(List.of("m", 3L))));
      var _ = producer.send(Map.of("meter", "m", "value", 4));
    }
    producer.flush().join();
    assertThat(first.state()).isEqualTo(State.SUCCESS);
    assertThat(cluster.getRecords())
        .extracting(stored -> stored.values().get("value"))
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void storesSingleRecordsOnceAndInOrderAmongInvalidOnes() {
    cluster.changeSchema(METER, new Field("value", FieldType.INT, true));
    Producer producer = openProducer(new ProducerOptions("binary", 1 << 20));
    cluster.changeSchema(METER, VALUE);
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    for (int value = 0; value < 30_000; value++) {
      receipts.add(producer.send(Map.of("meter", "m" + value % 7, "value", value)));
      if (value < 50) {
        var _ = producer.send(Map.of("meter", "m" + value % 7));
      }
    }
    producer.flush().join();
    assertThat(receipts).allMatch(receipt -> receipt.state() == State.SUCCESS);
    assertThat(cluster.getRecords()).hasSize(receipts.size());
    cluster.getRecords().stream()
        .map(stored -> (Long) stored.values().get("value"))
        .collect(Collectors.groupingBy(value -> value % 7))
        .forEach((_, values) -> assertThat(values).isSorted());
    assertThat(producer.getBufferedBytes()).isZero();
  }

  @Test
  void failsWaitingRecordsWhenItCloses() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.runOnLoop(() -> cluster.fullPartitionIds.addAll(List.of(100L, 101L, 102L)));
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    for (int value = 0; value < 20_000; value++) {
      receipts.add(producer.send(Map.of("meter", "m", "value", value)));
    }
    producer.close();
    producer.flush().join();
    assertThat(receipts).allMatch(receipt -> receipt.state() == State.FAILED);
    assertFailure(receipts.getLast(), Code.CLOSED, "closed");
  }

  /** The producer's lock keeps its timer from splitting the records into several batches. */
  private static List<CompletableFuture<Receipt>> sendTogether(
      Producer producer, List<Map<String, ?>> records) {
    synchronized (producer) {
      return records.stream().map(producer::send).toList();
    }
  }

  @Test
  void refusesAnUnpairedSurrogate() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    producer.send(Map.of("meter", "m\uD83D\uDE00", "value", 1)).join();
    assertFailure(
        producer.send(Map.of("meter", "m\uD83D", "value", 1)), Code.INVALID_RECORDS, "surrogate");
  }

  @Test
  void usesAnAddedFieldWithoutTheControlPlane() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    producer.send(Map.of("meter", "m", "value", 1)).join();
    cluster.runOnLoop(() -> cluster.controlAvailable = false);
    cluster.changeSchema(METER, VALUE, new Field("site", FieldType.STRING, true));
    producer.send(Map.of("meter", "m", "value", 2, "site", "east")).join();
    assertThat(cluster.getRecords().getLast().values()).containsEntry("site", "east");
    assertFailure(
        producer.send(Map.of("meter", "m", "value", 3, "zone", "a")), Code.INVALID_RECORDS, "zone");
  }

  /** An I/O thread cannot wait for a layout, and the ingestor would read an int as seconds. */
  @Test
  void readsALongAsNanosecondsInATimestampThatNoLayoutHasConfirmed() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.runOnLoop(() -> cluster.fullPartitionIds.addAll(List.of(100L, 101L, 102L)));
    CompletableFuture<Receipt> second =
        producer
            .send(Map.of("meter", "m", "value", 1))
            .thenCompose(_ -> {
              cluster.changeSchema(METER, VALUE, new Field("time", FieldType.TIMESTAMP, true));
              return producer.send(Map.of("meter", "m", "value", 2, "time", 1_700_000_000L));
            });
    cluster.runOnLoop(cluster.fullPartitionIds::clear);
    second.join();
    assertThat(cluster.getRecords().getLast().values()).containsEntry("time", 1_700_000_000L);
  }

  @Test
  void usesAnAddedFieldOnAnIoThread() {
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.runOnLoop(() -> cluster.fullPartitionIds.addAll(List.of(100L, 101L, 102L)));
    CompletableFuture<Receipt> second =
        producer
            .send(Map.of("meter", "m", "value", 1))
            .thenCompose(_ -> {
              cluster.changeSchema(
                  METER,
                  VALUE,
                  new Field("voltage", FieldType.DOUBLE, true),
                  new Field("note", FieldType.STRING, true));
              Map<String, Object> record =
                  new HashMap<>(Map.of("meter", "m", "value", 2, "voltage", 230));
              record.put("note", null);
              return producer.send(record);
            });
    cluster.runOnLoop(cluster.fullPartitionIds::clear);
    second.join();
    assertThat(cluster.getRecords().getLast().values()).containsEntry("voltage", 230.0);
  }

  @Test
  void splitsABatchThatExceedsTheFrameLimit() {
    List<List<Object>> rows =
        IntStream.range(0, 20)
            .mapToObj(i -> List.<Object>of("m".repeat(1 << 20), (long) i))
            .toList();
    nextValue = rows.size();
    outcomes.add(
        openProducer(ProducerOptions.DEFAULT).sendBatch(Batch.fromRows(TestCluster.SCHEMA, rows)));
    assertAppendedOnceInOrder();
  }

  @Test
  void blocksSendersAtTheBufferLimitUntilThePartitionsAccept() throws InterruptedException {
    cluster.runOnLoop(() -> cluster.fullPartitionIds.addAll(List.of(100L, 101L, 102L)));
    Producer producer = openProducer(new ProducerOptions("binary", 8192));
    Thread sender = Thread.ofPlatform().start(() -> sendBatches(producer, 100));
    await().until(() -> sender.getState() == Thread.State.WAITING && producer.getRetryCount() > 3);
    assertThat(producer.getBufferedBytes()).isLessThan(10_000);
    cluster.runOnLoop(cluster.fullPartitionIds::clear);
    sender.join();
    assertAppendedOnceInOrder();
  }

  @Test
  void failsUnacknowledgedSendsOnClose() {
    cluster.runOnLoop(() -> cluster.fullPartitionIds.addAll(List.of(100L, 101L, 102L)));
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    CompletableFuture<Receipt> before = producer.send(Map.of("meter", "m", "value", 1));
    client.close();
    assertFailure(before, Code.CLOSED, "closed");
    assertFailure(producer.send(Map.of("meter", "m", "value", 2)), Code.CLOSED, "closed");
  }

  @Test
  void reportsAWrongTokenAndAMissingOrRecreatedIngestor() {
    try (PenstockClient stranger =
        new PenstockClient(ClientOptions.of(cluster.getClientOptions().servers(), "wrong"))) {
      assertFailure(
          stranger.openProducer(TestCluster.INGESTOR, ProducerOptions.DEFAULT),
          Code.UNAUTHORIZED,
          "token");
    }
    assertFailure(
        client.openProducer("north.absent", ProducerOptions.DEFAULT),
        Code.INGESTOR_NOT_FOUND,
        "north.absent");
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.runOnLoop(() -> cluster.firstPartitionId = 200);
    assertFailure(
        producer.send(Map.of("meter", "m", "value", 1)), Code.INGESTOR_NOT_FOUND, "created again");
  }

  @Test
  void keepsTheOrderOfSmallPayloadsThatExpandBeyondTheInlineLimit() {
    List<Field> fields = new ArrayList<>(List.of(METER, VALUE));
    IntStream.range(0, 1_000).forEach(i -> fields.add(new Field("f" + i, FieldType.INT, true)));
    Producer producer = openProducer(ProducerOptions.DEFAULT);
    cluster.changeSchema(fields.toArray(Field[]::new));
    List<List<Object>> rows = new ArrayList<>();
    for (; nextValue < 300; nextValue++) {
      rows.add(List.of("m1", nextValue));
    }
    outcomes.add(producer.sendBatch(Batch.fromRows(TestCluster.SCHEMA, rows)));
    sendBatches(producer, 3);
    assertAppendedOnceInOrder();
  }

  @Test
  void servesHundredsOfProducersOnOneThread() {
    List<CompletableFuture<Receipt>> receipts =
        IntStream.range(0, 200)
            .mapToObj(i ->
                client
                    .openProducer(TestCluster.INGESTOR, ProducerOptions.DEFAULT)
                    .thenCompose(producer -> producer.send(Map.of("meter", "m" + i, "value", i))))
            .toList();
    assertThat(receipts.stream().map(receipt -> receipt.join().id()).distinct()).hasSize(200);
  }

  private Producer openProducer(ProducerOptions options) {
    return client.openProducer(TestCluster.INGESTOR, options).join();
  }

  @Test
  void acceptsLargeRequestsWhileOtherProducersStopInTheMiddleOfTheirs() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (InetSocketAddress server : cluster.getClientOptions().servers()) {
        for (int i = 0; i < 3; i++) {
          sockets.add(startLargeFrame(server));
        }
      }
      List<List<Object>> rows = new ArrayList<>();
      for (; nextValue < 40; nextValue++) {
        rows.add(List.of(nextValue + "m".repeat(16 << 10), nextValue));
      }
      outcomes.add(
          openProducer(ProducerOptions.DEFAULT)
              .sendBatch(Batch.fromRows(TestCluster.SCHEMA, rows)));
      assertAppendedOnceInOrder();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Sends the length of a frame that fills the receive window, and none of its bytes. */
  private static Socket startLargeFrame(InetSocketAddress server) throws IOException {
    Socket socket = new Socket(server.getHostString(), server.getPort());
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    ByteBuf hello =
        FrameCodec.encodeFrame(
            ByteBufAllocator.DEFAULT,
            new Frame.Hello(Frame.VERSION, TestCluster.TOKEN, TestCluster.INGESTOR, "stalled"));
    hello.readBytes(output, hello.readableBytes()).release();
    output.writeInt(4 << 20);
    return socket;
  }

  private void sendBatches(Producer producer, int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      List<List<Object>> rows = new ArrayList<>();
      for (int row = 0; row < 10; row++, nextValue++) {
        rows.add(List.of("m" + nextValue % 17, nextValue));
      }
      outcomes.add(producer.sendBatch(Batch.fromRows(TestCluster.SCHEMA, rows)));
    }
  }

  private void assertAppendedOnceInOrder() {
    List<String> ids =
        outcomes.stream()
            .map(CompletableFuture::join)
            .flatMap(
                receipts -> IntStream.range(0, receipts.getRowCount()).mapToObj(receipts::getId))
            .toList();
    List<TestCluster.Stored> stored = cluster.getRecords();
    assertThat(stored).hasSize((int) nextValue);
    Map<Object, Long> lastValueByKey = new HashMap<>();
    for (TestCluster.Stored record : stored) {
      long value = (Long) record.values().get("value");
      assertThat(ids.get((int) value)).isEqualTo(record.id());
      assertThat(value)
          .isGreaterThan(lastValueByKey.getOrDefault(record.values().get("meter"), -1L));
      lastValueByKey.put(record.values().get("meter"), value);
    }
  }

  private static void assertFailure(CompletableFuture<?> outcome, Code code, String text) {
    assertThatThrownBy(outcome::join)
        .cause()
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            PenstockException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }
}
