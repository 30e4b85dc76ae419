package dev.penstock.control.state;

import dev.penstock.control.api.ServerInfo;

/**
 * A registered server.
 *
 * @param lost whether an operator has declared it lost since it was last up
 */
public record ServerRecord(
    ServerInfo info, long incarnation, boolean up, boolean draining, boolean lost) {
  public String getName() {
    return info.name();
  }

  /** Returns the failure domain. A server without a zone is one by itself. */
  public String getZone() {
    return info.zone().isEmpty() ? "server/" + info.name() : info.zone();
  }
}
