package dev.penstock.control.leader;

import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.LogEntry;
import dev.penstock.control.state.StorageFormat;
import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.Worker;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One term's access to time, consensus and workers. No callback runs after the term has ended. */
final class LeaderContext {
  private static final long UNKNOWN_OUTCOME_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  final Environment environment;
  final ControlState state;
  final long term;

  private final Map<Long, Runnable> proposals = new HashMap<>();
  private long nextSequence;
  private boolean closed;

  LeaderContext(Environment environment, ControlState state, long term) {
    this.environment = environment;
    this.state = state;
    this.term = term;

    this.nextSequence = generateId();
  }

  long getNowNanos() {
    return environment.loop().getMonotonicNanos();
  }

  long getEpochNanos() {
    return environment.loop().getEpochNanos();
  }

  int getSlowdownFactor() {
    return ClusterTiming.getSlowdownFactor(state.getServers().size());
  }

  /** Returns a random number that is not negative. */
  long generateId() {
    return environment.loop().getRandom().nextLong() >>> 2;
  }

  void schedule(long delayNanos, Runnable task) {
    environment.loop().schedule(delayNanos, () -> runIfOpen(task));
  }

  /** Returns a trigger that runs {@code task} once in a later loop task, however often it fires. */
  Runnable createTrigger(Runnable task) {
    return new Runnable() {
      private boolean scheduled;

      @Override
      public void run() {
        if (!scheduled) {
          scheduled = true;
          environment
              .loop()
              .execute(() -> {
                scheduled = false;
                runIfOpen(task);
              });
        }
      }
    };
  }

  /**
   * Proposes {@code command}. {@code onDone} runs when it was applied or its outcome is unknown,
   * and reads the state to find out whether it had an effect.
   */
  void propose(Command command, Runnable onDone) {
    long sequence = nextSequence++;
    proposals.put(sequence, onDone);
    environment
        .consensus()
        .propose(
            StorageFormat.encode(LogEntry.class, new LogEntry(term, sequence, command)),
            () -> schedule(UNKNOWN_OUTCOME_DELAY_NANOS, () -> completeProposal(term, sequence)));
  }

  void completeProposal(long entryTerm, long sequence) {
    Runnable onDone = entryTerm == term ? proposals.remove(sequence) : null;
    if (onDone != null) {
      onDone.run();
    }
  }

  void confirmLeadership(Consumer<Boolean> callback) {
    environment.consensus().confirmLeadership(leads -> runIfOpen(() -> callback.accept(leads)));
  }

  <T> void runOnWorker(
      Worker worker, Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    worker.submit(
        task,
        result -> runIfOpen(() -> onSuccess.accept(result)),
        failure -> runIfOpen(() -> onFailure.accept(failure)));
  }

  void close() {
    closed = true;
  }

  private void runIfOpen(Runnable task) {
    if (!closed) {
      task.run();
    }
  }
}
