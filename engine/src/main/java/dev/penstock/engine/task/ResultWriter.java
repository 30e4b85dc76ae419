package dev.penstock.engine.task;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.link.FailureOutbox;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.state.LogState;
import dev.penstock.operator.Holder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Appends a task's results to its log. One entry holds the state update, the input's position and
 * the output, so an input that is read again is recognized and skipped.
 */
final class ResultWriter {
  /**
   * Without rows or a heartbeat, the own stream gets an entry once its time has advanced this far.
   */
  private static final long MIN_TIME_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The ingest time that every input has reached, and what is held of the records up to it. */
  private record Progress(long watermarkNanos, HeldTimes heldTimes) {}

  private final LogWriter writer;
  private final LogState state;
  private final long streamId;
  private final Counters counters;
  private final WriteWindow.Usage usage;
  private final FailureOutbox failures;
  private final OutputHeldTimes heldTimes;

  ResultWriter(
      ServingLog log,
      Counters counters,
      WriteWindow.Usage usage,
      FailureOutbox failures,
      OutputHeldTimes heldTimes) {
    this.heldTimes = heldTimes;
    writer = log.getWriter();
    state = writer.getState();
    streamId = log.getLogId();
    this.counters = counters;
    this.usage = usage;
    this.failures = failures;
    appendPendingRuns(new Progress(0, getOwnStream().head().getHeldTimes()));
  }

  OutputHeldTimes getHeldTimes() {
    return heldTimes;
  }

  boolean admitsFailures() {
    return !failures.isFull();
  }

  /** Returns the stream that the junction starts if it has a window or a sort. */
  StreamState getOwnStream() {
    return state.getStream(streamId);
  }

  /** Appends {@code result} to the stream of {@code step}, at its position. */
  void appendAtInput(Step step, int inputRowCount, JunctionRunner.Result result) {
    StreamHeader input = step.getHeader();
    if (result.emission() != null) {
      counters.add(input.origin().revision(), inputRowCount, result);
    }
    Mark mark = input.mark();
    EntryBody body = result.bodies().isEmpty() ? EntryBody.EMPTY : result.bodies().getFirst();
    appendWithFailures(
        input.origin().partitionId(),
        mark.position(),
        result,
        () ->
            writer.appendRecords(
                input.origin(),
                mark.position(),
                mark.nextRecordNumber(),
                mark.revisions(),
                mark.getHeldTimes(),
                step.hasDiscardedRows() ? body.withGap(step.getGapNanos()) : body,
                result.updates()));
  }

  /** Moves the head of the stream of {@code input} past it, and adds that to {@code result}. */
  private void markProcessed(StreamHeader input, JunctionRunner.Result result) {
    Origin origin = input.origin();
    Mark head = state.getStream(origin.partitionId()).head();
    Mark mark = input.mark();
    StateUpdate progress =
        new StateUpdate.InputProgress(
            origin.partitionId(),
            new Mark(
                mark.position(),
                head.nextOffset(),
                mark.nextRecordNumber(),
                head.byteCount(),
                mark.ingestTimeNanos(),
                head.countSkippedNumbers(origin.firstRecordNumber()),
                mark.revisions(),
                mark.getHeldTimes()));
    state.apply(progress);
    result.updates().add(progress);
  }

