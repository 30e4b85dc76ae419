package dev.penstock.operator.expression;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Selects the semantics of a junction's expressions. Outputs are recomputed, so a version of a
 * junction keeps the semantics with which it was planned.
 */
public final class ExpressionVersion {
  /** The semantics of feature level 1, which include how a lookup table is read. */
  public static final int INITIAL = 0;

  /**
   * A null int that meets a double stays null, {@code in} fails on null, {@code math.trunc} covers
   * all doubles, and the extremum of a list has the type of its elements.
   */
  public static final int NULL_AWARE = 1;

  /**
   * As {@link #NULL_AWARE}. Also, {@code format} and {@code join} convert no int and fail on null,
   * {@code indexOf} takes an empty text, and durations may be negative or have long fractions.
   */
  public static final int CURRENT = 3;

  /**
   * As {@link #CURRENT}, but {@code in} stays false on null. An edit gives this to a junction that
   * started with {@link #INITIAL}, whose expressions may rely on that. Version 2 is the same
   * variant of {@link #NULL_AWARE}.
   */
  public static final int UPGRADED = 4;

  private static final String PROPERTY = "expressionVersion";

  private ExpressionVersion() {}

  /** Returns whether {@code in} fails on null. */
  public static boolean failsNullMembership(int version) {
    return version == NULL_AWARE || version == CURRENT;
  }

  /** Returns the version that {@link #addToLogic} added to {@code logic}. */
  public static int readFromLogic(JsonNode logic) {
    return logic.path(PROPERTY).asInt(INITIAL);
  }

  /** Returns the text of a junction's logic with {@code version}. */
  public static String addToLogic(String logicJson, int version) {
    return version == INITIAL
        ? logicJson
        : JsonMapper.shared().readTree(logicJson).asObject().put(PROPERTY, version).toString();
  }
}
