package dev.penstock.simulation;

import dev.penstock.protocol.RecordCodec;
import dev.penstock.protocol.Schemas;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.ShardAddresses;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One event loop's endpoints and sessions. */
final class SimulatedNetwork implements Network {
  final Simulation simulation;
  final SimulatedProcess process;
  final EventLoop loop;
  private final String localName;
  private final Map<String, BiConsumer<String, Object>> localReceivers = new HashMap<>();
  private final Map<String, BiConsumer<String, byte[]>> receivers = new HashMap<>();
  private final List<PeerListener> listeners = new ArrayList<>();
  private final Map<String, SimulatedSession> sessions = new LinkedHashMap<>();

  SimulatedNetwork(Simulation simulation, SimulatedProcess process) {
    this(simulation, process, process);
  }

  SimulatedNetwork(Simulation simulation, SimulatedProcess process, EventLoop loop) {
    this.loop = loop;
    this.simulation = simulation;
    this.process = process;
    localName = ShardAddresses.formatAddress(process.getName(), loop.getShard().getIndex());
  }

  @Override
  public String getLocalName() {
    return localName;
  }

  @Override
  public <M> Endpoint<M> openEndpoint(Class<M> messageType, BiConsumer<String, M> receiver) {
    RecordCodec<M> codec = RecordCodec.of(messageType);
    String protocol =
        messageType.getSimpleName() + "#" + Schemas.CURRENT.getProtocolId(messageType);
    if (receivers.put(protocol, (peer, bytes) -> receiver.accept(peer, codec.decode(bytes)))
        != null) {
      throw new IllegalStateException("Endpoint is already open: protocol=" + protocol);
    }
    localReceivers.put(
        protocol, (peer, message) -> receiver.accept(peer, messageType.cast(message)));
    return (server, lane, message) -> {
      if (server.equals(getLocalName())) {
        loop.execute(() -> receiver.accept(server, message));
      } else if (ShardAddresses.getServer(server).equals(process.getName())) {
        sendToSibling(server, protocol, message);
      } else if (process.isAlive()) {
        byte[] bytes = codec.encode(message);
        simulation.getTopology().countMessage(message, bytes);
        getOrOpenSession(server).send(lane, protocol, bytes);
      }
    };
  }

  @Override
  public void addPeerListener(PeerListener listener) {
    listeners.add(listener);
  }

  @Override
  public int getSlowdownFactor() {
    return simulation.getSlowdownFactor();
  }

  @Override
  public long getRetransmissionCount(String server) {
    SimulatedSession session = sessions.get(server);
    return session == null ? 0 : session.getRetransmissionCount();
  }

  /** Returns the network of this plane at {@code address}, or null if none is running. */
  @Nullable SimulatedNetwork findCounterpart(String address) {
    SimulatedServer server = simulation.getServer(ShardAddresses.getServer(address));
    int index = ShardAddresses.getShardIndex(address);
    if (index >= server.getShards().size()) {
      return null;
    }
    return loop instanceof SimulatedShard
        ? server.getShards().get(index).network
        : server.getProcess().network;
  }

  private void sendToSibling(String address, String protocol, Object message) {
    SimulatedNetwork sibling = process.isAlive() ? findCounterpart(address) : null;
    if (sibling != null) {
      sibling.loop.execute(() ->
          sibling.localReceivers.getOrDefault(protocol, (_, _) -> {}).accept(localName, message));
    }
  }

  /** Passes a message to its endpoint. A server ignores protocols that it does not run. */
  void dispatchMessage(String peer, String protocol, byte[] bytes) {
    BiConsumer<String, byte[]> receiver = receivers.get(protocol);
    if (receiver != null) {
      receiver.accept(peer, bytes);
    }
  }

  /** Returns the session end that a connection from {@code peer} joins, replacing an older one. */
  SimulatedSession acceptSession(String peer) {
    SimulatedSession existing = sessions.get(peer);
    if (existing != null && existing.isEstablished()) {
      existing.reset(ResetCause.CLOSED);
    }
    return getOrOpenSession(peer);
  }

  /** Ends the sessions with every shard of {@code server}. */
  void resetSession(String server) {
    for (SimulatedSession session : List.copyOf(sessions.values())) {
      if (session.peerServer.equals(server)) {
        session.reset(ResetCause.CLOSED);
      }
    }
  }

  void onSessionReset(String peer, ResetCause cause) {
    sessions.remove(peer);
    for (PeerListener listener : List.copyOf(listeners)) {
      listener.onPeerReset(peer, cause);
    }
  }

  void reviewSessions() {
    sessions.values().forEach(SimulatedSession::reviewHealth);
  }

  void closeSessions(boolean notifiesPeers) {
    sessions.values().forEach(session -> session.close(notifiesPeers));
    sessions.clear();
  }

  private SimulatedSession getOrOpenSession(String peer) {
    return sessions.computeIfAbsent(peer, name -> new SimulatedSession(this, name));
  }
}
