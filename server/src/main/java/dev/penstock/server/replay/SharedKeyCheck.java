package dev.penstock.server.replay;

import dev.penstock.core.data.Records;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Verifies that the ingestors whose outputs a replay omits have no key in common with the others,
 * so that the range has not affected those outputs. Confined to one thread.
 */
final class SharedKeyCheck {
  private final ReplayContext context;
  private final List<String> omittedIngestorIds;
  private final Map<Long, Boolean> isOmittedByKeyHash = new HashMap<>();

  SharedKeyCheck(ReplayContext context, List<String> omittedIngestorIds) {
    this.context = context;
    this.omittedIngestorIds = omittedIngestorIds;
  }

  void addRecords(String ingestorId, Records records) {
    boolean isOmitted = omittedIngestorIds.contains(ingestorId);
    for (int row = 0; row < records.getRowCount() && !omittedIngestorIds.isEmpty(); row++) {
      Boolean wasOmitted = isOmittedByKeyHash.put(IdleKeyCheck.hashKey(records, row), isOmitted);
      if (wasOmitted != null && wasOmitted != isOmitted) {
        context.reportGap(
            "A change split windows without a barrier in %s, which shares a key with another ingestor, so no log stores which part has which of its records"
                .formatted(String.join(" and ", omittedIngestorIds)));
      }
    }
  }

  long getMemoryBytes() {
    return (long) IdleKeyCheck.BYTES_PER_KEY * isOmittedByKeyHash.size();
  }
}
