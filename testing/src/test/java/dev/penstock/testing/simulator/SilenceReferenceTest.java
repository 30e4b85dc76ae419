package dev.penstock.testing.simulator;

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
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares {@code silence} with the reference evaluator, on random ingest times and batches. */
class SilenceReferenceTest {
  private static final int KEY_COUNT = 6;
  private static final Schema SCHEMA =
      Schema.of(new Field("key", FieldType.INT, false), new Field("index", FieldType.INT, false));

  @Test
  void givesTheOutputsOfTheReferenceEvaluator() {
    JsonNode definition =
        JsonMapper.shared().readTree("{\"steps\": [{\"silence\": {\"after\": \"5s\"}}]}");
    Junction junction = new JunctionCompiler().compile(definition, SCHEMA);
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
      Batch batch = output.records().batch();
      for (int row = 0; row < batch.rowCount(); row++) {
        eventsByKey.put(
            Objects.requireNonNull(batch.getValue(row, 0)),
            new ReferenceSilence.Event(
                junction.getRouteNames().get(Objects.requireNonNull(output.routes())[row]),
                Math.toIntExact((Long) Objects.requireNonNull(batch.getValue(row, 1)))));
      }
    }
    store.close();

    for (long key = 0; key < KEY_COUNT; key++) {
      assertThat(eventsByKey.get(key))
          .isNotEmpty()
          .isEqualTo(
              ReferenceSilence.listEvents(
                  definition.at("/steps/0/silence"), timesByKey.get(key), nowNanos));
    }
  }
}
