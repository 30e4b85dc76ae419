package dev.penstock.repair;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rows from a log, and where they enter one ingestor's flow.
 *
 * @param isNodeInput whether they are the input of {@code node} instead of its output
 * @param storedRows the rows as their own revision wrote them
 * @param rows the same rows, with the current schema and routes
 */
record ReplayInput(
    FlowGraph flow,
    FlowNode node,
    boolean isNodeInput,
    Junction.Output storedRows,
    Junction.Output rows) {
  long getRevision() {
    return rows.records().origin().revision();
  }

  /** Returns the rows for another version of the node, or null if they do not fit its schema. */
  Junction.@Nullable Output convertRows(FlowNode version) {
    Records records = storedRows.records();
    Schema schema = isNodeInput ? version.inputSchema() : version.outputSchema();
    if (records.batch().schema().findMismatch(schema) != null) {
      return null;
    }
    byte[] routes = rows.routes() == null ? null : rows.routes().clone();
    for (int row = 0; routes != null && row < routes.length; row++) {
      routes[row] = (byte) version.routeNames().indexOf(node.routeNames().get(routes[row]));
      if (routes[row] < 0) {
        return null;
      }
    }
    return new Junction.Output(
        records.withBatch(records.batch().project(schema)), routes, List.of());
  }

  /** Evaluates {@code nodes} up to the stateful ones, from {@code start}, a version of the node. */
  void evaluateRows(
      Function<FlowNode, Junction> junctions,
      List<FlowNode> nodes,
      FlowNode start,
      Junction.Output startRows,
      Consumer<Map<Long, Junction.Output>> consumer) {
    try (FlowEvaluator evaluator = FlowEvaluator.createStateless(junctions, nodes)) {
      if (isNodeInput) {
        evaluator.evaluateInput(start, startRows.records(), consumer);
      } else {
        evaluator.evaluateOutput(start, startRows, consumer);
      }
    }
  }
}
