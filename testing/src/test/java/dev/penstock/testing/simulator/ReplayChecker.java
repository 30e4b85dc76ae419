package dev.penstock.testing.simulator;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a sink after exact replays with the reference evaluator's outputs for a graph that has
 * never had a bad change. The sink keeps the last delivery of an id. With {@code correctFor}, it
 * instead skips an id that it has had, and keeps the highest version of an interval.
 */
final class ReplayChecker {
  private final RunHistory history;
  private final int destination;
  private final ReplayGraph.Stage stage;
  private final boolean hasVersions;
  private final boolean isRepaired;
  private final Set<Object> completeKeys;

  /** By the identity of an output. */
  private final Map<List<Object>, List<Object>> expectedValues = new LinkedHashMap<>();

  /** Only for outputs that have the id of their record. */
  private final Map<List<Object>, String> expectedIds = new HashMap<>();

  ReplayChecker(
      RunHistory history,
      ReplayGraph graph,
      int stageIndex,
      List<RepartitionSource> sources,
      boolean isRepaired) {
    this.isRepaired = isRepaired;
    completeKeys = graph.listKeysWithCompleteWindows(sources);
    this.history = history;
    destination = stageIndex;
    stage = graph.job.stages.get(stageIndex);
    hasVersions = graph.job == ReplayGraph.Job.BILLING;
    graph
        .computeOutputs(stageIndex, sources)
        .forEach((id, outputs) -> {
          for (Map<String, Object> fields : outputs) {
            expectedValues.put(getIdentity(fields), getValues(fields));
            if (stage.identityField().equals("index")) {
              expectedIds.put(getIdentity(fields), id);
            }
          }
        });
  }

  /** Returns the first difference, or null. Later deliveries can remove one. */
  @Nullable String findViolation() {
    if (expectedValues.isEmpty() && isRepaired) {
      return "The reference evaluator has no output";
    }
    Map<String, RunHistory.Output> outputsById = new LinkedHashMap<>();
    for (int index = 0; index < history.outputs.size(); index++) {
      RunHistory.Output output = history.outputs.get(index);
      if (output.destination() != destination) {
        continue;
      }
      List<Object> identity = getIdentity(output.fields());
      RunHistory.Output former = outputsById.get(output.id());
      if (former != null && !getIdentity(former.fields()).equals(identity)) {
        return "Two outputs have one id: " + former + " and " + output;
      }
      if (history.correctionIndexes.get(index)
          && !hasVersions
          && !stage.hasParts()
          && !getValues(output.fields()).equals(expectedValues.get(identity))) {
        return "A replayed output lacks expectedValues=%s: %s"
            .formatted(expectedValues.get(identity), output);
      }
      if (former == null || !hasVersions) {
        outputsById.put(output.id(), output);
      }
    }
    if (!isRepaired) {
      return null;
    }
    Map<List<Object>, List<RunHistory.Output>> outputsByIdentity =
        outputsById.values().stream()
            .collect(Collectors.groupingBy(output -> getIdentity(output.fields())));
    for (Map.Entry<List<Object>, List<Object>> expected : expectedValues.entrySet()) {
      List<RunHistory.Output> outputs =
          outputsByIdentity.getOrDefault(expected.getKey(), List.of());
      List<RunHistory.Output> kept = hasVersions ? selectHighestVersion(outputs) : outputs;
      String id = expectedIds.get(expected.getKey());
      if ((kept.size() != 1 && !stage.hasParts())
          || !(stage.hasParts() ? sumValues(kept) : getValues(kept.getFirst().fields()))
              .equals(expected.getValue())
          || (completeKeys.contains(expected.getKey().getFirst())
              && !Boolean.FALSE.equals(kept.getFirst().fields().get("partial")))
          || (id != null && !id.equals(kept.getFirst().id()))) {
        return "Expected one output for %s with values=%s, id=%s, but the sink has %s"
            .formatted(expected.getKey(), expected.getValue(), id, outputs);
      }
    }
    return null;
  }

  private static List<RunHistory.Output> selectHighestVersion(List<RunHistory.Output> outputs) {
    long version = outputs.stream().mapToLong(ReplayChecker::getVersion).max().orElse(0);
    return outputs.stream().filter(output -> getVersion(output) == version).toList();
  }

  private List<Long> sumValues(List<RunHistory.Output> parts) {
    return stage.valueFields().stream()
        .map(name -> parts.stream().mapToLong(part -> (Long) part.fields().get(name)).sum())
        .toList();
  }

  private static long getVersion(RunHistory.Output output) {
    return (Long) output.fields().get("version");
  }

  private List<Object> getIdentity(Map<String, Object> fields) {
    return List.of(fields.get("key"), fields.get(stage.identityField()));
  }

  private List<Object> getValues(Map<String, Object> fields) {
    return stage.valueFields().stream().map(fields::get).toList();
  }
}
