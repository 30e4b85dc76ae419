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
  /** Appends {@code records}, which are re-keyed and may be empty, with {@code progress}. */
  void appendRows(Records records, StateUpdate.ShuffleProgress progress) {
    int[] originRows = new int[records.getRowCount()];
    Arrays.setAll(originRows, row -> row);
    writer.getState().apply(progress);
    appendEntry(
        EntryBody.encode(new Junction.Output(records.withOriginRows(originRows), null, List.of())),
        originRows.length,
        List.of(progress),
        progress.gapNanos() != 0);
  }

  boolean tryAppendHeartbeat() {
    if (summary.timeNanos() <= getStream().head().ingestTimeNanos()
        || getStream().barrierRevision() == 0) {
      return false;
    }
    appendEntry(EntryBody.EMPTY, 0, List.of(), false);
    return true;
  }

  private void appendEntry(
      EntryBody body, int rowCount, List<StateUpdate> updates, boolean hasGap) {
    StateUpdate.StreamState stream = getStream();
    Mark head = stream.head();
    long revision = stream.barrierRevision();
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
        new RevisionRange(revision, revision),
        summary.getHeldTimesAfter(head),
        marksGap ? body.withGap() : body,
        updates);
  }

  private StateUpdate.StreamState getStream() {
    return writer.getState().getStream(writer.getLog().getLogId());
  }
}
