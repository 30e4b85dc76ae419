package dev.penstock.server.api;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.IdSuffixes;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.SuffixRestorer;
import dev.penstock.server.repair.StatedSuffixes;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/** Reads {@code idSuffix} and {@code inputSuffixes} from the body of a repair. */
final class SuffixProperties {
  private SuffixProperties() {}

  /** Blocks. Throws a 400 for a name that is no input in the current graph. */
  static StatedSuffixes readSuffixes(RequestObject body, ControlClient control) {
    Map<String, String> suffixes = new TreeMap<>();
    if (body.has("inputSuffixes")) {
      body.getValue(
              "inputSuffixes",
              value ->
                  value.isObject() && value.valueStream().allMatch(SuffixProperties::isPathSuffix),
              "an object whose values are one or more suffixes, each " + IdSuffixes.SYNTAX)
          .forEachEntry((name, value) -> suffixes.put(name, value.stringValue()));
    }
    Map<String, Set<String>> namesByNodeId = new HashMap<>();
    for (String name : suffixes.keySet()) {
      String nodeId = name.split("/", 2)[0];
      if (!NodeIds.isValidId(nodeId)
          || !namesByNodeId
              .computeIfAbsent(nodeId, _ -> listInputNames(control, nodeId))
              .contains(name)) {
        throw new HttpProblem(
            400,
            "'%s' in inputSuffixes names no input of the current graph; expected full ids, as in north.out/north.clean or north.out/north.clean:sag"
                .formatted(name));
      }
    }
    return new StatedSuffixes(body.findIdSuffix(), suffixes);
  }

  /** An input can replace a path of several. */
  private static boolean isPathSuffix(JsonNode value) {
    return value.isString()
        && Arrays.stream(value.stringValue().split("(?=/)", -1)).allMatch(IdSuffixes::isValid);
  }

  private static Set<String> listInputNames(ControlClient control, String nodeId) {
    NodeFlows flows = Futures.awaitResult(control.getNodeFlows(nodeId));
    Map<String, List<String>> routesByNodeId = new HashMap<>();
    for (FlowGraph flow : flows.flows()) {
      for (FlowNode node : flow.nodes()) {
        routesByNodeId.put(node.nodeId(), node.routeNames());
      }
    }
    Set<String> names = new TreeSet<>();
    for (GraphNode.Edge input : flows.node().inputs()) {
      names.add(SuffixRestorer.formatInputName(nodeId, input.nodeId(), input.route()));
      if (input.route() == null) {
        for (String route : routesByNodeId.getOrDefault(input.nodeId(), List.of())) {
          names.add(SuffixRestorer.formatInputName(nodeId, input.nodeId(), route));
        }
      }
    }
    return names;
  }
}
