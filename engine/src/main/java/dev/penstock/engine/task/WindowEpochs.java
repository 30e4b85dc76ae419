package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Barrier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Assigns the epochs that keep a window from mixing logic when a junction has several partitions
 * upstream. A barrier in scope starts a new epoch; a partition that is in the same scope and has
 * not reached its barrier stays in the epoch of its own segment until it does.
 */
final class WindowEpochs {
  /** Leaves room for the further epochs that lagging partitions start. */
  private static final long EPOCHS_PER_REVISION = 1 << 16;

  private WindowEpochs() {}

  /** Returns the epoch of the partition's next records. */
  static long getEpoch(LogState state, long partitionId) {
    StreamState stream = state.getStream(partitionId);
    return isLagging(stream) ? stream.openRevision() * EPOCHS_PER_REVISION : state.getWindowEpoch();
  }

  /** Returns whether the junction has reached a barrier that {@code stream} has yet to pass. */
  static boolean isLagging(StreamState stream) {
    return stream.openRevision() < stream.requiredRevision();
  }

  /** Returns {@link #getEpoch} of the current state, for use on any thread. */
  static LongUnaryOperator copyEpochs(LogState state) {
    long defaultEpoch = state.getWindowEpoch();
    Map<Long, Long> epochs = new HashMap<>();
    for (StreamState stream : state.getStreams()) {
      if (isLagging(stream)) {
        epochs.put(stream.partitionId(), getEpoch(state, stream.partitionId()));
      }
    }
    return partitionId -> epochs.getOrDefault(partitionId, defaultEpoch);
  }

  private static long getNextEpoch(LogState state, long revision) {
    return Math.max(state.getWindowEpoch() + 1, revision * EPOCHS_PER_REVISION);
  }

  /**
   * Returns the updates with which a partition starts to drain for a barrier that has the junction
   * in scope. The junction's epoch is then above those of all partitions that have yet to drain.
   */
  static List<StateUpdate> createDrainUpdates(
      LogState state, long partitionId, long revision, Barrier.FlowChange change) {
    List<StateUpdate> updates = new ArrayList<>();
    for (StreamState stream : state.getStreams()) {
      boolean isInScope =
          stream.partitionId() == partitionId
              || change.ingestorKeysInScope().contains(FlowNode.getNodeKey(stream.partitionId()));
      if (isInScope
          && stream.openRevision() > 0
          && Math.max(stream.openRevision(), stream.requiredRevision()) < revision) {
        updates.add(
            new StreamState(
                stream.partitionId(),
                stream.head(),
                stream.barrierRevision(),
                stream.openRevision(),
                revision));
      }
    }
    if (!updates.isEmpty()) {
      updates.add(new StateUpdate.WindowEpoch(getNextEpoch(state, revision)));
    }
    return updates;
  }
}
