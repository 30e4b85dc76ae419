package dev.penstock.control.agent;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the network's short silence timeout on the sessions with a few data servers. In a large
 * cluster the leader's heartbeats are slow, and these neighbors detect a silent server instead.
 * They follow on the placement ring, so most already share replicas with this server. Loop only.
 */
public final class NeighborMonitor {
  private static final int NEIGHBOR_COUNT = 2;

  /** Shorter than the time after which the network treats a session as idle. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Network.Endpoint<AgentMessage> endpoint;
  private final ServerInfo local;
  private final ServerDirectory directory;
  private List<String> neighbors = List.of();
  private long directoryDigest;

  public NeighborMonitor(
      EventLoop loop,
      Network.Endpoint<AgentMessage> endpoint,
      ServerInfo local,
      ServerDirectory directory) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.local = local;
    this.directory = directory;
  }

  /** Sends a message to each neighbor, now and periodically. */
  public void sendKeepAlives() {
    if (directoryDigest != directory.getDigest()) {
      directoryDigest = directory.getDigest();
      neighbors = directory.getSlowdownFactor() == 1 ? List.of() : findNeighbors();
    }
    neighbors.forEach(
        server -> endpoint.send(server, Network.Lane.LIVE, new AgentMessage.KeepAlive()));
    loop.schedule(INTERVAL_NANOS, this::sendKeepAlives);
  }

  /** Prefers other zones, so that the servers of a failed zone still have a monitor. */
  private List<String> findNeighbors() {
    return directory.listServers().stream()
        .filter(server -> server.data() && !server.name().equals(local.name()))
        .sorted(
            Comparator.comparing((ServerInfo server) ->
                    !local.zone().isEmpty() && server.zone().equals(local.zone()))
                .thenComparing(
                    server -> ServerInfo.RING_ORDER.compare(server.name(), local.name()) < 0)
                .thenComparing(ServerInfo::name, ServerInfo.RING_ORDER))
        .limit(NEIGHBOR_COUNT)
        .map(ServerInfo::name)
        .toList();
  }
}
