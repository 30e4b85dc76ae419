package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import com.google.common.collect.Lists;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.HttpProblem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Collects replayed outputs, delivers them to their emitters' sinks and counts the outcome.
 * Confined to one thread.
 */
public final class Redelivery {

  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private final ClusterServices services;
  private final Duration retryTimeout;
  private final String preferredServer;
  private final DeliveryLease lease;
  private final List<ReplayPart.FailureSample> failureSamples = new ArrayList<>();

  /**
   * Versions of one emitter share an entry, so that its outputs stay in order whatever their
   * suffixes.
   */
  private Map<FlowNode, List<byte[]>> recordsByEmitter =
      new TreeMap<>(Comparator.comparingLong(FlowNode::nodeKey));

  private CompletableFuture<List<ReplayPart.FailureSample>> delivery =
      CompletableFuture.completedFuture(List.of());

  /** A running delivery reads these on its own thread. */
  private final Map<Long, Long> endNumbers = new ConcurrentHashMap<>();

  private volatile boolean hasRebuiltState;
  private long queuedBytes;
  private long inputCount;
  private long outputCount;
  private long failureCount;
  private long surplusCount;
  private final List<String> surplusIds = new ArrayList<>();

  /** Delivers dead letters, which no command revokes. */
  public Redelivery(ClusterServices services) {
    this(services, Duration.ZERO, "", new DeliveryLease(services.inspector(), 0, () -> {}));
  }

  /** Delivers one step of a replay, until a change has its emitter in scope. */
  public Redelivery(ReplayContext context) {
    this(
        context.services,
        Duration.ZERO,
        "",
        new DeliveryLease(
            context.services.inspector(),
            context.request.revision(),
            () -> ReplayContext.requireUnchanged(context.request, context.readCurrentFlows())));
  }

  /**
   * Repeats a delivery for {@code retryTimeout}, and uses the emitter's instance on {@code
   * preferredServer} if there is one.
   */
  Redelivery(
      ClusterServices services,
      Duration retryTimeout,
      String preferredServer,
      DeliveryLease lease) {
    this.lease = lease;
    this.services = services;
    this.retryTimeout = retryTimeout;
    this.preferredServer = preferredServer;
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

  /** Sets an entry of {@link Inspector.DeliveryRequest#endNumbers}. */
  void setEndNumber(long partitionId, long endNumber) {
    endNumbers.put(partitionId, endNumber);
  }

  void markStateRebuilt() {
    hasRebuiltState = true;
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
    if (failureSamples.size() < ReplayPart.Counts.MAX_SAMPLE_COUNT) {
      failureSamples.add(new ReplayPart.FailureSample(recordId, nodeId, error));
    }
  }

  /** Counts outputs of the live graph that the replay lacks. {@code id} tells their record. */
  void addSurplus(String id, long count) {
    surplusCount += count;
    if (surplusIds.size() < ReplayPart.Counts.MAX_SAMPLE_COUNT) {
      surplusIds.add(id);
    }
  }

  /** Delivers the queued outputs, and returns once their sinks have acknowledged them. */
  public void deliverOutputs() {
    startDelivery();
    finishDelivery();
  }

  /** Waits for the previous delivery, and starts that of the queued outputs. */
  void startDelivery() {
    finishDelivery();
    Map<FlowNode, List<byte[]>> queued = recordsByEmitter;
    recordsByEmitter = new TreeMap<>(Comparator.comparingLong(FlowNode::nodeKey));
    queuedBytes = 0;
    delivery =
        BlockingRuntime.getCurrent()
            .startTask(() -> {
              List<ReplayPart.FailureSample> rejected = new ArrayList<>();
              queued.forEach((emitter, records) ->
                  ReplayContext.callWithRetries(retryTimeout, () -> sendRecords(emitter, records))
                      .forEach(failure ->
                          rejected.add(
                              new ReplayPart.FailureSample(
                                  failure.id(), emitter.nodeId(), failure.error()))));
              return rejected;
            });
  }

  void finishDelivery() {
    List<ReplayPart.FailureSample> rejected = awaitResult(delivery);
    delivery = CompletableFuture.completedFuture(List.of());
    outputCount -= rejected.size();
    rejected.forEach(failure -> addFailures(failure.nodeId(), failure.id(), failure.error(), 1));
  }

  private List<RecordFailure> sendRecords(FlowNode emitter, List<byte[]> records) {
    List<String> primaries =
        Lists.transform(
            awaitResult(services.control().getNode(emitter.nodeId())).instances(),
            NodePlacement.Instance::primary);
    int index = Math.max(0, primaries.indexOf(preferredServer));
    Inspector.DeliveryResult result =
        lease.deliverRecords(
            primaries.get(index),
            new Inspector.DeliveryRequest(
                emitter.nodeKey() + index,
                Objects.requireNonNull(emitter.destination()),
                emitter.logicJson(),
                records,
                emitter.keyFields(),
                Map.copyOf(endNumbers),
                hasRebuiltState));
    if (result.error() != null) {
      throw new HttpProblem(
          503, "Cannot deliver to the sink of " + emitter.nodeId() + ": " + result.error());
    }
    return result.rejected();
  }

  ReplayPart.Counts getCounts() {
    return new ReplayPart.Counts(
        inputCount,
        0,
        0,
        outputCount,
        failureCount,
        List.copyOf(failureSamples),
        surplusCount,
        List.copyOf(surplusIds));
  }

  public ObjectNode renderCounts() {
    return ReplayDocuments.renderCounts(getCounts());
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
