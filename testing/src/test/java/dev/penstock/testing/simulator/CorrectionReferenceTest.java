package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.reference.ReferenceSteps;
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
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares the correcting steps with the reference evaluator, on random reads and batches. */
class CorrectionReferenceTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("key", FieldType.INT, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("value", FieldType.INT, false));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'resample': {'time': 'time', 'every': '4s', 'counter': 'value', 'as': 'wh'}}",
        "{'resample': {'time': 'time', 'every': '4s', 'counter': 'value', 'as': 'wh', 'correctFor': '10s'}}",
        "{'resample': {'time': 'time', 'every': '1s', 'counter': 'value', 'as': 'wh', 'correctFor': '1d'}}",
        "{'resample': {'time': 'time', 'every': '4s', 'counter': 'value', 'as': 'wh', 'rollover': 1000000000000, 'correctFor': '150s'}}",
        "{'resample': {'time': 'time', 'every': '9s', 'counter': 'value', 'as': 'wh', 'rollover': 999000000000, 'correctFor': '150s'}}, {'set': {'failure': '1 / (wh % 50)'}}",
        "{'window': {'time': 'time', 'size': '10s', 'correctFor': '95s', 'aggregates': {'total': {'sum': 'value'}, 'peak': {'max': 'value'}, 'kinds': {'countDistinct': 'value % 7'}}}}"
      })
  void givesTheOutputsOfTheReferenceEvaluator(String steps) {
    JsonNode definition =
        JsonMapper.shared().readTree(("{'steps': [" + steps + "]}").replace('\'', '"'));
    Junction junction = new JunctionCompiler().compile(definition, SCHEMA);
    int outputCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      ReferenceSteps reference = new ReferenceSteps(definition, _ -> "");
      StateStore store = StateStore.create();
      int maxStepSeconds = 2 << random.nextInt(6);
      long newestSeconds = 1000;
      for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
        List<List<Object>> rows = new ArrayList<>();
        for (int rowCount = random.nextInt(1, 16); rows.size() < rowCount; ) {
          newestSeconds += random.nextInt(maxStepSeconds);
          long seconds =
              newestSeconds - (random.nextBoolean() ? 0 : random.nextInt(2 << random.nextInt(8)));
          rows.add(
              List.of(
                  random.nextLong(2),
                  TimeUnit.SECONDS.toNanos(seconds),
                  random.nextLong(1_000_000_000_000L)));
        }
        rows.add(rows.getFirst());
        Batch input = Batch.fromRows(SCHEMA, rows);
        Batch output =
            junction
                .process(
                    Records.of(
                        new Origin(1, 0, 1, TimeUnit.DAYS.toNanos(1)),
                        input,
                        input.columns().getFirst()),
                    new Junction.StateContext(store, 1, 1))
                .records()
                .batch();
        store.drainDelta();

        assertThat(describeRows(output))
            .as("seed=%d, batchIndex=%d", seed, batchIndex)
            .isEqualTo(
                describeRows(input).stream()
                    .flatMap(row -> reference.processRecord(row.get("key"), row).stream())
                    .toList());
        outputCount += output.rowCount();
      }
      store.close();
    }
    assertThat(outputCount).isGreaterThan(10_000);
  }

  private static List<Map<String, Object>> describeRows(Batch batch) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      rows.add(new TreeMap<>());
      for (int column = 0; column < batch.schema().size(); column++) {
        rows.getLast().put(batch.schema().getField(column).name(), batch.getValue(row, column));
      }
    }
    return rows;
  }
}
