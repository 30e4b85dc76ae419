package dev.penstock.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Builds the operations that undo changes, and the JSON form of operations. */
public final class Operations {
  private Operations() {}

  /**
   * Returns the operations that turn {@code current} into {@code target}, both by node id.
   *
   * @param currentIds the current id of each renamed node, by its id in {@code target}; if null,
   *     the definitions' {@code renamedFrom} decides
   */
  public static List<Operation> createRestoration(
      Map<String, String> current,
      Map<String, String> target,
      @Nullable Map<String, String> currentIds) {
    Map<String, String> renames = new HashMap<>(currentIds == null ? Map.of() : currentIds);
    renames
        .entrySet()
        .removeIf(
            rename -> !hasSameKind(target.get(rename.getKey()), current.get(rename.getValue())));
    Set<String> renamedIds = new HashSet<>(renames.values());
    Set<@Nullable String> formerIds = new HashSet<>();
    current.forEach((nodeId, json) -> {
      if (!target.containsKey(nodeId)) {
        formerIds.add(findRenamedFrom(nodeId, json));
      }
    });
    List<Operation> operations = new ArrayList<>();
    Set<String> nodeIds = new TreeSet<>(current.keySet());
    nodeIds.addAll(target.keySet());
    for (String nodeId : nodeIds) {
      String from = current.get(nodeId);
      String to = target.get(nodeId);
      String renamedFrom = renames.get(nodeId);
      boolean isContinued =
          from != null
              && to != null
              && renamedFrom == null
              && !renamedIds.contains(nodeId)
              && (from.equals(to) || !needsNewIdentity(from, to));
      if (from != null && !isContinued) {
        operations.add(Operation.delete(nodeId));
      }
      if (to != null && !(isContinued && to.equals(from))) {
        boolean hasStaleRename =
            currentIds != null
                && from == null
                && renamedFrom == null
                && (formerIds.contains(nodeId) || findRenamedFrom(nodeId, to) != null);
        operations.add(new Operation.Put(nodeId, to, false, hasStaleRename ? "" : renamedFrom));
      }
    }
    return operations;
  }

  /**
   * Returns the operations that undo {@code diffs}, with {@code currentIds} as for a restoration.
   */
  public static List<Operation> createRevert(
      List<PlanSummary.NodeDiff> diffs, Map<String, String> currentIds) {
    Map<String, String> before = new HashMap<>();
    Map<String, String> after = new HashMap<>();
    for (PlanSummary.NodeDiff node : diffs) {
      before.compute(node.node(), (_, _) -> node.beforeJson());
      after.compute(node.node(), (_, _) -> node.afterJson());
    }
    return createRestoration(after, before, currentIds);
  }

  /** Returns the {@code operations} property of a change request. */
  public static ArrayNode renderOperations(List<Operation> operations) {
    ArrayNode array = GraphJson.MAPPER.createArrayNode();
    for (Operation operation : operations) {
      switch (operation) {
        case Operation.Put put -> {
          ObjectNode element = array.addObject().put("op", "put").put("node", put.nodeId());
          element.putRawValue("definition", new RawValue(put.definitionJson()));
          if (put.resetState()) {
            element.put("resetState", true);
          }
          if (put.renamedFrom() != null) {
            element.put("renamedFrom", put.renamedFrom());
          }
        }
        case Operation.Delete(String nodeId) ->
            array.addObject().put("op", "delete").put("node", nodeId);
        case Operation.AllowStateReset _,
            Operation.AllowNodeReset _,
            Operation.KeepWindows _,
            Operation.RedirectBacklog _ ->
            throw new IllegalArgumentException(operation + " is a property of the request");
      }
    }
    return array;
  }

  private static @Nullable String findRenamedFrom(String nodeId, String definitionJson) {
    return NodeDefinition.findRenamedFrom(nodeId, GraphJson.MAPPER.readTree(definitionJson));
  }

  private static boolean hasSameKind(@Nullable String firstJson, @Nullable String secondJson) {
    return firstJson != null
        && secondJson != null
        && GraphJson.MAPPER
            .readTree(firstJson)
            .path("kind")
            .equals(GraphJson.MAPPER.readTree(secondJson).path("kind"));
  }

  /** Returns whether both are ingestors that assign keys to partitions differently. */
  private static boolean needsNewIdentity(String fromJson, String toJson) {
    NodeDefinition from = DefinitionParser.parse("", fromJson, new ArrayList<>());
    NodeDefinition to = DefinitionParser.parse("", toJson, new ArrayList<>());
    if (from == null || to == null || from.key() == null || to.key() == null) {
      return false;
    }
    return !from.key().name().equals(to.key().name())
        || (from.partitionCount() > 1 && from.key().type() != to.key().type());
  }
}
