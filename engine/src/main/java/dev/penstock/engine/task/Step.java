package dev.penstock.engine.task;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.OrderedSender;
import dev.penstock.engine.link.SendLease;
import dev.penstock.engine.program.RowRanges;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a lane passes at once: the entries of a segment's input logs at the lowest unread position,
 * or a part of their records.
 */
final class Step {
  /**
   * What the stateless nodes have computed from a step.
   *
   * @param input the merged inputs of the lane's node; null if it has none
   * @param output the node's output, if it is a stateless junction or a derived relay
   * @param failuresByNodeId the failures upstream; complete only if the step is reprocessed
   */
  record Result(
      Junction.@Nullable Output input,
      Junction.@Nullable Output output,
      Map<String, List<RecordFailure>> failuresByNodeId) {}

  private final List<Long> logKeys;
  private final @Nullable FeedEntry[] entries;
  private final FeedEntry entry;
  private final long previousPosition;
  private final StreamHeader header;

  /** Set if the step has only the windows in {@code (previousPosition, header position]}. */
  private final @Nullable WindowRows windowRows;

  private final WindowCutter.@Nullable Selection selection;

  private @Nullable Result result;
  private boolean isPartial;
  private boolean isRepeatable = true;

  private @Nullable SendLease lease;
  private @Nullable OrderedSender sender;

  /**
   * Creates a step.
   *
   * @param entries parallel to {@code logKeys}: the log's next entry, which can have more records
   *     than the step, or null if it has none of them
   * @param entry an entry with exactly the step's position and records
   * @param previousPosition the position of the lane's previous step
   * @param selection set if the step has only some rows of {@code entries}
   */
  Step(
      List<Long> logKeys,
      @Nullable FeedEntry[] entries,
      FeedEntry entry,
      long previousPosition,
      WindowCutter.@Nullable Selection selection) {
    this(
        logKeys,
        entries,
        entry,
        Math.max(previousPosition, WindowPositions.getBasePosition(entry.getPosition())),
        entry.getHeader(),
        null,
        selection);
  }

  private Step(
      List<Long> logKeys,
      @Nullable FeedEntry[] entries,
      FeedEntry entry,
      long previousPosition,
      StreamHeader header,
      @Nullable WindowRows windowRows,
      WindowCutter.@Nullable Selection selection) {
    this.selection = selection;
    this.logKeys = logKeys;
    this.entries = entries;
    this.entry = entry;
    this.previousPosition = previousPosition;
    this.header = header;
    this.windowRows = windowRows;
  }

  /** Returns the header of {@link #getEntry}, with a lower position for a part of its windows. */
  StreamHeader getHeader() {
    return header;
  }

  /** Returns the position after which no input log has an entry before this step. */
  long getPreviousPosition() {
    return previousPosition;
  }

  /** Returns the step with only the {@code rows} at the positions {@code (from, to]}. */
  Step selectWindows(WindowRows rows, long from, long to) {
    long number = header.mark().nextRecordNumber();
    return new Step(
        logKeys,
        entries,
        entry,
        from,
        header.selectRange(number, number, from, to),
        rows,
        selection);
  }

  /** Returns whether {@link #selectWindows} has returned this step and can return a smaller one. */
  boolean hasDivisibleWindows() {
    return windowRows != null
        && windowRows.findPartEnd(previousPosition, 1) < header.mark().position();
  }

  /** Returns whether the step has other windows than those of {@link #getEntry}. */
  boolean omitsWindows() {
    return selection != null
        || (windowRows != null
            && (previousPosition > windowRows.startPosition()
                || header.mark().position() < windowRows.endPosition()));
  }

  /** Returns an entry with the step's position, origin and barrier. */
  FeedEntry getEntry() {
    return entry;
  }

  @Nullable FeedEntry findEntry(int inputIndex) {
    return entries[inputIndex];
  }

  /** Returns the entries that remain partly read after the step's last part. */
  List<StateUpdate.WindowCut> getWindowCuts() {
    return selection == null ? List.of() : selection.cuts();
  }

