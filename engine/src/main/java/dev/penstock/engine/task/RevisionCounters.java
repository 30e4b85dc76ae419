package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.Junction;
import java.util.Arrays;
import java.util.List;

/** A task's counts at the start of a revision, and its records of that revision by route. */
final class RevisionCounters {
  private final long revision;
  private final long earlierOutputCount;
  private final long earlierFailureCount;
  private long inputCount;
  private long[] outputCounts = {};

  RevisionCounters(long revision, long earlierOutputCount, long earlierFailureCount) {
    this.revision = revision;
    this.earlierOutputCount = earlierOutputCount;
    this.earlierFailureCount = earlierFailureCount;
  }

  void addRecords(int inputRowCount, List<Junction.Output> outputs) {
    inputCount += inputRowCount;
    for (Junction.Output output : outputs) {
      byte[] routes = output.routes();
      int rowCount = output.records().getRowCount();
      if (routes == null) {
        addOutputs(0, rowCount);
      } else {
        for (int row = 0; row < rowCount; row++) {
          addOutputs(routes[row], 1);
        }
      }
    }
  }

  Inspector.RevisionStart toRevisionStart() {
    return new Inspector.RevisionStart(
        revision,
        earlierOutputCount,
        earlierFailureCount,
        new Inspector.RouteCounts(inputCount, Arrays.stream(outputCounts).boxed().toList()));
  }

  private void addOutputs(int routeIndex, int rowCount) {
    if (routeIndex >= outputCounts.length) {
      outputCounts = Arrays.copyOf(outputCounts, routeIndex + 1);
    }
    outputCounts[routeIndex] += rowCount;
  }
}
