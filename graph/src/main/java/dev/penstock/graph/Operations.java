package dev.penstock.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Builds the operations that undo changes, and the JSON form of operations. */
public final class Operations {
  private Operations() {}

  /** Returns the operations that turn {@code current} into {@code target}, both by node id. */
  public static List<Operation> createRestoration(
      Map<String, String> current, Map<String, String> target) {
    List<Operation> operations = new ArrayList<>();
    Set<String> nodeIds = new TreeSet<>(current.keySet());
    nodeIds.addAll(target.keySet());
    for (String nodeId : nodeIds) {
      String from = current.get(nodeId);
      String to = target.get(nodeId);
      if (to == null || (from != null && !from.equals(to) && needsNewIdentity(from, to))) {
        operations.add(Operation.delete(nodeId));
      }
      if (to != null && !to.equals(from)) {
        operations.add(Operation.put(nodeId, to));
      }
    }
    return operations;
  }

  /** Returns the {@code operations} property of a change request. */
  public static ArrayNode renderOperations(List<Operation> operations) {
    ArrayNode array = GraphJson.MAPPER.createArrayNode();
    for (Operation operation : operations) {
      switch (operation) {
        case Operation.Put put -> {
          ObjectNode element = array.addObject().put("op", "put").put("node", put.nodeId());
          element.set("definition", GraphJson.MAPPER.readTree(put.definitionJson()));
          if (put.resetState()) {
            element.put("resetState", true);
          }
        }
        case Operation.Delete(String nodeId) ->
            array.addObject().put("op", "delete").put("node", nodeId);
        case Operation.AllowStateReset _, Operation.KeepWindows _, Operation.RedirectBacklog _ ->
            throw new IllegalArgumentException(operation + " is a property of the request");
      }
    }
    return array;
  }

  /** Returns whether both are ingestors that assign keys to partitions differently. */
  private static boolean needsNewIdentity(String fromJson, String toJson) {
    NodeDefinition from = DefinitionParser.parse("", fromJson, new ArrayList<>());
    NodeDefinition to = DefinitionParser.parse("", toJson, new ArrayList<>());
    if (from == null || to == null || from.key() == null || to.key() == null) {
      return false;
    }
    return from.partitionCount() != to.partitionCount()
        || !from.key().name().equals(to.key().name())
        || (from.partitionCount() > 1 && from.key().type() != to.key().type());
  }
}
