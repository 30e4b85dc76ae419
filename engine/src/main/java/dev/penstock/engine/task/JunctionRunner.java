package dev.penstock.engine.task;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.execution.Evaluators;
import dev.penstock.engine.execution.Outcome;
import dev.penstock.engine.execution.PipelineAccount;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.engine.execution.WorkerPool;
import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.state.StoreTasks;
import dev.penstock.log.ReplicatedLog;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.UndoLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a stateful junction on its store, one call at a time, and undoes a call that does not
 * finish. A cheap call runs on the shard if its batch is small. If it is large, it runs on the
 * store worker while its lane reads ahead. A call that is costly or reads the disk borrows the
 * store and runs in the {@link WorkerPool}, while all lanes wait.
 */
final class JunctionRunner {
  /** Leaves room for the entry's header, and for the failures that are not staged. */
  private static final long MAX_RESULT_BYTES = ReplicatedLog.MAX_PAYLOAD_BYTES - (4 << 20);

  /**
   * What a call has produced, ready to append.
   *
   * @param emission has one run unless the junction is a {@link Holder}
   * @param bodies the encoded runs
   */
  record Result(
      Holder.@Nullable Emission emission, List<EntryBody> bodies, List<StateUpdate> updates) {
    int getRowCount() {
      return emission == null ? 0 : emission.getRowCount();
    }

    List<RecordFailure> getFailures() {
      return emission == null ? List.of() : emission.failures();
    }
  }

  /** Calls a method of the junction, on any thread. */
  interface Invocation {
    Holder.@Nullable Emission invokeJunction(Junction.StateContext state, int rowCount);
  }

  /** Creates the context of a call. A snapshot may be used on another thread. */
  interface ContextFactory {
    Junction.StateContext createContext(boolean isSnapshot);
  }

  /** What happens when a call exceeds the {@link BatchLimit}. */
  enum Division {
    /** The limit does not apply. */
    NONE,
    /** The lane takes fewer records. */
    RECORDS,
    /** The call is repeated with a lower row count, and leaves windows to later calls. */
    WINDOWS
  }

  /** One call, at {@code mark} of a partition. {@code onResult} runs on the event loop. */
  record Call(
      long partitionId,
      Mark mark,
      int rowCount,
      Division division,
      ContextFactory contexts,
      Invocation invocation,
      Consumer<Result> onResult) {}

  private record Failure(Mark mark, Outcome<Result> outcome) {}

  /** A batch and a sweep can have one position, but only the batch's caller can divide it. */
  private record Caller(long partitionId, boolean isSweep) {
    static Caller of(Call call) {
      return new Caller(call.partitionId, call.division == Division.WINDOWS);
    }
  }

  private final TaskContext context;
  private final Evaluators evaluators;
  private final PipelineAccount account;

  /** Counts the input of each unfinished call, as an estimate of what it will append. */
  private final WriteWindow.Usage usage;

  private final StoreTasks tasks;
  private final Runnable wakeLanes;

  /** Usable only in a store task or a job, or while there is none. */
  private final StateStore store;

  /** For each partition with unfinished store tasks, the last of them. */
  private final Map<Long, BatchTask> lastTasks = new HashMap<>();

  /** The partitions whose lanes have passed a store task that did not finish. */
  private final Set<Long> rewoundPartitionIds = new HashSet<>();

  /** For each caller, the failed job that it has not seen yet. */
  private final Map<Caller, Failure> failures = new HashMap<>();

  /** Whether one of the unfinished store tasks has failed, so that the later ones must not run. */
  private AtomicBoolean hasFailedTask = new AtomicBoolean();

  private WorkerPool.@Nullable Job<Result> job;
  private boolean isCostly;
  private boolean isSweepCostly;
  private boolean hasRun;

  JunctionRunner(
      TaskContext context,
      PipelineAccount account,
      WriteWindow.Usage usage,
      StoreTasks tasks,
      StateStore store,
      Runnable wakeLanes) {
    this.context = context;
    this.account = account;
    this.usage = usage;
    this.tasks = tasks;
    this.store = store;
    this.wakeLanes = wakeLanes;
    evaluators = context.evaluators();
  }

