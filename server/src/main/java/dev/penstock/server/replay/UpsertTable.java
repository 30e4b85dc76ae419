package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.FieldType;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.SharedRows;
import dev.penstock.server.response.Futures;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a replay tells a sink with {@code upsertKey} about its rows. Blocks; confined to one thread.
 */
final class UpsertTable {
  private static final int PAGE_SIZE = 100;

  private final ReplayContext context;
  private final Redelivery redelivery;
  private final Set<String> ingestorIds;

  /** Whether no other emitter can have written a row for a record of the range. */
  private final boolean ownsRows;

  private final Map<Long, Long> endNumbers = new HashMap<>();

  /** Whether a bad change may have given a record the key of another. */
  private boolean hasMovedKeys;

  UpsertTable(ReplayContext context, Redelivery redelivery) {
    this.context = context;
    this.redelivery = redelivery;
    ingestorIds = listIngestorIds(context.flows);
    List<String> key = listKeyFields(context);
    ownsRows = !key.isEmpty() && !hasOtherEmitter() && !hadOtherEmitter();
    // Without a time in its key, a row would pass through all of its earlier values.
    hasMovedKeys =
        context.listStatefulNodes().isEmpty()
            && context.getEmitter().outputSchema().fields().stream()
                .anyMatch(
                    field -> field.type() == FieldType.TIMESTAMP && key.contains(field.name()));
  }

  /** Returns the sink's {@code upsertKey}, which is empty for any other sink. */
  static List<String> listKeyFields(ReplayContext context) {
    GraphNode.Sink sink = context.flows.node().sink();
    return GraphJson.MAPPER
        .readTree(sink == null ? "{}" : sink.sinkJson())
        .path("upsertKey")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  /** Call it before the first output of a partition, with the record number at which it ends. */
  void addPartition(long partitionId, LongSupplier endNumber) {
    if (ownsRows) {
      endNumbers.put(partitionId, endNumber.getAsLong());
      publishEndNumbers();
    }
  }

  /** Call it when a record has another key than under its own revision. */
  void markKeysMoved() {
    hasMovedKeys = true;
    publishEndNumbers();
  }

  private void publishEndNumbers() {
    endNumbers.forEach((id, number) -> redelivery.setEndNumber(id, hasMovedKeys ? number : 0));
  }

  private boolean hasOtherEmitter() {
    return context.callWithRetries(() ->
        awaitResult(context.services.control().listNodes()).stream()
            .filter(node -> !node.removed() && isSameTable(node.destination(), "{}"))
            .filter(node -> !node.nodeId().equals(context.request.nodeId()))
            .flatMap(node ->
                Futures.awaitIfFound(context.services.control().getNodeFlows(node.nodeId()))
                    .stream())
            .filter(flows ->
                SharedRows.mayShareTable(getSink(), Objects.requireNonNull(flows.node().sink())))
            .anyMatch(flows -> !Collections.disjoint(listIngestorIds(flows), ingestorIds)));
  }

  /** Returns whether a change since the start of the range had such an emitter in scope. */
  private boolean hadOtherEmitter() {
    ReplayRequest request = context.request;
    String emitterId = request.nodeId();
    for (long revision = request.revision(); revision > request.fromRevision(); ) {
      List<ChangeView> page = context.readHistory(revision, PAGE_SIZE);
      for (ChangeView change : page) {
        if (change.revision() <= request.fromRevision()
            || Math.max(change.committedNanos(), change.activeNanos()) < request.fromNanos()) {
          return false;
        }
        PlanSummary plan = Objects.requireNonNull(change.plan());
        String formerId = plan.renames().getOrDefault(emitterId, emitterId);
        if (editsOtherEmitter(plan, formerId)) {
          return true;
        }
        emitterId = formerId;
      }
      revision = page.isEmpty() ? 0 : page.getLast().revision() - 1;
    }
    return false;
  }

  private boolean editsOtherEmitter(PlanSummary plan, String emitterId) {
    return plan.diff().stream()
        .filter(diff -> diff.beforeJson() != null && !diff.node().equals(emitterId))
        .filter(diff -> hasSameTable(GraphJson.MAPPER.readTree(diff.beforeJson())))
        .flatMap(diff -> plan.gates().stream().filter(gate -> gate.node().equals(diff.node())))
        .anyMatch(gate -> !Collections.disjoint(gate.ingestors(), ingestorIds));
  }

  private GraphNode.Sink getSink() {
    return Objects.requireNonNull(context.flows.node().sink());
  }

  private boolean hasSameTable(JsonNode definition) {
    return isSameTable(context.findDestination(definition), definition.path("sink").toString());
  }

  private boolean isSameTable(@Nullable String destination, String sinkJson) {
    return destination != null
        && SharedRows.mayShareTable(
            getSink(), new GraphNode.Sink(sinkJson, destination, List.of()));
  }

  private static Set<String> listIngestorIds(NodeFlows flows) {
    return flows.flows().stream()
        .map(flow -> flow.getIngestor().nodeId())
        .collect(Collectors.toSet());
  }
}
