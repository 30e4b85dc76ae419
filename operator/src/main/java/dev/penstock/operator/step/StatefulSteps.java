package dev.penstock.operator.step;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The part of a junction's logic that determines its state: the steps up to the last stateful one.
 */
public final class StatefulSteps {
  private static final List<String> TYPES =
      List.of("state", "deduplicate", "resample", "window", "sort", "silence");

  private StatefulSteps() {}

  /** Returns the logic without its routes and its later steps. */
  public static JsonNode selectLogic(String logicJson) {
    ObjectNode logic = JsonMapper.shared().readTree(logicJson).asObject();
    logic.remove("routes");
    ArrayNode steps = logic.withArray("steps");
    while (!steps.isEmpty() && TYPES.stream().noneMatch(steps.get(steps.size() - 1)::has)) {
      steps.remove(steps.size() - 1);
    }
    return logic;
  }

  /** Returns whether the last stateful step is a {@code window} or a {@code sort}. */
  public static boolean endWithWindow(String logicJson) {
    JsonNode steps = selectLogic(logicJson).path("steps");
    return JunctionParser.findWindowSteps(logicJson).contains(steps.path(steps.size() - 1));
  }
}
