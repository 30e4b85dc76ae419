package dev.penstock.control.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's view of the servers. */
public record ClusterView(String leader, long revision, List<Server> servers, int featureLevel) {
  /** A server's health. */
  public enum State {
    UP,
    /** A replica on the server is still untrusted, or it has yet to copy lookup tables. */
    RECOVERING,
    DOWN
  }

  /** Why a running server gives up its primaries. {@code detail} has the measured values. */
  public record Slowness(Cause cause, String detail) {
    /** The resource that is slow. */
    public enum Cause {
      CPU,
      DISK,
      NETWORK
    }
  }

  /**
   * One server.
   *
   * @param primaryCount the logs and tasks of which it is the primary
   * @param replicaCount the logs of which it holds a copy
   * @param slowness null unless the server is too slow to hold primaries
   */
  public record Server(
      ServerInfo info,
      State state,
      boolean draining,
      boolean lost,
      int primaryCount,
      int replicaCount,
      @Nullable Slowness slowness) {}
}
