package dev.penstock.control.api;

import dev.penstock.core.data.Schema;
import java.util.List;

/**
 * A hint for routing records; the partitions themselves validate.
 *
 * @param primaries the primary of partition i, whose log id is {@code nodeKey + i}
 * @param replicas the servers that are up and hold a replica of any partition
 * @param rootKey the identity that a change of the partition count keeps
 * @param layoutNumber how often that count has changed
 */
public record IngestorLocation(
    String nodeId,
    long nodeKey,
    Schema schema,
    String keyField,
    List<ServerInfo> primaries,
    List<ServerInfo> replicas,
    long rootKey,
    int layoutNumber,
    List<Parent> parents) {
  /** The partitions of an earlier layout, which closed at {@code closedNanos} in epoch time. */
  public record Parent(long nodeKey, Schema schema, List<ServerInfo> primaries, long closedNanos) {}
}
