package dev.penstock.operator;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one version of a junction inherits from earlier ones. The planner decides it, and the
 * compiler reads it from the junction's logic, so the state that a record sees depends only on the
 * record's revision.
 *
 * @param tableIds by state name, the identity of each table that an edit added. A name that is
 *     removed and added again gets another identity. The other tables have the junction's state id.
 * @param windowEncoding null unless a change has kept the windows of another definition open
 * @param inheritsWindowTable whether the window table can have entries from before a reset, which
 *     only mark later windows as partial
 * @param followsFormerWindow whether a window with another table may have emitted a part of the
 *     first intervals of each key
 */
public record StateLineage(
    Map<String, Long> tableIds,
    @Nullable WindowEncoding windowEncoding,
    boolean inheritsWindowTable,
    boolean followsFormerWindow) {
  /** The lineage of a new junction. */
  public static final StateLineage NONE = new StateLineage(Map.of(), null, false, false);

  /**
   * How open windows are stored.
   *
   * @param logicHash only a junction with the same hash continues and emits a window
   * @param storedFields the fields of a window's first record, in stored order. A window may lack
   *     the last ones, and a version of the junction may lack any optional one.
   */
  public record WindowEncoding(long logicHash, List<Field> storedFields) {}

  /** Returns the lineage that {@link #addToLogic} added to {@code logic}, or {@link #NONE}. */
  public static StateLineage readFromLogic(JsonNode logic) {
    Map<String, Long> tableIds = new TreeMap<>();
    logic.path("tableIds").forEachEntry((name, id) -> tableIds.put(name, id.asLong()));
    boolean followsFormerWindow = logic.has("followsFormerWindow");
    if (!logic.has("windowHash")) {
      return new StateLineage(tableIds, null, false, followsFormerWindow);
    }
    List<Field> fields =
        logic
            .path("windowFields")
            .valueStream()
            .map(field ->
                new Field(
                    field.path(0).asString(),
                    FieldType.valueOf(field.path(1).asString()),
                    field.path(2).asBoolean()))
            .toList();
    return new StateLineage(
        tableIds,
        new WindowEncoding(logic.path("windowHash").asLong(), fields),
        logic.has("inheritsWindowTable"),
        followsFormerWindow);
  }

  /** Returns {@code logic} as it is after a reset of its state. */
  public static JsonNode removeFromLogic(JsonNode logic) {
    return logic
        .asObject()
        .deepCopy()
        .remove(
            List.of(
                "tableIds",
                "windowHash",
                "windowFields",
                "inheritsWindowTable",
                "followsFormerWindow"));
  }

  /** Returns the text of a junction's logic with this lineage. */
  public String addToLogic(String logicJson) {
    if (equals(NONE)) {
      return logicJson;
    }
    ObjectNode logic = JsonMapper.shared().readTree(logicJson).asObject();
    ObjectNode ids = logic.putObject("tableIds");
    new TreeMap<>(tableIds).forEach(ids::put);
    if (windowEncoding != null) {
      ArrayNode fields = logic.put("windowHash", windowEncoding.logicHash).putArray("windowFields");
      for (Field field : windowEncoding.storedFields) {
        fields.addArray().add(field.name()).add(field.type().name()).add(field.optional());
      }
    }
    if (inheritsWindowTable) {
      logic.put("inheritsWindowTable", true);
    }
    if (followsFormerWindow) {
      logic.put("followsFormerWindow", true);
    }
    return logic.toString();
  }
}
