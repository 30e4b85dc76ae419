package dev.penstock.ingest;

import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import dev.penstock.graph.FlowNode;
import java.util.List;
import java.util.Map;

/**
 * A hint for decoding and routing an ingestor's records; the partitions have the last word.
 *
 * @param primaries the primary of partition i, whose log id is {@code firstPartitionId + i}
 * @param replicas the servers that are up and hold a replica of any partition
 * @param formerKeys the first partition id of each earlier partition count
 * @param lineage the ingestor's period between renames, and then those that it continues
 * @param revision the latest revision that the answering control server had
 */
public record IngestorRoute(
    long firstPartitionId,
    Schema schema,
    String keyField,
    List<Server> primaries,
    List<Server> replicas,
    Map<String, String> options,
    List<Long> formerKeys,
    List<RestoreGap> restoreGaps,
    List<String> lineage,
    long revision) {
  /**
   * A data server, or for a primary its shard, and the {@code host:port} of its native listener.
   */
  public record Server(String name, String nativeAddress) {}

  boolean hasPartition(long partitionId) {
    return Long.compareUnsigned(partitionId - firstPartitionId, primaries.size()) < 0;
  }

  /** Returns whether a change of the partition count has closed the partition. */
  boolean hasFormerPartition(long partitionId) {
    return formerKeys.contains(FlowNode.getNodeKey(partitionId));
  }

  /**
   * Returns whether this route is later than {@code other}. One revision can have two layouts,
   * because the leader names the parents until a new partition count has its barriers.
   */
  boolean isNewerThan(IngestorRoute other) {
    return hasFormerPartition(other.firstPartitionId)
        || (revision > other.revision && !other.hasFormerPartition(firstPartitionId));
  }

  Server getPrimary(long partitionId) {
    return primaries.get((int) (partitionId - firstPartitionId));
  }

  /**
   * Returns whether both partitions belong to this ingestor and are served by different servers.
   */
  boolean hasDistinctPrimaries(long partitionId, long otherPartitionId) {
    return hasPartition(partitionId)
        && hasPartition(otherPartitionId)
        && !getPrimary(partitionId).equals(getPrimary(otherPartitionId));
  }

  /** Returns whether {@code earlier} has the same partitions with other primaries. */
  boolean hasMovedSince(IngestorRoute earlier) {
    return firstPartitionId == earlier.firstPartitionId && !primaries.equals(earlier.primaries);
  }

  IngestorRoute withSchema(AppendOutcome.StaleSchema current) {
    return new IngestorRoute(
        firstPartitionId,
        current.schema(),
        keyField,
        primaries,
        replicas,
        current.options(),
        formerKeys,
        restoreGaps,
        lineage,
        revision);
  }
}
