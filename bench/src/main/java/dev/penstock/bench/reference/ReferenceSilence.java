package dev.penstock.bench.reference;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The {@code silence} step for one key, whose inputs have had no outage. */
public final class ReferenceSilence {
  /** An output on {@code route}, for the key's record with {@code recordIndex}. */
  public record Event(String route, int recordIndex) {}

  private ReferenceSilence() {}

  /**
   * Returns the outputs up to {@code nowNanos}, given the ascending ingest times of the key's
   * records.
   */
  public static List<Event> listEvents(JsonNode argument, List<Long> timesNanos, long nowNanos) {
    long afterNanos = Durations.parseDuration(argument.path("after").asString()).toNanos();
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < timesNanos.size(); index++) {
      boolean isLast = index == timesNanos.size() - 1;
      if ((isLast ? nowNanos : timesNanos.get(index + 1)) - timesNanos.get(index) >= afterNanos) {
        events.add(new Event("silent", index));
        if (!isLast) {
          events.add(new Event("restored", index + 1));
        }
      }
    }
    return events;
  }
}
