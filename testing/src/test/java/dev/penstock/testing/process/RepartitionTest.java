package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.Producer;
import dev.penstock.client.ProducerOptions;
import dev.penstock.client.Receipt;
import dev.penstock.client.Receipts;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.FrameCodec;
import dev.penstock.client.protocol.Transport;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Schema;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Edits of {@code partitions} while native and HTTP sources send to a stateful pipeline. */
final class RepartitionTest extends ClusterFixture {
  private static final int NATIVE_KEY_COUNT = 40;

  private String pipeline;

  RepartitionTest() {
    super(3, 1);
  }

  @Test
  void keepsOrderIdsAndStateThroughSplitsAndMerges() throws IOException {
    createPipeline(1);
    RetryingSource httpSource = new RetryingSource(cluster, getId("in"), 0);
    List<CompletableFuture<Receipt>> receipts = Collections.synchronizedList(new ArrayList<>());
    try (PenstockClient client = new PenstockClient(ClientOptions.of(cluster.readFile()));
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      Producer producer = client.openProducer(getId("in"), ProducerOptions.DEFAULT).join();
      var _ =
          timer.scheduleWithFixedDelay(
              () -> sendReadings(producer, receipts), 0, 5, TimeUnit.MILLISECONDS);
      waitForProgress(httpSource, receipts);
      Change split = putIngestor(createChange(), 8);
      split.commit();
      waitForProgress(httpSource, receipts);
      split.waitUntilRetired();
      assertThat(cluster.getNode(getId("out")).path("instances")).hasSize(8);
      assertThat(cluster.getNode(getId("count")).path("instances")).hasSize(8);

      sink.setMode(getId("out"), RecordingSink.Mode.STALL);
      putIngestor(createChange(), 3).commit();
      String victim = cluster.getPrimary(getId("in"));
      cluster.killServer(victim);
      putIngestor(createChange(), 2).commit();
      waitForProgress(httpSource, receipts);
      cluster.restartServer(victim);
      sink.acceptAll();
      timer.close();
      producer.flush().join();
      assertThat(producer.getLayout().partitionCount()).isEqualTo(2);
    } finally {
      httpSource.finish();
      httpSource.cancel();
    }

    List<RetryingSource.Reading> readings = new ArrayList<>(httpSource.getReadings());
    for (int i = 0; i < receipts.size(); i++) {
      Receipt receipt = receipts.get(i).join();
      readings.add(
          new RetryingSource.Reading(
              receipt.id(),
              receipt.revision(),
              "n" + i % NATIVE_KEY_COUNT,
              i / NATIVE_KEY_COUNT + 1L));
    }
    assertDeliveries(readings);
    waitUntil(
        "the idle instances are removed",
        () -> cluster.getNode(getId("out")).path("instances").size() == 2);
  }

  @Test
  void answersRequestsToAClosedPartitionAfterItsLogIsDeleted() throws IOException {
    createPipeline(2);
    ClusterFile file = cluster.readFile();
    InetSocketAddress server = Transport.parseAddress(file.getServer("data-1").nativeAddress());
    try (Socket socket = new Socket(server.getHostString(), server.getPort())) {
      Frame hello = new Frame.Hello(Frame.VERSION, file.token(), getId("in"), "old");
      Frame.Layout layout = (Frame.Layout) exchangeFrames(socket, hello);
      Batch key =
          Batch.fromRows(Schema.of(layout.schema().getField(0)), List.of(List.<Object>of("k")));
      long partitionId =
          layout.firstPartitionId() + Keys.selectPartition(key.columns().getFirst(), 0, 2);
      Frame.Accepted receipt =
          (Frame.Accepted) exchangeFrames(socket, createAppend(partitionId, 1));

      for (int partitionCount : List.of(5, 3)) {
        Change change = putIngestor(createChange(), partitionCount);
        change.commit();
        change.waitUntilRetired();
      }

      assertThat(exchangeFrames(socket, createAppend(partitionId, 1))).isEqualTo(receipt);
      assertThat(exchangeFrames(socket, createAppend(partitionId, 2)))
          .isInstanceOfSatisfying(
              Frame.Refused.class,
              refused -> assertThat(refused.status()).isEqualTo(Frame.Status.PARTITION_CLOSED));
      String id = Origin.getIdPrefix(partitionId) + receipt.firstRecordNumber();
      assertDeliveries(List.of(new RetryingSource.Reading(id, receipt.revision(), "k", 1)));
    }
  }

  @Test
  void acceptsRecordsForNewPartitionsWithoutAControlServer() throws IOException {
    createPipeline(1);
    Change split = putIngestor(createChange(), 2);
    split.commit();
    split.waitUntilRetired();
    cluster.killServer("control-1");

    long sequence = 0;
    for (String server : cluster.listServers("data")) {
      String reading =
          "{\"key\": \"k\", \"sequence\": %d, \"padding\": \"\"}".formatted(++sequence);
      HttpResponse<String> response =
          cluster.sendWithRetries(
              cluster.createIngestRequest(server, getId("in"), sequence, reading));
      assertThat(response.statusCode()).as("%s: %s", server, response.body()).isEqualTo(200);
    }
  }

