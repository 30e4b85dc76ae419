package dev.penstock.control.leader;

import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.Worker;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** One term's access to time, consensus and workers. No callback runs after the term has ended. */
final class LeaderContext {

  final Environment environment;
  final ControlState state;
  final long term;
  final DecisionProposer proposer;

  private boolean closed;

  LeaderContext(Environment environment, ControlState state, long term) {
    this.environment = environment;
    this.state = state;
    this.term = term;

    proposer = new DecisionProposer(this);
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
   * Proposes {@code command}. {@code onDone} runs when it was applied, has failed or has an unknown
   * outcome, and reads the state to find out whether it had an effect.
   */
  void propose(Command command, Runnable onDone) {
    proposer.proposeCommand(command, List.of(), onDone, _ -> onDone.run());
  }

  /** Logs that {@code request} has thrown, and returns its refusal. */
  Result.Failure reportFailure(Object request, RuntimeException cause) {
    String detail =
        "%s has failed with an internal error, and had no effect; report the log of server %s: %s"
            .formatted(request.getClass().getSimpleName(), environment.localName(), cause);
    environment.loop().reportDefect(detail, cause);
    return new Result.Failure(ControlException.Code.CONFLICT, detail);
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
