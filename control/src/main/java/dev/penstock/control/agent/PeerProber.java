package dev.penstock.control.agent;

import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.core.Backoff;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Pings each peer whose session was reset, and suspects it until it answers. Loop only. */
public final class PeerProber {
  private static final Backoff BACKOFF = Backoff.ofMillis(100, 1000);

  private final EventLoop loop;
  private final Network.Endpoint<AgentMessage> endpoint;
  private final Predicate<String> isRegistered;
  private final Runnable onSuspectsChanged;
  private final Map<String, EventLoop.Timer> timers = new HashMap<>();
  private final Set<String> suspects = new TreeSet<>();

  public PeerProber(
      EventLoop loop,
      Network.Endpoint<AgentMessage> endpoint,
      Predicate<String> isRegistered,
      Runnable onSuspectsChanged) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.isRegistered = isRegistered;
    this.onSuspectsChanged = onSuspectsChanged;
  }

  public List<String> getSuspects() {
    return List.copyOf(suspects);
  }

  /**
   * Starts probing {@code peer}, unless that is in progress.
   *
   * @param wasSilent whether the peer has already missed its heartbeats, so that it is suspected
   *     without waiting for the first ping
   */
  public void startProbing(String peer, boolean wasSilent) {
    if (!timers.containsKey(peer)) {
      sendPing(peer, BACKOFF.minNanos());
    }
    if (wasSilent && timers.containsKey(peer) && suspects.add(peer)) {
      onSuspectsChanged.run();
    }
  }

  /** Stops probing and suspecting {@code peer}. */
  public void stopProbing(String peer) {
    EventLoop.Timer timer = timers.remove(peer);
    if (timer != null) {
      timer.cancel();
    }
    if (suspects.remove(peer)) {
      onSuspectsChanged.run();
    }
  }

  private void sendPing(String peer, long delayNanos) {
    if (!isRegistered.test(peer)) {
      stopProbing(peer);
      return;
    }
    endpoint.send(peer, Network.Lane.CONTROL, new AgentMessage.Ping(null));
    timers.put(
        peer,
        loop.schedule(
            delayNanos,
            () -> {
              if (suspects.add(peer)) {
                onSuspectsChanged.run();
              }
              sendPing(peer, BACKOFF.getNextDelayNanos(delayNanos));
            }));
  }
}
