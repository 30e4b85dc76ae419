package dev.penstock.operator.step;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.state.PagedStateStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Steps that succeed or fail together for each input row. Immutable.
 *
 * <p>The steps after a {@code resample} are a stage of their own. If one of them failed the read,
 * each later read would emit the failing interval again.
 *
 * <p>The steps before the first stateful one run once over the batch and drop failed rows. The rest
 * run optimistically: if a row fails, the attempt's writes are discarded, and the rows before it
 * run again. A failure is final only for the first row of an attempt, which saw committed state
 * alone. Attempts then grow by doubling, so the work stays linear in the number of rows.
 *
 * <p>A batch that exceeds its {@link BatchLimit} is the caller's to divide. Without that limit, the
 * input is what one record has produced. If that is too large, all steps run in smaller attempts,
 * and a row fails if it exceeds a limit alone or with the earlier rows.
 */
final class Stage {
  private static final long MAX_OUTPUT_BYTES = 20 << 20;
  private static final int MAX_OUTPUT_ROW_COUNT = 1 << 17;
  private static final int MAX_DELTA_BYTES = 8 << 20;
  private static final long MAX_ATTEMPT_BYTES = 16 << 20;
  private static final int COST_PER_STEP = 200;
  private static final int COST_PER_VALUE = 1;
  private static final int COST_PER_STATE_ACCESS = 60;
  private static final int SHRINK_FACTOR = 8;
  private static final String TOO_LARGE = "the record exceeds a size limit of the junction";

  private final List<Step> steps;
  private final List<Step> statelessSteps;
  private final List<Step> transactionalSteps;
  private final int stateCount;

  private final @Nullable Stage nextStage;

  /** The {@code resample} that ends the previous stage, if it has {@code correctFor}. */
  private final @Nullable ResampleStep correctingStep;

  Stage(List<Step> allSteps) {
    this(allSteps, null);
  }

  private Stage(List<Step> allSteps, @Nullable ResampleStep correctingStep) {
    this.correctingStep = correctingStep;
    int end = findStageEnd(allSteps);
    steps = List.copyOf(allSteps.subList(0, end));
    ResampleStep ownStep =
        steps.stream()
            .filter(ResampleStep.class::isInstance)
            .map(ResampleStep.class::cast)
            .filter(step -> step.correctionNanos() != 0)
            .findFirst()
            .orElse(null);
    nextStage =
        end == allSteps.size() && ownStep == null
            ? null
            : new Stage(allSteps.subList(end, allSteps.size()), ownStep);
    stateCount = steps.stream().mapToInt(step -> step.getStateDeclarations().size()).sum();
    int statelessCount = 0;
    while (statelessCount < steps.size()
        && steps.get(statelessCount).getStateDeclarations().isEmpty()) {
      statelessCount++;
    }
    statelessSteps = List.copyOf(steps.subList(0, statelessCount));
    transactionalSteps = List.copyOf(steps.subList(statelessCount, steps.size()));
  }

  /**
   * Returns the index after a {@code resample} with its report and check, or else the number of
   * steps.
   */
  private static int findStageEnd(List<Step> steps) {
    for (int i = 1; i < steps.size(); i++) {
      if (steps.get(i - 1) instanceof ResampleStep) {
        int end = steps.get(i) instanceof IntervalReportStep ? i + 1 : i;
        return end < steps.size() && steps.get(end) instanceof ReadCheckStep ? end + 1 : end;
      }
    }
    return steps.size();
  }

  /** Returns the output, and adds the rows of {@code input} that fail to {@code failures}. */
  Records runSteps(
      Records input,
      Junction.@Nullable StateContext state,
      long evictionTimeNanos,
      List<FailedRecords.Chunk> failures) {
    NavigableMap<Integer, String> errors = new TreeMap<>();
    Records output = evaluateRows(input, state, evictionTimeNanos, errors);
    if (!errors.isEmpty()) {
      List<Field> fields = new ArrayList<>(input.batch().schema().fields());
      fields.removeIf(field -> field.name().equals(WindowLayout.LATE_FIELD));
      Schema reported = new Schema(fields);
      failures.addAll(
          FailedRecords.createChunks(input.withBatch(input.batch().project(reported)), errors));
    }
    return nextStage == null
        ? output
        : nextStage.runSteps(output, state, evictionTimeNanos, failures);
  }

