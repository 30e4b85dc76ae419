package dev.penstock.server.replay;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.PlanSummary;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives the variables and deduplicates of former definitions their current names. An edit renames
 * them if it replaces each removed one by one that differs only in those names. It reads the
 * changes backwards. Confined to one thread.
 */
final class StateRenames {
  private static final Pattern VARIABLE = Pattern.compile("\\bstate\\.\\w+");
  private static final String VARIABLE_PREFIX = "state.";

  /** By the id that a junction has at the revision being read, its current state names. */
  private final Map<String, Map<String, String>> currentNamesByNodeId = new HashMap<>();

  /** Returns the current names of the state that the change has renamed, by the new node id. */
  SetMultimap<String, String> undoChange(long revision, PlanSummary plan) {
    SetMultimap<String, String> renamedByNodeId = HashMultimap.create();
    Map<String, String> beforeByNodeId = new HashMap<>();
    plan.diff().forEach(diff -> beforeByNodeId.put(diff.node(), diff.beforeJson()));
    Map<String, Map<String, String>> namesByFormerId = new HashMap<>();
    for (PlanSummary.NodeDiff diff : plan.diff()) {
      String formerId = plan.renames().getOrDefault(diff.node(), diff.node());
      String before = beforeByNodeId.get(formerId);
      if (before == null || diff.afterJson() == null) {
        continue;
      }
      Map<String, String> laterNames = currentNamesByNodeId.getOrDefault(diff.node(), Map.of());
      Map<String, String> names = new HashMap<>(laterNames);
      findRenames(GraphJson.MAPPER.readTree(before), GraphJson.MAPPER.readTree(diff.afterJson()))
          .forEach((oldName, newName) -> {
            String currentName = laterNames.getOrDefault(newName, newName);
            names.put(oldName, currentName);
            names.put(newName, (newName.contains(".") ? newName : newName + ".") + "_" + revision);
            renamedByNodeId.put(diff.node(), currentName);
          });
      currentNamesByNodeId.remove(diff.node());
      if (!names.isEmpty()) {
        namesByFormerId.put(formerId, names);
      }
    }
    currentNamesByNodeId.putAll(namesByFormerId);
    return renamedByNodeId;
  }

  /** Parses the definition that {@code nodeId} has at the revision being read. */
  ObjectNode parseDefinition(String nodeId, String definitionJson) {
    ObjectNode definition = GraphJson.MAPPER.readTree(definitionJson).asObject();
    Map<String, String> names = currentNamesByNodeId.get(nodeId);
    return names == null ? definition : replaceNames(definition, names);
  }

  /** Returns the variables, deduplicates and the resample of a junction, by their state names. */
  static Map<String, JsonNode> listKeyedState(JsonNode definition) {
    Map<String, JsonNode> declarations = new LinkedHashMap<>();
    for (JsonNode step : definition.path("steps")) {
      step.path("state")
          .forEachEntry((name, variable) -> declarations.put(VARIABLE_PREFIX + name, variable));
      if (step.get("deduplicate") instanceof ObjectNode properties) {
        declarations.put(getDeduplicateName(properties), properties.deepCopy().without("name"));
      } else if (step.has("resample")) {
        declarations.put("resample", step);
      }
    }
    return declarations;
  }

  /** Returns the type of the step that has the state {@code stateName}. */
  static String getStepType(String stateName) {
    return stateName.split("\\.", 2)[0];
  }

  private static String getDeduplicateName(JsonNode properties) {
    String name = properties.path("name").asString("");
    return name.isEmpty() ? "deduplicate" : "deduplicate." + name;
  }

  /** Returns the new names by the old ones. */
  private static Map<String, String> findRenames(JsonNode before, JsonNode after) {
    Set<String> oldNames = listKeyedState(before).keySet();
    Map<String, JsonNode> declarations = listKeyedState(after);
    List<String> removed = List.copyOf(Sets.difference(oldNames, declarations.keySet()));
    List<String> added = List.copyOf(Sets.difference(declarations.keySet(), oldNames));
    if (removed.isEmpty()
        || !Lists.transform(removed, StateRenames::getStepType)
            .equals(Lists.transform(added, StateRenames::getStepType))) {
      return Map.of();
    }
    Map<String, String> newNames = new HashMap<>();
    Streams.forEachPair(removed.stream(), added.stream(), newNames::put);
    Map<String, JsonNode> renamed = listKeyedState(replaceNames(before, newNames));
    return added.stream()
            .allMatch(name -> Objects.equals(renamed.get(name), declarations.get(name)))
        ? newNames
        : Map.of();
  }

  private static ObjectNode replaceNames(JsonNode definition, Map<String, String> newNames) {
    UnaryOperator<String> rename = name -> newNames.getOrDefault(name, name);
    ObjectNode renamed =
        GraphJson.MAPPER
            .readTree(
                VARIABLE
                    .matcher(definition.toString())
                    .replaceAll(match -> rename.apply(match.group())))
            .asObject();
    renamed.set("inputs", definition.path("inputs"));
    for (JsonNode step : renamed.path("steps")) {
      if (step.get("state") instanceof ObjectNode variables) {
        ObjectNode replacement = step.asObject().putObject("state");
        variables.forEachEntry((name, variable) ->
            replacement.set(
                rename.apply(VARIABLE_PREFIX + name).substring(VARIABLE_PREFIX.length()),
                variable));
      } else if (step.get("deduplicate") instanceof ObjectNode properties) {
        String[] parts = rename.apply(getDeduplicateName(properties)).split("\\.", 2);
        properties.remove("name");
        if (parts.length == 2) {
          properties.put("name", parts[1]);
        }
      }
    }
    return renamed;
  }
}
