package dev.penstock.server.replay;

import dev.penstock.graph.FlowNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Decides on a substitute for the key, which the dead letters of release 0.2.0 lack. */
final class LetterKeys {
  private LetterKeys() {}

  /**
   * Returns whether the letters of {@code start} have lost {@code keyField} and reach an emitter of
   * line protocol, where records with one key can overwrite each other.
   *
   * @param nodes one ingestor's node versions, upstream first
   */
  static boolean needsUniqueKeys(List<FlowNode> nodes, FlowNode start, String keyField) {
    Set<String> upstream = new HashSet<>();
    start.inputs().forEach(input -> upstream.add(input.signature()));
    boolean isKeyLost = false;
    for (FlowNode node : nodes.reversed()) {
      if (upstream.contains(node.signature())) {
        node.inputs().forEach(input -> upstream.add(input.signature()));
        isKeyLost |=
            node.outputSchema().indexOf(keyField) < 0
                || readLogic(node)
                    .path("steps")
                    .valueStream()
                    .anyMatch(step -> step.path("set").has(keyField));
      }
    }
    return isKeyLost
        && nodes.stream()
            .anyMatch(node ->
                node.destination() != null
                    && readLogic(node).path("format").asString("").equals("influx"));
  }

  private static JsonNode readLogic(FlowNode node) {
    return JsonMapper.shared().readTree(node.logicJson());
  }
}