  /** Encodes {@code emission} with the store's changes. The caller must have the store. */
  Result encodeResult(Holder.@Nullable Emission emission) {
    List<StateUpdate> updates = new ArrayList<>(2);
    byte[] delta = store.drainDelta();
    if (delta.length > 0) {
      updates.add(new StateUpdate.StoreDelta(delta));
    }
    long sizeBytes = delta.length;
    List<EntryBody> bodies = new ArrayList<>(1);
    if (emission != null) {
      for (Junction.Output run : emission.runs()) {
        bodies.add(EntryBody.encode(run));
        sizeBytes += bodies.getLast().getSizeBytes();
      }
      if (!emission.failures().isEmpty() && !(emission.failures() instanceof FailedRecords)) {
        sizeBytes += FailedRecords.estimateSizeBytes(emission.failures());
      }
    }
    checkResultSize(sizeBytes);
    return new Result(emission, bodies, updates);
  }

  /** A log that refuses an entry halts the server, so the call fails while it can be undone. */
  private static void checkResultSize(long sizeBytes) {
    if (sizeBytes > MAX_RESULT_BYTES) {
      throw BatchLimit.findCurrent() != null
          ? new BatchLimit.ExceededException()
          : new StepFailedException(
              "The output and state of one record have sizeBytes=%d, above maxBytes=%d"
                  .formatted(sizeBytes, MAX_RESULT_BYTES),
              null);
    }
  }

  /**
   * Processes a batch of {@code sizeBytes}. Returns whether its lane may pass it. Otherwise {@code
   * wakeLane} runs once its result is appended or the call must be repeated.
   */
  boolean runBatch(Junction junction, Call call, long sizeBytes, Runnable wakeLane) {
    throwAnyFailure(call);
    isCostly |= !hasRun && junction.isInterpreted();
    hasRun = true;
    if (trySubmitTask(call, sizeBytes)) {
      return true;
    }
    finishTasks(call.partitionId);
    if (!isCostly && runOnShard(call) != null) {
      return true;
    }
    startJob(call, sizeBytes, true, wakeLane);
    return false;
  }

  /** As {@link #runBatch}, for the sweep that precedes a batch of {@code sizeBytes}. */
  boolean runLeadingSweep(Call call, long sizeBytes, Runnable wakeLane) {
    throwAnyFailure(call);
    if (hasRun && !isSweepCostly && trySubmitTask(call, sizeBytes)) {
      return true;
    }
    isSweepCostly = runSweep(call, wakeLane) == null;
    return !isSweepCostly;
  }

  /** Returns whether {@code call} belongs on the store worker, and then submits it. */
  private boolean trySubmitTask(Call call, long sizeBytes) {
    if (isCostly
        || store.isSpilled()
        || (tasks.isEmpty() && sizeBytes < context.storeWorker().minBytes())) {
      return false;
    }
    hasFailedTask = tasks.isEmpty() ? new AtomicBoolean() : hasFailedTask;
    BatchTask task = new BatchTask(call, sizeBytes);
    usage.addBytes(sizeBytes);
    lastTasks.put(call.partitionId, task);
    tasks.submitTask(context.storeWorker().worker(), task);
    return true;
  }

  /** Emits windows. Returns the result, or null if {@code wakeLane} will run as for a batch. */
  @Nullable Result runSweep(Call call, Runnable wakeLane) {
    throwAnyFailure(call);
    finishTasks(call.partitionId);
    Result result = runOnShard(call);
    if (result == null) {
      startJob(call, 0, false, wakeLane);
    }
    return result;
  }

  /** Returns the mark of the partition's last unfinished store task, if any. */
  @Nullable Mark findPendingMark(long partitionId) {
    BatchTask task = lastTasks.get(partitionId);
    return task == null ? null : task.call.mark;
  }

  /** Runs {@code action} once the partition's results are appended; never if one of them fails. */
  void runAfterTasks(long partitionId, Runnable action) {
    BatchTask task = lastTasks.get(partitionId);
    if (task != null) {
      task.followers.add(action);
    } else if (!rewoundPartitionIds.contains(partitionId)) {
      action.run();
    }
  }

  /** Makes the store usable, and the log ready for the partition's next entry. */
  void finishTasks(long partitionId) {
    tasks.finishAll();
    checkRewind(partitionId);
  }

  /** Throws {@link TaskOutput.RewindException} if the lane has passed a step that has failed. */
  void checkRewind(long partitionId) {
    if (!rewoundPartitionIds.isEmpty() && rewoundPartitionIds.contains(partitionId)) {
      if (!tasks.isEmpty()) {
        tasks.finishAll();
      }
      rewoundPartitionIds.remove(partitionId);
      throw new TaskOutput.RewindException();
    }
  }

  private void throwAnyFailure(Call call) {
    Failure failure = failures.isEmpty() ? null : failures.remove(Caller.of(call));
    if (failure != null && failure.mark.position() == call.mark.position()) {
      var _ = failure.outcome.getValue();
    }
  }