  /** Returns the error of each row on which these steps, which must be stateless, fail. */
  NavigableMap<Integer, String> findErrors(Records input) {
    NavigableMap<Integer, String> errors = new TreeMap<>();
    evaluateRows(input, null, 0, errors);
    return errors;
  }

  /** Returns the output, and puts the error of each failed row of {@code input} in errors. */
  private Records evaluateRows(
      Records input,
      Junction.@Nullable StateContext state,
      long evictionTimeNanos,
      NavigableMap<Integer, String> errors) {
    int[] indexes = createRange(0, input.getRowCount());
    Records records = input.withOriginRows(indexes);
    BatchLimit limit = BatchLimit.findCurrent();
    Supplier<Attempt> attempts = () -> new Attempt(state, evictionTimeNanos, input);
    if (correctingStep != null) {
      UndeliveredChanges changes =
          new UndeliveredChanges(correctingStep, input, Objects.requireNonNull(state), errors);
      List<Step> allSteps = new ArrayList<>(steps);
      allSteps.addFirst(changes);
      // Each failure ends an attempt, and each attempt can rewrite a key's whole entry.
      NavigableMap<Integer, String> statelessErrors = new TreeMap<>();
      if (!statelessSteps.isEmpty()
          && !transactionalSteps.isEmpty()
          && runStatelessSteps(changes.applyStep(records, attempts.get()), limit, statelessErrors)
              != null) {
        changes.addFirstFailures(statelessErrors);
        records = removeFailedRows(records, statelessErrors);
      } else {
        statelessErrors.clear();
      }
      records = runTransactions(allSteps, records, state, attempts, limit, errors);
      changes.storeEntries();
      errors.putAll(statelessErrors);
      return attempts.get().restoreOriginRows(records);
    }
    Records prefix = runStatelessSteps(records, limit, errors);
    if (prefix == null) {
      errors.clear();
      records = runTransactions(steps, records, state, attempts, limit, errors);
    } else if (transactionalSteps.isEmpty()) {
      records = prefix;
    } else {
      records = runTransactions(transactionalSteps, prefix, state, attempts, limit, errors);
    }
    return attempts.get().restoreOriginRows(records);
  }

  /** Returns null if the record exceeds a size limit. */
  private @Nullable Records runStatelessSteps(
      Records input, @Nullable BatchLimit limit, NavigableMap<Integer, String> errors) {
    Records output =
        runWithinBudget(
            limit,
            () -> {
              Records records = input;
              for (Step step : statelessSteps) {
                Attempt attempt = new Attempt(null, 0, input);
                records = removeFailedRows(applyStep(step, records, attempt), attempt.getErrors());
                errors.putAll(attempt.getErrors());
              }
              return records;
            });
    return output != null && isWithinLimits(limit, output.getRowCount(), output.getSizeBytes())
        ? output
        : null;
  }

  private static boolean isWithinLimits(@Nullable BatchLimit limit, int rowCount, long sizeBytes) {
    if (limit != null) {
      limit.checkSize(rowCount, sizeBytes);
    }
    return rowCount <= MAX_OUTPUT_ROW_COUNT && sizeBytes <= MAX_OUTPUT_BYTES;
  }

  /** Runs steps up to the first that fails a row. Returns null if the record exceeds the budget. */
  private static @Nullable Records runAttempt(
      List<Step> steps, Records input, Attempt attempt, @Nullable BatchLimit limit) {
    return runWithinBudget(
        limit,
        () -> {
          Records records = input;
          for (int i = 0; i < steps.size() && attempt.getErrors().isEmpty(); i++) {

            records = applyStep(steps.get(i), records, attempt);
          }
          return records;
        });
  }

  private static @Nullable Records runWithinBudget(
      @Nullable BatchLimit limit, Supplier<Records> attempt) {
    try {
      return AllocationBudget.runAttempt(
          limit == null ? MAX_ATTEMPT_BYTES : limit.maxBytes(), attempt);
    } catch (AllocationBudget.ExceededException _) {
      if (limit != null) {
        throw new BatchLimit.ExceededException();
      }
      return null;
    }
  }

