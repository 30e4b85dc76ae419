package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Rekeying;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Validates the {@code key} of a relay, and the nodes downstream of it. */
final class RelayKeys {
  private RelayKeys() {}

  static boolean isKeyedRelay(GraphNode node) {
    return node.kind() == NodeKind.RELAY
        && node.ownsLog()
        && Rekeying.findKeyField(GraphJson.MAPPER.readTree(node.logicJson())) != null;
  }

  /** Returns the key that a relay gives its records; null if it has none or an invalid one. */
  static @Nullable Field resolveKey(
      NodeDefinition definition, Schema inputSchema, List<NodeProblem> problems) {
    String name = Rekeying.findKeyField(definition.json());
    if (name == null) {
      return null;
    }
    int index = inputSchema.indexOf(name);
    if (index >= 0 && inputSchema.getField(index).type() != FieldType.DOUBLE) {
      return new Field(name, inputSchema.getField(index).type(), false);
    }
    List<String> names = inputSchema.fields().stream().map(Field::name).toList();
    problems.add(
        new NodeProblem(
            definition.nodeId(),
            "key",
            index >= 0
                ? "The key '" + name + "' is a double, which cannot be a key"
                : "The key '%s' is not a field of the inputs%s"
                    .formatted(name, Suggestions.formatChoices(name, names))));
    return null;
  }

  /** Adds a problem for each node in scope that cannot process the keys that reach it. */
  static void checkFlows(Graph.Transition transition, List<NodeProblem> problems) {
    Graph graph = transition.graph();
    Set<NodeProblem> found = new LinkedHashSet<>();
    for (FlowChange change : transition.flowChanges()) {
      Flow flow = graph.getFlows(change.nodeId()).get(change.ingestorKey());
      if (flow != null && flow.getKeys().isRekeyed()) {
        GraphNode node = Objects.requireNonNull(graph.findNode(change.nodeId()));
        checkMerge(flow, FlowKeys::key, found);
        checkMerge(flow, FlowKeys::sinkKey, found);
        if (FlowKeys.hasWindows(node) && combinesRekeyedWindows(graph, node)) {
          found.add(
              new NodeProblem(
                  node.nodeId(),
                  "inputs",
                  "A window or sort cannot combine the windows of a keyed relay with other inputs or under another key, because it could not tell when they are complete; let it read the records before those windows"));
        }
      }
    }
    problems.addAll(found);
  }

  /** The merged records of one partition entry have one column of keys. */
  private static void checkMerge(
      Flow flow, Function<FlowKeys, Field> getKey, Set<NodeProblem> problems) {
    List<Field> keys = flow.getInputs().stream().map(Flow::getKeys).map(getKey).toList();
    Field first = keys.getFirst();
    keys.stream()
        .filter(key -> key.type().isVariableLength() != first.type().isVariableLength())
        .findFirst()
        .ifPresent(other ->
            problems.add(
                new NodeProblem(
                    flow.getNode().nodeId(),
                    "inputs",
                    "The records of %s cannot merge with the keys '%s' (%s) and '%s' (%s); convert the relay's key with 'set', or use one node for each input"
                        .formatted(
                            flow.getIngestorId(),
                            first.name(),
                            first.getTypeName(),
                            other.name(),
                            other.getTypeName()))));
  }

  /**
   * A window that has waited for a lagging partition is emitted at a later ingest time. Only its
   * order among the windows of the same key and junction shows that it is still to come.
   */
  private static boolean combinesRekeyedWindows(Graph graph, GraphNode window) {
    GraphNode node = window;
    while (!isKeyedRelay(node)
        && node.inputs().stream().map(GraphNode.Edge::nodeId).distinct().count() == 1) {
      node = Objects.requireNonNull(graph.findNode(node.inputs().getFirst().nodeId()));
      if (FlowKeys.hasWindows(node)) {
        return false;
      }
    }
    return graph.getFlows(node.nodeId()).values().stream()
        .flatMap(flow -> flow.getInputs().stream())
        .anyMatch(input -> input.getKeys().hasRekeyedWindows());
  }
}
