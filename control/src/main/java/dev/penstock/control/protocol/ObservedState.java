package dev.penstock.control.protocol;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest control state that a data server has acted on. The slice of an older one would delete
 * its newer logs.
 *
 * @param committedNanos distinguishes {@code revision} from one that reuses its number
 * @param generationsByLogId covers the logs and the tasks in the server's slice
 * @param entryId distinguishes those generations from others with the same numbers
 */
public record ObservedState(
    long revision,
    long committedNanos,
    Map<Long, Long> generationsByLogId,
    @Nullable EntryId entryId) {
  public static final ObservedState NONE = new ObservedState(0, 0, Map.of(), null);
}
