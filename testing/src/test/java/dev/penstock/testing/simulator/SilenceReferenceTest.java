package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.penstock.bench.reference.ReferenceSilence;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Holder;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.InputLineage;
import dev.penstock.operator.Junction;
import dev.penstock.operator.Outage;
import dev.penstock.operator.RestoreContext;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.step.JunctionCompiler;
import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares {@code silence} with the reference evaluator, on random ingest times and batches. */
class SilenceReferenceTest {
  private static final int KEY_COUNT = 6;
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final Schema SCHEMA =
      Schema.of(new Field("key", FieldType.INT, false), new Field("index", FieldType.INT, false));

  private final JsonNode definition =
      JsonMapper.shared().readTree("{\"steps\": [{\"silence\": {\"after\": \"5s\"}}]}");
  private final Junction junction = new JunctionCompiler().compile(definition, SCHEMA);

  @Test
  void givesTheOutputsOfTheReferenceEvaluator() {
    RandomGenerator random = new SplittableRandom(1);
    StateStore store = StateStore.create();
    ListMultimap<Long, Long> timesByKey = ArrayListMultimap.create();
    ListMultimap<Object, ReferenceSilence.Event> eventsByKey = ArrayListMultimap.create();
    long nowNanos = 0;
    for (int batchIndex = 0; batchIndex < 2000; batchIndex++) {
      nowNanos += TimeUnit.SECONDS.toNanos(random.nextInt(4));
      List<List<Object>> rows = new ArrayList<>();
      for (long key : random.longs(random.nextInt(1, 5), 0, KEY_COUNT).toArray()) {
        rows.add(List.of(key, (long) timesByKey.get(key).size()));
        timesByKey.put(key, nowNanos);
      }
      Batch input = Batch.fromRows(SCHEMA, rows);
      Junction.Output output =
          junction.process(
              Records.of(new Origin(1, 0, 1, nowNanos), input, input.columns().getFirst()),
              new Junction.StateContext(store, 1, 1));
      store.drainDelta();
      addEvents(output, eventsByKey);
    }
    store.close();

    checkEvents(eventsByKey, timesByKey, nowNanos);
  }

