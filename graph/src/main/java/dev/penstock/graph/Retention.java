package dev.penstock.graph;

import dev.penstock.core.Durations;
import java.util.OptionalLong;

/** The {@code retention} of an ingestor. */
public final class Retention {
  private Retention() {}

  /**
   * Returns whether a valid definition is that of an ingestor, the only kind that retains records.
   */
  public static boolean isIngestor(String definitionJson) {
    return GraphJson.MAPPER.readTree(definitionJson).path("kind").asString("").equals("ingestor");
  }

  /** Returns the duration in a valid definition, or nothing if it states none. */
  public static OptionalLong findNanos(String definitionJson) {
    return Durations.parseNanos(
        GraphJson.MAPPER.readTree(definitionJson).path("retention").asString(""));
  }

  /** Returns {@code targetJson} with the setting of {@code sourceJson}, or without one. */
  public static String copySetting(String sourceJson, String targetJson) {
    return GraphJson.MAPPER
        .readTree(targetJson)
        .asObject()
        .without("retention")
        .setAll(GraphJson.MAPPER.readTree(sourceJson).asObject().retain("retention"))
        .toString();
  }
}
