package dev.penstock.graph;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The part of an emitter's logic that holds a sink's literal headers and the URL they belong to.
 */
public final class LiteralHeaders {
  private LiteralHeaders() {}

  /** Returns an empty object for a sink without {@code url}. A secret header has the value null. */
  static ObjectNode extractLogic(JsonNode sink) {
    ObjectNode logic = GraphJson.MAPPER.createObjectNode();
    if (sink.path("url").isString()) {
      logic.set("url", sink.path("url"));
      ObjectNode headers = logic.putObject("headers");
      GraphJson.sortProperties(sink.path("headers"))
          .forEachEntry(
              (name, value) -> headers.set(name, value.isString() ? value : logic.nullNode()));
    }
    return logic;
  }

  /** Returns a hash of the URL and the literal headers of {@code sinkJson}. */
  public static long computeHash(String sinkJson) {
    return new Hasher()
        .add(extractLogic(GraphJson.MAPPER.readTree(sinkJson)).toString())
        .finishLong();
  }

  /** Returns {@code logicJson} with the URL and the literal headers of {@code sinkJson}. */
  public static String replaceInLogic(String logicJson, String sinkJson) {
    ObjectNode logic = GraphJson.MAPPER.readTree(logicJson).asObject();
    return logic.setAll(extractLogic(GraphJson.MAPPER.readTree(sinkJson))).toString();
  }
}
