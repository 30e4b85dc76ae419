package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Collects replayed outputs, delivers them to their emitters' sinks and counts the outcome.
 * Confined to one thread.
 */
public final class Redelivery {
  private static final int MAX_SAMPLE_COUNT = 5;
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private final ClusterServices services;
  private final Map<FlowNode, List<byte[]>> recordsByEmitter = new LinkedHashMap<>();
  private final ArrayNode failureSamples = Documents.createObject().arrayNode();
  private long queuedBytes;
  private long inputCount;
  private long outputCount;
  private long failureCount;

  public Redelivery(ClusterServices services) {
    this.services = services;
  }

  /** Refuses a replay through {@code nodes} if one of them keeps state. */
  public static void requireStateless(Collection<FlowNode> nodes) {
    for (FlowNode node : nodes) {
      if (FlowEvaluator.isStateful(node)) {
        throw new HttpProblem(
            409,
            "Cannot replay through the stateful junction "
                + node.nodeId()
                + ": its output depends on state that the records cannot be applied to again");
      }
    }
  }

  /** Refuses a replay through {@code nodes} if one of their junctions is paused. */
  public static void requireUnpaused(ControlClient control, Stream<FlowNode> nodes) {
    for (String nodeId :
        nodes
            .filter(node -> node.kind() == NodeKind.JUNCTION)
            .map(FlowNode::nodeId)
            .distinct()
            .toList()) {
      if (awaitResult(control.getNodeFlows(nodeId)).paused()) {
        throw new HttpProblem(409, "Cannot replay: " + nodeId + " is paused; resume it first");
      }
    }
  }

  /** Returns whether the queued outputs should be delivered before more are added. */
  boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  boolean hasOutputs() {
    return !recordsByEmitter.isEmpty();
  }

  long getInputCount() {
    return inputCount;
  }

  void addInputCount(long count) {
    inputCount += count;
  }

  /**
   * Queues what the emitters among {@code nodes} have in {@code outputs}, and counts the failures.
   */
  void addOutputs(List<FlowNode> nodes, Map<Long, Junction.Output> outputs) {
    for (FlowNode node : nodes) {
      Junction.Output output = outputs.get(node.nodeKey());
      if (output != null) {
        output
            .failures()
            .forEach(failure -> addFailures(node.nodeId(), failure.id(), failure.error(), 1));
        if (node.kind() == NodeKind.EMITTER) {
          recordsByEmitter
              .computeIfAbsent(node, _ -> new ArrayList<>())
              .add(BatchCodec.encodeRecords(output.records()));
          outputCount += output.records().getRowCount();
          queuedBytes += output.records().getSizeBytes();
        }
      }
    }
  }

  /**
   * Counts {@code count} records that failed at a node, the first of which has {@code recordId}.
   */
  void addFailures(String nodeId, String recordId, String error, long count) {
    failureCount += count;
    if (failureSamples.size() < MAX_SAMPLE_COUNT) {
      failureSamples.addObject().put("id", recordId).put("node", nodeId).put("error", error);
    }
  }

  /** Delivers the queued outputs, and returns once their sinks have acknowledged them. */
  public void deliverOutputs() {
    recordsByEmitter.forEach((emitter, records) -> {
      String server =
          awaitResult(services.control().getNode(emitter.nodeId()))
              .instances()
              .getFirst()
              .primary();
      Inspector.DeliveryResult result =
          awaitResult(
              services
                  .inspector()
                  .deliverRecords(
                      server,
                      new Inspector.DeliveryRequest(
                          emitter.nodeKey(),
                          Objects.requireNonNull(emitter.destination()),
                          emitter.logicJson(),
                          records,
                          emitter.keyFields())));
      if (result.error() != null) {
        throw new HttpProblem(
            503, "Cannot deliver to the sink of " + emitter.nodeId() + ": " + result.error());
      }
      outputCount -= result.rejected().size();
      result
          .rejected()
          .forEach(failure -> addFailures(emitter.nodeId(), failure.id(), failure.error(), 1));
    });
    recordsByEmitter.clear();
    queuedBytes = 0;
  }

  public ObjectNode renderCounts() {
    return Documents.createObject()
        .put("records", inputCount)
        .put("outputs", outputCount)
        .put("failures", failureCount)
        .set("failureSamples", failureSamples);
  }

  /** Refuses a replay at a node that is removed or paused. */
  public static void requireRunning(NodeFlows flows) {
    if (flows.removed() || flows.paused()) {
      throw new HttpProblem(
          409,
          "Cannot replay: "
              + flows.node().nodeId()
              + (flows.removed() ? " is removed" : " is paused; resume it first"));
    }
  }
}
