package dev.penstock.engine.task;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.OrderedSender;
import dev.penstock.engine.link.SendLease;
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
  private boolean hasDiscardedRows;

  private @Nullable Result result;
  private boolean isPartial;
  private boolean isRepeatable = true;

  private @Nullable SegmentCursors cursors;
  private @Nullable SendLease lease;
  private @Nullable OrderedSender sender;

  /**
   * Creates a step.
   *
   * @param entries parallel to {@code logKeys}: the log's next entry, which can have more records
   *     than the step, or null if it has none of them
   * @param entry an entry with exactly the step's position and records
   */
  Step(
      List<Long> logKeys,
      @Nullable FeedEntry[] entries,
      FeedEntry entry,
      boolean hasDiscardedRows) {
    this.hasDiscardedRows = hasDiscardedRows;
    this.logKeys = logKeys;
    this.entries = entries;
    this.entry = entry;
  }

  StreamHeader getHeader() {
    return entry.getHeader();
  }

  /** Returns an entry with the step's position, origin and barrier. */
  FeedEntry getEntry() {
    return entry;
  }

  /** Returns the next entry of each input log that has one at the step. */
  List<FeedEntry> listEntries() {
    return Arrays.stream(entries).filter(Objects::nonNull).toList();
  }

  @Nullable FeedEntry findEntry(int inputIndex) {
    return entries[inputIndex];
  }

  /** Returns whether a discard, here or upstream, may have dropped rows of the step. */
  boolean hasDiscardedRows() {
    return hasDiscardedRows;
  }

  /** Returns an upper bound for the ingest time of the rows that a discard has dropped. */
  long getGapNanos() {
    return listEntries().stream()
        .mapToLong(FeedEntry::getLatestIngestTimeNanos)
        .reduce(entry.getLatestIngestTimeNanos(), Math::max);
  }

  void markDiscarded() {
    hasDiscardedRows |= entry.getRecordCount() > 0;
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
        return new Step(
            logKeys,
            entries,
            source.getPart(firstNumber, firstNumber + recordCount),
            hasDiscardedRows);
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
      records[i] = source == null ? null : source.getRecords();
    }
    return records;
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

  boolean isPartial() {
    return isPartial;
  }

  void setCursors(SegmentCursors segmentCursors) {
    cursors = segmentCursors;
  }

  StepLetters getLetters() {
    return new StepLetters(Objects.requireNonNull(cursors), entry.getPosition(), isRepeatable);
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
