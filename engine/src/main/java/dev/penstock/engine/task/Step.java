package dev.penstock.engine.task;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.operator.Junction;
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
  private @Nullable Result result;
  private boolean isPartial;
  private long wholePosition;

  /**
   * Creates a step.
   *
   * @param entries parallel to {@code logKeys}: the log's next entry, which can have more records
   *     than the step, or null if it has none of them
   * @param entry an entry with exactly the step's position and records
   */
  Step(List<Long> logKeys, @Nullable FeedEntry[] entries, FeedEntry entry) {
    this.logKeys = logKeys;
    this.entries = entries;
    this.entry = entry;
  }

  /** Returns an entry with the step's position, origin and barrier. */
  FeedEntry getEntry() {
    return entry;
  }

  @Nullable FeedEntry findEntry(int inputIndex) {
    return entries[inputIndex];
  }

  List<Long> getLogKeys() {
    return logKeys;
  }

  /** Returns whether any input log has rows here, which is false for a plain heartbeat. */
  boolean hasRows() {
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
        return new Step(logKeys, entries, source.getPart(firstNumber, firstNumber + recordCount));
      }
    }
    throw new IllegalStateException("No input log has position=" + entry.getPosition());
  }

  /** Returns the first input log that has replayed rows for one node here, or -1. */
  int findReplayedIndex() {
    for (int i = 0; i < entries.length; i++) {
      if (getTargetKey(i) != 0) {
        return i;
      }
    }
    return -1;
  }

  /** Returns the node for which an input log has replayed rows here, or 0. */
  long getTargetKey(int inputIndex) {
    FeedEntry source = entries[inputIndex];
    return source == null ? 0 : source.getTargetKey();
  }

  /** Returns the step's rows in each input log, or null for a log that has none or only a copy. */
  Junction.@Nullable Output[] readLogRecords() {
    long firstNumber = entry.getHeader().origin().firstRecordNumber();
    Junction.@Nullable Output[] records = new Junction.Output[entries.length];
    for (int i = 0; i < entries.length; i++) {
      FeedEntry source = entries[i];
      if (source != null && source.isDivisible()) {
        source = source.getPart(firstNumber, firstNumber + entry.getRecordCount());
      }
      boolean isCopy = getTargetKey(i) != 0 && i != findReplayedIndex();
      records[i] = source == null || isCopy ? null : source.getRecords();
    }
    return records;
  }

  /**
   * Completes the step for its output.
   *
   * @param hasMoreRows whether later steps have further rows at the same position
   * @param undividedPosition the position of the step that this is a part of
   */
  void setResult(Result evaluated, boolean hasMoreRows, long undividedPosition) {
    result = evaluated;
    isPartial = hasMoreRows;
    wholePosition = undividedPosition;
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

  boolean isPartial() {
    return isPartial;
  }

  /** Returns this part's failures, at a position that does not depend on the division. */
  LogRequest.LetterGroup createLetterGroup(List<RecordFailure> failures) {
    return new LogRequest.LetterGroup(
        entry.getHeader().origin().partitionId(),
        wholePosition,
        failures,
        !isPartial && entry.getPosition() == wholePosition);
  }
}
