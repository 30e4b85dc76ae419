package dev.penstock.server.inspection;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates statuses whose backlogs include the records that wait at the log owners upstream. */
public final class NodeStatuses {
  private final Map<Long, NodePlacement> ownersByLogId;
  private final ClusterSample sample;
  private final Map<Long, NodeStatus> statusesByKey = new HashMap<>();
  private final Set<Long> startedLogIds = new HashSet<>();

  public NodeStatuses(List<NodePlacement> nodes, ClusterSample sample) {
    ownersByLogId = indexOwners(nodes);
    this.sample = sample;
  }

  /** Returns {@code readers}, and the junctions and relays upstream that own a log. Blocks. */
  public static List<NodePlacement> listUpstreamNodes(
      ControlClient control, List<NodePlacement> readers) {
    List<NodePlacement> nodes = new ArrayList<>(readers);
    Map<Long, NodePlacement> unvisited = indexOwners(awaitResult(control.listNodes()));
    for (int index = 0; index < nodes.size(); index++) {
      for (SliceItem.Location log : nodes.get(index).inputLogs()) {
        Optional.ofNullable(unvisited.remove(log.logId())).ifPresent(nodes::add);
      }
    }
    return nodes;
  }

  public NodeStatus getStatus(NodePlacement node) {
    NodeStatus status = statusesByKey.get(node.nodeKey());
    if (status == null) {
      status = new NodeStatus(node, sample, this::findOwnerStatus);
      statusesByKey.put(node.nodeKey(), status);
    }
    return status;
  }

  private @Nullable NodeStatus findOwnerStatus(long logId) {
    NodePlacement owner = ownersByLogId.get(logId);
    if (owner == null) {
      return null;
    }
    // Segments of different revisions can form a cycle of logs.
    return startedLogIds.add(logId) ? getStatus(owner) : statusesByKey.get(logId);
  }

  private static Map<Long, NodePlacement> indexOwners(List<NodePlacement> nodes) {
    Map<Long, NodePlacement> owners = new HashMap<>();
    nodes.stream()
        .filter(node -> node.ownsLog() && node.kind() != NodeKind.INGESTOR)
        .forEach(node -> owners.put(node.nodeKey(), node));
    return owners;
  }
}
