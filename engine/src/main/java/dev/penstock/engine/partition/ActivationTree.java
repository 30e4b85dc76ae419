package dev.penstock.engine.partition;

import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Limits the peers of a server in a wide change. The participants form a tree by their index in the
 * change, which is the same on every server. An exchange among all would open a session between
 * every pair of servers.
 */
final class ActivationTree {
  private static final int CHILD_COUNT = 16;

  private ActivationTree() {}

  /**
   * Returns the parent and the children of each participant that passes {@code isLocal}. A server
   * without a participant gets the one that {@code serverName} selects.
   */
  static List<SliceItem.Location> findNeighbors(
      List<SliceItem.Location> participants,
      Predicate<SliceItem.Location> isLocal,
      String serverName) {
    List<SliceItem.Location> neighbors = new ArrayList<>();
    for (int index = 0; index < participants.size(); index++) {
      if (isLocal.test(participants.get(index))) {
        neighbors.add(participants.get(Math.max(0, index - 1) / CHILD_COUNT));
        int firstChild = Math.min(participants.size(), index * CHILD_COUNT + 1);
        neighbors.addAll(
            participants.subList(
                firstChild, Math.min(participants.size(), firstChild + CHILD_COUNT)));
      }
    }
    return neighbors.isEmpty()
        ? List.of(participants.get(Math.floorMod(serverName.hashCode(), participants.size())))
        : neighbors;
  }
}
