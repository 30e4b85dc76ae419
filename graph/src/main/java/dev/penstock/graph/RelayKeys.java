package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks the {@code key} of a relay. */
final class RelayKeys {
  private RelayKeys() {}

  /** Returns the key of the relay's outputs, or null if it has no valid {@code key}. */
  static @Nullable Field resolveKey(
      NodeDefinition definition, Schema inputSchema, List<NodeProblem> problems) {
    String name =
        definition.kind() == NodeKind.RELAY
            ? NodeLogic.of(definition.logicJson()).relayKey()
            : null;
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
            index < 0
                ? "The key '%s' is not a field of the inputs%s"
                    .formatted(name, Suggestions.formatChoices(name, names))
                : "The key '%s' has type double; a key cannot be a double".formatted(name)));
    return null;
  }

  /**
   * Returns whether {@code node} has the relay key {@code key}, or none if that is null. Another
   * key moves records between partitions, so it needs a new stream that waits for the old one.
   */
  static boolean hasKey(GraphNode node, @Nullable Field key) {
    return Objects.equals(node.isKeyedRelay() ? node.keyFields().getFirst() : null, key);
  }
}
