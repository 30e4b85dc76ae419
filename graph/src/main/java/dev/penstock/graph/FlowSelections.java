package dev.penstock.graph;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/** Finds the filters and routes that select the records of flows, and caches them. */
final class FlowSelections {
  /**
   * What selects the records at one point of a flow.
   *
   * @param conditions the filters and routes upstream, each with the assignments that it can read
   * @param assignments by field, what upstream steps have written to it
   */
  private record Selection(Set<Long> conditions, Map<String, Long> assignments) {
    long hashExpression(String text) {
      Hasher hasher = new Hasher().add(text);
      assignments.forEach((field, hash) -> {
        if (text.contains(field)) {
          hasher.add(hash);
        }
      });
      return hasher.finishLong();
    }
  }

  private final IdentityHashMap<Flow, Selection> outputs = new IdentityHashMap<>();

  /**
   * Returns the hashes of the conditions up to the first {@code stepCount} steps of {@code flow}.
   */
  Set<Long> findConditions(Flow flow, int stepCount) {
    return applySteps(flow, stepCount).conditions;
  }

  /** Returns the selection after the first {@code stepCount} steps of {@code flow}. */
  private Selection applySteps(Flow flow, int stepCount) {
    Selection selection = mergeInputs(flow);
    parseLogic(flow)
        .path("steps")
        .valueStream()
        .limit(stepCount)
        .forEach(step -> {
          JsonNode lookup = step.path("lookup");
          if (step.has("filter") || lookup.path("onMissing").asString("").equals("drop")) {
            selection.conditions.add(selection.hashExpression(step.toString()));
          }
          step.path("set")
              .forEachEntry((field, value) ->
                  selection.assignments.put(field, selection.hashExpression(value.toString())));
          lookup
              .path("fields")
              .propertyNames()
              .forEach(field ->
                  selection.assignments.put(field, selection.hashExpression(lookup.toString())));
        });
    return selection;
  }

  /** Returns the conditions that all inputs share, and one for the disjunction of the others. */
  private Selection mergeInputs(Flow flow) {
    Selection selection = new Selection(new TreeSet<>(), new TreeMap<>());
    List<Set<Long>> alternatives = new ArrayList<>();
    for (Flow.Link link : flow.getLinks()) {
      Selection input = getOutput(link.source());
      Set<Long> conditions = new TreeSet<>(input.conditions);
      if (link.route() != null) {
        conditions.add(input.hashExpression(describeRoute(link)));
      }
      alternatives.add(conditions);
      selection.conditions.addAll(conditions);
      selection.assignments.putAll(input.assignments);
    }
    alternatives.forEach(selection.conditions::retainAll);
    alternatives.forEach(conditions -> conditions.removeAll(selection.conditions));
    if (alternatives.size() > 1 && alternatives.stream().noneMatch(Set::isEmpty)) {
      Hasher hasher = new Hasher();
      alternatives.stream().map(Set::toString).sorted().forEach(hasher::add);
      selection.conditions.add(hasher.finishLong());
    }
    return selection;
  }

  /** Returns the conditions that the route's records fail, and then the one that they meet. */
  private static String describeRoute(Flow.Link link) {
    StringBuilder text = new StringBuilder();
    for (JsonNode route : parseLogic(link.source()).path("routes")) {
      text.append(route.path("when"));
      if (route.path("name").asString("").equals(link.route())) {
        break;
      }
      text.append('!');
    }
    return text.toString();
  }

  private Selection getOutput(Flow flow) {
    Selection selection = outputs.get(flow);
    if (selection == null) {
      selection = applySteps(flow, Integer.MAX_VALUE);
      outputs.put(flow, selection);
    }
    return selection;
  }

  private static JsonNode parseLogic(Flow flow) {
    return GraphJson.MAPPER.readTree(flow.getNode().logicJson());
  }
}
