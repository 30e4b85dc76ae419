package dev.penstock.server.guard;

import dev.penstock.graph.FlowNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the steps that decide a result for which temporary and live state can differ. A step is
 * taken to read each field whose name occurs in its definition.
 */
final class StateDependencies {
  /** The index for a failure that names no step. */
  static final int ALL_STEPS = Integer.MAX_VALUE;

  private static final Pattern WORD = Pattern.compile("\\w+");

  private StateDependencies() {}

  /**
   * Returns the steps that decide whether a record reaches the step {@code index} of {@code node},
   * and its result there. The list is empty if neither depends on state.
   */
  static List<JsonNode> listDecidingSteps(List<FlowNode> nodes, FlowNode node, int index) {
    return listDecidingSteps(nodes, node, index, 0);
  }

  /** The steps of {@code node} before {@code firstKeptIndex} are pruned like those upstream. */
  private static List<JsonNode> listDecidingSteps(
      List<FlowNode> nodes, FlowNode node, int index, int firstKeptIndex) {
    List<JsonNode> own = listSteps(node);
    List<JsonNode> steps =
        new ArrayList<>(own.stream().limit(index + 1L).skip(firstKeptIndex).toList());
    List<JsonNode> earlier = new ArrayList<>(own.subList(0, firstKeptIndex).reversed());
    Set<String> readWords = new HashSet<>();
    steps.forEach(step -> readWords.addAll(listWords(step.toString())));
    Set<String> signatures = new HashSet<>();
    node.inputs().forEach(input -> signatures.add(input.signature()));
    for (FlowNode upstream : nodes.reversed()) {
      if (signatures.contains(upstream.signature())) {
        upstream.inputs().forEach(input -> signatures.add(input.signature()));
        earlier.addAll(listSteps(upstream).reversed());
      }
    }
    for (JsonNode step : earlier) {
      if (step.get("set") instanceof ObjectNode fields && index != ALL_STEPS) {
        fields.properties().removeIf(field -> !isRead(field.getKey(), readWords));
      }
      if (!step.has("drop") && !(step.has("set") && step.path("set").isEmpty())) {
        steps.addFirst(step);
        readWords.addAll(listWords(step.toString()));
      }
    }
    boolean dependsOnState =
        index == ALL_STEPS
            ? steps.stream().anyMatch(step -> step.has("state") || step.has("resample"))
            : readsState(steps);
    return dependsOnState ? steps : List.of();
  }

  /** Returns {@link #listDecidingSteps} for the last {@code filter} of {@code node}, if any. */
  static List<JsonNode> listFilterSteps(List<FlowNode> nodes, FlowNode node) {
    int index = listSteps(node).stream().map(step -> step.has("filter")).toList().lastIndexOf(true);
    return index < 0 ? List.of() : listDecidingSteps(nodes, node, index, index);
  }

  /** Returns whether a value from state reaches the last step, or one that selects records. */
  private static boolean readsState(List<JsonNode> steps) {
    Set<String> stateNames = new HashSet<>();
    for (int index = 0; index < steps.size(); index++) {
      JsonNode step = steps.get(index);
      boolean isLast = index == steps.size() - 1;
      if (step.has("state") && !isLast) {
        stateNames.add("state");
      } else if (step.has("set") && !isLast) {
        stateNames.addAll(
            step.path("set").properties().stream()
                .filter(field -> readsAny(field.getValue(), stateNames))
                .map(field -> field.getKey())
                .toList());
      } else if (step.has("state") || step.has("resample") || readsAny(step, stateNames)) {
        return true;
      }
    }
    return false;
  }

  private static boolean readsAny(JsonNode definition, Set<String> names) {
    Set<String> words = listWords(definition.toString());
    return names.stream().anyMatch(name -> isRead(name, words));
  }

  private static boolean isRead(String name, Set<String> words) {
    return words.containsAll(listWords(name));
  }

  /** Splits at JSON escapes too, so that a name after a line break is found. */
  private static Set<String> listWords(String text) {
    return WORD.matcher(text.replaceAll("\\\\[nrtf]", " "))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  /** The routes and the key count as further steps. */
  private static List<JsonNode> listSteps(FlowNode node) {
    JsonNode logic = JsonMapper.shared().readTree(node.logicJson());
    List<JsonNode> steps = new ArrayList<>(logic.path("steps").values());
    for (String property : List.of("routes", "key")) {
      if (logic.has(property)) {
        steps.add(logic.path(property));
      }
    }
    return steps;
  }
}
