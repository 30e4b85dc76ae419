package dev.penstock.control.protocol;

import java.util.Map;

/**
 * The newest control state that a data server has acted on. The slice of an older one would delete
 * its newer logs.
 *
 * @param committedNanos distinguishes {@code revision} from one that reuses its number
 * @param generationsByLogId covers the logs in the server's slice
 */
public record ObservedState(
    long revision, long committedNanos, Map<Long, Long> generationsByLogId) {
  public static final ObservedState NONE = new ObservedState(0, 0, Map.of());
}
