package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One route that a node version reads, with the logic that selects its records.
 *
 * @param logic the junction's routes, and the steps since the nearest logs that they may depend on
 */
record RouteSelection(long junctionKey, String route, List<String> logic) {
  /** Matches JSON's escapes of white space, and any character that no identifier has. */
  private static final Pattern SEPARATOR = Pattern.compile("\\\\[nrt]|\\W");

  /** {@code field} is what a {@code set} assigns, or null for a step that may assign any field. */
  private record FieldWrite(@Nullable String field, String json) {}

  /** Returns the routes of stateless junctions that {@code version} reads. */
  static Set<RouteSelection> findInVersion(FlowTable flows, FlowRecord.Version version) {
    Set<RouteSelection> selections = new HashSet<>();
    for (FlowNode node : listEvaluatedNodes(flows, flows.getProgram(version.signature()))) {
      for (FlowNode.Input input : node.inputs()) {
        FlowNode source = flows.getProgram(input.signature());
        if (input.route() != null && !source.ownsLog()) {
          selections.add(
              new RouteSelection(source.nodeKey(), input.route(), collectLogic(flows, source)));
        }
      }
    }
    return selections;
  }

  private static List<String> collectLogic(FlowTable flows, FlowNode junction) {
    List<FieldWrite> writes = new ArrayList<>();
    for (FlowNode node : listEvaluatedNodes(flows, junction)) {
      for (JsonNode step : GraphJson.MAPPER.readTree(node.logicJson()).path("steps")) {
        step.path("set")
            .forEachEntry((field, value) -> writes.add(new FieldWrite(field, field + "=" + value)));
        if (Stream.of("set", "filter", "drop").noneMatch(step::has)) {
          writes.add(new FieldWrite(null, step.toString()));
        }
      }
    }
    List<String> logic = new ArrayList<>();
    logic.add(GraphJson.MAPPER.readTree(junction.logicJson()).path("routes").toString());
    Set<String> words = new HashSet<>(findWords(logic.getFirst()));
    for (FieldWrite write : writes.reversed()) {
      if (write.field() == null || words.containsAll(findWords(write.field()))) {
        logic.add(write.json());
        words.addAll(findWords(write.json()));
      }
    }
    return logic;
  }

  private static List<String> findWords(String json) {
    return SEPARATOR.splitAsStream(json).filter(word -> !word.isEmpty()).toList();
  }

  /**
   * Returns the stateless nodes between the logs and {@code root}, each after its inputs, and
   * {@code root}.
   */
  private static Collection<FlowNode> listEvaluatedNodes(FlowTable flows, FlowNode root) {
    Map<String, FlowNode> nodes = new LinkedHashMap<>();
    addEvaluatedNodes(flows, root, nodes);
    return nodes.values();
  }

  private static void addEvaluatedNodes(
      FlowTable flows, FlowNode node, Map<String, FlowNode> nodes) {
    for (FlowNode.Input input : node.inputs()) {
      FlowNode source = flows.getProgram(input.signature());
      if (!source.ownsLog() && !nodes.containsKey(source.signature())) {
        addEvaluatedNodes(flows, source, nodes);
      }
    }
    nodes.put(node.signature(), node);
  }
}
