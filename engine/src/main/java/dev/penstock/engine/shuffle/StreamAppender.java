package dev.penstock.engine.shuffle;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.operator.Junction;
import java.util.Arrays;
import java.util.List;

/** Appends entries to one partition of a keyed relay's stream. */
record StreamAppender(LogWriter writer, ShuffleGroup.Summary summary) {
  /**
   * Appends {@code records}, which are re-keyed and may be empty, with {@code progress}.
   *
   * @param heldRevision the revision of rows that a sort has held across a barrier, or 0
   */
  void appendRows(Records records, long heldRevision, StateUpdate.ShuffleProgress progress) {
    int[] originRows = new int[records.getRowCount()];
    Arrays.setAll(originRows, row -> row);
    writer.getState().apply(progress);
    appendEntry(
        EntryBody.encode(new Junction.Output(records.withOriginRows(originRows), null, List.of())),
        originRows.length,
        heldRevision,
        List.of(progress),
        progress.gapNanos() != 0);
  }

  boolean tryAppendHeartbeat() {
    if ((summary.timeNanos() <= getStream().head().ingestTimeNanos()
            && !getStream().head().holdsRowsBefore(getOldestHeldRevision()))
        || getStream().barrierRevision() == 0) {
      return false;
    }
    appendEntry(EntryBody.EMPTY, 0, 0, List.of(), false);
    return true;
  }

  private void appendEntry(
      EntryBody body, int rowCount, long heldRevision, List<StateUpdate> updates, boolean hasGap) {
    StateUpdate.StreamState stream = getStream();
    Mark head = stream.head();
    long oldestHeldRevision = getOldestHeldRevision();
    // No barrier between the two revisions has concerned the input of held rows.
    long revision =
        heldRevision == 0 ? stream.barrierRevision() : Math.max(heldRevision, oldestHeldRevision);
    // Windows take the time of a gap from its entry, whose time can lag behind the discarded rows.
    boolean marksGap =
        hasGap || head.ingestTimeNanos() < writer.getState().getShuffle().getGapNanos();
    writer.appendRecords(
        new Origin(
            stream.partitionId(),
            head.nextRecordNumber(),
            revision,
            Math.max(head.ingestTimeNanos(), summary.timeNanos())),
        Mark.getPosition(writer.getUniqueEndOffset()),
        head.nextRecordNumber() + rowCount,
        new RevisionRange(oldestHeldRevision, stream.barrierRevision()),
        summary.getHeldTimesAfter(head),
        marksGap ? body.withGap(0) : body,
        updates);
  }

  private long getOldestHeldRevision() {
    return summary.getOldestHeldRevisionAfter(getStream().head(), getStream().barrierRevision());
  }

  private StateUpdate.StreamState getStream() {
    return writer.getState().getStream(writer.getLog().getLogId());
  }
}
