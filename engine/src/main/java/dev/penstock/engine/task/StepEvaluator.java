package dev.penstock.engine.task;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.execution.Evaluators;
import dev.penstock.engine.execution.Outcome;
import dev.penstock.engine.execution.PipelineAccount;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.engine.execution.WorkerPool;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.ProgramEvaluation;
import dev.penstock.engine.program.RowRanges;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one lane's steps: on the shard while they are cheap and otherwise on a worker, and in
 * parts if they are too large.
 */
final class StepEvaluator {
  private static final long MAX_HELD_INPUT_BYTES = 32 << 20;

  private final Evaluators evaluators;
  private final PipelineAccount account;
  private final TaskOutput output;
  private final Runnable wakeLane;

  /** The inputs of the earlier rows at this position, because a log has one entry for all. */
  private final List<Junction.Output> heldInputs = new ArrayList<>();

  private @Nullable StepDivider divider;
  private WorkerPool.@Nullable Job<Step.Result> job;

  /** The outcome for the selected part. Many lanes can wait with one, so it may be collected. */
  private @Nullable SoftReference<Outcome<Step.Result>> retainedOutcome;

  StepEvaluator(
      Evaluators evaluators, PipelineAccount account, TaskOutput output, Runnable wakeLane) {
    this.evaluators = evaluators;
    this.account = account;
    this.output = output;
    this.wakeLane = wakeLane;
  }

  /**
   * Returns the first part of {@code whole} once the output can process it, which the caller must
   * then do. Otherwise it returns null, and wakes the lane when to ask again.
   *
   * @throws StepFailedException if an evaluation fails unexpectedly
   */
  @Nullable Step evaluateStep(Program program, Step whole, boolean isReprocessed) {
    FeedEntry entry = whole.getEntry();
    if (divider == null || divider.getPosition() != entry.getPosition()) {
      reset();
      divider = new StepDivider(entry.getPosition());
    }
    StepDivider parts = divider;
    Mark processed = output.getProcessedMark(entry.getHeader().origin().partitionId());
    Step part = parts.selectRecords(whole, processed);
    try {
      if (part.getHeader().mark().position() > processed.position()
          && !evaluatePart(program, part, parts, isReprocessed)) {
        return null;
      }
    } catch (BatchLimit.ExceededException _) {
      retainedOutcome = null;
      parts.shrinkPart(part);
      wakeLane.run();
      return null;
    }
    forgetPart();
    parts.passPart();
    return part;
  }

  /** Cancels the evaluation, and forgets how the current step is divided. */
  void reset() {
    forgetPart();
    divider = null;
  }

  /** Stops the work on the selected part, which the next call of {@link #evaluateStep} repeats. */
  void cancelJob() {
    if (job != null) {
      job.cancel();
    }
    job = null;
  }

  void forgetOutcome() {
    retainedOutcome = null;
  }

  private void forgetPart() {
    cancelJob();
    retainedOutcome = null;
    heldInputs.clear();
  }

  private boolean evaluatePart(
      Program program, Step part, StepDivider parts, boolean isReprocessed) {
    Outcome<Step.Result> outcome = retainedOutcome == null ? null : retainedOutcome.get();
    if (outcome == null && job == null) {
      outcome = startEvaluation(program, part, parts, isReprocessed);
    }
    if (outcome == null) {
      return false;
    }
    Step.Result result = outcome.getValue();
    if (program.getNode().ownsLog() && parts.hasMoreRows()) {
      holdInput(result.input());
      retainedOutcome = null;
      parts.passPart();
      wakeLane.run();
      return false;
    }
    part.setResult(addHeldInputs(result), parts.hasMoreRows(), parts.isRepeatable());
    if (output.applyRecords(program, part, wakeLane)) {
      return true;
    }
    retainedOutcome = new SoftReference<>(outcome);
    return false;
  }

  /** Returns the outcome, or null after passing the evaluation to a worker. */
  private @Nullable Outcome<Step.Result> startEvaluation(
      Program program, Step part, StepDivider parts, boolean isReprocessed) {
    Attempts attempts = new Attempts(program, part, parts, isReprocessed);
    Outcome<Step.Result> outcome = evaluators.runOnShard(() -> attempts.runAttempt(true));
    List<Program> started = attempts.finishAttempt();
    if (!outcome.isStopped()) {
      return outcome;
    }
    if (!started.isEmpty()) {
      started.getLast().setCostly(true);
    }
    job =
        evaluators
            .getWorkers()
            .submitJob(
                account,
                part.getEntry(),
                () -> attempts.runAttempt(false),
                finished -> {
                  boolean isCheap = evaluators.isCheap(Objects.requireNonNull(job));
                  for (Program computed : attempts.finishAttempt()) {
                    computed.setCostly(computed.isCostly() && !isCheap);
                  }
                  job = null;
                  retainedOutcome = new SoftReference<>(finished);
                  wakeLane.run();
                });
    return null;
  }