  /**
   * Appends {@code result} to the junction's own stream, with one entry for each run.
   *
   * @param input the entry that the result completes, if any
   * @param watermarkNanos the ingest time that every input has reached
   * @param isHeartbeat whether the stream needs an entry although nothing has changed
   */
  void appendToOwnStream(
      @Nullable StreamHeader input,
      int inputRowCount,
      JunctionRunner.Result result,
      long watermarkNanos,
      boolean isHeartbeat) {
    // Segments from before the junction had its own stream can read the input's, and accept no gap.
    StreamHeader readInput =
        input == null
                || state.getCursors().listPartitionCursors(input.origin().partitionId()).isEmpty()
            ? null
            : input;
    if (input != null && readInput == null) {
      markProcessed(input, result);
    }
    Mark head = getOwnStream().head();
    RevisionRange revisions = Objects.requireNonNull(head.revisions());
    Holder.Emission emission = result.emission();
    counters.add(revisions.barrierRevision(), inputRowCount, result);
    counters.reorderedCount += emission == null ? 0 : emission.reorderedCount();
    long oldestHeldRevision =
        Math.max(
            revisions.oldestHeldRevision(), emission == null ? 0 : emission.oldestHeldRevision());
    List<StateUpdate.Run> runs = numberRuns(result, head.nextRecordNumber());
    if (runs.isEmpty()
        && (isHeartbeat
            || !result.getFailures().isEmpty()
            || head.holdsRowsBefore(oldestHeldRevision)
            || watermarkNanos - head.ingestTimeNanos() >= MIN_TIME_STEP_NANOS)) {
      runs.add(
          new StateUpdate.Run(
              head.nextRecordNumber(),
              0,
              revisions.barrierRevision(),
              oldestHeldRevision,
              EntryFormat.NO_BYTES,
              EntryFormat.NO_BYTES));
    }
    heldTimes.onEmission(emission);
    Progress progress =
        new Progress(
            watermarkNanos,
            runs.isEmpty()
                ? head.getHeldTimes()
                : heldTimes.computeAfter(head, watermarkNanos, input));
    if (readInput != null) {
      appendAfterEmptyEntry(readInput, runs, progress, result);
      return;
    }
    if (runs.size() > 1) {
      result.updates().add(new StateUpdate.PendingRuns(runs.subList(1, runs.size())));
    }
    if (!runs.isEmpty() || !result.updates().isEmpty()) {
      appendWithFailures(
          streamId,
          head.position() + 1,
          result,
          () -> {
            if (runs.isEmpty()) {
              writer.appendUpdates(result.updates(), false);
            } else {
              appendRun(runs.getFirst(), progress, result.updates());
              appendPendingRuns(progress);
            }
          });
    }
  }

  private void appendAfterEmptyEntry(
      StreamHeader input,
      List<StateUpdate.Run> runs,
      Progress progress,
      JunctionRunner.Result result) {
    Mark mark = input.mark();
    result.updates().add(new StateUpdate.PendingRuns(runs));
    appendWithFailures(
        input.origin().partitionId(),
        mark.position(),
        result,
        () -> {
          writer.appendRecords(
              input.origin(),
              mark.position(),
              mark.nextRecordNumber(),
              mark.revisions(),
              mark.getHeldTimes(),
              EntryBody.EMPTY,
              result.updates());
          appendPendingRuns(progress);
        });
  }

  private static List<StateUpdate.Run> numberRuns(JunctionRunner.Result result, long firstNumber) {
    List<StateUpdate.Run> runs = new ArrayList<>(1);
    long number = firstNumber;
    for (EntryBody body : result.bodies()) {
      Holder.Emission emission = Objects.requireNonNull(result.emission());
      Records records = emission.runs().get(runs.size()).records();
      runs.add(
          new StateUpdate.Run(
              number,
              records.getRowCount(),
              records.origin().revision(),
              emission.getOldestHeldRevision(runs.size()),
              body.prefix(),
              body.rows()));
      number += records.getRowCount();
    }
    return runs;
  }

  private void appendPendingRuns(Progress progress) {
    List<StateUpdate.Run> runs = state.getPendingRuns();
    for (int i = 0; i < runs.size(); i++) {
      if (runs.get(i).firstRecordNumber() >= getOwnStream().head().nextRecordNumber()) {
        appendRun(
            runs.get(i),
            progress,
            i < runs.size() - 1 ? List.of() : List.of(new StateUpdate.PendingRuns(List.of())));
      }
    }
  }

  private void appendRun(StateUpdate.Run run, Progress progress, List<StateUpdate> updates) {
    StreamState stream = getOwnStream();
    writer.appendRecords(
        new Origin(
            streamId,
            run.firstRecordNumber(),
            run.revision(),
            Math.max(stream.head().ingestTimeNanos(), progress.watermarkNanos)),
        Mark.getPosition(writer.getUniqueEndOffset()),
        run.firstRecordNumber() + run.rowCount(),
        new RevisionRange(run.oldestHeldRevision(), stream.barrierRevision()),
        progress.heldTimes,
        new EntryBody(run.prefix(), run.rows()),
        updates);
  }

  /**
   * Runs {@code append}, which moves the stream {@code partitionId} to at least {@code position} if
   * there are failures.
   */
  private void appendWithFailures(
      long partitionId, long position, JunctionRunner.Result result, Runnable append) {
    long previousBytes = writer.getAppendedBytes();
    failures.appendWithFailures(
        failures.stageLargeFailures(partitionId, position, result.getFailures()),
        result.updates(),
        append);
    long sizeBytes = writer.getAppendedBytes() - previousBytes;
    usage.addBytes(sizeBytes);
    writer.runAfterCommit(() -> usage.releaseBytes(sizeBytes));
  }
}
