package dev.penstock.server.replay;

/**
 * Bounds how often a replay extends its range for {@link LaterCorrections}. A source that repeats
 * an event time corrects its point during every extension. Confined to one thread.
 */
final class ExtensionLimit {
  private static final int MAX_EXTENSION_COUNT = 8;

  /** Above this number, corrections that outnumber the previous extension's do not converge. */
  private static final int MAX_GROWING_COUNT = 100;

  private final ReplayContext context;
  private int extensionCount;
  private long correctionCount;
  private long previousCorrectionCount;

  /** The range has been extended {@code extensionCount} times. */
  ExtensionLimit(ReplayContext context, int extensionCount) {
    this.context = context;
    this.extensionCount = extensionCount;
  }

  void addCorrections(int count) {
    correctionCount += count;
  }

  /** Counts a further extension, or else makes the replay inexact and returns false. */
  boolean tryStartExtension() {
    boolean isDiverging =
        extensionCount > 1
            && correctionCount > Math.max(MAX_GROWING_COUNT, previousCorrectionCount);
    if (isDiverging || extensionCount >= MAX_EXTENSION_COUNT) {
      context.gaps.add(
          "The replay is not exact: it can have overwritten the latest correction of a point, because corrections kept arriving while it delivered the previous ones. A source can be repeating a timestamp");
      return false;
    }
    extensionCount++;
    previousCorrectionCount = correctionCount;
    correctionCount = 0;
    return true;
  }
}
