package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.slice.Barrier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the epochs that keep a window from mixing logic when a junction has several partitions
 * upstream. A barrier that splits the windows starts a new epoch; a partition that is in the same
 * scope and has not reached its barrier stays in the epoch of its own segment until it does. A
 * barrier that keeps the windows starts no epoch.
 */
final class WindowEpochs {
  /** Leaves room for the further epochs that lagging partitions start. */
  private static final long EPOCHS_PER_REVISION = 1 << 16;

  private WindowEpochs() {}

  /** Returns the epoch of the partition's next records. */
  static long getEpoch(LogState state, long partitionId) {
    StreamState stream = state.getStream(partitionId);
    if (stream.openRevision() == 0) {
      return Junction.StateContext.ENDED_EPOCH;
    }
    return stream.barrierRevision() < stream.requiredRevision()
        ? stream.openRevision() * EPOCHS_PER_REVISION
        : state.getWindowEpoch();
  }

  /** Returns whether the junction has reached a barrier that {@code stream} has yet to pass. */
  static boolean isLagging(StreamState stream) {
    long passedRevision = stream.openRevision() == 0 ? 0 : stream.barrierRevision();
    return passedRevision < Math.max(stream.requiredRevision(), stream.keptRevision());
  }

  /** Returns {@link #getEpoch} of the current state, for use on any thread. */
  static LongUnaryOperator copyEpochs(LogState state) {
    long defaultEpoch = state.getWindowEpoch();
    Map<Long, Long> epochs = new HashMap<>();
    for (StreamState stream : state.getStreams()) {
      long epoch = getEpoch(state, stream.partitionId());
      if (epoch != defaultEpoch) {
        epochs.put(stream.partitionId(), epoch);
      }
    }
    return partitionId -> epochs.getOrDefault(partitionId, defaultEpoch);
  }

  /**
   * Returns whether a barrier of another ingestor may have left windows to the partition since its
   * own last one.
   */
  static boolean mayOwnSplitWindows(LogState state, long partitionId) {
    StreamState stream = state.getStream(partitionId);
    return getEpoch(state, partitionId) / EPOCHS_PER_REVISION > stream.barrierRevision();
  }

  /** Returns the connected partitions that are outside the scope of {@code change}. */
  static Set<Long> findUnaffectedPartitions(LogState state, Barrier.FlowChange change) {
    Set<Long> ingestorKeys = Set.copyOf(change.ingestorKeysInScope());
    return state.getStreams().stream()
        .filter(stream ->
            stream.openRevision() > 0 && stream.barrierRevision() >= stream.requiredRevision())
        .map(StreamState::partitionId)
        .filter(id -> !ingestorKeys.contains(FlowNode.getNodeKey(id)))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns the other partitions that emit the windows of their keys themselves, and so in order,
   * when {@code partitionId} flushes at {@code barrier}. They do so before their next barrier.
   *
   * @param change null if the partition flushes only what other barriers have left to it
   */
  static Set<Long> findContinuingPartitions(
      LogState state, long partitionId, Barrier barrier, Barrier.@Nullable FlowChange change) {
    if (change == null) {
      return state.getStreams().stream()
          .map(StreamState::partitionId)
          .filter(id -> id != partitionId)
          .collect(Collectors.toUnmodifiableSet());
    }
    // A stateful junction downstream must get the windows before this partition's barrier.
    boolean mayFeedState =
        barrier.flows().stream()
            .anyMatch(other ->
                other.nodeKey() != change.nodeKey()
                    && !other.ingestorKeysInScope().isEmpty()
                    && !other.inputLogKeys().equals(List.of(barrier.ingestorKey())));
    return findUnaffectedPartitions(state, change).stream()
        .filter(id -> !mayFeedState && state.getStream(id).barrierRevision() < barrier.revision())
        .collect(Collectors.toUnmodifiableSet());
  }

  private static long getNextEpoch(LogState state, long revision) {
    return Math.max(state.getWindowEpoch() + 1, revision * EPOCHS_PER_REVISION);
  }

  /**
   * Returns the updates with which a partition starts to drain for a barrier that has the junction
   * in scope. Unless it keeps the windows, the junction's epoch is then above those of all
   * partitions that have yet to drain.
   */
  static List<StateUpdate> createDrainUpdates(
      LogState state, long partitionId, long revision, Barrier.FlowChange change) {
    boolean keepsWindows = change.keepsWindows();
    List<StateUpdate> updates = new ArrayList<>();
    for (StreamState stream : state.getStreams()) {
      boolean isInScope =
          stream.partitionId() == partitionId
              || change.ingestorKeysInScope().contains(FlowNode.getNodeKey(stream.partitionId()));
      long knownRevision = keepsWindows ? stream.keptRevision() : stream.requiredRevision();
      // The others wait for the earliest change downstream that a partition has yet to pass.
      boolean hasEarlierChange =
          keepsWindows
              && change.signature() == null
              && stream.partitionId() != partitionId
              && stream.barrierRevision() < stream.keptRevision();
      if (isInScope
          && !hasEarlierChange
          && stream.openRevision() > 0
          && Math.max(stream.openRevision(), knownRevision) < revision) {
        updates.add(
            new StreamState(
                stream.partitionId(),
                stream.head(),
                stream.barrierRevision(),
                stream.openRevision(),
                keepsWindows ? stream.requiredRevision() : revision,
                keepsWindows ? revision : stream.keptRevision(),
                stream.connectedNanos(),
                stream.logic()));
      }
    }
    if (!updates.isEmpty() && !keepsWindows) {
      updates.add(new StateUpdate.WindowEpoch(getNextEpoch(state, revision)));
    }
    return updates;
  }
}
