package dev.penstock.engine.task;

import dev.penstock.engine.entry.OutputHistory;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.operator.Junction;
import org.jspecify.annotations.Nullable;

/** A task's record counts in its current generation, and those that it has inherited. */
final class Counters implements RemoteCursor.HistoryOwner {
  private final long generation;
  private OutputHistory inherited = OutputHistory.EMPTY;

  /** Once set, every advance stores the history, so that it supersedes those in idle cursors. */
  private boolean storesHistory;

  long inputCount;
  long outputCount;
  long failureCount;
  private long inputCountSinceOutput;

  /** The batches that an emitter has passed to its sinks. */
  long deliveryCount;

  /** The counts up to which {@link TaskCostMeter} has reported the cost. */
  long meteredInputCount;

  long meteredDeliveryCount;

  Counters(long generation) {
    this.generation = generation;
  }

  void add(int inputRowCount, Junction.Output output) {
    inputCount += inputRowCount;
    outputCount += output.records().getRowCount();
    inputCountSinceOutput =
        output.records().getRowCount() > 0 ? 0 : inputCountSinceOutput + inputRowCount;
    failureCount += output.failures().size();
    storesHistory |= inputCountSinceOutput > 0;
  }

  OutputHistory getHistory() {
    return new OutputHistory(
        generation,
        inherited.inputCount() + inputCount,
        inherited.outputCount() + outputCount,
        inherited.failureCount() + failureCount,
        inputCountSinceOutput + (outputCount == 0 ? inherited.inputCountSinceOutput() : 0));
  }

  @Override
  public @Nullable OutputHistory findHistoryToStore() {
    return storesHistory ? getHistory() : null;
  }

  @Override
  public void inheritHistory(OutputHistory stored) {
    if (stored.generation() < generation && stored.isNewerThan(inherited)) {
      inherited = stored;
      storesHistory = true;
    }
  }
}
