package dev.penstock.graph;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Finds the flows whose filters drop every record that enters one {@code sort}. */
final class SortFilters {
  /** The last step that can have changed a record, or the merge or ingestor at index -1. */
  private record Writer(long nodeKey, int stepIndex) {}

  private record Filter(Writer writer, String condition, boolean followsSort) {
    boolean excludesFilter(Filter other) {
      return writer.equals(other.writer) && ExpressionText.areExclusive(condition, other.condition);
    }
  }

  private record Steps(List<Filter> filters, Writer lastWriter) {}

  private final IdentityHashMap<Flow, Steps> stepsByFlow = new IdentityHashMap<>();
  private final List<Filter> inputFilters = new ArrayList<>();

  SortFilters(Flow sort) {
    getSteps(sort).filters.stream()
        .filter(filter -> !filter.followsSort)
        .forEach(inputFilters::add);
    Flow flow = sort;
    while (flow.getLinks().size() == 1) {
      flow = flow.getLinks().getFirst().source();
      inputFilters.addAll(getSteps(flow).filters);
    }
  }

  boolean dropsSortInput(Flow flow) {
    return !inputFilters.isEmpty()
        && getSteps(flow).filters.stream()
            .anyMatch(filter -> inputFilters.stream().anyMatch(filter::excludesFilter));
  }

  private Steps getSteps(Flow flow) {
    Steps steps = stepsByFlow.get(flow);
    if (steps == null) {
      steps = parseSteps(flow);
      stepsByFlow.put(flow, steps);
    }
    return steps;
  }

  private Steps parseSteps(Flow flow) {
    long nodeKey = flow.getNode().nodeKey();
    Writer writer =
        flow.getLinks().size() == 1
            ? getSteps(flow.getLinks().getFirst().source()).lastWriter
            : new Writer(nodeKey, -1);
    JsonNode steps = GraphJson.MAPPER.readTree(flow.getNode().logicJson()).path("steps");
    List<Filter> filters = new ArrayList<>();
    boolean followsSort = false;
    for (int index = 0; index < steps.size(); index++) {
      JsonNode step = steps.path(index);
      followsSort |= step.has("sort");
      if (step.has("filter")) {
        filters.add(new Filter(writer, step.path("filter").asString(""), followsSort));
      } else {
        writer = new Writer(nodeKey, index);
      }
    }
    return new Steps(filters, writer);
  }
}
