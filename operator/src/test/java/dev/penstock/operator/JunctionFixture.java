package dev.penstock.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.UndoLog;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs junctions as the engine does, with a follower that applies every delta. */
final class JunctionFixture {
  static final long SECOND = 1_000_000_000L;
  static final JunctionCompiler COMPILER = new JunctionCompiler();
  static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false),
          new Field("time", FieldType.TIMESTAMP, false),
          new Field("value", FieldType.INT, false),
          new Field("kwh", FieldType.DOUBLE, false),
          new Field("status", FieldType.STRING, true));
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(
              JsonReadFeature.ALLOW_UNQUOTED_PROPERTY_NAMES, JsonReadFeature.ALLOW_SINGLE_QUOTES)
          .build();

  final List<RecordFailure> failures = new ArrayList<>();
  Junction junction;
  StateStore store = StateStore.create();
  StateStore follower = StateStore.create();
  long epoch;
  long revision = 1;
  long partitionId = 1;

  /** The partition that is still in the previous epoch, or 0. */
  long laggingPartitionId;

  /** See {@link Junction.StateContext#otherIngestorsNanos}. */
  long otherIngestorsNanos = Long.MAX_VALUE;

  /** The id suffix of each input. */
  String idSuffix = "";

  boolean stopsCalls;
  int stoppedCallCount;
  int maxDeltaBytes;
  long ingestTimeNanos = 1_000_000 * SECOND;
  private long recordNumber;

  JunctionFixture(String definition) {
    junction = compile(definition);
  }

  static JsonNode parseJson(String text) {
    return MAPPER.readTree(text);
  }

  static Junction compile(String definition) {
    return COMPILER.compile(parseJson(definition), SCHEMA);
  }

  /** The reading's kwh is half of its value, and its status is null for a negative value. */
  static List<Object> createReading(String meter, long timeSeconds, long value) {
    return Arrays.asList(
        meter, timeSeconds * SECOND, value, (double) value / 2, value < 0 ? null : "ok");
  }

  /** Returns each output as its id, its route and the values of {@code fields}. */
  List<String> processRows(List<List<Object>> rows, String... fields) {
    Batch batch = Batch.fromRows(SCHEMA, rows);
    Records input =
        Records.of(
            new Origin(partitionId, recordNumber, revision, ingestTimeNanos),
            batch,
            batch.columns().getFirst());
    recordNumber += rows.size();
    return formatOutput(
        runUntilFinished(() ->
            junction.process(
                RecordMerger.appendSuffix(input, idSuffix),
                junction.isStateful() ? createContext() : null)),
        fields);
  }

  List<String> flushWindows(int maxRowCount, String... fields) {
    List<String> lines = new ArrayList<>();
    for (List<String> next; (next = flushNextWindows(maxRowCount, fields)) != null; ) {
      assertThat(next).hasSizeLessThanOrEqualTo(maxRowCount);
      lines.addAll(next);
    }
    return lines;
  }

  /** Runs one step of a flush, and returns null at its end. */
  List<String> flushNextWindows(int maxRowCount, String... fields) {
    Origin origin = new Origin(partitionId, recordNumber, revision, ingestTimeNanos);
    Junction.Output output = junction.flushWindows(origin, "/r", createContext(), maxRowCount);
    return output == null ? null : formatOutput(output, fields);
  }

  /** Stops {@code call} at later and later points, as the engine may, until it finishes. */
  private Junction.Output runUntilFinished(Supplier<Junction.Output> call) {
    for (long maxCost = stopsCalls ? 1000 : Long.MAX_VALUE; ; maxCost *= 2) {
      try {
        return new WorkMeter(_ -> true, maxCost)
            .runMetered(() -> store.runWithUndoLog(new UndoLog(0), call));
      } catch (WorkMeter.StoppedException _) {
        stoppedCallCount++;
      }
    }
  }

  /** Evicts the state that has expired at {@link #ingestTimeNanos}, until a step finds none. */
  void evictExpired() {
    Junction.StateContext context =
        new Junction.StateContext(
            store, 7, epoch, ingestTimeNanos, null, Set.of(), Long.MAX_VALUE, true);
    while (junction.evictExpired(context)) {
      replicateDelta();
    }
  }

  private void replicateDelta() {
    byte[] delta = store.drainDelta();
    maxDeltaBytes = Math.max(maxDeltaBytes, delta.length);
    follower.applyDelta(delta);
  }

  void promoteFollower() {
    StateStore previous = store;
    store = follower;
    follower = previous;
  }

  private Junction.StateContext createContext() {
    return otherIngestorsNanos == Long.MAX_VALUE
        ? new Junction.StateContext(store, 7, epoch)
        : new Junction.StateContext(
            store,
            7,
            epoch,
            otherIngestorsNanos,
            id -> id == laggingPartitionId ? epoch - 1 : epoch,
            Set.of(1L, 2L),
            otherIngestorsNanos,
            true);
  }

  private List<String> formatOutput(Junction.Output output, String... fields) {
    replicateDelta();
    failures.addAll(output.failures());
    Records records = output.records();
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < records.getRowCount(); row++) {
      StringBuilder line =
          new StringBuilder(records.getId(row))
              .append(' ')
              .append(
                  junction.getRouteNames().get(output.routes() == null ? 0 : output.routes()[row]));
      for (String field : fields) {
        line.append(' ')
            .append(records.batch().getValue(row, junction.getOutputSchema().indexOf(field)));
      }
      lines.add(line.toString());
    }
    return lines;
  }
}
