package dev.penstock.graph;

import java.util.OptionalLong;
import dev.penstock.core.Durations;
/** The {@code retention} of an ingestor. */
public final class Retention {
  private Retention() {}

  /** Returns the duration in a valid definition, or nothing if it states none. */
  public static OptionalLong findNanos(String definitionJson) {
    return Durations.parseNanos(
        GraphJson.MAPPER.readTree(definitionJson).path("retention").asString(""));
  }
}
