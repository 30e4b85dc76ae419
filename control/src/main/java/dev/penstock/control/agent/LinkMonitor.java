package dev.penstock.control.agent;

import dev.penstock.control.api.ServerInfo;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pings a few data servers, and measures this server's connection to the network by the best of
 * those links: a problem that all of them have is at this end. The neighbors follow on the
 * placement ring, so most already share replicas with this server.
 *
 * <p>The pings also keep the network's short silence timeout on those sessions. In a large cluster
 * the leader's heartbeats are slow, and the neighbors detect a silent server instead. Loop only.
 */
public final class LinkMonitor {
  private static final int NEIGHBOR_COUNT = 3;

  /** One link does not show which of its ends has a problem. */
  private static final int MIN_LINK_COUNT = 2;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The interval for one window after any retransmission. */
  private static final long FAST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** It holds 100 fast pings, so that a count of losses is a percentage. */
  private static final long WINDOW_NANOS = 100 * FAST_INTERVAL_NANOS;

  /** A retransmission that delays no ping by this much may have been spurious. */
  private static final long MIN_LOSS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Later pings queue behind a lost one and can be lost too. One outage must not count as many. */
  private static final int MAX_LOSS_COUNT_PER_PING = 2;

  private static final class Link {
    final ArrayDeque<Long> lossNanos = new ArrayDeque<>();
    @Nullable Long answerNanos;
    boolean isConnected;
    long roundTripNanos;
    long retransmissionCount;
  }

  private final EventLoop loop;
  private final Network network;
  private final Network.Endpoint<AgentMessage> endpoint;
  private final ServerInfo local;
  private final ServerDirectory directory;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private long directoryDigest;
  private long fastEndNanos;

  public LinkMonitor(
      EventLoop loop,
      Network network,
      Network.Endpoint<AgentMessage> endpoint,
      ServerInfo local,
      ServerDirectory directory) {
    this.loop = loop;
    this.network = network;
    this.endpoint = endpoint;
    this.local = local;
    this.directory = directory;
    fastEndNanos = loop.getMonotonicNanos();
  }

  /** Pings each neighbor, now and periodically. */
  public void sendPings() {
    if (directoryDigest != directory.getDigest()) {
      directoryDigest = directory.getDigest();
      List<String> neighbors = findNeighbors();
      links.keySet().retainAll(neighbors);
      neighbors.forEach(server -> links.putIfAbsent(server, new Link()));
    }
    long nowNanos = loop.getMonotonicNanos();
    links.forEach((server, link) -> {
      link.lossNanos.removeIf(nanos -> nowNanos - nanos > WINDOW_NANOS);
      endpoint.send(server, getLane(), new AgentMessage.Ping(nowNanos));
    });
    loop.schedule(
        nowNanos - fastEndNanos < 0 ? FAST_INTERVAL_NANOS : INTERVAL_NANOS, this::sendPings);
  }

  public void answerPing(String sender, AgentMessage.Ping ping) {
    endpoint.send(
        sender,
        ping.sentNanos() == null ? Network.Lane.CONTROL : getLane(),
        new AgentMessage.Pong(ping.sentNanos(), network.getRetransmissionCount(sender)));
  }

  public void handlePong(String sender, AgentMessage.Pong pong) {
    Link link = links.get(sender);
    if (link == null || pong.sentNanos() == null) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    long retransmissionCount = pong.retransmissionCount() + network.getRetransmissionCount(sender);
    link.answerNanos = nowNanos;
    link.roundTripNanos = nowNanos - pong.sentNanos();
    link.isConnected = true;
    if (retransmissionCount > link.retransmissionCount) {
      recordLosses(
          link,
          link.roundTripNanos < MIN_LOSS_DELAY_NANOS
              ? 0
              : retransmissionCount - link.retransmissionCount);
    }
    link.retransmissionCount = retransmissionCount;
  }

  /** Repeated losses end a session, and with it the count of its retransmissions. */
  public void handleReset(String server) {
    Link link = links.get(server);
    if (link != null && link.isConnected) {
      link.isConnected = false;
      link.retransmissionCount = 0;
      recordLosses(link, MAX_LOSS_COUNT_PER_PING);
    }
  }

  private void recordLosses(Link link, long lossCount) {
    long nowNanos = loop.getMonotonicNanos();
    fastEndNanos = nowNanos + WINDOW_NANOS;
    link.lossNanos.addAll(
        Collections.nCopies(Math.clamp(lossCount, 0, MAX_LOSS_COUNT_PER_PING), nowNanos));
  }

  int getLossPercent() {
    return (int) findMinimum(link -> link.lossNanos.size());
  }

  long getRoundTripNanos() {
    return findMinimum(link -> link.roundTripNanos);
  }

  /**
   * Only the live lane keeps the short timeout if one end is also a large cluster's control server.
   */
  private Network.Lane getLane() {
    return directory.getSlowdownFactor() == 1 ? Network.Lane.CONTROL : Network.Lane.LIVE;
  }

  /** Returns the lowest value among the links that answer, or 0 if those are too few. */
  private long findMinimum(ToLongFunction<Link> getValue) {
    long nowNanos = loop.getMonotonicNanos();
    var values =
        links.values().stream()
            .filter(link -> link.answerNanos != null && nowNanos - link.answerNanos < WINDOW_NANOS)
            .mapToLong(getValue)
            .summaryStatistics();
    return values.getCount() < MIN_LINK_COUNT ? 0 : values.getMin();
  }

  /**
   * Takes the other zones in turn, so that the servers of a failed zone still have a monitor, and
   * no single zone's problem affects all links.
   */
  private List<String> findNeighbors() {
    List<ServerInfo> ring = new ArrayList<>(directory.listServers());
    ring.removeIf(server -> !server.data() || server.name().equals(local.name()));
    ring.sort(
        Comparator.comparing((ServerInfo server) ->
                ServerInfo.RING_ORDER.compare(server.name(), local.name()) < 0)
            .thenComparing(ServerInfo::name, ServerInfo.RING_ORDER));
    Map<String, Integer> countsByZone = new HashMap<>();
    if (!local.zone().isEmpty()) {
      countsByZone.put(local.zone(), NEIGHBOR_COUNT - 1);
    }
    List<String> neighbors = new ArrayList<>();
    while (neighbors.size() < NEIGHBOR_COUNT && !ring.isEmpty()) {
      ServerInfo next =
          ring.stream()
              .min(Comparator.comparingInt(server -> countsByZone.getOrDefault(server.zone(), 0)))
              .orElseThrow();
      ring.remove(next);
      neighbors.add(next.name());
      countsByZone.merge(next.zone(), 1, Integer::sum);
    }
    return neighbors;
  }
}
