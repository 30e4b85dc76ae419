package dev.penstock.server.guard;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** The steps that have one output for each input. */
  private static final List<String> ONE_TO_ONE_STEP_TYPES = List.of("set", "drop", "state", "sort");

  private static final Pattern WORD = Pattern.compile("\\w+");

  /** What the first step of a junction that selects by state applies to. */
  enum Selection {
    OF_INPUTS,
    OF_WINDOWS
  }

  private StateDependencies() {}

  /**
   * Returns the steps that decide whether a record reaches the step {@code index} of {@code node},
   * and its result there. The list is empty if neither depends on state.
   */
  static List<JsonNode> listDecidingSteps(List<FlowNode> nodes, FlowNode node, int index) {
    List<JsonNode> steps = pruneSteps(nodes, node, index, 0);
    boolean dependsOnState =
        index == ALL_STEPS
            ? steps.stream().anyMatch(step -> step.has("state") || step.has("resample"))
            : readsState(steps);
    return dependsOnState ? steps : List.of();
  }

  /** Returns the steps and edges that decide which records leave {@code node}. */
  static List<Object> listSelectingLogic(List<FlowNode> nodes, FlowNode node) {
    int stepCount = listSteps(node).size();
    List<Object> logic = new ArrayList<>(pruneSteps(nodes, node, stepCount, stepCount));
    for (FlowNode upstream : NodePairs.listUpstream(nodes, node::equals)) {
      List<String> routes =
          upstream.inputs().stream().map(input -> Objects.toString(input.route(), "")).toList();
      if (!routes.equals(List.of(""))) {
        logic.add(routes);
      }
    }
    return logic;
  }

  /**
   * Returns the steps that decide which records pass the last {@code deduplicate} of {@code node}.
   * The list is empty without one, or if a step at or upstream of {@code node} has other state.
   */
  static List<JsonNode> listDeduplicatingSteps(List<FlowNode> nodes, FlowNode node) {
    int index = node.getLogic().stepTypes().lastIndexOf("deduplicate");
    boolean hasOtherState =
        NodePairs.listUpstream(nodes, node::equals).stream()
            .anyMatch(
                other -> other.holdsRows() || other.hasStep("state") || other.hasStep("resample"));
    return index < 0 || hasOtherState ? List.of() : pruneSteps(nodes, node, index, index);
  }

  /** Returns the steps that can make a record late at the {@code window} of {@code node}. */
  static List<JsonNode> listTimingSteps(List<FlowNode> nodes, FlowNode node) {
    int index = node.getLogic().stepTypes().indexOf("window");
    return pruneSteps(nodes, node, index, index + 1).stream()
        .filter(step -> !step.has("filter"))
        .toList();
  }

  /** Returns whether each record that does not fail leaves {@code node} once. */
  static boolean keepsAllRecords(FlowNode node) {
    return ONE_TO_ONE_STEP_TYPES.containsAll(node.getLogic().stepTypes());
  }

  /** Returns, by node id, the junctions whose number of outputs on a route depends on state. */
  static Map<String, Selection> findSelections(List<FlowNode> nodes) {
    Map<String, Selection> selections = new HashMap<>();
    Map<String, Set<String>> namesBySignature = new HashMap<>();
    for (FlowNode node : nodes) {
      Set<String> names = new HashSet<>();
      node.inputs()
          .forEach(
              input -> names.addAll(namesBySignature.getOrDefault(input.signature(), Set.of())));
      namesBySignature.put(node.signature(), names);
      Selection selection = Selection.OF_INPUTS;
      for (JsonNode step :
          node.kind() == NodeKind.JUNCTION ? listSteps(node) : List.<JsonNode>of()) {
        if (selectsByState(step, names)) {
          selections.putIfAbsent(node.nodeId(), selection);
        }
        names.addAll(listStateFields(step, names));
        if (step.has("window") || step.has("silence")) {
          selection = Selection.OF_WINDOWS;
        }
      }
    }
    return selections;
  }

  private static boolean selectsByState(JsonNode step, Set<String> stateNames) {
    if (step.has("window")) {
      return readsAny(step.path("window").path("time"), stateNames);
    }
    return step.has("deduplicate")
        || step.has("resample")
        || (ONE_TO_ONE_STEP_TYPES.stream().noneMatch(step::has) && readsAny(step, stateNames));
  }

  /** A temporary window lacks the records before the guard, and those that no sample has. */
  private static List<String> listStateFields(JsonNode step, Set<String> stateNames) {
    if (step.has("state")) {
      return List.of("state");
    }
    if (step.has("window")) {
      return Stream.concat(
              step.path("window").has("gap")
                  ? Stream.of("recordCount", "partial", "windowStart", "windowEnd")
                  : Stream.of("recordCount", "partial"),
              step.path("window").path("aggregates").propertyNames().stream())
          .toList();
    }
    if (step.has("set")) {
      return step.path("set").properties().stream()
          .filter(field -> readsAny(field.getValue(), stateNames))
          .map(field -> field.getKey())
          .toList();
    }
    if (step.has("lookup") && readsAny(step, stateNames)) {
      return List.copyOf(step.path("lookup").path("fields").propertyNames());
    }
    return step.has("explode") && readsAny(step, stateNames)
        ? List.of(step.path("explode").path("as").asString(""))
        : List.of();
  }

  /**
   * Returns the steps up to {@code index} of {@code node}, without the unread fields of those
   * upstream and before {@code firstKeptIndex}.
   */
  private static List<JsonNode> pruneSteps(
      List<FlowNode> nodes, FlowNode node, int index, int firstKeptIndex) {
    List<JsonNode> own = listSteps(node);
    List<JsonNode> steps =
        new ArrayList<>(own.stream().limit(index + 1L).skip(firstKeptIndex).toList());
    List<JsonNode> earlier = new ArrayList<>(own.subList(0, firstKeptIndex).reversed());
    Set<String> readWords = new HashSet<>();
    steps.forEach(step -> readWords.addAll(listWords(step.toString())));
    NodePairs.listUpstream(nodes, node::equals).stream()
        .filter(upstream -> !upstream.equals(node))
        .forEach(upstream -> earlier.addAll(listSteps(upstream).reversed()));
    for (JsonNode step : earlier) {
      JsonNode assignments =
          step.has("window") ? step.path("window").path("aggregates") : step.path("set");
      if (assignments instanceof ObjectNode fields && index != ALL_STEPS) {
        fields.properties().removeIf(field -> !isRead(field.getKey(), readWords));
      }
      if (step.get("window") instanceof ObjectNode window && assignments.isEmpty()) {
        window.remove("aggregates");
      }
      if (!step.has("drop") && !(step.has("set") && step.path("set").isEmpty())) {
        steps.addFirst(step);
        readWords.addAll(listWords(step.toString()));
      }
    }
    return steps;
  }

  /** Returns whether a value from state reaches the last step, or one that selects records. */
  private static boolean readsState(List<JsonNode> steps) {
    Set<String> stateNames = new HashSet<>();
    for (int index = 0; index < steps.size(); index++) {
      JsonNode step = steps.get(index);
      boolean isLast = index == steps.size() - 1;
      if ((step.has("state") || step.has("set")) && !isLast) {
        stateNames.addAll(listStateFields(step, stateNames));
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
