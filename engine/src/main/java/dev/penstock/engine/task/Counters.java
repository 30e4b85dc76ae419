package dev.penstock.engine.task;

import dev.penstock.operator.Junction;

/** A task's record counts in its current generation. */
final class Counters {
  long inputCount;
  long outputCount;
  long failureCount;
  long inputCountSinceOutput;

  /** The batches that an emitter has passed to its sinks. */
  long deliveryCount;

  void add(int inputRowCount, Junction.Output output) {
    inputCount += inputRowCount;
    outputCount += output.records().getRowCount();
    inputCountSinceOutput =
        output.records().getRowCount() > 0 ? 0 : inputCountSinceOutput + inputRowCount;
    failureCount += output.failures().size();
  }
}
