package dev.penstock.engine.entry;

/**
 * A junction task's record counts, including those inherited from earlier generations. They are
 * stored with its cursors, so that the alarm for a junction without output survives a failover.
 *
 * @param generation the task generation that has computed the counts
 */
public record OutputHistory(
    long generation,
    long inputCount,
    long outputCount,
    long failureCount,
    long inputCountSinceOutput) {
  public static final OutputHistory EMPTY = new OutputHistory(0, 0, 0, 0, 0);

  public boolean isNewerThan(OutputHistory other) {
    return generation != other.generation
        ? generation > other.generation
        : inputCount > other.inputCount;
  }

  /** Returns the sums with the counts of another instance of the junction. */
  public OutputHistory add(OutputHistory other) {
    return new OutputHistory(
        Math.max(generation, other.generation),
        inputCount + other.inputCount,
        outputCount + other.outputCount,
        failureCount + other.failureCount,
        inputCountSinceOutput + other.inputCountSinceOutput);
  }
}