  List<Long> getLogKeys() {
    return logKeys;
  }

  /** Returns whether any input log has rows here, which is false for a plain heartbeat. */
  boolean hasRows() {
    if (selection != null) {
      return !Arrays.equals(selection.startRows(), selection.endRows());
    }
    return Arrays.stream(entries).anyMatch(source -> source != null && source.getRecords() != null);
  }

  /** Returns the step with only its first {@code recordCount} records. */
  Step selectRecords(long recordCount) {
    if (recordCount >= entry.getRecordCount()) {
      return this;
    }
    long firstNumber = entry.getHeader().origin().firstRecordNumber();
    for (FeedEntry source : entries) {
      if (source != null && source.getPosition() == entry.getPosition()) {
        return new Step(
            logKeys,
            entries,
            source.getPart(firstNumber, firstNumber + recordCount),
            previousPosition,
            null);
      }
    }
    throw new IllegalStateException("No input log has position=" + entry.getPosition());
  }

  /** Returns the step's rows in each input log, or null for a log that has none. */
  Junction.@Nullable Output[] readLogRecords() {
    long firstNumber = entry.getHeader().origin().firstRecordNumber();
    Junction.@Nullable Output[] records = new Junction.Output[entries.length];
    for (int i = 0; i < entries.length; i++) {
      FeedEntry source = entries[i];
      if (source != null && source.isDivisible()) {
        source = source.getPart(firstNumber, firstNumber + entry.getRecordCount());
      }
      if (selection == null) {
        records[i] = source == null ? null : source.getRecords();
      } else if (source != null && selection.startRows()[i] < selection.endRows()[i]) {
        records[i] =
            RecordMerger.selectRange(
                Objects.requireNonNull(source.getRecords()),
                selection.startRows()[i],
                selection.endRows()[i],
                0);
      }
    }
    return windowRows != null && omitsWindows()
        ? RowRanges.selectRows(
            records,
            windowRows.countRowsUntil(previousPosition),
            windowRows.countRowsUntil(header.mark().position()))
        : records;
  }

  /**
   * Completes the step for its output.
   *
   * @param hasMoreRows whether later steps have further rows at the same position
   * @param hasRepeatableRows whether every repetition has exactly these rows at this position
   */
  void setResult(Result evaluated, boolean hasMoreRows, boolean hasRepeatableRows) {
    result = evaluated;
    isPartial = hasMoreRows;
    isRepeatable = hasRepeatableRows;
  }

  Result getResult() {
    return Objects.requireNonNull(result);
  }

  /** Returns the rows of {@link Result#input}, or null if there are none. */
  @Nullable Records getInputRecords() {
    Junction.Output input = getResult().input();
    return input == null || input.records().getRowCount() == 0 ? null : input.records();
  }

  /** Returns the records that the node's inputs have multiplied beyond the limits. */
  List<RecordFailure> getInputFailures() {
    Junction.Output input = getResult().input();
    return input == null ? List.of() : input.failures();
  }

  /** Returns whether the stateless nodes have changed the number of rows. */
  boolean changesRowCount() {
    Records records = getInputRecords();
    int rowCount = records == null ? 0 : records.getRowCount();
    return rowCount != entry.getRecordCount() && rowCount != RowRanges.countRows(readLogRecords());
  }

  boolean isPartial() {
    return isPartial || header.mark().position() < entry.getPosition();
  }

  /** Returns the position by which the dead-letter log recognizes a repetition, or -1. */
  long getLetterPosition() {
    return isRepeatable ? entry.getPosition() : -1;
  }

  void setLease(SendLease laneLease) {
    lease = laneLease;
  }

  void setSender(@Nullable OrderedSender laneSender) {
    sender = laneSender;
  }

  /** Returns the sender that must hold the step's rows, or null if the sink is not shared. */
  @Nullable OrderedSender findSender() {
    return sender;
  }

  /** Returns the lease under which an emitter delivers the step's records. */
  SendLease getLease() {
    return Objects.requireNonNull(lease);
  }
}
