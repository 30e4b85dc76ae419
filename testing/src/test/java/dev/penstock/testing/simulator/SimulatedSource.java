package dev.penstock.testing.simulator;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.graph.FlowNode;
import dev.penstock.testing.simulator.RunHistory.Reading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A pipelined producer for one partition. It finds the primary by trying servers at random, so it
 * also reaches superseded primaries.
 */
final class SimulatedSource {
  private static final int MAX_IN_FLIGHT_COUNT = 3;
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

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final int ingestorIndex;
  private final long partitionId;
  private final TreeMap<Long, List<Reading>> inFlight = new TreeMap<>();
  private int remainingRequestCount;
  private long nextSequence;
  private long nextReadingSequence;
  private String server;
  private long attempt;
  private long lastProgressNanos;

  SimulatedSource(SimulatedCluster cluster, int ingestorIndex, long partitionId, int requestCount) {
    this.cluster = cluster;
    this.random = cluster.simulation.getRandom();
    this.ingestorIndex = ingestorIndex;
    this.partitionId = partitionId;
    remainingRequestCount = requestCount;
    server = cluster.pickDataServer();
    runTick();
  }

  boolean isFinished() {
    return remainingRequestCount == 0 && inFlight.isEmpty();
  }

  /** Sends only a few more requests. */
  void finishSoon() {
    remainingRequestCount = Math.min(remainingRequestCount, 3);
  }

  private void runTick() {
    long nowNanos = cluster.simulation.getNowNanos();
    if (inFlight.isEmpty()) {
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > TIMEOUT_NANOS) {
      switchServer();
    }
    if (remainingRequestCount > 0 && inFlight.size() < MAX_IN_FLIGHT_COUNT) {
      remainingRequestCount--;
      List<Reading> readings = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        String key =
            "k"
                + ingestorIndex
                + "-"
                + partitionId % FlowNode.MAX_PARTITION_COUNT
                + "-"
                + random.nextInt(KEY_COUNT);
        readings.add(
            new Reading(
                ingestorIndex, key, nextReadingSequence++, random.nextInt(1, 200), nowNanos));
      }
      cluster.history.readings.addAll(readings);
      inFlight.put(nextSequence, readings);
      sendRequest(nextSequence++);
    }
    if (!isFinished()) {
      cluster.simulation.schedule(
          Duration.ofMillis(random.nextInt(3) == 0 ? random.nextInt(150) : random.nextInt(4)),
          this::runTick);
    }
  }

  private void switchServer() {
    attempt++;
    server = cluster.pickDataServer();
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
                        "x".repeat(r.value % 3 == 0 ? cluster.maxPaddingLength : 0)))
                .toList());
    AppendRequest request =
        new AppendRequest(partitionId, "source", sequence, sequence - 1, sequence, batch);
    long sentAttempt = attempt;
    cluster.runOn(
        server,
        member ->
            member
                .dataPlane()
                .getPartitions()
                .append(request, result -> onResult(sequence, readings, sentAttempt, result)));
  }

  private void onResult(
      long sequence, List<Reading> readings, long sentAttempt, AppendResult result) {
    switch (result) {
      case AppendResult.Accepted accepted -> {
        for (int row = 0; row < readings.size(); row++) {
          Reading reading = readings.get(row);
          String id = Origin.getIdPrefix(partitionId) + (accepted.firstRecordNumber() + row);
          if (!reading.id.isEmpty()
              && (!reading.id.equals(id) || reading.revision != accepted.revision())) {
            throw new AssertionError(
                "P4: a retry got another receipt: first=" + reading.id + ", second=" + id);
          }
          reading.id = id;
          reading.revision = accepted.revision();
        }
        // Some answers are lost, so that the request is retried.
        if (random.nextInt(40) > 0 && !inFlight.isEmpty() && inFlight.firstKey() == sequence) {
          inFlight.remove(sequence);
          lastProgressNanos = cluster.simulation.getNowNanos();
        }
      }
      case AppendResult.AcceptedShares _ ->
          throw new AssertionError("The request has no other shares: " + result);
      case AppendResult.Refused refused -> {
        boolean isRetryable =
            List.of(
                    Reason.NOT_PRIMARY,
                    Reason.INTERRUPTED,
                    Reason.BACKPRESSURE,
                    Reason.MISSING_PREDECESSOR)
                .contains(refused.reason());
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