  private static Records applyStep(Step step, Records input, Attempt attempt) {
    WorkMeter.chargeCost(
        COST_PER_STEP
            + COST_PER_VALUE * (input.getRowCount() + 1L) * input.batch().columns().size());
    return step.applyStep(input, attempt);
  }

  private static int getWrittenBytes(Junction.@Nullable StateContext state) {
    return state == null ? 0 : ((PagedStateStore) state.store()).getWrittenBytes();
  }

  private Records runTransactions(
      List<Step> steps,
      Records input,
      Junction.@Nullable StateContext state,
      Supplier<Attempt> attempts,
      @Nullable BatchLimit limit,
      NavigableMap<Integer, String> errors) {
    List<Records> outputs = new ArrayList<>();
    int rowCount = input.getRowCount();
    int[] indexes = input.originRows();
    int start = 0;
    int length = rowCount;

    // Attempts grow again only after the rows that were too large together.
    int oversizedEnd = 0;
    int outputRowCount = 0;
    long outputBytes = 0;
    int initialWrittenBytes = getWrittenBytes(state);
    // The last attempt may be empty, so that there is always an output with the result's schema.
    while (start < rowCount || outputs.isEmpty()) {
      if (limit == null && getWrittenBytes(state) - initialWrittenBytes > MAX_DELTA_BYTES) {
        for (; start < rowCount; start++) {
          errors.put(indexes[start], TOO_LARGE);
        }
      }
      int end = (int) Math.min((long) start + length, rowCount);
      while (end > start && end < rowCount && indexes[end] == indexes[end - 1]) {
        end++;
      }
      Attempt attempt = attempts.get();
      Records records =
          end - start == rowCount ? input : input.selectRows(createRange(start, end), end - start);
      WorkMeter.chargeCost((long) COST_PER_STATE_ACCESS * stateCount * records.getRowCount());
      Records output = runAttempt(steps, records, attempt, limit);
      Map.Entry<Integer, String> failure = attempt.getErrors().firstEntry();
      if (failure == null
          && (output == null
              || !isWithinLimits(
                  limit,
                  outputRowCount + output.getRowCount(),
                  outputBytes + output.getSizeBytes()))) {
        if (indexes[start] != indexes[end - 1]) {
          length = Math.ceilDiv(Math.min(length, end - start), SHRINK_FACTOR);
          oversizedEnd = Math.max(oversizedEnd, end);
          continue;
        }
        failure = Map.entry(indexes[start], TOO_LARGE);
      }
      if (failure == null) {
        attempt.commitWrites();
        if (limit != null && getWrittenBytes(state) - initialWrittenBytes > MAX_DELTA_BYTES / 2) {
          throw new BatchLimit.ExceededException();
        }
        outputs.add(Objects.requireNonNull(output));
        outputRowCount += output.getRowCount();
        outputBytes += output.getSizeBytes();
        length = end < oversizedEnd ? length : 2 * Math.max(end - start, 1);
        start = end;
      } else if (failure.getKey() == indexes[start]) {
        errors.put(failure.getKey(), failure.getValue());
        while (start < rowCount && indexes[start] == failure.getKey()) {
          start++;
        }
        length = 1;
      } else {
        length = 1;
        while (indexes[start + length] < failure.getKey()) {
          length++;
        }
      }
    }
    return RecordMerger.merge(outputs);
  }

  private static Records removeFailedRows(Records records, Map<Integer, String> errors) {
    if (errors.isEmpty()) {
      return records;
    }
    BitSet failed = new BitSet();
    errors.keySet().forEach(failed::set);
    int[] rows =
        IntStream.range(0, records.getRowCount())
            .filter(row -> !failed.get(records.originRows()[row]))
            .toArray();
    return records.selectRows(rows, rows.length);
  }

  private static int[] createRange(int from, int to) {
    int[] range = new int[to - from];
    for (int i = 0; i < range.length; i++) {
      range[i] = from + i;
    }
    return range;
  }
}
