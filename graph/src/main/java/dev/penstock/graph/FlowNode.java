package dev.penstock.graph;

import dev.penstock.core.data.KeyFields;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One version of one node as one ingestor's records pass through it. Immutable and addressed by its
 * signature, so the versions form a Merkle graph.
 *
 * @param signature the hash of all other components
 * @param nodeKey the node's identity: positive, with the low 10 bits zero. Its partition or
 *     instance i has the log id or task id {@code nodeKey + i}
 * @param logicJson the definition without the properties that apply with no gate. An emitter's has
 *     {@code format} and {@code onReject} and no {@code sink}
 * @param inputSchema the union of the schemas of all inputs, of every ingestor
 * @param routeNames a junction's outputs, in the order of their indexes; empty for other kinds
 * @param inputs the inputs that this ingestor reaches, in {@code inputs} order
 * @param ownsLog true for an ingestor, a stateful junction and a replicated relay
 * @param stateId a stateful junction's state identity, which {@code resetState} changes; otherwise
 *     0
 * @param destination where an emitter delivers; null for other kinds
 * @param keyFields null unless the node writes line protocol and was planned by release 0.3.0 or a
 *     later one
 * @param logCount the number of logs of a junction or relay that owns any; otherwise 1
 */
public record FlowNode(
    String signature,
    long nodeKey,
    String nodeId,
    NodeKind kind,
    String logicJson,
    Schema inputSchema,
    Schema outputSchema,
    List<String> routeNames,
    List<Input> inputs,
    boolean ownsLog,
    long stateId,
    @Nullable String destination,
    @Nullable KeyFields keyFields,
    int logCount) {
  /** The most partitions or instances that a node may have. */
  public static final int MAX_PARTITION_COUNT = Keys.MAX_PARTITION_COUNT;

  public FlowNode {
    // Release 0.3.0 and earlier ones stored no count.
    logCount = Math.max(1, logCount);
  }

  /**
   * Returns the id of the log, of the {@code logCount} of node {@code logKey}, that has a stream's
   * partition.
   */
  public static long getLogId(long logKey, int logCount, long partitionId) {
    long streamKey = getNodeKey(partitionId);
    return logKey == streamKey ? partitionId : logKey + (partitionId - streamKey) % logCount;
  }

  /** Returns the id of this node's log that has a stream's partition. */
  public long getLogId(long partitionId) {
    return getLogId(nodeKey, logCount, partitionId);
  }

  /** Returns the key of the node that owns a log or task id. */
  public static long getNodeKey(long logOrTaskId) {
    return logOrTaskId & -MAX_PARTITION_COUNT;
  }

  /** Returns a version with the same logic and schemas. */
  public FlowNode deriveVersion(
      String newSignature, List<Input> newInputs, @Nullable String newDestination) {
    return deriveVersion(newSignature, nodeId, logicJson, newInputs, newDestination);
  }

  public FlowNode deriveVersion(
      String newSignature,
      String newNodeId,
      String newLogicJson,
      List<Input> newInputs,
      @Nullable String newDestination) {
    return new FlowNode(
        newSignature,
        nodeKey,
        newNodeId,
        kind,
        newLogicJson,
        inputSchema,
        outputSchema,
        routeNames,
        List.copyOf(newInputs),
        ownsLog,
        stateId,
        newDestination,
        keyFields,
        logCount);
  }

  public FlowNode withNodeKey(long newNodeKey) {
    return withIdentity(newNodeKey, stateId);
  }

  public FlowNode withIdentity(long newNodeKey, long newStateId) {
    return new FlowNode(
        signature,
        newNodeKey,
        nodeId,
        kind,
        logicJson,
        inputSchema,
        outputSchema,
        routeNames,
        inputs,
        ownsLog,
        newStateId,
        destination,
        keyFields,
        logCount);
  }

  public NodeLogic getLogic() {
    return NodeLogic.of(logicJson);
  }

  /** Returns whether this version starts the stream of a junction or a keyed relay. */
  public boolean isStreamRoot() {
    return kind != NodeKind.INGESTOR && ownsLog && inputs.isEmpty();
  }

  /** Returns whether the node has a {@code window} or a {@code sort}. */
  public boolean holdsRows() {
    return kind == NodeKind.JUNCTION && getLogic().holdingStep() != null;
  }

  /** Returns whether the node has a {@code window} with a {@code gap}. */
  public boolean hasSessions() {
    return holdsRows() && Objects.requireNonNull(getLogic().holdingStep()).properties().has("gap");
  }

  public boolean hasStep(String type) {
    return getLogic().stepTypes().contains(type);
  }

  /** Returns the {@code time} of the node's {@code window} or {@code sort}, if it has one. */
  public Optional<String> findHeldTimeField() {
    return Optional.ofNullable(getLogic().holdingStep()).map(NodeLogic.HoldingStep::timeField);
  }

  /** Returns what an emitter appends after the suffix of each input. */
  public String getEmitterSuffix() {
    if (destination == null || inputs.isEmpty()) {
      return "";
    }
    String suffix = inputs.getFirst().emitterSuffix();
    if (suffix != null) {
      return suffix;
    }
    return inputs.stream().allMatch(input -> input.idSuffix().endsWith("/" + nodeId))
        ? "/" + nodeId
        : "";
  }

  /** Returns the inputs with {@code suffix} in place of {@link #getEmitterSuffix}. */
  public List<Input> replaceEmitterSuffix(String suffix) {
    String oldSuffix = getEmitterSuffix();
    return inputs.stream()
        .map(input ->
            new Input(
                input.signature(), input.route(), input.removeSuffix(oldSuffix) + suffix, suffix))
        .toList();
  }

  /** Returns what this version shares with those that differ only upstream. */
  public FlowNode toTemplate() {
    return deriveVersion("", List.of(), destination);
  }

  /**
   * An edge.
   *
   * @param route the selected output of a junction, or null for all
   * @param idSuffix appended to the id of each record on this edge: empty, or starting with {@code
   *     /}
   * @param emitterSuffix the end of {@code idSuffix} that an emitter appends on all its inputs;
   *     null in a version that release 0.3.0 or an earlier one stored, where it can only be the
   *     node's id
   */
  public record Input(
      String signature, @Nullable String route, String idSuffix, @Nullable String emitterSuffix) {
    public Input(String signature, @Nullable String route, String idSuffix) {
      this(signature, route, idSuffix, "");
    }

    String removeSuffix(String ending) {
      return idSuffix.substring(0, idSuffix.length() - ending.length());
    }
  }
}
