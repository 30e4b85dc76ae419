package dev.penstock.server.backup;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;

/** Follows the entries of an ingestor's partition to its last record number. */
final class PartitionHead {
  private final long partitionId;
  private Mark head = Mark.START;

  PartitionHead(long partitionId) {
    this.partitionId = partitionId;
  }

  void readEntry(byte[] payload) {
    if (payload.length == 0) {
      return;
    }
    if (EntryFormat.readPartitionId(payload) == partitionId) {
      head = EntryFormat.readHeader(payload).mark();
    }
    for (StateUpdate update : EntryFormat.readUpdates(payload)) {
      if (update instanceof StateUpdate.StreamState latest && latest.partitionId() == partitionId) {
        head = latest.head();
      }
    }
  }

  String getNextRecordId() {
    return Origin.getIdPrefix(partitionId) + head.nextRecordNumber();
  }

  long getRecordCount() {
    return head.getRecordCount();
  }
}
