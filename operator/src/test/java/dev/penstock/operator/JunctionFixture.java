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
import org.jspecify.annotations.Nullable;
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

  /** The outputs so far, for a junction downstream. */
  final List<Records> outputs = new ArrayList<>();

  Junction junction;
  StateStore store = StateStore.create();
  StateStore follower = StateStore.create();

  /** The revision of the inputs, and of the stream of a window or sort. */
  long revision = 1;

  long partitionId = 1;

  /** See {@link Junction.StateContext#otherIngestorsNanos}. */
  long otherIngestorsNanos = Long.MAX_VALUE;

  RestoreContext restores = RestoreContext.NONE;
  Set<Long> inputPartitionIds = Set.of();
  boolean stopsCalls;

  /** The limit of each call, or null if it cannot be divided. */
  @Nullable BatchLimit batchLimit;

  int stoppedCallCount;
  int reorderedCount;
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
    return processRecords(input, fields);
  }

  /** Processes and removes the {@link #outputs} of {@code upstream}. */
  List<String> processOutputs(JunctionFixture upstream, String... fields) {
    List<String> lines = new ArrayList<>();
    for (Records input : upstream.outputs) {
      lines.addAll(processRecords(input.withBatch(input.batch().project(SCHEMA)), fields));
    }
    upstream.outputs.clear();
    return lines;
  }

  private List<String> processRecords(Records input, String... fields) {
    Holder holder = junction.getHolder();
    if (holder == null) {
      return formatOutput(
          runUntilFinished(
              () -> junction.process(input, junction.isStateful() ? createContext() : null)),
          fields);
    }
    List<String> lines =
        formatEmission(
            runUntilFinished(() -> holder.processRecords(input, createContext())), fields);
    Holder.SweepRequest request =
        new Holder.SweepRequest(input.origin(), input.getRowCount(), true);
    lines.addAll(
        formatEmission(
            runUntilFinished(() -> holder.emitDue(request, createContext(), Integer.MAX_VALUE)),
            fields));
    return lines;
  }

  /** Starts the next revision. */
  void passBarrier(boolean splits) {
    junction.getHolder().passBarrier(createContext(), revision + 1, splits);
    revision++;
    replicateDelta();
  }

  /** Starts the next revision with a change upstream. */
  void changeInput(boolean splits) {
    Holder.recordInputChange(store, revision + 1, ingestTimeNanos);
    passBarrier(splits);
  }

  long getOldestHeldRevision() {
    return junction.getHolder().getOldestHeldRevision(createContext());
  }

  List<String> drain(int maxRowCount, String... fields) {
    return emitAll(
        () -> junction.getHolder().drain(createContext(), ingestTimeNanos, maxRowCount, false),
        maxRowCount,
        fields);
  }

  List<String> emitOldParts(int maxRowCount, String... fields) {
    return emitAll(
        () -> junction.getHolder().emitOldParts(createContext(), ingestTimeNanos, maxRowCount),
        maxRowCount,
        fields);
  }

  private List<String> emitAll(Supplier<Holder.Emission> step, int maxRowCount, String... fields) {
    List<String> lines = new ArrayList<>();
    for (Holder.Emission next; (next = runUntilFinished(step)) != null; ) {
      assertThat(next.getRowCount()).isLessThanOrEqualTo(maxRowCount);
      lines.addAll(formatEmission(next, fields));
    }
    return lines;
  }

  private List<String> formatEmission(Holder.Emission emission, String... fields) {
    replicateDelta();
    failures.addAll(emission.failures());
    reorderedCount += emission.reorderedCount();
    List<String> lines = new ArrayList<>();
    emission.runs().forEach(run -> lines.addAll(formatOutput(run, fields)));
    return lines;
  }

  /** Stops {@code call} at later and later points, as the engine may, until it finishes. */
  private <T> T runUntilFinished(Supplier<T> call) {
    for (long maxCost = stopsCalls ? 1000 : Long.MAX_VALUE; ; maxCost *= 2) {
      try {
        return new WorkMeter(_ -> true, maxCost)
            .runMetered(() ->
                store.runWithUndoLog(
                    new UndoLog(0), () -> BatchLimit.runLimited(batchLimit, call)));
      } catch (WorkMeter.StoppedException _) {
        stoppedCallCount++;
      }
    }
  }

  /** Evicts the state that has expired at {@link #ingestTimeNanos}, until a step finds none. */
  void evictExpired() {
    Junction.StateContext context =
        new Junction.StateContext(
            store,
            7,
            revision,
            ingestTimeNanos,
            _ -> false,
            Set.of(),
            Long.MAX_VALUE,
            0,
            InputLineage.NONE,
            InputAvailability.NONE,
            restores,
            List.of());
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
    return new Junction.StateContext(
        store,
        7,
        revision,
        otherIngestorsNanos,
        _ -> false,
        otherIngestorsNanos == Long.MAX_VALUE ? inputPartitionIds : Set.of(1L, 2L),
        otherIngestorsNanos,
        9,
        InputLineage.NONE,
        InputAvailability.NONE,
        restores,
        List.of());
  }

  private List<String> formatOutput(Junction.Output output, String... fields) {
    replicateDelta();
    failures.addAll(output.failures());
    Records records = output.records();
    outputs.add(records);
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < records.getRowCount(); row++) {
      StringBuilder line =
          new StringBuilder(records.getId(row))
              .append(' ')
              .append(
                  junction.getRouteNames().get(output.routes() == null ? 0 : output.routes()[row]));
      for (String field : fields) {
        line.append(' ')
            .append(records.batch().getValue(row, records.batch().schema().indexOf(field)));
      }
      lines.add(line.toString());
    }
    return lines;
  }
}
