package dev.penstock.slice;

import dev.penstock.graph.FlowNode;
import java.util.List;

/**
 * What the logs of one node need to continue after a declared loss, which may have removed their
 * newest committed entries. It describes the control state at the latest such loss.
 *
 * @param lossCount the number of such losses so far
 * @param revision the latest committed revision
 * @param partitionIds the partitions whose records pass through the logs
 * @param barriers for each ingestor upstream, in the order of revisions, its latest barriers and
 *     those that open or close an unretired segment
 * @param consumers the nodes whose tasks were restarted because they read the logs
 */
public record LogRecovery(
    int lossCount,
    long revision,
    List<Long> partitionIds,
    List<Barrier> barriers,
    List<Consumer> consumers) {
  /** A node, with the first generation after the loss of each of its instances. */
  public record Consumer(long nodeKey, List<Long> generations) {}

  /** Returns whether the cursor's segment had retired before the loss. */
  public boolean isRetired(CursorKey cursor) {
    long ingestorKey = FlowNode.getNodeKey(cursor.partitionId());
    return cursor.openRevision() <= revision
        && barriers.stream()
            .filter(barrier ->
                barrier.ingestorKey() == ingestorKey && barrier.revision() == cursor.openRevision())
            .flatMap(barrier -> barrier.flows().stream())
            .noneMatch(flow -> flow.nodeKey() == cursor.nodeKey() && flow.signature() != null);
  }

  /** Returns the lowest generation of the cursor's task that cannot have read a lost entry. */
  public long getMinGeneration(CursorKey cursor) {
    long partitionIndex = cursor.partitionId() - FlowNode.getNodeKey(cursor.partitionId());
    for (Consumer consumer : consumers) {
      if (consumer.nodeKey == cursor.nodeKey()) {
        return consumer.generations.get((int) (partitionIndex % consumer.generations.size()));
      }
    }
    return 0;
  }
}
