package dev.penstock.control.api;

import java.util.List;
import java.util.Map;

/** Background work that the leader gives to a data server, again and again until it has ended. */
public sealed interface Job {
  /**
   * Asks for one {@link GuardSample}.
   *
   * @param graphRevision the current revision
   * @param removedNodeIds the nodes that the change has deleted, whose outputs do not count
   * @param requestNanos the leader's epoch time
   * @param isLast whether the guard's duration is over
   * @param baselines see {@link Guard#baselines}
   */
  record WatchChange(
      long revision,
      long graphRevision,
      double maxOutputDrop,
      List<String> removedNodeIds,
      long requestNanos,
      boolean isLast,
      GuardScope scope,
      Map<Long, Guard.SinkCounts> baselines)
      implements Job {}

  /** Asks the server to run one part of a replay, unless it already does. */
  record RunReplay(String replayId, int partIndex, long generation) implements Job {}
}
