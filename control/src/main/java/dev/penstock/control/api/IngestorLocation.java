package dev.penstock.control.api;

import dev.penstock.core.data.RestoreGap;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.Map;

/**
 * A hint for routing records; the partitions themselves validate.
 *
 * @param primaries the primary of partition i, whose log id is {@code nodeKey + i}
 * @param replicas the servers that are up, are not slow, and hold a replica of any partition
 * @param formerKeys the keys that the ingestor had with other partition counts
 * @param lineage the periods of {@link dev.penstock.control.state.LineageTable}
 * @param revision the latest revision that the answering control server has
 */
public record IngestorLocation(
    String nodeId,
    long nodeKey,
    Schema schema,
    String keyField,
    List<ServerInfo> primaries,
    List<ServerInfo> replicas,
    Map<String, String> options,
    List<Long> formerKeys,
    List<RestoreGap> restoreGaps,
    List<String> lineage,
    long revision) {}
