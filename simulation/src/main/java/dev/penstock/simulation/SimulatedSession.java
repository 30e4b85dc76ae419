package dev.penstock.simulation;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network.Lane;
import dev.penstock.runtime.Network.ResetCause;
import dev.penstock.runtime.ShardAddresses;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One end of a session. There are no heartbeat events: a fault starts the silence timer, and its
 * end cancels it. A partition holds messages back, as TCP does, until it heals or the timer fires.
 */
final class SimulatedSession {
  private static final long SILENCE_TIMEOUT_NANOS = 700_000_000;
  private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;
  private static final long CONNECT_RETRY_NANOS = 100_000_000;
  private static final long REFUSAL_BACKOFF_NANOS = 20_000_000;

  private record Message(String protocol, byte[] bytes) {}

  /** The undelivered messages of one lane. */
  private static final class Outbox {
    final ArrayDeque<Message> messages = new ArrayDeque<>();

    /** How many of the messages have a delivery event. */
    int scheduledCount;

    long lastArrivalNanos;
  }

  final String peerServer;
  private final SimulatedNetwork network;
  private final Simulation simulation;
  private final Topology topology;
  private final String peer;
  private final Map<Lane, Outbox> outboxes = new EnumMap<>(Lane.class);
  private @Nullable SimulatedSession remote;
  private EventLoop.@Nullable Timer silenceTimer;
  private boolean closed;
  private long retransmissionCount;

  SimulatedSession(SimulatedNetwork network, String peer) {
    this.network = network;
    this.simulation = network.simulation;
    this.topology = simulation.getTopology();
    this.peer = peer;
    this.peerServer = ShardAddresses.getServer(peer);
    network.loop.schedule(2 * topology.drawDelayNanos(), this::connect);
    reviewHealth();
  }

  boolean isEstablished() {
    return remote != null;
  }

  long getRetransmissionCount() {
    return retransmissionCount;
  }

  void send(Lane lane, String protocol, byte[] bytes) {
    Outbox outbox = outboxes.computeIfAbsent(lane, _ -> new Outbox());
    outbox.messages.add(new Message(protocol, bytes));
    scheduleDeliveries(outbox);
  }

  void reviewHealth() {
    boolean hearsPeer =
        remote != null
            && !remote.closed
            && !remote.network.process.isPaused()
            && topology.isConnected(peerServer, network.process.getName());
    if (silenceTimer != null && (hearsPeer || network.process.isPaused())) {
      silenceTimer.cancel();
      silenceTimer = null;
    } else if (silenceTimer == null && !hearsPeer && !network.process.isPaused()) {
      long timeoutNanos = SILENCE_TIMEOUT_NANOS - simulation.getRandom().nextLong(100_000_000);
      silenceTimer =
          network.loop.schedule(timeoutNanos * getSlowdownFactor(), () -> reset(ResetCause.SILENT));
    }
    outboxes.values().forEach(this::scheduleDeliveries);
  }

  void reset(ResetCause cause) {
    if (!closed) {
      close(true);
      network.onSessionReset(peer, cause);
    }
  }

  void close(boolean notifiesPeer) {
    closed = true;
    SimulatedSession other = remote;
    if (other == null || other.closed) {
      return;
    }
    if (notifiesPeer && topology.isReachable(network.process.getName(), peerServer)) {
      other.network.loop.schedule(topology.drawDelayNanos(), () -> other.reset(ResetCause.CLOSED));
    } else {
      other.reviewHealth();
    }
  }

  private int getSlowdownFactor() {
    ConsensusGroup group = simulation.getConsensusGroup();
    return group.hasMember(peerServer) != group.hasMember(network.process.getName())
            && !outboxes.containsKey(Lane.LIVE)
        ? network.getSlowdownFactor()
        : 1;
  }

  private void connect() {
    if (closed || remote != null) {
      return;
    }
    SimulatedServer server = simulation.findServer(peerServer);
    SimulatedNetwork counterpart = server == null ? null : network.findCounterpart(peer);
    if (server == null
        || !server.isPowered()
        || server.isPaused()
        || !topology.isConnected(network.process.getName(), peerServer)) {
      network.loop.schedule(CONNECT_RETRY_NANOS, this::connect);
    } else if (counterpart != null) {
      SimulatedSession accepted = counterpart.acceptSession(network.getLocalName());
      accepted.remote = this;
      remote = accepted;
      accepted.reviewHealth();
      reviewHealth();
    } else {
      network.loop.schedule(
          simulation.getRandom().nextLong(REFUSAL_BACKOFF_NANOS / 2, REFUSAL_BACKOFF_NANOS),
          () -> {
            if (remote == null) {
              reset(ResetCause.REFUSED);
            }
          });
    }
  }

  private void scheduleDeliveries(Outbox outbox) {
    SimulatedSession receiver = remote;
    if (receiver == null || !topology.isReachable(network.process.getName(), peerServer)) {
      return;
    }
    long nowNanos = simulation.getNowNanos();
    for (; outbox.scheduledCount < outbox.messages.size(); outbox.scheduledCount++) {
      outbox.lastArrivalNanos =
          Math.max(
              outbox.lastArrivalNanos,
              nowNanos + topology.drawDelayNanos() + drawRetransmissionNanos(receiver));
      receiver.network.loop.schedule(
          outbox.lastArrivalNanos - nowNanos, () -> deliverHead(outbox, receiver));
    }
  }

  /**
   * Returns the delay of a message's losses. One that outlasts the silence timeout ends the
   * session.
   */
  private long drawRetransmissionNanos(SimulatedSession receiver) {
    int lossCount = topology.drawLossCount(network.process.getName(), peerServer);
    long delayNanos = RETRANSMISSION_TIMEOUT_NANOS * ((1L << Math.min(lossCount, 8)) - 1);
    if (lossCount > 0) {
      simulation.schedule(null, delayNanos, () -> retransmissionCount += lossCount);
    }
    if (delayNanos > SILENCE_TIMEOUT_NANOS) {
      receiver.network.loop.schedule(
          SILENCE_TIMEOUT_NANOS, () -> receiver.reset(ResetCause.SILENT));
    }
    return delayNanos;
  }

  private void deliverHead(Outbox outbox, SimulatedSession receiver) {
    outbox.scheduledCount--;
    if (!receiver.closed && topology.isReachable(network.process.getName(), peerServer)) {
      Message message = outbox.messages.remove();
      receiver.network.dispatchMessage(network.getLocalName(), message.protocol, message.bytes);
    }
  }
}
