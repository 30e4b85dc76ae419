package dev.penstock.runtime.mesh;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Opens a session with each data server ahead of its first message, one at a time, so that a change
 * causes no TLS handshake. Used only on the mesh's event loop.
 */
public final class SessionOpener {
  /** An idle session costs a heartbeat every 2 s, so a larger cluster opens sessions on demand. */
  private static final int MAX_SERVER_COUNT = 128;

  private static final long DIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final MeshNetwork mesh;
  private final Set<String> servers = new LinkedHashSet<>();
  private final List<String> uncheckedServers = new ArrayList<>();

  public SessionOpener(MeshNetwork mesh) {
    this.mesh = mesh;
  }

  /** Adds a peer whose address the mesh knows. */
  public void addServer(String server) {
    if (!server.equals(mesh.getLocalName()) && servers.add(server)) {
      queueServer(server);
      if (servers.size() == 1) {
        mesh.loop.schedule(ROUND_INTERVAL_NANOS, this::startRound);
      }
    }
  }

  private void startRound() {
    servers.forEach(this::queueServer);
    mesh.loop.schedule(ROUND_INTERVAL_NANOS, this::startRound);
  }

  private void queueServer(String server) {
    if (uncheckedServers.isEmpty()) {
      mesh.loop.schedule(DIAL_INTERVAL_NANOS, this::dialNextServer);
    }
    uncheckedServers.add(server);
  }

  /** The order is random, so that the servers of a starting cluster dial different peers. */
  private void dialNextServer() {
    uncheckedServers.removeIf(
        server -> servers.size() > MAX_SERVER_COUNT || mesh.isConnected(server));
    if (!uncheckedServers.isEmpty()) {
      int index = mesh.loop.getRandom().nextInt(uncheckedServers.size());
      mesh.openSession(uncheckedServers.remove(index));
    }
    if (!uncheckedServers.isEmpty()) {
      mesh.loop.schedule(DIAL_INTERVAL_NANOS, this::dialNextServer);
    }
  }
}
