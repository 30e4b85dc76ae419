package dev.penstock.graph;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON dialect of definitions and requests: no duplicate keys, and bounded nesting. */
public final class GraphJson {
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(GraphLimits.MAX_NESTING_DEPTH)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private static final ObjectReader SCALAR_READER =
      MAPPER.readerFor(JsonNode.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private GraphJson() {}

  /**
   * Parses the body of a request. An operation's {@code definition}, if it is an object, becomes a
   * POJO node whose {@code toString} is its JSON.
   */
  public static JsonNode readRequest(byte[] body) {
    try (JsonParser parser = MAPPER.createParser(body)) {
      JsonNode root =
          parser.nextToken() == null
              ? MAPPER.missingNode()
              : readValue(parser, new DefinitionCompactor());
      if (parser.nextToken() != null) {
        throw new StreamReadException(parser, "Trailing token after the first value");
      }
      return root;
    }
  }

  private static JsonNode readValue(JsonParser parser, DefinitionCompactor compactor) {
    compactor.countValue(parser);
    if (parser.currentToken() == JsonToken.START_ARRAY) {
      ArrayNode array = MAPPER.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readValue(parser, compactor));
      }
      return array;
    }
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      if (parser.currentToken().isNumeric() && isOption(parser.streamReadContext())) {
        return keepOptionText(parser.getString(), SCALAR_READER.readTree(parser));
      }
      return SCALAR_READER.readTree(parser);
    }
    ObjectNode object = MAPPER.createObjectNode();
    TokenStreamContext context = parser.streamReadContext();
    boolean isOperation =
        context.getNestingDepth() == 3
            && "operations".equals(context.getParent().getParent().currentName());
    for (String name; (name = parser.nextName()) != null; ) {
      object.set(
          name,
          parser.nextToken() == JsonToken.START_OBJECT && isOperation && name.equals("definition")
              ? compactor.compactDefinition(() -> readValue(parser, compactor))
              : readValue(parser, compactor));
    }
    return object;
  }

  /** Returns whether a value in {@code context} is a format option, or an element of one. */
  private static boolean isOption(TokenStreamContext context) {
    TokenStreamContext options = context.inArray() ? context.getParent() : context;
    return options.getNestingDepth() > 2
        && "options".equals(options.getParent().currentName())
        && List.of("definition", "source", "lookup")
            .contains(String.valueOf(options.getParent().getParent().currentName()));
  }

  /** Returns {@code text} as a string, unless {@code value} is written that way. */
  static JsonNode keepOptionText(String text, JsonNode value) {
    return text.equals(value.toString()) && !value.isNull() ? value : MAPPER.stringNode(text);
  }

  /** Returns whether two definitions are equal, including the order of fields and steps. */
  public static boolean isSameDefinition(JsonNode first, JsonNode second) {
    return sortProperties(first).toString().equals(sortProperties(second).toString());
  }

  /** Returns an object with its own properties sorted by name, and any other value as it is. */
  static JsonNode sortProperties(JsonNode value) {
    if (!value.isObject()) {
      return value;
    }
    Map<String, JsonNode> sorted = new TreeMap<>();
    value.properties().forEach(property -> sorted.put(property.getKey(), property.getValue()));
    return MAPPER.createObjectNode().setAll(sorted);
  }
}
