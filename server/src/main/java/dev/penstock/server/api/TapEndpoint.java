package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.JsonText;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.KeySelector;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Samples a node's newest outputs. It reads the nearest logs and evaluates the stateless nodes
 * between them and the node on this server, so it holds no cursor and never touches the node's
 * task.
 */
final class TapEndpoint {
  private static final int THREAD_COUNT = 2;
  private static final int DEFAULT_LIMIT = 10;
  private static final int MAX_LIMIT = 1000;
  private static final int MAX_LOG_COUNT = 8;
  private static final int MAX_KEY_LOG_COUNT = 64;
  private static final int MAX_INPUT_RECORD_COUNT = 4000;

  private final ClusterServices services;
  private final NodeCalls nodeCalls;
  private final EvaluationPool pool =
      new EvaluationPool("tap", THREAD_COUNT, Duration.ofSeconds(10));

  TapEndpoint(ClusterServices services) {
    this.services = services;
    nodeCalls = new NodeCalls(services.control());
  }

  void getSample(Call call) {
    call.allowParameters("after", "limit", "key");
    int limit = call.getLimit(DEFAULT_LIMIT, MAX_LIMIT);
    long afterMicros = Objects.requireNonNullElse(call.findNumber("after"), 0L);
    NodeFlows flows = nodeCalls.getNodeFlows(call);
    if (flows.removed()) {
      throw new HttpProblem(409, "Cannot tap " + flows.node().nodeId() + ": it is removed");
    }
    String keyText = call.context().queryParam("key");
    KeySelector key = keyText == null ? null : new KeySelector(keyText, flows.node().keyFields());
    call.sendJson(awaitResult(pool.submit(() -> readSample(flows, afterMicros, limit, key))));
  }

  private ObjectNode readSample(
      NodeFlows flows, long afterMicros, int limit, @Nullable KeySelector key) {
    Map<Long, List<FlowNode>> nodesByStream = new HashMap<>();
    Map<Long, SliceItem.Location> logsById = new HashMap<>();
    for (FlowGraph flow : flows.flows()) {
      List<FlowNode> nodes = selectNodes(flow);
      // A row belongs to the stream of an ingestor, or of a window, a sort or a keyed relay.
      flow.nodes().forEach(node -> nodesByStream.putIfAbsent(node.nodeKey(), nodes));
      for (FlowNode node : nodes) {
        List<SliceItem.Location> logs = flow.getLogs(node.nodeKey());
        (key == null ? logs : key.selectLogs(logs)).forEach(log -> logsById.put(log.logId(), log));
      }
    }
    // Records from before a flow's open segment passed through other logic.
    Map<Long, Long> openRevisions = new HashMap<>();
    flows
        .segments()
        .forEach(segment ->
            openRevisions.merge(segment.ingestorKey(), segment.openRevision(), Math::max));
    List<SliceItem.Location> logs = new ArrayList<>(logsById.values());
    Collections.shuffle(logs);
    logs = logs.subList(0, Math.min(logs.size(), key == null ? MAX_LOG_COUNT : MAX_KEY_LOG_COUNT));
    Function<FlowNode, Junction> junctions = services.createJunctionCache();
    Map<Long, FlowEvaluator> evaluators = new HashMap<>();
    List<Records> sample = new ArrayList<>();
    long nextMicros = afterMicros;
    for (SliceItem.Location log : logs) {
      for (Junction.Output input :
          new LogReader(services.inspector(), log)
              .readTail(
                  MAX_INPUT_RECORD_COUNT / logs.size(),
                  origin -> getMicros(origin) > afterMicros,
                  key)) {
        Origin origin = input.records().origin();
        long ingestorKey = FlowNode.getNodeKey(origin.partitionId());
        List<FlowNode> nodes = nodesByStream.getOrDefault(ingestorKey, List.of());
        nextMicros = Math.max(nextMicros, getMicros(origin));
        for (FlowNode owner : nodes) {
          if (owner.nodeKey() == FlowNode.getNodeKey(log.logId())
              && origin.revision() >= openRevisions.getOrDefault(ingestorKey, 0L)) {
            evaluators
                .computeIfAbsent(ingestorKey, _ -> new FlowEvaluator(junctions, nodes))
                .evaluateOutput(
                    owner,
                    input,
                    outputs -> addNewest(sample, outputs.get(flows.node().nodeKey()), limit));
          }
        }
      }
    }
    evaluators.values().forEach(FlowEvaluator::close);
    return renderSample(sample, limit).put("next", Long.toString(nextMicros));
  }

  /** Keeps the sample in time order, and no larger than is needed for its newest rows. */
  private static void addNewest(List<Records> sample, Junction.@Nullable Output output, int limit) {
    if (output != null) {
      int rowCount = output.records().getRowCount();
      sample.add(
          RecordMerger.selectRange(output, Math.max(0, rowCount - limit), rowCount, 0).records());
      sample.sort(Comparator.comparingLong(records -> records.origin().ingestTimeNanos()));
      sample.removeIf(records -> records.getRowCount() == 0);
      while (sample.stream().skip(1).mapToInt(Records::getRowCount).sum() >= limit) {
        sample.removeFirst();
      }
    }
  }

  /** Returns the flow's last node and those upstream as far as the nearest log owners. */
  private static List<FlowNode> selectNodes(FlowGraph flow) {
    Set<String> signatures = new HashSet<>(Set.of(flow.nodes().getLast().signature()));
    ArrayDeque<FlowNode> selected = new ArrayDeque<>();
    for (FlowNode node : flow.nodes().reversed()) {
      if (signatures.contains(node.signature())) {
        selected.addFirst(node);
        if (!node.ownsLog()) {
          node.inputs().forEach(input -> signatures.add(input.signature()));
        }
      }
    }
    return List.copyOf(selected);
  }

  private static ObjectNode renderSample(List<Records> sample, int limit) {
    ObjectNode document = Documents.createObject();
    ArrayNode rows = document.putArray("records");
    int skippedCount = sample.stream().mapToInt(Records::getRowCount).sum() - limit;
    for (Records records : sample) {
      for (int row = Math.max(0, skippedCount); row < records.getRowCount(); row++) {
        rows.addObject()
            .put("id", records.getId(row))
            .put("revision", records.getRevision(row))
            .putRawValue("data", new RawValue(JsonText.formatRow(records.batch(), row)));
      }
      skippedCount -= records.getRowCount();
    }
    return document;
  }

  /** A keyed relay's time is 0 until all its inputs have reported, and 0 precedes every record. */
  private static long getMicros(Origin origin) {
    return Math.max(1, TimeUnit.NANOSECONDS.toMicros(origin.ingestTimeNanos()));
  }
}
