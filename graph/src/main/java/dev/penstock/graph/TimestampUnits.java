package dev.penstock.graph;

import static dev.penstock.core.connector.SinkConnection.FORMER_UNIT_PROPERTY;

import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Binds the {@code timestampUnit} of a Parquet emitter's sink to the revision of a record. */
final class TimestampUnits {
  private static final String PROPERTY = "timestampUnit";

  private TimestampUnits() {}

  static void addToLogic(ObjectNode logic, JsonNode sink) {
    if (isParquet(logic)) {
      logic.set(PROPERTY, getUnit(sink));
    }
  }

  /**
   * Returns {@code sink} with the unit for the records of a logic of release 0.4.0, which has none,
   * from the first edit of that logic on. {@code logicJson} is the emitter's after the change.
   */
  static JsonNode retainFormerUnit(JsonNode sink, String logicJson, GraphNode old) {
    JsonNode oldSink = GraphJson.MAPPER.readTree(Objects.requireNonNull(old.sink()).sinkJson());
    JsonNode oldLogic = GraphJson.MAPPER.readTree(old.logicJson());
    JsonNode unit = oldSink.get(FORMER_UNIT_PROPERTY);
    if (isParquet(oldLogic) && !oldLogic.has(PROPERTY) && !logicJson.equals(old.logicJson())) {
      unit = getUnit(oldSink);
    }
    return unit == null ? sink : sink.asObject().deepCopy().set(FORMER_UNIT_PROPERTY, unit);
  }

  private static boolean isParquet(JsonNode logic) {
    return logic.path("format").asString("").equals("parquet");
  }

  private static JsonNode getUnit(JsonNode sink) {
    return sink.has(PROPERTY) ? sink.get(PROPERTY) : GraphJson.MAPPER.stringNode("ns");
  }
}
