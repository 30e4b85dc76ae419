package dev.penstock.testing.simulator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.testing.simulator.RunHistory.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A producer whose keys share one partition under every partition count. It finds the primary by
 * trying servers at random, so it also reaches superseded primaries.
 */
final class SimulatedSource {
  /** Every partition count divides this number. */
  static final int HASH_MODULUS = 6;

  private static final int KEY_COUNT = 3;
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.STRING, false),
          new Field("seq", FieldType.INT, false),
          new Field("value", FieldType.INT, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("path", FieldType.STRING, false),
          new Field("padding", FieldType.STRING, false));

  /**
   * What a source sends.
   *
   * @param inputSeed determines the keys and values, whatever the batching
   * @param isHttp whether it has an HTTP producer id and one request in flight, or pipelines three
   * @param server the primary, if the source knows it and loses no answers; otherwise empty
   */
  record Workload(
      long inputSeed,
      int readingCount,
      IntSupplier batchSizes,
      int maxPaddingLength,
      boolean isHttp,
      String server) {}

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RandomGenerator inputRandom;
  private final Workload workload;
  private final int hashRemainder;
  private final String producerId;
  private final List<String> keys;
  private final TreeMap<Long, List<Reading>> inFlight = new TreeMap<>();
  private List<Reading> lastRequest = List.of();
  private int ingestorIndex;
  private long partitionId;
  private int remainingReadingCount;
  private long firstSequence;
  private long nextSequence;
  private long nextReadingSequence;
  private boolean isSuspended = true;
  private boolean expectsReplacement;
  private String server;
  private long attempt;
  private long lastProgressNanos;

  /** Creates a suspended source whose keys and producer id have {@code hashRemainder}. */
  SimulatedSource(SimulatedCluster cluster, int siteIndex, int hashRemainder, Workload workload) {
    this.cluster = cluster;
    this.hashRemainder = hashRemainder;
    this.workload = workload;
    random = cluster.simulation.getRandom();
    inputRandom = new SplittableRandom(workload.inputSeed());
    producerId =
        findName(
            i -> (workload.isHttp() ? Partitions.HTTP_PRODUCER_PREFIX : "") + "source" + i,
            id -> Partitions.selectVerdictIndex(id, HASH_MODULUS));
    keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(keyIndex ->
                findName(
                    i -> "k" + siteIndex + "-" + i + "-" + keyIndex,
                    SimulatedSource::getHashRemainder))
            .toList();
    remainingReadingCount = workload.readingCount();
    server = pickServer();
    cluster.simulation.schedule(Duration.ZERO, this::runTick);
  }

  /** Starts to send {@code requestCount} requests to an ingestor with one partition. */
  SimulatedSource(SimulatedCluster cluster, int ingestorIndex, long partitionId, int requestCount) {
    this(
        cluster,
        ingestorIndex,
        0,
        new Workload(partitionId, 2 * requestCount, () -> 2, cluster.maxPaddingLength, false, ""));
    resume(ingestorIndex, partitionId, 1, false);
  }

  /** Returns whether every request is answered, and no other follows without {@link #resume}. */
  boolean isFinished() {
    return (isSuspended || remainingReadingCount == 0) && inFlight.isEmpty();
  }

  /** Sends only a few more readings. */
  void finishSoon() {
    remainingReadingCount = Math.min(remainingReadingCount, 8);
  }

  boolean isHttp() {
    return workload.isHttp();
  }

  /** Retries the requests that a deleted ingestor refuses, until {@link #resume}. */
  void expectReplacement() {
    expectsReplacement = true;
  }

  /** Sends no new request. */
  void suspend() {
    isSuspended = true;
  }

  /**
   * Continues at the given ingestor.
   *
   * @param retriesLastRequest whether an HTTP producer acts as if its last answer had been lost
   */
  void resume(int newIngestorIndex, long nodeKey, int partitionCount, boolean retriesLastRequest) {
    long newPartitionId = nodeKey + hashRemainder % partitionCount;
    if (newPartitionId != partitionId) {
      firstSequence = inFlight.isEmpty() ? nextSequence : inFlight.firstKey();
      if (retriesLastRequest
          && workload.isHttp()
          && !lastRequest.isEmpty()
          && newIngestorIndex == ingestorIndex) {
        inFlight.put(nextSequence - 1, lastRequest);
      } else if (inFlight.isEmpty()) {
        lastRequest = List.of();
      }
    }
    ingestorIndex = newIngestorIndex;
    partitionId = newPartitionId;
    isSuspended = false;
    expectsReplacement = false;
  }

  private String findName(IntFunction<String> candidates, ToIntFunction<String> hash) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(candidates)
        .filter(name -> hash.applyAsInt(name) == hashRemainder)
        .findFirst()
        .orElseThrow();
  }

  private static int getHashRemainder(String key) {
    Batch batch = Batch.fromRows(Schema.of(SCHEMA.getField(0)), List.of(List.<Object>of(key)));
    return Keys.selectPartition(batch.columns().getFirst(), 0, HASH_MODULUS);
  }

  private void runTick() {
    long nowNanos = cluster.simulation.getNowNanos();
    if (inFlight.isEmpty()) {
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > TIMEOUT_NANOS) {
      switchServer();
    }
    if (!isSuspended
        && remainingReadingCount > 0
        && inFlight.size() < (workload.isHttp() ? 1 : 3)) {
      List<Reading> readings = new ArrayList<>();
      int count = Math.min(remainingReadingCount, workload.batchSizes().getAsInt());
      remainingReadingCount -= count;
      while (readings.size() < count) {
        String key = keys.get(inputRandom.nextInt(KEY_COUNT));
        long value = inputRandom.nextInt(1, Math.max(200, workload.readingCount() / 5));
        readings.add(new Reading(ingestorIndex, key, nextReadingSequence++, value, nowNanos));
      }
      cluster.history.readings.addAll(readings);
      lastRequest = readings;
      inFlight.put(nextSequence, readings);
      sendRequest(nextSequence++);
    }
    cluster.simulation.schedule(
        Duration.ofMillis(
            isFinished() || random.nextInt(3) == 0 ? random.nextInt(250) : random.nextInt(4)),
        this::runTick);
  }

  private String pickServer() {
    return workload.server().isEmpty() ? cluster.pickDataServer() : workload.server();
  }

  private void switchServer() {
    attempt++;
    server = pickServer();
    lastProgressNanos = cluster.simulation.getNowNanos();
    inFlight.keySet().forEach(this::sendRequest);
  }

  private void sendRequest(long sequence) {
    List<Reading> readings = inFlight.get(sequence);
    Batch batch =
        Batch.fromRows(
            SCHEMA,
            readings.stream()
                .map(r ->
                    List.of(
                        r.key,
                        r.sequence,
                        r.value,
                        TimeUnit.SECONDS.toNanos(r.sequence),
                        "",
                        "x".repeat(r.value % 3 == 0 ? workload.maxPaddingLength() : 0)))
                .toList());
    long previousSequence = workload.isHttp() || sequence == firstSequence ? -1 : sequence - 1;
    AppendRequest request =
        new AppendRequest(partitionId, producerId, sequence, previousSequence, sequence, batch);
    long sentAttempt = attempt;
    cluster.runOn(
        server,
        member ->
            member
                .dataPlane()
                .getPartitions()
                .append(
                    request,
                    result -> {
                      // The answer of a former ingestor says nothing about a retry at its
                      // successor.
                      if (request.partitionId() == partitionId) {
                        onResult(sequence, readings, sentAttempt, result);
                      }
                    }));
  }

  private void onResult(
      long sequence, List<Reading> readings, long sentAttempt, AppendResult result) {
    switch (result) {
      case AppendResult.Accepted accepted -> {
        for (int row = 0; row < readings.size(); row++) {
          Reading reading = readings.get(row);
          String id =
              Origin.getIdPrefix(accepted.partitionId()) + (accepted.firstRecordNumber() + row);
          if (!reading.id.isEmpty()
              && (!reading.id.equals(id) || reading.revision != accepted.revision())) {
            throw new AssertionError(
                "P4: a retry got another receipt: first=" + reading.id + ", second=" + id);
          }
          reading.id = id;
          reading.revision = accepted.revision();
        }
        // Some answers are lost, so that the request is retried.
        if ((random.nextInt(40) > 0 || !workload.server().isEmpty())
            && !inFlight.isEmpty()
            && inFlight.firstKey() == sequence) {
          inFlight.remove(sequence);
          lastProgressNanos = cluster.simulation.getNowNanos();
        }
      }
      case AppendResult.AcceptedShares shares -> {
        // A replaced ingestor with another layout has accepted the request in one partition.
        if (shares.formerLayout() == null || !shares.others().equals(List.of(shares.verdict()))) {
          throw new AssertionError("The request has no other shares: " + result);
        }
        onResult(sequence, readings, sentAttempt, shares.verdict());
      }
      case AppendResult.Refused refused -> {
        boolean isRetryable =
            List.of(
                        Reason.NOT_PRIMARY,
                        Reason.INTERRUPTED,
                        Reason.BACKPRESSURE,
                        Reason.MISSING_PREDECESSOR)
                    .contains(refused.reason())
                || (expectsReplacement && refused.reason() == Reason.INGESTOR_DELETED);
        if (!isRetryable && inFlight.containsKey(sequence)) {
          throw new AssertionError("A valid request was refused: " + refused);
        }
        if (sentAttempt == attempt) {
          long refusedAttempt = ++attempt;
          cluster.simulation.schedule(
              Duration.ofMillis(random.nextInt(1, 20)),
              () -> {
                if (attempt == refusedAttempt) {
                  switchServer();
                }
              });
        }
      }
    }
  }
}
