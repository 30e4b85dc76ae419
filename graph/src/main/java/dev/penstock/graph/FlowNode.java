package dev.penstock.graph;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.stream.LongStream;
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
 * @param partitionCount the number of logs of a stateful junction or a keyed relay
 * @param keyPartitioned whether each of those logs has every partition's stream, with the records
 *     of its own keys. Otherwise one log has all of a stream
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
    int partitionCount,
    boolean keyPartitioned) {
  /** Version 0.1.0 stored no {@code partitionCount}. */
  public FlowNode {
    partitionCount = Math.max(1, partitionCount);
  }

  /** The most partitions or instances that a node may have. */
  public static final int MAX_PARTITION_COUNT = Origin.MAX_PARTITION_COUNT;

  /** Returns the key of the node that owns a log or task id. */
  public static long getNodeKey(long logOrTaskId) {
    return logOrTaskId & -MAX_PARTITION_COUNT;
  }

  /** Returns true if the node has a lookup step, and for a few nodes that only mention one. */
  public boolean hasLookup() {
    return logicJson.contains("\"lookup\"");
  }

  /** Returns whether instance i needs only log i of each log owner upstream. */
  public boolean readsOwnPartition() {
    return keyPartitioned && kind == NodeKind.JUNCTION;
  }

  /**
   * Returns the logs of {@code owner} from which a task of this node reads a partition's stream.
   */
  public List<Long> listInputLogIds(FlowNode owner, long taskId, long partitionId) {
    if (!owner.keyPartitioned) {
      return List.of(getLogId(owner.nodeKey, owner.partitionCount, partitionId));
    }
    return readsOwnPartition()
        ? List.of(owner.nodeKey + taskId - nodeKey)
        : LongStream.range(owner.nodeKey, owner.nodeKey + owner.partitionCount).boxed().toList();
  }

  /** Returns a log of the node {@code logKey} that has the stream of {@code partitionId}. */
  public static long getLogId(long logKey, int logCount, long partitionId) {
    long ingestorKey = getNodeKey(partitionId);
    return logKey == ingestorKey ? partitionId : logKey + (partitionId - ingestorKey) % logCount;
  }

  /**
   * An edge.
   *
   * @param route the selected output of a junction, or null for all
   * @param idSuffix appended to the id of each record on this edge: empty, or starting with {@code
   *     /}
   */
  public record Input(String signature, @Nullable String route, String idSuffix) {}
}
