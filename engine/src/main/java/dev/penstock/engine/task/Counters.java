package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.Junction;
import java.util.ArrayList;
import java.util.List;

/** A task's record counts in its current generation. */
final class Counters {
  private static final int MAX_REVISION_START_COUNT = 8;

  long inputCount;
  long outputCount;
  long failureCount;
  long inputCountSinceOutput;
  long sourceCount;

  /** The records that a sort has passed on after a newer one of their key. */
  long reorderedCount;

  /** The batches that an emitter has passed to its sinks. */
  long deliveryCount;

  private final List<Inspector.RevisionStart> revisionStarts = new ArrayList<>();
  private long revision;
  private long inputCountBeforeRevision;
  private long outputCountBeforeRevision;
  private Inspector.Baseline baseline = new Inspector.Baseline(0, 0, 0);

  Inspector.Baseline getBaseline() {
    return baseline;
  }

  void add(int inputRowCount, Junction.Output output) {
    add(
        output.records().origin().revision(),
        inputRowCount,
        output.records().getRowCount(),
        output.failures().size());
  }

  void add(long outputRevision, int inputRowCount, int outputRowCount, int failedRowCount) {
    if (outputRevision > revision) {
      revision = outputRevision;
      inputCountBeforeRevision = inputCount;
      outputCountBeforeRevision = outputCount;
    }
    inputCount += inputRowCount;
    outputCount += outputRowCount;
    inputCountSinceOutput = outputRowCount > 0 ? 0 : inputCountSinceOutput + inputRowCount;
    failureCount += failedRowCount;
    if (outputRowCount > 0) {
      baseline =
          new Inspector.Baseline(inputCountBeforeRevision, outputCountBeforeRevision, failureCount);
    }
  }

  /** Counts the answer of an emitter's sink. */
  void addDelivery(long deliveredRevision, int acceptedCount, int rejectedCount) {
    if (deliveredRevision > revision) {
      revision = deliveredRevision;
      revisionStarts.add(new Inspector.RevisionStart(revision, outputCount, failureCount));
      if (revisionStarts.size() > MAX_REVISION_START_COUNT) {
        revisionStarts.removeFirst();
      }
    }
    outputCount += acceptedCount;
    failureCount += rejectedCount;
  }

  List<Inspector.RevisionStart> listRevisionStarts() {
    return failureCount == 0 ? List.of() : List.copyOf(revisionStarts);
  }

  void addStep(Step step) {
    sourceCount += step.isPartial() ? 0 : step.getEntry().getRecordCount();
  }
}
