package dev.penstock.engine.program;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.WorkMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One evaluation of the stateless nodes between a program and its input logs, under the thread's
 * {@link BatchLimit} and {@link WorkMeter}. It computes each node at most once, and keeps an output
 * only while an unfinished node needs it. One thread uses it at a time.
 */
public final class ProgramEvaluation {
  /** The limits of what a single record may become where inputs merge. */
  private static final int MAX_MERGED_ROW_COUNT = 1 << 18;

  private static final long MAX_MERGED_BYTES = 48 << 20;

  private static final long MAX_HELD_BYTES = 96 << 20;
  private static final long RELEASE_INTERVAL_BYTES = 16 << 20;
  private static final int COST_PER_EDGE = 50;
  private static final int COST_PER_ROW = 10;
  private static final int BYTES_PER_COST = 2;

  private final Program root;
  private final LongFunction<Junction.@Nullable Output> logRecords;
  private final Map<String, Optional<Junction.Output>> sharedOutputs;

  /** By node signature, or by {@link Program.Edge#routeKey}. */
  private final Map<String, Optional<Junction.Output>> outputs = new HashMap<>();

  private final List<Program> startedPrograms = new ArrayList<>();
  private final Map<String, List<RecordFailure>> failuresByNodeId = new TreeMap<>();
  private boolean avoidsCostlyPrograms;
  private boolean hasExceededMemory;
  private long heldBytes;
  private long nextReleaseBytes = RELEASE_INTERVAL_BYTES;

  /**
   * Creates an evaluation.
   *
   * @param logRecords returns the records of the log that a node key owns, or null if it has none
   * @param sharedOutputs what other evaluations of these records have computed; it is only read
   */
  public ProgramEvaluation(
      Program root,
      LongFunction<Junction.@Nullable Output> logRecords,
      Map<String, Optional<Junction.Output>> sharedOutputs) {
    this.root = root;
    this.logRecords = logRecords;
    this.sharedOutputs = sharedOutputs;
  }

  /** Makes the evaluation stop before a node that {@link Program#isCostly is costly}. */
  public void avoidCostlyPrograms() {
    avoidsCostlyPrograms = true;
  }

  /**
   * Returns the root's inputs, merged by origin row and then in edge order, or null if it has none.
   * A single record that they multiply beyond the limits is a failure.
   */
  public Junction.@Nullable Output evaluateInput() {
    return mergeInputs(root);
  }

  /** Returns the output of the root, which is stateless, for {@code input}. */
  public Junction.@Nullable Output evaluateOutput(Junction.@Nullable Output input) {
    Optional<Junction.Output> known = findOutput(root.getNode().signature());
    return known != null ? known.orElse(null) : processInput(root, input);
  }

  /** Passes each computed output that is still held, with its key in the shared outputs. */
  public void forEachOutput(BiConsumer<String, Optional<Junction.Output>> consumer) {
    outputs.forEach(consumer);
  }

  /** Returns the nodes on which the evaluation has worked, in order. */
  public List<Program> getStartedPrograms() {
    return startedPrograms;
  }

  /** Returns the failures of the nodes that this evaluation has computed itself. */
  public Map<String, List<RecordFailure>> getFailuresByNodeId() {
    return failuresByNodeId;
  }

  /**
   * Returns whether it has asked for a smaller batch because of the outputs that it held at once.
   * Those depend on the shared outputs, so another evaluation might not ask.
   */
  public boolean hasExceededMemory() {
    return hasExceededMemory;
  }

  private Junction.@Nullable Output mergeInputs(Program program) {
    List<Program.Edge> edges = program.getEdges();
    List<Records> parts = new ArrayList<>();
    List<String> suffixes = new ArrayList<>();
    long rowCount = 0;
    long sizeBytes = 0;
    for (Program.Edge edge : edges) {
      WorkMeter.chargeCost(COST_PER_EDGE);
      Junction.Output output = evaluateEdge(edge);
      if (output == null || output.records().getRowCount() == 0) {
        continue;
      }
      Records records = output.records();
      Batch batch = records.batch();
      if (edges.size() == 1
          && edge.idSuffix().isEmpty()
          && batch.schema().equals(program.getNode().inputSchema())) {
        return new Junction.Output(records, null, List.of());
      }
      int addedFieldCount = program.getNode().inputSchema().size() - batch.schema().size();
      parts.add(records);
      suffixes.add(edge.idSuffix());
      rowCount += batch.rowCount();
      sizeBytes +=
          records.getSizeBytes()
              + batch.rowCount() * ((long) Long.BYTES * addedFieldCount + edge.idSuffix().length());
      BatchLimit limit = BatchLimit.findCurrent();
      if (limit != null) {
        limit.checkSize(rowCount, sizeBytes);
      } else if (rowCount > MAX_MERGED_ROW_COUNT || sizeBytes > MAX_MERGED_BYTES) {
        return failRecord(program, parts.getFirst());
      }
    }
    if (parts.isEmpty()) {
      return null;
    }
    startProgram(program);
    WorkMeter.chargeCost(COST_PER_ROW * rowCount + sizeBytes / BYTES_PER_COST);
    for (int i = 0; i < parts.size(); i++) {
      parts.set(
          i, RecordMerger.appendSuffix(projectRecords(program, parts.get(i)), suffixes.get(i)));
    }
    return new Junction.Output(
        parts.size() == 1 ? parts.getFirst() : RecordMerger.mergeInputs(parts), null, List.of());
  }

