package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.List;

/** A partition that a replay reads. {@code layoutIndex} is that in {@link FlowGraph#layouts}. */
record ReplayedPartition(FlowGraph flow, int layoutIndex, FlowGraph.Partition partition) {
  /** Returns the partitions of all flows, parents before their children. */
  static List<ReplayedPartition> listPartitions(NodeFlows flows) {
    List<ReplayedPartition> partitions = new ArrayList<>();
    for (FlowGraph flow : flows.flows()) {
      for (int index = 0; index < flow.layouts().size(); index++) {
        for (FlowGraph.Partition partition : flow.layouts().get(index).partitions()) {
          partitions.add(new ReplayedPartition(flow, index, partition));
        }
      }
    }
    return partitions;
  }

  /** Throws a 409 unless the flows have the partition. */
  static ReplayedPartition findPartition(NodeFlows flows, long partitionId) {
    return listPartitions(flows).stream()
        .filter(partition -> partition.getId() == partitionId)
        .findFirst()
        .orElseThrow(() ->
            new HttpProblem(
                409,
                "An ingestor of the replay no longer reaches "
                    + flows.node().nodeId()
                    + "; start the replay again"));
  }

  long getId() {
    return partition.log().logId();
  }

  String getIngestorId() {
    return flow.getIngestor().nodeId();
  }
}
