package dev.penstock.engine.task;

import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.program.Program;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a task does with the entries that its lanes read. An output that has refused capacity wakes
 * the task's lanes when it has some again.
 */
interface TaskOutput {
  /** Returns whether a lane may pass one more step of {@code program} on the partition. */
  boolean hasCapacity(Program program, long partitionId);

  /** Returns whether a lane may pass {@code step}, which is no barrier, now. */
  default boolean admitsStep(Program program, Step step) {
    return true;
  }

  /**
   * Processes records. Returns true if {@code onDone} will run on the event loop once the result is
   * safe outside the input logs, and false if there is nothing to wait for.
   */
  boolean processRecords(Program program, Step step, Runnable onDone);

  /**
   * Emits part of what must precede the barrier that closes {@code program}'s segment. Returns
   * whether it is complete.
   */
  default boolean drain(Program program, FeedEntry barrier) {
    return true;
  }

  /** Passes a barrier on, in scope or not. The result is that of {@link #processRecords}. */
  default boolean processBarrier(FeedEntry barrier, Runnable onDone) {
    return false;
  }

  /** Passes on that {@code revision} is active on the partition. */
  default void onActive(long partitionId, long revision) {}

  /** Takes note of a change to the task's slice item or flows. */
  default void onSliceChanged(SliceItem.Task item, Collection<SliceItem.Flow> flows) {}

  @Nullable String getError();

  /** Returns the failure that is being retried for each destination that has one. */
  default Map<String, String> getSinkErrors() {
    return Map.of();
  }

  void close();
}
