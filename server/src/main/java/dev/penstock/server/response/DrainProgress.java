package dev.penstock.server.response;

import dev.penstock.control.api.ClusterView;
import java.util.List;

/** How far the drain of a server has come, and whether the server can be stopped. */
record DrainProgress(State state, String detail) {
  private static final int REPLICATION_FACTOR = 3;

  enum State {
    MOVING,
    BLOCKED,
    DONE
  }

  static DrainProgress assessDrain(ClusterView cluster, ClusterView.Server server) {
    List<ClusterView.Server> runningPeers =
        cluster.servers().stream()
            .filter(peer -> !peer.equals(server) && peer.state() != ClusterView.State.DOWN)
            .toList();
    if (server.primaryCount() > 0 || server.replicaCount() > 0) {
      long targetCount =
          runningPeers.stream().filter(peer -> peer.info().data() && !peer.draining()).count();
      long requiredCount =
          Math.min(
              REPLICATION_FACTOR,
              cluster.servers().stream().filter(peer -> peer.info().data()).count());
      String remainder =
          "It still has %d primaries and %d replicas"
              .formatted(server.primaryCount(), server.replicaCount());
      return targetCount >= requiredCount
          ? new DrainProgress(State.MOVING, remainder)
          : new DrainProgress(
              State.BLOCKED,
              "%s. Not all replicas can move: a log needs %d data servers, and %d others are up and not draining. Add or start a data server"
                  .formatted(remainder, requiredCount, targetCount));
    }
    long controlCount = cluster.servers().stream().filter(peer -> peer.info().control()).count();
    if (server.info().control()
        && 2 * runningPeers.stream().filter(peer -> peer.info().control()).count()
            <= controlCount) {
      return new DrainProgress(
          State.BLOCKED, "It holds no data, but the control servers have no majority without it");
    }
    return new DrainProgress(State.DONE, "It has no primaries or replicas, and is safe to stop");
  }
}
