package dev.penstock.control.state;

import com.google.common.base.Suppliers;
import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.StreamChange;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the retained changes that have drained a sort into a later sort or window. */
public final class EarlierDrains {
  private final Supplier<Map<Long, Long>> elapsedNanosByNodeKey;

  /** Scans {@code history} at the first query. {@code nowNanos} is an epoch time. */
  public EarlierDrains(ChangeHistory history, long nowNanos) {
    elapsedNanosByNodeKey = Suppliers.memoize(() -> scanHistory(history, nowNanos));
  }

  /**
   * Returns the time since the latest such change of {@code sort} became active, or {@link
   * Long#MAX_VALUE} if there is none.
   */
  public long getElapsedNanos(GraphNode sort) {
    return Stream.concat(Stream.of(sort.nodeKey()), sort.formerKeys().stream())
        .mapToLong(key -> elapsedNanosByNodeKey.get().getOrDefault(key, Long.MAX_VALUE))
        .min()
        .orElseThrow();
  }

  private static Map<Long, Long> scanHistory(ChangeHistory history, long nowNanos) {
    Map<Long, Long> elapsedNanosByKey = new HashMap<>();
    for (ChangeRecord change : history.copyCommittedAfter(0)) {
      ChangeView view = change.view();
      for (StreamChange stream : Objects.requireNonNull(view.plan()).streams()) {
        if (stream.release() == StreamChange.Release.DRAIN_INTO_HOLDER) {
          elapsedNanosByKey.put(
              stream.nodeKey(), view.activeNanos() == 0 ? 0 : nowNanos - view.activeNanos());
        }
      }
    }
    return elapsedNanosByKey;
  }
}
