package dev.penstock.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Feeds numbered records to a sink connection, and checks what the sink received. */
final class SinkFixture implements AutoCloseable {
  static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false), new Field("value", FieldType.INT, false));
  private static final int KEY_COUNT = 50;

  final ConnectorRegistry registry;
  final List<String> bodies = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<List<RecordFailure>>> outcomes = new ArrayList<>();
  private long recordCount;

  SinkFixture(Path secretsDirectory) {
    this(secretsDirectory, ConnectorBudget.createForProcess());
  }

  SinkFixture(Path secretsDirectory, ConnectorBudget budget) {
    registry =
        new ConnectorRegistry(new SecretResolver("PENSTOCK_SECRET_", secretsDirectory), budget);
  }

  /** Parses JSON that is written with single quotes. */
  static JsonNode parseJson(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }

  SinkConnection openSink(String json) {
    return openSink("north.billing", json);
  }

  SinkConnection openSink(String nodeId, String json) {
    assertThat(registry.validateEmitter(parseJson("{'sink':" + json + "}"), SCHEMA)).isEmpty();
    return registry.openSink(nodeId, parseJson(json));
  }

  CompletableFuture<List<RecordFailure>> sendRecords(
      SinkConnection sink, int count, String format, boolean isolateRejected) {
    Origin origin = new Origin(7, recordCount, 3, 0);
    List<List<Object>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++, recordCount++) {
      rows.add(List.of("m" + recordCount % KEY_COUNT, recordCount));
    }
    Batch batch = Batch.fromRows(SCHEMA, rows);
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    sink.send(
        new SinkConnection.Delivery(
            Records.of(origin, batch, batch.columns().getFirst()),
            format,
            isolateRejected,
            outcome::complete));
    outcomes.add(outcome);
    return outcome;
  }

  List<RecordFailure> waitForOutcomes() {
    return outcomes.stream().flatMap(outcome -> outcome.join().stream()).toList();
  }

  /** Checks that the JSON bodies hold all but the excluded records, first copies in key order. */
  void assertDeliveredInOrder(Long... excludedValues) {
    waitForOutcomes();
    Set<Long> seen = new HashSet<>();
    long[] lastValueByKey = new long[KEY_COUNT];
    for (String line : String.join("", bodies).lines().toList()) {
      JsonNode record = JsonMapper.shared().readTree(line);
      long value = record.path("value").asLong();
      assertThat(record.path("_id").asString()).isEqualTo("7-" + value);
      if (seen.add(value)) {
        assertThat(value).isGreaterThanOrEqualTo(lastValueByKey[(int) (value % KEY_COUNT)]);
        lastValueByKey[(int) (value % KEY_COUNT)] = value;
      }
    }
    assertThat(seen)
        .hasSize((int) recordCount - excludedValues.length)
        .noneMatch(List.of(excludedValues)::contains);
  }

  @Override
  public void close() {
    registry.close();
  }
}
