package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.Junction;

/** A task's record counts in its current generation. */
final class Counters {
  long inputCount;
  long outputCount;
  long failureCount;
  long inputCountSinceOutput;

  /** The batches that an emitter has passed to its sinks. */
  long deliveryCount;

  private long revision;
  private long inputCountBeforeRevision;
  private long outputCountBeforeRevision;
  private Inspector.Baseline baseline = new Inspector.Baseline(0, 0, 0);

  Inspector.Baseline getBaseline() {
    return baseline;
  }

  void add(int inputRowCount, Junction.Output output) {
    if (output.records().origin().revision() > revision) {
      revision = output.records().origin().revision();
      inputCountBeforeRevision = inputCount;
      outputCountBeforeRevision = outputCount;
    }
    inputCount += inputRowCount;
    outputCount += output.records().getRowCount();
    inputCountSinceOutput =
        output.records().getRowCount() > 0 ? 0 : inputCountSinceOutput + inputRowCount;
    failureCount += output.failures().size();
    if (output.records().getRowCount() > 0) {
      baseline =
          new Inspector.Baseline(inputCountBeforeRevision, outputCountBeforeRevision, failureCount);
    }
  }
}
