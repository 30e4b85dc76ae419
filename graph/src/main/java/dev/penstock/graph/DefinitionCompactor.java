package dev.penstock.graph;

import java.util.function.Supplier;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;

/**
 * Bounds the memory of one document while it is read. A tree takes up to 40 times the size of its
 * text, so each node definition is kept as JSON text, and the number of values is limited.
 */
final class DefinitionCompactor {
  private int valueCount;
  private boolean isInDefinition;

  /** Counts the parser's current value, and throws if it exceeds a limit. */
  void countValue(JsonParser parser) {
    if (++valueCount
        > (isInDefinition
            ? GraphLimits.MAX_DEFINITION_VALUE_COUNT
            : GraphLimits.MAX_OUTER_VALUE_COUNT)) {
      throw new StreamReadException(
          parser,
          isInDefinition
              ? "The definition exceeds the limit of %d characters"
                  .formatted(GraphLimits.MAX_DEFINITION_LENGTH)
              : "The document exceeds the limit of %d values outside node definitions"
                  .formatted(GraphLimits.MAX_OUTER_VALUE_COUNT));
    }
  }

  /** Returns a POJO node whose {@code toString} is the JSON of what {@code reader} returns. */
  JsonNode compactDefinition(Supplier<JsonNode> reader) {
    int outerCount = valueCount;
    valueCount = 0;
    isInDefinition = true;
    String json = reader.get().toString();
    isInDefinition = false;
    valueCount = outerCount + 1;
    return GraphJson.MAPPER.getNodeFactory().rawValueNode(new RawValue(json));
  }
}
