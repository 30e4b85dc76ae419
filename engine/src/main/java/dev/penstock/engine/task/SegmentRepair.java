package dev.penstock.engine.task;

import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.program.Program;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.EmitterRepair;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records of one segment on one partition a repair discards, reprocesses or
 * delegates.
 */
final class SegmentRepair {
  private final EmitterRepair repair;
  private final CursorKey key;

  /** Whether a stateless node leaves the rest of its reprocessed segment to its consumers. */
  private boolean isRestDelegated;

  SegmentRepair(EmitterRepair repair, CursorKey key) {
    this.repair = repair;
    this.key = key;
  }

  /**
   * Delegates the rest of a reprocessed segment after a failed step. No consumer has passed that
   * record under the earlier logic either.
   */
  boolean tryDelegateRest() {
    boolean isReprocessed = repair.isSegmentReprocessed(key);
    isRestDelegated |= isReprocessed;
    return isReprocessed;
  }

  boolean isDelegated(FeedEntry entry) {
    return isRestDelegated
        || repair.isDelegated(entry.getHeader().origin(), entry.getRecordCount());
  }

  boolean isReprocessed(FeedEntry entry) {
    return repair.isReprocessed(entry.getHeader().origin());
  }

  boolean isDiscarded(Program program, long position) {
    return repair.isDiscarded(key, position) || selectProgram(program, position) == null;
  }

  /**
   * Returns {@code program} without the junctions that discard the position, or null if none
   * remains.
   */
  @Nullable Program selectProgram(Program program, long position) {
    return program.omitNodes(repair.findDiscardingJunctions(key, position));
  }
}