  /** Returns null if the call was stopped. */
  private @Nullable Result runOnShard(Call call) {
    Junction.StateContext state = call.contexts.createContext(false);
    UndoLog undoLog = createUndoLog(call);
    Outcome<Result> outcome = evaluators.runOnShard(() -> invokeAtomically(call, state, undoLog));
    if (outcome.isStopped()) {
      return null;
    }
    call.onResult.accept(outcome.getValue());
    return outcome.getValue();
  }

  private void startJob(Call call, long sizeBytes, boolean measuresCost, Runnable wakeLane) {
    Junction.StateContext state = call.contexts.createContext(true);
    UndoLog undoLog = createUndoLog(call);
    usage.addBytes(sizeBytes);
    tasks.lendStore(() -> {
      Objects.requireNonNull(job).cancelAndWait();
      undoLog.rollBack();
      usage.releaseBytes(sizeBytes);
      tasks.endLoan().forEach(context.loop()::execute);
      wakeLane.run();
    });
    job =
        evaluators
            .getWorkers()
            .submitJob(
                account,
                call,
                () -> invokeAtomically(call, state, undoLog),
                outcome -> {
                  List<Runnable> waiters = tasks.endLoan();
                  if (outcome.failure() == null) {
                    call.onResult.accept(outcome.getValue());
                  } else {
                    failures.put(Caller.of(call), new Failure(call.mark, outcome));
                  }
                  if (measuresCost) {
                    isCostly =
                        outcome.failure() != null
                            || !evaluators.isCheap(Objects.requireNonNull(job));
                  }
                  job = null;
                  usage.releaseBytes(sizeBytes);
                  // The other lanes come first, so that each partition gets its turn.
                  waiters.stream()
                      .filter(waiter -> !waiter.equals(wakeLane))
                      .forEach(Runnable::run);
                  wakeLane.run();
                });
  }

  private static UndoLog createUndoLog(Call call) {
    return new UndoLog(call.division == Division.WINDOWS ? 0 : call.rowCount);
  }

  /** Runs on any thread that has the store. If it throws, the store is unchanged. */
  private Result invokeAtomically(Call call, Junction.StateContext state, UndoLog undoLog) {
    for (int count = call.rowCount; ; count = Math.ceilDiv(count, BatchLimit.DIVISOR)) {
      int rowCount = count;
      BatchLimit limit =
          switch (call.division) {
            case NONE -> null;
            case RECORDS -> evaluators.getBatchLimit();

            case WINDOWS -> rowCount > 1 ? BatchLimit.DEFAULT : null;
          };
      try {
        return store.runWithUndoLog(
            undoLog,
            () ->
                BatchLimit.runLimited(
                    limit, () -> encodeResult(call.invocation.invokeJunction(state, rowCount))));
      } catch (BatchLimit.ExceededException e) {
        if (call.division != Division.WINDOWS) {
          throw e;
        }
      }
    }
  }

  /** A call that its lane has passed before its outcome is known. */
  private final class BatchTask implements StoreTasks.Task {
    final Call call;
    final List<Runnable> followers = new ArrayList<>(1);
    private final long sizeBytes;
    private final Junction.StateContext state;
    private final AtomicBoolean hasFailed = hasFailedTask;
    private @Nullable UndoLog undoLog;
    private @Nullable Result result;
    private long runNanos;

    BatchTask(Call call, long sizeBytes) {
      this.sizeBytes = sizeBytes;
      this.call = call;
      state = call.contexts.createContext(true);
    }

    @Override
    public void run() {
      if (!hasFailed.get()) {
        long startNanos = context.loop().getMonotonicNanos();
        UndoLog writes = createUndoLog(call);
        undoLog = writes;
        result = evaluators.runBounded(() -> invokeAtomically(call, state, writes)).value();
        hasFailed.set(result == null);
        runNanos = context.loop().getMonotonicNanos() - startNanos;
      }
    }

    @Override
    public void finish() {
      lastTasks.remove(call.partitionId, this);
      account.addWorkerNanos(runNanos);
      if (result == null) {
        // The repetition runs as a job, which reports why it fails.
        isCostly = true;
        rewoundPartitionIds.add(call.partitionId);
        wakeLanes.run();
      } else {
        call.onResult.accept(result);
        followers.forEach(Runnable::run);
      }
      usage.releaseBytes(sizeBytes);
    }

    @Override
    public void undo() {
      if (undoLog != null) {
        undoLog.rollBack();
      }
    }
  }
}
