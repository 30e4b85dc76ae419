package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Pauses emitters between the check of a repair and its commit. A hold exists only in this term's
 * slices: a command that names it is proposed in this term or not at all, and the next leader
 * applies that command before it sends a slice.
 */
final class EmitterHolds {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Hold {
    final long id;
    final String nodeId;
    final LongConsumer callback;

    /** A server answers an empty preparation once it has applied the slice that has the hold. */
    final Map<Long, String> awaitedServersByPreparationId = new TreeMap<>();

    boolean isConfirmed;
    int proposalCount;

    Hold(long id, String nodeId, LongConsumer callback) {
      this.id = id;
      this.nodeId = nodeId;
      this.callback = callback;
    }
  }

  private final LeaderContext context;
  private final SlicePublisher slices;
  private final Map<Long, Hold> holds = new LinkedHashMap<>();

  EmitterHolds(LeaderContext context, SlicePublisher slices) {
    this.context = context;
    this.slices = slices;
  }

  /** Passes the hold's id to {@code callback} once no task starts a delivery, or 0 at a timeout. */
  void startHold(String nodeId, LongConsumer callback) {
    Hold hold = new Hold(context.generateId() + 1, nodeId, callback);
    holds.put(hold.id, hold);
    slices.setHeld(nodeId, true);
    for (String server : findPrimaries(nodeId)) {
      hold.awaitedServersByPreparationId.put(slices.requestAnswer(server), server);
    }
    context.schedule(TIMEOUT_NANOS, () -> releaseHold(hold.id));
    confirmIfComplete(hold);
  }

  /** Ends a hold, unless a command that relies on it is in consensus. */
  void releaseHold(long holdId) {
    Hold hold = holds.get(holdId);
    if (hold == null || hold.proposalCount > 0) {
      return;
    }
    holds.remove(holdId);
    hold.awaitedServersByPreparationId.keySet().forEach(id -> slices.setPreparation(id, null));
    slices.setHeld(
        hold.nodeId, holds.values().stream().anyMatch(other -> other.nodeId.equals(hold.nodeId)));
    if (!hold.isConfirmed) {
      hold.callback.accept(0);
    }
  }

  /** Returns whether the hold still lasts, and then keeps it until {@link #finishProposal}. */
  boolean startProposal(long holdId) {
    Hold hold = holds.get(holdId);
    if (hold != null) {
      hold.proposalCount++;
    }
    return hold != null;
  }

  void finishProposal(long holdId) {
    Hold hold = holds.get(holdId);
    if (hold != null) {
      hold.proposalCount--;
      releaseHold(holdId);
    }
  }

  void handlePrepared(long preparationId) {
    for (Hold hold : holds.values()) {
      if (hold.awaitedServersByPreparationId.remove(preparationId) != null) {
        slices.setPreparation(preparationId, null);
        confirmIfComplete(hold);
      }
    }
  }

  /** Stops waiting for former primaries. Their successors receive the hold with their tasks. */
  void handleReassignment() {
    for (Hold hold : holds.values()) {
      Set<String> primaries = findPrimaries(hold.nodeId);
      new TreeMap<>(hold.awaitedServersByPreparationId)
          .forEach((id, server) -> {
            if (!primaries.contains(server)) {
              handlePrepared(id);
            }
          });
    }
  }

  private static void confirmIfComplete(Hold hold) {
    if (hold.awaitedServersByPreparationId.isEmpty()) {
      hold.isConfirmed = true;
      hold.callback.accept(hold.id);
    }
  }

  private Set<String> findPrimaries(String nodeId) {
    return context.state.findNodes(nodeId).stream()
        .flatMap(node -> context.state.getInstances(node.getKey()).stream())
        .map(Assignment::primary)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