  private static Records projectRecords(Program program, Records records) {
    return records.withBatch(records.batch().project(program.getNode().inputSchema()));
  }

  /** Returns an input without rows, whose failure is the first of {@code copies}. */
  private static Junction.Output failRecord(Program program, Records copies) {
    Records first = projectRecords(program, copies.selectRows(new int[1], 1));
    String error =
        "inputs: the copies of the record exceed maxRowCount=%d or maxBytes=%d"
            .formatted(MAX_MERGED_ROW_COUNT, MAX_MERGED_BYTES);
    return new Junction.Output(
        first.selectRows(new int[0], 0),
        null,
        new FailedRecords(FailedRecords.createChunks(first, new TreeMap<>(Map.of(0, error)))));
  }

  private Junction.@Nullable Output evaluateEdge(Program.Edge edge) {
    Optional<Junction.Output> route = edge.routeIndex() < 0 ? null : findOutput(edge.routeKey());
    if (route != null) {
      return route.orElse(null);
    }
    Junction.Output output =
        edge.source() == null
            ? logRecords.apply(edge.node().nodeKey())
            : evaluateNode(edge.source());
    if (output == null || edge.routeIndex() < 0) {
      return output;
    }
    Junction.Output selected =
        new Junction.Output(RecordMerger.selectRoute(output, edge.routeIndex()), null, List.of());
    WorkMeter.chargeCost(
        output.records().getRowCount() + holdOutput(edge.routeKey(), selected) / BYTES_PER_COST);
    return selected;
  }

  private Junction.@Nullable Output evaluateNode(Program program) {
    Optional<Junction.Output> known = findOutput(program.getNode().signature());
    return known != null ? known.orElse(null) : processInput(program, mergeInputs(program));
  }

  private Junction.@Nullable Output processInput(Program program, Junction.@Nullable Output input) {
    Junction junction = program.getJunction();
    Junction.Output output = input;
    if (junction != null && input != null && input.failures().isEmpty()) {
      startProgram(program);
      output = junction.process(input.records(), null);
    }
    if (output != null && !output.failures().isEmpty()) {
      failuresByNodeId.put(program.getNode().nodeId(), output.failures());
    }
    holdOutput(program.getNode().signature(), output);
    return output;
  }

  private void startProgram(Program program) {
    startedPrograms.add(program);
    if (avoidsCostlyPrograms && program.isCostly()) {
      throw new WorkMeter.StoppedException();
    }
  }

  @SuppressWarnings("NullableOptional") // Null is not computed yet, and empty is no records.
  private @Nullable Optional<Junction.Output> findOutput(String key) {
    Optional<Junction.Output> output = outputs.get(key);
    return output != null ? output : sharedOutputs.get(key);
  }

  /** Returns the size of {@code output}. */
  private long holdOutput(String key, Junction.@Nullable Output output) {
    outputs.put(key, Optional.ofNullable(output));
    long sizeBytes = output == null ? 0 : output.records().getSizeBytes();
    heldBytes += sizeBytes;
    if (heldBytes > nextReleaseBytes && !outputs.containsKey(root.getNode().signature())) {
      releaseOutputs();
    }
    return sizeBytes;
  }

  private void releaseOutputs() {
    outputs.keySet().retainAll(findNeededKeys());
    heldBytes =
        outputs.values().stream()
            .flatMap(Optional::stream)
            .mapToLong(output -> output.records().getSizeBytes())
            .sum();
    nextReleaseBytes = heldBytes + RELEASE_INTERVAL_BYTES;
    if (heldBytes > MAX_HELD_BYTES) {
      hasExceededMemory = true;
      throw BatchLimit.findCurrent() != null
          ? new BatchLimit.ExceededException()
          : new StepFailedException(
              "The outputs of the nodes upstream for one record exceed maxBytes=" + MAX_HELD_BYTES,
              null);
    }
  }

  /** Returns the keys of the inputs of the nodes that are not computed yet. */
  private Set<String> findNeededKeys() {
    Set<String> keys = new HashSet<>();
    ArrayDeque<Program> unfinished = new ArrayDeque<>(List.of(root));
    while (!unfinished.isEmpty()) {
      List<Program.Edge> edges = unfinished.remove().getEdges();
      WorkMeter.chargeCost((long) COST_PER_EDGE * edges.size());
      for (Program.Edge edge : edges) {
        String signature = edge.node().signature();
        keys.add(edge.routeKey());
        if (keys.add(signature) && edge.source() != null && !outputs.containsKey(signature)) {
          unfinished.add(edge.source());
        }
      }
    }
    return keys;
  }
}
