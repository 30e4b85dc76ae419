package dev.penstock.engine.owner;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.state.DeadLetterTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Drops the letters of one request that their writer has already stored. Complete entries are
 * recognized by position, and the letters of the incomplete one by hash, because a restarted writer
 * may divide that entry differently.
 */
final class LetterFilter {
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private final DeadLetterTable table;
  private final long writerId;
  private int skippedCount;

  LetterFilter(DeadLetterTable table, long writerId) {
    this.table = table;
    this.writerId = writerId;
  }

  /** Returns the new letters of {@code group}, and adds the updates that record them. */
  List<RecordFailure> selectNewLetters(LogRequest.LetterGroup group, List<StateUpdate> updates) {
    long partitionId = group.partitionId();
    long position = group.position();
    if (position < 0) {
      return group.failures();
    }
    if (position <= table.getWriterPosition(writerId, partitionId)) {
      return List.of();
    }
    DeadLetterTable.Progress progress = table.getProgress(writerId, partitionId, position);
    List<RecordFailure> letters = new ArrayList<>();
    LongStream.Builder hashes = LongStream.builder();
    for (RecordFailure letter : group.failures()) {
      long hash = hashLetter(letter);
      if (!progress.hashes().contains(hash)) {
        hashes.add(hash);
        if (progress.hashes().size() + skippedCount < progress.unhashedCount()) {
          skippedCount++;
        } else {
          letters.add(letter);
        }
      }
    }
    updates.add(
        group.isLast()
            ? new StateUpdate.WriterPosition(writerId, partitionId, position)
            : new StateUpdate.WriterProgress(
                writerId, partitionId, position, 0, hashes.build().toArray()));
    return letters;
  }

  /** The hashes are stored, so their input must not change. */
  private static long hashLetter(RecordFailure letter) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < letter.id().length(); index++) {
      hash = (hash ^ letter.id().charAt(index)) * FNV_PRIME;
    }
    return hash ^ letter.dataJson().hashCode() * FNV_PRIME;
  }
}
