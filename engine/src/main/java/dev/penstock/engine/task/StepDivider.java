package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.program.PartSize;
import dev.penstock.engine.program.RowRanges;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.Junction;
import org.jspecify.annotations.Nullable;

/**
 * Divides the records at one position while their evaluation exceeds the {@link BatchLimit}. It
 * first takes fewer records: such a part has its own position, and is an entry in the logs
 * downstream. If one record has several rows in the input logs, it then takes fewer rows: those
 * parts share a position.
 */
final class StepDivider {
  private final long position;
  private final PartSize recordCount = new PartSize();
  private @Nullable RowRanges rows;
  private boolean isRepeatable = true;

  StepDivider(long position) {
    this.position = position;
  }

  long getPosition() {
    return position;
  }

  /** Returns the next records of {@code whole}. They end at {@code processed} if that is inside. */
  Step selectRecords(Step whole, Mark processed) {
    FeedEntry entry = whole.getEntry();
    if (processed.position() >= position || !entry.isDivisible()) {
      return whole;
    }
    long processedCount = entry.getRecordCount() - (position - processed.position());
    return whole.selectRecords(processedCount > 0 ? processedCount : recordCount.getMaxCount());
  }

  /** Returns the rows of {@code part} to evaluate next, for each input log. */
  Junction.@Nullable Output[] selectRows(Step part) {
    return rows == null ? part.readLogRecords() : rows.selectRange(part.readLogRecords());
  }

  boolean dividesRows() {
    return rows != null;
  }

  /** Returns whether rows at the same position follow those that were selected. */
  boolean hasMoreRows() {
    return rows != null && !rows.isLast();
  }

  /** Returns whether every lane that starts at this entry selects the same parts. */
  boolean isRepeatable() {
    return isRepeatable && rows == null;
  }

  void markUnrepeatable() {
    isRepeatable = false;
  }

  /** Takes note that the selected rows of {@code part} were too many. */
  void shrinkPart(Step part) {
    if (part.getEntry().isDivisible()) {
      recordCount.shrinkFrom(part.getEntry().getRecordCount());
    } else if (rows == null) {
      rows = new RowRanges(part.readLogRecords());
    } else {
      rows.shrinkRange();
    }
  }

  /** Moves past the selected rows. */
  void passPart() {
    if (rows != null && !rows.isLast()) {
      rows.passRange();
    } else {
      rows = null;

      recordCount.countSuccess();
    }
  }
}
