package dev.penstock.log.storage;

/**
 * Who owns a log's disk space, and how long its released entries stay. Part of the disk format.
 *
 * @param isIngestor whether sources append to the log, so that refusing them stops no other log
 * @param retentionNanos a duration, or {@link #BEST_EFFORT}
 */
public record LogPolicy(String pipeline, String nodeId, boolean isIngestor, long retentionNanos) {
  /** Keeps released entries without a time limit, in the space that nothing else needs. */
  public static final long BEST_EFFORT = -1;

  /** The policy of a log that belongs to no pipeline and retains nothing. */
  public static final LogPolicy NONE = new LogPolicy("", "", false, 0);

  public boolean isBestEffort() {
    return retentionNanos == BEST_EFFORT;
  }
}
