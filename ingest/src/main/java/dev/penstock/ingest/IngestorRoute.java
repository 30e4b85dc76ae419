package dev.penstock.ingest;

import dev.penstock.core.data.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hint for decoding and routing an ingestor's records; the partitions have the last word.
 *
 * @param primaries the primary of partition i, whose log id is {@code firstPartitionId + i}
 * @param replicas the servers that are up and hold a replica of any partition
 * @param rootKey the identity that a change of the partition count keeps
 * @param layoutNumber how often that count has changed
 * @param parents the earlier layouts that still answer retries
 */
public record IngestorRoute(
    long firstPartitionId,
    Schema schema,
    String keyField,
    List<Server> primaries,
    List<Server> replicas,
    long rootKey,
    int layoutNumber,
    List<Parent> parents) {
  /** Creates the route of an ingestor whose partition count has never changed. */
  public IngestorRoute(
      long firstPartitionId,
      Schema schema,
      String keyField,
      List<Server> primaries,
      List<Server> replicas) {
    this(firstPartitionId, schema, keyField, primaries, replicas, firstPartitionId, 0, List.of());
  }

  /** The partitions of an earlier layout, which closed at {@code closedNanos} in epoch time. */
  public record Parent(
      long firstPartitionId, Schema schema, List<Server> primaries, long closedNanos) {}

  /** A data server and the {@code host:port} of its native listener. */
  public record Server(String name, String nativeAddress) {}

  boolean hasPartition(long partitionId) {
    return Long.compareUnsigned(partitionId - firstPartitionId, primaries.size()) < 0;
  }

  /** Returns this route or that of a parent, whichever has the partition; null if none does. */
  @Nullable IngestorRoute findLayout(long partitionId) {
    if (hasPartition(partitionId)) {
      return this;
    }
    return parents.stream()
        .map(parent ->
            new IngestorRoute(
                parent.firstPartitionId, parent.schema, keyField, parent.primaries, replicas))
        .filter(route -> route.hasPartition(partitionId))
        .findAny()
        .orElse(null);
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

  IngestorRoute withSchema(Schema replacement) {
    return new IngestorRoute(
        firstPartitionId,
        replacement,
        keyField,
        primaries,
        replicas,
        rootKey,
        layoutNumber,
        parents);
  }

  IngestorRoute withPrimaries(List<Server> replacement) {
    return new IngestorRoute(
        firstPartitionId, schema, keyField, replacement, replicas, rootKey, layoutNumber, parents);
  }
}
