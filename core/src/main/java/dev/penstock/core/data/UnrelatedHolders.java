package dev.penstock.core.data;

/**
 * The {@code window} and {@code sort} steps upstream of another whose {@link HeldTimes} do not
 * determine the event time that it reads.
 *
 * @param depth the greatest number of them on one path
 * @param hasWindow whether one of them is a {@code window}
 */
public record UnrelatedHolders(int depth, boolean hasWindow) {
  public static final UnrelatedHolders NONE = new UnrelatedHolders(0, false);

  /** Returns those of two parallel paths. */
  public UnrelatedHolders merge(UnrelatedHolders other) {
    return new UnrelatedHolders(Math.max(depth, other.depth), hasWindow || other.hasWindow);
  }
}
