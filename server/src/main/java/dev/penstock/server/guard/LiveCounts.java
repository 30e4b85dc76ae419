package dev.penstock.server.guard;

import dev.penstock.engine.api.Inspector;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the live tasks have counted before and since the guarded {@code revision}. */
record LiveCounts(long revision, Map<String, List<Inspector.TaskStatus>> tasksByNodeId) {
  /** Fewer inputs are no evidence of a ratio. */
  private static final int MIN_INPUT_COUNT = 10;

  enum Period {
    /** The last revision before the change that has had records. */
    BEFORE,
    AFTER
  }

  /** Returns a junction's outputs on a route for each input, if it has counted enough of those. */
  OptionalDouble findOutputRatio(String nodeId, int routeIndex, Period period) {
    List<Inspector.RouteCounts> counts =
        listTasks(nodeId).stream()
            .flatMap(task -> selectStarts(task, period))
            .map(Inspector.RevisionStart::routeCounts)
            .filter(Objects::nonNull)
            .toList();
    long inputCount = counts.stream().mapToLong(Inspector.RouteCounts::inputCount).sum();
    long outputCount =
        counts.stream()
            .map(Inspector.RouteCounts::outputCounts)
            .flatMapToLong(outputs ->
                IntStream.range(0, outputs.size())
                    .filter(index -> routeIndex == FlowTally.ALL_ROUTES || index == routeIndex)
                    .mapToLong(outputs::get))
            .sum();
    return inputCount < MIN_INPUT_COUNT
        ? OptionalDouble.empty()
        : OptionalDouble.of((double) outputCount / inputCount);
  }

  List<Inspector.TaskStatus> listTasks(String nodeId) {
    return tasksByNodeId.getOrDefault(nodeId, List.of()).stream()
        .filter(task -> task.nodeId().equals(nodeId))
        .toList();
  }

  private Stream<Inspector.RevisionStart> selectStarts(Inspector.TaskStatus task, Period period) {
    Stream<Inspector.RevisionStart> starts = task.revisionStarts().reversed().stream();
    return period == Period.AFTER
        ? starts.filter(start -> start.revision() >= revision)
        : starts.filter(start -> start.revision() < revision).limit(1);
  }
}