  /**
   * The partition has outages of its own, and learns late of those of the ingestor's other
   * partitions. The reference gets the time outside both.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void countsOnlyTheTimeInWhichEveryPartitionWasAvailable(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Holder holder = Objects.requireNonNull(junction.getHolder());
    StateStore store = StateStore.create();
    ListMultimap<Long, Long> timesByKey = ArrayListMultimap.create();
    ListMultimap<Object, ReferenceSilence.Event> eventsByKey = ArrayListMultimap.create();
    Deque<InputAvailability> readings = new ArrayDeque<>();
    InputAvailability reading = new InputAvailability(0, _ -> true, List.of(), 0);
    List<Outage> otherOutages = new ArrayList<>();
    long ownOutageEnd = 100;
    long otherOutageEnd = 0;
    long observedNanos = 0;
    for (long second = 100; second < 2000; second++) {
      boolean hasLoad = second < 1900;
      observedNanos += second > Math.max(ownOutageEnd, otherOutageEnd) ? SECOND : 0;
      if (second > otherOutageEnd) {
        readings.add(
            new InputAvailability(0, _ -> true, List.copyOf(otherOutages), second * SECOND));
        if (hasLoad && random.nextInt(50) == 0) {
          otherOutageEnd = second + random.nextInt(4, 20);
          otherOutages.add(new Outage(second * SECOND, otherOutageEnd * SECOND));
        }
      }
      if (second < ownOutageEnd) {
        continue;
      }
      List<List<Object>> rows = new ArrayList<>();
      for (long key = 0; key < KEY_COUNT; key++) {
        if (hasLoad && random.nextInt(5) == 0) {
          rows.add(List.of(key, (long) timesByKey.get(key).size()));
          timesByKey.put(key, observedNanos);
        }
      }
      Origin origin = new Origin(1, 0, 1, second * SECOND);
      Holder.SweepRequest request = new Holder.SweepRequest(origin, 1000, true);
      while (!readings.isEmpty() && (!hasLoad || second % 40 > 25)) {
        reading = readings.remove();
        addEvents(holder.emitDue(request, createContext(store, reading), 1000), eventsByKey);
      }
      Batch batch = Batch.fromRows(SCHEMA, rows);
      Records input = Records.of(origin, batch, batch.columns().getFirst());
      addEvents(holder.processRecords(input, createContext(store, reading)), eventsByKey);
      store.drainDelta();
      if (hasLoad && random.nextInt(50) == 0) {
        ownOutageEnd = second + random.nextInt(4, 20);
      }
    }
    store.close();

    checkEvents(eventsByKey, timesByKey, observedNanos);
  }

  /**
   * The cluster derives the outages: all servers stop, or the other partition is full. Their bounds
   * are inexact, so each gap of a key is far from {@code after}, and most outages exceed that.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void countsOnlyTheTimeOutsideTheOutagesThatTheClusterRecords(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ScriptedCluster cluster = new ScriptedCluster(seed);
    cluster.applyChange(
        List.of(
            createNode(
                "p.in",
                "data-1",
                ScriptedCluster.INGESTOR + ", 'partitions': 2, 'maxBacklog': '1MiB'"),
            createNode(
                "p.silence",
                "data-2",
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'silence': {'after': '10s'}}]"),
            createNode(
                "p.out",
                "data-3",
                "'kind': 'emitter', 'inputs': ['silence:silent', 'silence:restored'], 'sink': {'destination': 1}"),
            createNode(
                "p.raw",
                "data-3",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 2}")));
    List<String> keys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> FeederCluster.findMeter(2 * index, 2 * KEY_COUNT))
            .toList();
    ListMultimap<String, Long> timesByKey = ArrayListMultimap.create();
    long[] nextSeconds = new long[KEY_COUNT];
    for (long second = 0; second < 120; second++) {
      List<List<Object>> rows = new ArrayList<>();
      for (int index = 0; index < KEY_COUNT && second < 100; index++) {
        if (nextSeconds[index] == second) {
          rows.add(List.of(keys.get(index), (long) timesByKey.get(keys.get(index)).size()));
          timesByKey.put(keys.get(index), second * SECOND);
          nextSeconds[index] +=
              random.nextInt(4) == 0 ? random.nextInt(16, 20) : random.nextInt(1, 4);
        }
      }
      cluster.submitBatch(cluster.getNode("p.in"), Batch.fromRows(ScriptedCluster.SCHEMA, rows));
      cluster.simulation.runFor(Duration.ofSeconds(1));
      if (second % 20 == 10 && second < 100) {
        Duration outage = Duration.ofSeconds(random.nextInt(8, 30));
        if (random.nextBoolean()) {
          cluster.simulation.getServers().forEach(SimulatedServer::kill);
          cluster.simulation.runFor(outage);
          cluster.simulation.startAll();
          cluster.simulation.runFor(Duration.ofSeconds(3));
        } else {
          cluster.setPaused("p.raw", true);
          cluster.submitBatch(
              cluster.getNode("p.in"),
              1,
              ScriptedCluster.createBatch(List.of("x".repeat(2 << 20))));
          cluster.simulation.runFor(outage);
          cluster.setPaused("p.raw", false);
        }
      }
    }

    for (String key : keys) {
      assertThat(
              cluster.getOutputs().stream()
                  .filter(
                      output -> output.destination() == 1 && key.equals(output.fields().get("key")))
                  .map(output ->
                      new ReferenceSilence.Event(
                          output.fields().get("silent").equals(true) ? "silent" : "restored",
                          Math.toIntExact((Long) output.fields().get("time"))))
                  .distinct())
          .containsExactlyElementsOf(
              ReferenceSilence.listEvents(
                  JsonMapper.shared().readTree("{\"after\": \"10s\"}"),
                  timesByKey.get(key),
                  120 * SECOND));
    }
  }

  private static Junction.StateContext createContext(
      StateStore store, InputAvailability availability) {
    return new Junction.StateContext(
        store,
        1,
        1,
        0,
        _ -> false,
        Set.of(1L),
        Long.MAX_VALUE,
        9,
        InputLineage.NONE,
        availability,
        RestoreContext.NONE,
        List.of());
  }

  private void addEvents(
      Holder.Emission emission, ListMultimap<Object, ReferenceSilence.Event> eventsByKey) {
    emission.runs().forEach(run -> addEvents(run, eventsByKey));
  }

  private void addEvents(
      Junction.Output output, ListMultimap<Object, ReferenceSilence.Event> eventsByKey) {
    Batch batch = output.records().batch();
    for (int row = 0; row < batch.rowCount(); row++) {
      eventsByKey.put(
          Objects.requireNonNull(batch.getValue(row, 0)),
          new ReferenceSilence.Event(
              junction.getRouteNames().get(Objects.requireNonNull(output.routes())[row]),
              Math.toIntExact((Long) Objects.requireNonNull(batch.getValue(row, 1)))));
    }
  }

  private void checkEvents(
      ListMultimap<Object, ReferenceSilence.Event> eventsByKey,
      ListMultimap<Long, Long> timesByKey,
      long nowNanos) {
    for (long key = 0; key < KEY_COUNT; key++) {
      assertThat(eventsByKey.get(key))
          .isNotEmpty()
          .isEqualTo(
              ReferenceSilence.listEvents(
                  definition.at("/steps/0/silence"), timesByKey.get(key), nowNanos));
    }
  }
}
