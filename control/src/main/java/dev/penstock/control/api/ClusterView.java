package dev.penstock.control.api;

import java.util.List;

/** The leader's view of the servers. */
public record ClusterView(String leader, long revision, List<Server> servers, int featureLevel) {
  /** A server's health. */
  public enum State {
    UP,
    /** A replica on the server is still untrusted, or it has yet to copy lookup tables. */
    RECOVERING,
    DOWN
  }

  /**
   * One server.
   *
   * @param primaryCount the logs and tasks of which it is the primary
   * @param replicaCount the logs of which it holds a copy
   */
  public record Server(
      ServerInfo info,
      State state,
      boolean draining,
      boolean lost,
      int primaryCount,
      int replicaCount) {}
}
