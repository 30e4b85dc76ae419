package dev.penstock.cli.graph;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Formats;
import dev.penstock.core.format.IngestorOptions;
import dev.penstock.core.format.JsonText;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.SourceLogic;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.state.StateStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs records through a graph in memory, from empty state, and keeps every node's results. */
final class OfflineRun implements AutoCloseable {
  private static final long REVISION = 1;

  private final Graph graph;
  private final Function<FlowNode, Junction> junctions;
  private final Map<Long, StateStore> stores = new HashMap<>();
  private final Map<Long, FlowEvaluator> evaluatorsByIngestorKey = new LinkedHashMap<>();
  private final Map<Long, List<Junction.Output>> outputsByNodeKey = new HashMap<>();
  private Origin lastOrigin = new Origin(0, -1, REVISION, 0);
  private long recordCount;

  OfflineRun(Graph graph, Function<FlowNode, Junction> junctions) {
    this.graph = graph;
    this.junctions = junctions;
  }

  /**
   * Ingests one JSON object and runs its records through every node downstream of {@code ingestor}.
   */
  void ingestRecord(GraphNode ingestor, JsonNode record, long ingestTimeNanos) {
    long ingestorKey = ingestor.nodeKey();
    DecodeOptions options =
        IngestorOptions.mergeOptions(SourceLogic.readOptions(ingestor), Map.of(), "json", Set.of());
    Batch batch =
        Formats.JSON
            .createDecoder(ingestor.outputSchema(), options)
            .decode(record.toString().getBytes(StandardCharsets.UTF_8));
    if (batch.rowCount() == 0) {
      return;
    }
    lastOrigin = new Origin(ingestorKey, recordCount, REVISION, ingestTimeNanos);
    recordCount += batch.rowCount();
    Records records =
        Records.of(
            lastOrigin, batch, batch.columns().get(batch.schema().indexOf(ingestor.getKeyField())));
    FlowNode node =
        Objects.requireNonNull(graph.getFlows(ingestor.nodeId()).get(ingestorKey)).getNode();
    evaluatorsByIngestorKey
        .computeIfAbsent(ingestorKey, this::createEvaluator)
        .evaluateInput(node, records, this::addOutputs);
  }

  /** Emits the windows that are still open, as partial. */
  void flushWindows() {
    evaluatorsByIngestorKey
        .values()
        .forEach(evaluator -> evaluator.flushWindows(lastOrigin, this::addOutputs));
  }

  /** Returns the node's output records on {@code route}, or on all routes if it is null. */
  List<JsonNode> getRecords(GraphNode node, @Nullable String route) {
    List<JsonNode> rows = new ArrayList<>();
    for (Junction.Output output : outputsByNodeKey.getOrDefault(node.nodeKey(), List.of())) {
      Batch batch =
          (route == null
                  ? output.records()
                  : RecordMerger.selectRoute(output, node.routeNames().indexOf(route)))
              .batch();
      for (int row = 0; row < batch.rowCount(); row++) {
        rows.add(GraphJson.MAPPER.readTree(JsonText.formatRow(batch, row)));
      }
    }
    return rows;
  }

  /** Returns the records on which the node failed, each with the cause in {@code _error}. */
  List<JsonNode> getDeadLetters(GraphNode node) {
    List<JsonNode> rows = new ArrayList<>();
    for (Junction.Output output : outputsByNodeKey.getOrDefault(node.nodeKey(), List.of())) {
      for (RecordFailure failure : output.failures()) {
        ObjectNode row = GraphJson.MAPPER.readTree(failure.dataJson()).asObject();
        rows.add(row.put("_error", failure.error()));
      }
    }
    return rows;
  }

  @Override
  public void close() {
    stores.values().forEach(StateStore::close);
  }

  private FlowEvaluator createEvaluator(long ingestorKey) {
    return new FlowEvaluator(
        junctions,
        graph.listFlowNodes(ingestorKey),
        stores,
        node -> graph.getFlows(node.nodeId()).size() > 1);
  }

  private void addOutputs(Map<Long, Junction.Output> outputs) {
    outputs.forEach((nodeKey, output) ->
        outputsByNodeKey.computeIfAbsent(nodeKey, _ -> new ArrayList<>()).add(output));
  }
}
