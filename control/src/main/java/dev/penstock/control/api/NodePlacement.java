package dev.penstock.control.api;

import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a node runs.
 *
 * @param removed true if the node is no longer in the graph and is finishing its backlog
 * @param instances instance i has the log id or task id {@code nodeKey + i}
 * @param inputLogs the logs that hold the node's cursors
 * @param deadLetterLog null until the cluster has enough data servers
 * @param destination an emitter's; null for other kinds, and from a leader of release 0.2.0
 * @param formerKeys the keys that the node had with other partition counts, newest first
 */
public record NodePlacement(
    String nodeId,
    long nodeKey,
    NodeKind kind,
    boolean ownsLog,
    boolean removed,
    List<Instance> instances,
    List<SliceItem.Location> inputLogs,
    SliceItem.@Nullable Location deadLetterLog,
    @Nullable String destination,
    List<Long> formerKeys) {
  /** Creates a placement without a destination and former keys. */
  public NodePlacement(
      String nodeId,
      long nodeKey,
      NodeKind kind,
      boolean ownsLog,
      boolean removed,
      List<Instance> instances,
      List<SliceItem.Location> inputLogs,
      SliceItem.@Nullable Location deadLetterLog) {
    this(
        nodeId,
        nodeKey,
        kind,
        ownsLog,
        removed,
        instances,
        inputLogs,
        deadLetterLog,
        null,
        List.of());
  }

  /**
   * One partition or instance.
   *
   * @param replicas includes the primary
   * @param waitingFor the servers without which its log cannot serve
   * @param downServers those of {@code waitingFor} that the leader has not reached for some seconds
   */
  public record Instance(
      String primary,
      List<String> replicas,
      long generation,
      List<String> waitingFor,
      List<String> downServers) {
    /** Creates an instance that waits for no server that is down. */
    public Instance(
        String primary, List<String> replicas, long generation, List<String> waitingFor) {
      this(primary, replicas, generation, waitingFor, List.of());
    }
  }
}
