package dev.penstock.graph;

import dev.penstock.operator.state.SourceChange;
import java.util.List;

/**
 * The barrier that a change puts into the stream of a junction with a {@code window} or a {@code
 * sort}.
 *
 * @param node the junction's id before the change, or its new id if the change adds it
 * @param inputKeys the keys of its old and new input streams that carry the barrier, ascending
 * @param gainsRecords whether records of keys that it already has can move to it from elsewhere
 * @param gainsIngestor whether new partitions, with clocks of their own, are upstream at any depth
 * @param excessSkewNanos by how much a window that has lost keys to it can have accepted later
 *     event times than its own {@code maxClockSkew} allows at the change. The leader adds it at the
 *     commit
 */
public record StreamChange(
    String node,
    long nodeKey,
    List<Long> inputKeys,
    Release release,
    boolean gainsRecords,
    boolean gainsIngestor,
    List<SourceChange> sourceChanges,
    long excessSkewNanos) {
  public StreamChange(
      String node,
      long nodeKey,
      List<Long> inputKeys,
      Release release,
      boolean gainsRecords,
      boolean gainsIngestor,
      List<SourceChange> sourceChanges) {
    this(node, nodeKey, inputKeys, release, gainsRecords, gainsIngestor, sourceChanges, 0);
  }

  public StreamChange withExcessSkew(long skewNanos) {
    return new StreamChange(
        node, nodeKey, inputKeys, release, gainsRecords, gainsIngestor, sourceChanges, skewNanos);
  }

  /** What happens to the windows or records that the junction holds. */
  public enum Release {
    KEEP,
    /** The open windows end, and their parts may follow the barrier. */
    SPLIT,
    /** Everything that the junction holds precedes the barrier. */
    DRAIN,

    /** The stream ends after its old parts. The junction's next instances copy the open windows. */
    TRANSFER,

    /** As {@link #KEEP}, and only partition counts change, so no key comes from elsewhere. */
    CONTINUE,

    /**
     * As {@link #DRAIN}, for a sort whose order a later window or sort restores. That step's
     * timeouts are running, so records that are older than the drained ones follow them at once.
     */
    DRAIN_INTO_HOLDER;

    public boolean isDrain() {
      return this == DRAIN || this == DRAIN_INTO_HOLDER;
    }
  }
}
