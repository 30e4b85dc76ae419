package dev.penstock.slice;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Starts the stream of a junction whose {@code window} or {@code sort} a release before 0.4.0 ran.
 *
 * @param barriers those of the revisions from before the upgrade, which no input carries, ascending
 * @param formerInputEnds by ingestor key, the revision until which that ingestor's stream has rows
 *     that such a junction upstream wrote before the upgrade
 */
public record StreamConversion(List<StreamBarrier> barriers, Map<Long, Long> formerInputEnds) {
  public static final StreamConversion NONE = new StreamConversion(List.of(), Map.of());

  /** Returns the first barrier above {@code revision}, or null. */
  public @Nullable StreamBarrier findNextBarrier(long revision) {
    int index =
        Collections.binarySearch(
            Lists.transform(barriers, stream -> stream.barrier().revision()), revision);
    int nextIndex = Math.abs(index + 1);
    return nextIndex < barriers.size() ? barriers.get(nextIndex) : null;
  }

  public @Nullable StreamBarrier findBarrier(long revision) {
    StreamBarrier next = findNextBarrier(revision - 1);
    return next != null && next.barrier().revision() == revision ? next : null;
  }
}