  private void holdInput(Junction.@Nullable Output input) {
    if (heldInputs.stream().mapToLong(held -> held.records().getSizeBytes()).sum()
            + (input == null ? 0 : input.records().getSizeBytes())
        > MAX_HELD_INPUT_BYTES) {
      throw new StepFailedException(
          "The inputs that derive from one log position exceed maxBytes=" + MAX_HELD_INPUT_BYTES,
          null);
    }
    if (input != null) {
      heldInputs.add(input);
    }
  }

  private Step.Result addHeldInputs(Step.Result last) {
    if (heldInputs.isEmpty()) {
      return last;
    }
    List<Junction.Output> inputs = new ArrayList<>(heldInputs);
    Optional.ofNullable(last.input()).ifPresent(inputs::add);
    Records records = RecordMerger.merge(inputs.stream().map(Junction.Output::records).toList());
    List<RecordFailure> failures =
        inputs.stream().flatMap(input -> input.failures().stream()).toList();
    return new Step.Result(
        new Junction.Output(records, null, failures), null, last.failuresByNodeId());
  }

  /** The evaluations of one part, of which all but the last are stopped. */
  private final class Attempts {
    final Program program;
    final Step part;
    final StepDivider parts;
    final Junction.@Nullable Output[] logRecords;
    final Map<String, Optional<Junction.Output>> sharedOutputs;
    final @Nullable BatchLimit limit;
    final boolean adoptsFailures;
    @Nullable ProgramEvaluation latest;

    Attempts(Program program, Step part, StepDivider parts, boolean isReprocessed) {
      this.program = program;
      this.part = part;
      this.parts = parts;
      logRecords = parts.selectRows(part);
      adoptsFailures = isReprocessed && program.getNode().ownsLog();
      // A shared output would hide the failures of the nodes upstream of it.
      sharedOutputs = !hasWholeEntry() || isReprocessed ? Map.of() : part.getEntry().getOutputs();
      limit =
          RowRanges.countRows(logRecords) <= 1
              ? null
              : part.getEntry().isDivisible() ? evaluators.getBatchLimit() : BatchLimit.DEFAULT;
    }

    private boolean hasWholeEntry() {
      return !parts.dividesRows();
    }

    /** Runs on the shard or on a worker. */
    Step.Result runAttempt(boolean isOnShard) {
      List<Long> logKeys = part.getLogKeys();
      ProgramEvaluation evaluation =
          new ProgramEvaluation(
              program,
              nodeKey -> logRecords[logRecords.length == 1 ? 0 : logKeys.indexOf(nodeKey)],
              sharedOutputs);
      latest = evaluation;
      if (isOnShard) {
        evaluation.avoidCostlyPrograms();
      }
      boolean hasOutput =
          !program.getNode().ownsLog() && program.getNode().kind() != NodeKind.EMITTER;
      return BatchLimit.runLimited(
          limit,
          () -> {
            Junction.Output input = evaluation.evaluateInput();
            if (adoptsFailures && !evaluation.getFailuresByNodeId().isEmpty()) {
              input = addFailures(input, evaluation.getFailuresByNodeId());
            }
            return new Step.Result(
                input,
                hasOutput ? evaluation.evaluateOutput(input) : null,
                evaluation.getFailuresByNodeId());
          });
    }

    /**
     * The tasks upstream passed these records under the earlier logic, so only this one sees them
     * fail.
     */
    private Junction.Output addFailures(
        Junction.@Nullable Output input, Map<String, List<RecordFailure>> upstream) {
      List<RecordFailure> failures = new ArrayList<>(input == null ? List.of() : input.failures());
      upstream.forEach((nodeId, failed) ->
          failed.forEach(failure -> failures.add(failure.withUpstreamNodeId(nodeId))));
      Batch empty = Batch.fromRows(program.getNode().inputSchema(), List.of());
      return new Junction.Output(
          input != null
              ? input.records()
              : Records.of(
                  part.getEntry().getHeader().origin(),
                  empty,
                  Column.createNulls(FieldType.STRING, 0)),
          null,
          failures);
    }

    /** Shares the outputs of the latest attempt, and returns the nodes on which it has worked. */
    List<Program> finishAttempt() {
      ProgramEvaluation evaluation = Objects.requireNonNull(latest);
      if (hasWholeEntry()) {
        evaluation.forEachOutput(part.getEntry()::shareOutput);
      }
      if (evaluation.hasExceededMemory()) {
        parts.markUnrepeatable();
      }
      return evaluation.getStartedPrograms();
    }
  }
}