  @Test
  void replaysDeadLettersOfFormerPartitions() throws IOException {
    pipeline = allocatePipelineName();
    String junction = "kind: junction, inputs: [in], steps: [{set: {total: %s}}]";
    putIngestor(createChange(), 2)
        .putNode(getId("divide"), junction.formatted("1 / (sequence - 1)"))
        .putNode(getId("out"), formatEmitter("divide", getId("out"), "json"))
        .commit();
    Receipt receipt;
    try (PenstockClient client = new PenstockClient(ClientOptions.of(cluster.readFile()))) {
      receipt =
          client
              .openProducer(getId("in"), ProducerOptions.DEFAULT)
              .join()
              .send(Map.of("key", "k", "sequence", 1, "padding", ""))
              .join();
    }
    Change change =
        putIngestor(createChange(), 3).putNode(getId("divide"), junction.formatted("sequence"));
    change.commit();
    change.waitUntilRetired();

    cluster.runConfirmed("dead-letters replay " + getId("divide"));

    waitUntil("the record is replayed", () -> sink.countDistinctIds(getId("out")) == 1);
    assertThat(sink.getRows(getId("out")).getFirst().fields()).containsEntry("_id", receipt.id());
  }

  private void createPipeline(int partitionCount) {
    pipeline = allocatePipelineName();
    putIngestor(createChange(), partitionCount)
        .putNode(
            getId("count"),
            "kind: junction, inputs: [in], steps: [{state: {total: {initial: 0, update: state.total + 1}}}, {set: {total: state.total}}]")
        .putNode(getId("out"), formatEmitter("count", getId("out"), "json"))
        .commit();
  }

  private Change putIngestor(Change change, int partitionCount) {
    return change.putNode(
        getId("in"),
        "kind: ingestor, key: key, schema: {key: string, sequence: int, padding: string}, partitions: "
            + partitionCount);
  }

  private String getId(String node) {
    return pipeline + "." + node;
  }

  /** Checks that each key's first deliveries are its readings in order, each counted once. */
  private void assertDeliveries(List<RetryingSource.Reading> readings) {
    waitUntil(
        "every reading is delivered", () -> sink.countDistinctIds(getId("out")) >= readings.size());
    List<Map<String, String>> expected =
        readings.stream()
            .sorted(Comparator.comparing(RetryingSource.Reading::key))
            .map(reading ->
                Map.of(
                    "_id",
                    reading.id(),
                    "_revision",
                    Long.toString(reading.revision()),
                    "key",
                    reading.key(),
                    "sequence",
                    Long.toString(reading.sequence()),
                    "total",
                    Long.toString(reading.sequence())))
            .toList();
    assertThat(
            sink.getRows(getId("out")).stream()
                .map(RecordingSink.Row::fields)
                .distinct()
                .sorted(Comparator.comparing(fields -> fields.get("key")))
                .toList())
        .isEqualTo(expected);
  }

  private static void sendReadings(Producer producer, List<CompletableFuture<Receipt>> receipts) {
    long sequence = receipts.size() / NATIVE_KEY_COUNT + 1L;
    List<String> keys = IntStream.range(0, NATIVE_KEY_COUNT).mapToObj(key -> "n" + key).toList();
    if (sequence % 3 == 0) {
      keys.forEach(key ->
          receipts.add(producer.send(Map.of("key", key, "sequence", sequence, "padding", ""))));
      return;
    }
    // The encoded records are for the only partition that the ingestor had at first.
    CompletableFuture<Receipts> batch =
        sequence % 3 == 1
            ? producer.sendBatch(
                Batch.fromRows(
                    producer.getLayout().schema(),
                    keys.stream().map(key -> List.<Object>of(key, sequence, "")).toList()))
            : producer.sendEncoded(0, "json", encodeReadings(keys, sequence));
    IntStream.range(0, NATIVE_KEY_COUNT)
        .forEach(row ->
            receipts.add(
                batch.thenApply(all -> new Receipt(all.getId(row), all.getRevision(row)))));
  }

  private static byte[] encodeReadings(List<String> keys, long sequence) {
    return keys.stream()
        .map(key -> "{\"key\":\"%s\",\"sequence\":%d,\"padding\":\"\"}\n".formatted(key, sequence))
        .collect(Collectors.joining())
        .getBytes(StandardCharsets.UTF_8);
  }

  private static void waitForProgress(
      RetryingSource httpSource, List<CompletableFuture<Receipt>> receipts) {
    int httpCount = httpSource.getReadings().size();
    int nativeCount = receipts.size();
    waitUntil(
        "both sources have new receipts",
        () ->
            httpSource.getReadings().size() > httpCount + 8
                && receipts.size() > nativeCount
                && receipts.get(nativeCount).isDone());
  }

  private static Frame createAppend(long partitionId, long sequence) {

    return new Frame.Append(
        partitionId,
        sequence,
        -1,
        0,
        "json",
        ByteBuffer.wrap(encodeReadings(List.of("k"), sequence)));
  }

  /** Sends {@code request} and returns the answer. A layout can also arrive unasked. */
  private static Frame exchangeFrames(Socket socket, Frame request) throws IOException {
    ByteBuf encoded = FrameCodec.encodeFrame(ByteBufAllocator.DEFAULT, request);
    encoded.readBytes(socket.getOutputStream(), encoded.readableBytes()).release();
    DataInputStream input = new DataInputStream(socket.getInputStream());
    Frame answer;
    do {
      answer = FrameCodec.decodeFrame(ByteBuffer.wrap(input.readNBytes(input.readInt())));
    } while (request instanceof Frame.Append && answer instanceof Frame.Layout);
    return answer;
  }
}
