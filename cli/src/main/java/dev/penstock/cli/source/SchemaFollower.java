package dev.penstock.cli.source;

import java.io.IOException;

/** Decides under which schema refused records are decoded again. Not thread-safe. */
final class SchemaFollower {
  /** Servers disagree about the schema only while a change is being activated. */
  private static final int MAX_REFUSAL_COUNT = 1000;

  private static final int MAX_UNCHANGED_COUNT = 5;

  private final Destination destination;
  private int refusalCount;
  private int unchangedCount;

  SchemaFollower(Destination destination) {
    this.destination = destination;
  }

  void recordAcceptance() {
    refusalCount = 0;
    unchangedCount = 0;
  }

  /**
   * Returns the schema for the next attempt, or throws {@code refusal}. The schema {@code refused}
   * gets further attempts, because a change that caused the refusal may have been reverted.
   */
  InputSchema selectSchema(InputSchema refused, BatchRefusedException refusal) throws IOException {
    InputSchema reported = refusal.getSchema();
    InputSchema current = reported == null ? InputSchema.of(destination.fetchLayout()) : reported;
    unchangedCount = current.equals(refused) ? unchangedCount + 1 : 0;
    if (++refusalCount > MAX_REFUSAL_COUNT || unchangedCount > MAX_UNCHANGED_COUNT) {
      throw refusal;
    }
    return current;
  }
}
